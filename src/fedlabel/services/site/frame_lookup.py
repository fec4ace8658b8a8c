"""Collects what a site knows about the frames of a label file, also if they are gone."""

import asyncio
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedlabel.services.site.labels.assignments import find_by_frame_ids, read_units
from fedlabel.services.site.labels.events import ANSWERED_STATES
from fedlabel.services.worker.client.pool_client import WorkerPool
from fedlabel.services.worker.erased_units import list_erased_units
from fedlabel.services.worker.frame_registry import read_frame_index
from fedlabel.storage.pool.frame_index import FrameIndex, hash_frame_ids, merge_indexes
from fedlabel.storage.pool.hash_segment import NO_HASHES
from fedlabel.storage.pool.hashing import hash_tombstones, hash_units, hash_vectors
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.pool.lookup import Probe
from fedlabel.storage.pool.text import TextColumn
from fedlabel.storage.store.interface import Store
from fedlabel.storage.tables.frames import FrameBatch

_UNIT_PAGE_SIZE = 2000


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
    expired_units: set[int]
    """Uploaded units of renamed rows that have no frame left in the pool, and no import."""
    erased_fingerprints: frozenset[int] = frozenset()
    """Of frames that were uploaded to a unit after its erasure."""


def hash_batch(batch: FrameBatch) -> BatchHashes:
    units = frame_ids = hash_frame_ids(batch.frame_ids.to_pylist())
    if batch.group_ids is not None:
        group_ids = TextColumn.from_strings(batch.group_ids.fill_null("").to_pylist())
        units = hash_units(frame_ids, group_ids)
    vectors = hash_vectors(batch.features) if batch.features.shape[1] else NO_HASHES
    return BatchHashes(frame_ids, vectors, units)


def list_matching_frames(hashes: BatchHashes, frames: Sequence[Frame]) -> list[Frame]:
    """Return the `frames` that have the unit and the features of a row, whatever its id."""
    frames = [frame for frame in frames if len(frame.features)]
    if not (frames and len(hashes.vectors)):
        return []
    rows = set(zip(hashes.units.tolist(), hashes.vectors.tolist(), strict=True))
    vectors = hash_vectors(np.stack([frame.features for frame in frames])).tolist()
    return [frame for frame, key in zip(frames, vectors, strict=True) if (frame.unit, key) in rows]


async def _find_originals(
    pool: WorkerPool, hashes: BatchHashes, units: np.ndarray
) -> tuple[list[Frame], set[int]]:
    """Return the pool frames of `units` that match a row, and the `units` without any frame."""
    originals, empty_units = [], set(units.tolist())
    for start in range(0, len(units), _UNIT_PAGE_SIZE):
        frames = await pool.list_unit_frames(units[start : start + _UNIT_PAGE_SIZE])
        originals += await asyncio.to_thread(list_matching_frames, hashes, frames)
        empty_units -= {frame.unit for frame in frames}
    return originals, empty_units


def _list_renamed_units(
    hashes: BatchHashes, uploaded: np.ndarray, stored_units: np.ndarray
) -> np.ndarray:
    """Return the `stored_units` of the rows whose vector is in `uploaded`, but not their id."""
    if not len(hashes.vectors):
        return NO_HASHES
    is_renamed = np.isin(hashes.vectors, uploaded) & ~np.isin(hashes.frame_ids, uploaded)
    return np.intersect1d(hashes.units[is_renamed], stored_units)


async def mask_erased_uploads(pool: WorkerPool, fingerprints: np.ndarray) -> np.ndarray:
    """Return which `fingerprints` were uploaded to a unit after its erasure."""
    tombstones, inverse = np.unique(hash_tombstones(fingerprints), return_inverse=True)
    return np.asarray((await pool.probe_hashes(Probe(tombstones, NO_HASHES))).is_known[inverse])


