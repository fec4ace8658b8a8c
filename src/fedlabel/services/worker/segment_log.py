"""An append-only file of small segments, so that all those of one upload share one sync.

    magic (4 bytes) | XXH3-64 of the sizes and the name | name size (u32) | data size (u32)
    name | data

A record without data deletes the earlier ones of its name. A segment has its own checksum. A reader
skips a torn or corrupt record by searching for the next magic. See journal/small-uploads.md.
"""

import contextlib
import errno
import logging
import math
import os
import struct
import threading
import time
from collections.abc import Collection, Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

import numpy as np
import xxhash

from fedlabel.errors import FormatError
from fedlabel.storage.node.files import get_file_version, sync_directory
from fedlabel.storage.pool.container import allocate_aligned
from fedlabel.storage.pool.segment import Segment

MAX_LIVE_BYTES = 32 << 20
"""Segments in the log are also in memory, and a rewrite of the log delays appends."""
MIN_DEAD_BYTES = 1 << 20
DEAD_BYTES_FACTOR = 4
"""Deleted records are purged once they exceed the live ones this many times."""
MAX_DEAD_SECONDS = 3600.0
"""They are also purged after this time, so that expired frames leave an idle disk."""
_MAGIC = b"FLOG"
_HEADER = struct.Struct("<4s8sII")
_SIZES = struct.Struct("<II")

_logger = logging.getLogger(__name__)


class Record(NamedTuple):
    segment: Segment
    start: int
    """The offset of the record's header in the file."""
    end: int


def get_log_path(data_directory: Path) -> Path:
    return data_directory / "segments" / "recent.log"


def load_segment(data: bytes | memoryview) -> Segment:
    """Verify and copy `data`, because kernels need aligned arrays."""
    buffer = allocate_aligned(len(data))
    buffer[:] = np.frombuffer(data, np.uint8)
    return Segment(buffer.data)


def _encode_header(name: bytes, data_size: int) -> bytes:
    sizes = _SIZES.pack(len(name), data_size)
    return _MAGIC + xxhash.xxh3_64_digest(sizes + name) + sizes + name


def _encode_records(
    segments: Mapping[str, Segment], offset: int
) -> tuple[bytes, dict[str, Record]]:
    """Return the bytes to write at `offset`, and the resulting records."""
    parts: list[bytes | memoryview] = []
    records = {}
    for name, segment in segments.items():
        header = _encode_header(name.encode(), segment.byte_count)
        parts += header, segment.buffer
        records[name] = Record(segment, offset, offset + len(header) + segment.byte_count)
        offset = records[name].end
    return b"".join(parts), records


def parse_log(content: bytes) -> tuple[dict[str, Record], int]:
    """Return the intact records that are not deleted, and the number of damaged parts."""
    records: dict[str, Record] = {}
    position = damaged_count = 0
    while position < len(content):
        try:
            _, _, name_size, data_size = _HEADER.unpack_from(content, position)
            offset = position + _HEADER.size + name_size
            name = content[position + _HEADER.size : offset]
            if content[position:offset] != _encode_header(name, data_size):
                raise FormatError(f"the record at offset {position} has a corrupt header")
            if data_size:
                segment = load_segment(memoryview(content)[offset : offset + data_size])
                records[name.decode()] = Record(segment, position, offset + data_size)
            else:
                records.pop(name.decode(), None)
            position = offset + data_size
        except (struct.error, FormatError):
            damaged_count += 1
            if (position := content.find(_MAGIC, position + 1)) < 0:
                break
    return records, damaged_count


def read_logged_segments(data_directory: Path) -> dict[str, Segment]:
    """Read the log of another process."""
    try:
        records, _ = parse_log(get_log_path(data_directory).read_bytes())
    except FileNotFoundError:
        return {}
    return {name: record.segment for name, record in records.items()}


