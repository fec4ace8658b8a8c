"""A kernel that folds each finished head into the score at once, without a second pass.

    python -m experiments.scan.fused_heads

Its running totals do not fit in registers beside the accumulators. See journal/scan-kernel.md.
It uses the maxout scorer that strata replaced, and last ran at commit 3f85cf3.
"""

import timeit
from typing import Any, NamedTuple

import numpy as np
from numba import float32, int32, int64, types

from benchmarks.scan.scoring import create_scorers, create_segment
from fedlabel.learning.model.scorer import Scorer
from fedlabel.storage.pool import scoring, simd
from fedlabel.storage.pool.compiler import compile_kernel, declare_input, inline_function
from fedlabel.storage.pool.container import allocate_aligned
from fedlabel.storage.pool.encoding import quantize_frames
from fedlabel.storage.pool.quantization import EXACT_COLUMNS, quantize_weights
from fedlabel.storage.pool.simd import (
    BLOCK_ROWS,
    LANE_COUNT,
    TILE_OUTPUTS,
    broadcast_element,
    broadcast_scalar,
    load_vector,
)

_CACHE_LINE_ELEMENTS = 16
_PREFETCH_ELEMENTS = 1024
_PREFETCH_ROWS = 4 * BLOCK_ROWS
_SCALE, _FIRST_EXACT, _LAST_EXACT, _BIAS, _HEAD_WEIGHT, _FACTOR_COUNT = range(6)
_READS_LAST_EXACT, _CONTINUES_HEAD, _ENDS_HEAD, _HAS_HEAD_WEIGHT = 1, 2, 4, 8
_FLAG_BITS = 4

_Totals = tuple[Any, Any, Any]
"""Vectors over the heads so far: their weighted sum, the largest, and the second largest."""


class CompiledScorer(NamedTuple):
    """A `Scorer` as kernel arguments. The outputs that need no codes are moved to the end."""

    codes: np.ndarray
    factors: np.ndarray
    """`[output, _FACTOR_COUNT]`."""
    flags: np.ndarray
    """For each output: `_FLAG_BITS` flags, and above them `LANE_COUNT` times its head's index."""
    coded_output_count: int
    frame_factor_count: int
    """The number of leading rows of `QuantizedFrames.factors` that the scorer reads."""
    margin_weight: np.float32
    max_score: np.float32


_FLOATS = float32[::1]
_SCORER_TYPE = types.NamedTuple(
    [int32[:, :, ::1], float32[:, ::1], int64[::1], int64, int64, float32, float32], CompiledScorer
)
_INPUT_TYPES = _SCORER_TYPE, declare_input(int32, 3), declare_input(float32, 3)


def _compute_flags(heads: np.ndarray, factors: np.ndarray) -> np.ndarray:
    is_same_head = heads[:, None] == heads
    flags: np.ndarray = (
        heads * LANE_COUNT << _FLAG_BITS
        | _READS_LAST_EXACT * (factors[:, _LAST_EXACT] != 0)
        | _CONTINUES_HEAD * np.tril(is_same_head, -1).any(axis=1)
        | _ENDS_HEAD * ~np.triu(is_same_head, 1).any(axis=1)
        | _HAS_HEAD_WEIGHT * (factors[:, _HEAD_WEIGHT] != 0)
    )
    return flags


