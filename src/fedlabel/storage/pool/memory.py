"""A pool of one shard in process memory, for the in-process engine."""

import numpy as np

from fedlabel.core.mechanisms.sums import Tails
from fedlabel.storage.pool import lookup
from fedlabel.storage.pool.cache import EncodedCache
from fedlabel.storage.pool.interface import (
    Candidates,
    Frame,
    PoolView,
    SampleRequest,
    ScanRequest,
    UnitScores,
)
from fedlabel.storage.pool.merge import merge_segments, select_merge
from fedlabel.storage.pool.probe import probe_segments
from fedlabel.storage.pool.scan import ShardScan, scan_shard
from fedlabel.storage.pool.segment import Segment
from fedlabel.storage.pool.unit_scores import score_shard_units
from fedlabel.storage.pool.upload import Upload
from fedlabel.storage.tables.frames import FrameBatch, IngestResult


class MemoryScan:
    """The `Scan` interface of a `ShardScan`."""

    coverage = 1.0

    def __init__(self, scan: ShardScan) -> None:
        self._scan = scan

    async def count_bins(self, edges: np.ndarray) -> np.ndarray:
        return self._scan.count_bins(edges)

    async def list_candidates(self, tails: Tails, salt: int, has_features: bool) -> Candidates:
        return self._scan.list_candidates(tails, salt, has_features)

    async def fetch_frames(
        self, units: np.ndarray, frame_hashes: np.ndarray | None = None
    ) -> list[Frame]:
        return self._scan.fetch_frames(units, frame_hashes)


class MemoryPool:
    """A `Pool` on the segment, deduplication and scan code that workers run."""

    def __init__(self, feature_count: int) -> None:
        self._feature_count = feature_count
        self._sequence = 0
        self._min_sequence = 0
        self._cache = EncodedCache(None)
        self.segments: list[Segment] = []

    def ingest(self, batch: FrameBatch) -> IngestResult:
        upload = Upload(batch, shard_count=1)
        result = probe_segments(self.segments, upload.get_probe(0))
        accepted = upload.accept_rows(result, self._sequence + 1)
        segment = dict(upload.serialize_rows(accepted)).get(0)
        if segment is None:
            return batch.create_result(0, accepted.conflict_indices)
        self._sequence += 1
        self.segments = [*self.segments, segment]
        # In memory, a merge costs less than scanning many segments.
        while indices := select_merge([item.byte_count for item in self.segments], 4, 2):
            self._merge_segments([self.segments[index] for index in indices])
        live_indices = accepted.list_live_indices(self._min_sequence)
        return batch.create_result(len(live_indices), accepted.conflict_indices)

    async def get_sequence(self) -> int:
        return self._sequence

    async def count_units(self, view: PoolView, *, is_complete: bool = False) -> int:
        return lookup.count_units(self.segments, view)

    async def sample_features(
        self, view: PoolView, sample_rate: float, salt: int, *, is_complete: bool = False
    ) -> np.ndarray:
        return lookup.sample_features(self.segments, view, sample_rate, salt, self._feature_count)

    async def count_frames(self) -> int:
        return sum(segment.row_count for segment in self.segments)

    async def score_sample(self, request: SampleRequest) -> UnitScores:
        return score_shard_units(self.segments, request)

    async def scan(self, request: ScanRequest) -> MemoryScan:
        self._cache.retain_encoders(request.scorer)
        return MemoryScan(scan_shard(self.segments, request, self._cache))

    async def expire_units(self, min_sequence: int) -> None:
        """Rewrite each segment in which more than half of the runs have expired."""
        if min_sequence <= self._min_sequence:
            return
        self._min_sequence = min_sequence
        for segment in self.segments:
            if 2 * np.count_nonzero(segment.unit_sequences < min_sequence) > segment.run_count:
                self._merge_segments([segment])

    def _merge_segments(self, inputs: list[Segment]) -> None:
        others = [segment for segment in self.segments if segment not in inputs]
        self.segments = [*others, merge_segments(inputs, self._min_sequence)]
        self._cache.retain({segment.digest for segment in self.segments})
