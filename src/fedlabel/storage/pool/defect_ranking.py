"""Applies a published classifier, exactly, to the frames of some units of a shard."""

from collections.abc import Callable, Iterator, Sequence

import numpy as np

from fedlabel.learning.model.classifier import Classifier
from fedlabel.learning.model.defect_search import compute_defect_scores
from fedlabel.storage.pool.interface import Frame, PoolView
from fedlabel.storage.pool.segment import Segment
from fedlabel.storage.pool.text import expand_ranges

_CHUNK_ROW_COUNT = 8192
_SCORED_ROW = np.dtype([("unit", "u8"), ("score", "f8"), ("segment", "i8"), ("row", "i8")])


def _select_best_rows(units: np.ndarray, scores: np.ndarray, limit: int) -> np.ndarray:
    """Return the index of the best row of each of the `limit` best units, best first."""
    order = np.lexsort((units, -scores))
    return np.asarray(order[np.sort(np.unique(units[order], return_index=True)[1])][:limit])


def _iterate_chunks(
    segment: Segment, view: PoolView, units: np.ndarray | None
) -> Iterator[tuple[np.ndarray, np.ndarray, np.ndarray]]:
    """Yield the indexes, units and features of the rows in `view` of `units`, or of all units."""
    run_units, offsets = segment.run_units, segment.run_offsets
    selected_rows = None
    if units is not None:
        starts, stops = run_units.searchsorted(units), run_units.searchsorted(units, "right")
        selected_rows = expand_ranges(offsets[starts], offsets[stops])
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


def rank_shard_frames(
    segments: Sequence[Segment],
    view: PoolView,
    classifier: Classifier,
    units: np.ndarray | None,
    limit: int,
    on_chunk: Callable[[], None] = lambda: None,
) -> list[Frame]:
    """Return the most defective frame of the `limit` best of the sorted `units`, or of all.

    `on_chunk` runs before each chunk is scored. It may block to pause the ranking, or raise.
    """
    best = np.empty(0, _SCORED_ROW)
    for index, segment in enumerate(segments):
        for rows, row_units, features in _iterate_chunks(segment, view, units):
            on_chunk()
            chunk = np.empty(len(rows), _SCORED_ROW)
            chunk["unit"], chunk["segment"], chunk["row"] = row_units, index, rows
            chunk["score"] = compute_defect_scores(classifier, features)
            if len(best) == limit:
                chunk = chunk[~(chunk["score"] < best["score"][-1])]
            best = np.concatenate([best, chunk])
            best = best[_select_best_rows(best["unit"], best["score"], limit)]
    return [segments[index].get_frame(row) for _, _, index, row in best.tolist()]


def rank_frames(frames: Sequence[Frame], classifier: Classifier, limit: int) -> list[Frame]:
    """Merge results of `rank_shard_frames`."""
    if not frames:
        return []
    units = np.array([frame.unit for frame in frames], np.uint64)
    scores = compute_defect_scores(classifier, np.stack([frame.features for frame in frames]))
    return [frames[index] for index in _select_best_rows(units, scores, limit)]
