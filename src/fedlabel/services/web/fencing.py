"""Keeps an abandoned request, or one of a revoked account, from changing the store.

Requests that can undo each other share a scope, which is one store key. The transaction in which a
request takes effect compares and rewrites that key, and compares the account table. Between reading
the key and committing, the server checks that the client still waits. So a later request either
fails that comparison, or had committed before the check. A partition can hide a closure, so a
request that has waited on this host applies only if its scope is unchanged since its arrival.
See docs/api.md, "Order of writes".
"""

import asyncio
import contextlib
import contextvars
import time
from collections import defaultdict, deque
from collections.abc import AsyncIterator, Callable, Collection, Mapping
from typing import NamedTuple

from fedlabel.core import codec
from fedlabel.errors import UnavailableError
from fedlabel.services.web.accounts import Account, AccountRegistry
from fedlabel.services.web.endpoints import WritePolicy
from fedlabel.services.web.problems import StaleRevisionError
from fedlabel.storage.node.accounts import ACCOUNTS_KEY
from fedlabel.storage.store.interface import (
    ABSENT,
    MAX_TRANSACTION_OPERATIONS,
    Item,
    Store,
    iterate_items,
)

_SCOPE_PREFIX = "requests/scopes/"
_APPLIED_PREFIX = "requests/applied/"
"""For each scope, the ids of the last requests that took effect."""
_RESOURCE_PREFIX = "requests/resources/"
"""By scope and resource. The revision of a key is that of the resource's last write."""
ALL_RESOURCES = "*"
_MAX_APPLIED_COUNT = 64
_PAGE_SIZE = 500
_MAX_OBSERVATION_COUNT = 64
_MAX_OVERTAKEN_SECONDS = 1.0
"""A proxy may hide that a client has timed out, so an older request yields to a later one."""

Writes = Mapping[str, bytes | None]


class OvertakenRequestError(UnavailableError):
    def __init__(self) -> None:
        super().__init__("a later request was committed while this one waited; retry")


class RevisionHistory:
    """For each scope, its last revisions and the monotonic times at which this server saw them."""

    def __init__(self) -> None:
        self._observations: dict[str, deque[tuple[int, float]]] = defaultdict(
            lambda: deque(maxlen=_MAX_OBSERVATION_COUNT)
        )

    def record_revision(self, scope: str, revision: int) -> None:
        observations = self._observations[scope]
        if revision not in dict(observations):
            observations.append((revision, time.monotonic()))

    def find_revision(self, scope: str, end_time: float) -> int:
        """Return the last revision of `scope` that is known to precede `end_time`, or `ABSENT`."""
        observations = reversed(self._observations[scope])
        return next((revision for revision, seen_at in observations if seen_at <= end_time), ABSENT)


class WriteRequest(NamedTuple):
    account: Account
    scope: str
    policy: WritePolicy
    is_connected: Callable[[], bool]
    revision: int | None = None
    """The revision of `scope` that the client knew when it sent the request."""
    request_id: str | None = None
    """The same for all attempts of one call."""
    arrival_time: float | None = None
    """The monotonic time at which this host received the request."""


