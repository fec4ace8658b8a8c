"""The posterior of the number of units above each coordinate, given noisy histograms.

The base is the highest window of bins that clearly holds enough units. Each prior curve is scaled
to the bins from that window upward, and weighted by its likelihood.
"""

import itertools
import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from fedlabel.learning.selection.coordinates import MAX_COORDINATE
from fedlabel.learning.selection.tail_curves import create_tail_curves, interpolate_curves

_SAMPLE_COUNT = 128
_NORMAL_SAMPLES = np.random.default_rng(0).standard_normal(_SAMPLE_COUNT)
_WINDOW_LENGTHS = np.array([1, 2, 3, 4, 6, 8, 12, 16, 24, 32, 48, 64, 96, 128])
_RELATIVE_MODEL_ERROR = 0.1
"""Of a bin's count. Without it, no curve would fit a bin that is far above the noise."""
_BASE_STDS = 3.0
"""The base window exceeds the target by this many standard deviations of a bin's noise."""
_MIN_EFFECTIVE_CURVE_COUNT = 3
"""If fewer curves fit, their spread understates the error, so the likelihood is tempered."""


class Histogram(NamedTuple):
    """Noisy counts between the coordinates `edges`. The last bin is unbounded."""

    edges: np.ndarray
    counts: np.ndarray
    noise_std: float


class Axis(NamedTuple):
    """Offset 0 is at `start` and 1 at `end`. Offsets are logarithmic in the distance to `limit`.

    So scores that end abruptly at `limit` have an exponential tail.
    """

    start: float
    end: float
    limit: float

    def convert_to_offsets(self, coordinates: np.ndarray) -> np.ndarray:
        fractions = np.minimum((coordinates - self.start) / (self.limit - self.start), 1 - 1e-15)
        offsets: np.ndarray = np.log1p(-fractions) / self._compute_log_ratio()
        return offsets

    def convert_to_coordinates(self, offsets: np.ndarray) -> np.ndarray:
        fractions = -np.expm1(offsets * self._compute_log_ratio())
        coordinates: np.ndarray = self.start + fractions * (self.limit - self.start)
        return coordinates

    def _compute_log_ratio(self) -> float:
        return math.log1p(-min((self.end - self.start) / (self.limit - self.start), 0.9))


class Posterior(NamedTuple):
    axis: Axis
    tail_counts: np.ndarray
    """The units above each of `OFFSETS`, of the shape `[offset, sample]`."""

    def estimate_count(self, row: int = 0) -> float:
        """Return the expected number of units above `OFFSETS[row]`."""
        return float(self.tail_counts[row].mean())

    def find_highest_row(self, count: float, probability: float) -> int:
        """Return the last row above which `count` units lie with `probability`, or else 0."""
        is_likely = (self.tail_counts[:-1] >= count).mean(axis=1) >= probability
        return max(0, int(np.count_nonzero(is_likely)) - 1)


def fit_posterior(
    histograms: Sequence[Histogram], target_count: int, limit: float
) -> Posterior | None:
    """Return the posterior for coordinates below `limit`, or `None` if all bins look like noise."""
    windows = np.vstack([_find_windows(histogram) for histogram in histograms])
    windows, posterior = windows[windows[:, 0] < limit], None
    while len(windows):
        starts, ends, min_counts, noise_stds = windows.T
        required = np.minimum(target_count + _BASE_STDS * noise_stds, 0.7 * min_counts.max())
        index = np.lexsort((-ends, starts, min_counts >= required))[-1]
        posterior = _fit_curves(histograms, Axis(starts[index], ends[index], limit))
        if posterior.estimate_count() > target_count:
            break
        # Either the pool is smaller than the target, or other histograms refute this window.
        windows = windows[starts < starts[index]]
    return posterior


def _find_windows(histogram: Histogram) -> np.ndarray:
    """Return a row (start, end, lower bound of the count, noise) for each significant window."""
    edges, counts, noise_std = histogram
    first_bins = np.arange(len(edges))[:, None]
    end_bins = np.minimum(first_bins + _WINDOW_LENGTHS, len(edges))
    totals = np.append(0, np.cumsum(counts))
    noise_bound = (1 + math.sqrt(2 * math.log(len(edges) + 1))) * noise_std
    bounds = totals[end_bins] - totals[first_bins] - noise_bound * np.sqrt(end_bins - first_bins)
    rows, columns = np.nonzero(bounds > 0)
    # The unbounded bin gets a nominal width.
    limits = np.append(edges, edges[-1] + (edges[-1] - edges[0] or MAX_COORDINATE))
    ends = limits[end_bins[rows, columns]]
    return np.column_stack([edges[rows], ends, bounds[rows, columns], [noise_std] * len(rows)])


def _fit_curves(histograms: Sequence[Histogram], axis: Axis) -> Posterior:
    """Fit each curve's total by weighted least squares, and sample the curves by likelihood."""
    curves = create_tail_curves()
    precisions, projections = np.full((2, curves.shape[1]), 1e-30)
    for edges, counts, noise_std in _drop_superseded(histograms, axis.start):
        is_used = edges >= axis.start
        fractions = interpolate_curves(curves, axis.convert_to_offsets(edges[is_used]))
        fractions[:-1] -= fractions[1:]
        signals = np.maximum(counts[is_used] - 2 * noise_std, 0)
        weights = 1 / (noise_std**2 + (_RELATIVE_MODEL_ERROR * signals) ** 2)
        projections += (weights * counts[is_used]).astype(np.float32) @ fractions
        precisions += weights.astype(np.float32) @ np.square(fractions, out=fractions)
    totals = np.maximum(projections / precisions, 1)
    # The prior of a total is uniform in its logarithm.
    samples = _sample_curves(totals * projections / 2 - np.log1p(totals**2 * precisions) / 2)
    totals = np.maximum(totals[samples] + _NORMAL_SAMPLES * precisions[samples] ** -0.5, 0)
    return Posterior(axis, curves.take(samples, axis=1) * totals.astype(np.float32))


def _drop_superseded(histograms: Sequence[Histogram], coordinate: float) -> Iterator[Histogram]:
    """Skip the first histograms if the last one that covers `coordinate` has far less noise."""
    noise_std = [item.noise_std for item in histograms if item.edges[0] <= coordinate][-1]
    return itertools.dropwhile(lambda item: item.noise_std > 3 * noise_std, histograms)


def _sample_curves(log_likelihoods: np.ndarray) -> np.ndarray:
    """Return curve indexes by systematic resampling."""
    log_weights = log_likelihoods - log_likelihoods.max()
    while (cumulative := np.cumsum(np.exp(log_weights)))[-1] < _MIN_EFFECTIVE_CURVE_COUNT:
        log_weights *= 0.7
    points = (np.arange(_SAMPLE_COUNT) + 0.5) / _SAMPLE_COUNT
    indexes: np.ndarray = np.searchsorted(cumulative, points * cumulative[-1])
    return indexes
