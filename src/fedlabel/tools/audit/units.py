"""Checks that no frame is in two units, each of which would have its own privacy budget."""

import numpy as np

from fedlabel.services.site.labels.assignments import iterate_assignments
from fedlabel.services.site.labels.events import format_assignment_id
from fedlabel.services.worker.frame_registry import read_frame_index
from fedlabel.storage.pool.frame_index import hash_frame_ids
from fedlabel.storage.store.interface import Store


async def list_unit_violations(store: Store) -> list[str]:
    """Compare the frame ids of all assignments with each other and with the frame index."""
    frame_ids, units = [], []
    async for assignment in iterate_assignments(store, ""):
        for frame in [assignment.frame, *(former.frame for former in assignment.history)]:
            if frame and frame.frame_id:
                frame_ids.append(frame.frame_id)
                units.append(frame.unit)
    rows, indexed_units = (await read_frame_index(store)).find_units(hash_frame_ids(frame_ids))
    first_units = dict(zip(np.array(frame_ids, object)[rows], indexed_units.tolist(), strict=True))
    conflicts = [
        (frame_id, unit)
        for frame_id, unit in zip(frame_ids, units, strict=True)
        if first_units.setdefault(frame_id, unit) != unit
    ]
    return [
        f"frame_id {frame_id!r} is in two units, {format_assignment_id(first_units[frame_id])} "
        f"and {format_assignment_id(unit)}, and so has two privacy budgets"
        for frame_id, unit in dict.fromkeys(conflicts)
    ]
