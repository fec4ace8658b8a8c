"""The scan of one shard: the ranking key of each unit, kept for the rest of the round."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedlabel.model.ranking import TIE_BREAK_BITS, score_to_key
from fedlabel.model.scorer import Scorer, score_encoded
from fedlabel.pool.cache import EncodedCache
from fedlabel.pool.candidates import merge_candidates
from fedlabel.pool.hashing import Domain, draw_jitter, hash_with_salt, match_sorted, sample_units
from fedlabel.pool.interface import Candidates, Frame, ScanRequest
from fedlabel.pool.quantization import CHUNK_ROWS, QuantizedFrames, pad_chunk
from fedlabel.pool.segment import Segment
from fedlabel.pool.text import expand_ranges

ABSENT = 0
"""The key of a run that is not a candidate. Every finite score has a higher key."""


class _ScannedSegment(NamedTuple):
    segment: Segment
    frames: QuantizedFrames
    keys: np.ndarray
    """One for each run. A unit's key is on its first run."""


class ShardScan:
    """Answers the later steps of a round without scoring the shard again."""

    def __init__(self, request: ScanRequest, parts: list[_ScannedSegment]) -> None:
        self._request = request
        self._parts = parts

    def count_bins(self, edges: np.ndarray) -> np.ndarray:
        counts = np.zeros(len(edges) + 1, np.int64)
        for part in self._parts:
            bins = np.searchsorted(edges, part.keys[part.keys != ABSENT], side="right")
            counts += np.bincount(bins, minlength=len(counts))
        return counts[1:]

    def list_candidates(self, min_key: int, limit: int | None = None) -> Candidates:
        candidates = []
        for part in self._parts:
            runs = np.flatnonzero(part.keys >= max(min_key, ABSENT + 1))
            if limit is not None and limit < len(runs):
                runs = runs[np.argpartition(~part.keys[runs], limit)[:limit]]
            candidates.append(Candidates(part.segment.run_units[runs], part.keys[runs]))
        return merge_candidates(candidates, limit)

    def fetch_frames(self, units: np.ndarray) -> list[Frame]:
        """Return the best frame of each of `units` that is in this shard, in the given order."""
        best: dict[int, tuple[tuple[float, int], Segment, int]] = {}
        for segment, frames, _ in self._parts:
            starts = np.searchsorted(segment.run_units, units)
            lengths = np.searchsorted(segment.run_units, units, side="right") - starts
            runs = expand_ranges(starts, lengths)
            for run in runs[segment.mask_visible_runs(self._request.view, runs)]:
                start, stop = segment.run_offsets[run : run + 2].tolist()
                scores = _score_rows(self._request.scorer, frames, start, stop)
                order = float(scores.max()), -int(segment.run_sequences[run])
                unit = int(segment.run_units[run])
                if unit not in best or order > best[unit][0]:
                    best[unit] = order, segment, start + int(scores.argmax())
        found = [best[unit] for unit in units.tolist() if unit in best]
        return [segment.get_frame(row) for _, segment, row in found]


def scan_shard(segments: Sequence[Segment], request: ScanRequest, cache: EncodedCache) -> ShardScan:
    """Score every frame of `segments` that is in the request's view."""
    parts = [
        _scan_segment(segment, cache.get(segment, request.scorer.encoder), request)
        for segment in segments
        if segment.intersects_view(request.view)
    ]
    _fold_continuations(parts)
    return ShardScan(request, parts)


def _score_rows(scorer: Scorer, frames: QuantizedFrames, start: int, stop: int) -> np.ndarray:
    codes, scales = frames.codes[start:stop], frames.scales[start:stop]
    scores = np.empty(len(codes), np.float32)
    for offset in range(0, len(codes), CHUNK_ROWS):
        rows = slice(offset, offset + CHUNK_ROWS)
        encoded = pad_chunk(codes[rows] * scales[rows, None])
        scores[rows] = score_encoded(scorer, encoded)[: len(codes) - offset]
    return scores


def _scan_segment(
    segment: Segment, frames: QuantizedFrames, request: ScanRequest
) -> _ScannedSegment:
    units, salt = segment.run_units, request.salt
    scores = _score_rows(request.scorer, frames, 0, segment.row_count)
    if segment.run_count < segment.row_count:
        scores = np.maximum.reduceat(scores, segment.run_offsets[:-1])
    if request.scorer.jitter:
        scores += draw_jitter(units, salt) * np.float32(request.scorer.jitter)
    tie_breaks = hash_with_salt(units, Domain.TIE_BREAK, salt) >> np.uint64(TIE_BREAK_BITS)
    keys = score_to_key(scores) | tie_breaks
    if request.keep_probability < 1:
        keys *= sample_units(units, Domain.KEEP, salt, request.keep_probability)
    if not segment.is_within_view(request.view):
        keys *= segment.mask_visible_runs(request.view)
    keys[match_sorted(units, request.excluded_units)[1]] = ABSENT
    return _ScannedSegment(segment, frames, keys)


def _fold_continuations(parts: list[_ScannedSegment]) -> None:
    """Move the best key of each unit that spans uploads to its first run."""
    continued = [part for part in parts if len(part.segment.continuation_runs)]
    if not continued:
        return
    units = np.concatenate([p.segment.run_units[p.segment.continuation_runs] for p in continued])
    keys = np.concatenate([part.keys[part.segment.continuation_runs] for part in continued])
    for part in parts:
        part.keys[part.segment.continuation_runs] = ABSENT
        matches, runs = match_sorted(part.segment.run_units, units)
        is_candidate = part.keys[runs] != ABSENT
        np.maximum.at(part.keys, runs[is_candidate], keys[matches[is_candidate]])
