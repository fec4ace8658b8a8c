"""Looks up the hashes of an upload in a shard. Its cost limits ingestion into a large pool."""

from collections.abc import Iterable, Sequence

import numpy as np
from numba import uint64

from fedlabel.storage.pool.compiler import compile_kernel, declare_input
from fedlabel.storage.pool.lookup import Probe, ProbeResult
from fedlabel.storage.pool.segment import Segment

_INTERPOLATION_COUNT = 3
_WINDOW = 8
_BATCH_SIZE = 256
_MAX_MERGED_HASHES_PER_QUERY = 4
"""Up to this ratio, a merge join is faster than a search for each query."""


@compile_kernel(declare_input(uint64), declare_input(uint64))
def find_positions(hashes: np.ndarray, queries: np.ndarray) -> np.ndarray:
    """Return `np.searchsorted(hashes, queries)` by interpolation, or by bisection if skewed.

    Each interpolation reduces the error to its square root. It is applied to a batch of queries at
    a time, so that their cache misses overlap.
    """
    if len(hashes) <= _WINDOW:
        return np.searchsorted(hashes, queries)
    density, last = len(hashes) / (np.float64(hashes[-1] - hashes[0]) + 1), len(hashes) - 1.0
    positions = np.full(len(queries), len(hashes) // 2)
    for first in range(0, len(queries), _BATCH_SIZE):
        batch = range(np.uint64(first), np.uint64(min(first + _BATCH_SIZE, len(queries))))
        for _ in range(1 + _INTERPOLATION_COUNT):
            for index in batch:
                value = hashes[np.uint64(positions[index])]
                half_distance = np.int64(queries[index] >> 1) - np.int64(value >> 1)
                estimate = positions[index] + 0.5 + half_distance * (2 * density)
                positions[index] = np.int64(min(max(estimate, 0.0), last))
        for index in batch:
            start = min(max(positions[index] - _WINDOW // 2, 0), len(hashes) - _WINDOW)
            lower_count = 0
            for offset in range(_WINDOW):
                lower_count += hashes[np.uint64(start + offset)] < queries[index]
            positions[index] = start + lower_count
            if lower_count in (0, _WINDOW):
                positions[index] = np.searchsorted(hashes, queries[index])
    return positions


@compile_kernel(declare_input(uint64), declare_input(uint64))
def match_hashes(hashes: np.ndarray, queries: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Like `hashing.match_sorted`, for sorted `queries`."""
    matches, positions = np.empty(len(queries), np.int64), np.empty(len(queries), np.int64)
    match_count = 0
    if len(hashes) > _MAX_MERGED_HASHES_PER_QUERY * len(queries):
        for index, position in enumerate(find_positions(hashes, queries)):
            if position < len(hashes) and hashes[position] == queries[index]:
                matches[match_count], positions[match_count] = index, position
                match_count += 1
    else:
        index = position = 0
        while index < len(queries) and position < len(hashes):
            query, value = queries[np.uint64(index)], hashes[np.uint64(position)]
            if query == value:
                matches[match_count], positions[match_count] = index, position
                match_count += 1
            index += query <= value
            position += query > value
    return matches[:match_count], positions[:match_count]


def extend_result(
    result: ProbeResult,
    probe: Probe,
    fingerprints: Iterable[np.ndarray],
    units: Iterable[tuple[np.ndarray, np.ndarray]],
) -> ProbeResult:
    """Add the matches among sorted `fingerprints`, and among sorted `units` with sequences."""
    is_known, unit_sequences = result.is_known.copy(), result.unit_sequences.copy()
    for hashes in fingerprints:
        is_known[match_hashes(hashes, probe.fingerprints)[0]] = True
    for hashes, sequences in units:
        if len(hashes):
            matches, positions = match_hashes(hashes, probe.units)
            unit_sequences[matches] = sequences[positions]
    return ProbeResult(is_known, unit_sequences)


def probe_segments(segments: Sequence[Segment], probe: Probe) -> ProbeResult:
    empty = ProbeResult(
        np.zeros(len(probe.fingerprints), bool), np.zeros(len(probe.units), np.uint32)
    )
    units = [(segment.run_units, segment.unit_sequences) for segment in segments]
    units += [segment.expired for segment in segments]
    return extend_result(empty, probe, [segment.fingerprints for segment in segments], units)
