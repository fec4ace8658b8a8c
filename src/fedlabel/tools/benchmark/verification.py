"""Compares each round's picks with a central ranking of all sites' frames.

The ranking reads the workers' files directly. It covers every unassigned unit, also those whose
privacy budget is exhausted, and involves no noise, threshold search, worker or network.
"""

import asyncio
import os
import time
from collections import ChainMap
from collections.abc import Awaitable, Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fedlabel.core.mechanisms.reservation import ReservationQuery
from fedlabel.core.mechanisms.sums import HistogramQuery
from fedlabel.errors import FedlabelError
from fedlabel.learning.model.encoder import encode_features
from fedlabel.learning.model.ranking import key_to_score
from fedlabel.learning.model.scorer import score_encoded
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.services.protocol.entries import Closing, Step
from fedlabel.services.site.contributions import create_scan_request
from fedlabel.services.site.records import EntryRecord
from fedlabel.services.site.state import apply_record, open_site_log, prepare_action
from fedlabel.services.worker.manifest import ManifestStore
from fedlabel.services.worker.storage import get_segment_path
from fedlabel.storage.node.config import Role
from fedlabel.storage.pool.cache import CACHE_DIRECTORY_NAME, EncodedCache
from fedlabel.storage.pool.candidates import merge_candidates
from fedlabel.storage.pool.hashing import draw_jitter
from fedlabel.storage.pool.interface import Candidates, Frame, PoolView, ScanRequest
from fedlabel.storage.pool.scan import ShardScan, scan_shard
from fedlabel.storage.pool.segment import Segment, open_segment
from fedlabel.storage.store.interface import Store
from fedlabel.tools.benchmark.loading import open_manifests


class RoundCheck(NamedTuple):
    top_k_recall: float
    """The fraction of the picks that are in the central top of the same size."""
    max_score_error: float
    """The largest difference between a top unit's score and its unquantized reference score."""
    frames_per_core_second: float


class _ShardRanking(NamedTuple):
    scan: ShardScan
    top: Candidates
    frame_count: int
    cpu_seconds: float


class _Shard(NamedTuple):
    segments: dict[str, Segment]
    cache: EncodedCache
    view: PoolView


