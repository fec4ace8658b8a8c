"""An operator who imports labels for the frames of a pool while a round draws from it."""

import asyncio
import functools
import random

import numpy as np

from fedlabel.services.site.import_registration import list_blocked_units
from fedlabel.services.site.labels.assignments import read_assignments
from fedlabel.services.site.labels.events import format_assignment_id
from fedlabel.services.site.labels.imports import (
    ImportResult,
    ImportSource,
    LabelImporter,
    PendingDrawError,
)
from fedlabel.storage.pool.frame_index import EMPTY_INDEX
from fedlabel.storage.pool.interface import Frame
from fedlabel.tools.faults.history import LabelSave, SkippedImport
from fedlabel.tools.faults.schedules.injection import Incarnation
from fedlabel.tools.faults.schedules.nodes import SimulatedNodes

_ROW_COUNT = 4
_MAX_PAUSE_SECONDS = 0.2


async def import_pool_frames(
    nodes: SimulatedNodes, site_name: str, generator: random.Random, round_task: asyncio.Task[None]
) -> None:
    """Import small files until `round_task` is done. No expert has claimed their units before."""
    site = nodes.alliance.sites[site_name]
    while not round_task.done():
        units = np.concatenate([segment.run_units for segment in site.pool.segments]).tolist()
        ids = list(map(format_assignment_id, generator.sample(units, _ROW_COUNT)))
        stored = await read_assignments(site.store, ids)
        claimed_ids = {item.assignment_id for item in stored if item.state != "queued"}
        shape = nodes.alliance.federation.feature_count
        frames = [
            Frame(int(key, 16), key, np.full(shape, generator.random(), np.float32))
            for key in ids
            if key not in claimed_ids
        ]
        call = functools.partial(_import_frames, nodes, frames, round_task)
        times, result = await nodes.call_until_answered(site_name, call)
        # An expert may have answered during the retries, which makes the row a duplicate.
        stored = await read_assignments(site.store, ids)
        if result is None:  # An earlier attempt, whose reply was lost, may have stored some rows.
            imported_ids = {item.assignment_id for item in stored if item.is_imported}
            frames = [frame for frame in frames if frame.frame_id in imported_ids]
            result = ImportResult(len(frames), [])
        answered_ids = {
            item.assignment_id for item in stored if item.expert and not item.is_imported
        }
        nodes.history += [
            SkippedImport(*times, site_name, frame.frame_id)
            if frame.frame_id in result.skipped_frame_ids
            else LabelSave(
                *times, site_name, frame.frame_id, 0, True, tuple(frame.features.tolist())
            )
            for frame in frames
            if frame.frame_id not in answered_ids
        ]
        await asyncio.sleep(generator.uniform(0, _MAX_PAUSE_SECONDS))


async def _import_frames(
    nodes: SimulatedNodes, frames: list[Frame], round_task: asyncio.Task[None], node: Incarnation
) -> ImportResult | None:
    """Return `None` if an optional site has missed the end of its draw, and so refuses imports."""

    async def is_current() -> bool:
        return True

    list_blocked = functools.partial(list_blocked_units, node, nodes.participants[node])
    source = ImportSource((), EMPTY_INDEX, is_current, list_blocked_units=list_blocked)
    try:
        return await LabelImporter(node).import_labels([(frame, 0) for frame in frames], [], source)
    except PendingDrawError:
        if (
            round_task.done()
            and nodes.alliance.federation.get_member(node.organization).is_optional
        ):
            return None
        raise
