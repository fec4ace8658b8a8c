"""The compiled form of `fedlabel.learning.model.encoder.encode_features`, fused with quantization.

It releases the GIL for thousands of frames at a time, so a worker's threads encode in parallel.
Intermediate arrays are `[column, BLOCK_ROWS]`, and every loop over a block's lanes is vectorized.
Embeddings of few features have additional columns, and use the reference instead.
"""

import threading
from typing import NamedTuple

import numpy as np
from numba import float32, int32, int64, types

from fedlabel.errors import InvalidInputError
from fedlabel.learning.model import codebook, embedding
from fedlabel.learning.model.encoder import NOVELTY_OFFSET, NOVELTY_SCALE, Encoder, encode_features
from fedlabel.storage.pool import simd
from fedlabel.storage.pool.compiler import compile_kernel, declare_input, inline_function
from fedlabel.storage.pool.quantization import (
    EXACT_COLUMNS,
    QuantizedFrames,
    count_quads,
    quantize_block,
)
from fedlabel.storage.pool.simd import BLOCK_ROWS, LANE_COUNT, broadcast_scalar

_CHUNK_ROWS = 128 * BLOCK_ROWS
_REFERENCE_CHUNK_ROWS = 8 * BLOCK_ROWS
_REFERENCE_LOCK = threading.Lock()
"""Threads that make short NumPy calls concurrently are 4 times slower in total than one thread."""
_MANTISSA_BITS = 23
_SQRT_HALF_BITS = np.float32(0.5**0.5).view(np.int32)
_ONE, _TWO = np.float32(1), np.float32(2)


class _EncoderArrays(NamedTuple):
    centers: np.ndarray
    scales: np.ndarray
    offsets: np.ndarray
    cell_offsets: np.ndarray
    projection_rows: np.ndarray
    centroid_rows: np.ndarray
    knots: np.ndarray
    knot_novelties: np.ndarray


_VECTOR, _MATRIX = declare_input(float32), declare_input(float32, 2)
_ENCODER_TYPE = types.NamedTuple([_VECTOR] * 4 + [_MATRIX] * 4, _EncoderArrays)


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
def _compress_block(encoder: _EncoderArrays, raw: np.ndarray, compressed: np.ndarray) -> None:
    limit = np.float32(embedding.MAX_STANDARDIZED)
    for feature in range(len(compressed)):
        for lane in range(len(raw)):
            compressed[feature, lane] = raw[lane, feature]
        center, scale = encoder.centers[feature], encoder.scales[feature]
        for lane in range(BLOCK_ROWS):
            value = (compressed[feature, lane] - center) / scale
            magnitude = min(abs(value), limit)
            logarithm = _compute_logarithm(magnitude + np.sqrt(magnitude * magnitude + _ONE))
            compressed[feature, lane] = np.copysign(logarithm, value)


@compile_kernel(_MATRIX, _MATRIX, float32[:, ::1], allocates=False)
def _multiply_block(rows: np.ndarray, block: np.ndarray, product: np.ndarray) -> None:
    """Store `rows @ block` in the first rows of `product`."""
    for first in range(0, len(rows), 2):
        second = min(first + 1, len(rows) - 1)
        for lane in range(0, BLOCK_ROWS, LANE_COUNT):
            upper = lower = broadcast_scalar(np.float32(0))
            for column in range(len(block)):
                values = simd.load_vector(block, column * BLOCK_ROWS + lane)
                upper = simd.multiply_add(values, broadcast_scalar(rows[first, column]), upper)
                lower = simd.multiply_add(values, broadcast_scalar(rows[second, column]), lower)
            simd.store_vector(product, first * BLOCK_ROWS + lane, upper)
            simd.store_vector(product, second * BLOCK_ROWS + lane, lower)


