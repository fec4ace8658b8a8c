"""The compiled form of `fedlabel.learning.model.encoder.encode_features`, fused with quantization.

It releases the GIL for thousands of frames at a time, so a worker's threads encode in parallel.
Intermediate arrays are `[column, BLOCK_ROWS]`, and every loop over a block's lanes is vectorized.
It uses no BLAS, so a frame's codes do not depend on its position, its neighbours or the CPU.
"""

from typing import NamedTuple

import numpy as np
from numba import float32, int32, types

from fedlabel.errors import InvalidInputError
from fedlabel.learning.model.embedding import MAX_STANDARDIZED
from fedlabel.learning.model.encoder import MAX_PROJECTED_COUNT, Encoder
from fedlabel.storage.pool import simd
from fedlabel.storage.pool.compiler import compile_kernel, declare_input, inline_function
from fedlabel.storage.pool.container import allocate_aligned
from fedlabel.storage.pool.quantization import QuantizedFrames, count_quads, quantize_block
from fedlabel.storage.pool.simd import BLOCK_ROWS, LANE_COUNT, broadcast_element

_CHUNK_VALUES = 2**21
_PANEL_FEATURES = 64
"""Features are compressed and projected this many at a time, so that they stay in the L1 cache."""
_MANTISSA_BITS = 23
_SQRT_HALF_BITS = np.float32(0.5**0.5).view(np.int32)
_ONE, _TWO = np.float32(1), np.float32(2)


class _EncoderArrays(NamedTuple):
    """The projected columns are padded with zeros to whole quads."""

    centers: np.ndarray
    scales: np.ndarray
    offsets: np.ndarray
    projection: np.ndarray
    """`[pair of columns, feature, 2]`."""
    max_standardized: np.float32


_ENCODER_TYPE = types.NamedTuple([*[float32[::1]] * 3, float32[:, :, ::1], float32], _EncoderArrays)
_MATRIX = declare_input(float32, 2)


@inline_function
def _compute_logarithm(value: np.float32) -> np.float32:
    """Return ln(`value`) by the series of 2 atanh. Unlike a call to libm, it can be vectorized."""
    bits = np.float32(value).view(np.int32)
    exponent = np.int32(np.int32(bits - _SQRT_HALF_BITS) >> _MANTISSA_BITS)
    mantissa = np.int32(bits - (exponent << _MANTISSA_BITS)).view(np.float32)
    ratio = (mantissa - _ONE) / (mantissa + _ONE)
    square = ratio * ratio
    series = (np.float32(2 / 7) * square + np.float32(2 / 5)) * square + np.float32(2 / 3)
    return np.float32(exponent) * np.float32(np.log(2)) + ratio * (series * square + _TWO)


@inline_function
def _compress_panel(
    encoder: _EncoderArrays, raw: np.ndarray, first_feature: int, panel: np.ndarray
) -> None:
    for lane in range(len(raw)):
        for index in range(len(panel)):
            panel[index, lane] = raw[lane, np.uint64(first_feature + index)]
    for index in range(len(panel)):
        center = encoder.centers[first_feature + index]
        scale = encoder.scales[first_feature + index]
        for lane in range(BLOCK_ROWS):
            value = (panel[index, lane] - center) / scale
            magnitude = min(abs(value), encoder.max_standardized)
            logarithm = _compute_logarithm(magnitude + np.sqrt(magnitude * magnitude + _ONE))
            panel[index, lane] = np.copysign(logarithm, value)


@compile_kernel(float32[:, :, ::1], types.int64, _MATRIX, float32[:, ::1], allocates=False)
def _project_panel(
    projection: np.ndarray, first_feature: int, panel: np.ndarray, columns: np.ndarray
) -> None:
    """Add the terms of the features in `panel` to `columns`."""
    for pair in range(len(projection)):
        for lane in range(0, BLOCK_ROWS, LANE_COUNT):
            target = 2 * pair * BLOCK_ROWS + lane
            weight = 2 * (pair * projection.shape[1] + first_feature)
            upper = simd.load_vector(columns, target)
            lower = simd.load_vector(columns, target + BLOCK_ROWS)
            for index in range(len(panel)):
                values = simd.load_vector(panel, index * BLOCK_ROWS + lane)
                upper = simd.multiply_add(values, broadcast_element(projection, weight), upper)
                lower = simd.multiply_add(values, broadcast_element(projection, weight + 1), lower)
                weight += 2
            simd.store_vector(columns, target, upper)
            simd.store_vector(columns, target + BLOCK_ROWS, lower)


