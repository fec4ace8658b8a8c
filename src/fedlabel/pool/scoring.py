"""The SIMD form of `fedlabel.model.scorer.score_encoded` over quantized frames."""

from typing import Any, NamedTuple

import numpy as np
from numba import float32, int32, int64, types, uint32

from fedlabel.errors import InvalidInputError
from fedlabel.model.scorer import Scorer
from fedlabel.pool import simd
from fedlabel.pool.compiler import compile_kernel, declare_input, inline_function
from fedlabel.pool.container import allocate_aligned
from fedlabel.pool.quantization import EXACT_COLUMNS, SPAN_QUADS, QuantizedFrames, quantize_weights
from fedlabel.pool.simd import (
    BLOCK_ROWS,
    LANE_COUNT,
    PREFIX_LANE_COUNT,
    TILE_OUTPUTS,
    broadcast_scalar,
    load_vector,
)

_CHUNK_ROWS = 32 * BLOCK_ROWS
"""Frame scores exist only for this many rows at a time, in the L1 cache."""
_CACHE_LINE_ELEMENTS = 16
_PREFETCH_ELEMENTS = 1024
_PREFETCH_FACTORS = 2 * (1 + EXACT_COLUMNS)


class CompiledScorer(NamedTuple):
    """A `Scorer` as kernel arguments. The first three fields are its `QuantizedWeights`."""

    codes: np.ndarray
    factors: np.ndarray
    biases: np.ndarray
    head_sizes: np.ndarray
    head_weights: np.ndarray
    margin_weight: np.float32
    max_score: np.float32


_FLOATS = float32[::1]
_SCORER_TYPE = types.NamedTuple(
    [int32[:, :, ::1], float32[:, ::1], _FLOATS, int64[::1], _FLOATS, float32, float32],
    CompiledScorer,
)
_INPUT_TYPES = _SCORER_TYPE, declare_input(int32, 3), declare_input(float32, 3), _FLOATS


def compile_scorer(scorer: Scorer) -> CompiledScorer:
    """Quantize `scorer`. Its shapes are validated here, because kernels do not check bounds."""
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
    return CompiledScorer(
        *quantize_weights(scorer.weights, scorer.biases),
        head_sizes,
        np.array(scorer.head_weights, np.float32),
        np.float32(scorer.margin_weight if len(head_sizes) > 1 else 0),
        np.float32(scorer.max_score),
    )


@inline_function
def _multiply_tile(
    weights: np.ndarray, tile: int, codes: np.ndarray, code_index: int, outputs: np.ndarray
) -> None:
    """Store the integer dot products of `LANE_COUNT` frames and `TILE_OUTPUTS` weight vectors."""
    quad_count, weight_index = codes.shape[1], tile * weights.shape[1] * TILE_OUTPUTS
    length, start = min(SPAN_QUADS, quad_count), tile * TILE_OUTPUTS * LANE_COUNT
    totals = simd.multiply_quads(codes, code_index, weights, weight_index, length)
    for output, total in enumerate(totals):
        simd.store_vector(outputs, start + output * LANE_COUNT, total)
    for quad in range(SPAN_QUADS, quad_count, SPAN_QUADS):
        code_index += SPAN_QUADS * BLOCK_ROWS
        weight_index += (1 + SPAN_QUADS) * TILE_OUTPUTS
        length = min(SPAN_QUADS, quad_count - quad)
        totals = simd.multiply_quads(codes, code_index, weights, weight_index, length)
        for output, total in enumerate(totals):
            index = start + output * LANE_COUNT
            simd.store_vector(outputs, index, simd.add_lanes(total, load_vector(outputs, index)))


@inline_function
def _combine_outputs(
    scorer: CompiledScorer, outputs: np.ndarray, factors: np.ndarray, index: int
) -> Any:
    scales = load_vector(factors, index)
    exact = load_vector(factors, index + BLOCK_ROWS), load_vector(factors, index + 2 * BLOCK_ROWS)
    lowest = broadcast_scalar(np.float32(-np.inf))
    scores, largest, runner_up = broadcast_scalar(np.float32(0)), lowest, lowest
    output = np.uint64(0)
    for head in range(len(scorer.head_sizes)):
        best = lowest
        for _ in range(scorer.head_sizes[head]):
            value = simd.multiply_add(
                load_vector(outputs, np.int64(output) * LANE_COUNT),
                simd.multiply_lanes(scales, broadcast_scalar(scorer.factors[output, 0])),
                broadcast_scalar(scorer.biases[output]),
            )
            value = simd.multiply_add(exact[0], broadcast_scalar(scorer.factors[output, 1]), value)
            value = simd.multiply_add(exact[1], broadcast_scalar(scorer.factors[output, 2]), value)
            best = simd.select_maximum(best, value)
            output += np.uint64(1)
        scores = simd.multiply_add(best, broadcast_scalar(scorer.head_weights[head]), scores)
        runner_up = simd.select_maximum(runner_up, simd.select_minimum(largest, best))
        largest = simd.select_maximum(largest, best)
    if scorer.margin_weight:
        margins = simd.subtract_lanes(runner_up, largest)
        scores = simd.multiply_add(margins, broadcast_scalar(scorer.margin_weight), scores)
    return simd.select_minimum(scores, broadcast_scalar(scorer.max_score))


