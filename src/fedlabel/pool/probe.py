"""Looks up the hashes of an upload in a shard. Its cost limits ingestion into a large pool."""

from collections.abc import Sequence

import numpy as np
from numba import uint64

from fedlabel.pool.compiler import compile_kernel, declare_input
from fedlabel.pool.hashing import match_sorted
from fedlabel.pool.lookup import Probe, ProbeResult
from fedlabel.pool.segment import Segment

_INTERPOLATION_COUNT = 3
_WINDOW = 8
_BATCH_SIZE = 256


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


def probe_segments(segments: Sequence[Segment], probe: Probe) -> ProbeResult:
    is_known = np.zeros(len(probe.fingerprints), bool)
    unit_sequences = np.zeros(len(probe.units), np.uint32)
    for segment in segments:
        is_known[match_sorted(segment.fingerprints, probe.fingerprints, find_positions)[0]] = True
        for units, sequences in (segment.run_units, segment.unit_sequences), segment.expired:
            matches, positions = match_sorted(units, probe.units, find_positions)
            unit_sequences[matches] = sequences[positions]
    return ProbeResult(is_known, unit_sequences)
