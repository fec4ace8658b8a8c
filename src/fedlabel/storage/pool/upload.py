"""Deduplication and sharding of one batch of uploaded frames.

Rows belong to the shard of their unit. A fingerprint belongs to the shard of its own hash, so each
one is looked up in one shard, whatever unit its frame is uploaded with.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numba import int64, uint64

from fedlabel.storage.pool.compiler import compile_kernel, declare_input
from fedlabel.storage.pool.frame_index import EMPTY_INDEX, FrameIndex
from fedlabel.storage.pool.hash_segment import NO_HASHES
from fedlabel.storage.pool.hashing import (
    Domain,
    hash_text,
    hash_tombstones,
    hash_units,
    hash_vectors,
    match_sorted,
)
from fedlabel.storage.pool.lookup import Probe, ProbeResult
from fedlabel.storage.pool.rows import Rows
from fedlabel.storage.pool.segment import ExpiredUnits, Segment, build_segment
from fedlabel.storage.pool.text import TextColumn
from fedlabel.storage.tables.frames import FrameBatch


def _convert_text(strings: pa.StringArray | None, row_count: int) -> TextColumn:
    if strings is None or row_count == 0:
        return TextColumn.create_empty(row_count)
    if strings.null_count or strings.type != pa.string():
        strings = strings.fill_null("").cast(pa.string())
    _, offsets, data = strings.buffers()
    return TextColumn(
        np.frombuffer(offsets, np.int32, row_count + 1, 4 * strings.offset).astype(np.int64),
        np.frombuffer(data, np.uint8),
    )


def _split_by_shard(sorted_hashes: np.ndarray, shard_count: int) -> list[slice]:
    """`first_hashes` holds the lowest hash that `get_shards` maps to each shard."""
    first_hashes = [-(-(shard << 32) // shard_count) << 32 for shard in range(shard_count)]
    starts = np.searchsorted(sorted_hashes, np.array(first_hashes, np.uint64)).tolist()
    return list(map(slice, starts, [*starts[1:], len(sorted_hashes)]))


@compile_kernel(declare_input(uint64), int64[::1])
def _group_hashes(hashes: np.ndarray, order: np.ndarray) -> tuple[np.ndarray, ...]:
    """Make the sorting permutation `order` stable, and return the arrays of `_DistinctHashes`."""
    values, inverse = np.empty(len(hashes), np.uint64), np.empty(len(hashes), np.int64)
    next_positions, value_count = np.empty(len(hashes), np.int64), 0
    is_start, is_repeat = np.empty(len(hashes), np.bool_), np.empty(len(hashes), np.bool_)
    for position, index in enumerate(order):
        is_start[position] = position == 0 or hashes[index] != values[value_count - 1]
        if is_start[position]:
            values[value_count], next_positions[value_count] = hashes[index], position
            value_count += 1
        inverse[index] = value_count - 1
    for index, value_index in enumerate(inverse):
        position = next_positions[value_index]
        order[position], is_repeat[index] = index, not is_start[position]
        next_positions[value_index] += 1
    return values[:value_count], inverse, is_repeat


class _DistinctHashes:
    """`np.unique` without its stable sort, which is several times slower than the SIMD sort.

    `inverse` is the index in `values` of each input, and `is_repeat` whether it occurred earlier.
    """

    def __init__(self, hashes: np.ndarray, shard_count: int) -> None:
        self.stable_order = np.argsort(hashes)
        self.values, self.inverse, self.is_repeat = _group_hashes(hashes, self.stable_order)
        self.shard_slices = _split_by_shard(self.values, shard_count)


class AcceptedRows(NamedTuple):
    """The rows of an upload that are not duplicates, ordered by unit."""

    sequence: int
    indices: np.ndarray
    units: np.ndarray
    unit_sequences: np.ndarray
    fingerprints: np.ndarray
    """Sorted."""
    conflict_indices: np.ndarray
    """The other rows whose id belongs to a frame with other features, in order."""

    def list_live_indices(self, min_sequence: int) -> np.ndarray:
        """Omit the rows of units below `min_sequence`, which the next compaction deletes."""
        return np.asarray(self.indices[self.unit_sequences >= min_sequence])


def concatenate_results(results: Sequence[ProbeResult]) -> ProbeResult:
    """Combine the results of all shards into the result of `Upload.probe`."""
    return ProbeResult(
        np.concatenate([result.is_known for result in results]),
        np.concatenate([result.unit_sequences for result in results]),
    )


class Upload:
    """A hashed batch. A row is dropped if its id or vector is stored or in an earlier row.

    So is every row of the sorted `erased_units`. A row whose id is in `index` belongs to the unit
    that it has there, and one with only its vector in `index` is a duplicate.
    """

    def __init__(
        self,
        batch: FrameBatch,
        shard_count: int,
        erased_units: np.ndarray = NO_HASHES,
        index: FrameIndex = EMPTY_INDEX,
    ) -> None:
        self._batch = batch
        self._frame_ids = _convert_text(batch.frame_ids, len(batch))
        self._group_ids = _convert_text(batch.group_ids, len(batch))
        self._image_uris = _convert_text(batch.image_uris, len(batch))
        frame_hashes = hash_text(self._frame_ids, Domain.FRAME_ID)
        file_units = hash_units(frame_hashes, self._group_ids)
        vector_hashes = hash_vectors(batch.features)
        id_rows, id_units = index.find_units(frame_hashes)
        vector_rows, vector_units = index.find_units(vector_hashes)
        self._row_units = file_units.copy()
        self._row_units[vector_rows] = vector_units
        self._row_units[id_rows] = id_units
        moved_rows = np.flatnonzero(self._row_units != file_units)
        links = np.stack([file_units[moved_rows], self._row_units[moved_rows]], axis=1)
        is_linked = np.isin(moved_rows, id_rows) & (links[:, 0] != frame_hashes[moved_rows])
        # A copy, such as a shutter frame, links no group: only an original that is its own unit.
        is_linked[index.find_units(links[:, 1])[0]] = True
        self.group_links = links[is_linked]
        """The file's unit and the stored unit of each frame that was imported in another unit."""
        self._dropped_rows = np.union1d(
            np.setdiff1d(vector_rows, id_rows), moved_rows[np.isin(links[:, 0], erased_units)]
        )
        self._units = _DistinctHashes(self._row_units, shard_count)
        fingerprints = np.concatenate([frame_hashes, vector_hashes])
        self._fingerprints = _DistinctHashes(fingerprints, shard_count)
        self._erased_indices = match_sorted(self._units.values, erased_units)[1]
        self._shard_count = shard_count
        self.probe = Probe(self._fingerprints.values, self._units.values)

    def get_probe(self, shard: int) -> Probe:
        return Probe(
            self._fingerprints.values[self._fingerprints.shard_slices[shard]],
            self._units.values[self._units.shard_slices[shard]],
        )

    def build_segments(self, results: Sequence[ProbeResult], sequence: int) -> dict[int, Segment]:
        """`results` answers every shard's probe, against all uploads before `sequence`."""
        return dict(self.serialize_rows(self.accept_rows(concatenate_results(results), sequence)))

    def accept_rows(self, result: ProbeResult, sequence: int) -> AcceptedRows:
        """`result` answers `probe`, against all uploads before `sequence`."""
        fingerprints, indices = self._fingerprints, self._units.stable_order
        added, conflicts = fingerprints.values, indices[:0]
        has_exclusions = len(self._erased_indices) or len(self._dropped_rows)
        if result.is_known.any() or fingerprints.is_repeat.any() or has_exclusions:
            is_duplicate = result.is_known[fingerprints.inverse] | fingerprints.is_repeat
            has_old_id, has_old_vector = is_duplicate.reshape(2, len(self._batch))
            has_old_vector[self._dropped_rows] = True
            is_accepted = ~(has_old_id | has_old_vector)
            has_erased_unit = np.isin(self._units.inverse, self._erased_indices)
            conflicts = np.flatnonzero(has_old_id & ~(has_old_vector | has_erased_unit))
            is_added = np.zeros(len(added), bool)
            is_added[fingerprints.inverse[np.tile(is_accepted, 2)]] = True
            # The fingerprints of these rows are stored, so that they cannot return in another unit.
            is_erased = is_accepted & has_erased_unit
            is_accepted &= ~is_erased
            added, indices = added[is_added], indices[is_accepted[indices]]
            if is_erased.any():
                erased = fingerprints.values[fingerprints.inverse[np.tile(is_erased, 2)]]
                added = np.sort(np.concatenate([added, hash_tombstones(erased)]))
        stored = result.unit_sequences[self._units.inverse[indices]]
        unit_sequences = np.where(stored, stored, np.uint32(sequence))
        units = self._row_units[indices]
        return AcceptedRows(sequence, indices, units, unit_sequences, added, conflicts)

    def serialize_rows(self, accepted: AcceptedRows) -> Iterator[tuple[int, Segment]]:
        """Yield each shard that gains rows or fingerprints, with its new segment."""
        row_slices = _split_by_shard(accepted.units, self._shard_count)
        added_slices = _split_by_shard(accepted.fingerprints, self._shard_count)
        for shard, (rows, added) in enumerate(zip(row_slices, added_slices, strict=True)):
            fingerprints = accepted.fingerprints[added]
            if rows.start < rows.stop or len(fingerprints):
                yield (
                    shard,
                    build_segment(self._take_rows(accepted, rows), fingerprints, ExpiredUnits()),
                )

    def _take_rows(self, accepted: AcceptedRows, rows: slice) -> Rows:
        indices, times = accepted.indices[rows], self._batch.captured_at
        return Rows(
            units=accepted.units[rows],
            sequences=np.broadcast_to(np.uint32(accepted.sequence), len(indices)),
            unit_sequences=accepted.unit_sequences[rows],
            features=self._batch.features.take(indices, axis=0),
            captured_at=np.broadcast_to(np.nan, len(indices)) if times is None else times[indices],
            frame_ids=self._frame_ids.take_rows(indices),
            group_ids=self._group_ids.take_rows(indices),
            image_uris=self._image_uris.take_rows(indices),
        )
