"""The file format of segments and cache entries: named arrays behind one checksum.

    magic (4 bytes) | version (u32) | XXH3-128 of the rest | header length (u64) | header | arrays

Integers are little-endian. The header lists each array's type, shape and offset. Arrays start at
multiples of 64 bytes, so that a memory-mapped file is scanned without a copy.
"""

import errno
import math
import mmap
import os
import struct
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import BinaryIO

import msgspec
import numpy as np
import xxhash

from fedlabel.core import codec
from fedlabel.errors import FormatError

FORMAT_VERSION = 1

_MAGIC = b"FLAR"
_PREFIX = struct.Struct("<4sI16sQ")
_CHECKSUM = slice(8, 24)
_ALIGNMENT = 64
_MIN_UNLOCKED_COPY_BYTES = 1 << 19
"""NumPy releases the GIL to copy. Getting it back takes longer than a smaller copy."""
_SYNC_INTERVAL_BYTES = 1 << 20
_READ_BYTES = 1 << 20


class _ArrayEntry(msgspec.Struct, frozen=True, array_like=True):
    dtype: str
    shape: tuple[int, ...]
    offset: int
    is_constant: bool
    """If true, one element is stored and broadcast to `shape`."""


def _align_offset(offset: int) -> int:
    return offset + -offset % _ALIGNMENT


def allocate_aligned(byte_count: int) -> np.ndarray:
    """Return zeroed bytes that start at a cache line."""
    padded = np.zeros(byte_count + _ALIGNMENT, np.uint8)
    start = -padded.ctypes.data % _ALIGNMENT
    return padded[start : start + byte_count]


def pack_arrays(arrays: Mapping[str, np.ndarray]) -> memoryview:
    """Serialize `arrays` deterministically. A broadcast scalar takes the space of one element."""
    entries, contents, data_size = {}, [], 0
    for name, array in arrays.items():
        is_constant = array.size > 1 and not any(array.strides)
        content = np.ascontiguousarray(array.flat[:1] if is_constant else array)
        entries[name] = _ArrayEntry(array.dtype.str, array.shape, data_size, is_constant)
        contents.append((data_size, content.reshape(-1).view(np.uint8)))
        data_size = _align_offset(data_size + content.nbytes)
    header = codec.encode(entries)
    prefix = _PREFIX.pack(_MAGIC, FORMAT_VERSION, b"", len(header)) + header
    data_start = _align_offset(len(prefix))
    output = allocate_aligned(data_start + data_size)
    for offset, content in contents:
        target = output[data_start + offset :][: len(content)]
        if len(content) < _MIN_UNLOCKED_COPY_BYTES:
            target.data[:] = content.data
        else:
            target[:] = content
    buffer = output.data
    buffer[: len(prefix)] = prefix
    buffer[_CHECKSUM] = xxhash.xxh3_128_digest(buffer[_CHECKSUM.stop :])
    return buffer.toreadonly()


def verify_checksum(buffer: memoryview) -> str:
    """Return the checksum of `buffer` in hexadecimal, or raise `FormatError`."""
    if len(buffer) < _PREFIX.size:
        raise FormatError(f"array file of {len(buffer)} bytes is truncated")
    magic, version, checksum, _ = _PREFIX.unpack_from(buffer)
    if (magic, version) != (_MAGIC, FORMAT_VERSION):
        raise FormatError(
            f"array file has magic {magic!r} and version {version}; "
            f"expected {_MAGIC!r} and {FORMAT_VERSION}"
        )
    digest = xxhash.xxh3_128_hexdigest(buffer[_CHECKSUM.stop :])
    if digest != checksum.hex():
        raise FormatError(f"array file is corrupt: checksum {digest}, expected {checksum.hex()}")
    return digest


def unpack_arrays(buffer: memoryview) -> dict[str, np.ndarray]:
    """Return views of the arrays in a verified `buffer`."""
    header_end = _PREFIX.size + _PREFIX.unpack_from(buffer)[-1]
    entries = codec.decode(bytes(buffer[_PREFIX.size : header_end]), dict[str, _ArrayEntry])
    data = buffer[_align_offset(header_end) :]
    return {name: _view_array(data, entry) for name, entry in entries.items()}


def _view_array(data: memoryview, entry: _ArrayEntry) -> np.ndarray:
    if entry.is_constant:
        return np.broadcast_to(np.frombuffer(data, entry.dtype, 1, entry.offset), entry.shape)
    size = math.prod(entry.shape)
    return np.frombuffer(data, entry.dtype, size, entry.offset).reshape(entry.shape)


def write_synced(file: BinaryIO, chunks: Iterable[bytes | memoryview]) -> None:
    """Sync in small steps, because one large sync delays the store's writes to the same disk."""
    unsynced_count = 0
    for chunk in chunks:
        for start in range(0, len(chunk), _SYNC_INTERVAL_BYTES):
            if unsynced_count >= _SYNC_INTERVAL_BYTES:
                os.fsync(file.fileno())
                unsynced_count = 0
            unsynced_count += file.write(memoryview(chunk)[start : start + _SYNC_INTERVAL_BYTES])
    file.flush()
    os.fsync(file.fileno())


def map_file(path: Path) -> memoryview:
    """Map `path` read-only. The mapping and its descriptor live as long as any view of it.

    The file is read first, because an I/O error in a mapping kills the process with SIGBUS.
    """
    with path.open("rb", buffering=0) as file:
        try:
            while file.read(_READ_BYTES):
                pass
            return memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            raise FormatError(f"cannot read {path}: {error}") from error
        except ValueError as error:
            raise FormatError(f"cannot map {path}: {error}") from error
