"""Finds the units of a shard that a classifier suspects most, or nearest to an example."""

import functools
from collections.abc import Callable, Iterator, Sequence

import msgspec
import numpy as np

from fedlabel.learning.model.defect_search import Example, SearchTarget, compute_defect_scores
from fedlabel.learning.model.encoder import Encoder, create_encoder
from fedlabel.storage.pool.distances import compile_example, estimate_scores
from fedlabel.storage.pool.encoding import quantize_frames
from fedlabel.storage.pool.interface import Frame, PoolView
from fedlabel.storage.pool.quantization import QuantizedFrames
from fedlabel.storage.pool.score_bounds import bound_scores, compile_classifier
from fedlabel.storage.pool.segment import Segment
from fedlabel.storage.pool.simd import BLOCK_ROWS

_CHUNK_ROW_COUNT = 8192
_SCORED_ROW = np.dtype([("unit", "u8"), ("score", "f8"), ("segment", "i8"), ("row", "i8")])
_BOUND_CHUNK_ROW_COUNT = 512 * BLOCK_ROWS
_MAX_UNITS_PER_RESULT = 32
"""More candidates than this have almost equal scores, and are scored exactly to free memory."""

FrameFinder = Callable[[Segment, Encoder], QuantizedFrames | None]


class UnitBounds(msgspec.Struct, frozen=True):
    """Units, each with a lower and an upper bound on the score of its most defective frame."""

    units: np.ndarray = np.zeros(0, np.uint64)
    bounds: np.ndarray = np.zeros((0, 2))

    def get_min_score(self, limit: int) -> float:
        """Return a score that `limit` of the units reach. They must be distinct."""
        if len(self.units) < limit:
            return -np.inf
        return float(np.partition(self.bounds[:, 0], -limit)[-limit])


def merge_bounds(parts: Sequence[UnitBounds], limit: int) -> UnitBounds:
    """Return, sorted and distinct, the units of `parts` that may be among the `limit` best."""
    units = np.concatenate([UnitBounds().units, *(part.units for part in parts)])
    if not len(units):
        return UnitBounds()
    order = np.argsort(units)
    units, bounds = units[order], np.concatenate([part.bounds for part in parts])[order]
    starts = np.flatnonzero(np.append(True, units[1:] != units[:-1]))
    merged = UnitBounds(units[starts], np.maximum.reduceat(bounds, starts))
    is_candidate = merged.bounds[:, 1] >= merged.get_min_score(limit)
    return UnitBounds(merged.units[is_candidate], merged.bounds[is_candidate])


def _select_best_rows(units: np.ndarray, scores: np.ndarray, limit: int) -> np.ndarray:
    """Return the index of the best row of each of the `limit` best units, best first."""
    order = np.lexsort((units, -scores))
    return np.asarray(order[np.sort(np.unique(units[order], return_index=True)[1])][:limit])


def iterate_chunks(
    segment: Segment, view: PoolView, units: np.ndarray | None
) -> Iterator[tuple[np.ndarray, np.ndarray, np.ndarray]]:
    """Yield the indexes, units and features of the rows in `view` of `units`, or of all units."""
    run_units, offsets = segment.run_units, segment.run_offsets
    selected_rows = None if units is None else segment.find_unit_rows(units)
    row_count = int(offsets[-1]) if selected_rows is None else len(selected_rows)
    for start in range(0, row_count, _CHUNK_ROW_COUNT):
        stop = min(start + _CHUNK_ROW_COUNT, row_count)
        rows = np.arange(start, stop) if selected_rows is None else selected_rows[start:stop]
        runs = offsets.searchsorted(rows.astype(offsets.dtype), "right") - 1
        is_visible = segment.mask_visible_runs(view, runs)
        rows, runs = rows[is_visible], runs[is_visible]
        if len(rows):
            # `read_features` disables the read-ahead, which a pass over all rows needs.
            features = segment.features[rows] if units is None else segment.read_features(rows)
            yield rows, run_units[runs], features.astype(np.float32, copy=False)


