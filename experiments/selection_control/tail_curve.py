"""Estimating the number of units above each ranking key from noisy histograms.

Keys are interpolated as coordinates: asinh of the score, with the key's tie-breaking bits as extra
precision. A coordinate is linear in small scores and logarithmic in large ones.
"""

import math

import msgspec
import numpy as np

from fedlabel.learning.selection.coordinates import MAX_COORDINATE

MAX_DENSE_BIN_COUNT = 16
"""Longer histograms are mostly empty bins, whose noise must be removed before summation."""
_WINDOW_LENGTHS = np.array([1, 2, 3, 4, 6, 8, 12, 16, 24, 32, 48, 64, 96, 128])
_PEAK_STDS = 5.0
_UNOBSERVED_STDS = 0.5
"""The count that is assumed above the last bin with a visible signal."""


class TailCurve(msgspec.Struct, frozen=True):
    """About `counts[i]` units lie at or above `coordinates[i]`. Counts are positive and descend."""

    coordinates: np.ndarray
    counts: np.ndarray


def find_knot(curve: TailCurve, count: float) -> int:
    """Return the index of the highest knot with at least `count` units above it, or else 0."""
    return max(0, int(np.count_nonzero(curve.counts >= count)) - 1)


def interpolate_coordinates(curve: TailCurve, counts: np.ndarray) -> np.ndarray:
    """Return the coordinates above which `counts` units lie, assuming exponential decay."""
    coordinates: np.ndarray = np.interp(-np.log(counts), -np.log(curve.counts), curve.coordinates)
    return coordinates


def has_single_peak(noisy_counts: np.ndarray, noise_std: float) -> bool:
    """Return whether one bounded bin is clearly occupied, and no other bin is."""
    noise_bound = _compute_noise_bound(len(noisy_counts), noise_std)
    has_peak = noisy_counts[:-1].max(initial=0) > _PEAK_STDS * noise_std
    return bool(has_peak and np.count_nonzero(noisy_counts > noise_bound) == 1)


def update_curve(
    curve: TailCurve, edges: np.ndarray, noisy_counts: np.ndarray, noise_std: float
) -> TailCurve:
    """Replace the part of `curve` from the coordinate `edges[0]` up with a histogram's estimate."""
    if len(edges) <= MAX_DENSE_BIN_COUNT:
        upper = _fit_dense_histogram(edges, noisy_counts, noise_std)
    else:
        sparse_fit = _fit_sparse_histogram(edges, noisy_counts, noise_std)
        if sparse_fit is None:
            return curve
        upper = sparse_fit
    is_below = curve.coordinates < edges[0]
    previous_count = math.exp(np.interp(edges[0], curve.coordinates, np.log(curve.counts)))
    lower_counts = np.maximum(curve.counts[is_below] - previous_count, 0) + upper.counts[0]
    return TailCurve(
        np.concatenate([curve.coordinates[is_below], upper.coordinates]),
        np.concatenate([lower_counts, upper.counts]),
    )


def _compute_noise_bound(bin_count: int, noise_std: float) -> float:
    """Return a value that the noise of `bin_count` bins rarely exceeds."""
    return (1 + math.sqrt(2 * math.log(bin_count))) * noise_std


def _fit_dense_histogram(
    edges: np.ndarray, noisy_counts: np.ndarray, noise_std: float
) -> TailCurve:
    totals = np.cumsum(noisy_counts[::-1])
    monotone = (np.maximum.accumulate(totals)[::-1] + np.minimum.accumulate(totals[::-1])) / 2
    floors = _UNOBSERVED_STDS * noise_std * 0.95 ** np.arange(len(edges))
    return _extrapolate_tail(edges, np.maximum(monotone, floors))


def _fit_sparse_histogram(
    edges: np.ndarray, noisy_counts: np.ndarray, noise_std: float
) -> TailCurve | None:
    """Keep the disjoint windows of bins whose sums are significant, shortest windows first."""
    noise_bound = _compute_noise_bound(len(edges), noise_std)
    masses = np.zeros(len(edges))
    is_knot = np.zeros(len(edges) + 1, bool)
    totals = np.concatenate([[0], np.cumsum(noisy_counts)])
    for length in _WINDOW_LENGTHS[len(edges) >= _WINDOW_LENGTHS]:
        sums = totals[length:] - totals[:-length]
        is_free = np.convolve(masses, np.ones(length), "valid") == 0
        starts = np.flatnonzero(is_free & (sums > noise_bound * length**0.5))
        for start in starts[np.argsort(-sums[starts], kind="stable")]:
            if not masses[start : start + length].any():
                masses[start : start + length] = sums[start] / length
                is_knot[start] = is_knot[start + length] = True
    if not masses.any():
        return None
    end = np.flatnonzero(masses)[-1] + 1
    if end < len(edges):
        masses[end] = max(noisy_counts[end : end + 3].sum(), _UNOBSERVED_STDS * noise_std)
    is_knot[0] = True
    counts = np.cumsum(masses[::-1])[::-1]
    return _extrapolate_tail(edges[is_knot[:-1]], counts[is_knot[:-1]])


def _extrapolate_tail(coordinates: np.ndarray, counts: np.ndarray) -> TailCurve:
    """Append a knot that continues the decay over the last factor of 3 in `counts`."""
    start = find_knot(TailCurve(coordinates, counts), 3 * counts[-1])
    if coordinates[start] <= -MAX_COORDINATE:
        start = min(start + 1, len(counts) - 1)
    decay = max(0.5, math.log(counts[start] / counts[-1]))
    decay_length = (coordinates[-1] - coordinates[start]) / decay
    return TailCurve(
        np.append(coordinates, coordinates[-1] + 8 * decay_length),
        np.append(counts, counts[-1] * math.exp(-8)),
    )
