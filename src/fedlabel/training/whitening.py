"""Refines an encoder from private moments, so that its output has identity covariance.

Rows are weighted down to a fixed norm, which bounds their privacy cost and makes the moments robust
to outliers. Each refinement starts from the previous one, so the clipping bias shrinks each time.
"""

from typing import TypeVar

import msgspec
import numpy as np

from fedlabel.model.encoder import Encoder

EncoderT = TypeVar("EncoderT", bound=Encoder)

MIN_VARIANCE = 0.05
"""One refinement amplifies no direction by more than `MIN_VARIANCE ** -0.5`."""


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
    """Return the rows whose sum `standardize_encoder` takes."""
    clipped = np.clip(whitened, -4, 4)
    return append_weight_column(np.column_stack([clipped, (clipped**2 - 1) / 2]))


def _compose_encoder(encoder: EncoderT, means: np.ndarray, transform: np.ndarray) -> EncoderT:
    return msgspec.structs.replace(
        encoder,
        projection=(encoder.projection @ transform).astype(np.float32),
        offsets=((encoder.offsets - means) @ transform).astype(np.float32),
    )


def standardize_encoder(encoder: EncoderT, total: np.ndarray) -> EncoderT:
    """Center and scale each output. `total` is in noise standard deviations."""
    weight = total[-1] / _get_weight_scale(len(total) - 1)
    if weight < 4:
        return encoder
    means, half_excess = total[:-1].reshape(2, -1) / weight
    variances = np.maximum(2 * half_excess + 1 - means**2, max(MIN_VARIANCE, 4 / weight))
    return _compose_encoder(encoder, means, np.diag(variances**-0.5))


def whiten_encoder(encoder: EncoderT, total: np.ndarray) -> EncoderT:
    """Decorrelate the outputs.

    `total` is the sum of the outer products of `append_weight_column` rows, in noise standard
    deviations.
    """
    size = encoder.output_count
    weight_scale = _get_weight_scale(size)
    moments = total.reshape(size + 1, size + 1)
    weight = moments[-1, -1] / weight_scale**2
    if weight < 2:
        return encoder
    moments = (moments + moments.T) / (2 * weight)
    means = moments[-1, :-1] / weight_scale
    eigenvalues, eigenvectors = np.linalg.eigh(moments[:-1, :-1] - np.outer(means, means))
    # The noise is a Wigner matrix with this spectral radius. Within it, an eigenvalue cannot be
    # distinguished from the median, so it is replaced by the median.
    noise_radius = np.sqrt(2 * size) / weight
    median = np.median(eigenvalues)
    deviations = eigenvalues - median
    signal = np.sign(deviations) * np.sqrt(np.maximum(deviations**2 - noise_radius**2, 0))
    variances = np.maximum(median + signal, max(MIN_VARIANCE, min(noise_radius / 2, 1)))
    return _compose_encoder(encoder, means, (eigenvectors * variances**-0.5) @ eigenvectors.T)
