"""Finds the location and spread of features of unknown magnitude with private histograms.

The first histogram has logarithmic bins. Each later one divides the range in which the previous
one found the central mass, until every feature's mass covers several bins.
"""

import numpy as np

LINEAR_BIN_COUNT = 14
MIN_RESOLVED_BINS = 3
TAIL_FRACTION = 0.05
SIGNIFICANCE = 5.0
"""Bins whose count is below this many noise standard deviations are treated as empty."""

_MAGNITUDES = 8.0 ** np.arange(-16, 20) * 1.1


def create_logarithmic_edges(feature_count: int) -> np.ndarray:
    """Return `[feature_count, edge_count]` bin edges for magnitudes from 4e-15 to 1e17."""
    return np.tile(np.concatenate([-_MAGNITUDES[::-1], _MAGNITUDES]), (feature_count, 1))


def create_linear_edges(ranges: np.ndarray) -> np.ndarray:
    """Return equally spaced bin edges for each `[lower, upper]` row of `ranges`."""
    edges: np.ndarray = np.linspace(ranges[:, 0], ranges[:, 1], LINEAR_BIN_COUNT + 1, axis=1)
    return edges


def find_bins(edges: np.ndarray, features: np.ndarray) -> np.ndarray:
    """Return each value's bin index. The outer bins also hold the values beyond them."""
    columns = zip(edges, features.T, strict=True)
    return np.column_stack([np.searchsorted(row[1:-1], column) for row, column in columns])


def narrow_ranges(
    ranges: np.ndarray, edges: np.ndarray, counts: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """Return the range of each feature's central mass, and whether that range is final.

    `counts` is in noise standard deviations. A feature without a significant bin keeps its range.
    """
    cumulative = np.cumsum(np.where(counts > SIGNIFICANCE, counts, 0), axis=1)
    totals = cumulative[:, -1:]
    first = np.argmax(cumulative >= TAIL_FRACTION * totals, axis=1)
    end = np.argmax(cumulative >= (1 - TAIL_FRACTION) * totals, axis=1) + 1
    narrowed = np.take_along_axis(edges, np.column_stack([first, end]), axis=1)
    is_resolved = (end - first >= MIN_RESOLVED_BINS) | (totals[:, 0] == 0)
    return np.where(totals > 0, narrowed, ranges), is_resolved


def widen_constant_ranges(ranges: np.ndarray, is_resolved: np.ndarray) -> np.ndarray:
    """Give features that are constant in most frames the median width of the other features."""
    centers, widths = ranges.mean(axis=1), np.ptp(ranges, axis=1)
    is_varying = is_resolved & (widths > np.abs(centers) * np.finfo(np.float32).eps)
    default_width = np.median(widths[is_varying]) if is_varying.any() else 1.0
    widened: np.ndarray = centers[:, None] + np.outer(
        np.where(is_varying, widths, default_width), [-0.5, 0.5]
    )
    return widened
