"""Estimates each frame's distance from an example, from quantized frames alone.

The encoding is whitened, so its own distances are dominated by directions with little variance.
This restores the variance of the principal directions. See journal/defect-list.md.
"""

from typing import NamedTuple

import numpy as np
from numba import float32, int32, types

from fedlabel.learning.model.defect_search import Example
from fedlabel.learning.model.encoder import encode_features
from fedlabel.storage.pool.compiler import compile_kernel, declare_input
from fedlabel.storage.pool.container import allocate_aligned
from fedlabel.storage.pool.quantization import QuantizedFrames, count_quads
from fedlabel.storage.pool.score_bounds import decode_block, multiply_block
from fedlabel.storage.pool.simd import BLOCK_ROWS

_DIRECTION_COUNT = 31


class DistanceMetric(NamedTuple):
    """For a projected frame z, the products are `weights @ z - offsets`.

    The squared distance is the sum of their squares, except that the last one is not squared, plus
    `norm_weight * |z|^2`.
    """

    weights: np.ndarray
    offsets: np.ndarray
    norm_weight: np.float32


def compile_example(example: Example) -> DistanceMetric:
    """All directions but the principal ones share their mean variance."""
    encoded = encode_features(example.encoder, example.features[None])[0].astype(np.float64)
    point, inverse = encoded[:-1] / encoded[-1], np.linalg.pinv(example.encoder.projection)
    variances, vectors = np.linalg.eigh(inverse @ inverse.T)
    rest_count = max(1, len(point) - _DIRECTION_COUNT)
    rest_variance = variances[:rest_count].mean()
    gains = np.sqrt(np.maximum(0, variances[rest_count:] - rest_variance))
    directions = (vectors[:, rest_count:] * gains).T
    weights = np.zeros((len(directions) + 1, 4 * count_quads(len(point))), np.float32)
    weights[:, : len(point)] = np.vstack([directions, -2 * rest_variance * point])
    offsets = np.append(directions @ point, -rest_variance * point @ point)
    return DistanceMetric(weights, offsets.astype(np.float32), np.float32(rest_variance))


@compile_kernel(
    types.NamedTuple([float32[:, ::1], float32[::1], float32], DistanceMetric),
    declare_input(int32, 3),
    declare_input(float32, 3),
    float32[:, ::1],
    float32[:, ::1],
)
def _estimate_blocks(
    metric: DistanceMetric,
    codes: np.ndarray,
    factors: np.ndarray,
    scratch: np.ndarray,
    squares: np.ndarray,
) -> None:
    weights, offsets, norm_weight = metric
    scales, columns = scratch[0], scratch[1 : 1 + weights.shape[1]]
    products, last_row = scratch[1 + weights.shape[1] :], len(weights) - 1
    for block in range(len(codes)):
        totals = squares[block]
        decode_block(codes[block], columns, totals)
        multiply_block(weights, columns, products)
        for lane in range(BLOCK_ROWS):
            scale = scales[lane] = factors[block, 0, lane] / factors[block, 1, lane]
            linear_term = products[last_row, lane] * scale - offsets[last_row]
            totals[lane] = norm_weight * totals[lane] * scale * scale + linear_term
        for row in range(last_row):
            offset = offsets[row]
            for lane in range(BLOCK_ROWS):
                difference = products[row, lane] * scales[lane] - offset
                totals[lane] += difference * difference


def estimate_scores(
    metric: DistanceMetric, frames: QuantizedFrames, min_score: float
) -> tuple[np.ndarray, np.ndarray]:
    """Like `bound_scores`, but both columns hold one estimate of the negative distance."""
    if 4 * frames.codes.shape[1] != metric.weights.shape[1]:  # Kernels do not check bounds.
        raise ValueError(f"frames.codes has shape {frames.codes.shape}, unlike the example")
    scratch = allocate_aligned(4 * (1 + sum(metric.weights.shape)) * BLOCK_ROWS).view(np.float32)
    squares = np.empty((len(frames.codes), BLOCK_ROWS), np.float32)
    _estimate_blocks(metric, *frames, scratch.reshape(-1, BLOCK_ROWS), squares)
    rows = np.flatnonzero(squares <= min_score**2)
    scores = -np.sqrt(np.maximum(0, squares.ravel()[rows], dtype=np.float64))
    return rows, np.column_stack([scores, scores])