@compile_kernel(*_INPUT_TYPES, int64, _FLOATS, allocates=False)
def _score_blocks(
    scorer: CompiledScorer,
    codes: np.ndarray,
    factors: np.ndarray,
    outputs: np.ndarray,
    row: int,
    scores: np.ndarray,
) -> None:
    """Fill `scores`, starting at `row`. Both are multiples of `BLOCK_ROWS`."""
    tile_count, block_size = len(scorer.codes), codes.shape[1] * BLOCK_ROWS
    for index in range(0, len(scores), LANE_COUNT):
        block, lane = divmod(row + index, BLOCK_ROWS)
        offset = block * block_size
        # Each tile prefetches a share of a later block, so that memory and arithmetic overlap.
        ahead = offset + lane * codes.shape[1] + block_size + _PREFETCH_ELEMENTS
        line, line_count = 0, codes.shape[1] * LANE_COUNT // _CACHE_LINE_ELEMENTS
        for tile in range(tile_count):
            while line * tile_count < (tile + 1) * line_count:
                simd.prefetch_element(codes, ahead + line * _CACHE_LINE_ELEMENTS)
                line += 1
            _multiply_tile(scorer.codes, tile, codes, offset + lane, outputs)
        start = block * factors.shape[1] * BLOCK_ROWS + lane
        for column in range(1 + EXACT_COLUMNS):
            for element in range(0, LANE_COUNT, _CACHE_LINE_ELEMENTS):
                simd.prefetch_element(
                    factors, start + (_PREFETCH_FACTORS + column) * BLOCK_ROWS + element
                )
        simd.store_vector(scores, index, _combine_outputs(scorer, outputs, factors, start))


def _create_inputs(
    scorer: CompiledScorer, frames: QuantizedFrames
) -> tuple[CompiledScorer, np.ndarray, np.ndarray, np.ndarray]:
    # A scorer that uses only the exact columns does not read the codes.
    codes = frames.codes if scorer.codes.any() else frames.codes[:, :0].copy()
    outputs = allocate_aligned(scorer.biases.nbytes * LANE_COUNT).view(np.float32)
    return scorer, codes, frames.factors, outputs


def score_rows(
    scorer: CompiledScorer, frames: QuantizedFrames, start: int, stop: int
) -> np.ndarray:
    """Return the score of each frame in `[start, stop)`."""
    first = start - start % BLOCK_ROWS
    scores = np.empty(stop + -stop % BLOCK_ROWS - first, np.float32)
    _score_blocks(*_create_inputs(scorer, frames), first, scores)
    return scores[start - first : stop - first]


@compile_kernel(*_INPUT_TYPES, declare_input(uint32), _FLOATS)
def _score_groups(
    scorer: CompiledScorer,
    codes: np.ndarray,
    factors: np.ndarray,
    outputs: np.ndarray,
    run_offsets: np.ndarray,
    run_scores: np.ndarray,
) -> None:
    scores = np.zeros(_CHUNK_ROWS + PREFIX_LANE_COUNT, np.float32)
    chunk_start = chunk_stop = row = 0
    for run in range(len(run_scores)):
        best = np.float32(-np.inf)
        while row < run_offsets[run + 1]:
            if row == chunk_stop:
                chunk_start, chunk_stop = row, min(row + _CHUNK_ROWS, len(codes) * BLOCK_ROWS)
                _score_blocks(scorer, codes, factors, outputs, row, scores[: chunk_stop - row])
            length = min(run_offsets[run + 1], chunk_stop, row + PREFIX_LANE_COUNT) - row
            best = max(best, simd.find_prefix_maximum(scores, row - chunk_start, length))
            row += length
        run_scores[run] = best


def score_runs(
    scorer: CompiledScorer, frames: QuantizedFrames, run_offsets: np.ndarray
) -> np.ndarray:
    """Return the highest score in each run of frames."""
    run_count = len(run_offsets) - 1
    if run_count == run_offsets[-1]:
        return score_rows(scorer, frames, 0, run_count)
    run_scores = np.empty(run_count, np.float32)
    _score_groups(*_create_inputs(scorer, frames), run_offsets, run_scores)
    return run_scores
