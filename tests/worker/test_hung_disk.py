"""A worker whose writes block, instead of failing, reports its disk as not writable."""

import os
import time
from types import SimpleNamespace

import numpy as np

from fedlabel.services.worker import storage
from fedlabel.storage.pool.hash_segment import NO_HASHES, build_hash_segment
from fedlabel.storage.pool.lookup import Probe, ProbeResult


def test_storage_is_not_writable_while_a_sync_blocks(tmp_path, monkeypatch):
    segments, observed = storage.SegmentStorage(tmp_path), []
    result = ProbeResult(is_known=np.zeros(0, np.bool_), unit_sequences=np.zeros(1, np.uint32))
    segment = build_hash_segment(8, Probe(NO_HASHES, np.ones(1, np.uint64)), result, 1)
    clock = SimpleNamespace(monotonic=time.monotonic)

    def block_sync(_):
        observed.append(segments.is_writable)
        clock.monotonic = lambda: time.monotonic() + 60
        observed.append(segments.is_writable)

    monkeypatch.setattr(storage, "time", clock)
    monkeypatch.setattr(os, "fsync", block_sync)
    segments.write(f"ab-0-{segment.digest}", [segment.buffer])
    assert observed[:2] == [True, False]
    assert segments.is_writable
