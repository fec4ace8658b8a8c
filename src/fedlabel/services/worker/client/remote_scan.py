"""The strata and scores under one scorer, held by the workers that scored each shard."""

import secrets
from collections.abc import Callable, Mapping
from functools import partial
from itertools import chain
from typing import TypeVar

import numpy as np
from msgspec.structs import replace

from fedlabel.core.mechanisms.sums import Tails
from fedlabel.services.worker.client.reads import ShardRead, ShardReader
from fedlabel.services.worker.manifest import Manifest
from fedlabel.services.worker.messages import (
    BinsQuery,
    CandidatesQuery,
    FramesQuery,
    Query,
    ScanReference,
    ScoreQuery,
)
from fedlabel.storage.pool.candidates import merge_candidates
from fedlabel.storage.pool.hashing import get_shards
from fedlabel.storage.pool.interface import Candidates, Frame, ScanRequest

MIN_STEP_TIMEOUT_SECONDS = 5.0

T = TypeVar("T")


class RemoteScan:
    """A `Scan`. If a worker fails between two steps, another replica scores its shards again."""

    def __init__(self, reader: ShardReader, manifest: Manifest, request: ScanRequest) -> None:
        self._reader = reader
        self._manifest = manifest
        self._request = request
        self._scan_id = secrets.randbits(63)
        shard_count = manifest.shard_count
        self._scored_indexes: list[int] = []
        self._lost_indexes: set[int] = set()
        """Scored shards that a later read has missed."""
        self._workers: dict[int, str] = {}
        shard_starts = np.searchsorted(
            get_shards(request.excluded_units, shard_count), np.arange(1, shard_count)
        )
        self._excluded_units = np.split(request.excluded_units, shard_starts)

    async def score_shards(self) -> None:
        """Score the pool. This fixes the set of shards. Encoding restarts a shard's deadline."""
        indexes = list(range(self._manifest.shard_count))
        while indexes:
            queries = dict.fromkeys(indexes, ScoreQuery())
            results = await self._read(queries, bool, all, min_timeout_seconds=0.0)
            self._scored_indexes += [index for index, is_scored in results.items() if is_scored]
            indexes = [index for index, is_scored in results.items() if not is_scored]

    @property
    def coverage(self) -> float:
        return (len(self._scored_indexes) - len(self._lost_indexes)) / self._manifest.shard_count

    async def count_bins(self, edges: np.ndarray) -> np.ndarray:
        queries = dict.fromkeys(self._scored_indexes, BinsQuery(edges))
        counts = await self._read(queries, np.ndarray, np.add.reduce)
        return sum(counts.values(), np.zeros(edges.shape, np.int64))

    async def list_candidates(self, tails: Tails, salt: int, has_features: bool) -> Candidates:
        feature_count = self._request.scorer.encoder.feature_count if has_features else None
        merge = partial(merge_candidates, feature_count=feature_count)
        queries = dict.fromkeys(self._scored_indexes, CandidatesQuery(tails, salt, has_features))
        results = await self._read(queries, Candidates, merge)
        return merge([results[index] for index in sorted(results)])

    async def fetch_frames(
        self, units: np.ndarray, frame_hashes: np.ndarray | None = None
    ) -> list[Frame]:
        shards = get_shards(units, self._manifest.shard_count)
        indexes = set(self._scored_indexes) & set(shards.tolist())
        hashes = np.zeros_like(units) if frame_hashes is None else frame_hashes
        queries = {
            index: FramesQuery(units[shards == index], hashes[shards == index]) for index in indexes
        }
        results = await self._read(queries, list[Frame], lambda parts: list(chain(*parts)))
        frames = {frame.unit: frame for result in results.values() for frame in result}
        return [frames[unit] for unit in units.tolist() if unit in frames]

    async def _read(
        self,
        queries: Mapping[int, Query],
        result_type: type[T],
        combine_results: Callable[[list[T]], T],
        min_timeout_seconds: float = MIN_STEP_TIMEOUT_SECONDS,
    ) -> dict[int, T]:
        manifest = await self._reader.manifests.read_at_least(0)
        if manifest.shard_count == self._manifest.shard_count:
            self._manifest = manifest  # Merges since a prefetch have deleted files.
        read = ShardRead(
            self._manifest.shard_count,
            queries,
            result_type,
            max(min_timeout_seconds, self._request.deadline_seconds),
            self._workers,
            self._get_reference,
        )
        await self._reader.read_shards(self._manifest, read)
        manifest = await self._reader.manifests.read_at_least(0)
        part_count = manifest.shard_count // self._manifest.shard_count
        # After a split, the parts of a shard may have moved to different workers.
        for index in read.list_unanswered() if part_count > 1 else []:
            part_queries = dict.fromkeys(
                range(index * part_count, (index + 1) * part_count), queries[index]
            )
            part_scan = RemoteScan(self._reader, manifest, self._request)
            parts = await part_scan._read(part_queries, result_type, combine_results)
            if len(parts) == part_count:
                read.results[index] = combine_results(list(parts.values()))
        self._lost_indexes |= set(read.list_unanswered()) & set(self._scored_indexes)
        return read.results

    def _get_reference(self, worker: str, indexes: list[int]) -> ScanReference:
        if all(self._workers.get(index) == worker for index in indexes):
            return ScanReference(self._scan_id, None)
        excluded_units = np.concatenate([self._excluded_units[index] for index in indexes])
        return ScanReference(self._scan_id, replace(self._request, excluded_units=excluded_units))
