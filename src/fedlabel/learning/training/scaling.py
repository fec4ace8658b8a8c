"""Finds the location and spread of features of unknown magnitude with private histograms.

The first histogram has logarithmic bins. Each later one divides the range in which the previous
one found the central mass, until every feature's mass covers several bins.
"""

import math

import numpy as np
from msgspec.structs import replace

from fedlabel.core.contribution import OuterProduct
from fedlabel.learning.model.embedding import Embedding
from fedlabel.learning.training.subspace import COMPRESSED_GAIN, create_initial_projection
from fedlabel.learning.training.whitening import append_weight_column, estimate_means

LINEAR_BIN_COUNT = 14
MIN_RESOLVED_BINS = 3
TAIL_FRACTION = 0.05
MIN_MASS_SHARE = 0.7
SIGNIFICANCE = 5.0
"""Bins whose count is below this many noise standard deviations are treated as empty."""

MAX_OUTLIER_COLUMNS = 48
OUTLIER_THRESHOLDS = (4.0, -4.0, 2.0, -2.0)
"""As many pairs are used as fit in `MAX_OUTLIER_COLUMNS`, so wide embeddings get none."""
MAX_PRODUCT_FEATURES = 20
"""Wider embeddings get no product columns, whose number grows with the square of the width."""
MIN_SHARED_SCALE_COUNT = 256
"""This many features, mostly near zero, are a network's outputs and share one scale. Standardizing
each would fill the principal subspace with the rarely active ones."""

_MAGNITUDES = 8.0 ** np.arange(-16, 20) * 1.1
_MAX_VALUE = float(np.finfo(np.float32).max)
_SHIFTS = (0.0, 0.5, 1.0, 1.5, 2.0)
_MEAN_SIGNS = (0.0, 0.383, 0.683, 0.866, 0.954)
_GEOMETRIC_MEANS = (0.53, 0.6, 0.81, 1.19, 1.68)
"""The mean sign and the geometric mean magnitude of a unit Gaussian around each of `_SHIFTS`."""
_MAX_SPREAD_RATIO = 20


def create_logarithmic_edges(feature_count: int) -> np.ndarray:
    """Return `[feature_count, edge_count]` bin edges for magnitudes from 4e-15 to `_MAX_VALUE`."""
    # The last edge makes 72 bins, which `compute_histogram_vectors` can factor; 71 is prime.
    edges = np.concatenate([[-_MAX_VALUE], -_MAGNITUDES[-2::-1], _MAGNITUDES, [_MAX_VALUE]])
    return np.tile(edges, (feature_count, 1))


def create_linear_edges(ranges: np.ndarray) -> np.ndarray:
    """Return equally spaced bin edges for each `[lower, upper]` row of `ranges`.

    The outermost logarithmic bins span 21 decades, so a range within them is divided geometrically.
    """
    edges: np.ndarray = np.linspace(ranges[:, 0], ranges[:, 1], LINEAR_BIN_COUNT + 1, axis=1)
    is_outer = (ranges[:, 0] >= _MAGNITUDES[-1]) | (ranges[:, 1] <= -_MAGNITUDES[-2])
    lower, upper = ranges[is_outer].T
    edges[is_outer] = np.geomspace(lower, upper, LINEAR_BIN_COUNT + 1, axis=1)
    return edges


