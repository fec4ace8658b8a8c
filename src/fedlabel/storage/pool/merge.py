"""Compaction of a shard's segments."""

from collections.abc import Sequence

import numpy as np

from fedlabel.storage.pool.hashing import get_shards
from fedlabel.storage.pool.rows import concatenate_rows
from fedlabel.storage.pool.segment import ExpiredUnits, Segment, build_segment

MAX_MERGED_BYTES = 256 * 2**20
"""A merge needs about three times its output in memory."""
MIN_MERGE_COUNT = 32
MIN_GROWTH_FACTOR = 16
_MIN_FINAL_GROWTH_FACTOR = 3
"""For an output of over half the maximum, which is never merged again."""


def select_merge(
    byte_counts: Sequence[int],
    min_count: int = MIN_MERGE_COUNT,
    min_growth_factor: int = MIN_GROWTH_FACTOR,
) -> list[int]:
    """Return the indices of the segments to merge next, or none.

    The output is at least `min_growth_factor` times as large as the largest input. That is the
    base of the logarithm in the number of times that a row is rewritten.
    """
    order = sorted(range(len(byte_counts)), key=byte_counts.__getitem__)
    selected_count = total = 0
    for count, index in enumerate(order, start=1):
        size = byte_counts[index]
        total += size
        if total > MAX_MERGED_BYTES:
            break
        is_final = 2 * total > MAX_MERGED_BYTES and total >= _MIN_FINAL_GROWTH_FACTOR * size
        if is_final or (count >= min_count and total >= min_growth_factor * size):
            selected_count = count
    return sorted(order[:selected_count])


def merge_segments(
    segments: Sequence[Segment],
    min_sequence: int,
    shard: tuple[int, int] | None = None,
    erased_units: Sequence[int] = (),
) -> Segment:
    """Combine segments of one shard, and drop the rows of units below `min_sequence`.

    The rows of `erased_units` are dropped in the same way, so that their hashes remain.

    With `shard`, an index and a shard count, only the content of that shard is kept. The output
    does not depend on the order of `segments`, so every replica gets the same bytes.
    """
    shard_index, shard_count = shard or (0, 1)

    def mask_shard(hashes: np.ndarray) -> np.ndarray:
        return np.asarray(get_shards(hashes, shard_count) == shard_index)

    rows = concatenate_rows([segment.get_rows() for segment in segments])
    is_expired = rows.unit_sequences < min_sequence
    is_expired |= np.isin(rows.units, np.array(erased_units, np.uint64))
    parts = [segment.expired for segment in segments]
    parts.append(ExpiredUnits(rows.units[is_expired], rows.unit_sequences[is_expired]))
    units, indices = np.unique(np.concatenate([part.units for part in parts]), return_index=True)
    sequences = np.concatenate([part.sequences for part in parts])[indices]
    expired = ExpiredUnits(units[mask_shard(units)], sequences[mask_shard(units)])

    order = np.lexsort((rows.sequences, rows.units))
    is_kept = ~is_expired & mask_shard(rows.units)
    rows = rows.take_rows(order[is_kept[order]])
    fingerprints = np.sort(np.concatenate([segment.fingerprints for segment in segments]))
    return build_segment(rows, fingerprints[mask_shard(fingerprints)], expired)
