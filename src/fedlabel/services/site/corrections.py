"""An operator's changes to saved answers. A corrected label enters the next training round."""

import math
from collections.abc import Collection
from typing import Literal, NamedTuple

import numpy as np
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.accounts import LabelAccounts
from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.errors import ConflictError, NotFoundError, UnavailableError
from fedlabel.services.site.assignments import (
    ANSWERED_STATES,
    ASSIGNMENT_PREFIX,
    CUTOFF_KEY,
    MISSING_MESSAGE,
    UNPUBLISHED_PREFIX,
    WRITE_GUARDS,
    Assignment,
    FormerAnswer,
    check_guards,
    create_writes,
    format_assignment_id,
    iterate_assignments,
    read_assignments,
    record_former_revision,
    resolve_imports,
    select_cutoff_labels,
)
from fedlabel.services.site.preparation import find_preparation_revision
from fedlabel.services.site.state import SiteState
from fedlabel.storage.pool.hashing import Domain, hash_text, hash_unit
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.pool.text import TextColumn
from fedlabel.storage.store.interface import Store

MAX_CORRECTION_COUNT = 50
"""Of one assignment. It bounds the size of a record."""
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


async def is_former_label_pending(
    store: Store, state: SiteState, site_name: str, corrected: Assignment
) -> bool:
    """Return whether a round that is under way can train on a label that `corrected` replaces.

    `state` must have been read after the correction was stored.
    """
    public, import_revision = state.public, state.import_revision
    if public.round is None:
        import_revision = await find_preparation_revision(store, public.next_index)
    elif not (public.batch.is_closed or isinstance(public.pending_query, BarrierQuery)):
        return False
    elif site_name in public.leaving_sites:
        import_revision = 0
    item, cutoff = await store.get_many([UNPUBLISHED_PREFIX + corrected.assignment_id, CUTOFF_KEY])
    has_label_step = public.round and public.round.has_label_step
    cutoff_revision = math.inf
    if cutoff and (has_label_step or cutoff.value == codec.encode(public.next_index)):
        cutoff_revision = cutoff.revision
    items = [item] if item else []
    labels = await select_cutoff_labels(store, items, cutoff_revision, import_revision or math.inf)
    return any(len(label.history) < len(corrected.history) for label in labels)


def apply_correction(old: Assignment, correction: Correction) -> Assignment | None:
    """Return the corrected record, or `None` if `old` already has its label and frame."""
    if old.state not in ANSWERED_STATES:
        raise ConflictError(
            f"assignment {old.assignment_id} is {old.state}, so it has no answer to correct"
        )
    is_same_frame = (correction.frame or old.frame).frame_id == old.frame.frame_id
    if old.label == correction.label and is_same_frame:
        return None
    if len(old.history) >= MAX_CORRECTION_COUNT:
        raise ConflictError(
            f"frame_id {old.frame.frame_id!r} has reached the limit of "
            f"{MAX_CORRECTION_COUNT} corrections"
        )
    _, label, operator, time, frame = correction
    former = FormerAnswer(old.state, old.label, old.note, old.first_model_version, operator, time)
    if frame and frame.frame_id != old.frame.frame_id:
        old, former = replace(old, frame=frame), replace(former, frame=old.frame)
    return replace(
        old,
        state="labeled",
        label=label,
        note=None,
        first_model_version=None,
        history=(*old.history, former),
        import_id=None,
    )


async def correct_label(store: Store, correction: Correction) -> Assignment:
    """Durably apply `correction`. A repeat changes nothing."""
    key = ASSIGNMENT_PREFIX + correction.assignment_id
    while True:
        item, *guards = await store.get_many([key, *WRITE_GUARDS])
        check_guards(*guards)
        if item is None:
            raise NotFoundError(MISSING_MESSAGE)
        old = codec.decode(item.value, Assignment)
        if not any(record is old for record in await resolve_imports(store, [old])):
            raise UnavailableError(f"an import is changing assignment {old.assignment_id}; retry")
        new = apply_correction(old, correction)
        new = new and record_former_revision(old, item.revision, new)
        writes = create_writes(old, new) if new else {}
        if await store.commit({key: item.revision, **WRITE_GUARDS}, writes):
            return new or old


async def find_by_frame_ids(store: Store, frame_ids: Collection[str]) -> list[Assignment]:
    """Return the assignments of `frame_ids`. A frame of a group costs a scan of all assignments."""
    units = hash_text(TextColumn.from_strings(list(frame_ids)), Domain.FRAME_ID)
    found = await read_assignments(store, list(map(format_assignment_id, units.tolist())))
    if len(found) == len(frame_ids):
        return found
    return [
        item async for item in iterate_assignments(store, "") if item.frame.frame_id in frame_ids
    ]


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
