"""Learns in which part of the pool's spectrum defects lie, and spends the labels' budget there.

Whitening gives sensor noise as much of a label's norm as it gives the useful directions. Whether
the low-variance directions are such noise depends on the data, so the signal power by variance is
estimated from the opened gradients. Gradients are multiplied by the resulting matrix before the
noise is added, and again after it: pre-emphasis, then a Wiener filter.
"""

import msgspec
import numpy as np

from fedlabel.learning.model.embedding import Embedding
from fedlabel.learning.training import whitening

DECAY = 0.98
"""In each epoch, so that later classes can change the result."""
SMOOTHING = 0.7
"""In standard deviations of the log variances, so about four parts of the spectrum can differ."""
POWER_FLOOR = 0.075
"""Relative to the pool's variance. It keeps every direction learnable."""
_SAMPLING_POWER = 1.3
"""The squared norm that one label's own variation adds to a sum."""


class Preconditioner(msgspec.Struct, frozen=True):
    matrix: np.ndarray
    """Symmetric float32, with one row for each direction column of the embedding."""
    powers: np.ndarray
    """The smoothed signal power in each principal direction, by increasing pool variance."""


def create_preconditioner(embedding: Embedding) -> Preconditioner:
    matrix = np.eye(embedding.direction_count, dtype=np.float32)
    return Preconditioner(matrix, np.zeros(embedding.direction_count))


def apply_preconditioner(matrix: np.ndarray, vectors: np.ndarray) -> np.ndarray:
    """Multiply the direction part of each column of `vectors` by `matrix`."""
    return np.vstack([matrix @ vectors[: len(matrix)], vectors[len(matrix) :]])


def update_preconditioner(
    preconditioner: Preconditioner,
    embedding: Embedding,
    gradients: np.ndarray,
    masses: np.ndarray,
    weights: np.ndarray,
) -> Preconditioner:
    """Add the weighted power of each column of `gradients`, which sums `masses` labels."""
    size = embedding.direction_count
    _, gains, directions = np.linalg.svd(embedding.projection.astype(np.float64), False)
    log_variances = -2 * np.log(gains) / (1 - 2 * whitening.RESTORED_EXPONENT)
    variances = np.exp(2 * whitening.RESTORED_EXPONENT * log_variances)
    variances /= variances.sum()
    scales = np.sum(directions @ preconditioner.matrix * directions, axis=1)
    observed = ((directions @ gradients[:size]) ** 2 - 1) @ weights / scales**2
    signal = observed - _SAMPLING_POWER * variances * (masses @ weights)
    # Smoothing also removes the dependence on the basis chosen among directions of equal variance.
    positions = log_variances / (SMOOTHING * (log_variances.std() + 0.1))
    kernel = np.exp(-(np.subtract.outer(positions, positions) ** 2) / 2)
    powers = DECAY * preconditioner.powers + kernel @ signal / (kernel @ variances)
    squares = np.maximum(powers, 0) + POWER_FLOOR
    matrix = (directions.T * np.sqrt(squares / (squares @ variances))) @ directions
    return Preconditioner(matrix.astype(np.float32), powers)
