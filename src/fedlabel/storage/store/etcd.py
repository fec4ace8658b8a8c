"""The `Store` implementation on etcd."""

import contextlib
import secrets
import time
from collections.abc import AsyncIterator, Mapping, Sequence
from typing import NamedTuple, TypeVar

import msgspec

from fedlabel.errors import UnavailableError
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.store.checksums import append_checksum, remove_checksum
from fedlabel.storage.store.gateway import (
    Gateway,
    ResponseTooLargeError,
    StoreFullError,
    open_gateway,
)
from fedlabel.storage.store.interface import (
    ABSENT,
    MAX_TRANSACTION_OPERATIONS,
    Item,
    check_operation_count,
    check_transaction,
)

RESERVED_PREFIX = b"\xff"
"""No UTF-8 text contains this byte, so it sorts after every key of the application."""
SEQUENCER_LEASE_SECONDS = 6 * 3600
_LATEST_REVISION = 0
_KEY_PAGE_SIZE = 10_000
_SNAPSHOT_PAGE_SIZE = 2 * MAX_TRANSACTION_OPERATIONS

T = TypeVar("T")


class _KeyValue(msgspec.Struct):
    key: bytes
    mod_revision: int
    value: bytes = b""

    def __post_init__(self) -> None:
        self.value = remove_checksum(self.key, self.value)

    def to_item(self) -> Item:
        return Item(self.key.decode(), self.value, self.mod_revision)


class _Header(msgspec.Struct, frozen=True):
    revision: int = 0


class _RangeResponse(msgspec.Struct, frozen=True):
    header: _Header = _Header()
    kvs: tuple[_KeyValue, ...] = ()
    count: int = 0


class _OperationResponse(msgspec.Struct):
    response_range: _RangeResponse = _RangeResponse()


class _TransactionResponse(msgspec.Struct):
    header: _Header
    succeeded: bool = False
    responses: tuple[_OperationResponse, ...] = ()


class _StatusResponse(msgspec.Struct):
    errors: tuple[str, ...] = ()


class _LeaseResponse(msgspec.Struct):
    lease_id: str = msgspec.field(name="ID")


class _Lease(NamedTuple):
    lease_id: str
    replacement_time: float
    """Monotonic, and half of the lease's duration before etcd can let it expire."""


class _Sequencer(NamedTuple):
    """A key that one commit at a time compares and rewrites, so that it applies at most once.

    Without it, a hedged copy of a commit that waits in the socket buffer of a paused member could
    overwrite a later commit when that member resumes. The key expires with its lease, and etcd
    then refuses every transaction that would write it again.
    """

    key: bytes
    revision: int
    lease: _Lease

    def build_write(self, value: bytes) -> dict[str, object]:
        return {"request_put": {"key": self.key, "value": value, "lease": self.lease.lease_id}}


def _build_comparison(key: bytes, revision: int) -> dict[str, object]:
    return {"key": key, "target": "MOD", "mod_revision": int(revision)}


def build_write(key: bytes, value: bytes | None) -> dict[str, object]:
    if value is None:
        return {"request_delete_range": {"key": key}}
    return {"request_put": {"key": key, "value": append_checksum(key, value)}}


def build_range(prefix: str, after: str) -> dict[str, object]:
    return {
        "key": max(prefix, after + "\0").encode(),
        "range_end": prefix.encode() + RESERVED_PREFIX,
    }


