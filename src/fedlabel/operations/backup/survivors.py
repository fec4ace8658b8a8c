"""Selects, from the files that survive on the workers, the rows that a restored pool lacks.

Rows keep their sequences, by which the ledger knows what their units have paid. Files overlap,
because a merged file, its sources and the files of a failed upload may all survive.
"""

import numpy as np

from fedlabel.storage.pool.hash_segment import NO_HASHES
from fedlabel.storage.pool.hashing import Domain, hash_text, match_sorted
from fedlabel.storage.pool.lookup import Probe, ProbeResult
from fedlabel.storage.pool.rows import Rows
from fedlabel.storage.pool.segment import ExpiredUnits, Segment, build_segment

OLDEST_SEQUENCE = 1
"""Given to a unit of unknown age. No unit has spent more, and none is retired earlier."""


def list_row_keys(rows: Rows) -> np.ndarray:
    """Return the hashes of the frame ids, and of the units whose first run is among `rows`."""
    first_units = rows.units[rows.sequences == rows.unit_sequences]
    return np.union1d(hash_text(rows.frame_ids, Domain.FRAME_ID), first_units)


class RowCopier:
    """`backup_keys` are the `list_row_keys` of the segments that the pool starts with."""

    def __init__(self, backup_keys: list[np.ndarray]) -> None:
        self._backup_keys = np.sort(np.concatenate([NO_HASHES, *backup_keys]))
        self._copied_keys = NO_HASHES

    def select_new_rows(self, rows: Rows) -> Rows:
        is_stored = self._mask_stored(hash_text(rows.frame_ids, Domain.FRAME_ID))
        return rows.take_rows(np.flatnonzero(~is_stored))

    def build_segment(
        self, rows: Rows, expired: ExpiredUnits, probe: Probe, result: ProbeResult, _: int
    ) -> Segment | None:
        """Return the part in the shard of `probe`. A unit has one sequence and one first run."""
        indexes, positions = match_sorted(probe.units, rows.units)
        rows, stored = rows.take_rows(indexes), result.unit_sequences[positions]
        unit_sequences = np.where(stored, stored, rows.unit_sequences)
        sequences = np.maximum(rows.sequences, unit_sequences + self._mask_stored(rows.units))
        rows = rows._replace(sequences=sequences, unit_sequences=unit_sequences)
        is_new = np.isin(expired.units, probe.units[result.unit_sequences == 0])
        expired = ExpiredUnits(expired.units[is_new], expired.sequences[is_new])
        fingerprints = probe.fingerprints[~result.is_known]
        is_empty = len(indexes) + len(fingerprints) + len(expired.units) == 0
        return None if is_empty else build_segment(rows, fingerprints, expired)

    def mark_copied(self, rows: Rows) -> None:
        keys = list_row_keys(rows)
        self._copied_keys = np.insert(self._copied_keys, self._copied_keys.searchsorted(keys), keys)

    def _mask_stored(self, keys: np.ndarray) -> np.ndarray:
        mask = np.zeros(len(keys), np.bool_)
        for stored_keys in self._backup_keys, self._copied_keys:
            mask[match_sorted(stored_keys, keys)[0]] = True
        return mask
