"""Reads one result for each shard: one request per worker, with failover and hedging."""

import asyncio
import math
import statistics
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from types import GenericAlias
from typing import Generic, NamedTuple, TypeVar, cast

from fedlabel.errors import UnavailableError
from fedlabel.services.worker.client.links import WorkerLinks
from fedlabel.services.worker.manifest import Manifest, ManifestStore, Shard
from fedlabel.services.worker.messages import (
    READ_PATH,
    ProbeQuery,
    Query,
    ReadRequest,
    ScanReference,
    ShardTask,
)

READ_TIMEOUT_SECONDS = 60.0
MIN_HEDGE_DELAY_SECONDS = 0.15
HEDGE_DELAY_FACTOR = 2.0
"""A request is hedged once it has taken this multiple of the median of the other ones."""
MAX_REPLY_MARGIN_SECONDS = 0.25
"""Workers stop this long before the deadline, so that their partial replies arrive in time."""
_RETRY_SECONDS = 0.5

T = TypeVar("T")


@dataclass
class ShardRead(Generic[T]):
    """The queries of one step, keyed by shard index, and the results obtained so far."""

    shard_count: int
    queries: Mapping[int, Query]
    result_type: type[T]
    timeout_seconds: float = READ_TIMEOUT_SECONDS
    workers: dict[int, str] = field(default_factory=dict)
    """The worker that last answered for each shard. It is tried first, and updated in place."""
    get_scan_reference: Callable[[str, list[int]], ScanReference] | None = None
    results: dict[int, T] = field(default_factory=dict)
    is_long_running: bool = False
    """If set, a late reply does not make other reads avoid its worker."""

    def list_unanswered(self) -> list[int]:
        return [index for index in self.queries if index not in self.results]

    def list_results(self) -> list[T]:
        return [self.results[index] for index in sorted(self.results)]


def balance_shards(candidates: Mapping[int, Sequence[str]]) -> dict[str, list[int]]:
    """Give each shard to its first candidate, unless another one has at least 2 shards fewer."""
    chosen = {index: workers[0] for index, workers in candidates.items()}
    loads = Counter(chosen.values())
    is_balanced = False
    while not is_balanced:
        is_balanced = True
        for index, workers in candidates.items():
            least_loaded = min(workers, key=loads.__getitem__)
            if loads[chosen[index]] > loads[least_loaded] + 1:
                loads[chosen[index]] -= 1
                loads[least_loaded] += 1
                chosen[index] = least_loaded
                is_balanced = False
    shards = defaultdict(list)
    for index in sorted(chosen):
        shards[chosen[index]].append(index)
    return shards


class _Request(NamedTuple):
    worker: str
    indexes: list[int]
    start_time: float


