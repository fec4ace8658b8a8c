"""The SIMD form of `fedlabel.learning.model.scorer.score_encoded` over quantized frames.

One 8-bit matrix product gives the outputs of all strata. Only their running maximum is stored.
"""

from typing import Any, NamedTuple

import numpy as np
from numba import float32, int32, int64, types, uint8, uint32

from fedlabel.errors import InvalidInputError
from fedlabel.learning.model.scorer import MAX_STRATUM_COUNT, Scorer
from fedlabel.storage.pool import simd
from fedlabel.storage.pool.compiler import compile_kernel, declare_input, inline_function
from fedlabel.storage.pool.quantization import MAX_MAGNITUDE, QuantizedFrames, quantize_weights
from fedlabel.storage.pool.simd import (
    BLOCK_ROWS,
    LANE_COUNT,
    PREFIX_LANE_COUNT,
    TILE_OUTPUTS,
    broadcast_element,
    broadcast_scalar,
    load_vector,
)

_CHUNK_ROWS = 16 * BLOCK_ROWS
"""Frame scores exist only for this many rows at a time, in the L1 cache."""
_CACHE_LINE_ELEMENTS = 16
_PREFETCH_ROWS = 2 * BLOCK_ROWS
_MIN_OUTPUT = np.float32(-1000 * MAX_MAGNITUDE)
"""Below every output, and finite, so that even a frame encoded as NaN gets a finite score."""
_SCALE, _LAST_WEIGHT, _BIAS, _FACTOR_COUNT = range(4)


class CompiledScorer(NamedTuple):
    """A `Scorer` as kernel arguments. Outputs with a bias of -inf pad the last tile."""

    codes: np.ndarray
    factors: np.ndarray
    """`[output, _FACTOR_COUNT]`."""
    score_gains: np.ndarray
    score_offsets: np.ndarray
    converts_outputs: bool
    """False if all gains are 1 and all offsets 0."""
    reads_codes: np.ndarray
    """For each tile. If only the last column has weights, one quad gives the zero products."""


class RunScores(NamedTuple):
    """The first frame with the highest score in each run of a segment."""

    strata: np.ndarray
    scores: np.ndarray
    rows: np.ndarray
    """Empty if every run has one frame."""

    def get_rows(self, runs: np.ndarray) -> np.ndarray:
        return self.rows[runs] if len(self.rows) else runs


_FLOATS = float32[::1]
_SCORER_TYPE = types.NamedTuple(
    [int32[:, :, ::1], float32[:, ::1], _FLOATS, _FLOATS, types.boolean, types.boolean[::1]],
    CompiledScorer,
)
_INPUT_TYPES = _SCORER_TYPE, declare_input(int32, 3), declare_input(float32, 3)


def _validate_scorer(scorer: Scorer) -> None:
    """Kernels do not check bounds."""
    stratum_count = scorer.biases.size
    if not 1 <= stratum_count <= MAX_STRATUM_COUNT:
        raise InvalidInputError(
            f"scorer.biases has {stratum_count} strata; expected 1 to {MAX_STRATUM_COUNT}"
        )
    for name in ("weights", "biases", "score_gains", "score_offsets"):
        values = getattr(scorer, name)
        shape = (scorer.encoder.output_count, stratum_count)[name != "weights" :]
        if values.shape != shape or not (np.abs(values) <= MAX_MAGNITUDE).all():
            raise InvalidInputError(
                f"scorer.{name} must have shape {shape} and magnitudes of at most "
                f"{MAX_MAGNITUDE:g}; its shape is {values.shape}"
            )


def compile_scorer(scorer: Scorer) -> CompiledScorer:
    """Validate and quantize `scorer`."""
    _validate_scorer(scorer)
    codes, scales = quantize_weights(scorer.weights[:-1])
    factors = np.tile(np.array([0, 0, -np.inf], np.float32), (len(codes) * TILE_OUTPUTS, 1))
    factors[: len(scales)] = np.column_stack([scales, scorer.weights[-1], scorer.biases])
    gains, offsets = np.array([scorer.score_gains, scorer.score_offsets], np.float32)
    converts_outputs = bool((gains != 1).any() or offsets.any())
    has_weights = np.asarray(codes.any(axis=(1, 2)))
    return CompiledScorer(codes, factors, gains, offsets, converts_outputs, has_weights)


@inline_function
def _compute_outputs(
    scorer: CompiledScorer, output: int, products: Any, factors: np.ndarray, factor_index: int
) -> Any:
    start = output * _FACTOR_COUNT
    exact_terms = simd.multiply_add(
        load_vector(factors, factor_index + BLOCK_ROWS),
        broadcast_element(scorer.factors, start + _LAST_WEIGHT),
        broadcast_element(scorer.factors, start + _BIAS),
    )
    output_scale = broadcast_element(scorer.factors, start + _SCALE)
    scales = simd.multiply_lanes(output_scale, load_vector(factors, factor_index))
    return simd.multiply_add(products, scales, exact_terms)


