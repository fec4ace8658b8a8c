"""An operator's changes to saved answers. A corrected label enters the next training round."""

from typing import Literal, NamedTuple

import numpy as np
from msgspec.structs import replace

from fedlabel.core.accounts import LabelAccounts
from fedlabel.errors import ConflictError
from fedlabel.services.site.labels.assignments import (
    find_by_frame_ids,
    get_assignment,
    read_assignments,
    read_for_update,
)
from fedlabel.services.site.labels.events import ANSWERED_STATES, Assignment, format_assignment_id
from fedlabel.services.site.labels.log import append_events
from fedlabel.storage.pool.hashing import hash_unit
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.interface import Store

MAX_CORRECTION_COUNT = 50
"""Of one assignment. It bounds the size of its history."""
_MIN_USEFUL_SHARE = 0.01

Training = Literal["full", "partial", "none"]


class Correction(NamedTuple):
    assignment_id: str
    label: int
    operator: str
    time: float
    frame: Frame | None = None
    """The frame of the group that shows `label`. The default is the stored one."""


def classify_training(assignment: Assignment, accounts: LabelAccounts) -> Training:
    """Return how much of its training budget the unit has left for a new label."""
    if assignment.is_retired or not len(assignment.frame.features):
        return "none"
    (row,), (is_active,) = accounts.find_rows(np.array([assignment.frame.unit], np.uint64))
    if not is_active:
        return "none" if assignment.was_published else "full"
    has_budget = accounts.charges[row] < (1 - _MIN_USEFUL_SHARE) * accounts.limits[row]
    return "partial" if has_budget else "none"


def create_correction_event(
    old: Assignment, correction: Correction, is_imported: bool = False
) -> Assignment | None:
    """Return `None` if `old` already has the label and the frame of `correction`."""
    if old.state not in ANSWERED_STATES:
        raise ConflictError(
            f"assignment {old.assignment_id} is {old.state}, so it has no answer to correct"
        )
    _, label, operator, time, frame = correction
    frame = frame if frame and frame.frame_id != old.frame.frame_id else old.frame
    if old.label == label and frame is old.frame:
        return None
    if len(old.history) >= MAX_CORRECTION_COUNT:
        raise ConflictError(
            f"frame_id {old.frame.frame_id!r} has reached the limit of "
            f"{MAX_CORRECTION_COUNT} corrections"
        )
    return replace(
        old,
        frame=frame,
        state="labeled",
        label=label,
        note=None,
        operator=operator,
        is_imported=is_imported,
        changed_at=old.compute_successor_time(time),
    )


async def correct_label(store: Store, correction: Correction) -> Assignment:
    """Durably apply `correction`, and return the current assignment. A repeat changes nothing."""
    while True:
        old, index, expected = await read_for_update(store, correction.assignment_id)
        if (event := create_correction_event(old, correction)) is None:
            if await store.commit(expected, {}):
                return old
        elif await append_events(store, index, [event], expected):
            return await get_assignment(store, correction.assignment_id)


async def find_answers(store: Store, frame_id: str, group_id: str) -> list[Assignment]:
    """Return the answered assignment that matches each non-empty id, if there is one."""
    if group_id:
        found = await read_assignments(store, [format_assignment_id(hash_unit("", group_id))])
    else:
        found = await find_by_frame_ids(store, {frame_id})
    return [
        item
        for item in found
        if item.state in ANSWERED_STATES and frame_id in ("", item.frame.frame_id)
    ]
