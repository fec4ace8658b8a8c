"""Deduplication and sharding of one batch of uploaded frames.

Rows belong to the shard of their unit. A fingerprint belongs to the shard of its own hash, so each
one is looked up in one shard, whatever unit its frame is uploaded with.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from fedlabel.pool.hashing import Domain, get_shards, hash_text, hash_units
from fedlabel.pool.lookup import Probe, ProbeResult
from fedlabel.pool.rows import Rows
from fedlabel.pool.segment import ExpiredUnits, Segment, build_segment
from fedlabel.pool.text import TextColumn
from fedlabel.pool.vector_hash import hash_vectors
from fedlabel.tables.frames import FrameBatch


def _convert_text(strings: pa.StringArray | None, row_count: int) -> TextColumn:
    if strings is None or row_count == 0:
        return TextColumn.create_empty(row_count)
    if strings.null_count or strings.type != pa.string():
        strings = strings.fill_null("").cast(pa.string())
    _, offsets, data = strings.buffers()
    return TextColumn(
        np.frombuffer(offsets, np.int32, row_count + 1, 4 * strings.offset),
        np.frombuffer(data, np.uint8),
    )


def _take_text(strings: pa.StringArray | None, indices: np.ndarray) -> TextColumn:
    """Arrow copies whole strings, where `TextColumn.take_rows` computes an index for each byte."""
    return _convert_text(None if strings is None else strings.take(indices), len(indices))


def _split_by_shard(sorted_hashes: np.ndarray, shard_count: int) -> list[slice]:
    bounds = np.searchsorted(get_shards(sorted_hashes, shard_count), np.arange(shard_count + 1))
    return [slice(bounds[shard], bounds[shard + 1]) for shard in range(shard_count)]


class _DistinctHashes:
    """`np.unique` without its stable sort, which is several times slower than the SIMD sort."""

    def __init__(self, hashes: np.ndarray, shard_count: int) -> None:
        order = np.argsort(hashes)
        sorted_hashes = hashes[order]
        is_start = np.ones(len(hashes), bool)
        is_start[1:] = sorted_hashes[1:] != sorted_hashes[:-1]
        sorted_indices = np.cumsum(is_start) - 1
        self.values = sorted_hashes[is_start]
        self.shard_slices = _split_by_shard(self.values, shard_count)
        self.inverse = np.empty_like(order)
        """The index in `values` of each input."""
        self.inverse[order] = sorted_indices
        if len(self.values) < len(hashes):
            order = np.sort(sorted_indices << 32 | order) & 0xFFFF_FFFF
        self.stable_order = order
        self.is_repeat = np.zeros(len(hashes), bool)
        """Whether each input equals an earlier one."""
        self.is_repeat[order[~is_start]] = True


class AcceptedRows(NamedTuple):
    """The rows of an upload that are not duplicates, ordered by unit."""

    sequence: int
    indices: np.ndarray
    units: np.ndarray
    unit_sequences: np.ndarray
    fingerprints: np.ndarray
    """Sorted."""


def concatenate_results(results: Sequence[ProbeResult]) -> ProbeResult:
    """Combine the results of all shards into the result of `Upload.probe`."""
    return ProbeResult(
        np.concatenate([result.is_known for result in results]),
        np.concatenate([result.unit_sequences for result in results]),
    )


class Upload:
    """A hashed batch. A row is a duplicate if its id or vector is stored or in an earlier row."""

    def __init__(self, batch: FrameBatch, shard_count: int) -> None:
        self._batch = batch
        frame_hashes = hash_text(_convert_text(batch.frame_ids, len(batch)), Domain.FRAME_ID)
        self._row_units = hash_units(frame_hashes, _convert_text(batch.group_ids, len(batch)))
        self._units = _DistinctHashes(self._row_units, shard_count)
        fingerprints = np.concatenate([frame_hashes, hash_vectors(batch.features)])
        self._fingerprints = _DistinctHashes(fingerprints, shard_count)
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
        added = fingerprints.values
        if result.is_known.any() or fingerprints.is_repeat.any():
            is_duplicate = result.is_known[fingerprints.inverse] | fingerprints.is_repeat
            is_accepted = ~np.logical_or(*is_duplicate.reshape(2, len(self._batch)))
            is_added = np.zeros(len(added), bool)
            is_added[fingerprints.inverse[np.tile(is_accepted, 2)]] = True
            added, indices = added[is_added], indices[is_accepted[indices]]
        stored = result.unit_sequences[self._units.inverse[indices]]
        unit_sequences = np.where(stored, stored, np.uint32(sequence))
        return AcceptedRows(sequence, indices, self._row_units[indices], unit_sequences, added)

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
            frame_ids=_take_text(self._batch.frame_ids, indices),
            group_ids=_take_text(self._batch.group_ids, indices),
            image_uris=_take_text(self._batch.image_uris, indices),
        )
