"""Recovers what workers still hold of the uploads that followed a backup.

Such a unit may have paid for queries, or been assigned. Its hashes must be in the restored pool, so
that a second upload cannot give it a new budget.
"""

import numpy as np
import pyarrow as pa

from fedlabel.storage.pool.hashing import get_shards
from fedlabel.storage.pool.lookup import Probe, ProbeResult
from fedlabel.storage.pool.segment import ExpiredUnits, Segment, build_segment
from fedlabel.storage.pool.text import TextColumn
from fedlabel.storage.tables.frames import FrameBatch


def _convert_text(column: TextColumn) -> pa.StringArray:
    offsets = pa.py_buffer(column.offsets.astype(np.int32))
    return pa.StringArray.from_buffers(len(column.offsets) - 1, offsets, pa.py_buffer(column.data))


def extract_later_frames(segment: Segment, sequence: int) -> FrameBatch:
    """Return the frames of `segment` that were uploaded after `sequence`."""
    rows = segment.get_rows()
    rows = rows.take_rows(np.flatnonzero(rows.sequences > sequence))
    return FrameBatch(
        _convert_text(rows.frame_ids),
        rows.features.astype(np.float32, copy=False),
        _convert_text(rows.group_ids),
        rows.captured_at,
        _convert_text(rows.image_uris),
    )


def create_probes(segment: Segment, shard_count: int) -> dict[int, Probe]:
    """Return the hashes in `segment` whose frames may no longer exist, keyed by shard index."""
    fingerprints, units = segment.fingerprints, segment.expired.units
    fingerprint_shards = get_shards(fingerprints, shard_count)
    unit_shards = get_shards(units, shard_count)
    return {
        index: Probe(fingerprints[fingerprint_shards == index], units[unit_shards == index])
        for index in np.union1d(fingerprint_shards, unit_shards).tolist()
    }


def build_hash_segment(
    source: Segment, probe: Probe, result: ProbeResult, sequence: int
) -> Segment | None:
    """Return a segment without rows that holds the unknown hashes of `probe`, if there are any."""
    fingerprints = probe.fingerprints[~result.is_known]
    units = probe.units[result.unit_sequences == 0]
    if len(fingerprints) + len(units) == 0:
        return None
    no_rows = source.get_rows().take_rows(np.empty(0, np.int64))
    return build_segment(no_rows, fingerprints, ExpiredUnits(units, np.full(len(units), sequence)))
