"""The scan of one shard: the stratum, score and best frame of each unit under one scorer."""

from collections.abc import Sequence

import numpy as np

from fedlabel.core.mechanisms.sums import Tails
from fedlabel.errors import InvalidInputError
from fedlabel.learning.model.region_map import look_up_regions
from fedlabel.storage.pool import strata
from fedlabel.storage.pool.cache import EncodedCache
from fedlabel.storage.pool.candidates import merge_candidates
from fedlabel.storage.pool.hashing import Domain, derive_seed, mix_bits, probability_to_threshold
from fedlabel.storage.pool.interface import Candidates, Frame, ScanRequest
from fedlabel.storage.pool.lookup import find_unit_frame
from fedlabel.storage.pool.probe import find_positions
from fedlabel.storage.pool.scoring import RunScores
from fedlabel.storage.pool.segment import Segment


class _SegmentScan:
    """Has at most one candidate run for each unit."""

    def __init__(self, segment: Segment, scores: RunScores, request: ScanRequest) -> None:
        self.segment = segment
        self.scores = scores
        is_candidate = (
            np.ones(segment.run_count, bool)
            if segment.is_within_view(request.view)
            else segment.mask_visible_runs(request.view)
        )
        self.table = strata.RunTable(segment.run_units, scores.strata, scores.scores, is_candidate)
        if len(segment.continuation_runs):
            strata.retain_best_runs(self.table, segment.continuation_runs)
        start, stop = request.excluded_units.searchsorted(segment.run_units[[0, -1]])
        is_candidate[self.find_runs(request.excluded_units[start : stop + 1])] = False

    def find_runs(self, units: np.ndarray) -> np.ndarray:
        first_runs = find_positions(self.table.units, units)
        return strata.select_candidate_runs(self.table, units, first_runs)

    def list_continued_units(self) -> np.ndarray:
        """Return the units whose first run is in another segment."""
        units, runs = self.table.units, self.segment.continuation_runs
        return np.asarray(units[runs[(runs == 0) | (units[runs - 1] != units[runs])]])

    def select_region_runs(self, regions: np.ndarray, tails: Tails, seed: np.uint64) -> np.ndarray:
        """`regions` has an element for each row. The hash is that of `select_tail_runs`."""
        regions = regions[self.scores.rows] if len(self.scores.rows) else regions
        positions = look_up_regions(np.array(tails.regions), regions)
        runs = np.flatnonzero((positions >= 0) & self.table.is_candidate)
        limits = probability_to_threshold(np.array(tails.region_rates, float))[positions[runs]]
        return np.asarray(runs[mix_bits(self.table.units[runs] ^ seed) >> np.uint64(1) < limits])

    def create_candidates(self, runs: np.ndarray, has_features: bool) -> Candidates:
        features = self.segment.read_features(self.scores.get_rows(runs)) if has_features else None
        table = self.table
        return Candidates(table.units[runs], table.strata[runs], table.scores[runs], features)


class ShardScan:
    """Answers the queries under one scorer. Each unit is represented by its best run."""

    def __init__(
        self, scores: dict[Segment, RunScores], request: ScanRequest, cache: EncodedCache
    ) -> None:
        self._scorer, self._cache = request.scorer, cache
        self._stratum_count = len(request.scorer.biases)
        self._feature_count = request.scorer.encoder.feature_count
        self._parts = [_SegmentScan(segment, scores[segment], request) for segment in scores]
        if any(len(segment.continuation_runs) for segment in scores):
            self._retain_best_segments()

    def count_bins(self, edges: np.ndarray) -> np.ndarray:
        self._validate_shape("edges", edges, 2)
        padded = strata.pad_edges(edges)
        counts = np.zeros((len(edges), edges.shape[1] + 1), np.int64)
        for part in self._parts:
            strata.add_bin_counts(part.table, padded, counts)
        return counts[:, 1:]

    def list_candidates(self, tails: Tails, salt: int, has_features: bool) -> Candidates:
        self._validate_shape("tails.min_scores", tails.min_scores, 1)
        self._validate_shape("tails.rates", tails.rates, 1)
        rule = (
            np.where(tails.rates > 0, tails.min_scores, np.inf).astype(np.float32),
            probability_to_threshold(tails.rates),
            derive_seed(Domain.TAIL, salt),
        )
        candidates = []
        for part in self._parts:
            runs = strata.select_tail_runs(part.table, *rule)
            if tails.regions:
                regions = self._cache.get_regions(part.segment, self._scorer)
                runs = np.union1d(runs, part.select_region_runs(regions, tails, rule[2]))
            candidates.append(part.create_candidates(runs, has_features))
        return merge_candidates(candidates, self._feature_count if has_features else None)

    def fetch_frames(
        self, units: np.ndarray, frame_hashes: np.ndarray | None = None
    ) -> list[Frame]:
        """Return the best frame of each of `units` that is a candidate here, in the given order."""
        units = np.ascontiguousarray(units, np.uint64)
        found = [
            part.segment.get_frame(row)
            for part in self._parts
            for row in part.scores.get_rows(part.find_runs(units)).tolist()
        ]
        frames = {frame.unit: frame for frame in found}
        if frame_hashes is not None and frame_hashes.any():
            segments = [part.segment for part in self._parts]
            for unit, frame_hash in zip(units.tolist(), frame_hashes.tolist(), strict=True):
                if frame_hash and frames.pop(unit, None):
                    frames |= {x.unit: x for x in find_unit_frame(segments, unit, frame_hash)}
        return [frames[unit] for unit in units.tolist() if unit in frames]

    def _validate_shape(self, name: str, array: np.ndarray, dimension_count: int) -> None:
        """Kernels do not check bounds."""
        if array.ndim != dimension_count or len(array) != self._stratum_count:
            raise InvalidInputError(
                f"{name} has shape {array.shape}; expected {dimension_count} dimensions "
                f"and {self._stratum_count} strata"
            )

    def _retain_best_segments(self) -> None:
        """Of a unit's runs in several segments, retain the earliest with the highest score."""
        continued = np.unique(np.concatenate([part.list_continued_units() for part in self._parts]))
        matches = [(part, part.find_runs(continued)) for part in self._parts]
        units = np.concatenate([part.table.units[runs] for part, runs in matches])
        scores = np.concatenate([part.table.scores[runs] for part, runs in matches])
        sequences = np.concatenate([part.segment.run_sequences[runs] for part, runs in matches])
        order = np.lexsort((sequences, -scores, units))
        is_best = np.zeros(len(units), bool)
        is_best[order[np.unique(units[order], return_index=True)[1]]] = True
        for part, runs in matches:
            part.table.is_candidate[runs], is_best = is_best[: len(runs)], is_best[len(runs) :]


def scan_shard(segments: Sequence[Segment], request: ScanRequest, cache: EncodedCache) -> ShardScan:
    """Score those of `segments` in the request's view for which `cache` has no result yet."""
    visible = [segment for segment in segments if segment.intersects_view(request.view)]
    scores = {segment: cache.get_scores(segment, request.scorer) for segment in visible}
    return ShardScan(scores, request, cache)
