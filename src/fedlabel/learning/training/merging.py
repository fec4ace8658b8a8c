"""Merges the embeddings of two fits that read different populations, such as different sites.

A unit pays for only one fit, so a refit cannot read the earlier units. It uses synthetic frames of
the earlier embedding instead. That is post-processing, and costs no privacy.
"""

import math

import numpy as np
from msgspec.structs import replace

from fedlabel.learning.model.embedding import (
    Embedding,
    compress_features,
    normalize_rows,
    whiten_compressed,
)
from fedlabel.learning.training.whitening import MIN_VARIANCE, compose_embedding

MIN_CENTER_DISTANCE = 0.5
"""In whitened coordinates, where a typical frame has a norm of 1."""
MIN_IMPRECISE_DISTANCE = 1.5
"""Even an imprecise fit gives its frames a norm of 1, so their center cannot be this distant."""
MIN_SPREAD_RATIO = 2.5
"""The median feature's scales differ by less between precise fits of one population."""
MAX_SQUARED_NORM = 4
"""Of the earlier frames in the new whitened coordinates, on average. It is 1 for one population."""
MAX_SCALE_RATIO = 32
"""If a scale of an imprecise fit is this much larger, its range was unresolved."""
MAX_SHIFT_RATIO = 1e4
"""Of a center's shift to its scale. Beyond it, float32 cannot resolve both populations."""
MAX_NORM_RATIO = 2
"""Even an imprecise fit gives the frames of its own population a norm within this factor of 1."""
MIN_SEPARATION_STDS = 6
"""A population this far from the center of a compression lies on one logarithmic branch of it."""
MAX_BALANCED_RATIO = 1e7
"""Of two spreads. `invert_compression` would clip the wider population beyond it."""
MAX_LINEAR_STD = 0.75
"""Of a compressed feature. Only a mixture with a population on a logarithmic branch exceeds it."""
MIN_MODE_SHIFT_STDS = 0.5
"""A second mode moves the mean along the axis that it widens. A larger spread alone does not."""
MIN_MODE_COSINES = (0.5, 0.75)
"""Of a component with the axes of a second mode, for an unmerged and for a merged fit. Without
those axes it keeps 87% or 66% of its separation. A merge may cost more, as it serves both modes."""
MIN_FEATURE_COSINE = 0.95
"""An axis with this cosine to a row of the projection is that of one feature."""


def invert_whitening(embedding: Embedding, whitened: np.ndarray) -> np.ndarray:
    """Return the compressed features of least norm that `embedding` maps to `whitened`."""
    inverse = np.linalg.pinv(embedding.projection.astype(np.float64))
    return np.asarray((whitened - embedding.offsets) @ inverse)


def invert_compression(embedding: Embedding, compressed: np.ndarray) -> np.ndarray:
    return np.asarray(np.sinh(np.clip(compressed, -20, 20)) * embedding.scales + embedding.centers)


def _create_frames(embedding: Embedding, whitened: np.ndarray) -> np.ndarray:
    return invert_compression(embedding, invert_whitening(embedding, whitened))


def _draw_frames(embedding: Embedding, rng: np.random.RandomState, spread: float = 1) -> np.ndarray:
    """Unlike `default_rng`, `RandomState` gives every NumPy version the same values."""
    size = embedding.direction_count
    return _create_frames(
        embedding, rng.normal(0, spread, (4000 + 32 * size, size)) / math.sqrt(size)
    )


def _whiten_frames(embedding: Embedding, raw: np.ndarray) -> np.ndarray:
    return whiten_compressed(embedding, compress_features(embedding, raw)).astype(np.float64)


def _compute_center_shifts(old: Embedding, new: Embedding) -> np.ndarray:
    return np.asarray(np.abs(old.centers.astype(np.float64) - new.centers))


def _compute_scale_ratios(old: Embedding, new: Embedding) -> np.ndarray:
    return np.asarray(old.scales.astype(np.float64) / new.scales)


def compute_center_frame(embedding: Embedding) -> np.ndarray:
    """Return the raw features, as one row, that `embedding` maps to the origin."""
    return _create_frames(embedding, np.zeros((1, embedding.direction_count)))


def _compute_center_distance(reference: Embedding, other: Embedding) -> float:
    """Return the norm of the center of `other`, in the whitened coordinates of `reference`."""
    return float(np.linalg.norm(_whiten_frames(reference, compute_center_frame(other))))