@inline_function
def _normalize_block(columns: np.ndarray, last_column: np.ndarray) -> None:
    squared_norms = np.ones(BLOCK_ROWS, np.float32)
    for column in range(len(columns)):
        for lane in range(BLOCK_ROWS):
            squared_norms[lane] += columns[column, lane] * columns[column, lane]
    for lane in range(BLOCK_ROWS):
        last_column[lane] = _ONE / np.sqrt(squared_norms[lane])
    for column in range(len(columns)):
        for lane in range(BLOCK_ROWS):
            columns[column, lane] *= last_column[lane]


@compile_kernel(_ENCODER_TYPE, _MATRIX, float32[:, ::1], int32[:, :, ::1], float32[:, :, ::1])
def _encode_chunk(
    encoder: _EncoderArrays,
    raw: np.ndarray,
    scratch: np.ndarray,
    codes: np.ndarray,
    factors: np.ndarray,
) -> None:
    columns = scratch[_PANEL_FEATURES:]
    quads = columns.reshape(-1, 4, BLOCK_ROWS)
    for block, start in enumerate(range(0, len(raw), BLOCK_ROWS)):
        for column, offset in enumerate(encoder.offsets):
            for lane in range(BLOCK_ROWS):
                columns[column, lane] = offset
        for first_feature in range(0, raw.shape[1], _PANEL_FEATURES):
            panel = scratch[: min(_PANEL_FEATURES, raw.shape[1] - first_feature)]
            _compress_panel(encoder, raw[start : start + BLOCK_ROWS], first_feature, panel)
            _project_panel(encoder.projection, first_feature, panel, columns)
        _normalize_block(columns, factors[block, 1])
        quantize_block(quads, codes[block], factors[block, 0])


def _convert_encoder(encoder: Encoder, feature_count: int) -> _EncoderArrays:
    """The shapes are validated here, because kernels do not check bounds."""
    column_count = min(max(1, encoder.offsets.size), MAX_PROJECTED_COUNT)
    for name, shape in (
        ("centers", (feature_count,)),
        ("scales", (feature_count,)),
        ("offsets", (column_count,)),
        ("projection", (feature_count, column_count)),
    ):
        if (actual := getattr(encoder, name).shape) != shape:
            raise InvalidInputError(f"encoder.{name} has shape {actual}; expected {shape}")
    padding = 0, -column_count % 4
    pairs = np.pad(encoder.projection, ((0, 0), padding)).reshape(feature_count, -1, 2)
    return _EncoderArrays(
        np.array(encoder.centers, np.float32),
        np.array(encoder.scales, np.float32),
        np.pad(encoder.offsets, padding).astype(np.float32),
        np.array(pairs.transpose(1, 0, 2), np.float32, order="C"),
        np.float32(MAX_STANDARDIZED),
    )


def quantize_frames(encoder: Encoder, features: np.ndarray) -> QuantizedFrames:
    """Encode and quantize `[row_count, feature_count]` raw features of any numeric type."""
    arrays = _convert_encoder(encoder, features.shape[1])
    block_count, column_count = -(-len(features) // BLOCK_ROWS), len(arrays.offsets)
    codes = np.empty((block_count, count_quads(column_count), BLOCK_ROWS), np.int32)
    factors = np.empty((block_count, 2, BLOCK_ROWS), np.float32)
    scratch = allocate_aligned(4 * (_PANEL_FEATURES + column_count) * BLOCK_ROWS)
    scratch = scratch.view(np.float32).reshape(-1, BLOCK_ROWS)
    chunk_blocks = -(-_CHUNK_VALUES // (BLOCK_ROWS * features.shape[1]))
    for block in range(0, block_count, chunk_blocks):
        rows = features[block * BLOCK_ROWS : (block + chunk_blocks) * BLOCK_ROWS]
        raw = np.ascontiguousarray(rows, np.float32)
        _encode_chunk(arrays, raw, scratch, codes[block:], factors[block:])
    return QuantizedFrames(codes, factors)
