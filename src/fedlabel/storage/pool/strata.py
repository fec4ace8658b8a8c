"""Kernels over the strata and scores of a segment's runs: exclusion, histograms and tails."""

from typing import NamedTuple

import numpy as np
from numba import boolean, float32, int64, types, uint8, uint64

from fedlabel.storage.pool.compiler import compile_kernel, declare_input
from fedlabel.storage.pool.hashing import mix_word
from fedlabel.storage.pool.simd import EDGE_LANE_COUNT, count_reached_edges


class RunTable(NamedTuple):
    """One element of each array for each run, ordered by unit and then by upload."""

    units: np.ndarray
    strata: np.ndarray
    scores: np.ndarray
    is_candidate: np.ndarray
    """Whether the run represents its unit. A scan owns this array, and shares the other ones."""


_TABLE_TYPE = types.NamedTuple(
    [declare_input(uint64), uint8[::1], float32[::1], boolean[::1]], RunTable
)


@compile_kernel(_TABLE_TYPE, declare_input(int64))
def retain_best_runs(table: RunTable, continuation_runs: np.ndarray) -> None:
    """Among the candidates of each unit, retain the first one with the highest score."""
    best = 0
    for run in continuation_runs:
        if run == 0 or table.units[run - 1] != table.units[run]:
            continue
        if table.units[best] != table.units[run]:
            best = run - 1
        if not table.is_candidate[run]:
            continue
        if table.is_candidate[best] and table.scores[best] >= table.scores[run]:
            table.is_candidate[run] = False
        else:
            table.is_candidate[best], best = False, run


@compile_kernel(_TABLE_TYPE, declare_input(uint64), declare_input(int64))
def select_candidate_runs(table: RunTable, units: np.ndarray, first_runs: np.ndarray) -> np.ndarray:
    """Return the candidate run of each of `units` that has one, searching from `first_runs`."""
    runs, count = np.empty(len(units), np.int64), 0
    for index, unit in enumerate(units):
        for run in range(first_runs[index], len(table.units)):
            if table.units[run] != unit:
                break
            if table.is_candidate[run]:
                runs[count], count = run, count + 1
                break
    return runs[:count]


def pad_edges(edges: np.ndarray) -> np.ndarray:
    """Extend each row to whole vectors with NaN, which no score reaches."""
    stratum_count, bin_count = edges.shape
    padded = np.full((stratum_count, bin_count + -bin_count % EDGE_LANE_COUNT), np.nan, np.float32)
    padded[:, :bin_count] = edges
    return padded


@compile_kernel(_TABLE_TYPE, declare_input(float32, 2), int64[:, ::1], allocates=False)
def add_bin_counts(table: RunTable, edges: np.ndarray, counts: np.ndarray) -> None:
    """Add to `counts[s, n]` the candidates of stratum s that reach n of its padded `edges`."""
    edge_count = edges.shape[1]
    for run in range(len(table.units)):
        stratum, reached_count = table.strata[run], 0
        index = stratum * edge_count
        while index < (stratum + 1) * edge_count:
            reached_count += count_reached_edges(edges, index, table.scores[run])
            index += EDGE_LANE_COUNT
        counts[stratum, np.uint64(reached_count)] += table.is_candidate[run]


@compile_kernel(_TABLE_TYPE, declare_input(float32), declare_input(uint64), uint64)
def select_tail_runs(
    table: RunTable, min_scores: np.ndarray, hash_limits: np.ndarray, seed: np.uint64
) -> np.ndarray:
    """Return the candidates that reach `min_scores` and that `hashing.sample_units` selects."""
    runs, count = np.empty(len(table.units), np.uint32), 0
    for run in range(len(runs)):
        stratum = table.strata[run]
        if table.scores[run] >= min_scores[stratum] and table.is_candidate[run]:
            runs[count] = run
            count += mix_word(table.units[run] ^ seed) >> np.uint64(1) < hash_limits[stratum]
    return runs[:count].astype(np.int64)
