"""Detects a rollback of all three store disks from the watermarks of servers and workers.

Unreachable workers are skipped, because labeling must continue without them.
See journal/site-rollback.md.
"""

import asyncio
import contextlib
import itertools
import time
from collections.abc import AsyncIterator, Mapping

from fedlabel.core import codec
from fedlabel.core.refusals import RefusalError
from fedlabel.errors import ConflictError, UnavailableError
from fedlabel.services.site.event_replication import EventReplicator
from fedlabel.services.site.labels import log as label_log
from fedlabel.services.site.labels.guards import GENERATION_KEY, REGRESSION_KEY, REGRESSION_MESSAGE
from fedlabel.services.site.ledger_replication import LedgerReplicator
from fedlabel.services.web.concurrency import CoalescedRead
from fedlabel.services.worker.client.links import WorkerLinks
from fedlabel.services.worker.client.pool_client import open_worker_links
from fedlabel.services.worker.manifest import REVISION_KEY
from fedlabel.services.worker.watermarks import (
    ACCOUNT_TABLE_PATH,
    WATERMARK_PATH,
    Watermark,
    WatermarkStore,
)
from fedlabel.storage.node.accounts import AccountTable
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.store.interface import ABSENT, Store
from fedlabel.storage.store.log import HEAD_KEY

_MARKER_KEY_COUNT = 256
"""Commits write these keys in turn, so that a write after a rollback cannot hide a lost one."""
_MAX_WORKER_COUNT = 8
_EXCHANGE_WAIT_SECONDS = 0.5
_EXCHANGE_TIMEOUT_SECONDS = 3.0
"""Also the wait at start-up and after a store outage, when a rollback is most likely."""
_ACCOUNT_TIMEOUT_SECONDS = 1.5


class RollbackError(ConflictError, RefusalError):
    """HTTP 409 for a client, and `diverged_log` for the coordinator."""

    def __init__(self) -> None:
        super().__init__("diverged_log", REGRESSION_MESSAGE)


