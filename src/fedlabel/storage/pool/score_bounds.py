"""Bounds a linear classifier's log odds of any defect, from quantized frames alone.

Quantization leaves an error that is orthogonal to the encoded vector, whose norm follows from its
last column. So the error's norm is known, and the Cauchy-Schwarz inequality bounds each logit.
See journal/defect-list.md.
"""

from typing import NamedTuple

import numpy as np
from numba import float32, int32, types

from fedlabel.learning.model.classifier import Classifier
from fedlabel.learning.model.embedding import DIRECTION_GAIN, NORM_OFFSET
from fedlabel.learning.model.encoder import MAX_PROJECTED_COUNT
from fedlabel.storage.pool import simd
from fedlabel.storage.pool.compiler import compile_kernel, declare_input, inline_function
from fedlabel.storage.pool.container import allocate_aligned
from fedlabel.storage.pool.quantization import QuantizedFrames, count_quads
from fedlabel.storage.pool.simd import BLOCK_ROWS, LANE_COUNT

_SQUARED_ERROR_MARGIN = np.float32(4e-6)
"""Covers the float32 rounding of a difference of two squared norms near 1."""
_ERROR_MARGIN = np.float32(1e-3)
"""Covers the rounding by which the encoding kernel and the classifier's embedding differ."""


class LinearClassifier(NamedTuple):
    """A logit is `encoded[:-1] @ weights[component] + biases - square_weights * encoded[-1]^2`."""

    weights: np.ndarray
    biases: np.ndarray
    square_weights: np.ndarray
    norms: np.ndarray
    """The most by which a logit changes with each unit of error in the encoded frame."""


def compile_classifier(classifier: Classifier) -> LinearClassifier | None:
    """Return `None` unless the logits are linear in the columns that workers store."""
    embedding = classifier.embedding
    size = embedding.direction_count
    if embedding.is_expanded or classifier.kernel_term or size > MAX_PROJECTED_COUNT:
        return None
    weights = np.zeros((len(classifier.biases), 4 * count_quads(size)), np.float32)
    weights[:, :size] = DIRECTION_GAIN * classifier.weights[:size].T
    square_weights = classifier.weights[size].astype(np.float32)
    biases = (classifier.biases + NORM_OFFSET * square_weights).astype(np.float32)
    norms = np.linalg.norm(weights, axis=1) + np.abs(square_weights) / 10
    return LinearClassifier(weights, biases, square_weights, norms)


@inline_function
def decode_block(codes: np.ndarray, columns: np.ndarray, squared_norms: np.ndarray) -> None:
    for quad in range(len(codes)):
        for byte in range(4):
            for lane in range(BLOCK_ROWS):
                code = np.int32(np.int32(codes[quad, lane] >> 8 * byte) & 0xFF) - np.int32(128)
                columns[4 * quad + byte, lane] = np.float32(np.int32(code))
    for lane in range(0, BLOCK_ROWS, LANE_COUNT):
        total = simd.broadcast_scalar(np.float32(0))
        for column in range(len(columns)):
            values = simd.load_vector(columns, column * BLOCK_ROWS + lane)
            total = simd.multiply_add(values, values, total)
        simd.store_vector(squared_norms, lane, total)


@inline_function
def multiply_block(weights: np.ndarray, columns: np.ndarray, products: np.ndarray) -> None:
    for component in range(len(weights)):
        for lane in range(0, BLOCK_ROWS, LANE_COUNT):
            total = simd.broadcast_scalar(np.float32(0))
            for column in range(len(columns)):
                weight = simd.broadcast_element(weights, component * len(columns) + column)
                values = simd.load_vector(columns, column * BLOCK_ROWS + lane)
                total = simd.multiply_add(values, weight, total)
            simd.store_vector(products, component * BLOCK_ROWS + lane, total)


@inline_function
def _sum_logits(logits: np.ndarray, norms: np.ndarray, lane: int, error: np.float32) -> float:
    """Return the logarithm of the sum of exponentials, after a shift by `error * norms`."""
    maximum, total = np.float32(-np.inf), np.float32(0)
    for component in range(len(norms)):
        maximum = max(maximum, logits[component, lane] + error * norms[component])
    for component in range(len(norms)):
        total += np.exp(logits[component, lane] + error * norms[component] - maximum)
    return float(maximum + np.log(total))


@compile_kernel(
    types.NamedTuple([float32[:, ::1], *[float32[::1]] * 3], LinearClassifier),
    declare_input(int32, 3),
    declare_input(float32, 3),
    types.float64,
    float32[:, ::1],
)
def _bound_blocks(
    classifier: LinearClassifier,
    codes: np.ndarray,
    factors: np.ndarray,
    min_score: float,
    scratch: np.ndarray,
) -> tuple[np.ndarray, np.ndarray]:
    weights, biases, square_weights, norms = classifier
    errors, maxima, columns = scratch[0], scratch[1], scratch[2 : 2 + weights.shape[1]]
    logits = scratch[2 + weights.shape[1] :]
    rows, count = np.empty(len(codes) * BLOCK_ROWS, np.int64), 0
    bounds, min_logit = np.empty((len(rows), 2)), min_score - np.log(len(biases))
    for block in range(len(codes)):
        decode_block(codes[block], columns, errors)
        multiply_block(weights, columns, logits)
        for lane in range(BLOCK_ROWS):
            scale, last = factors[block, 0, lane], factors[block, 1, lane]
            excess = scale * scale * errors[lane] + last * last - np.float32(1)
            errors[lane] = np.sqrt(abs(excess) + _SQUARED_ERROR_MARGIN) + _ERROR_MARGIN
            maxima[lane] = -np.inf
        for component in range(len(biases)):
            bias, square_weight, norm = (
                biases[component],
                square_weights[component],
                norms[component],
            )
            for lane in range(BLOCK_ROWS):
                scale, last = factors[block, 0, lane], factors[block, 1, lane]
                logit = logits[component, lane] * scale + bias - square_weight * last * last
                logits[component, lane] = logit
                maxima[lane] = max(maxima[lane], logit + errors[lane] * norm)
        for lane in range(BLOCK_ROWS):
            if maxima[lane] >= min_logit:
                upper = _sum_logits(logits, norms, lane, errors[lane])
                if upper >= min_score:
                    rows[count], bounds[count, 1] = block * BLOCK_ROWS + lane, upper
                    bounds[count, 0] = _sum_logits(logits, norms, lane, -errors[lane])
                    count += 1
    return rows[:count], bounds[:count]


def bound_scores(
    classifier: LinearClassifier, frames: QuantizedFrames, min_score: float
) -> tuple[np.ndarray, np.ndarray]:
    """Return the rows that may reach `min_score`, padding included, and their `[lower, upper]`."""
    if 4 * frames.codes.shape[1] != classifier.weights.shape[1]:  # Kernels do not check bounds.
        raise ValueError(f"frames.codes has shape {frames.codes.shape}, unlike the classifier")
    scratch = allocate_aligned(4 * (2 + sum(classifier.weights.shape)) * BLOCK_ROWS)
    return _bound_blocks(
        classifier, *frames, min_score, scratch.view(np.float32).reshape(-1, BLOCK_ROWS)
    )
