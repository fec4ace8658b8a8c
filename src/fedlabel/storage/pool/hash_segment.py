"""Segments without rows, which only make later uploads count as duplicates or as old units."""

import numpy as np

from fedlabel.storage.pool.lookup import Probe, ProbeResult
from fedlabel.storage.pool.rows import Rows
from fedlabel.storage.pool.segment import ExpiredUnits, Segment, build_segment
from fedlabel.storage.pool.text import TextColumn

NO_HASHES = np.empty(0, np.uint64)


def build_hash_segment(
    feature_count: int, probe: Probe, result: ProbeResult, unit_sequence: int
) -> Segment | None:
    """Return a segment with the hashes of `probe` that `result` does not know, if there are any."""
    fingerprints = probe.fingerprints[~result.is_known]
    units = probe.units[result.unit_sequences == 0]
    if len(fingerprints) + len(units) == 0:
        return None
    sequences, texts = np.empty(0, np.uint32), TextColumn.create_empty(0)
    features = np.empty((0, feature_count), np.float32)
    no_rows = Rows(NO_HASHES, sequences, sequences, features, np.empty(0), texts, texts, texts)
    expired = ExpiredUnits(units, np.full(len(units), unit_sequence))
    return build_segment(no_rows, fingerprints, expired)