def _is_fitted(embedding: Embedding) -> bool:
    """All centers are zero in the placeholder, and in earlier releases' fits of an empty pool."""
    return bool(embedding.centers.any())


def is_merge_needed(old: Embedding, new: Embedding, is_old_precise: bool) -> bool:
    """Return whether `old` located its population, and `new` has another center or spread."""
    if not _is_fitted(old):
        return False
    ratios = _compute_scale_ratios(old, new)
    has_offset = _compute_center_distance(new, old) > MIN_CENTER_DISTANCE
    if is_old_precise:
        has_gain = not 1 / MIN_SPREAD_RATIO < np.median(ratios) < MIN_SPREAD_RATIO
        # Whitening amplifies a direction in which only the earlier frames vary.
        rows = _whiten_frames(new, _draw_frames(old, np.random.RandomState(0)))
        return has_offset or has_gain or bool(np.sum(rows**2) > MAX_SQUARED_NORM * len(rows))
    rows = _whiten_frames(old, _draw_frames(new, np.random.RandomState(0)))
    norm = np.median(np.linalg.norm(rows, axis=1))
    if norm < 1 / MAX_NORM_RATIO:
        return bool(ratios.max() < MAX_SCALE_RATIO * np.median(ratios))
    has_offset &= _compute_center_distance(old, new) > MIN_IMPRECISE_DISTANCE
    is_resolved = (ratios < MAX_SCALE_RATIO) | _find_separated_features(old, new)
    return bool((has_offset or norm > MAX_NORM_RATIO) and is_resolved.all())


def _find_separated_features(old: Embedding, new: Embedding) -> np.ndarray:
    old_frames, new_frames = (_draw_frames(item, np.random.RandomState(0)) for item in (old, new))
    shifts = np.abs(old_frames.mean(axis=0) - new_frames.mean(axis=0))
    stds = np.maximum(old_frames.std(axis=0), new_frames.std(axis=0))
    return np.asarray(shifts > MIN_SEPARATION_STDS * stds)


def _compute_sensitivities(embedding: Embedding, frame: np.ndarray) -> np.ndarray:
    """Return the norm of the derivative of the whitened `frame` by each raw feature."""
    norms = np.linalg.norm(embedding.projection.astype(np.float64), axis=1)
    return np.asarray(norms / np.hypot(frame - embedding.centers, embedding.scales))


def compute_spread_ratio(reference: Embedding, other: Embedding) -> float:
    """Return the spread of the population of `other` in `reference`, relative to its own."""
    (center,) = compute_center_frame(other)
    ratios = _compute_sensitivities(reference, center) / _compute_sensitivities(other, center)
    return float(np.median(ratios))


def is_direction_lost(old: Embedding, merged: Embedding, weights: np.ndarray) -> bool:
    """Return whether `merged` contracts the direction of a column of `weights`, which is in `old`.

    Whitening a mixture contracts the line between its populations.
    """
    size = old.direction_count
    steps = normalize_rows(weights[:size].T.astype(np.float64)) / math.sqrt(size)
    ends, starts = (_whiten_frames(merged, _create_frames(old, rows)) for rows in (steps, -steps))
    lengths = np.linalg.norm(ends - starts, axis=1)
    return bool(np.any(MIN_SPREAD_RATIO * lengths < 2 * np.linalg.norm(steps, axis=1)))


