"""The SIMD form of `fedlabel.learning.model.scorer.score_encoded` over quantized frames."""

from typing import Any, NamedTuple

import numpy as np
from numba import float32, int32, int64, types, uint32

from fedlabel.errors import InvalidInputError
from fedlabel.learning.model.scorer import Scorer
from fedlabel.storage.pool import simd
from fedlabel.storage.pool.compiler import compile_kernel, declare_input, inline_function
from fedlabel.storage.pool.quantization import EXACT_COLUMNS, QuantizedFrames, quantize_weights
from fedlabel.storage.pool.simd import (
    BLOCK_ROWS,
    LANE_COUNT,
    PREFIX_LANE_COUNT,
    SPAN_QUADS,
    TILE_OUTPUTS,
    broadcast_element,
    broadcast_scalar,
    load_vector,
)

_CHUNK_ROWS = 32 * BLOCK_ROWS
"""Frame scores exist only for this many rows at a time, in the L1 cache."""
_CACHE_LINE_ELEMENTS = 16
_PREFETCH_ELEMENTS = 1024
_PREFETCH_ROWS = 4 * BLOCK_ROWS
_SCALE, _FIRST_EXACT, _LAST_EXACT, _BIAS, _FACTOR_COUNT = range(5)
_READS_LAST_EXACT, _CONTINUES_HEAD = 1, 2


class CompiledScorer(NamedTuple):
    """A `Scorer` as kernel arguments. The outputs that need no codes are moved to the end."""

    codes: np.ndarray
    factors: np.ndarray
    """`[output, _FACTOR_COUNT]`."""
    flags: np.ndarray
    """For each output: `LANE_COUNT` times the index of its head, plus its flags."""
    head_weights: np.ndarray
    """Empty if all are zero."""
    margin_head_count: int
    """Zero without a margin term."""
    coded_output_count: int
    frame_factor_count: int
    """The number of leading rows of `QuantizedFrames.factors` that the scorer reads."""
    margin_weight: np.float32
    max_score: np.float32


_FLOATS = float32[::1]
_SCORER_TYPE = types.NamedTuple(
    [int32[:, :, ::1], float32[:, ::1], int64[::1], _FLOATS, *[int64] * 3, float32, float32],
    CompiledScorer,
)
_INPUT_TYPES = _SCORER_TYPE, declare_input(int32, 3), declare_input(float32, 3)


def _validate_scorer(scorer: Scorer) -> None:
    """Kernels do not check bounds."""
    head_sizes = np.array(scorer.head_sizes, np.int64).ravel()
    output_count = int(head_sizes.sum())
    if (head_sizes < 1).any():
        raise InvalidInputError(f"scorer.head_sizes must be positive, not {head_sizes.tolist()}")
    for name, shape in (
        ("weights", (scorer.encoder.output_count, output_count)),
        ("biases", (output_count,)),
        ("head_weights", head_sizes.shape),
    ):
        values = getattr(scorer, name)
        if values.shape != shape or not np.isfinite(values).all():
            raise InvalidInputError(
                f"scorer.{name} must be finite and have shape {shape}; its shape is {values.shape}"
            )


def _compute_flags(heads: np.ndarray, factors: np.ndarray) -> np.ndarray:
    flags: np.ndarray = heads * LANE_COUNT + _CONTINUES_HEAD
    flags[np.unique(heads, return_index=True)[1]] -= _CONTINUES_HEAD
    flags[factors[:, _LAST_EXACT] != 0] += _READS_LAST_EXACT
    return flags


def compile_scorer(scorer: Scorer) -> CompiledScorer:
    """Validate and quantize `scorer`."""
    _validate_scorer(scorer)
    reads_codes = scorer.weights[:-EXACT_COLUMNS].any(axis=0)
    order = np.argsort(~reads_codes, kind="stable")
    heads = np.repeat(np.arange(len(scorer.head_sizes)), scorer.head_sizes)[order]
    codes, factors = quantize_weights(scorer.weights[:, order])
    factors = np.column_stack([factors, scorer.biases[order]])
    return CompiledScorer(
        codes,
        np.ascontiguousarray(factors, np.float32),
        _compute_flags(heads, factors),
        np.array(scorer.head_weights if scorer.head_weights.any() else [], np.float32),
        len(scorer.head_sizes) if scorer.margin_weight else 0,
        int(reads_codes.sum()),
        EXACT_COLUMNS + int(scorer.weights[-1].any()),
        np.float32(scorer.margin_weight),
        np.float32(scorer.max_score),
    )


