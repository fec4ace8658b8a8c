"""A state machine that replicas share through an append-only log in a store.

An append is a compare-and-swap on the head key. A replica with a stale view, such as one that was
paused, fails the comparison and changes nothing, so no lease is needed for safety.
"""

import asyncio
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from typing import Generic, TypeVar

import msgspec
from msgspec.structs import asdict

from fedlabel.core import codec
from fedlabel.errors import FormatError, UnavailableError
from fedlabel.storage.store.blobs import Blob, read_blob, write_blob
from fedlabel.storage.store.deltas import DeltaBase, apply_delta, create_compressor
from fedlabel.storage.store.interface import ABSENT, Item, Store, iterate_items

LOG_PREFIX = "log/"
HEAD_KEY = "log/head"
SNAPSHOT_INTERVAL_BYTES = 16 * 2**20
RETAINED_SNAPSHOT_COUNT = 8
_MIN_BASE_BYTES = 64 * 1024

State = TypeVar("State")
Record = TypeVar("Record")
T = TypeVar("T")


class _Head(msgspec.Struct, frozen=True, array_like=True, tag=4):
    """The tag is the format version of all records, so that no other release appends to them."""

    record_count: int = 0
    byte_count: int = 0


class _StoredValue(Blob, frozen=True):
    base: Blob | None = None
    """If set, the blob holds the difference from it."""


