"""Applies a published classifier, exactly, to the frames of some units of a shard."""

from collections.abc import Sequence

import numpy as np

from fedlabel.learning.model.classifier import Classifier
from fedlabel.learning.model.defect_search import compute_defect_scores
from fedlabel.storage.pool.interface import Frame, PoolView
from fedlabel.storage.pool.segment import Segment
from fedlabel.storage.pool.text import expand_ranges

_CHUNK_ROW_COUNT = 8192


def _select_best_rows(units: np.ndarray, scores: np.ndarray, limit: int) -> np.ndarray:
    """Return the index of the best row of each of the `limit` best units, best first."""
    order = np.lexsort((units, -scores))
    return np.asarray(order[np.sort(np.unique(units[order], return_index=True)[1])][:limit])


def rank_shard_frames(
    segments: Sequence[Segment],
    view: PoolView,
    classifier: Classifier,
    units: np.ndarray | None,
    limit: int,
) -> list[Frame]:
    """Return the most defective frame of the `limit` best of the sorted `units`, or of all."""
    parts = []
    for index, segment in enumerate(segments):
        run_units, offsets = segment.run_units, segment.run_offsets
        runs = (
            np.arange(segment.run_count)
            if units is None
            else expand_ranges(
                run_units.searchsorted(units), run_units.searchsorted(units, "right")
            )
        )
        runs = runs[segment.mask_visible_runs(view, runs)]
        rows = expand_ranges(offsets[runs], offsets[runs + 1])
        scores = [
            compute_defect_scores(classifier, segment.read_features(chunk))
            for chunk in np.array_split(rows, 1 + len(rows) // _CHUNK_ROW_COUNT)
        ]
        row_units = np.repeat(run_units[runs], offsets[runs + 1] - offsets[runs])
        parts.append((row_units, np.concatenate(scores), np.full(len(rows), index), rows))
    if not parts:
        return []
    all_units, all_scores, indexes, rows = map(np.concatenate, zip(*parts, strict=True))
    best = _select_best_rows(all_units, all_scores, limit)
    return [segments[indexes[position]].get_frame(int(rows[position])) for position in best]


def rank_frames(frames: Sequence[Frame], classifier: Classifier, limit: int) -> list[Frame]:
    """Merge results of `rank_shard_frames`."""
    if not frames:
        return []
    units = np.array([frame.unit for frame in frames], np.uint64)
    scores = compute_defect_scores(classifier, np.stack([frame.features for frame in frames]))
    return [frames[index] for index in _select_best_rows(units, scores, limit)]