async def look_up_frames(store: Store, pool: WorkerPool, batch: FrameBatch) -> FrameLookup:
    """The probe comes first, so an uploaded id without a frame has expired or was erased."""
    hashes, frame_ids = await asyncio.to_thread(hash_batch, batch), batch.frame_ids.to_pylist()
    result = await pool.probe_hashes(probe := await asyncio.to_thread(hashes.create_probe))
    frames = await pool.find_frames(frame_ids)
    stored_units = probe.units[result.unit_sequences > 0]
    known = probe.fingerprints[result.is_known]
    renamed_units = await asyncio.to_thread(_list_renamed_units, hashes, known, stored_units)
    originals, empty_units = await _find_originals(pool, hashes, renamed_units)
    frames += originals
    index = await read_frame_index(store)
    uploaded = set(known.tolist())
    indexed = await asyncio.to_thread(_find_indexed_units, index, probe)
    pool_units = await asyncio.to_thread(lambda: {frame.frame_id: frame.unit for frame in frames})
    # A restore can keep an assignment whose upload it has lost, so any id may have one.
    is_complete = batch.group_ids is not None and len(hashes.vectors) > 0

    def list_missing() -> tuple[set[str], np.ndarray]:
        missing_ids, missing_units = set(), set()
        for name, key in zip(frame_ids, hashes.frame_ids.tolist(), strict=True):
            if key in indexed and indexed[key] != pool_units.get(name):
                missing_units.add(indexed[key])
            elif not (
                key in indexed or name in pool_units or (is_complete and key not in uploaded)
            ):
                missing_ids.add(name)
        return missing_ids, np.array(list(missing_units), np.uint64)

    missing_ids, missing_units = await asyncio.to_thread(list_missing)
    assignments = await find_by_frame_ids(store, missing_ids) + await read_units(
        store, missing_units
    )
    frames += [
        item.frame for item in assignments if pool_units.get(item.frame.frame_id) != item.frame.unit
    ]
    erased_units = set((await list_erased_units(store)).tolist())
    # The registry also has the units of test files, which may have no label.
    indexed_items = await read_units(store, renamed_units[np.isin(renamed_units, index.units)])
    imported_units = [item.frame.unit for item in indexed_items if item.state in ANSWERED_STATES]
    expired_units = empty_units.difference(erased_units, imported_units)
    erased = known[await mask_erased_uploads(pool, known)] if erased_units else NO_HASHES
    return FrameLookup(
        hashes,
        frames,
        indexed,
        uploaded,
        set(stored_units.tolist()),
        erased_units,
        expired_units,
        frozenset(erased.tolist()),
    )


def _find_indexed_units(index: FrameIndex, probe: Probe) -> dict[int, int]:
    indices, units = index.find_units(probe.fingerprints)
    return dict(zip(probe.fingerprints[indices].tolist(), units.tolist(), strict=True))


async def is_lookup_current(store: Store, pool: WorkerPool, lookup: FrameLookup) -> bool:
    """Return whether no id or vector of the file was uploaded or indexed since `lookup`."""
    probe, index = (
        await asyncio.to_thread(lookup.hashes.create_probe),
        await read_frame_index(store),
    )
    if await asyncio.to_thread(_find_indexed_units, index, probe) != lookup.indexed_units:
        return False
    result = await pool.probe_hashes(probe)
    return int(result.is_known.sum()) == len(lookup.uploaded_fingerprints)


def list_group_links(lookup: FrameLookup, new_index: FrameIndex) -> np.ndarray:
    """Pair each `group_id` of the file with the other units that its frames belong to."""
    frame_ids, _, groups = lookup.hashes
    indexed = FrameIndex(
        *(
            np.fromiter(part, np.uint64)
            for part in (lookup.indexed_units, lookup.indexed_units.values())
        )
    )
    rows, units = merge_indexes([indexed, new_index]).find_units(frame_ids)
    is_linked = (groups[rows] != frame_ids[rows]) & (groups[rows] != units)
    return np.stack([groups[rows][is_linked], units[is_linked]], axis=1)
