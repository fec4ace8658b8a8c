"""Merges the embeddings of two fits that read different populations, such as different sites.

A unit pays for only one fit, so a refit cannot read the earlier units. It uses synthetic frames of
the earlier embedding instead. That is post-processing, and costs no privacy.
"""

import math

import numpy as np
from msgspec.structs import replace

from fedlabel.learning.model.embedding import Embedding, compress_features, whiten_compressed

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


def is_merge_needed(old: Embedding, new: Embedding, is_old_precise: bool) -> bool:
    """Return whether `old` located its population, and `new` has another center or spread."""
    # Earlier releases installed fits of an empty pool, whose centers are all zero.
    if not old.centers.any():
        return False
    ratios = _compute_scale_ratios(old, new)
    has_offset = _compute_center_distance(new, old) > MIN_CENTER_DISTANCE
    if is_old_precise:
        has_gain = not 1 / MIN_SPREAD_RATIO < np.median(ratios) < MIN_SPREAD_RATIO
        # Whitening amplifies a direction in which only the earlier frames vary.
        rows = _whiten_frames(new, _draw_frames(old, np.random.RandomState(0)))
        return has_offset or has_gain or bool(np.sum(rows**2) > MAX_SQUARED_NORM * len(rows))
    return bool(
        has_offset
        and ratios.max() < MAX_SCALE_RATIO
        and _compute_center_distance(old, new) > MIN_IMPRECISE_DISTANCE
    )


def merge_embeddings(old: Embedding, new: Embedding) -> Embedding:
    """Return an embedding that whitens an equal mixture of the populations of `old` and `new`."""
    shifts, widths = _compute_center_shifts(old, new), np.maximum(old.scales, new.scales)
    # Such a feature keeps the compression of `old`, which maps the new frames to about one value.
    is_distant = shifts / MAX_SHIFT_RATIO > old.scales
    centers = np.where(is_distant, old.centers, old.centers / 2 + new.centers / 2)
    scales = np.minimum(widths + shifts, np.finfo(np.float32).max).astype(np.float32)
    scales = np.where(is_distant, old.scales, scales)
    projection = new.projection * np.where(is_distant, 1, scales / widths)[:, None]
    merged = replace(new, centers=centers, scales=scales, projection=projection)
    rng, parts = np.random.RandomState(0), []
    # A much wider new population would map all earlier frames to about one point.
    new_spread = min(MIN_SPREAD_RATIO * float(np.median(_compute_scale_ratios(old, new))), 1)
    for embedding, spread in ((old, 1), (new, new_spread)):
        parts.append(_whiten_frames(merged, _draw_frames(embedding, rng, spread)))
    rows = np.vstack(parts)
    variances, axes = np.linalg.eigh(np.atleast_2d(np.cov(rows.T)))
    transform = (axes / np.sqrt(np.maximum(variances, 1e-9) * new.direction_count)) @ axes.T
    return replace(
        merged,
        projection=(projection @ transform).astype(np.float32),
        offsets=((new.offsets - rows.mean(axis=0)) @ transform).astype(np.float32),
    )
