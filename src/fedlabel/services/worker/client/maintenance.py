"""A site server's background work: heartbeats, hints, placement, compaction and epochs.

Every site server sends heartbeats. The workers name one server as the maintainer, which alone
changes placement and compacts. That only avoids duplicate work: two maintainers are safe.
"""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Hashable, Mapping
from functools import partial

from msgspec.structs import replace

from fedlabel.errors import UnavailableError
from fedlabel.services.web.concurrency import run_periodically
from fedlabel.services.worker.client.compaction import Compactor
from fedlabel.services.worker.client.links import WorkerLinks
from fedlabel.services.worker.client.placement import advance_split, plan_replicas
from fedlabel.services.worker.client.writes import SegmentWriter
from fedlabel.services.worker.manifest import Manifest, ManifestStore
from fedlabel.services.worker.messages import (
    HEARTBEAT_PATH,
    Assignment,
    Heartbeat,
    ReplicaAssignment,
    WorkerReport,
)

HEARTBEAT_INTERVAL_SECONDS = 1.0
HEARTBEAT_TIMEOUT_SECONDS = 3.0
MAX_MISSED_HEARTBEATS = 2
"""After this many, pending requests to the worker fail. One miss can be this server's own pause."""
REPLACEMENT_DELAY_SECONDS = 20.0
"""How long a worker is unreachable before its shards are copied elsewhere. A restart is faster."""
EPOCH_SECONDS = 30.0
"""The minimum duration of an epoch, and so the time that a batch has to be written."""

_logger = logging.getLogger(__name__)


async def _run_logged(operation: Callable[[], Awaitable[None]]) -> None:
    try:
        await operation()
    except Exception as error:
        is_unexpected = not isinstance(error, UnavailableError)
        _logger.warning("a pool maintenance task failed: %s", error, exc_info=is_unexpected)


