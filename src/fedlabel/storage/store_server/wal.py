"""Read the position of the last Raft entry from etcd's write-ahead log, without starting etcd.

A log file is a sequence of frames: a little-endian 64-bit word with the record size in its low 56
bits and the padding size above them, then a Protocol Buffers `walpb.Record`, then the padding.
"""

from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import google_crc32c

_ENTRY_RECORD = 2
_CHECKSUM_RECORD = 4
_SNAPSHOT_RECORD = 5


class LogPosition(NamedTuple):
    """Tuples compare as Raft compares logs: the greater one is more up to date."""

    term: int
    entry_index: int


def _read_varint(data: bytes, offset: int) -> tuple[int, int]:
    value = shift = 0
    while True:
        byte = data[offset]
        offset += 1
        value |= (byte & 0x7F) << shift
        if byte < 0x80:
            return value, offset
        shift += 7


def _parse_message(data: bytes) -> tuple[dict[int, int], bytes]:
    """Return the integer fields by field number, and the one length-delimited field."""
    integers, payload, offset = {}, b"", 0
    while offset < len(data):
        tag, offset = _read_varint(data, offset)
        value, offset = _read_varint(data, offset)
        if tag & 7:
            payload = data[offset : offset + value]
            offset += value
        else:
            integers[tag >> 3] = value
    return integers, payload


def _iterate_records(path: Path) -> Iterator[tuple[int, bytes]]:
    """Yield `(record_type, payload)` up to the end of the file or the first torn record."""
    checksum, file_size = 0, path.stat().st_size
    with path.open("rb") as file:
        while header := int.from_bytes(file.read(8), "little"):
            try:
                fields, payload = _parse_message(file.read(min(header % 2**56, file_size)))
                record_type, stored_checksum = fields[1], fields[2]
            except LookupError:
                return
            is_intact = google_crc32c.extend(checksum, payload) == stored_checksum
            if not is_intact and record_type != _CHECKSUM_RECORD:
                return
            checksum = stored_checksum
            file.read(header >> 56 & 7)
            yield record_type, payload


def read_log_position(etcd_directory: Path) -> LogPosition | None:
    """Return the end of the Raft log in `etcd_directory`, or `None` if it holds no entry."""
    for path in sorted(etcd_directory.glob("member/wal/*.wal"), reverse=True):
        last_entry, snapshot = b"", LogPosition(0, 0)
        for record_type, payload in _iterate_records(path):
            if record_type == _ENTRY_RECORD:
                last_entry = payload  # It truncates any earlier entries with a higher index.
            elif record_type == _SNAPSHOT_RECORD:
                fields, _ = _parse_message(payload)
                snapshot = LogPosition(fields[2], fields[1])
        if last_entry:
            fields, _ = _parse_message(last_entry)
            return max(LogPosition(fields[2], fields[3]), snapshot)
        first_index = int(path.stem.partition("-")[2], 16)
        if snapshot.entry_index >= max(first_index, 1):
            return snapshot
    return None
