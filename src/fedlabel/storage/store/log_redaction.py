"""Rewrites the retained records and snapshots of a `ReplicatedLog` in place."""

from collections.abc import Callable, Sequence

from fedlabel.core import codec
from fedlabel.errors import UnavailableError
from fedlabel.storage.store.blobs import Blob, delete_chunks, read_blob, write_blob
from fedlabel.storage.store.interface import Item, Store, iterate_items
from fedlabel.storage.store.log import LOG_PREFIX, fence_snapshots

_CHUNK_PREFIX = f"{LOG_PREFIX}chunks/"
_PAGE_SIZE = 16


async def redact_log(
    store: Store, patterns: Sequence[bytes], redact: Callable[[bytes], bytes]
) -> None:
    """Apply `redact` to each encoded record and snapshot that contains one of `patterns`.

    No replica may append a pattern, or write a snapshot that contains one, after this call.
    """
    await fence_snapshots(store)
    live_prefixes = set()
    for kind in ("records", "states"):
        async for item in iterate_items(store, f"{LOG_PREFIX}{kind}/", page_size=_PAGE_SIZE):
            blob = codec.decode(item.value, Blob)
            data = await read_blob(store, blob)
            if any(pattern in data for pattern in patterns):
                blob = await _replace_value(store, item, redact(data))
            live_prefixes.add(blob.chunk_prefix)
    previous_tail, overlap = b"", max(map(len, patterns))
    async for item in iterate_items(store, _CHUNK_PREFIX, page_size=4):
        prefix, data = item.key[: item.key.rindex("/") + 1], previous_tail + item.value
        if prefix not in live_prefixes and any(pattern in data for pattern in patterns):
            await delete_chunks(store, prefix)
        previous_tail = item.value[-overlap:]


async def _replace_value(store: Store, item: Item, data: bytes) -> Blob:
    blob = await write_blob(store, _CHUNK_PREFIX + item.key.split("/", 2)[2], data)
    if not await store.commit({item.key: item.revision}, {item.key: codec.encode(blob)}):
        raise UnavailableError(f"{item.key} changed during its redaction")
    return blob
