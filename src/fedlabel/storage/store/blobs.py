"""Values of any size: immutable chunks behind one small reference."""

import asyncio
import hashlib

import msgspec

from fedlabel.errors import UnavailableError
from fedlabel.storage.store.interface import Store, iterate_items

CHUNK_BYTES = 512 * 1024
_CONCURRENT_WRITE_COUNT = 4


class Blob(msgspec.Struct, frozen=True, array_like=True):
    """The value itself if it fits in one chunk, or else the key prefix of its chunks."""

    inline: bytes = b""
    chunk_prefix: str = ""
    byte_count: int = 0


async def write_blob(
    store: Store, prefix: str, data: bytes, max_inline_bytes: int = CHUNK_BYTES
) -> Blob:
    """Store the chunks of `data` under `prefix`. They take effect when the result is stored."""
    if len(data) <= max_inline_bytes:
        return Blob(inline=data)
    chunk_prefix = f"{prefix}{hashlib.sha256(data).hexdigest()}/"
    offsets = range(0, len(data), CHUNK_BYTES)
    for start in range(0, len(offsets), _CONCURRENT_WRITE_COUNT):
        chunks = (
            {f"{chunk_prefix}{offset:012d}": data[offset : offset + CHUNK_BYTES]}
            for offset in offsets[start : start + _CONCURRENT_WRITE_COUNT]
        )
        await asyncio.gather(*(store.commit({}, chunk) for chunk in chunks))
    return Blob(chunk_prefix=chunk_prefix, byte_count=len(data))


async def read_blob(store: Store, blob: Blob) -> bytes:
    if not blob.chunk_prefix:
        return blob.inline
    chunks = [item.value async for item in iterate_items(store, blob.chunk_prefix, page_size=4)]
    data = b"".join(chunks)
    if len(data) != blob.byte_count:
        raise UnavailableError(f"chunks under {blob.chunk_prefix} were deleted during the read")
    return data


async def delete_chunks(store: Store, prefix: str, kept_prefix: str = "") -> None:
    """Delete the chunks under `prefix`, except those under `kept_prefix`. Their keys are ASCII."""
    if kept_prefix:
        await store.delete_range(prefix, kept_prefix)
    await store.delete_range(f"{kept_prefix}\x7f" if kept_prefix else prefix, f"{prefix}\x7f")
