"""Collects what a site knows about the frames of a label file, also if they are gone."""

import asyncio
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedlabel.services.site.assignments import (
    format_assignment_id,
    iterate_assignments,
    read_assignments,
)
from fedlabel.services.site.corrections import find_by_frame_ids
from fedlabel.services.worker.client.pool_client import WorkerPool
from fedlabel.services.worker.erased_units import list_erased_units
from fedlabel.services.worker.frame_registry import add_index_part, read_frame_index
from fedlabel.storage.pool.frame_index import FrameIndex, build_index, hash_frame_ids, merge_indexes
from fedlabel.storage.pool.hash_segment import NO_HASHES
from fedlabel.storage.pool.hashing import hash_units, hash_vectors
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.pool.lookup import Probe
from fedlabel.storage.pool.text import TextColumn
from fedlabel.storage.store.interface import Store
from fedlabel.storage.tables.frames import FrameBatch

_BACKFILL_KEY = "frame_registry/backfill"
_BACKFILL_FRAME_COUNT = 5000


class BatchHashes(NamedTuple):
    frame_ids: np.ndarray
    vectors: np.ndarray
    """Empty if the file has no features."""
    units: np.ndarray
    """By the file's own `group_id` column."""

    def create_probe(self) -> Probe:
        return Probe(np.union1d(self.frame_ids, self.vectors), np.unique(self.units))


class FrameLookup(NamedTuple):
    hashes: BatchHashes
    frames: Sequence[Frame]
    """From the pool and from assignments. Of two with one id, the later takes precedence."""
    indexed_units: dict[int, int]
    """By the fingerprint of an imported or erased frame."""
    uploaded_fingerprints: set[int]
    stored_units: set[int]
    erased_units: set[int]


def hash_batch(batch: FrameBatch) -> BatchHashes:
    units = frame_ids = hash_frame_ids(batch.frame_ids.to_pylist())
    if batch.group_ids is not None:
        group_ids = TextColumn.from_strings(batch.group_ids.fill_null("").to_pylist())
        units = hash_units(frame_ids, group_ids)
    vectors = hash_vectors(batch.features) if batch.features.shape[1] else NO_HASHES
    return BatchHashes(frame_ids, vectors, units)


async def look_up_frames(store: Store, pool: WorkerPool, batch: FrameBatch) -> FrameLookup:
    """The probe comes first, so an uploaded id without a frame has expired or was erased."""
    hashes, frame_ids = await asyncio.to_thread(hash_batch, batch), batch.frame_ids.to_pylist()
    probe = hashes.create_probe()
    result = await pool.probe_hashes(probe)
    uploaded = set(probe.fingerprints[result.is_known].tolist())
    frames = await pool.find_frames(frame_ids)
    indices, units = (await read_frame_index(store)).find_units(probe.fingerprints)
    indexed = dict(zip(probe.fingerprints[indices].tolist(), units.tolist(), strict=True))
    pool_units = {frame.frame_id: frame.unit for frame in frames}
    rows = list(zip(frame_ids, hashes.frame_ids.tolist(), strict=True))
    # A restore can keep an assignment whose upload it has lost, so any id may have one.
    is_complete = batch.group_ids is not None and len(hashes.vectors) > 0
    missing_ids = {
        name for name, key in rows if key not in indexed and (key in uploaded or not is_complete)
    }
    missing_units = {
        indexed[key]
        for name, key in rows
        if key in indexed and indexed[key] != pool_units.get(name)
    }
    assignments = await find_by_frame_ids(store, missing_ids - pool_units.keys())
    assignments += await read_assignments(store, list(map(format_assignment_id, missing_units)))
    frames += [
        item.frame for item in assignments if pool_units.get(item.frame.frame_id) != item.frame.unit
    ]
    stored_units = set(probe.units[result.unit_sequences > 0].tolist())
    erased_units = set((await list_erased_units(store)).tolist())
    return FrameLookup(hashes, frames, indexed, uploaded, stored_units, erased_units)


async def is_lookup_current(pool: WorkerPool, lookup: FrameLookup) -> bool:
    """Return whether no upload has added an id or a vector of the file since `lookup`."""
    result = await pool.probe_hashes(lookup.hashes.create_probe())
    return int(result.is_known.sum()) == len(lookup.uploaded_fingerprints)


def list_group_links(lookup: FrameLookup, new_index: FrameIndex) -> np.ndarray:
    """Pair each `group_id` of the file with those of its frames that are their own units."""
    frame_ids, _, groups = lookup.hashes
    own_units = [key for key, unit in lookup.indexed_units.items() if key == unit]
    own_units += new_index.units[new_index.units == new_index.fingerprints].tolist()
    is_linked = (groups != frame_ids) & np.isin(frame_ids, np.array(own_units, np.uint64))
    return np.stack([groups[is_linked], frame_ids[is_linked]], axis=1)


async def backfill_frame_index(store: Store) -> None:
    """Once for each store, index the labels that a release without the index has imported."""
    if await store.get(_BACKFILL_KEY):
        return
    parts, frames = [], []
    async for assignment in iterate_assignments(store, ""):
        if assignment.round_index is None or assignment.import_id or assignment.history:
            frames += [assignment.frame, *(item.frame for item in assignment.history if item.frame)]
        if len(frames) >= _BACKFILL_FRAME_COUNT:
            parts.append(build_index(frames))
            frames = []
    await add_index_part(store, merge_indexes([*parts, build_index(frames)]))
    await store.commit({}, {_BACKFILL_KEY: b""})
