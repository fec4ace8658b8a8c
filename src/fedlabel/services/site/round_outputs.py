"""What a committed round writes at a site: its picks and its model version.

The writes are idempotent and precede the log record of the commit, so a replica that fails
halfway leaves them for the next attempt to repeat.
"""

import asyncio
from collections.abc import Sequence

from msgspec.structs import replace

from fedlabel.services.protocol.entries import Closing
from fedlabel.services.protocol.models import ModelRegistry
from fedlabel.services.protocol.plugins import export_classifier
from fedlabel.services.protocol.state import PublicState
from fedlabel.services.site.assignments import (
    Assignment,
    AssignmentState,
    create_assignments,
    format_assignment_id,
    update_assignments,
)
from fedlabel.services.site.state import SiteState
from fedlabel.storage.store.interface import Store


async def write_round_outputs(
    store: Store, models: ModelRegistry, state: SiteState, closing: Closing, public: PublicState
) -> None:
    """Apply `closing`, which leads from `state` to `public`, to the queue and the models."""

    async def release_picks() -> None:
        if closing == Closing("committed", releases_picks=True):
            round_index, day = state.public.get_round().context.round_index, state.budget_day.day
            # Before a restore, the site may have released these picks and delivered them.
            initial: AssignmentState = "queued" if state.restored_sequence is None else "cancelled"
            assignments = [
                Assignment(format_assignment_id(frame.unit), frame, initial, round_index, day)
                for frame in state.picks
            ]
            await create_assignments(store, assignments)

    async def publish_version() -> None:
        if public.lineage.version > state.public.lineage.version:
            await models.save_version(public.lineage, export_classifier(public))
            assignment_ids = list(map(format_assignment_id, state.unpublished_units.tolist()))
            await mark_labels_published(store, assignment_ids, public.lineage.version)

    await asyncio.gather(release_picks(), publish_version())


async def mark_labels_published(store: Store, assignment_ids: Sequence[str], version: int) -> None:
    def set_version(_: str, old: Assignment | None) -> Assignment | None:
        if old is None or old.is_retired or old.first_model_version is not None:
            return None
        return replace(old, first_model_version=version)

    await update_assignments(store, assignment_ids, set_version)
