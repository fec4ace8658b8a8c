"""Searches the pool for one class, along the mean residual direction of its labels.

It starts from a few imported examples. Each batch picks the top units along the noisy direction,
and their labels spend their budget at once, so that the next batch has a better direction.
"""

import math

import msgspec
import numpy as np

from fedlabel.core.contribution import IndexedRows, OuterProduct
from fedlabel.learning.index.axes import convert_to_cosines, convert_to_scores
from fedlabel.learning.model.region_map import Residuals

LABEL_SHARE = 0.95
"""Of a label's budget."""
MAX_PICK_COUNT = 300
MAX_BATCH_COUNT = 4
TAIL_UNIT_COUNT = 2000
"""A histogram of the pool finds this many units, which then pay for a more precise one."""
PSEUDO_LABEL_COUNT = 50
SCORE_EDGES = np.append(np.arange(2.4, 6, 0.15), [6, 6.5, 7, 8, 10])
_BAND_BONUSES = np.array([0, 0.6, 1.3])
"""They are what an equal prior probability for each novelty band is worth, in scores."""
_DEFECT_SCORE = 5.0
"""The assumed score of a defect along the true direction."""
_SELECTED_SCORE = 4.0
"""The assumed score of a pick along the direction that chose it."""
_COUNT_MARGIN = 0.7
"""In noise deviations. A batch without labels of the class should not turn the direction."""
_SHARE_GROWTH = 4.0
_COMPLETE_ALIGNMENT = 0.75
_MIN_FOUND_COUNT = 6.0
"""With few features, the examples alone give an estimated alignment near the required one."""


class Search(msgspec.Struct, frozen=True):
    label: int
    sums: np.ndarray
    """Of the opened sums, each times its signal."""
    power: float = 0.0
    """The sum of the squared signals. A signal is a number of labels in noise deviations."""
    last_count: float = 0.0
    """The estimated labels of the class in the last batch."""
    found_count: float = 0.0
    """The same for all batches."""
    batch_count: int = 0

    def compute_direction(self) -> np.ndarray:
        return np.asarray(self.sums / (np.linalg.norm(self.sums) + 1e-9), np.float32)


def estimate_alignment(search: Search) -> float:
    """Return the expected cosine between the search's direction and that of its class."""
    signal = search.power * convert_to_cosines(_DEFECT_SCORE, len(search.sums)) ** 2
    return math.sqrt(signal / (signal + len(search.sums)))


def is_complete(search: Search) -> bool:
    """Return whether the top units are pure enough to be pseudo-labeled."""
    is_confirmed = search.found_count > _MIN_FOUND_COUNT
    return is_confirmed and estimate_alignment(search) > _COMPLETE_ALIGNMENT


def limit_pick_count(search: Search, last_pick_count: float, class_limit: float) -> float:
    """Return the next batch's picks. A better direction multiplies the share of the class."""
    share = min(_SHARE_GROWTH * search.last_count / max(last_pick_count, 1), 1)
    return min(MAX_PICK_COUNT, class_limit / max(share, 1e-9))


def compute_label_vectors(
    search: Search, rho: float, residuals: Residuals, labels: np.ndarray
) -> list[OuterProduct]:
    amplitudes = math.sqrt(2 * rho) * (labels == search.label)[:, None]
    return [OuterProduct(amplitudes, residuals.directions)]


def start_search(
    label: int, total: np.ndarray, example_count: float, label_signal: float
) -> Search:
    """`total` and `label_signal`, the amplitude of one label, are in noise standard deviations."""
    signal = example_count * label_signal
    return Search(label, signal * total, signal**2)


def apply_label_sum(search: Search, total: np.ndarray, label_signal: float) -> Search:
    """The picks lie along the direction that chose them. So that part of `total` counts them."""
    direction, width = search.compute_direction(), len(total)
    signal = max(total @ direction - _COUNT_MARGIN, 0) / convert_to_cosines(_SELECTED_SCORE, width)
    unbiased = signal * estimate_alignment(search) * convert_to_cosines(_DEFECT_SCORE, width)
    total = total + (unbiased - total @ direction) * direction
    return Search(
        search.label,
        search.sums + signal * total,
        search.power + signal**2,
        signal / label_signal,
        search.found_count + signal / label_signal,
        search.batch_count + 1,
    )


def score_units(search: Search, residuals: Residuals) -> np.ndarray:
    """A score is negative on the far side of the pool, where the class is not."""
    cosines = residuals.directions @ search.compute_direction()
    bonuses = _BAND_BONUSES[residuals.bands]
    return np.asarray(np.copysign(convert_to_scores(cosines, len(search.sums)) + bonuses, cosines))


def compute_histogram_vectors(rho: float, scores: np.ndarray) -> list[IndexedRows]:
    bins = np.searchsorted(SCORE_EDGES, abs(scores), "right") - 1
    indices = np.maximum(bins, 0) + len(SCORE_EDGES) * (scores < 0)
    return [IndexedRows(indices, math.sqrt(2 * rho) * (bins >= 0)[:, None], 2 * len(SCORE_EDGES))]


def choose_tail(
    counts: np.ndarray, count_std: float, target_count: float, class_limit: float
) -> tuple[float, float, float]:
    """Return a minimum score, a sampling rate above it, and the expected size of the sample.

    `counts` is the opened histogram in units. The tail's excess over its mirror image may all be
    of the class, so the rate keeps it within `class_limit`.
    """
    counts, edges = counts.reshape(2, -1)[:, ::-1], SCORE_EDGES[::-1]
    # Empty bins at the top would only add noise.
    is_kept = np.maximum.accumulate(counts > 2.5 * count_std, axis=1)
    sizes, mirror_sizes = np.maximum.accumulate(np.cumsum(counts * is_kept, axis=1), axis=1)
    index = np.abs(np.log((sizes + 1) / target_count)).argmin()
    size = max(sizes[index], 1)
    rate = min(1, target_count / size, class_limit / max(size - mirror_sizes[index], 1))
    return float(edges[index]), float(rate), float(rate * size)
