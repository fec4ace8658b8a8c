"""Joins the labels of a site's drawn packs with the scores of a sample of its pool."""

from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedlabel.learning.evaluation.strata import PackSample
from fedlabel.learning.model.classifier import Classifier
from fedlabel.services.site.evaluation.labels import list_draw_probabilities, select_drawn_labels
from fedlabel.services.site.labels.events import Assignment
from fedlabel.storage.pool.interface import Pool, PoolView, SampleRequest, UnitScores

_MAX_UNIT_COUNT = 100_000
_MAX_FEATURE_VALUE_COUNT = 100_000_000
_MAX_SCORE_COUNT = 10_000_000


class ScoredSample(NamedTuple):
    """It covers the uploads up to the last one with a labeled pack. No label describes the rest."""

    packs: PackSample
    items: list[Assignment]
    """Those of `packs.labels`."""
    units: np.ndarray
    scores: np.ndarray
    """`UnitScores.scores` for the rows of `packs`."""
    newer_scores: np.ndarray
    """The same for a sample of the later uploads, at `packs.sample_rate`."""


def _count_later_labels(items: Sequence[Assignment], sequences: np.ndarray) -> np.ndarray:
    """Return for each label how many labels were drawn while its pack was in the pool."""
    last_sequences: dict[int | None, int] = defaultdict(int)
    for item, sequence in zip(items, sequences.tolist(), strict=True):
        last_sequences[item.round_index] = max(sequence, last_sequences[item.round_index])
    limits = np.sort([last_sequences[item.round_index] for item in items])
    return np.asarray(len(items) - limits.searchsorted(sequences))


def _join_labels(
    found: UnitScores, items: list[Assignment], sample_rate: float, class_count: int
) -> ScoredSample | None:
    rows_by_unit = {unit: row for row, unit in enumerate(found.units.tolist())}
    if not (items := [item for item in items if item.frame.unit in rows_by_unit]):
        return None
    label_rows = np.array([rows_by_unit[item.frame.unit] for item in items])
    is_newer = found.sequences > found.sequences[label_rows].max()
    other_rows = np.setdiff1d(np.flatnonzero(~is_newer), label_rows)
    exposures = _count_later_labels(items, found.sequences[label_rows])
    labels = np.array([item.label for item in items], np.int64)
    class_count = max(class_count, 1 + labels.max(), 1 + found.scores.shape[2])
    probabilities = list_draw_probabilities(items) * exposures
    packs = PackSample(labels, probabilities, len(other_rows), sample_rate, class_count)
    rows = np.append(label_rows, other_rows)
    return ScoredSample(packs, items, found.units[rows], found.scores[rows], found.scores[is_newer])


async def score_pool_sample(
    pool: Pool, labeled: Sequence[Assignment], classifiers: list[Classifier], class_count: int
) -> ScoredSample | None:
    """Return `None` if the pool has no pack that was drawn and labeled."""
    items, view = select_drawn_labels(labeled), PoolView(1, await pool.get_sequence())
    unit_count = max(1, await pool.count_units(view, is_complete=True))
    value_count = max(1, await pool.count_frames() * classifiers[0].feature_count)
    max_unit_count = min(_MAX_UNIT_COUNT, _MAX_SCORE_COUNT / len(classifiers) / max(1, class_count))
    sample_rate = min(1, max_unit_count / unit_count, _MAX_FEATURE_VALUE_COUNT / value_count)
    units = np.sort(np.array([item.frame.unit for item in items], np.uint64))
    found = await pool.score_sample(SampleRequest(view, classifiers, sample_rate, units))
    return _join_labels(found, items, sample_rate, class_count)
