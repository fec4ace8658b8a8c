"""8-bit quantization of encoded frames and scorer weights.

A frame's codes depend only on that frame and the published encoder. Each vector has its own scale,
so nothing is clipped.

Features are grouped into *quads* of 4 and *spans* of 16 quads. A *half* of a span is the first two,
or the last two, features of each of its quads. The scale keeps the Euclidean norm of every half at
most 181. By the Cauchy-Schwarz inequality the dot product of two halves then fits int16
(181^2 < 2^15), which lets CPUs without VNNI accumulate in 16-bit lanes with exact results.
"""

from typing import NamedTuple

import numpy as np
from numba import float32, int8, int64

from fedlabel.model.encoder import Encoder, encode_features
from fedlabel.pool.compiler import compile_kernel, declare_input
from fedlabel.pool.simd import BLOCK_ROWS, TILE_OUTPUTS, create_accumulators

QUANTIZATION_VERSION = 2
SPAN_QUADS = 16
EXACT_COLUMNS = 2
"""The last encoded columns stay float32, because scorers rank frames by them alone."""

_CHUNK_ROWS = 512
_MAX_HALF_NORM = 178.0
"""Before rounding, which adds at most sqrt(32) / 2."""
_MAX_CODE = 127
_CODE_OFFSET = 128
_MAX_WEIGHT = 64
"""AVX2 saturates the sum of two products: 2 * 255 * 64 < 2^15."""
_MIN_SCALE = 1e-30


class QuantizedFrames(NamedTuple):
    """Encoded frames, padded to whole blocks."""

    codes: np.ndarray
    """int32 `[block, quad, BLOCK_ROWS]`. Each element is 4 bytes of code + 128."""
    factors: np.ndarray
    """float32 `[block, 1 + EXACT_COLUMNS, BLOCK_ROWS]`: the scale and the exact columns."""


class QuantizedWeights(NamedTuple):
    """An affine map, padded to whole tiles of outputs."""

    codes: np.ndarray
    """int32 `[tile, row, TILE_OUTPUTS]`. Each span has a row of initial sums that cancel the
    frames' code offset, and then a row of 4 signed bytes for each quad."""
    factors: np.ndarray
    """float32 `[output, 1 + EXACT_COLUMNS]`."""
    biases: np.ndarray


@compile_kernel(declare_input(float32, 3), int64, int8[:, :, ::1], float32[:])
def _round_vectors(quads: np.ndarray, max_code: int, codes: np.ndarray, scales: np.ndarray) -> None:
    for row in range(len(quads)):
        max_square = max_half = 0.0
        for start in range(0, quads.shape[1], SPAN_QUADS):
            span, low, high = quads[row, start : start + SPAN_QUADS], 0.0, 0.0
            for quad in range(len(span)):
                first, second = np.float64(span[quad, 0]) ** 2, np.float64(span[quad, 1]) ** 2
                third, fourth = np.float64(span[quad, 2]) ** 2, np.float64(span[quad, 3]) ** 2
                max_square = max(max_square, max(max(first, second), max(third, fourth)))
                low += first + second
                high += third + fourth
            max_half = max(max_half, low, high)
        scales[row] = max(
            np.sqrt(max_square) / max_code, np.sqrt(max_half) / _MAX_HALF_NORM, _MIN_SCALE
        )
        values, row_codes, scale = quads[row].ravel(), codes[row].ravel(), scales[row]
        for index in range(len(values)):
            row_codes[index] = np.int32(np.rint(values[index] / scale))


def _quantize_vectors(
    vectors: np.ndarray, max_code: int, group_size: int
) -> tuple[np.ndarray, np.ndarray]:
    """Return int32 codes `[group, quad, group_size]` and the factors of each padded vector."""
    row_count, column_count = vectors.shape
    code_count = max(0, column_count - EXACT_COLUMNS)
    shape = row_count + -row_count % group_size, max(1, -(-code_count // 4)), 4
    quads, codes = np.zeros(shape, np.float32), np.empty(shape, np.int8)
    quads.reshape(-1, 4 * shape[1])[:row_count, :code_count] = vectors[:, :code_count]
    factors = np.zeros((shape[0], 1 + EXACT_COLUMNS), np.float32)
    factors[:row_count, 1 : 1 + column_count - code_count] = vectors[:, code_count:]
    _round_vectors(quads, max_code, codes, factors[:, 0])
    return codes.view(np.int32).reshape(-1, group_size, shape[1]).transpose(0, 2, 1).copy(), factors


def _quantize_chunk(encoder: Encoder, features: np.ndarray) -> QuantizedFrames:
    # Every chunk has the same shape, because BLAS rounds differently for other shapes.
    chunk = np.zeros((_CHUNK_ROWS, features.shape[1]), np.float32)
    chunk[: len(features)] = features
    encoded = encode_features(encoder, chunk)[: len(features)]
    codes, factors = _quantize_vectors(encoded, _MAX_CODE, BLOCK_ROWS)
    return QuantizedFrames(
        (codes.view(np.uint8) + _CODE_OFFSET).view(np.int32),
        factors.reshape(-1, BLOCK_ROWS, factors.shape[1]).transpose(0, 2, 1).copy(),
    )


def quantize_frames(encoder: Encoder, features: np.ndarray) -> QuantizedFrames:
    block_count = -(-len(features) // BLOCK_ROWS)
    first = _quantize_chunk(encoder, features[:_CHUNK_ROWS])
    codes, factors = (np.empty((block_count, *array.shape[1:]), array.dtype) for array in first)
    for start in range(0, len(features), _CHUNK_ROWS):
        blocks = slice(start // BLOCK_ROWS, (start + _CHUNK_ROWS) // BLOCK_ROWS)
        rows = features[start : start + _CHUNK_ROWS]
        codes[blocks], factors[blocks] = _quantize_chunk(encoder, rows) if start else first
    return QuantizedFrames(codes, factors)


def quantize_weights(weights: np.ndarray, biases: np.ndarray) -> QuantizedWeights:
    """Quantize the map `encoded @ weights + biases`."""
    codes, factors = _quantize_vectors(weights.T, _MAX_WEIGHT, TILE_OUTPUTS)
    pair_sums = codes.view(np.int8).reshape(*codes.shape, 2, 2).sum(axis=-1)
    span_starts = np.arange(0, codes.shape[1], SPAN_QUADS)
    half_sums = np.add.reduceat(pair_sums, span_starts, axis=1)
    codes = np.insert(codes, span_starts, create_accumulators(-_CODE_OFFSET * half_sums), axis=1)
    padded_biases = np.zeros(len(factors), np.float32)
    padded_biases[: len(biases)] = biases
    return QuantizedWeights(codes, factors, padded_biases)
