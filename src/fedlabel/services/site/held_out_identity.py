"""Gives each row of the test file the unit in which the site holds its frame.

A segment links a frame to its unit only until the frame expires. So, as for a label file, the link
is copied to the frame registry, where an erasure of the unit finds it. See
journal/frame-identity.md.
"""

import asyncio
import itertools
from collections.abc import Awaitable, Callable
from typing import NamedTuple, NoReturn

import numpy as np

from fedlabel.services.site.evaluation.held_out import HeldOutSet, read_held_out
from fedlabel.services.site.frame_lookup import mask_erased_uploads
from fedlabel.services.web.concurrency import run_periodically
from fedlabel.services.worker.client.pool_client import WorkerPool
from fedlabel.services.worker.erased_units import list_erased_units
from fedlabel.services.worker.frame_registry import add_index_part, read_frame_index
from fedlabel.storage.pool.frame_index import FrameIndex, build_index, merge_indexes
from fedlabel.storage.pool.hashing import hash_vectors
from fedlabel.storage.pool.lookup import Probe
from fedlabel.storage.store.interface import Store

_POLL_SECONDS = 600.0
"""Far below the lifetime of a unit."""


class RowIdentities(NamedTuple):
    registry: FrameIndex
    """The frame registry, with the rows' frames."""
    is_erased: np.ndarray
    """Whether the row's frame was uploaded to a unit after its erasure."""
    is_unresolved: np.ndarray
    """Whether the row's frame was uploaded to a unit that neither the site nor the row tells."""


async def register_test_rows(store: Store, pool: WorkerPool, rows: HeldOutSet) -> RowIdentities:
    """Add the pool's frames among `rows` to the frame registry. Every shard must be reachable."""
    vectors = await asyncio.to_thread(hash_vectors, rows.features)
    hashes = np.stack([rows.index_ids().fingerprints if rows.frame_ids else vectors, vectors])
    named_units = np.stack([rows.units, rows.get_directory_units()])
    probe = Probe(np.unique(hashes), np.unique(named_units))
    result, erased_units = await pool.probe_hashes(probe), await list_erased_units(store)
    known_units = np.union1d(probe.units[result.unit_sequences > 0], erased_units)
    uploaded = probe.fingerprints[result.is_known]
    erased = uploaded[await mask_erased_uploads(pool, uploaded)] if len(erased_units) else []
    is_erased, is_uploaded = np.isin(hashes, erased).any(axis=0), np.isin(hashes, uploaded)
    is_foreign = is_uploaded.any(axis=0) & ~is_erased
    is_foreign &= ~np.isin(named_units, known_units).any(axis=0)
    index = await read_frame_index(store)

    def mask_unresolved() -> np.ndarray:
        is_indexed = index.mask_indexed(hashes[0]) | index.mask_indexed(hashes[1])
        return np.asarray(is_foreign & ~is_indexed)

    async def add_frames(part: FrameIndex) -> FrameIndex:
        await add_index_part(store, part)
        return await asyncio.to_thread(merge_indexes, [index, part])

    if frame_ids := list(itertools.compress(rows.frame_ids, mask_unresolved() & is_uploaded[0])):
        index = await add_frames(build_index(await pool.find_frames(frame_ids)))
    if len(missing_vectors := vectors[mask_unresolved() & is_uploaded[1]]):
        frames, _ = await pool.find_frames_by_vector(missing_vectors)
        index = await add_frames(build_index(frames))
    return RowIdentities(index, np.asarray(is_erased), mask_unresolved())


async def run_registrations(
    store: Store, pool: WorkerPool, wait_for_round_end: Callable[[], Awaitable[None]]
) -> NoReturn:
    """Register the frames that are uploaded after the test file was set, before they expire."""
    last_sequence = 0

    async def register_uploads() -> None:
        nonlocal last_sequence
        if (sequence := await pool.get_sequence()) != last_sequence:
            await wait_for_round_end()
            if len((rows := await read_held_out(store)).units):
                await register_test_rows(store, pool, rows)
            last_sequence = sequence

    await run_periodically("registering the test file's frames", register_uploads, _POLL_SECONDS)