class RequestFence:
    """The conditions under which one request may take effect."""

    def __init__(
        self,
        store: Store,
        accounts: AccountRegistry,
        request: WriteRequest,
        history: RevisionHistory,
    ) -> None:
        self.revision = ABSENT
        self.is_repeat = False
        """An earlier attempt with the same `request_id` has taken effect."""
        self.is_commit_sent = False
        self.pending_tasks: list[asyncio.Task[None]] = []
        """The response waits for them."""
        self._is_committed = False
        self._store = store
        self._accounts = accounts
        self._request = request
        self._history = history
        self._scope_key = _SCOPE_PREFIX + request.scope
        self._applied_key = _APPLIED_PREFIX + request.scope
        self._scope_writes = {self._scope_key: b""}
        self._start_revision = ABSENT
        self._applied_ids: list[str] = []
        self._conditions: dict[str, int] = {}
        self._resources: set[str] | None = None
        self._start_time = request.arrival_time or time.monotonic()

    def include_scope(self, scope: str, resource: str) -> None:
        """Make this request's commit refuse the earlier requests for `resource` of `scope`."""
        self._scope_writes[_SCOPE_PREFIX + scope] = b""
        self._scope_writes[f"{_RESOURCE_PREFIX}{scope}/{resource}"] = b""

    def limit_conflicts(self, resources: Collection[str], unchanged: Collection[str] = ()) -> None:
        """Make this long request fail only if one of these resources was written since its start.

        A write to `ALL_RESOURCES` does not count for `unchanged`, which the caller must read again.
        Every request that writes in its scope must call `include_scope`.
        """
        self._resources = {ALL_RESOURCES, *resources} if resources else set()
        self._resources.update(unchanged)
        self.revision = self._start_revision  # Earlier checks may have covered other resources.

    def require_revision(self, key: str, revision: int) -> None:
        """Make this request fail unless `key` still has `revision` at its commit."""
        self._conditions[key] = revision

    async def start_request(self) -> None:
        """Read the scope. A delayed request without a revision gets the one from its arrival."""
        await self.read_scope()
        if self._request.revision is None and self._is_delayed():
            revision = self._history.find_revision(self._request.scope, self._start_time)
            self.revision = self._start_revision = revision

    async def read_scope(self) -> None:
        """Raise `StaleRevisionError` if the scope does not have the client's revision."""
        scope, applied = await self._store.get_many([self._scope_key, self._applied_key])
        self.revision = scope.revision if scope else ABSENT
        self._history.record_revision(self._request.scope, self.revision)
        if self._resources is not None:
            await self._check_resources(self._resources)
        elif self._request.revision in (None, self.revision):
            self._start_revision = self.revision
        else:
            raise StaleRevisionError(self.revision)
        self._applied_ids = codec.decode(applied.value, list[str]) if applied else []
        self.is_repeat = self._request.request_id in self._applied_ids

    async def commit(self, store: Store, expected: Mapping[str, int], writes: Writes) -> int | None:
        """Like `store.commit`. Writes that prepare or follow the commit point are not fenced."""
        policy, request_id = self._request.policy, self._request.request_id
        is_commit_point = policy.is_commit_point(writes)
        acquires_lock = expected.get(policy.lock_key) == ABSENT
        if self._is_committed or not (is_commit_point or acquires_lock):
            return await store.commit(expected, writes)
        accounts_revision = await self._accounts.confirm_account(
            self._request.account, allows_cache=ACCOUNTS_KEY not in expected
        )
        while True:
            if expected.get(ACCOUNTS_KEY, accounts_revision) != accounts_revision:
                return None
            if not self._request.is_connected():
                raise UnavailableError("the client closed the connection before the commit")
            comparisons = {self._scope_key: self.revision, ACCOUNTS_KEY: accounts_revision}
            comparisons |= self._conditions
            fenced_writes = {**writes, **(self._scope_writes if is_commit_point else {})}
            if is_commit_point and request_id and not self.is_repeat:
                applied_ids = [*self._applied_ids, request_id][-_MAX_APPLIED_COUNT:]
                fenced_writes[self._applied_key] = codec.encode(applied_ids)
            self.is_commit_sent = is_commit_point
            if revision := await store.commit({**expected, **comparisons}, fenced_writes):
                if is_commit_point:
                    self._record_commit(revision)
                    self._is_committed = True
                return revision
            self.is_commit_sent = False
            await self._check_conditions()
            accounts_revision = await self._accounts.confirm_account(self._request.account)
            await self.read_scope()
            if self.revision != comparisons[self._scope_key]:
                self._check_overtaken_request()
            elif accounts_revision == comparisons[ACCOUNTS_KEY]:
                return None

    async def _check_conditions(self) -> None:
        for key, revision in self._conditions.items():
            if (item := await self._store.get(key)) is None or item.revision != revision:
                raise UnavailableError(f"{key} has changed during the request; retry")

    async def _check_resources(self, resources: Collection[str]) -> None:
        if not resources or self.revision == self._start_revision:
            return
        async for item in self._iterate_resources(resources):
            if item.revision > self._start_revision:
                if self._request.revision is None:
                    raise OvertakenRequestError
                raise StaleRevisionError(self.revision)

    async def _iterate_resources(self, resources: Collection[str]) -> AsyncIterator[Item]:
        """Use the fewest reads, because any write to the scope meanwhile causes a retry."""
        prefix = f"{_RESOURCE_PREFIX}{self._request.scope}/"
        page_count = await self._store.count_keys(prefix) / _PAGE_SIZE
        if page_count <= len(resources) / MAX_TRANSACTION_OPERATIONS:
            async for item in iterate_items(self._store, prefix, page_size=_PAGE_SIZE):
                if item.key.removeprefix(prefix) in resources:
                    yield item
            return
        keys = [prefix + resource for resource in resources]
        for start in range(0, len(keys), MAX_TRANSACTION_OPERATIONS):
            items = await self._store.get_many(keys[start : start + MAX_TRANSACTION_OPERATIONS])
            for item in filter(None, items):
                yield item

    async def supersede_requests(self) -> None:
        """An acknowledgement supersedes earlier requests even if it needed no change."""
        self._record_commit(await self._store.commit({}, self._scope_writes) or ABSENT)

    def _record_commit(self, revision: int) -> None:
        self.revision = revision
        for key in self._scope_writes:
            if key.startswith(_SCOPE_PREFIX):
                self._history.record_revision(key.removeprefix(_SCOPE_PREFIX), revision)

    def _is_delayed(self) -> bool:
        return time.monotonic() - self._start_time > _MAX_OVERTAKEN_SECONDS

    def _check_overtaken_request(self) -> None:
        if self.is_repeat or (self._is_delayed() and not self._request.policy.lock_key):
            raise OvertakenRequestError


_current_fence = contextvars.ContextVar[RequestFence]("current_fence")


def get_request_fence() -> RequestFence:
    """Return the fence of the state-changing request that the current task serves."""
    return _current_fence.get()


@contextlib.asynccontextmanager
async def fence_request(
    store: Store,
    accounts: AccountRegistry,
    request: WriteRequest,
    history: RevisionHistory | None = None,
) -> AsyncIterator[RequestFence]:
    """Fence the commits of the block. `store` must be, or write through, a `FencedStore`."""
    fence = RequestFence(store, accounts, request, history or RevisionHistory())
    await fence.start_request()
    reset_token = _current_fence.set(fence)
    try:
        yield fence
    finally:
        _current_fence.reset(reset_token)
    if not fence.is_commit_sent:
        await fence.supersede_requests()
    for task in fence.pending_tasks:
        await task


async def delay_response(task: asyncio.Task[None]) -> None:
    """Wait for `task`. In a request, do so after its handler, which may hold a lock until then."""
    if fence := _current_fence.get(None):
        fence.pending_tasks.append(task)
    else:
        await task


class FencedStore:
    """A `Store` whose commits inside `fence_request` pass through that request's fence."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self.get, self.get_many, self.list_items = store.get, store.get_many, store.list_items
        self.count_keys, self.delete_range = store.count_keys, store.delete_range

    async def commit(self, expected: Mapping[str, int], writes: Writes) -> int | None:
        if fence := _current_fence.get(None):
            return await fence.commit(self._store, expected, writes)
        return await self._store.commit(expected, writes)