class _Attempt(Generic[T]):
    """Asks each replica of each unanswered shard, and again only while another one is silent."""

    def __init__(
        self, links: WorkerLinks, manifest: Manifest, read: ShardRead[T], deadline: float
    ) -> None:
        self._links = links
        self._manifest = manifest
        self._read = read
        self._deadline = deadline
        self._retry_time = math.inf
        self._tried: defaultdict[int, set[str]] = defaultdict(set)
        self._pending: dict[asyncio.Task[list[T | None]], _Request] = {}
        self._durations: list[float] = []

    async def run(self, manifests: ManifestStore) -> None:
        try:
            while self._read.list_unanswered() and time.monotonic() < self._deadline:
                if self._pending and time.monotonic() > self._retry_time:
                    # A lost host never answers, and a missing file is soon repaired or unlisted.
                    self._manifest, self._retry_time = await manifests.read(), math.inf
                    for worker, indexes, _ in self._pending.values():
                        self._tried.update((index, {worker}) for index in indexes)
                self._dispatch_requests()
                if not self._pending:
                    return
                timeout = min(MIN_HEDGE_DELAY_SECONDS / 3, self._deadline - time.monotonic())
                finished, _ = await asyncio.wait(
                    self._pending, timeout=timeout, return_when=asyncio.FIRST_COMPLETED
                )
                for task in finished:
                    self._record_reply(self._pending.pop(task), task.result())
        finally:
            for task in self._pending:
                task.cancel()

    def _dispatch_requests(self) -> None:
        """Request each shard that has no pending request, or only overdue ones."""
        durations = self._durations + [math.inf] * (len(self._pending) - 1)
        median = statistics.median_low(durations or [0.0])
        overdue_time = time.monotonic() - max(MIN_HEDGE_DELAY_SECONDS, HEDGE_DELAY_FACTOR * median)
        busy_workers = {request.worker for request in self._pending.values()}
        latest = {index: request for request in self._pending.values() for index in request.indexes}
        candidates = {}
        for index in self._read.list_unanswered():
            if index not in latest:
                candidates[index] = self._list_candidates(index, set())
            elif latest[index].start_time < overdue_time:
                if not self._read.is_long_running:
                    self._links.suspected.add(latest[index].worker)
                # Hedging to a busy worker would double the load when all workers are slow.
                candidates[index] = self._list_candidates(index, busy_workers)
        available = {index: workers for index, workers in candidates.items() if workers}
        for worker, indexes in balance_shards(available).items():
            for index in indexes:
                self._tried[index].add(worker)
            task = asyncio.create_task(self._send_request(worker, indexes))
            self._pending[task] = _Request(worker, indexes, time.monotonic())

    def _list_candidates(self, index: int, busy_workers: set[str]) -> list[str]:
        excluded = self._tried[index] | busy_workers
        previous = self._read.workers.get(index)
        if previous is not None and previous not in excluded:
            return [previous]
        workers = [worker for worker in self._get_shard(index).replicas if worker not in excluded]
        return [worker for worker in workers if worker not in self._links.suspected] or workers

    async def _send_request(self, worker: str, indexes: list[int]) -> list[T | None]:
        read = self._read
        timeout = self._deadline - time.monotonic()
        request = ReadRequest(
            [self._create_task(index) for index in indexes],
            timeout - min(MAX_REPLY_MARGIN_SECONDS, timeout / 5),
            read.get_scan_reference(worker, indexes) if read.get_scan_reference else None,
        )
        reply_type = cast("type[list[T | None]]", GenericAlias(list, read.result_type | None))
        try:
            return await self._links.call(worker, READ_PATH, request, reply_type, timeout)
        except UnavailableError:
            return [None] * len(indexes)

    def _get_shard(self, index: int) -> Shard:
        return self._manifest.get_shard(index, self._read.shard_count)

    def _create_task(self, index: int) -> ShardTask:
        query = self._read.queries[index]
        # Segments without rows accumulate over the years, and only deduplication reads them.
        needs_hashes = isinstance(query, ProbeQuery)
        entries = [
            entry for entry in self._get_shard(index).segments if entry.row_count or needs_hashes
        ]
        return ShardTask(index, self._manifest.list_file_names(entries), query)

    def _record_reply(self, request: _Request, results: list[T | None]) -> None:
        if all(result is not None for result in results):
            self._durations.append(time.monotonic() - request.start_time)
            self._links.suspected.discard(request.worker)
        else:
            self._retry_time = time.monotonic() + _RETRY_SECONDS
        for index, result in zip(request.indexes, results, strict=True):
            if result is not None and index not in self._read.results:
                self._read.results[index] = result
                self._read.workers[index] = request.worker


class ShardReader:
    def __init__(self, links: WorkerLinks, manifests: ManifestStore) -> None:
        self._links = links
        self.manifests = manifests

    async def read_all_shards(self, manifest: Manifest, read: ShardRead[T]) -> list[T]:
        """Return every result in shard order, or raise `UnavailableError`."""
        results = await self.read_shards(manifest, read)
        if unanswered := read.list_unanswered():
            raise UnavailableError(
                f"{len(unanswered)} of {read.shard_count} shards have no reachable, complete "
                "replica; start the site's workers, or restore the site if their disks are lost"
            )
        return results

    async def read_shards(self, manifest: Manifest, read: ShardRead[T]) -> list[T]:
        """Return the results in shard order, omitting shards that no replica answered in time."""
        deadline = time.monotonic() + read.timeout_seconds
        while True:
            await _Attempt(self._links, manifest, read, deadline).run(self.manifests)
            unanswered = read.list_unanswered()
            if not unanswered or time.monotonic() >= deadline:
                return read.list_results()
            # A merge or a move may have deleted files, or a restart may have lost a cached scan.
            previous_workers = [read.workers.pop(index, None) for index in unanswered]
            previous, manifest = manifest, await self.manifests.read()
            count = read.shard_count
            if not any(previous_workers) and all(
                manifest.get_shard(index, count) == previous.get_shard(index, count)
                for index in unanswered
            ):
                return read.list_results()
