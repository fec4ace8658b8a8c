"""The scan of one shard: the rank of each unit, kept for the rest of the round."""

from collections.abc import Sequence

import numpy as np

from fedlabel.learning.model.ranking import TIE_BREAK_BITS
from fedlabel.storage.pool.cache import EncodedCache
from fedlabel.storage.pool.candidates import merge_candidates
from fedlabel.storage.pool.hashing import (
    Domain,
    derive_seed,
    match_sorted,
    probability_to_threshold,
)
from fedlabel.storage.pool.interface import Candidates, Frame, ScanRequest
from fedlabel.storage.pool.quantization import QuantizedFrames
from fedlabel.storage.pool.ranks import (
    ABSENT,
    add_bin_counts,
    collect_tail,
    compute_block_maxima,
    convert_scores,
)
from fedlabel.storage.pool.scoring import compile_scorer, score_rows, score_runs
from fedlabel.storage.pool.segment import Segment
from fedlabel.storage.pool.text import expand_ranges


class ShardScan:
    """Answers the later steps of a round without scoring the shard again."""

    def __init__(self, frames: dict[Segment, QuantizedFrames], request: ScanRequest) -> None:
        self._frames = frames
        self._view = request.view
        self._scorer = compile_scorer(request.scorer)
        unit_rules = (
            request.scorer.jitter,
            derive_seed(Domain.JITTER, request.salt),
            probability_to_threshold(request.keep_probability),
            derive_seed(Domain.KEEP, request.salt),
        )
        ranks = {}
        for segment in frames:
            scores = score_runs(self._scorer, frames[segment], segment.run_offsets)
            convert_scores(segment.run_units, scores, *unit_rules)
            ranks[segment] = scores.view(np.uint32)
            if not segment.is_within_view(request.view):
                ranks[segment] *= segment.mask_visible_runs(request.view)
            ranks[segment][match_sorted(segment.run_units, request.excluded_units)[1]] = ABSENT
        _fold_continuations(ranks)
        tie_break_seed = derive_seed(Domain.TIE_BREAK, request.salt)
        self._tables = [
            (segment.run_units, values, compute_block_maxima(values), tie_break_seed)
            for segment, values in ranks.items()
        ]

    def count_bins(self, edges: np.ndarray) -> np.ndarray:
        counts = np.zeros(len(edges) + 1, np.int64)
        for table in self._tables if len(edges) else ():
            add_bin_counts(*table, np.array(edges, np.uint64), counts)
        return counts[1:]

    def list_candidates(self, min_key: int, limit: int | None = None) -> Candidates:
        if limit is not None:
            min_key = max(min_key, self._bound_top_keys(limit))
        tails = [Candidates(*collect_tail(*table, np.uint64(min_key))) for table in self._tables]
        return merge_candidates(tails, limit)

    def fetch_frames(self, units: np.ndarray) -> list[Frame]:
        """Return the best frame of each of `units` that is in this shard, in the given order."""
        best: dict[int, tuple[tuple[float, int], Segment, int]] = {}
        for segment, frames in self._frames.items():
            starts = segment.run_units.searchsorted(units)
            lengths = segment.run_units.searchsorted(units, side="right") - starts
            if not lengths.any():
                continue
            runs = expand_ranges(starts, lengths)
            for run in runs[segment.mask_visible_runs(self._view, runs)]:
                start, stop = segment.run_offsets[run : run + 2].tolist()
                scores = score_rows(self._scorer, frames, start, stop)
                order = float(scores.max()), -int(segment.run_sequences[run])
                unit = int(segment.run_units[run])
                if unit not in best or order > best[unit][0]:
                    best[unit] = order, segment, start + int(scores.argmax())
        found = [best[unit] for unit in units.tolist() if unit in best]
        return [segment.get_frame(row) for _, segment, row in found]

    def _bound_top_keys(self, count: int) -> int:
        """Return a key that the best `count` candidates reach, from the block maxima alone."""
        maxima = np.concatenate([np.empty(0, np.uint32), *(table[2] for table in self._tables)])
        if len(maxima) <= count:
            return 0
        return int(np.partition(maxima, -count - 1)[-count - 1]) << TIE_BREAK_BITS


def scan_shard(segments: Sequence[Segment], request: ScanRequest, cache: EncodedCache) -> ShardScan:
    """Score every frame of `segments` that is in the request's view."""
    visible = [segment for segment in segments if segment.intersects_view(request.view)]
    encoder = request.scorer.encoder
    return ShardScan({segment: cache.get(segment, encoder) for segment in visible}, request)


def _fold_continuations(ranks: dict[Segment, np.ndarray]) -> None:
    """Move the best rank of each unit that spans uploads to its first run."""
    continued = [segment for segment in ranks if len(segment.continuation_runs)]
    if not continued:
        return
    units = np.concatenate([segment.run_units[segment.continuation_runs] for segment in continued])
    moved = np.concatenate([ranks[segment][segment.continuation_runs] for segment in continued])
    for segment, values in ranks.items():
        values[segment.continuation_runs] = ABSENT
        matches, runs = match_sorted(segment.run_units, units)
        is_candidate = values[runs] != ABSENT
        np.maximum.at(values, runs[is_candidate], moved[matches[is_candidate]])
