"""What a committed round writes at a site: its slots and its model version.

The writes are idempotent and precede the log record of the commit, so a replica that fails
halfway leaves them for the next attempt to repeat.
"""

import asyncio

from fedlabel.core.ledger import RESERVED_BLANK
from fedlabel.core.state import PublicState
from fedlabel.learning.calendars import compute_slack_seconds, get_frame_seconds
from fedlabel.learning.settings import export_classifier
from fedlabel.services.protocol.models import ModelRegistry
from fedlabel.services.site.labels.events import Assignment, format_assignment_id
from fedlabel.services.site.labels.training import publish_labels
from fedlabel.services.site.queue.picks import create_assignments
from fedlabel.services.site.rounds.state import SiteState
from fedlabel.services.site.slot_queue import Slot, write_slots
from fedlabel.storage.store.interface import Store

_BLANK_IDS = {RESERVED_BLANK: "reserved"}
"""No unit has this id, so its slot shows no frame, but takes its part of the allowance."""


async def _queue_draw(store: Store, site_name: str, state: SiteState) -> None:
    public, draw, query = state.public, state.ledger.pending_draw, state.public.get_round().draw
    if draw is None or query is None:
        return
    site, federation = query.sites[site_name], public.get_federation()
    # Before a restore, the site may have queued these frames and delivered them.
    is_restored = state.restored_sequence is not None
    assignments = [
        Assignment(
            format_assignment_id(draw.units.item(row)),
            state.picks[row],
            "cancelled" if is_restored else "queued",
            public.round_index,
            query.day + index // site.claim_allowance,
            weight=draw.weights.item(row),
        )
        for index, row in enumerate(draw.slot_rows[draw.slot_rows >= 0].tolist())
    ]
    await create_assignments(store, assignments)
    seconds = get_frame_seconds(federation.get_member(site_name), federation.timing)
    slots = [
        Slot(
            format_assignment_id(draw.units.item(row)) if row >= 0 else _BLANK_IDS.get(row, ""),
            site.claim_allowance,
            seconds * draw.is_padded,
            compute_slack_seconds(seconds, federation.timing, query.padding),
        )
        for row in draw.slot_rows.tolist()
    ]
    await write_slots(store, public.round_index, [] if is_restored else slots)


async def write_round_outputs(
    store: Store, models: ModelRegistry, site_name: str, state: SiteState, committed: PublicState
) -> None:
    """Apply the commit that leads from `state` to `committed` to the queue and the models."""
    writes = [_queue_draw(store, site_name, state)]
    if (version := committed.lineage.version) > state.public.lineage.version:
        classifier = export_classifier(committed)
        writes.append(models.save_version(committed.published_lineage, classifier))
        writes.append(publish_labels(store, state.ledger.labels, version))
    await asyncio.gather(*writes)
