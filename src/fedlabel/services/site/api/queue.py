"""The labeling queue as a whole: why it is empty, and the cancellation of unanswered picks."""

from datetime import UTC, datetime, time, timedelta
from typing import Literal

import msgspec

from fedlabel.errors import ConflictError
from fedlabel.services.site.api.services import SiteApi
from fedlabel.services.site.labels.assignments import count_states
from fedlabel.services.site.queue.picks import list_unanswered_ids
from fedlabel.services.site.rounds.reports import ParticipantStatus
from fedlabel.services.site.slot_queue import cancel_batch
from fedlabel.services.web.documents import Schedule
from fedlabel.services.web.endpoints import OPERATOR, STAFF, Index, endpoint
from fedlabel.services.web.outlook import Outlook

_EXPOSURE = (
    "The missing labels can show the other members which defects this site holds. Cancelled frames "
    "are never assigned again. Saved labels keep their weight. With scheduled rounds, each "
    "cancelled slot still takes an expert's turn, so the next model comes no sooner."
)

EmptyReason = Literal[
    "no_frames",
    "no_round",
    "no_experts",
    "not_admitted",
    "budget_spent",
    "allowance_spent",
    "batch_late",
    "all_claimed",
]


class QueueStatus(msgspec.Struct, frozen=True):
    """`empty_reason` is null while the experts can take slots.

    `empty_until` is the earliest time at which that reason ends, if a public time determines it.
    """

    queued_count: int
    slot_count: int
    """The turns that remain, each with a queued frame or a blank."""
    today_slot_count: int
    """Those of them that fit in the rest of the UTC day's allowance."""
    has_blanks: bool
    """The teams are on call, so many of those turns have no frame."""
    empty_reason: EmptyReason | None
    empty_until: datetime | None
    is_connected: bool
    stalled_sites: dict[str, str]
    schedule: Schedule
    next_batch_at: datetime | None
    outlook: Outlook


class CancellationRequest(msgspec.Struct, frozen=True):
    """`first_round_index` names the batch, so that a retry cannot cancel the following one."""

    first_round_index: Index


class Cancellation(CancellationRequest, frozen=True):
    pick_count: int
    exposure: str = _EXPOSURE


class QueueApi(SiteApi):
    @endpoint("GET", "/v1/queue", STAFF)
    async def get_queue(self) -> QueueStatus:
        """Tell how many frames are queued, or why none is and when more can come."""
        services, uplink = self._services, self._services.uplink
        queued_count = (await count_states(services.store)).queued_count
        protocol = await services.participant.get_status()
        batch = protocol.batch
        reason, until = await self._find_empty_reason(protocol)
        return QueueStatus(
            queued_count,
            protocol.slot_count,
            protocol.today_slot_count,
            bool(batch and batch.has_blanks),
            reason,
            until,
            services.is_connected(),
            uplink.get_stalled_sites(),
            services.get_schedule(),
            max(batch.deadline, batch.next_test_at)
            if batch and batch.deadline and batch.next_test_at
            else None,
            await services.get_outlook(),
        )

    @endpoint("GET", "/v1/queue/cancellation", OPERATOR)
    async def preview_cancellation(self) -> Cancellation:
        """Tell how many unanswered picks a cancellation would drop, and what it exposes."""
        index = await self._get_first_round_index()
        return Cancellation(index, len(await list_unanswered_ids(self._services.store)))

    @endpoint("POST", "/v1/queue/cancellation", OPERATOR)
    async def cancel_picks(self, body: CancellationRequest) -> Cancellation:
        """Permanently cancel the unanswered picks. Each unclaimed one becomes a blank."""
        index = await self._get_first_round_index()
        if body.first_round_index != index:
            raise ConflictError(f"the queue of round {body.first_round_index} is not open")
        store, participant = self._services.store, self._services.participant
        count = await cancel_batch(store, participant.log.state.public, participant.name)
        return Cancellation(index, count)

    async def _get_first_round_index(self) -> int:
        batch = (await self._services.participant.get_status()).batch
        if batch is None:
            raise ConflictError("no round has selected frames yet")
        return batch.first_round_index

    async def _find_empty_reason(
        self, protocol: ParticipantStatus
    ) -> tuple[EmptyReason | None, datetime | None]:
        services, batch = self._services, protocol.batch
        members = services.get_federation().members
        if protocol.today_slot_count:
            return None, None
        if protocol.slot_count:
            today = datetime.fromtimestamp(services.clock(), UTC).date()
            return "allowance_spent", datetime.combine(today + timedelta(days=1), time(), UTC)
        if not await services.pool.get_sequence():
            return "no_frames", None
        if batch is None:
            return "no_round", None
        if not any(item.has_experts for item in members if item.name == services.config.site):
            return "no_experts", None
        if not protocol.admitted_sequence:
            return "not_admitted", services.get_schedule().next_admission_at
        day_end = datetime.combine(batch.budget_day + timedelta(days=1), time(), UTC)
        if batch.is_budget_spent and services.clock() < day_end.timestamp():
            return "budget_spent", day_end
        if batch.is_late:
            return "batch_late", None
        return "all_claimed", None
