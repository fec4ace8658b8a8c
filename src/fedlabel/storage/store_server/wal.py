"""Find the end of a stopped etcd's write-ahead log, and commit the log up to it for a rebuild.

A log file is a sequence of frames: a little-endian 64-bit word with the record size in its low 56
bits and the padding size above them, then a Protocol Buffers `walpb.Record`, then the padding.
"""

import os
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import google_crc32c

from fedlabel.storage.node.files import sync_directory

_ENTRY_RECORD = 2
_STATE_RECORD = 3
_CHECKSUM_RECORD = 4
_SNAPSHOT_RECORD = 5
_MAX_UNLOGGED_ENTRY_COUNT = 2**14
"""etcd applies up to 1 MiB of entries while it logs them, and a transaction has over 64 bytes."""


class LogPosition(NamedTuple):
    """Tuples compare as Raft compares logs: the greater one is more up to date."""

    term: int
    entry_index: int


class _Record(NamedTuple):
    record_type: int
    payload: bytes
    checksum: int
    end_offset: int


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


def _iterate_records(path: Path) -> Iterator[_Record]:
    """Yield the records up to the end of the file or the first torn record."""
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
            yield _Record(record_type, payload, checksum, file.tell())


def read_log_position(etcd_directory: Path) -> LogPosition | None:
    """Return the end of the Raft log in `etcd_directory`, or `None` if it holds no entry."""
    for path in sorted(etcd_directory.glob("member/wal/*.wal"), reverse=True):
        last_entry, snapshot = b"", LogPosition(0, 0)
        for record_type, payload, _, _ in _iterate_records(path):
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


def _encode_varint(value: int) -> bytes:
    return (
        bytes([value])
        if value < 0x80
        else bytes([value & 0x7F | 0x80]) + _encode_varint(value >> 7)
    )


def _encode_integers(*values: int) -> bytes:
    """Return a message with `values` in the fields 1, 2 and so on."""
    return b"".join(
        bytes([number << 3]) + _encode_varint(value) for number, value in enumerate(values, 1)
    )


def commit_log(etcd_directory: Path, position: LogPosition) -> None:
    """Mark the log, which ends at `position`, as committed. Only for `--force-new-cluster`.

    That flag discards the entries after the stored commit index, which etcd does not sync before
    it acknowledges a write. It also fails if the database is ahead of the log, so empty entries
    are appended up to any index that the database can have.
    """
    term, last_index = position.term, position.entry_index + _MAX_UNLOGGED_ENTRY_COUNT
    indexes = range(position.entry_index + 1, last_index + 1)
    records = [(_ENTRY_RECORD, _encode_integers(0, term, index)) for index in indexes]
    records.append((_STATE_RECORD, _encode_integers(term, 0, last_index)))
    for path in sorted(etcd_directory.glob("member/wal/*.wal"), reverse=True):
        if any(_iterate_records(path)):
            break
        path.unlink()  # `position` precedes a file without a valid record.
        sync_directory(path.parent)
    *_, (_, _, checksum, end_offset) = _iterate_records(path)
    with path.open("ab") as file:
        file.truncate(end_offset)
        for record_type, payload in records:
            checksum = google_crc32c.extend(checksum, payload)
            data = (
                _encode_integers(record_type, checksum)
                + bytes([3 << 3 | 2, len(payload)])
                + payload
            )
            padding_size = -len(data) % 8
            header = len(data) | ((0x80 | padding_size) << 56 if padding_size else 0)
            file.write(header.to_bytes(8, "little") + data + bytes(padding_size))
        file.flush()
        os.fsync(file.fileno())