def _rank_rows(
    segments: Sequence[Segment],
    view: PoolView,
    target: SearchTarget,
    units: np.ndarray | None,
    limit: int,
    on_chunk: Callable[[], None],
) -> np.ndarray:
    best = np.empty(0, _SCORED_ROW)
    for index, segment in enumerate(segments):
        for rows, row_units, features in iterate_chunks(segment, view, units):
            on_chunk()
            chunk = np.empty(len(rows), _SCORED_ROW)
            chunk["unit"], chunk["segment"], chunk["row"] = row_units, index, rows
            chunk["score"] = compute_defect_scores(target, features)
            if len(best) == limit:
                chunk = chunk[~(chunk["score"] < best["score"][-1])]
            best = np.concatenate([best, chunk])
            best = best[_select_best_rows(best["unit"], best["score"], limit)]
    return best


def rank_shard_frames(
    segments: Sequence[Segment],
    view: PoolView,
    target: SearchTarget,
    units: np.ndarray | None,
    limit: int,
) -> list[Frame]:
    """Return the most defective frame of the `limit` best of the sorted `units`, or of all."""
    best = _rank_rows(segments, view, target, units, limit, lambda: None)
    return [segments[index].get_frame(row) for _, _, index, row in best.tolist()]


def _iterate_quantized(
    segment: Segment, encoder: Encoder, find_frames: FrameFinder
) -> Iterator[tuple[int, QuantizedFrames]]:
    """Yield chunks with their first row. Without cached frames, this reads all features."""
    cached = find_frames(segment, encoder)
    for start in range(0, segment.row_count, _BOUND_CHUNK_ROW_COUNT):
        stop = start + _BOUND_CHUNK_ROW_COUNT
        if cached:
            blocks = slice(start // BLOCK_ROWS, stop // BLOCK_ROWS)
            yield start, QuantizedFrames(cached.codes[blocks], cached.factors[blocks])
        else:
            yield start, quantize_frames(encoder, segment.features[start:stop])
    if not cached:
        segment.release_pages()


def bound_shard_units(
    segments: Sequence[Segment],
    view: PoolView,
    target: SearchTarget,
    limit: int,
    find_frames: FrameFinder,
    on_chunk: Callable[[], None] = lambda: None,
) -> UnitBounds:
    """Examine every frame in `view`, and return a superset of the `limit` best units.

    For an `Example`, they are the best by an estimate.
    `on_chunk` runs before each chunk is scored. It may block to pause the search, or raise.
    """

    def score_exactly(units: np.ndarray | None) -> UnitBounds:
        best = _rank_rows(segments, view, target, units, limit, on_chunk)
        return UnitBounds(best["unit"].copy(), np.column_stack([best["score"]] * 2))

    if isinstance(target, Example):
        encoder, bound = target.encoder, functools.partial(estimate_scores, compile_example(target))
    elif linear := compile_classifier(target):
        encoder, bound = create_encoder(target.embedding), functools.partial(bound_scores, linear)
    else:
        return score_exactly(None)
    parts, min_score = [UnitBounds()], -np.inf
    for segment in filter(lambda segment: segment.intersects_view(view), segments):
        for start, frames in _iterate_quantized(segment, encoder, find_frames):
            on_chunk()
            rows, bounds = bound(frames, min_score)
            rows = (start + rows[rows < segment.row_count - start]).astype(
                segment.run_offsets.dtype
            )
            runs = segment.run_offsets.searchsorted(rows, "right") - 1
            is_visible = segment.mask_visible_runs(view, runs)
            parts.append(
                UnitBounds(segment.run_units[runs[is_visible]], bounds[: len(rows)][is_visible])
            )
            if sum(len(part.units) for part in parts[1:]) > max(limit, len(parts[0].units)):
                merged = merge_bounds(parts, limit)
                is_crowded = len(merged.units) > _MAX_UNITS_PER_RESULT * limit
                parts = [score_exactly(merged.units) if is_crowded else merged]
                min_score = parts[0].get_min_score(limit)
    return merge_bounds(parts, limit)


def rank_frames(frames: Sequence[Frame], target: SearchTarget, limit: int) -> list[Frame]:
    """Merge results of `rank_shard_frames`."""
    if not frames:
        return []
    units = np.array([frame.unit for frame in frames], np.uint64)
    scores = compute_defect_scores(target, np.stack([frame.features for frame in frames]))
    return [frames[index] for index in _select_best_rows(units, scores, limit)]
