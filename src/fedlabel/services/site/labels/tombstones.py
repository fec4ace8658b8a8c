"""The erasure of a unit's events. Their rows stay, and hold only hashes, states and times."""

from collections.abc import Sequence

import numpy as np

from fedlabel.services.site.labels.assignments import update_assignments
from fedlabel.services.site.labels.events import Assignment, Rank, format_assignment_id
from fedlabel.services.site.labels.log import read_index
from fedlabel.services.site.labels.pages import remove_bodies
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.interface import Store


def create_empty_frame(unit: int) -> Frame:
    return Frame(unit, "", np.zeros(0, np.float32))


def _create_tombstone(assignment_id: str, old: Assignment | None) -> Assignment | None:
    frame = create_empty_frame(int(assignment_id, 16))
    if old is None:
        return Assignment(assignment_id, frame, "erased")
    if old.state == "erased":
        return None
    return Assignment(assignment_id, frame, "erased", old.round_index, old.budget_day, old.expert)


async def write_tombstones(store: Store, units: Sequence[int]) -> None:
    """A tombstone hides the unit's events, and keeps it from every expert and later import."""
    await update_assignments(store, list(map(format_assignment_id, units)), _create_tombstone)


async def remove_erased_bodies(store: Store, units: Sequence[int] | None = None) -> None:
    """Rewrite the pages of those of `units` that have a tombstone. The default is all units."""
    index = await read_index(store)
    erased = index.table.list_units("erased")
    erased = erased if units is None else erased[np.isin(erased, np.array(units, np.uint64))]
    rows = index.find_events(erased)
    event_ids = set(rows["event_id"][rows["rank"] != Rank.ERASED].tolist())
    await remove_bodies(store, index.list_page_ids(erased), event_ids)