class EtcdStore:
    """Every read is linearizable. A commit returns `None` only if it was not applied."""

    def __init__(self, gateway: Gateway) -> None:
        self._gateway = gateway
        self._idle_sequencers: list[_Sequencer] = []
        self._lease: _Lease | None = None

    async def _call(self, method: str, request: object, response_type: type[T]) -> T:
        decode = msgspec.json.Decoder(response_type, strict=False).decode
        return await self._gateway.call_and_decode(f"/v3/{method}", request, decode)

    async def check_quota(self) -> None:
        """Raise `StoreFullError` while the store refuses writes."""
        status = await self._call("maintenance/status", {}, _StatusResponse)
        if any("NOSPACE" in text for text in status.errors):
            raise StoreFullError

    async def get(self, key: str) -> Item | None:
        response = await self._call("kv/range", {"key": key.encode()}, _RangeResponse)
        return response.kvs[0].to_item() if response.kvs else None

    async def get_many(self, keys: Sequence[str]) -> list[Item | None]:
        check_operation_count(keys)
        return await self._read_latest(keys)

    async def _read_latest(self, keys: Sequence[str]) -> list[Item | None]:
        if not keys:
            return []
        try:
            return await self._read_keys(keys, _LATEST_REVISION)
        except ResponseTooLargeError:
            return await self._read_parts(keys, await self.get_revision())

    async def list_items(self, prefix: str, *, after: str = "", limit: int = 1000) -> list[Item]:
        return await self._list_items_at(_LATEST_REVISION, prefix, after, limit)

    async def get_revision(self) -> int:
        response = await self._call("kv/range", {"key": RESERVED_PREFIX}, _RangeResponse)
        return response.header.revision

    async def _list_items_at(
        self, revision: int, prefix: str, after: str = "", limit: int = 1000
    ) -> list[Item]:
        if limit == 0:  # etcd would take it as no limit.
            return []
        request = build_range(prefix, after) | {"limit": limit, "revision": revision}
        try:
            response = await self._call("kv/range", request, _RangeResponse)
        except ResponseTooLargeError:
            response = await self._call("kv/range", request | {"keys_only": True}, _RangeResponse)
            keys = [pair.key.decode() for pair in response.kvs]
            items = await self._read_parts(keys, revision or response.header.revision)
            return list(filter(None, items))
        return [pair.to_item() for pair in response.kvs]

    async def _read_keys(self, keys: Sequence[str], revision: int) -> list[Item | None]:
        reads = [{"request_range": {"key": key.encode(), "revision": revision}} for key in keys]
        response = await self._call("kv/txn", {"success": reads}, _TransactionResponse)
        ranges = (operation.response_range.kvs for operation in response.responses)
        return [pairs[0].to_item() if pairs else None for pairs in ranges]

    async def _read_parts(self, keys: Sequence[str], revision: int) -> list[Item | None]:
        """Read `keys`, whose values exceed one response, from the snapshot at `revision`."""
        items = []
        part_size = min(-(-len(keys) // 2), MAX_TRANSACTION_OPERATIONS)
        for start in range(0, len(keys), part_size or 1):
            part = keys[start : start + part_size]
            try:
                items += await self._read_keys(part, revision)
            except ResponseTooLargeError:
                items += await self._read_parts(part, revision)
        return items

    async def read_snapshot(self) -> list[Item]:
        """Return all items as they were at one revision.

        Old revisions are compacted after a minute, so the values are first copied without a fixed
        revision, and only those that have changed since are read at one.
        """
        keys = list((await self._list_revisions())[0])
        copies: list[Item | None] = []
        for start in range(0, len(keys), _SNAPSHOT_PAGE_SIZE):
            page = keys[start : start + _SNAPSHOT_PAGE_SIZE]
            copies += await self._read_parts(page, _LATEST_REVISION)
        revisions, revision = await self._list_revisions()
        items = [item for item in copies if item and revisions.get(item.key) == item.revision]
        changed_keys = list(revisions.keys() - {item.key for item in items})
        return sorted([*items, *filter(None, await self._read_parts(changed_keys, revision))])

    async def _list_revisions(self) -> tuple[dict[str, int], int]:
        """Return the revision of every key, and the store's revision at that time."""
        revision = await self.get_revision()
        revisions: dict[str, int] = {}
        while True:
            request = build_range("", next(reversed(revisions), ""))
            request |= {"limit": _KEY_PAGE_SIZE, "revision": revision, "keys_only": True}
            pairs = (await self._call("kv/range", request, _RangeResponse)).kvs
            revisions.update((pair.key.decode(), pair.mod_revision) for pair in pairs)
            if len(pairs) < _KEY_PAGE_SIZE:
                return revisions, revision

    async def count_keys(self, prefix: str) -> int:
        return await self._count_keys_at(_LATEST_REVISION, prefix)

    async def _count_keys_at(self, revision: int, prefix: str) -> int:
        request = build_range(prefix, "") | {"count_only": True, "revision": revision}
        return (await self._call("kv/range", request, _RangeResponse)).count

    async def commit(
        self, expected: Mapping[str, int], writes: Mapping[str, bytes | None]
    ) -> int | None:
        check_transaction(expected, writes)
        return await self._commit_unchecked(expected, writes)

    async def _commit_unchecked(
        self, expected: Mapping[str, int], writes: Mapping[str, bytes | None]
    ) -> int | None:
        comparisons = [_build_comparison(key.encode(), value) for key, value in expected.items()]
        operations = [build_write(key.encode(), value) for key, value in writes.items()]
        return await self._apply_once(comparisons, operations)

    async def _apply_once(
        self, comparisons: Sequence[object], operations: Sequence[object]
    ) -> int | None:
        sequencer = await self._take_sequencer()
        is_first_copy = _build_comparison(sequencer.key, sequencer.revision)
        request = {
            "compare": [is_first_copy, *comparisons],
            "success": [sequencer.build_write(b""), *operations],
            # A failure advances the sequencer too, so that a delayed copy cannot succeed later.
            "failure": [
                {
                    "request_txn": {
                        "compare": [is_first_copy],
                        "success": [sequencer.build_write(b"failed")],
                    }
                },
                {"request_range": {"key": sequencer.key}},
            ],
        }
        try:
            response = await self._call("kv/txn", request, _TransactionResponse)
        except UnavailableError:
            # The outcome is unknown, so the sequencer is never used again. Its lease may be gone.
            self._lease = None
            raise
        is_applied, revision = True, response.header.revision
        if not response.succeeded:
            outcomes = response.responses[1].response_range.kvs
            if not outcomes or outcomes[0].mod_revision < sequencer.revision:
                self._idle_sequencers, self._lease = [], None
                raise UnavailableError("the store was erased or rolled back since the last write")
            is_applied, revision = not outcomes[0].value, outcomes[0].mod_revision
        self._idle_sequencers.append(sequencer._replace(revision=revision))
        return revision if is_applied else None

    async def _take_sequencer(self) -> _Sequencer:
        now = time.monotonic()
        while self._idle_sequencers:
            if (sequencer := self._idle_sequencers.pop()).lease.replacement_time > now:
                return sequencer
        if self._lease is None or self._lease.replacement_time <= now:
            body = await self._gateway.call("/v3/lease/grant", {"TTL": SEQUENCER_LEASE_SECONDS})
            lease_id = msgspec.json.decode(body, type=_LeaseResponse).lease_id
            self._lease = _Lease(lease_id, now + SEQUENCER_LEASE_SECONDS / 2)
        return _Sequencer(RESERVED_PREFIX + secrets.token_bytes(12), ABSENT, self._lease)

    async def delete_range(self, start: str, end: str) -> None:
        if start < end:
            deletion = {"key": start.encode() or b"\0", "range_end": end.encode()}
            await self._apply_once([], [{"request_delete_range": deletion}])


@contextlib.asynccontextmanager
async def open_store(config: NodeConfig) -> AsyncIterator[EtcdStore]:
    """Open the store of the node's organization. No connection is made until the first request."""
    from fedlabel.storage.store.tiered import TieredStore  # It imports this module.

    async with open_gateway(config) as gateway:
        yield TieredStore(config, gateway)
