"""The ranking keys of one round, held by the workers that scored each shard."""

import secrets
from collections.abc import Callable, Mapping
from functools import partial
from itertools import chain
from typing import TypeVar

import numpy as np
from msgspec.structs import replace

from fedlabel.services.worker.client.reads import ShardRead, ShardReader
from fedlabel.services.worker.manifest import Manifest
from fedlabel.services.worker.messages import (
    BinsQuery,
    CandidatesQuery,
    FramesQuery,
    Query,
    ScanReference,
)
from fedlabel.storage.pool.candidates import merge_candidates
from fedlabel.storage.pool.hashing import get_shards
from fedlabel.storage.pool.interface import Candidates, Frame, ScanRequest

SITE_TAIL_LENGTH = 8192
"""How many of a site's best units the scan returns, divided equally among its shards."""
MIN_SHARD_TAIL_LENGTH = 64
MIN_STEP_TIMEOUT_SECONDS = 5.0

T = TypeVar("T")


def _filter_candidates(candidates: Candidates, min_key: int) -> Candidates:
    count = np.count_nonzero(candidates.keys >= np.uint64(min_key))
    return Candidates(candidates.units[:count], candidates.keys[:count])


class RemoteScan:
    """A `Scan`. If a worker fails between two steps, another replica scores its shards again."""

    def __init__(self, reader: ShardReader, manifest: Manifest, request: ScanRequest) -> None:
        self._reader = reader
        self._manifest = manifest
        self._request = request
        self._scan_id = secrets.randbits(63)
        shard_count = manifest.shard_count
        self._tail_length = max(MIN_SHARD_TAIL_LENGTH, SITE_TAIL_LENGTH // shard_count)
        self._tails: dict[int, Candidates] = {}
        self._workers: dict[int, str] = {}
        shard_starts = np.searchsorted(
            get_shards(request.excluded_units, shard_count), np.arange(1, shard_count)
        )
        self._excluded_units = np.split(request.excluded_units, shard_starts)

    async def score_shards(self) -> None:
        """Score the pool and fetch each shard's best units. This fixes the set of shards."""
        query = CandidatesQuery(0, self._tail_length)
        queries = dict.fromkeys(range(self._manifest.shard_count), query)
        self._tails = await self._read(
            queries,
            Candidates,
            partial(merge_candidates, limit=self._tail_length),
            min_timeout_seconds=0.0,
        )

    @property
    def coverage(self) -> float:
        return len(self._tails) / self._manifest.shard_count

    async def count_bins(self, edges: np.ndarray) -> np.ndarray:
        local, remote_indexes = self._partition_shards(int(edges[0]))
        remote = await self._read(
            dict.fromkeys(remote_indexes, BinsQuery(edges)), np.ndarray, np.add.reduce
        )
        keys = np.concatenate([np.empty(0, np.uint64), *(tail.keys for tail in local)])
        counts = np.bincount(np.searchsorted(edges, keys, side="right") - 1, minlength=len(edges))
        return sum(remote.values(), counts)

    async def list_candidates(self, min_key: int, limit: int | None = None) -> Candidates:
        if limit:
            best = merge_candidates(list(self._tails.values()), limit)
            if len(best.keys) == limit:
                min_key = max(min_key, int(best.keys[-1]))
        local, remote_indexes = self._partition_shards(min_key)
        queries = dict.fromkeys(remote_indexes, CandidatesQuery(min_key, limit))
        remote = await self._read(queries, Candidates, merge_candidates)
        return merge_candidates([*local, *remote.values()], limit)

    async def fetch_frames(self, units: np.ndarray) -> list[Frame]:
        shards = get_shards(units, self._manifest.shard_count)
        indexes = self._tails.keys() & set(shards.tolist())
        queries = {index: FramesQuery(units[shards == index]) for index in indexes}
        results = await self._read(queries, list[Frame], lambda parts: list(chain(*parts)))
        frames = {frame.unit: frame for result in results.values() for frame in result}
        return [frames[unit] for unit in units.tolist() if unit in frames]

    def _partition_shards(self, min_key: int) -> tuple[list[Candidates], list[int]]:
        """Return the keys from `min_key` of each tail that has them all, and the other shards."""
        local, remote_indexes = [], []
        for index, tail in self._tails.items():
            if len(tail.keys) < self._tail_length or int(tail.keys[-1]) < min_key:
                local.append(_filter_candidates(tail, min_key))
            else:
                remote_indexes.append(index)
        return local, remote_indexes

    async def _read(
        self,
        queries: Mapping[int, Query],
        result_type: type[T],
        combine_results: Callable[[list[T]], T],
        min_timeout_seconds: float = MIN_STEP_TIMEOUT_SECONDS,
    ) -> dict[int, T]:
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
        return read.results

    def _get_reference(self, worker: str, indexes: list[int]) -> ScanReference:
        if all(self._workers.get(index) == worker for index in indexes):
            return ScanReference(self._scan_id, None)
        excluded_units = np.concatenate([self._excluded_units[index] for index in indexes])
        return ScanReference(self._scan_id, replace(self._request, excluded_units=excluded_units))