@inline_function
def _sum_exact_terms(scorer: CompiledScorer, factors: np.ndarray, row: int, output: int) -> Any:
    column_size, start = factors.shape[1] * BLOCK_ROWS, output * _FACTOR_COUNT
    value = simd.multiply_add(
        load_vector(factors, row + _FIRST_EXACT * column_size),
        broadcast_element(scorer.factors, start + _FIRST_EXACT),
        broadcast_element(scorer.factors, start + _BIAS),
    )
    # An unsigned index needs no check for a negative value.
    if scorer.flags[np.uint64(output)] & _READS_LAST_EXACT:
        column = load_vector(factors, row + _LAST_EXACT * column_size)
        weight = broadcast_element(scorer.factors, start + _LAST_EXACT)
        value = simd.multiply_add(column, weight, value)
    return value


@inline_function
def _add_to_head(scorer: CompiledScorer, head_maxima: np.ndarray, output: int, value: Any) -> None:
    flags = scorer.flags[np.uint64(output)]
    if flags & _CONTINUES_HEAD:
        value = simd.select_maximum(value, load_vector(head_maxima, flags & -LANE_COUNT))
    simd.store_vector(head_maxima, flags & -LANE_COUNT, value)


@inline_function
def _scale_products(
    scorer: CompiledScorer, factors: np.ndarray, row: int, output: int, products: Any
) -> Any:
    output_scale = broadcast_element(scorer.factors, output * _FACTOR_COUNT + _SCALE)
    scales = simd.multiply_lanes(output_scale, load_vector(factors, row))
    return simd.multiply_add(products, scales, _sum_exact_terms(scorer, factors, row, output))


