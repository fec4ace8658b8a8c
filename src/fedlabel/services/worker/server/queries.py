"""Runs a worker's read requests in threads, one task for each shard."""

import asyncio
import functools
import logging
import threading
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import CancelledError, ThreadPoolExecutor
from dataclasses import dataclass, field

from fedlabel.errors import NotFoundError
from fedlabel.services.worker import messages
from fedlabel.services.worker.server.background_encoding import lower_thread_priority
from fedlabel.services.worker.storage import SegmentStorage
from fedlabel.storage.node.resources import count_usable_cpus
from fedlabel.storage.pool.cache import EncodedCache
from fedlabel.storage.pool.defect_ranking import bound_shard_units, rank_shard_frames
from fedlabel.storage.pool.frame_index import hash_unit_frames
from fedlabel.storage.pool.interface import ScanRequest
from fedlabel.storage.pool.lookup import (
    count_units,
    find_frames,
    find_frames_by_vector,
    list_unit_frames,
    sample_features,
)
from fedlabel.storage.pool.probe import probe_segments
from fedlabel.storage.pool.scan import ShardScan, scan_shard
from fedlabel.storage.pool.segment import Segment
from fedlabel.storage.pool.unit_scores import score_shard_units

_MAX_SMALL_PROBE_COUNT = 256
CACHED_SCAN_COUNT = 3
"""One for each site server, because both prefetch the next round, and one for a defect search."""

_SearchQuery = (
    messages.DefectBoundsQuery
    | messages.DefectQuery
    | messages.SampleScoresQuery
    | messages.VectorQuery
)

_logger = logging.getLogger(__name__)


@dataclass
class _CachedScan:
    """The scores of one shard. The lock makes concurrent requests share one computation."""

    lock: threading.Lock = field(default_factory=threading.Lock)
    scan: ShardScan | None = None
    corrupt_count: int = 0


def _query_segments(
    segments: list[Segment],
    query: messages.SegmentQuery,
    cache: EncodedCache,
    on_chunk: Callable[[], None],
) -> object:
    match query:
        case messages.ProbeQuery(probe):
            return probe_segments(segments, probe)
        case messages.CountQuery(view):
            return count_units(segments, view)
        case messages.SampleQuery(view, sample_rate, salt, feature_count):
            return sample_features(segments, view, sample_rate, salt, feature_count)
        case messages.SampleScoresQuery(request):
            return score_shard_units(segments, request, on_chunk)
        case messages.FindQuery(frame_ids):
            return find_frames(segments, frame_ids)
        case messages.VectorQuery(vectors):
            return find_frames_by_vector(segments, vectors, on_chunk)
        case messages.DefectBoundsQuery(view, target, limit):
            return bound_shard_units(segments, view, target, limit, cache.find_frames, on_chunk)
        case messages.DefectQuery(view, target, shortlist, limit):
            return rank_shard_frames(segments, view, target, shortlist, limit)
        case messages.UnitFramesQuery(units):
            return list_unit_frames(segments, units)
        case messages.UnitHashesQuery(units):
            return hash_unit_frames(segments, units)


def _query_scan(scan: ShardScan, query: messages.ScanQuery) -> object:
    match query:
        case messages.ScoreQuery():
            return True
        case messages.BinsQuery(edges):
            return scan.count_bins(edges)
        case messages.CandidatesQuery(tails, salt, has_features):
            return scan.list_candidates(tails, salt, has_features)
        case messages.FramesQuery(units, frame_hashes):
            return scan.fetch_frames(units, frame_hashes)