def compile_scorer(scorer: Scorer) -> CompiledScorer:
    reads_codes = scorer.weights[:-EXACT_COLUMNS].any(axis=0)
    order = np.argsort(~reads_codes, kind="stable")
    heads = np.repeat(np.arange(len(scorer.head_sizes)), scorer.head_sizes)[order]
    codes, factors = quantize_weights(scorer.weights[:, order])
    factors = np.column_stack([factors, scorer.biases[order], scorer.head_weights[heads]])
    return CompiledScorer(
        codes,
        np.ascontiguousarray(factors, np.float32),
        _compute_flags(heads, factors),
        int(reads_codes.sum()),
        EXACT_COLUMNS + int(scorer.weights[-1].any()),
        np.float32(scorer.margin_weight if len(scorer.head_sizes) > 1 else 0),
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
def _add_output(
    scorer: CompiledScorer, head_maxima: np.ndarray, totals: _Totals, output: int, value: Any
) -> _Totals:
    flags, (scores, largest, runner_up) = scorer.flags[np.uint64(output)], totals
    if flags & _CONTINUES_HEAD:
        value = simd.select_maximum(value, load_vector(head_maxima, flags >> _FLAG_BITS))
    if not flags & _ENDS_HEAD:
        simd.store_vector(head_maxima, flags >> _FLAG_BITS, value)
        return totals
    if flags & _HAS_HEAD_WEIGHT:
        weight = broadcast_element(scorer.factors, output * _FACTOR_COUNT + _HEAD_WEIGHT)
        scores = simd.multiply_add(value, weight, scores)
    runner_up = simd.select_minimum(simd.select_maximum(runner_up, value), largest)
    return scores, simd.select_maximum(largest, value), runner_up


@inline_function
def _add_tile(
    scorer: CompiledScorer,
    factors: np.ndarray,
    row: int,
    head_maxima: np.ndarray,
    totals: _Totals,
    first: int,
    products: Any,
) -> _Totals:
    def add_product(totals: _Totals, output: int, product: Any) -> _Totals:
        if output >= scorer.coded_output_count:
            return totals
        value = simd.multiply_add(
            simd.multiply_lanes(product, load_vector(factors, row)),
            broadcast_element(scorer.factors, output * _FACTOR_COUNT + _SCALE),
            _sum_exact_terms(scorer, factors, row, output),
        )
        return _add_output(scorer, head_maxima, totals, output, value)

    # Constant indexes keep `products` in registers. LLVM does not unroll a loop of this size.
    totals = add_product(totals, first, products[0])
    return add_product(totals, first + 1, products[1])


@inline_function
def _finish_scores(scorer: CompiledScorer, totals: _Totals) -> Any:
    scores, largest, runner_up = totals
    if scorer.margin_weight:
        margins = simd.subtract_lanes(runner_up, largest)
        scores = simd.multiply_add(margins, broadcast_scalar(scorer.margin_weight), scores)
    return simd.select_minimum(scores, broadcast_scalar(scorer.max_score))


@inline_function
def _prefetch_lines(array: np.ndarray, start: int, stop: int) -> None:
    while start < stop:
        simd.prefetch_element(array, start)
        start += _CACHE_LINE_ELEMENTS


@compile_kernel(*_INPUT_TYPES, _FLOATS, int64, _FLOATS, allocates=False)
def _score_blocks(
    scorer: CompiledScorer,
    codes: np.ndarray,
    factors: np.ndarray,
    head_maxima: np.ndarray,
    first_row: int,
    scores: np.ndarray,
) -> None:
    """Fill `scores`, starting at `first_row`. Both are multiples of `BLOCK_ROWS`."""
    quad_count, lowest = codes.shape[1], broadcast_scalar(np.float32(-np.inf))
    # Each tile prefetches a share of a later block, so that memory and arithmetic overlap.
    stride = min(_CACHE_LINE_ELEMENTS, -(-LANE_COUNT // max(1, len(scorer.codes))))
    for row in range(first_row, first_row + len(scores), LANE_COUNT):
        for column in range(1 + EXACT_COLUMNS):
            ahead = column * factors.shape[1] * BLOCK_ROWS + row + _PREFETCH_ROWS
            for element in range(0, LANE_COUNT, _CACHE_LINE_ELEMENTS):
                if column < scorer.frame_factor_count:
                    simd.prefetch_element(factors, ahead + element)
        lane, totals = row & (BLOCK_ROWS - 1), (broadcast_scalar(np.float32(0)), lowest, lowest)
        ahead = (row + BLOCK_ROWS) * quad_count + _PREFETCH_ELEMENTS
        prefetch_end = ahead + LANE_COUNT * quad_count * (len(scorer.codes) > 0)
        for first in range(0, scorer.coded_output_count, TILE_OUTPUTS):
            indexes = (row - lane) * quad_count + lane, first * scorer.codes.shape[1]
            shape = quad_count, min(TILE_OUTPUTS, scorer.coded_output_count - first)
            products = simd.multiply_tile(codes, scorer.codes, indexes, shape, (ahead, stride))
            totals = _add_tile(scorer, factors, row, head_maxima, totals, first, products)
            ahead += quad_count * stride
        _prefetch_lines(codes, ahead, prefetch_end)
        for output in range(scorer.coded_output_count, len(scorer.flags)):
            value = _sum_exact_terms(scorer, factors, row, output)
            totals = _add_output(scorer, head_maxima, totals, output, value)
        simd.store_vector(scores, row - first_row, _finish_scores(scorer, totals))


def compare_kernels(name: str, scorer: Scorer, features: np.ndarray) -> None:
    frames, row_count = quantize_frames(scorer.encoder, features), len(features)
    fused, adopted = compile_scorer(scorer), scoring.compile_scorer(scorer)
    head_maxima = allocate_aligned(scorer.biases.nbytes * LANE_COUNT).view(np.float32)
    scores = np.empty(frames.factors[0].size, np.float32)
    for design, function in (
        ("fused", lambda: _score_blocks(fused, *frames, head_maxima, 0, scores)),
        ("adopted", lambda: scoring.score_rows(adopted, frames, 0, row_count)),
    ):
        seconds = min(timeit.repeat(function, number=1, repeat=20))
        print(f"{name}, {design}: {row_count / seconds / 1e6:.0f}M frames/s")
    expected = scoring.score_rows(adopted, frames, 0, row_count)
    np.testing.assert_allclose(scores[:row_count], expected, atol=1e-4)


if __name__ == "__main__":
    segment = create_segment(1, 0)
    for item in create_scorers().items():
        compare_kernels(*item, segment.features)
