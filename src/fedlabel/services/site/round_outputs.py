"""What a committed round writes at a site: its picks and its model version.

The writes are idempotent and precede the log record of the commit, so a replica that fails
halfway leaves them for the next attempt to repeat.
"""

import asyncio

from fedlabel.core.accounts import LabelAccounts
from fedlabel.core.state import PublicState
from fedlabel.learning.settings import export_classifier
from fedlabel.services.protocol.models import ModelRegistry
from fedlabel.services.site.assignments import (
    Assignment,
    AssignmentState,
    format_assignment_id,
    mark_labels_published,
)
from fedlabel.services.site.imports import create_pick_assignments
from fedlabel.services.site.state import SiteState
from fedlabel.storage.store.interface import Store


async def publish_labels(store: Store, labels: LabelAccounts, version: int) -> None:
    """Record `version` in the assignments of those of `labels` that entered it."""
    new = labels.select_rows(labels.versions == version)
    classes = dict(zip(new.units.tolist(), new.labels.tolist(), strict=True))
    counts = dict(zip(new.units.tolist(), new.correction_counts.tolist(), strict=True))
    await mark_labels_published(store, classes, version, counts)


async def write_round_outputs(
    store: Store, models: ModelRegistry, state: SiteState, committed: PublicState
) -> None:
    """Apply the commit that leads from `state` to `committed` to the queue and the models."""

    async def release_picks() -> None:
        if state.public.get_round().released:
            round_index, day = committed.round_index, committed.budget.day
            # Before a restore, the site may have released these picks and delivered them.
            initial: AssignmentState = "queued" if state.restored_sequence is None else "cancelled"
            assignments = [
                Assignment(format_assignment_id(frame.unit), frame, initial, round_index, day)
                for frame in state.picks
            ]
            await create_pick_assignments(store, assignments)

    async def publish_version() -> None:
        if (version := committed.lineage.version) > state.public.lineage.version:
            await models.save_version(committed.lineage, export_classifier(committed))
            await publish_labels(store, state.ledger.labels, version)

    await asyncio.gather(release_picks(), publish_version())