@compile_kernel(*_INPUT_TYPES, int64, int32[::1], _FLOATS, allocates=False)
def _score_blocks(
    scorer: CompiledScorer,
    codes: np.ndarray,
    factors: np.ndarray,
    first_row: int,
    strata: np.ndarray,
    scores: np.ndarray,
) -> None:
    """Fill `strata` and `scores` from `first_row` on. All three are whole blocks."""
    row_size, tile_count = codes.shape[1] * int(scorer.reads_codes.any()), len(scorer.codes)
    lines_per_tile = -(-LANE_COUNT * row_size // (_CACHE_LINE_ELEMENTS * tile_count))
    for index in range(0, len(scores), LANE_COUNT):
        lane = index & (BLOCK_ROWS - 1)
        block_row = first_row + index - lane
        code_index, factor_index = block_row * row_size + lane, 2 * block_row + lane
        ahead = (first_row + index + _PREFETCH_ROWS) * row_size
        maxima, best = broadcast_scalar(_MIN_OUTPUT), broadcast_scalar(np.int32(0))
        for tile in range(tile_count):
            # Each tile prefetches a share of a later block, so that memory and arithmetic overlap.
            for _ in range(lines_per_tile):
                simd.prefetch_element(codes, ahead)
                ahead += _CACHE_LINE_ELEMENTS
            output, quad_count = tile * TILE_OUTPUTS, row_size if scorer.reads_codes[tile] else 1
            indexes = code_index, output * scorer.codes.shape[1]
            for products in simd.multiply_tile(codes, scorer.codes, indexes, quad_count):
                values = _compute_outputs(scorer, output, products, factors, factor_index)
                best = simd.select_where_greater(
                    (values, maxima), broadcast_scalar(np.int32(output)), best
                )
                maxima = simd.select_where_greater((values, maxima), values, maxima)
                output += 1
        simd.store_vector(strata, index, best)
        simd.store_vector(scores, index, maxima)
    for index in range(len(scores) * scorer.converts_outputs):
        # An unsigned index needs no check for a negative value.
        stratum = np.uint32(strata[index])
        scores[index] = scores[index] * scorer.score_gains[stratum] + scorer.score_offsets[stratum]


@compile_kernel(*_INPUT_TYPES, uint8[::1], _FLOATS)
def _score_frames(
    scorer: CompiledScorer,
    codes: np.ndarray,
    factors: np.ndarray,
    frame_strata: np.ndarray,
    frame_scores: np.ndarray,
) -> None:
    strata, outputs = np.empty(_CHUNK_ROWS, np.int32), np.empty(_CHUNK_ROWS, np.float32)
    for row in range(0, len(frame_scores), _CHUNK_ROWS):
        _score_blocks(scorer, codes, factors, row, strata, outputs[: len(codes) * BLOCK_ROWS - row])
        for index in range(min(_CHUNK_ROWS, len(frame_scores) - row)):
            frame_strata[np.uint64(row + index)] = strata[index]
            frame_scores[np.uint64(row + index)] = outputs[index]


@compile_kernel(
    *_INPUT_TYPES,
    declare_input(uint32),
    types.NamedTuple([uint8[::1], _FLOATS, uint32[::1]], RunScores),
)
def _score_groups(
    scorer: CompiledScorer,
    codes: np.ndarray,
    factors: np.ndarray,
    run_offsets: np.ndarray,
    result: RunScores,
) -> None:
    strata = np.empty(_CHUNK_ROWS, np.int32)
    scores = np.zeros(_CHUNK_ROWS + PREFIX_LANE_COUNT, np.float32)
    row, first_row = 0, -_CHUNK_ROWS
    for run, end_row in enumerate(run_offsets[1:]):
        best_score = np.float32(-np.inf)
        while row < end_row:
            if row == first_row + _CHUNK_ROWS:
                first_row, length = row, min(_CHUNK_ROWS, len(codes) * BLOCK_ROWS - row)
                _score_blocks(scorer, codes, factors, row, strata, scores[:length])
            index = row - first_row
            length = min(end_row - row, _CHUNK_ROWS - index, PREFIX_LANE_COUNT)
            index += simd.find_prefix_argmax(scores, index, length)
            if scores[index] > best_score:
                best_score = result.scores[run] = scores[index]
                result.strata[run], result.rows[run] = strata[index], first_row + index
            row += length


def score_runs(
    scorer: CompiledScorer, frames: QuantizedFrames, run_offsets: np.ndarray
) -> RunScores:
    run_count = len(run_offsets) - 1
    has_groups = run_count < run_offsets[-1]
    result = RunScores(
        np.empty(run_count, np.uint8),
        np.empty(run_count, np.float32),
        np.empty(run_count if has_groups else 0, np.uint32),
    )
    if has_groups:
        _score_groups(scorer, *frames, run_offsets, result)
    else:
        _score_frames(scorer, *frames, result.strata, result.scores)
    return result