class QueryRunner:
    def __init__(self, storage: SegmentStorage, cache: EncodedCache) -> None:
        self._storage = storage
        self._cache = cache
        self._executor = ThreadPoolExecutor(count_usable_cpus(), "query")
        self._small_probe_executor = ThreadPoolExecutor(1, "probe")
        self._ranking_executor = ThreadPoolExecutor(
            count_usable_cpus(), "rank", lower_thread_priority
        )
        self._request_finished = threading.Condition()
        self._scan_request_count = 0
        self._scans: dict[int, defaultdict[int, _CachedScan]] = {}

    def close(self) -> None:
        for executor in (self._executor, self._small_probe_executor, self._ranking_executor):
            executor.shutdown(wait=False, cancel_futures=True)

    def _get_executor(self, task: messages.ShardTask) -> ThreadPoolExecutor:
        """Parallel small probes spend their time handing over the GIL, twice for each call."""
        query = task.query
        if isinstance(query, _SearchQuery):
            return self._ranking_executor  # It must not occupy the threads of a round's scan.
        is_small = (
            isinstance(query, messages.ProbeQuery)
            and len(query.probe.fingerprints) <= _MAX_SMALL_PROBE_COUNT
        )
        return self._small_probe_executor if is_small else self._executor

    async def run_request(self, request: messages.ReadRequest) -> list[object]:
        """Return the result of each task that finishes within the request's timeout."""
        scan_request = request.scan.request if request.scan else None
        scans = self._get_cached_scans(request.scan)
        loop, encoding_count = asyncio.get_running_loop(), self._cache.scan_encoding_count
        is_finished = threading.Event()
        on_chunk = functools.partial(self._wait_for_scans, is_finished)
        run_task = functools.partial(self._run_task, on_chunk=on_chunk)
        futures = [
            loop.run_in_executor(
                self._get_executor(task), run_task, task, scan_request, scans[task.index]
            )
            for task in request.tasks
        ]
        self._scan_request_count += request.scan is not None
        try:
            await asyncio.wait(futures, timeout=request.timeout_seconds)
            is_scoring = all(isinstance(task.query, messages.ScoreQuery) for task in request.tasks)
            is_encoding = is_scoring and self._cache.scan_encoding_count > encoding_count
            unfinished = False if is_encoding else None
            return [future.result() if future.done() else unfinished for future in futures]
        finally:
            for future in futures:
                future.cancel()
            with self._request_finished:
                is_finished.set()
                self._scan_request_count -= request.scan is not None
                self._request_finished.notify_all()

    def _wait_for_scans(self, is_finished: threading.Event) -> None:
        """Block while a scan is requested. Raise if the caller's request `is_finished`."""
        with self._request_finished:
            self._request_finished.wait_for(
                lambda: is_finished.is_set() or not self._scan_request_count
            )
        if is_finished.is_set():
            raise CancelledError

    def _get_cached_scans(
        self, reference: messages.ScanReference | None
    ) -> defaultdict[int, _CachedScan]:
        if reference is None:
            return defaultdict(_CachedScan)
        scans = self._scans.setdefault(reference.scan_id, defaultdict(_CachedScan))
        if len(self._scans) > CACHED_SCAN_COUNT:
            del self._scans[next(iter(self._scans))]
        return scans

    def _run_task(
        self,
        task: messages.ShardTask,
        request: ScanRequest | None,
        cached: _CachedScan,
        on_chunk: Callable[[], None],
    ) -> object:
        try:
            if isinstance(task.query, messages.SegmentQuery):
                return _query_segments(self._open_segments(task), task.query, self._cache, on_chunk)
            return _query_scan(self._get_scan(task, request, cached), task.query)
        except (NotFoundError, OSError) as error:
            _logger.info("cannot read shard %d: %s", task.index, error)
            return None

    def _open_segments(self, task: messages.ShardTask) -> list[Segment]:
        return self._storage.open_segments(task.file_names)

    def _get_scan(
        self, task: messages.ShardTask, request: ScanRequest | None, cached: _CachedScan
    ) -> ShardScan:
        # Every query reads the mapped files again, so detect corruption since the scan.
        segments = self._open_segments(task)
        with cached.lock:
            if cached.scan is None or cached.corrupt_count != self._storage.corrupt_count:
                if request is None:
                    raise NotFoundError("the scan is no longer cached")
                cached.scan, cached.corrupt_count = None, self._storage.corrupt_count
                cached.scan = scan_shard(segments, request, self._cache)
            return cached.scan