class GuardedStore:
    """A `Store` that refuses label and log writes once a watermark proves a lost write.

    It also copies the label events of each commit to the workers.
    """

    def __init__(self, store: Store, config: NodeConfig, links: WorkerLinks) -> None:
        self._store = store
        self.get, self.get_many, self.list_items = store.get, store.get_many, store.list_items
        self.count_keys, self.delete_range = store.count_keys, store.delete_range
        self._own_watermarks = WatermarkStore(config.data_directory)
        self._marker_keys = itertools.cycle(
            f"watermarks/{config.name}/{index}" for index in range(_MARKER_KEY_COUNT)
        )
        self._links = links
        self.replicate_ledger = LedgerReplicator(store, links).replicate_ledger
        self.event_replicator = EventReplicator(store, links)
        self._latest = Watermark()
        self._unverified: set[Watermark] = set()
        self._silent_workers: set[str] = set()
        """Their last exchange timed out. Waiting for a lost host would overrun every hold."""
        self._is_verified = False
        self._exchanges: dict[str | None, asyncio.Task[None]] = {}
        self._verification = CoalescedRead(self._run_verification)
        self._last_upload = CoalescedRead(lambda: store.get(REVISION_KEY))

    async def commit(
        self, expected: Mapping[str, int], writes: Mapping[str, bytes | None]
    ) -> int | None:
        if revision := await self._commit_with_marker(expected, writes):
            await self.event_replicator.copy_commit(expected, writes)
        return revision

    async def _commit_with_marker(
        self, expected: Mapping[str, int], writes: Mapping[str, bytes | None]
    ) -> int | None:
        if label_log.HEAD_KEY not in expected and HEAD_KEY not in writes:
            return await self._store.commit(expected, writes)
        if not self._is_verified:
            await self.verify_watermarks()
        marker_key = next(self._marker_keys)
        revision = await self._store.commit(expected, {**writes, marker_key: b""})
        if revision:
            watermark = Watermark(self._latest.generation, revision, marker_key)
            self._latest = max(self._latest, watermark)
        return revision

    async def verify_watermarks(self) -> None:
        """Send the latest write to the watermark stores. Raise `RollbackError` if one is lost."""
        await self._verification.read()

    async def confirm_log_head(self, revision: int) -> None:
        """Send the log's `revision` to the watermark stores. Call it before a vector leaves.

        After an undetected rollback, another replica would reuse the step's masks with new noise.
        """
        if not self._is_verified:
            await self.verify_watermarks()
        self._latest = max(self._latest, Watermark(self._latest.generation, revision, HEAD_KEY))
        await self.verify_watermarks()

    async def confirm_upload(self) -> None:
        """Send the last upload's revision to the watermark stores. Call it before the reply.

        The upload process commits by itself. After an undetected rollback, the next upload would
        reuse its sequence, and replace its segments.
        """
        if not self._is_verified:
            await self.verify_watermarks()
        if item := await self._last_upload.read():
            watermark = Watermark(self._latest.generation, item.revision, REVISION_KEY)
            self._latest = max(self._latest, watermark)
        await self.verify_watermarks()

    async def exchange_accounts(self, table: AccountTable) -> AccountTable:
        """Send `table` to the reachable workers, and return it with their revocations.

        Their added accounts are ignored, or whoever controls a worker could become an operator.
        """
        calls = [
            self._links.call(
                worker, ACCOUNT_TABLE_PATH, table, AccountTable, _ACCOUNT_TIMEOUT_SECONDS
            )
            for worker in self._links.list_worker_names()[:_MAX_WORKER_COUNT]
        ]
        for copy in await asyncio.gather(*calls, return_exceptions=True):
            if isinstance(copy, AccountTable):
                table = table.merge_revocations(copy)
        return table

    async def cancel_exchanges(self) -> None:
        await self.event_replicator.cancel_tasks()
        for task in self._exchanges.values():
            task.cancel()
        await asyncio.gather(*self._exchanges.values(), return_exceptions=True)

    async def _run_verification(self) -> None:
        await self._exchange_watermarks()
        try:
            await self._compare_watermarks({self._latest, *self._unverified})
        except Exception:
            self._is_verified = False
            raise
        self._is_verified = True

    async def _exchange_watermarks(self) -> None:
        """Do not wait again for a worker that has not answered its last request."""
        started = {
            worker: asyncio.create_task(self._exchange_watermark(worker))
            for worker in [None, *self._links.list_worker_names()[:_MAX_WORKER_COUNT]]
            if worker not in self._exchanges or self._exchanges[worker].done()
        }
        self._exchanges |= started
        skipped = self._silent_workers if self._is_verified else ()
        if awaited := [task for worker, task in started.items() if worker not in skipped]:
            seconds = _EXCHANGE_WAIT_SECONDS if self._is_verified else _EXCHANGE_TIMEOUT_SECONDS
            await asyncio.wait(awaited, timeout=seconds)

    async def _exchange_watermark(self, worker: str | None) -> None:
        """A `worker` of `None` is this server's own disk."""
        if worker is None:
            self._unverified.add(await self._own_watermarks.exchange_watermark(self._latest))
            return
        start_time = time.monotonic()
        try:
            previous = await self._links.call(
                worker, WATERMARK_PATH, self._latest, Watermark, _EXCHANGE_TIMEOUT_SECONDS
            )
            self._unverified.add(previous)
            self._silent_workers.discard(worker)
        except UnavailableError:
            if time.monotonic() - start_time > _EXCHANGE_WAIT_SECONDS:
                self._silent_workers.add(worker)

    async def _compare_watermarks(self, watermarks: set[Watermark]) -> None:
        keys = {HEAD_KEY, REVISION_KEY, *(mark.key for mark in watermarks if mark.key)}
        regression, generation_item, *items = await self._store.get_many(
            [REGRESSION_KEY, GENERATION_KEY, *keys]
        )
        if regression:
            raise RollbackError
        generation = codec.decode(generation_item.value, int) if generation_item else 0
        stored = {item.key: item.revision for item in items if item}
        for mark in watermarks:
            if mark > Watermark(generation, stored.get(mark.key, ABSENT), mark.key):
                await self._store.commit({}, {REGRESSION_KEY: codec.encode(mark.revision)})
                raise RollbackError
        self._unverified -= watermarks
        observed = [Watermark(generation, revision, key) for key, revision in stored.items()]
        self._latest = max(self._latest, Watermark(generation), *observed)


@contextlib.asynccontextmanager
async def guard_store(config: NodeConfig, store: Store) -> AsyncIterator[GuardedStore]:
    """Uses its own connections, so that a watermark never waits behind a segment or a scan."""
    async with open_worker_links(config) as links:
        guarded_store = GuardedStore(store, config, links)
        try:
            yield guarded_store
        finally:
            await guarded_store.cancel_exchanges()


async def detect_rollback(config: NodeConfig, store: Store) -> bool:
    async with guard_store(config, store) as guarded_store:
        with contextlib.suppress(RollbackError):
            await guarded_store.verify_watermarks()
            return False
    return True