class SegmentLog:
    """Thread-safe. It reads the file again after any change that it has not made itself.

    Methods raise `OSError` if the disk fails. An unreadable file is never overwritten.
    """

    def __init__(self, data_directory: Path) -> None:
        self._path = get_log_path(data_directory)
        self._lock = threading.Lock()
        self._version: tuple[int, int, int] | None = None
        """Of the file that `_records` describes."""
        self._is_entry_synced = False
        """Whether the file's directory entry is known to be durable."""
        self._records: dict[str, Record] = {}
        self._dead_since: float | None = None
        """When the file first held bytes that belong to no live record."""

    def __contains__(self, name: str) -> bool:
        """This does no I/O."""
        return name in self._records

    def list_names(self) -> list[str]:
        self.refresh_records()
        return list(self._records)

    def get_segment(self, name: str) -> Segment | None:
        """This does no I/O."""
        record = self._records.get(name)
        return record.segment if record else None

    def refresh_records(self) -> None:
        """Notice a deleted or modified file, without waiting for a write on a slow disk."""
        if self._lock.acquire(blocking=self._version is None and not self._records):
            try:
                self._load_if_changed()
            finally:
                self._lock.release()

    def verify_record(self, name: str) -> bool:
        """Return whether the disk still has the record `name`. If not, drop all damaged ones."""
        with self._lock_file():
            if record := self._records.get(name):
                expected, _ = _encode_records({name: record.segment}, 0)
                with self._path.open("rb", buffering=0) as file:
                    data = os.pread(file.fileno(), len(expected), record.start)
                if data != expected:
                    self._load_file()
                    return False
            return True

    def has_capacity(self, byte_count: int) -> bool:
        return self._count_live_bytes() + byte_count <= MAX_LIVE_BYTES

    def append_segments(self, segments: Mapping[str, Segment]) -> None:
        """Store `segments` durably. The directory must exist."""
        with self._lock_file():
            data, records = _encode_records(segments, self._version[2] if self._version else 0)
            self._append_bytes(data, is_durable=True)
            if not self._is_entry_synced:
                sync_directory(self._path.parent)
                self._is_entry_synced = True
            self._records = self._records | records

    def delete_segments(self, names: Collection[str], *, is_purge_due: bool) -> None:
        """Like the deletion of a file, this is not synced. The bytes stay until a purge."""
        with self._lock_file():
            if deleted := self._records.keys() & names:
                self._records = {
                    name: record for name, record in self._records.items() if name not in deleted
                }
                self._dead_since = (
                    -math.inf if is_purge_due else self._dead_since or time.monotonic()
                )
                headers = b"".join(_encode_header(name.encode(), 0) for name in deleted)
                try:
                    self._append_bytes(headers, is_durable=False)
                except OSError:  # A full disk must be able to free space.
                    self._rewrite_file()

    def purge_records(self, *, is_forced: bool) -> None:
        """Remove deleted and damaged records from the disk, if that is due or `is_forced`."""
        with self._lock_file():
            if self._dead_since is None or self._version is None:
                return
            live_bytes = self._count_live_bytes()
            max_dead_bytes = max(MIN_DEAD_BYTES, DEAD_BYTES_FACTOR * live_bytes)
            is_old = time.monotonic() - self._dead_since > MAX_DEAD_SECONDS
            if is_forced or is_old or self._version[2] - live_bytes > max_dead_bytes:
                try:
                    self._rewrite_file()
                except OSError as error:
                    if error.errno not in (errno.ENOSPC, errno.EDQUOT) or not is_forced:
                        raise
                    self._zero_dead_bytes()

    @contextlib.contextmanager
    def _lock_file(self) -> Iterator[None]:
        with self._lock:
            self._load_if_changed()
            yield

    def _count_live_bytes(self) -> int:
        return sum(record.segment.byte_count for record in self._records.values())

    def _load_if_changed(self) -> None:
        try:
            if get_file_version(self._path) != self._version:
                self._load_file()
        except FileNotFoundError:
            self._records, self._version, self._is_entry_synced = {}, None, False

    def _load_file(self) -> None:
        """A killed process may have left records that are only in the page cache."""
        try:
            with self._path.open("rb") as file:
                version = get_file_version(self._path)
                os.fsync(file.fileno())
                records, damaged_count = parse_log(file.read())
            sync_directory(self._path.parent)
        except OSError:
            self._records, self._version = {}, None
            raise
        if damaged_count:
            _logger.error("skipping %d torn or corrupt parts of %s", damaged_count, self._path)
        self._records, self._version, self._is_entry_synced = records, version, True
        self._dead_since = self._dead_since or time.monotonic()

    def _append_bytes(self, data: bytes, *, is_durable: bool) -> None:
        try:
            with self._path.open("ab") as file:
                file.write(data)
                file.flush()
                if is_durable:
                    os.fsync(file.fileno())
        except OSError:
            self._dead_since = self._dead_since or time.monotonic()
            raise
        finally:
            with contextlib.suppress(FileNotFoundError):
                self._version = get_file_version(self._path)

    def _zero_dead_bytes(self) -> None:
        """Overwrite all bytes outside live records, which needs no free space, unlike a rewrite."""
        ranges = sorted((record.start, record.end) for record in self._records.values())
        with self._path.open("r+b") as file:
            position, size = 0, file.seek(0, os.SEEK_END)
            for start, end in (*ranges, (size, size)):
                file.seek(position)
                file.write(bytes(start - position))
                position = end
            file.flush()
            os.fsync(file.fileno())
        self._version = get_file_version(self._path)

    def _rewrite_file(self) -> None:
        if not self._records:
            self._path.unlink()
            self._version, self._is_entry_synced, self._dead_since = None, False, None
            return
        segments = {name: record.segment for name, record in self._records.items()}
        data, records = _encode_records(segments, 0)
        temporary_path = self._path.with_suffix(".tmp")
        try:
            with temporary_path.open("wb") as file:
                file.write(data)
                file.flush()
                os.fsync(file.fileno())
            temporary_path.replace(self._path)
        finally:
            temporary_path.unlink(missing_ok=True)
        self._records, self._version = records, get_file_version(self._path)
        self._is_entry_synced = False
        sync_directory(self._path.parent)
        self._is_entry_synced, self._dead_since = True, None
