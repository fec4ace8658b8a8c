"""Kernels over ranks, the high halves of ranking keys.

A scan keeps 4 bytes for each run. The low half of a key, the tie-breaking hash, is computed only
for the runs that a query reaches.
"""

import numpy as np
from numba import float32, int64, uint32, uint64

from fedlabel.learning.model.ranking import TIE_BREAK_BITS
from fedlabel.storage.pool.compiler import compile_kernel, declare_input, inline_function
from fedlabel.storage.pool.hashing import JITTER_BITS, MIX_FINAL_SHIFT, MIX_ROUNDS

ABSENT = 0
"""The rank of a run that is not a candidate. Every finite score has a higher rank."""
BLOCK_RUNS = 64

_KEEP_ALL = np.uint64(2**63)
_CELL_COUNT = 2**15
_RANK_SHIFT = np.uint64(TIE_BREAK_BITS)
_QUERY_TYPES = declare_input(uint64), declare_input(uint32), declare_input(uint32), uint64


@inline_function
def _hash_unit(unit: np.uint64, seed: np.uint64) -> np.uint64:
    """The scalar form of `hashing.hash_with_salt`."""
    (first_shift, first_multiplier), (second_shift, second_multiplier) = MIX_ROUNDS
    value = unit ^ seed
    value = (value ^ value >> first_shift) * first_multiplier
    value = (value ^ value >> second_shift) * second_multiplier
    return value ^ value >> MIX_FINAL_SHIFT


@inline_function
def _compute_key(unit: np.uint64, rank: np.uint32, seed: np.uint64) -> np.uint64:
    return np.uint64(rank) << _RANK_SHIFT | _hash_unit(unit, seed) >> _RANK_SHIFT


@compile_kernel(declare_input(uint64), float32[::1], float32, uint64, uint64, uint64)
def convert_scores(
    units: np.ndarray,
    scores: np.ndarray,
    jitter: float,
    jitter_seed: np.uint64,
    keep_threshold: np.uint64,
    keep_seed: np.uint64,
) -> None:
    """Replace each score by the bits of its rank, after jitter and the keep decision."""
    if jitter:
        for run in range(len(units)):
            draw = np.int32(_hash_unit(units[run], jitter_seed) >> np.uint64(64 - JITTER_BITS))
            scores[run] += np.float32(draw) * np.float32(2.0**-JITTER_BITS) * jitter
    ranks = scores.view(np.uint32)
    for run in range(len(units)):
        # 2**31 is -0.0, which has the rank of 0.0.
        ranks[run] = ~ranks[run] if ranks[run] > 2**31 else ranks[run] | np.uint32(2**31)
    if keep_threshold < _KEEP_ALL:
        for run in range(len(units)):
            ranks[run] *= _hash_unit(units[run], keep_seed) >> np.uint64(1) < keep_threshold


@compile_kernel(declare_input(uint32))
def compute_block_maxima(ranks: np.ndarray) -> np.ndarray:
    maxima = np.empty(-(-len(ranks) // BLOCK_RUNS), np.uint32)
    for block in range(len(maxima)):
        values, best = ranks[block * BLOCK_RUNS : (block + 1) * BLOCK_RUNS], np.uint32(ABSENT)
        for index in range(len(values)):
            best = max(best, values[index])
        maxima[block] = best
    return maxima


@compile_kernel(*_QUERY_TYPES, uint64)
def collect_tail(
    units: np.ndarray, ranks: np.ndarray, maxima: np.ndarray, seed: np.uint64, min_key: np.uint64
) -> np.ndarray:
    """Return the units (row 0) and keys (row 1) of the candidates from `min_key`, unordered."""
    min_rank = max(np.uint32(min_key >> _RANK_SHIFT), np.uint32(ABSENT + 1))
    capacity = count = 0
    for block in range(len(maxima)):
        capacity += BLOCK_RUNS * (maxima[block] >= min_rank)
    tail = np.empty((2, capacity), np.uint64)
    for block in range(len(maxima)):
        if maxima[block] < min_rank:
            continue
        for run in range(block * BLOCK_RUNS, min((block + 1) * BLOCK_RUNS, len(ranks))):
            if ranks[run] >= min_rank:
                tail[0, count] = units[run]
                tail[1, count] = _compute_key(units[run], ranks[run], seed)
                count += tail[1, count] >= min_key
    return tail[:, :count]


@inline_function
def _index_edges(edges: np.ndarray) -> tuple[np.ndarray, np.ndarray, int]:
    """Divide the ranks from the first edge on into cells of 2**shift. The last cell is unbounded.

    Return the edges' ranks with a sentinel, the number of edges below each cell, and the shift.
    """
    edge_ranks = np.full(len(edges) + 1, 2**32)
    for index in range(len(edges)):
        edge_ranks[index] = edges[index] >> _RANK_SHIFT
    lower_counts, shift, cell = np.empty(_CELL_COUNT, np.uint32), 0, 0
    while edge_ranks[-2] - edge_ranks[0] >> shift >= _CELL_COUNT - 1:
        shift += 1
    for index in range(len(edge_ranks)):
        next_cell = (edge_ranks[index] - edge_ranks[0] >> shift) + 1
        lower_counts[cell:next_cell] = index
        cell = next_cell
    return edge_ranks, lower_counts, shift


@compile_kernel(*_QUERY_TYPES, declare_input(uint64), int64[::1])
def add_bin_counts(
    units: np.ndarray,
    ranks: np.ndarray,
    maxima: np.ndarray,
    seed: np.uint64,
    edges: np.ndarray,
    counts: np.ndarray,
) -> None:
    """Add to `counts[n]` the candidates that reach exactly n > 0 of the non-empty `edges`."""
    edge_ranks, lower_counts, shift = _index_edges(edges)
    min_rank = edge_ranks[0]
    for block in range(len(maxima)):
        if maxima[block] < min_rank:
            continue
        values = ranks[block * BLOCK_RUNS : (block + 1) * BLOCK_RUNS]
        for index in range(len(values)):
            rank = values[index]
            cell = min(max(rank - min_rank, 0) >> shift, _CELL_COUNT - 1)
            reached = np.uint64(lower_counts[cell])
            reached += np.uint64(rank > edge_ranks[reached])
            if rank >= edge_ranks[reached]:
                key = _compute_key(units[block * BLOCK_RUNS + index], rank, seed)
                reached = np.uint64(np.searchsorted(edges, key, side="right"))
            counts[reached] += rank != ABSENT