def compute_histogram_vectors(edges: np.ndarray, values: np.ndarray) -> list[OuterProduct]:
    """Return unit-norm bin indicators. The outer bins also hold the values beyond them."""
    # An indicator is the outer product of two shorter ones, which take less memory.
    bin_count = edges.shape[1] - 1
    width = max(size for size in range(1, math.isqrt(bin_count) + 1) if bin_count % size == 0)
    coarse = np.eye(width, dtype=np.float32) * len(edges) ** -0.5
    fine = np.eye(bin_count // width, dtype=np.float32)
    bins = map(np.searchsorted, edges[:, 1:-1], values.T)
    return [OuterProduct(coarse[row // len(fine)], fine[row % len(fine)]) for row in bins]


def pool_sparse_counts(counts: np.ndarray) -> np.ndarray:
    """Replace each histogram that has no significant bin by the sum of all histograms."""
    is_significant = counts.max(axis=1, keepdims=True) > SIGNIFICANCE
    return np.where(is_significant, counts, counts.sum(axis=0) / math.sqrt(len(counts)))


def find_located_features(counts: np.ndarray, min_mass_share: float) -> np.ndarray:
    """Return whether the significant bins of each histogram hold `min_mass_share` of the units."""
    totals = np.sum(counts, axis=1, where=counts > SIGNIFICANCE)
    return np.asarray(totals > max(min_mass_share * counts.sum(axis=1).mean(), 0))


def narrow_ranges(
    ranges: np.ndarray, edges: np.ndarray, counts: np.ndarray, min_mass_share: float
) -> tuple[np.ndarray, np.ndarray]:
    """Return the range of each feature's central mass, and whether that range is final.

    `counts` is in noise standard deviations. A feature keeps its range if much of its mass is
    spread over insignificant bins.
    """
    cumulative = np.cumsum(np.where(counts > SIGNIFICANCE, counts, 0), axis=1)
    totals = cumulative[:, -1:]
    first = np.argmax(cumulative >= TAIL_FRACTION * totals, axis=1)
    end = np.argmax(cumulative >= (1 - TAIL_FRACTION) * totals, axis=1) + 1
    narrowed = np.take_along_axis(edges, np.column_stack([first, end]), axis=1)
    is_located = find_located_features(counts, min_mass_share)
    is_resolved = (end - first >= MIN_RESOLVED_BINS) | ~is_located
    return np.where(is_located[:, None], narrowed, ranges), is_resolved


def find_initial_ranges(ranges: np.ndarray, edges: np.ndarray, counts: np.ndarray) -> np.ndarray:
    """Return the ranges from the logarithmic histogram. Any significant bin improves on `ranges`.

    Later histograms cannot widen a range. So if much of a feature's mass is spread over
    insignificant bins, as it is around zero, its range includes both signs.
    """
    narrowed, _ = narrow_ranges(ranges, edges, pool_sparse_counts(counts), 0)
    is_partial = find_located_features(counts, 0) & ~find_located_features(counts, MIN_MASS_SHARE)
    symmetric = np.abs(narrowed).max(axis=1, keepdims=True) * [-1, 1]
    return np.where(is_partial[:, None], symmetric, narrowed)


def create_embedding(ranges: np.ndarray, is_resolved: np.ndarray) -> Embedding:
    """Return an embedding whose compression is nearly linear within `ranges`.

    A feature that is constant in most frames gets the median width of the other features.
    """
    size = len(ranges)
    centers, widths = ranges.mean(axis=1), np.ptp(ranges, axis=1)
    is_varying = is_resolved & (
        widths > np.abs(centers) * np.finfo(np.float32).eps + _MAGNITUDES[1]
    )
    default_width = np.median(widths[is_varying]) if is_varying.any() else 1.0
    scales = np.where(is_varying, widths, np.maximum(widths, default_width))
    if size >= MIN_SHARED_SCALE_COUNT and np.mean(np.abs(centers) <= 2 * scales) > 0.5:
        scales = np.full(size, np.quantile(scales, 0.9))
    projection = create_initial_projection(size)
    return Embedding(
        centers=centers.astype(np.float32),
        scales=np.minimum(scales, _MAX_VALUE).astype(np.float32),
        projection=projection,
        offsets=np.zeros(projection.shape[1], np.float32),
        outlier_thresholds=OUTLIER_THRESHOLDS[: MAX_OUTLIER_COLUMNS // (2 * size) * 2],
        has_products=size <= MAX_PRODUCT_FEATURES,
    )


def compute_spread_rows(compressed: np.ndarray) -> np.ndarray:
    """Return signs and log magnitudes. Unlike that of bins, their noise is relative to a spread."""
    ratios = COMPRESSED_GAIN * np.abs(compressed) / _GEOMETRIC_MEANS[0]
    log_ratios = np.log(np.clip(ratios, 1 / _MAX_SPREAD_RATIO, _MAX_SPREAD_RATIO))
    return append_weight_column(np.column_stack([np.sign(compressed), log_ratios]))


def apply_spread_sum(embedding: Embedding, columns: list[int], total: np.ndarray) -> Embedding:
    """Fit the compression of `columns` to a Gaussian. `total` is in noise standard deviations."""
    signs, log_ratios = estimate_means(total).reshape(2, -1)
    shifts = np.interp(np.abs(signs), _MEAN_SIGNS, _SHIFTS)
    gains = np.exp(log_ratios) * _GEOMETRIC_MEANS[0] / np.interp(shifts, _SHIFTS, _GEOMETRIC_MEANS)
    centers, scales = np.array([embedding.centers, embedding.scales], np.float64)
    scales[columns] *= gains
    centers[columns] += np.sign(signs) * shifts * scales[columns] / COMPRESSED_GAIN
    centers, scales = np.clip([centers, scales], -_MAX_VALUE, _MAX_VALUE).astype(np.float32)
    return replace(embedding, centers=centers, scales=scales)
