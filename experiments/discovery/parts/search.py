"""Searches the pool for one class, along the mean residual direction of its labels.

It starts from a few imported examples. Each batch picks the top units along the noisy direction,
and their labels spend their budget at once, so that the next batch has a better direction.
"""

import math

import msgspec
import numpy as np

from experiments.discovery.parts.cells import Cells, Residuals, assign_bands
from experiments.discovery.parts.leaves import convert_cosines, convert_scores
from experiments.discovery.parts.vectors import IndexedRows
from fedlabel.core.contribution import OuterProduct

LABEL_SHARE = 0.95
"""Of a label's budget."""
MAX_PICK_COUNT = 300
MAX_BATCH_COUNT = 4
PSEUDO_LABEL_COUNT = 50
SCORE_EDGES = np.append(np.arange(2, 6, 0.2), [6, 6.5, 7, 8, 10])
_BAND_BONUSES = np.array([0, 0.5, 0.5])
_DEFECT_SCORE = 5.0
"""The assumed score of a defect along the true direction."""
_SELECTED_SCORE = 4.0
"""The assumed score of a pick along the direction that chose it."""
_COMPLETE_ALIGNMENT = 0.75


class Search(msgspec.Struct, frozen=True):
    label: int
    sums: np.ndarray
    """Of the opened sums, each times its signal."""
    power: float = 0.0
    """The sum of the squared signals. A signal is a number of labels in noise deviations."""
    last_count: float = 0.0
    """The estimated labels of the class in the last batch."""
    batch_count: int = 0

    def compute_direction(self) -> np.ndarray:
        return np.asarray(self.sums / (np.linalg.norm(self.sums) + 1e-9), np.float32)


def estimate_alignment(search: Search) -> float:
    """Return the expected cosine between the search's direction and that of its class."""
    signal = search.power * convert_scores(_DEFECT_SCORE, len(search.sums)) ** 2
    return math.sqrt(signal / (signal + len(search.sums)))


def is_complete(search: Search) -> bool:
    """Return whether the top units are pure enough to be pseudo-labeled."""
    return estimate_alignment(search) > _COMPLETE_ALIGNMENT


def compute_label_vectors(
    search: Search, rho: float, residuals: Residuals, labels: np.ndarray
) -> list[OuterProduct]:
    amplitudes = math.sqrt(2 * rho) * (labels == search.label)[:, None]
    return [OuterProduct(amplitudes, residuals.directions)]


def start_search(label: int, total: np.ndarray, example_count: float, label_signal: float) -> Search:
    """`total` and `label_signal`, the amplitude of one label, are in noise standard deviations."""
    signal = example_count * label_signal
    return Search(label, signal * total, signal**2)


def apply_label_sum(search: Search, total: np.ndarray, label_signal: float) -> Search:
    """The picks lie along the direction that chose them. So that part of `total` counts them."""
    direction, width = search.compute_direction(), len(total)
    signal = max(total @ direction, 0) / convert_scores(_SELECTED_SCORE, width)
    unbiased = signal * estimate_alignment(search) * convert_scores(_DEFECT_SCORE, width)
    total = total + (unbiased - total @ direction) * direction
    return Search(
        search.label,
        search.sums + signal * total,
        search.power + signal**2,
        signal / label_signal,
        search.batch_count + 1,
    )


def score_units(search: Search, cells: Cells, residuals: Residuals) -> np.ndarray:
    cosines = np.maximum(residuals.directions @ search.compute_direction(), 0)
    bonuses = _BAND_BONUSES[assign_bands(cells, residuals.novelties)]
    return np.asarray(convert_cosines(cosines, len(search.sums)) + bonuses)


def compute_histogram_vectors(rho: float, scores: np.ndarray) -> list[IndexedRows]:
    bins = np.searchsorted(SCORE_EDGES, scores, "right") - 1
    rows = math.sqrt(2 * rho) * (bins >= 0)[:, None]
    return [IndexedRows(np.maximum(bins, 0), rows, len(SCORE_EDGES))]


def choose_threshold(counts: np.ndarray, count_std: float, target_count: float) -> tuple[float, float]:
    """Return a minimum score, and the rate that samples `target_count` of the units above it."""
    # Empty bins at the top would only add noise.
    is_kept = np.maximum.accumulate(counts[::-1] > 2 * count_std)
    upper_counts = np.maximum.accumulate(np.cumsum(counts[::-1] * is_kept))
    index = min(np.searchsorted(upper_counts, target_count), len(counts) - 1)
    previous = upper_counts[index - 1] if index else 0
    if previous < count_std:
        return SCORE_EDGES[::-1][index], min(target_count / max(upper_counts[index], 1), 1)
    logs = np.log([previous, max(upper_counts[index], previous + 1)])
    edges = SCORE_EDGES[::-1][index - 1 : index + 1]
    return float(np.interp(np.log(target_count), logs, edges)), 1.0