@inline_function
def _whiten_block(
    encoder: _EncoderArrays, compressed: np.ndarray, whitened: np.ndarray
) -> np.ndarray:
    """Return the squared norms. The last row of `whitened` is that of `project_to_sphere`."""
    _multiply_block(encoder.projection_rows, compressed, whitened)
    squares, radius = np.zeros(BLOCK_ROWS, np.float32), codebook.SPHERE_RADIUS
    for feature, offset in enumerate(encoder.offsets):
        for lane in range(BLOCK_ROWS):
            value = whitened[feature, lane] = whitened[feature, lane] + offset
            squares[lane] += value * value
    for lane in range(BLOCK_ROWS):
        whitened[-1, lane] = (radius**2 - squares[lane]) / (2 * radius)
    return squares


@inline_function
def _interpolate_novelty(encoder: _EncoderArrays, column: int, value: np.float32) -> np.float32:
    """The scalar form of `np.interp`."""
    knots, novelties, lower = encoder.knots, encoder.knot_novelties, 0
    for index in range(1, knots.shape[1] - 1):
        lower += value >= knots[column, index]
    start, end = knots[column, lower], knots[column, lower + 1]
    fraction = (min(max(value, start), end) - start) / (end - start)
    step = novelties[column, lower + 1] - novelties[column, lower]
    return np.float32(novelties[column, lower] + (fraction if end > start else value >= end) * step)


@inline_function
def _store_novelties(
    encoder: _EncoderArrays, whitened: np.ndarray, squares: np.ndarray, column: np.ndarray
) -> None:
    products = np.empty((len(encoder.centroid_rows), BLOCK_ROWS), np.float32)
    _multiply_block(encoder.centroid_rows, whitened, products)
    best, cells = products[0].copy(), np.zeros(BLOCK_ROWS, np.uint32)
    for cell in range(len(products)):
        for lane in range(BLOCK_ROWS):
            cells[lane] = cell if products[cell, lane] > best[lane] else cells[lane]
            best[lane] = max(best[lane], products[cell, lane])
    radius, min_distance = codebook.SPHERE_RADIUS, codebook.MIN_DISTANCE
    for lane in range(BLOCK_ROWS):
        similarity = best[lane] * 2 * radius / (squares[lane] + radius**2)
        best[lane] = _compute_logarithm(1 + min_distance - similarity)
        column[lane] = _compute_logarithm(squares[lane] + min_distance)
    for lane in range(BLOCK_ROWS):
        by_cell = _interpolate_novelty(encoder, 0, best[lane] - encoder.cell_offsets[cells[lane]])
        by_norm = _interpolate_novelty(encoder, 1, column[lane])
        novelty = max(by_cell, min(by_norm, np.float32(codebook.MAX_NORM_NOVELTY)))
        column[lane] = (novelty - NOVELTY_OFFSET) / NOVELTY_SCALE


@inline_function
def _store_directions(
    whitened: np.ndarray, squares: np.ndarray, columns: np.ndarray, norm_column: np.ndarray
) -> None:
    gains = np.empty(BLOCK_ROWS, np.float32)
    for lane in range(BLOCK_ROWS):
        inverse_square = 1 / (squares[lane] + embedding.SQUARED_RADIUS)
        gains[lane] = embedding.DIRECTION_GAIN * np.sqrt(inverse_square)
        norm_column[lane] = embedding.NORM_OFFSET - embedding.SQUARED_RADIUS * inverse_square
    for feature in range(len(whitened) - 1):
        for lane in range(BLOCK_ROWS):
            columns[feature, lane] = whitened[feature, lane] * gains[lane]


@compile_kernel(_ENCODER_TYPE, _MATRIX, int64, int32[:, :, ::1], float32[:, :, ::1])
def _encode_chunk(
    encoder: _EncoderArrays, raw: np.ndarray, first_row: int, codes: np.ndarray, factors: np.ndarray
) -> None:
    compressed = np.zeros((raw.shape[1], BLOCK_ROWS), np.float32)
    whitened = np.empty((raw.shape[1] + 1, BLOCK_ROWS), np.float32)
    columns = np.zeros((4 * codes.shape[1], BLOCK_ROWS), np.float32)
    quads = columns.reshape(-1, 4, BLOCK_ROWS)
    for start in range(0, len(raw), BLOCK_ROWS):
        block = (first_row + start) // BLOCK_ROWS
        _compress_block(encoder, raw[start : start + BLOCK_ROWS], compressed)
        squares = _whiten_block(encoder, compressed, whitened)
        _store_novelties(encoder, whitened, squares, factors[2, block])
        _store_directions(whitened, squares, columns, factors[1, block])
        quantize_block(quads, codes[block], factors[0, block])