class RoundVerifier:
    def __init__(
        self, cluster: LocalCluster, stores: Mapping[str, Store], shares_caches: bool
    ) -> None:
        """`shares_caches` reads the workers' encoded files. It needs a constant pool."""
        self._logs = [open_site_log(store) for store in stores.values()]
        self._manifests = [open_manifests(cluster, *item) for item in stores.items()]
        self._directories = {
            name: cluster.configs[name].data_directory for name in cluster.find_nodes(Role.WORKER)
        }
        self._caches = {
            name: EncodedCache(directory / CACHE_DIRECTORY_NAME if shares_caches else None)
            for name, directory in self._directories.items()
        }
        self._shares_caches = shares_caches
        self._segments: dict[str, Segment] = {}
        self._assigned_units = np.empty(0, np.uint64)
        self.step_counts: list[int] = []
        self.scanning_rounds: set[int] = set()

    async def check_round(self, delivery: Awaitable[list[str]]) -> RoundCheck | None:
        """Check the round since the last call. Return `None` if it released no picks.

        `delivery` yields the ids of the frames that experts receive meanwhile.
        """
        request, picks = await self._read_round()
        check, frame_ids = await self._check_picks(request, picks), await delivery
        if sorted(frame_ids) != sorted(frame.frame_id for frame in picks):
            raise FedlabelError(
                f"the {len(frame_ids)} frames that experts received "
                f"differ from the round's {len(picks)} picks"
            )
        return check

    async def _check_picks(
        self, request: ScanRequest | None, picks: list[Frame]
    ) -> RoundCheck | None:
        if request is None or not picks:
            return None
        units = np.array([frame.unit for frame in picks], np.uint64)
        request = replace(request, excluded_units=self._assigned_units)
        self._assigned_units = np.union1d(self._assigned_units, units)
        if len(self._assigned_units) != len(request.excluded_units) + len(units):
            raise FedlabelError("a unit was assigned twice")
        return await asyncio.to_thread(
            self._compare_picks, request, picks, await self._open_shards()
        )

    async def _open_shards(self) -> list[_Shard]:
        shards = []
        for log, manifests in zip(self._logs, self._manifests, strict=True):
            view = log.state.get_pool_view(int(log.state.public.cohorts.round_indexes[0]))
            shards += await self._open_site_shards(manifests, view)
        self._segments = dict(ChainMap(*(shard.segments for shard in shards)))
        if not self._shares_caches:
            for cache in self._caches.values():
                cache.retain({segment.digest for segment in self._segments.values()})
        return shards

    async def _open_site_shards(self, manifests: ManifestStore, view: PoolView) -> list[_Shard]:
        def open_shard(worker: str, file_names: list[str]) -> _Shard:
            directory = self._directories[worker]
            segments = {
                name: self._segments.get(name) or open_segment(get_segment_path(directory, name))
                for name in file_names
            }
            return _Shard(segments, self._caches[worker], view)

        while True:
            manifest = await manifests.read()
            try:
                return [
                    open_shard(shard.replicas[0], manifest.list_file_names(shard.segments))
                    for shard in manifest.shards
                ]
            except FileNotFoundError:
                # Only a merge since the read explains a missing file.
                if (await manifests.read()).shards == manifest.shards:
                    raise

    async def _read_round(self) -> tuple[ScanRequest | None, list[Frame]]:
        """Replay the sites' new log records. Return the round's scan and its released picks."""
        request, picks = None, []
        first_index = self._logs[0].state.public.next_index
        for log in self._logs:
            state = log.state
            end_index = (await log.refresh()).public.next_index
            async for record in log.read_records(state.public.next_index, end_index):
                assert isinstance(record, EntryRecord)
                action = record.entry.action
                if isinstance(action, Step) and isinstance(action.query, HistogramQuery):
                    self.scanning_rounds.add(len(self.step_counts))
                elif isinstance(action, Step) and isinstance(action.query, ReservationQuery):
                    request = create_scan_request(prepare_action(state, record))
                elif isinstance(action, Closing) and action.releases_picks:
                    picks += state.picks
                state = apply_record(state, record)
        self.step_counts.append(end_index - first_index - 1)
        return request, picks

    def _compare_picks(
        self, request: ScanRequest, picks: list[Frame], shards: list[_Shard]
    ) -> RoundCheck:
        with ThreadPoolExecutor(os.cpu_count()) as executor:
            rankings = list(
                executor.map(lambda shard: _rank_shard(request, len(picks), shard), shards)
            )
        top = merge_candidates([ranking.top for ranking in rankings], len(picks))
        best_frames = {
            frame.unit: frame
            for ranking in rankings
            for frame in ranking.scan.fetch_frames(np.intersect1d(top.units, ranking.top.units))
        }
        features = np.stack([best_frames[unit].features for unit in top.units.tolist()])
        reference = score_encoded(request.scorer, encode_features(request.scorer.encoder, features))
        reference += request.scorer.jitter * draw_jitter(top.units, request.salt)
        top_frame_ids = {frame.frame_id for frame in best_frames.values()}
        return RoundCheck(
            top_k_recall=sum(frame.frame_id in top_frame_ids for frame in picks) / len(picks),
            max_score_error=float(np.abs(key_to_score(top.keys) - reference).max()),
            frames_per_core_second=sum(ranking.frame_count for ranking in rankings)
            / sum(ranking.cpu_seconds for ranking in rankings),
        )


def _rank_shard(request: ScanRequest, limit: int, shard: _Shard) -> _ShardRanking:
    segments, start_time = list(shard.segments.values()), time.thread_time()
    scan = scan_shard(segments, replace(request, view=shard.view), shard.cache)
    top = scan.list_candidates(0, limit)
    frame_count = sum(segment.row_count for segment in segments)
    return _ShardRanking(scan, top, frame_count, time.thread_time() - start_time)
