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
from numba import float32, int32, int64

from fedlabel.storage.pool.compiler import compile_kernel, declare_input, inline_function
from fedlabel.storage.pool.simd import BLOCK_ROWS, SPAN_QUADS, TILE_OUTPUTS, create_accumulators

QUANTIZATION_VERSION = 4
MAX_MAGNITUDE = 1e15
"""Of a scorer's parameters. It keeps every square, output and score finite in float32."""

_MAX_HALF_NORM = 178.0
"""Before rounding, which adds at most sqrt(32) / 2."""
_MAX_CODE = 127
_CODE_OFFSET = 128
_SIGN_BITS = np.uint32(0x80808080).view(np.int32)
_MAX_WEIGHT = 64
"""AVX2 saturates the sum of two products: 2 * 255 * 64 < 2^15."""
_MIN_SCALE = np.float32(1e-18)


class QuantizedFrames(NamedTuple):
    """Encoded frames, padded to whole blocks."""

    codes: np.ndarray
    """int32 `[block, quad, BLOCK_ROWS]`. Each element is 4 bytes of code + 128."""
    factors: np.ndarray
    """float32 `[block, 2, BLOCK_ROWS]`: the scale, and the last column, which is not quantized."""


class QuantizedWeights(NamedTuple):
    """A linear map."""

    codes: np.ndarray
    """int32 `[tile, row, TILE_OUTPUTS]`. Each span has a row of initial sums that cancel the
    frames' code offset, and then a row of 4 signed bytes for each quad."""
    scales: np.ndarray


def count_quads(column_count: int) -> int:
    return -(-column_count // 4)


@inline_function
def _compute_scales(quads: np.ndarray, max_code: int, scales: np.ndarray) -> np.ndarray:
    """Return the squared norms."""
    max_squares, max_halves, halves, squared_norms = np.zeros((4, len(scales)), np.float32)
    for start in range(0, len(quads), SPAN_QUADS):
        for byte in (0, 2):
            halves[:] = 0
            for quad in range(start, min(start + SPAN_QUADS, len(quads))):
                for lane in range(len(scales)):
                    first = quads[quad, byte, lane] * quads[quad, byte, lane]
                    second = quads[quad, byte + 1, lane] * quads[quad, byte + 1, lane]
                    max_squares[lane] = max(max_squares[lane], first, second)
                    halves[lane] += first + second
            for lane in range(len(scales)):
                max_halves[lane] = max(max_halves[lane], halves[lane])
                squared_norms[lane] += halves[lane]
    for lane in range(len(scales)):
        square = max(max_squares[lane] / max_code**2, max_halves[lane] / _MAX_HALF_NORM**2)
        scales[lane] = max(np.sqrt(square), _MIN_SCALE)
    return np.asarray(squared_norms)


@compile_kernel(declare_input(float32, 3), int64, int32[:, ::1], float32[::1])
def _round_vectors(quads: np.ndarray, max_code: int, codes: np.ndarray, scales: np.ndarray) -> None:
    """Convert `[quad, 4, vector]` values to `[quad, vector]` groups of 4 signed bytes.

    The final scale makes the rounding error orthogonal to the vector. So the error of a product
    vanishes as a frame approaches the direction of its stratum, which is where the tails are.
    """
    squared_norms = _compute_scales(quads, max_code, scales)
    inverses, products = np.float32(1) / scales, np.zeros(len(scales), np.float32)
    for quad in range(len(quads)):
        for lane in range(len(scales)):
            word = np.int32(0)
            for byte in range(4):
                code = np.rint(quads[quad, byte, lane] * inverses[lane])
                products[lane] += code * quads[quad, byte, lane]
                word = np.int32(word | (np.int32(code) & 0xFF) << 8 * byte)
            codes[quad, lane] = word
    for lane in range(len(scales)):
        scales[lane] = squared_norms[lane] / max(products[lane], _MIN_SCALE)


@inline_function
def quantize_block(quads: np.ndarray, codes: np.ndarray, scales: np.ndarray) -> None:
    """Fill one block of `QuantizedFrames` from `[quad, 4, BLOCK_ROWS]` encoded columns."""
    _round_vectors(quads, _MAX_CODE, codes, scales)
    for quad in range(len(codes)):
        for lane in range(BLOCK_ROWS):
            codes[quad, lane] ^= _SIGN_BITS


def quantize_weights(weights: np.ndarray) -> QuantizedWeights:
    """Quantize the map `encoded[:, :-1] @ weights`."""
    quad_count, output_count = count_quads(len(weights)), weights.shape[1]
    columns = np.zeros((4 * quad_count, output_count), np.float32)
    columns[: len(weights)] = weights
    codes = np.empty((quad_count, output_count), np.int32)
    scales = np.empty(output_count, np.float32)
    _round_vectors(columns.reshape(quad_count, 4, output_count), _MAX_WEIGHT, codes, scales)
    pair_sums = codes.view(np.int8).reshape(*codes.shape, 2, 2).sum(axis=-1)
    span_starts = np.arange(0, quad_count, SPAN_QUADS)
    half_sums = np.add.reduceat(pair_sums, span_starts)
    codes = np.insert(codes, span_starts, create_accumulators(-_CODE_OFFSET * half_sums), axis=0)
    padding = np.zeros((len(codes), -output_count % TILE_OUTPUTS), np.int32)
    tiles = np.hstack([codes, padding]).reshape(len(codes), -1, TILE_OUTPUTS)
    return QuantizedWeights(tiles.transpose(1, 0, 2).copy(), scales)