def _convert_encoder(encoder: Encoder, feature_count: int) -> _EncoderArrays:
    """The shapes are validated here, because kernels do not check bounds."""
    transform, cells = encoder.embedding, encoder.codebook
    size, cell_count, knot_count = feature_count, len(cells.cell_offsets), cells.knots.shape[-1]
    fields = (
        (transform.centers, (size,)),
        (transform.scales, (size,)),
        (transform.offsets, (size,)),
        (cells.cell_offsets, (max(1, cell_count),)),
        (transform.projection.T, (size, size)),
        (cells.centroids.T, (cell_count, size + 1)),
        (cells.knots, (2, max(2, knot_count))),
        (cells.knot_novelties, (2, knot_count)),
    )
    for name, (array, shape) in zip(_EncoderArrays._fields, fields, strict=True):
        if array.shape != shape:
            raise InvalidInputError(f"the encoder's {name} has shape {array.shape}, not {shape}")
    arrays = [np.array(array, np.float32, order="C") for array, _ in fields]
    for array in arrays:
        array.flags.writeable = False
    return _EncoderArrays(*arrays)


@compile_kernel(_MATRIX, int64, int32[:, :, ::1], float32[:, :, ::1])
def quantize_encoded(
    encoded: np.ndarray, first_row: int, codes: np.ndarray, factors: np.ndarray
) -> None:
    """Store the result of `encode_features` in the arrays of `QuantizedFrames`."""
    columns = np.zeros((4 * codes.shape[1], BLOCK_ROWS), np.float32)
    code_count = encoded.shape[1] - EXACT_COLUMNS
    for start in range(0, len(encoded), BLOCK_ROWS):
        block = (first_row + start) // BLOCK_ROWS
        for lane in range(min(BLOCK_ROWS, len(encoded) - start)):
            for column in range(code_count):
                columns[column, lane] = encoded[start + lane, column]
            for column in range(EXACT_COLUMNS):
                factors[1 + column, block, lane] = encoded[start + lane, code_count + column]
        quantize_block(columns.reshape(-1, 4, BLOCK_ROWS), codes[block], factors[0, block])


def _encode_by_reference(encoder: Encoder, features: np.ndarray, frames: QuantizedFrames) -> None:
    for start in range(0, len(features), _REFERENCE_CHUNK_ROWS):
        rows = features[start : start + _REFERENCE_CHUNK_ROWS]
        # Every chunk has the same shape, because BLAS rounds differently for other shapes.
        chunk = np.zeros((_REFERENCE_CHUNK_ROWS, features.shape[1]), np.float32)
        chunk[: len(rows)] = rows
        with _REFERENCE_LOCK:
            encoded = np.ascontiguousarray(encode_features(encoder, chunk), np.float32)
        quantize_encoded(encoded[: len(rows)], start, *frames)


def quantize_frames(encoder: Encoder, features: np.ndarray) -> QuantizedFrames:
    """Encode and quantize `[row_count, feature_count]` raw features of any numeric type."""
    block_count = -(-len(features) // BLOCK_ROWS)
    frames = QuantizedFrames(
        np.empty((block_count, count_quads(encoder.output_count), BLOCK_ROWS), np.int32),
        np.zeros((1 + EXACT_COLUMNS, block_count, BLOCK_ROWS), np.float32),
    )
    if encoder.output_count > encoder.feature_count + EXACT_COLUMNS:
        _encode_by_reference(encoder, features, frames)
        return frames
    arrays = _convert_encoder(encoder, features.shape[1])
    for start in range(0, len(features), _CHUNK_ROWS):
        raw = np.ascontiguousarray(features[start : start + _CHUNK_ROWS], np.float32)
        _encode_chunk(arrays, raw, start, *frames)
    return frames
