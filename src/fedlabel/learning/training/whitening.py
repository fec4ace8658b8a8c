"""Refines an embedding from private moments, until the pool's covariance is the identity.

Rows are weighted down to a fixed norm, which bounds their privacy cost and makes the moments robust
to outliers. Each refinement starts from the previous one, so the clipping bias shrinks each time.
"""

import msgspec
import numpy as np

from fedlabel.learning.model.embedding import Embedding, compute_squared_norms

MIN_VARIANCE = 0.05
"""One refinement amplifies no direction by more than `MIN_VARIANCE ** -0.5`."""
RESTORED_EXPONENT = 0.1
"""Full whitening amplifies sensor noise, so each direction regains its variance to this power."""
_RADIANS_PER_LOG_NORM = 0.25


def _get_weight_scale(column_count: int) -> float:
    return float(np.sqrt(max(column_count / 8, 1)))


def append_weight_column(values: np.ndarray) -> np.ndarray:
    """Append a constant column and scale the rows to a norm of at most 1.

    The columns of `values` are expected to have a variance of about 1.
    """
    row_count, column_count = values.shape
    weight_scale = _get_weight_scale(column_count)
    rows = np.column_stack([values, np.full(row_count, weight_scale, values.dtype)])
    clip_norm = np.sqrt(column_count + np.sqrt(2 * column_count) + weight_scale**2)
    rows /= np.maximum(np.linalg.norm(rows, axis=1, keepdims=True), clip_norm)
    return rows


def compute_diagonal_rows(whitened: np.ndarray) -> np.ndarray:
    """Return the rows whose sum `standardize_embedding` takes."""
    clipped = np.clip(whitened, -4, 4)
    return append_weight_column(np.column_stack([clipped, (clipped**2 - 1) / 2]))


def compose_embedding(embedding: Embedding, means: np.ndarray, transform: np.ndarray) -> Embedding:
    return msgspec.structs.replace(
        embedding,
        projection=(embedding.projection @ transform).astype(np.float32),
        offsets=((embedding.offsets - means) @ transform).astype(np.float32),
    )


def estimate_means(total: np.ndarray) -> np.ndarray:
    """`total` is a sum of `append_weight_column` rows, in noise standard deviations."""
    weight = total[-1] / _get_weight_scale(len(total) - 1)
    return np.asarray(total[:-1] / max(weight, 4))


def standardize_embedding(embedding: Embedding, total: np.ndarray) -> Embedding:
    """Center and scale each output. `total` is in noise standard deviations."""
    weight = total[-1] / _get_weight_scale(len(total) - 1)
    if weight < 4:
        return embedding
    means, half_excess = estimate_means(total).reshape(2, -1)
    variances = np.maximum(2 * half_excess + 1 - means**2, max(MIN_VARIANCE, 4 / weight))
    return compose_embedding(embedding, means, np.diag(variances**-0.5))


def whiten_embedding(embedding: Embedding, total: np.ndarray) -> Embedding:
    """Decorrelate the outputs.

    `total` is the sum of the outer products of `append_weight_column` rows, in noise standard
    deviations.
    """
    size = embedding.direction_count
    weight_scale = _get_weight_scale(size)
    moments = total.reshape(size + 1, size + 1)
    weight = moments[-1, -1] / weight_scale**2
    if moments[-1, -1] < 4:
        return embedding
    moments = (moments + moments.T) / (2 * weight)
    means = moments[-1, :-1] / weight_scale
    noise_power = size / (2 * (weight * weight_scale) ** 2)
    means *= 1 - noise_power / max(means @ means, noise_power)  # James-Stein shrinkage.
    eigenvalues, eigenvectors = np.linalg.eigh(moments[:-1, :-1] - np.outer(means, means))
    # The noise is a Wigner matrix with this spectral radius. Within it, an eigenvalue cannot be
    # distinguished from the median, so it is replaced by the median.
    noise_radius = np.sqrt(2 * size) / weight
    median = np.median(eigenvalues)
    deviations = eigenvalues - median
    signal = np.sign(deviations) * np.sqrt(np.maximum(deviations**2 - noise_radius**2, 0))
    variances = np.maximum(median + signal, max(MIN_VARIANCE, min(noise_radius / 2, 1)))
    return compose_embedding(embedding, means, (eigenvectors * variances**-0.5) @ eigenvectors.T)


def restore_variance(embedding: Embedding) -> Embedding:
    """Undo part of the whitening, and scale the outputs to a mean squared norm of 1."""
    projection = embedding.projection.astype(np.float64)
    _, gains, directions = np.linalg.svd(projection, full_matrices=False)
    scales = gains ** (-2 * RESTORED_EXPONENT)
    transform = (directions.T * (scales / np.linalg.norm(scales))) @ directions
    return compose_embedding(embedding, np.zeros(len(scales)), transform)


def compute_norm_rows(whitened: np.ndarray) -> np.ndarray:
    """Encode each log norm as an angle, so that the mean needs no separate count."""
    angles = _RADIANS_PER_LOG_NORM * np.log(np.clip(compute_squared_norms(whitened), 1e-5, 1e5))
    return np.hstack([np.sin(angles), np.cos(angles)])


def rescale_embedding(embedding: Embedding, total: np.ndarray, norm: float) -> Embedding:
    """Set the geometric mean `norm`. This works on pools too small for any other refinement."""
    if np.linalg.norm(total) < 4:
        return embedding
    gain = norm * np.exp(-np.arctan2(*total) / _RADIANS_PER_LOG_NORM / 2)
    size = embedding.direction_count
    return compose_embedding(embedding, np.zeros(size), gain * np.eye(size))
