"""Reads the values of a log of format 1 (release 0.1.0), 2 (0.2.0) or 3 (0.3.0)."""

import contextlib
from typing import Any, Literal, NamedTuple, TypeVar

from fedlabel.core import codec
from fedlabel.errors import FormatError, UnavailableError
from fedlabel.storage.store.blobs import Blob, read_blob
from fedlabel.storage.store.interface import Store
from fedlabel.storage.store.log import HEAD_KEY

_REMOVED_FIELDS = ("format_version", "shift_defence", "capacity_defence")
_Head: Any = dict[str, int] | tuple[Literal[2, 3], int, int]

T = TypeVar("T")


class OldLog(NamedTuple):
    format_version: int
    head_revision: int
    record_count: int
    snapshot: bytes
    records: list[bytes]
    """Those after `snapshot`."""


def decode_value(data: bytes, value_type: type[T]) -> T:
    return convert_fields(decode_fields(data), value_type)


def decode_fields(data: bytes) -> dict[str, Any]:
    fields: dict[str, Any] = _update_fields(codec.decode(data, dict))
    return fields


def convert_fields(fields: dict[str, Any], value_type: type[T]) -> T:
    """Fields that `value_type` lacks are dropped."""
    return codec.decode(codec.encode(fields), value_type)


def _update_fields(value: Any) -> Any:
    if isinstance(value, list):
        return list(map(_update_fields, value))
    if not isinstance(value, dict):
        return value
    if "correction_counts" in value:  # `link_accounts` replaces them.
        return value | {"event_ids": value["correction_counts"]}
    if value.get("type") == "tail_histogram":  # A plugin's query. It was charged like a tail sum.
        return value | {"type": "tail", "length": 1}
    return {name: _update_fields(value[name]) for name in value if name not in _REMOVED_FIELDS}


def _get_record_count(head: Any) -> int:
    return int(head["record_count" if isinstance(head, dict) else 1])


async def read_value(store: Store, kind: Literal["records", "states"], index: int) -> bytes:
    if item := await store.get(f"log/{kind}/{index:012d}/"):
        return await read_blob(store, codec.decode(item.value, Blob))
    raise UnavailableError(f"log/{kind}/{index} is missing; another server may have migrated it")


async def find_old_log(store: Store) -> OldLog | None:
    head, (item, snapshots) = None, await store.get_many([HEAD_KEY, "log/snapshots"])
    with contextlib.suppress(FormatError):
        head = item and codec.decode(item.value, _Head)
    if not (item and head):
        return None
    start = _get_record_count(codec.decode(snapshots.value, list[_Head])[-1]) if snapshots else 0
    end = _get_record_count(head)
    snapshot = await read_value(store, "states", start) if start else codec.encode({})
    records = [await read_value(store, "records", index) for index in range(start, end)]
    return OldLog(1 if isinstance(head, dict) else head[0], item.revision, end, snapshot, records)
