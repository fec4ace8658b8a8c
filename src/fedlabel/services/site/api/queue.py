"""The labeling queue as a whole: why it is empty, and the cancellation of unanswered picks."""

from datetime import UTC, datetime, time, timedelta
from typing import Literal

import msgspec

from fedlabel.errors import ConflictError
from fedlabel.services.site.api.services import SiteApi
from fedlabel.services.site.assignments import QUEUE_PREFIX
from fedlabel.services.site.cancellation import (
    cancel_unanswered_picks,
    compute_label_weight,
    has_served_wait,
    list_unanswered_ids,
)
from fedlabel.services.site.reports import ParticipantStatus
from fedlabel.services.site.state import SiteState
from fedlabel.services.web.documents import Schedule
from fedlabel.services.web.endpoints import OPERATOR, STAFF, Index, endpoint
from fedlabel.services.web.outlook import Outlook

_EXPOSURE = (
    "If a model is published right after the cancellation, the other members can infer that this "
    "site was the late one, and the missing labels can show which defects it holds. The labels "
    "that this site has made since the last model keep {weight}. "
    "Cancelled frames are never assigned again. To avoid all of this, let the experts finish, and "
    "import labels for the frames of absent experts."
)

EmptyReason = Literal[
    "no_frames",
    "no_round",
    "no_experts",
    "not_admitted",
    "budget_spent",
    "batch_late",
    "all_claimed",
]


class QueueStatus(msgspec.Struct, frozen=True):
    """`empty_reason` is null while frames are queued.

    `empty_until` is the earliest time at which that reason ends, if a public time determines it.
    """

    queued_count: int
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
    """`label_weight` is the share of their weight that the labels keep. 0 means almost none."""

    pick_count: int
    label_weight: float
    exposure: str


def _describe_cancellation(first_round_index: int, pick_count: int, weight: float) -> Cancellation:
    text = "their full weight in the shared model"
    if not weight:
        text = (
            "almost no weight in the shared model, for the privacy cap: the experts did not finish "
            "the queue and the wait after it, with the labeling page open"
        )
    elif weight < 1:
        text = (
            f"at most 1/{1 / weight:.0f} of their weight in the shared model, for the privacy cap"
        )
    return Cancellation(first_round_index, pick_count, weight, _EXPOSURE.format(weight=text))


class QueueApi(SiteApi):
    @endpoint("GET", "/v1/queue", STAFF)
    async def get_queue(self) -> QueueStatus:
        """Tell how many frames are queued, or why none is and when more can come."""
        # Idle labeling pages poll this endpoint, so it must not count the whole label history.
        services, uplink = self._services, self._services.uplink
        queued_count = await services.store.count_keys(QUEUE_PREFIX)
        protocol = await services.participant.get_status()
        reason, until = (None, None) if queued_count else await self._find_empty_reason(protocol)
        return QueueStatus(
            queued_count,
            reason,
            until,
            services.is_connected(),
            uplink.get_stalled_sites(),
            services.get_schedule(),
            protocol.batch.next_test_at if protocol.batch else None,
            await services.get_outlook(),
        )

    @endpoint("GET", "/v1/queue/cancellation", OPERATOR)
    async def preview_cancellation(self) -> Cancellation:
        """Tell how many unanswered picks a cancellation would drop, and what it exposes."""
        index = await self._get_first_round_index()
        store, state = self._services.store, self._services.participant.log.state
        weight = await compute_label_weight(store, state.public, await self._has_served_wait(state))
        return _describe_cancellation(index, len(await list_unanswered_ids(store)), weight)

    @endpoint("POST", "/v1/queue/cancellation", OPERATOR)
    async def cancel_picks(self, body: CancellationRequest) -> Cancellation:
        """Permanently cancel the unanswered picks, so that the batch stops waiting for them."""
        index = await self._get_first_round_index()
        if body.first_round_index != index:
            raise ConflictError(f"the queue of round {body.first_round_index} is not open")
        store, state = self._services.store, self._services.participant.log.state
        is_wait_served = await self._has_served_wait(state)
        weight = await compute_label_weight(store, state.public, is_wait_served)
        pick_count = await cancel_unanswered_picks(store, state.public, is_wait_served)
        return _describe_cancellation(index, pick_count, weight)

    async def _has_served_wait(self, state: SiteState) -> bool:
        store, participant = self._services.store, self._services.participant
        now = int(self._services.clock())
        wait = (
            await participant.builder.read_or_draw_wait(state) if state.public.batch.releases else 0
        )
        return await has_served_wait(store, state.public, participant.name, now, wait)

    async def _get_first_round_index(self) -> int:
        batch = (await self._services.participant.get_status()).batch
        if batch is None:
            raise ConflictError("no round has selected frames yet")
        return batch.first_round_index

    async def _find_empty_reason(
        self, protocol: ParticipantStatus
    ) -> tuple[EmptyReason, datetime | None]:
        services, batch = self._services, protocol.batch
        members = services.get_federation().members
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