@inline_function
def _compute_heads(
    scorer: CompiledScorer, frames: QuantizedFrames, quad_count: int, row: int, heads: np.ndarray
) -> None:
    """Store the largest output of each head for `LANE_COUNT` frames."""
    (codes, factors), coded_count, lane = frames, scorer.coded_output_count, row & (BLOCK_ROWS - 1)
    # Each tile prefetches a share of a later block, so that memory and arithmetic overlap.
    stride = min(_CACHE_LINE_ELEMENTS, 1 + (LANE_COUNT - 1) // max(1, len(scorer.codes)))
    ahead = (row + BLOCK_ROWS) * quad_count + _PREFETCH_ELEMENTS
    prefetch_end, output = ahead + LANE_COUNT * quad_count * (coded_count > 0), 0
    while output < coded_count:
        indexes = (row - lane) * quad_count + lane, output * scorer.codes.shape[1]
        shape = quad_count, min(TILE_OUTPUTS, coded_count - output)
        first, second = simd.multiply_tile(codes, scorer.codes, indexes, shape, (ahead, stride))
        _add_to_head(scorer, heads, output, _scale_products(scorer, factors, row, output, first))
        if output + 1 < coded_count:
            value = _scale_products(scorer, factors, row, output + 1, second)
            _add_to_head(scorer, heads, output + 1, value)
        output, ahead = output + TILE_OUTPUTS, ahead + quad_count * stride
    while ahead < prefetch_end:
        simd.prefetch_element(codes, ahead)
        ahead += _CACHE_LINE_ELEMENTS
    for output in range(coded_count, len(scorer.flags)):
        _add_to_head(scorer, heads, output, _sum_exact_terms(scorer, factors, row, output))


@inline_function
def _combine_heads(scorer: CompiledScorer, head_maxima: np.ndarray) -> Any:
    scores = broadcast_scalar(np.float32(0))
    for head, weight in enumerate(scorer.head_weights):
        value = load_vector(head_maxima, head * LANE_COUNT)
        scores = simd.multiply_add(value, broadcast_scalar(weight), scores)
    if scorer.margin_head_count > 1:
        first, second = load_vector(head_maxima, 0), load_vector(head_maxima, LANE_COUNT)
        largest, runner_up = simd.select_maximum(first, second), simd.select_minimum(first, second)
        for head in range(2, scorer.margin_head_count):
            value = load_vector(head_maxima, head * LANE_COUNT)
            runner_up = simd.select_maximum(simd.select_minimum(largest, value), runner_up)
            largest = simd.select_maximum(largest, value)
        margins = simd.subtract_lanes(runner_up, largest)
        scores = simd.multiply_add(margins, broadcast_scalar(scorer.margin_weight), scores)
    return simd.select_minimum(scores, broadcast_scalar(scorer.max_score))


@inline_function
def _score_lanes(
    scorer: CompiledScorer,
    frames: QuantizedFrames,
    quad_count: int,
    head_maxima: np.ndarray,
    row: int,
    scores: np.ndarray,
) -> None:
    for index in range(0, len(scores), LANE_COUNT):
        for column in range(1 + EXACT_COLUMNS):
            ahead = column * frames.factors.shape[1] * BLOCK_ROWS + row + index + _PREFETCH_ROWS
            for element in range(0, LANE_COUNT, _CACHE_LINE_ELEMENTS):
                if column < scorer.frame_factor_count:
                    simd.prefetch_element(frames.factors, ahead + element)
        _compute_heads(scorer, frames, quad_count, row + index, head_maxima)
        simd.store_vector(scores, index, _combine_heads(scorer, head_maxima))


@compile_kernel(*_INPUT_TYPES, _FLOATS, int64, _FLOATS, allocates=False)
def _score_blocks(
    scorer: CompiledScorer,
    codes: np.ndarray,
    factors: np.ndarray,
    head_maxima: np.ndarray,
    row: int,
    scores: np.ndarray,
) -> None:
    """Fill `scores`, starting at `row`. Both are multiples of `BLOCK_ROWS`."""
    frames = QuantizedFrames(codes, factors)
    if codes.shape[1] == SPAN_QUADS:
        # The constant removes the loop over spans, and its address arithmetic.
        _score_lanes(scorer, frames, SPAN_QUADS, head_maxima, row, scores)
    else:
        _score_lanes(scorer, frames, codes.shape[1], head_maxima, row, scores)


@inline_function
def _allocate_head_maxima(scorer: CompiledScorer) -> np.ndarray:
    """Return space for one vector of each head, aligned to a cache line."""
    padded = np.empty(len(scorer.flags) * LANE_COUNT + _CACHE_LINE_ELEMENTS, np.float32)
    return padded[-np.int64(padded.ctypes.data) // padded.itemsize % _CACHE_LINE_ELEMENTS :]


@compile_kernel(*_INPUT_TYPES, int64, _FLOATS)
def _score_range(
    scorer: CompiledScorer, codes: np.ndarray, factors: np.ndarray, row: int, scores: np.ndarray
) -> None:
    _score_blocks(scorer, codes, factors, _allocate_head_maxima(scorer), row, scores)


def score_rows(
    scorer: CompiledScorer, frames: QuantizedFrames, start: int, stop: int
) -> np.ndarray:
    """Return the score of each frame in `[start, stop)`."""
    first = start - start % BLOCK_ROWS
    scores = np.empty(stop + -stop % BLOCK_ROWS - first, np.float32)
    _score_range(scorer, *frames, first, scores)
    return scores[start - first : stop - first]


@inline_function
def _find_maximum(scores: np.ndarray, start: int, stop: int) -> np.float32:
    """Return the largest of `scores[start:stop]`, or -inf if there is none."""
    best: np.float32 = simd.find_prefix_maximum(scores, start, stop - start)
    while stop - start > PREFIX_LANE_COUNT:
        start += PREFIX_LANE_COUNT
        best = max(best, simd.find_prefix_maximum(scores, start, stop - start))
    return best


@compile_kernel(*_INPUT_TYPES, declare_input(uint32), _FLOATS)
def _score_groups(
    scorer: CompiledScorer,
    codes: np.ndarray,
    factors: np.ndarray,
    run_ends: np.ndarray,
    run_scores: np.ndarray,
) -> None:
    scores = np.zeros(_CHUNK_ROWS + PREFIX_LANE_COUNT, np.float32)
    head_maxima, row_count = _allocate_head_maxima(scorer), len(codes) * BLOCK_ROWS
    run, carried = 0, np.float32(-np.inf)
    for row in range(0, row_count, _CHUNK_ROWS):
        start, length = 0, min(_CHUNK_ROWS, row_count - row)
        _score_blocks(scorer, codes, factors, head_maxima, row, scores[:length])
        while run < len(run_ends):
            stop = run_ends[np.uint64(run)] - row
            if stop > length:
                break
            run_scores[np.uint64(run)] = max(carried, _find_maximum(scores, start, stop))
            run, start, carried = run + 1, stop, np.float32(-np.inf)
        carried = max(carried, _find_maximum(scores, start, length))


def score_runs(
    scorer: CompiledScorer, frames: QuantizedFrames, run_offsets: np.ndarray
) -> np.ndarray:
    """Return the highest score in each run of frames."""
    run_count = len(run_offsets) - 1
    if run_count == run_offsets[-1]:
        return score_rows(scorer, frames, 0, run_count)
    run_scores = np.empty(run_count, np.float32)
    _score_groups(scorer, *frames, run_offsets[1:], run_scores)
    return run_scores
