"""Extracts, from a file that survives on a worker, what a backup lacks.

Such a unit may have paid for queries, or been assigned. Its hashes must be in the restored pool, so
that a second upload cannot give it a new budget.
"""

import numpy as np
import pyarrow as pa

from fedlabel.services.worker.manifest import Manifest
from fedlabel.storage.pool.hash_segment import NO_HASHES, build_hash_segment
from fedlabel.storage.pool.hashing import get_shards
from fedlabel.storage.pool.lookup import Probe, ProbeResult
from fedlabel.storage.pool.rows import Rows
from fedlabel.storage.pool.segment import ExpiredUnits, Segment, build_segment
from fedlabel.storage.pool.text import TextColumn
from fedlabel.storage.tables.frames import FrameBatch

OLDEST_SEQUENCE = 1
"""Given to a unit of unknown age. No unit has spent more, and none is retired earlier."""


def build_oldest_segment(
    feature_count: int, probe: Probe, result: ProbeResult, _: int
) -> Segment | None:
    return build_hash_segment(feature_count, probe, result, OLDEST_SEQUENCE)


def _convert_text(column: TextColumn) -> pa.StringArray:
    offsets = pa.py_buffer(column.offsets.astype(np.int32))
    return pa.StringArray.from_buffers(len(column.offsets) - 1, offsets, pa.py_buffer(column.data))


def split_missing_rows(rows: Rows, backup: Manifest, is_same_pool: bool) -> tuple[Rows, FrameBatch]:
    """Return the rows of old units whose shard `backup` omits, and the frames uploaded after it.

    The former cannot be ingested again: other shards hold their fingerprints, and the ledger refers
    to their sequences.
    """
    is_omitted_shard = np.array([not shard.segments for shard in backup.shards])
    is_omitted = is_omitted_shard[get_shards(rows.units, backup.shard_count)]
    is_omitted &= rows.unit_sequences <= backup.sequence
    omitted = rows.take_rows(np.flatnonzero(is_omitted))
    is_later = rows.sequences > (backup.sequence if is_same_pool else 0)
    later = rows.take_rows(np.flatnonzero(is_later & ~is_omitted))
    batch = FrameBatch(
        _convert_text(later.frame_ids),
        later.features.astype(np.float32, copy=False),
        _convert_text(later.group_ids),
        later.captured_at,
        _convert_text(later.image_uris),
    )
    return omitted._replace(sequences=np.minimum(omitted.sequences, backup.sequence + 1)), batch


class RunCopier:
    """Copies each run once, although a merged file and its sources may both survive."""

    def __init__(self) -> None:
        self._copied_keys = NO_HASHES

    def build_segment(
        self, rows: Rows, probe: Probe, result: ProbeResult, _: int
    ) -> Segment | None:
        """Return the new runs of the units in `probe`, with their original sequences."""
        rows = rows.take_rows(np.flatnonzero(np.isin(rows.units, probe.units)))
        run_keys = rows.units ^ rows.sequences
        stored = result.unit_sequences[np.searchsorted(probe.units, rows.units)]
        # The file of a failed upload can give a unit another sequence, and so a second first run.
        is_new = (stored == 0) | (stored == rows.unit_sequences)
        indexes = np.flatnonzero(is_new & ~np.isin(run_keys, self._copied_keys))
        if len(indexes) == 0:
            return None
        return build_segment(rows.take_rows(indexes), NO_HASHES, ExpiredUnits())

    def mark_copied(self, rows: Rows) -> None:
        self._copied_keys = np.union1d(self._copied_keys, rows.units ^ rows.sequences)
