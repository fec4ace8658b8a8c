"""Detects labels that systematically contradict a model, such as two swapped classes.

See journal/import-guard.md for the thresholds.
"""

import itertools
from typing import NamedTuple

import numpy as np

from fedlabel.learning.model.metrics import compute_average_precision

_MIN_ROW_COUNT = 3
_MIN_PRECISION = 0.6
_MIN_PRECISION_GAP = 0.3
_MAX_AGREEING_SHARE = 0.05
_MIN_LEARNED_RECALL = 0.7
_MIN_LEARNED_ROW_COUNT = 10
_MIN_NORMAL_RATIO = 2


class ScoredLabels(NamedTuple):
    labels: np.ndarray
    probabilities: np.ndarray
    """`[row_count, class_count]`."""

    def count_confusion(self) -> np.ndarray:
        """Return the counts by `[label, likeliest class]`."""
        confusion = np.zeros(2 * self.probabilities.shape[1:], np.int64)
        np.add.at(confusion, (self.labels, self.probabilities.argmax(axis=1)), 1)
        return confusion


def _find_permuted_classes(rows: ScoredLabels) -> set[tuple[int, int]]:
    """Find cycles in which each class's probability singles out the rows of the next label.

    Only ranks count, because a model that expects rare defects gives them low probabilities.
    """
    counts = np.bincount(rows.labels)
    present = np.flatnonzero((counts >= _MIN_ROW_COUNT) & (counts < len(rows.labels))).tolist()
    shares = counts[present] / len(rows.labels)
    found_labels: dict[int, int] = {}
    for position, prediction in enumerate(present):
        scores = rows.probabilities[:, prediction]
        precisions = [compute_average_precision(rows.labels == label, scores) for label in present]
        above_chance = (precisions - shares) / (1 - shares)
        if above_chance.max() >= max(_MIN_PRECISION, above_chance[position] + _MIN_PRECISION_GAP):
            found_labels[prediction] = present[above_chance.argmax()]

    def is_in_cycle(start: int) -> bool:
        current = start
        return any((current := found_labels.get(current, -1)) == start for _ in found_labels)

    return {(label, key) for key, label in found_labels.items() if is_in_cycle(key)}


def _find_swapped_pairs(rows: ScoredLabels) -> set[tuple[int, int]]:
    """Test pairs of defects among the normal rows, where no third defect can dilute their ranks."""
    counts = np.bincount(rows.labels, minlength=1)
    # Without enough normal rows, two classes that the model has not learned can look swapped.
    is_testable = (counts >= _MIN_LEARNED_ROW_COUNT) & (_MIN_NORMAL_RATIO * counts <= counts[0])
    medians = {
        label: np.median(rows.probabilities[rows.labels == label], axis=0)
        for label in np.flatnonzero(is_testable).tolist()
    }
    swapped_pairs = set()
    for first, second in itertools.combinations(medians, 2):
        pair = {(first, second), (second, first)}
        if all(medians[label][other] > medians[other][other] for label, other in pair):
            mask = np.isin(rows.labels, (0, first, second))
            subset = ScoredLabels(rows.labels[mask], rows.probabilities[mask])
            if _find_permuted_classes(subset) == pair:
                swapped_pairs |= pair
    return swapped_pairs


def _find_unrecognized_classes(rows: ScoredLabels, known: ScoredLabels) -> set[tuple[int, int]]:
    """Find classes that the model recognizes in `known`, but takes for one other in `rows`."""
    confusion, known_confusion = rows.count_confusion(), known.count_confusion()
    counts, known_counts = confusion.sum(axis=1), known_confusion.sum(axis=1)
    min_correct_counts = np.maximum(_MIN_LEARNED_ROW_COUNT, _MIN_LEARNED_RECALL * known_counts)
    is_suspect = known_confusion.diagonal() >= min_correct_counts
    is_suspect &= confusion.diagonal() <= _MAX_AGREEING_SHARE * counts
    is_majority = (2 * confusion > counts[:, None]) & (confusion >= _MIN_ROW_COUNT)
    return {(int(label), int(key)) for label, key in np.argwhere(is_majority & is_suspect[:, None])}


def find_contradictions(rows: ScoredLabels, known: ScoredLabels) -> list[tuple[int, int]]:
    """Return each `(label, class)` where the `rows` with that label look like that other class.

    `known` are labels that the site already has. A class that the model has yet to learn is never
    a contradiction.
    """
    permuted = _find_permuted_classes(rows) | _find_swapped_pairs(rows)
    return sorted(permuted | _find_unrecognized_classes(rows, known))