class Maintenance:
    def __init__(
        self, server_name: str, links: WorkerLinks, manifests: ManifestStore, writer: SegmentWriter
    ) -> None:
        self._server_name = server_name
        self._links = links
        self._manifests = manifests
        self._writer = writer
        self._compactor = Compactor(manifests, writer)
        self._tasks: dict[Hashable, asyncio.Task[None]] = {}
        self._missed_counts: Counter[str] = Counter()
        self._unreachable_since: dict[str, float] = {}
        self._epoch_start = -1, 0.0
        self.reports: dict[str, WorkerReport] = {}
        """The last report of each reachable worker."""

    async def run(self, verify_store: Callable[[], Awaitable[None]] | None) -> None:
        run_pass = partial(self._run_pass, verify_store)
        try:
            await run_periodically("pool maintenance", run_pass, HEARTBEAT_INTERVAL_SECONDS)
        finally:
            for task in self._tasks.values():
                task.cancel()
            await asyncio.gather(*self._tasks.values(), return_exceptions=True)

    async def _run_pass(self, verify_store: Callable[[], Awaitable[None]] | None) -> None:
        # The tokens must be older than the manifest read. See `Replica.handle_heartbeat`.
        tokens = {worker: report.fencing_token for worker, report in self.reports.items()}
        manifest = await self._manifests.read()
        if verify_store:
            await verify_store()  # Workers would delete the files that an old manifest lacks.
        reports = await self._collect_reports(manifest, tokens)
        self._start_task("hints", partial(self._writer.deliver_hints, manifest, reports))
        if {report.maintainer for report in reports.values()} != {self._server_name}:
            return
        change = partial(self._plan_manifest, manifest, reports)
        if change(manifest) != manifest:
            manifest = await self._manifests.update(change)
        for index, shard in enumerate(manifest.shards):
            if reports.keys() & shard.replicas and self._compactor.select_sources(manifest, index):
                self._start_task(index, partial(self._compactor.compact_shard, manifest, index))

    def _start_task(self, key: Hashable, operation: Callable[[], Awaitable[None]]) -> bool:
        """Start `operation` unless the previous one with `key` is still running."""
        if key in self._tasks and not self._tasks[key].done():
            return False
        self._tasks[key] = asyncio.create_task(_run_logged(operation))
        return True

    async def _collect_reports(
        self, manifest: Manifest, tokens: Mapping[str, int]
    ) -> dict[str, WorkerReport]:
        """Return the reports on `manifest`, without waiting for workers that are unreachable."""
        reports: dict[str, WorkerReport] = {}
        awaited = []
        assignments = self._create_assignments(manifest)
        for worker in self.reports.keys() - assignments.keys():  # It was removed.
            del self.reports[worker]
        for worker, assignment in assignments.items():
            heartbeat = Heartbeat(self._server_name, assignment, tokens.get(worker))
            key = "heartbeat", worker
            send = partial(self._send_heartbeat, worker, heartbeat, reports)
            if self._start_task(key, send) and worker not in self._unreachable_since:
                awaited.append(self._tasks[key])
        await asyncio.gather(*awaited)
        return dict(reports)

    def _create_assignments(self, manifest: Manifest) -> dict[str, Assignment]:
        shards: dict[str, list[ReplicaAssignment]] = {
            worker: [] for worker in self._links.list_worker_names()
        }
        for index, shard in enumerate(manifest.shards):
            file_names = manifest.list_file_names(shard.segments)
            reachable = [worker for worker in shard.replicas if worker in self.reports]
            for worker in shard.replicas:
                peer_urls = [self._links.urls[peer] for peer in reachable if peer != worker]
                replica = ReplicaAssignment(index, file_names, peer_urls)
                shards.setdefault(worker, []).append(replica)
        return {
            worker: Assignment(
                manifest.pool_id, manifest.epoch, worker_shards, manifest.obsolete_pool_ids
            )
            for worker, worker_shards in shards.items()
        }

    async def _send_heartbeat(
        self, worker: str, heartbeat: Heartbeat, reports: dict[str, WorkerReport]
    ) -> None:
        try:
            report = await self._links.call(
                worker, HEARTBEAT_PATH, heartbeat, WorkerReport, HEARTBEAT_TIMEOUT_SECONDS
            )
        except UnavailableError:
            self.reports.pop(worker, None)
            self._unreachable_since.setdefault(worker, time.monotonic())
            self._missed_counts[worker] += 1
            if self._missed_counts[worker] >= MAX_MISSED_HEARTBEATS:
                self._links.abort_requests(worker)
            return
        reports[worker] = self.reports[worker] = report
        self._unreachable_since.pop(worker, None)
        self._missed_counts[worker] = 0
        self._links.suspected.discard(worker)

    def _plan_manifest(
        self, base: Manifest, reports: Mapping[str, WorkerReport], current: Manifest
    ) -> Manifest:
        """Apply decisions that follow from `reports` on `base` to the parts that are unchanged."""
        if not current.has_same_shards(base):
            return current
        planned = plan_replicas(
            base.shards,
            self._select_eligible_workers(),
            {worker: report.complete_shards for worker, report in reports.items()},
            self._links.get_required_copy_count(),
        )
        shards = tuple(
            replace(shard, replicas=replicas) if shard == base_shard else shard
            for shard, base_shard, replicas in zip(
                current.shards, base.shards, planned, strict=True
            )
        )
        epoch = max(current.epoch, base.epoch + self._is_epoch_over(base.epoch))
        worker_count = len(self._links.list_worker_names())
        return advance_split(replace(current, shards=shards, epoch=epoch), worker_count)

    def _select_eligible_workers(self) -> dict[str, str]:
        """Return the host of each worker that may hold shards."""
        now = time.monotonic()
        return {
            worker: host
            for worker, host in self._links.get_worker_hosts().items()
            if now - self._unreachable_since.get(worker, now) < REPLACEMENT_DELAY_SECONDS
            and (worker not in self.reports or self.reports[worker].is_writable)
        }

    def _is_epoch_over(self, epoch: int) -> bool:
        """An epoch is extended while its end would fence a running merge."""
        if self._epoch_start[0] != epoch:
            self._epoch_start = epoch, time.monotonic()
        return time.monotonic() - self._epoch_start[1] >= EPOCH_SECONDS and all(
            active >= epoch for active in self._compactor.active_epochs.values()
        )
