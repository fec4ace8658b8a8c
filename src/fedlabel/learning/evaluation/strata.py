"""Extrapolates labels to the pool, within strata of packs that a model scores alike.

Draw probabilities span orders of magnitude, and are zero for much of the pool, so they only weight
the labels within a stratum. See journal/quality-estimates.md.
"""

from typing import NamedTuple

import numpy as np
import scipy

RESAMPLE_COUNT = 500
_MIN_STRATUM_LABEL_COUNT = 4
_BANDS_PER_OCTAVE = 2
"""A band of scores ends where the number of packs above it has grown by a factor of 2 ** 0.5."""
INTERVAL_TRUNCATION = 0.9
DECISION_TRUNCATION = 0.75
"""The quantile at which weights are truncated. An interval needs less bias than a decision."""


class PackSample(NamedTuple):
    """The rows are the labeled packs of a pool, and then a uniform sample of the others."""

    labels: np.ndarray
    draw_probabilities: np.ndarray
    """For each label, up to a common factor. NaN if it is unknown."""
    unlabeled_count: int
    sample_rate: float
    class_count: int

    def get_pack_counts(self) -> np.ndarray:
        """Return the number of the pool's packs that each row represents."""
        return np.repeat([1, 1 / self.sample_rate], [len(self.labels), self.unlabeled_count])

    def compute_ranks(self, scores: np.ndarray) -> np.ndarray:
        """Return the number of the pool's packs that score at least as high as each row."""
        order = np.argsort(-scores)
        ends = np.searchsorted(-scores[order], -scores, "right")
        return np.asarray(self.get_pack_counts()[order].cumsum()[ends - 1])


class Totals(NamedTuple):
    """Resamples of a sum over the pool, from which its bounds and its estimate are taken."""

    lower: np.ndarray
    central: np.ndarray
    upper: np.ndarray


def compute_label_weights(draw_probabilities: np.ndarray, truncation: float) -> np.ndarray:
    """Return truncated inverse probabilities, for labels with similar scores.

    A pack that was favoured for something other than its score represents fewer others.
    """
    known = draw_probabilities[draw_probabilities > 0]
    if not len(known):
        return np.ones(len(draw_probabilities))
    weights = 1 / np.where(draw_probabilities > 0, draw_probabilities, np.median(known))
    return np.asarray(np.minimum(weights, np.quantile(weights, truncation)))


def scale_to_effective_count(weights: np.ndarray) -> np.ndarray:
    """Return `weights` with the sum of equal weights that have the same variance (Kish)."""
    return np.asarray(weights * weights.sum() / (weights @ weights))


def _expand_weights(weights: np.ndarray, pack_count: float) -> np.ndarray:
    """Return the inverse probabilities of being drawn in any draw, which add up to `pack_count`.

    Draws are without replacement, so a pack's probability in one draw is a hazard.
    """

    def compute_weights(log_duration: float) -> np.ndarray:
        return np.asarray(-1 / np.expm1(-np.exp(log_duration) * weights.sum() / weights))

    def count_excess(log_duration: float) -> float:
        return float(compute_weights(log_duration).sum() - pack_count - 1e-6)

    return compute_weights(scipy.optimize.brentq(count_excess, -np.log(2 * pack_count), 5))


def _assign_strata(keys: np.ndarray, ranks: np.ndarray, label_count: int) -> np.ndarray:
    """Join the adjacent bands of each key until they have enough labels."""
    bands = (_BANDS_PER_OCTAVE * np.log2(ranks)).astype(np.int64)
    band_count = bands.max() + 1
    cells, row_cells = np.unique(keys * band_count + bands, return_inverse=True)
    counts = np.bincount(row_cells[:label_count], minlength=len(cells))
    is_start = np.diff(cells // band_count, prepend=-1) > 0
    for indexes in np.split(np.arange(len(cells)), np.flatnonzero(is_start)):
        count, remaining_count = 0, counts[indexes].sum()
        for index in indexes:
            if min(count, remaining_count) >= _MIN_STRATUM_LABEL_COUNT:
                is_start[index], count = True, 0
            count, remaining_count = count + counts[index], remaining_count - counts[index]
    return np.asarray((is_start.cumsum() - 1)[row_cells])


class Strata:
    """Rows with different `keys` are never in one stratum. `ranks` are from `compute_ranks`."""

    def __init__(
        self, sample: PackSample, keys: np.ndarray, ranks: np.ndarray, truncation: float
    ) -> None:
        strata = _assign_strata(keys, ranks, len(sample.labels))
        label_strata, other_strata = np.split(strata, [len(sample.labels)])
        order = np.lexsort((-ranks, strata))
        self.last_rows = order[np.unique(strata[order], return_index=True)[1]]
        """The row with the lowest score of each stratum."""
        shape = RESAMPLE_COUNT, len(self.last_rows)
        labeled_counts = np.bincount(label_strata, minlength=shape[1])
        other_counts = np.bincount(other_strata, minlength=shape[1])
        self.pack_counts = labeled_counts + other_counts / sample.sample_rate
        self._label_counts = np.zeros((shape[1], sample.class_count))
        for index in np.flatnonzero(labeled_counts):
            rows = label_strata == index
            weights = compute_label_weights(sample.draw_probabilities[rows], truncation)
            weights = _expand_weights(weights, self.pack_counts[index])
            self._label_counts[index] = np.bincount(
                sample.labels[rows], scale_to_effective_count(weights), sample.class_count
            )
        generator = np.random.default_rng(0)
        self._sizes = generator.gamma(labeled_counts, size=shape)
        self._sizes += generator.gamma(other_counts, 1 / sample.sample_rate, shape)
        self._cells = np.nonzero(self._label_counts)
        """The pairs of a stratum and a class that have labels."""
        masses = generator.gamma(
            self._label_counts[self._cells], size=(RESAMPLE_COUNT, len(self._cells[0]))
        )
        sums = np.zeros(shape)
        np.add.at(sums.T, self._cells[0], masses.T)
        self._cell_sizes = masses * (self._sizes / (sums + 1e-300))[:, self._cells[0]]
        self._extra_counts = generator.exponential(size=RESAMPLE_COUNT)
        self._unsampled_count = 1 / sample.sample_rate - 1

    def count_packs(self, mask: np.ndarray) -> np.ndarray:
        """Return resamples of the total size of the strata in `mask`."""
        return np.asarray(self._sizes @ mask)

    def sum_values(self, values: np.ndarray) -> Totals:
        """Sum `values[stratum, label]` over the pool's packs, by a Bayesian bootstrap.

        As in a Clopper-Pearson interval, each bound adds the one observation that moves it most.
        A stratum without labels has the worst of its values. The estimate is midway, because
        strata with few labels rarely show their false alarms.
        """
        label_counts = self._label_counts.sum(axis=1)
        is_empty, central = label_counts == 0, self._cell_sizes @ values[self._cells]
        means = (self._label_counts * values).sum(axis=1) / (label_counts + 1e-300)
        steps = ~is_empty * self.pack_counts / (label_counts + 1)

        def compute_shift(extremes: np.ndarray, sign: int) -> np.ndarray:
            step = max(np.max(sign * steps * (extremes - means)), sign * self._unsampled_count)
            return np.asarray(
                self._sizes @ (is_empty * extremes) + sign * step * self._extra_counts
            )

        lower = central + compute_shift(values.min(axis=1), -1)
        upper = central + compute_shift(values.max(axis=1), 1)
        return Totals(lower, (lower + upper) / 2, upper)