def exclude_second_mode(
    old: Embedding, new: Embedding, weights: np.ndarray, is_merged: bool
) -> Embedding:
    """Return an embedding that whitens like `new`, but like `old` along the axes of a second mode.

    A feature that is stuck in a part of the units forms such a mode, and `new` contracts its axis.
    Return `new` itself unless a column of `weights`, which is in `old`, depends on those axes.
    """
    size = old.direction_count
    rows = math.sqrt(size) * _whiten_frames(old, _draw_frames(new, np.random.RandomState(0)))
    second_moments, axes = np.linalg.eigh(rows.T @ rows / len(rows))
    (means,) = _whiten_frames(old, compute_center_frame(new)) @ axes
    is_shifted = math.sqrt(size) * np.abs(means) > MIN_MODE_SHIFT_STDS
    is_excluded = is_shifted & (second_moments > MIN_SPREAD_RATIO**2)
    directions = normalize_rows(weights[:size].T.astype(np.float64))
    cosines = np.linalg.norm(directions @ axes[:, is_excluded], axis=1)
    if not _is_fitted(old) or not np.any(cosines > MIN_MODE_COSINES[is_merged]):
        return new
    # A merge serves an offset of several features, such as a change of units, better than `old`.
    feature_cosines = np.abs(normalize_rows(old.projection) @ axes[:, -1])
    if is_merged and feature_cosines.max() < MIN_FEATURE_COSINE:
        return new
    # Synthetic frames have no variance outside the subspace of `new`, unlike real ones.
    min_variance = 1 if size < old.feature_count else MIN_VARIANCE
    variances = np.where(is_excluded, 1, np.maximum(np.var(rows @ axes, axis=0), min_variance))
    transform = (axes / np.sqrt(variances)) @ axes.T
    return compose_embedding(old, axes @ (means * ~is_excluded), transform)


def _find_nonlinear_features(embedding: Embedding) -> np.ndarray:
    compressed = compress_features(embedding, _draw_frames(embedding, np.random.RandomState(0)))
    return np.asarray(compressed.std(axis=0) > MAX_LINEAR_STD)


def _merge_compressions(old: Embedding, new: Embedding) -> Embedding:
    """Return `new` with centers and scales that suit both populations. It is not yet whitened."""
    shifts, widths = _compute_center_shifts(old, new), np.maximum(old.scales, new.scales)
    (old_center,), (new_center,) = compute_center_frame(old), compute_center_frame(new)
    gains = _compute_sensitivities(old, old_center) / _compute_sensitivities(new, new_center)
    ratios = np.maximum(gains, 1 / gains)
    # Synthetic frames describe such a mixture only in the compression in which it was fitted.
    is_nonlinear = _find_nonlinear_features(old)
    # The narrower population takes the linear part of `asinh`, and the wider one the point of a
    # logarithmic branch whose slope is smaller by `ratios`. Both then have the same spread.
    is_balanced = (ratios > MIN_SPREAD_RATIO) & (ratios < MAX_BALANCED_RATIO) & ~is_nonlinear
    is_balanced &= _find_separated_features(old, new) & (shifts / MAX_SHIFT_RATIO < widths)
    # A distant feature keeps the compression of `old`, which maps new frames to about one value.
    conditions = [is_balanced, is_nonlinear | (shifts / MAX_SHIFT_RATIO > old.scales)]
    narrow_center = np.where(gains < 1, new_center, old_center)
    centers = np.select(conditions, [narrow_center, old.centers], old.centers / 2 + new.centers / 2)
    balanced_scales = np.abs(old_center - new_center) / ratios
    scales = np.select(conditions, [balanced_scales, old.scales], widths + shifts)
    scales = np.minimum(scales, np.finfo(np.float32).max).astype(np.float32)
    merged = replace(new, centers=centers.astype(np.float32), scales=scales)
    slopes = _compute_sensitivities(merged, new_center) / _compute_sensitivities(new, new_center)
    row_gains = np.select(conditions, [1 / slopes, 1], scales / widths)
    return replace(merged, projection=new.projection * row_gains[:, None])


def merge_embeddings(old: Embedding, new: Embedding) -> Embedding:
    """Return an embedding that whitens an equal mixture of the populations of `old` and `new`."""
    merged, rng, parts = _merge_compressions(old, new), np.random.RandomState(0), []
    # A much wider new population would map all earlier frames to about one point.
    ratio = compute_spread_ratio(merged, old) / compute_spread_ratio(merged, new)
    new_spread = min(MIN_SPREAD_RATIO * ratio, 1)
    for embedding, spread in ((old, 1), (new, new_spread)):
        parts.append(_whiten_frames(merged, _draw_frames(embedding, rng, spread)))
    rows = np.vstack(parts)
    variances, axes = np.linalg.eigh(np.atleast_2d(np.cov(rows.T)))
    transform = (axes / np.sqrt(np.maximum(variances, 1e-9) * new.direction_count)) @ axes.T
    return replace(
        merged,
        projection=(merged.projection @ transform).astype(np.float32),
        offsets=((new.offsets - rows.mean(axis=0)) @ transform).astype(np.float32),
    )
