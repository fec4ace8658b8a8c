"""Creates and cancels the picks of a round."""

import math
from collections.abc import Sequence

from msgspec.structs import replace

from fedlabel.services.site.labels.assignments import list_ids, update_assignments
from fedlabel.services.site.labels.events import Assignment
from fedlabel.storage.store.interface import Store


async def create_assignments(store: Store, assignments: Sequence[Assignment]) -> int:
    """Store those of `assignments` whose unit has no event, and return their number."""
    by_id = {assignment.assignment_id: assignment for assignment in reversed(assignments)}
    return await update_assignments(
        store, sorted(by_id), lambda assignment_id, old: None if old else by_id[assignment_id]
    )


async def list_unanswered_ids(store: Store) -> list[str]:
    return await list_ids(store, "queued", "claimed")


async def cancel_unanswered_picks(store: Store, last_round_index: float = math.inf) -> int:
    """Cancel the queued and claimed picks up to a round for good, and return their number."""

    def cancel_assignment(_: str, old: Assignment | None) -> Assignment | None:
        is_open = old and old.state in ("queued", "claimed")
        if old and is_open and (old.round_index or 0) <= last_round_index:
            return replace(old, state="cancelled")
        return None

    return await update_assignments(store, await list_unanswered_ids(store), cancel_assignment)
