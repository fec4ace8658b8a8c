"""Deduplication and sharding of one batch of uploaded frames.

Rows belong to the shard of their unit. A fingerprint belongs to the shard of its own hash, so each
one is looked up in one shard, whatever unit its frame is uploaded with.
"""

from collections.abc import Sequence
from concurrent.futures import Executor

import numpy as np
import pyarrow as pa

from fedlabel.pool.hashing import Domain, get_shards, hash_text, hash_units, hash_vectors
from fedlabel.pool.lookup import Probe, ProbeResult
from fedlabel.pool.rows import Rows
from fedlabel.pool.segment import ExpiredUnits, Segment, build_segment
from fedlabel.pool.text import TextColumn
from fedlabel.tables.frames import FrameBatch


def _convert_text(strings: pa.StringArray | None, row_count: int) -> TextColumn:
    if strings is None or row_count == 0:
        return TextColumn.create_empty(row_count)
    strings = strings.fill_null("").cast(pa.string())
    _, offsets, data = strings.buffers()
    return TextColumn(
        np.frombuffer(offsets, np.int32, row_count + 1, 4 * strings.offset),
        np.frombuffer(data, np.uint8),
    )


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


class Upload:
    """A hashed batch. A row is a duplicate if its id or vector is stored or in an earlier row."""

    def __init__(self, batch: FrameBatch, shard_count: int) -> None:
        self._batch = batch
        self._frame_ids = _convert_text(batch.frame_ids, len(batch))
        self._group_ids = _convert_text(batch.group_ids, len(batch))
        frame_hashes = hash_text(self._frame_ids, Domain.FRAME_ID)
        self._row_units = hash_units(frame_hashes, self._group_ids)
        self._units = _DistinctHashes(self._row_units, shard_count)
        fingerprints = np.concatenate([frame_hashes, hash_vectors(batch.features)])
        self._fingerprints = _DistinctHashes(fingerprints, shard_count)

    def get_probe(self, shard: int) -> Probe:
        return Probe(
            self._fingerprints.values[self._fingerprints.shard_slices[shard]],
            self._units.values[self._units.shard_slices[shard]],
        )

    def build_segments(
        self, results: Sequence[ProbeResult], sequence: int, executor: Executor | None = None
    ) -> dict[int, Segment]:
        """Return the new segment of each shard that gains rows or fingerprints.

        `results` answers every shard's probe, against all uploads before `sequence`.
        """
        fingerprints = self._fingerprints
        is_known = np.concatenate([result.is_known for result in results])
        is_duplicate = is_known[fingerprints.inverse] | fingerprints.is_repeat
        is_accepted = ~np.logical_or(*is_duplicate.reshape(2, len(self._batch)))
        is_added = np.zeros(len(fingerprints.values), bool)
        is_added[fingerprints.inverse[np.tile(is_accepted, 2)]] = True

        rows = self._create_rows(results, sequence)
        order = self._units.stable_order[is_accepted[self._units.stable_order]]

        def build_shard(row_slice: slice, shard_slice: slice) -> Segment | None:
            added = fingerprints.values[shard_slice][is_added[shard_slice]]
            indices = order[row_slice]
            if len(added) or len(indices):
                return build_segment(rows.take_rows(indices), added, ExpiredUnits())
            return None

        slices = _split_by_shard(rows.units[order], len(results)), fingerprints.shard_slices
        segments = executor.map(build_shard, *slices) if executor else map(build_shard, *slices)
        return {shard: segment for shard, segment in enumerate(segments) if segment}

    def _create_rows(self, results: Sequence[ProbeResult], sequence: int) -> Rows:
        batch = self._batch
        stored_sequences = np.concatenate([result.unit_sequences for result in results])
        unit_sequences = np.where(stored_sequences, stored_sequences, np.uint32(sequence))
        captured_at = np.nan if batch.captured_at is None else batch.captured_at
        return Rows(
            units=self._row_units,
            sequences=np.broadcast_to(np.uint32(sequence), len(batch)),
            unit_sequences=unit_sequences[self._units.inverse],
            features=batch.features,
            captured_at=np.broadcast_to(captured_at, len(batch)),
            frame_ids=self._frame_ids,
            group_ids=self._group_ids,
            image_uris=_convert_text(batch.image_uris, len(batch)),
        )