class ReplicatedLog(Generic[State, Record]):
    """`state` is the result of the pure function `apply_record` over all records."""

    def __init__(
        self,
        store: Store,
        initial_state: State,
        record_type: type[Record],
        apply_record: Callable[[State, Record], State],
        snapshot_interval_bytes: int = SNAPSHOT_INTERVAL_BYTES,
    ) -> None:
        self.state = initial_state
        self.revision = ABSENT
        """The store revision of the last append."""
        self._store = store
        self._initial_state = initial_state
        self._record_type = record_type
        self._apply_record = apply_record
        self._snapshot_interval_bytes = snapshot_interval_bytes
        self._head = _Head()
        self._snapshot_head = _Head()
        self._lock = asyncio.Lock()

    @property
    def record_count(self) -> int:
        return self._head.record_count

    async def fetch_record_count(self) -> int:
        """Return the number of stored records, without applying them."""
        item = await self._store.get(HEAD_KEY)
        return _decode_head(item).record_count

    async def refresh(self) -> State:
        """Apply the records that other replicas have appended."""
        async with self._lock:
            head_item, snapshots_item = await self._store.get_many([HEAD_KEY, "log/snapshots"])
            head = _decode_head(head_item)
            state, start_index = self.state, self._head.record_count
            if head.record_count < start_index:
                raise FormatError(
                    f"the store holds {head.record_count} log records but held {start_index} before"
                )
            self._snapshot_head = _decode_snapshot_heads(snapshots_item)[-1]
            if self._snapshot_head.record_count > start_index:
                start_index = self._snapshot_head.record_count
                state = await self._read_snapshot(start_index)
            async for record in self.read_records(start_index, head.record_count):
                state = self._apply_record(state, record)
            self.state, self._head = state, head
            self.revision = head_item.revision if head_item else ABSENT
            return state

    async def append(
        self,
        state: State,
        record: Record,
        expected: Mapping[str, int] | None = None,
        writes: Mapping[str, bytes | None] | None = None,
        next_state: State | None = None,
        base: DeltaBase | None = None,
    ) -> State | None:
        """Append `record` directly after `state`, atomically with `writes`. Return the new state.

        A caller that has already applied `record` to `state` passes the result as `next_state`.
        After `None`, call `refresh`: the log may have advanced, possibly by this very record.
        """
        if state is not self.state:
            return None
        head, head_revision = self._head, self.revision
        if next_state is None:
            next_state = self._apply_record(state, record)
        data = codec.encode(record)
        next_head = _Head(head.record_count + 1, head.byte_count + len(data))
        prefix = _format_key("chunks", head.record_count)
        if base and base.blob.chunk_prefix.startswith(prefix):
            delta = await write_blob(self._store, prefix, base.compressor.compress(data))
            blob: Blob = _StoredValue(**asdict(delta), base=base.blob)
        else:
            blob = await write_blob(self._store, prefix, data)
        async with self._lock:
            revision = await self._store.commit(
                {HEAD_KEY: head_revision, **(expected or {})},
                {
                    HEAD_KEY: codec.encode(next_head),
                    _format_key("records", head.record_count): codec.encode(blob),
                    **(writes or {}),
                },
            )
            if revision is None:
                return None
            self.state, self._head, self.revision = next_state, next_head, revision
            return next_state

    async def write_base(self, value: object) -> DeltaBase | None:
        """Store a large part of the next record ahead, so that its `append` writes few bytes.

        `redact_log` cannot search such a record. Returns `None` if `value` is small.
        """
        data, prefix = codec.encode(value), _format_key("chunks", self._head.record_count)
        if len(data) < _MIN_BASE_BYTES:
            return None
        return DeltaBase(await write_blob(self._store, prefix, data, 0), create_compressor(data))

    async def initialize(
        self,
        state: State,
        record_count: int,
        last_records: Sequence[Record],
        head_revision: int = ABSENT,
        writes: Mapping[str, bytes | None] | None = None,
    ) -> None:
        """Start the log at `state`, as if all but `last_records` had been compacted.

        It takes effect, atomically with `writes`, only if the head still has `head_revision`.
        """
        expected = {HEAD_KEY: head_revision}
        for index, record in enumerate(last_records, record_count - len(last_records)):
            blob = await write_blob(self._store, _format_key("chunks", index), codec.encode(record))
            await self._store.commit(expected, {_format_key("records", index): codec.encode(blob)})
        head = _Head(record_count)
        blob = await write_blob(
            self._store, _format_key("chunks", record_count), codec.encode(state)
        )
        await self._store.commit(
            expected,
            {
                HEAD_KEY: codec.encode(head),
                "log/snapshots": codec.encode([head]),
                _format_key("states", record_count): codec.encode(blob),
                **(writes or {}),
            },
        )

    async def list_retained_records(self, start_index: int, end_index: int) -> list[Record]:
        """Return those of a few records that have not been compacted or migrated."""
        keys = [_format_key("records", index) for index in range(max(0, start_index), end_index)]
        items = filter(None, await self._store.get_many(keys))
        return [await self._read_value(item, self._record_type) for item in items]

    async def read_record(self, index: int) -> Record:
        (record,) = [record async for record in self.read_records(index, index + 1)]
        return record

    async def read_records(self, start_index: int, end_index: int) -> AsyncIterator[Record]:
        """Yield the records with `start_index <= index < end_index`."""
        if start_index >= end_index:
            return
        index = start_index
        after = _format_key("records", index - 1) if index else ""
        async for item in iterate_items(self._store, "log/records/", after=after, page_size=16):
            if item.key != _format_key("records", index):
                break
            yield await self._read_value(item, self._record_type)
            index += 1
            if index == end_index:
                return
        raise UnavailableError(f"log record {index} is no longer retained")

    async def read_history(self) -> tuple[State, AsyncIterator[Record]]:
        """Return the oldest retained state and every record after it."""
        await self.refresh()
        start_index = _decode_snapshot_heads(await self._store.get("log/snapshots"))[0].record_count
        state = await self._read_snapshot(start_index)
        return state, self.read_records(start_index, self._head.record_count)

    async def compact(self) -> None:
        """Write a snapshot if one is due, and delete what precedes the oldest retained one."""
        state, head = self.state, self._head
        if not self._is_snapshot_due(head):
            return
        item = await self._store.get("log/snapshots")
        heads = _decode_snapshot_heads(item)
        self._snapshot_head = heads[-1]
        if not self._is_snapshot_due(head):
            return
        heads = [*heads, head][-RETAINED_SNAPSHOT_COUNT:]
        chunk_prefix = _format_key("chunks", head.record_count)
        blob = await write_blob(self._store, chunk_prefix, codec.encode(state))
        writes = {
            "log/snapshots": codec.encode(heads),
            _format_key("states", head.record_count): codec.encode(blob),
        }
        if await self._store.commit({"log/snapshots": item.revision if item else ABSENT}, writes):
            await self.delete_compacted()

    async def delete_compacted(self) -> None:
        """Delete what precedes the oldest retained snapshot."""
        oldest = _decode_snapshot_heads(await self._store.get("log/snapshots"))[0]
        for kind in ("records", "states", "chunks"):
            await self._store.delete_range(f"log/{kind}/", _format_key(kind, oldest.record_count))

    def _is_snapshot_due(self, head: _Head) -> bool:
        return head.byte_count - self._snapshot_head.byte_count >= self._snapshot_interval_bytes

    async def _read_snapshot(self, index: int) -> State:
        if index == 0:
            return self._initial_state
        item = await self._store.get(_format_key("states", index))
        if item is None:
            raise UnavailableError(f"log snapshot {index} is no longer retained")
        return await self._read_value(item, type(self._initial_state))

    async def _read_value(self, item: Item, value_type: type[T]) -> T:
        stored = codec.decode(item.value, _StoredValue)
        data = await read_blob(self._store, stored)
        if stored.base:
            data = apply_delta(await read_blob(self._store, stored.base), data)
        return codec.decode(data, value_type)


async def fence_snapshots(store: Store) -> None:
    """Make every `ReplicatedLog.compact` that is now writing a snapshot fail its comparison."""
    while True:
        item = await store.get("log/snapshots")
        writes = {"log/snapshots": codec.encode(_decode_snapshot_heads(item))}
        if await store.commit({"log/snapshots": item.revision if item else ABSENT}, writes):
            return


def _format_key(kind: str, index: int) -> str:
    return f"log/{kind}/{index:012d}/"


def _decode_head(item: Item | None) -> _Head:
    try:
        return codec.decode(item.value, _Head) if item else _Head()
    except FormatError as error:
        raise UnavailableError(
            "the log has the format of another release, until a server migrates it"
        ) from error


def _decode_snapshot_heads(item: Item | None) -> list[_Head]:
    return codec.decode(item.value, list[_Head]) if item else [_Head()]
