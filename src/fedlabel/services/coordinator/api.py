"""The HTTP endpoints of a coordinator."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass
from typing import Annotated

import msgspec

from fedlabel.core.absences import find_wait_seconds
from fedlabel.core.federation import Federation
from fedlabel.services.coordinator.documents import (
    Budget,
    CoordinatorStatus,
    MemberStatus,
    Round,
    create_gauges,
    describe_round,
    list_round_warnings,
    list_version_warnings,
    list_warnings,
)
from fedlabel.services.coordinator.driver import AllianceStatus, RoundDriver
from fedlabel.services.coordinator.links import WebSocketSiteLink
from fedlabel.services.coordinator.rounds import RoundRegistry, RoundSummary
from fedlabel.services.coordinator.scheduler import Scheduler
from fedlabel.services.coordinator.site_states import add_states, count_states
from fedlabel.services.protocol.models import ModelRegistry
from fedlabel.services.web.documents import (
    ModelVersion,
    Schedule,
    convert_day,
    convert_time,
    describe_model,
    describe_schedule,
)
from fedlabel.services.web.endpoints import (
    MAX_PAGE_SIZE,
    OBSERVER,
    OPERATOR,
    Cursor,
    Download,
    Index,
    Page,
    PageSize,
    endpoint,
)
from fedlabel.services.web.fencing import get_request_fence
from fedlabel.services.web.metrics import METRICS_TYPE, render_metrics
from fedlabel.services.web.model_list import summarize_model
from fedlabel.services.web.node_health import (
    create_health_gauges,
    list_health_warnings,
    probe_nodes,
)
from fedlabel.services.web.outlook import describe_outlook
from fedlabel.services.web.stalls import list_clock_warnings, select_stalls
from fedlabel.storage.node.config import NodeConfig

_RECENT_ROUND_COUNT = 10
_RECENT_MODEL_COUNT = 5

WaitSeconds = Annotated[float, msgspec.Meta(ge=0, le=60)]


class RoundRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    scheduled: bool = False


class ScheduleRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    is_paused: bool


_MANUAL_ROUND = RoundRequest()


@dataclass(frozen=True)
class CoordinatorApi:
    config: NodeConfig
    get_federation: Callable[[], Federation]
    rounds: RoundRegistry
    models: ModelRegistry
    driver: RoundDriver
    scheduler: Scheduler
    link: WebSocketSiteLink

    @endpoint("POST", "/v1/rounds", OPERATOR)
    async def start_round(self, body: RoundRequest = _MANUAL_ROUND) -> Round:
        """Start a round now, or return the one in progress. If that is scheduled, another follows.

        With `scheduled`, start the round of the schedule's current period, at most once.
        """
        if get_request_fence().is_repeat and (stored := await self.rounds.get_current()):
            return self._describe_round(stored.current.summary)
        return self._describe_round(await self.scheduler.start_round(body.scheduled))

    @endpoint("GET", "/v1/rounds", OBSERVER)
    async def list_rounds(
        self, cursor: Cursor = "", limit: PageSize = MAX_PAGE_SIZE
    ) -> Page[Round]:
        """List the rounds, newest first."""
        summaries, next_cursor = await self.rounds.list_rounds(cursor, limit)
        if summaries and summaries[0].state == "running":
            summaries[0] = await self.driver.get_round(summaries[0].round_index)
        return Page([self._describe_round(summary) for summary in summaries], next_cursor)

    @endpoint("GET", "/v1/rounds/{round_index}", OBSERVER)
    async def get_round(self, round_index: Index, wait_seconds: WaitSeconds = 0.0) -> Round:
        """Return a round as soon as it has ended, or after `wait_seconds`."""
        return self._describe_round(await self.driver.get_round(round_index, wait_seconds))

    @endpoint("POST", "/v1/rounds/{round_index}/abort", OPERATOR)
    async def abort_round(self, round_index: Index) -> Round:
        """Abandon a running round's selection. A training sum that has started finishes first."""
        return self._describe_round(await self.rounds.request_abort(round_index))

    @endpoint("PUT", "/v1/schedule", OPERATOR)
    async def update_schedule(self, body: ScheduleRequest) -> Schedule:
        """Pause or resume scheduled rounds. Running and manually started rounds are unaffected."""
        if get_request_fence().is_repeat:
            return self._describe_schedule(await self.rounds.is_paused())
        await self.rounds.set_paused(body.is_paused)
        return self._describe_schedule(body.is_paused)

    def _describe_schedule(self, is_paused: bool) -> Schedule:
        state, now = self.driver.log.state, self.scheduler.clock()
        return describe_schedule(self.get_federation(), state, is_paused, now)

    @endpoint("GET", "/v1/models/{version}", OBSERVER)
    async def get_model(self, version: Index) -> ModelVersion:
        """Return the rounds and sites that a version includes."""
        return describe_model(await self.models.get_lineage(version))

    @endpoint("GET", "/v1/status", OBSERVER)
    async def get_status(self) -> CoordinatorStatus:
        """Return everything that the alliance dashboard shows."""
        status, is_paused, rounds, lineages, nodes = await asyncio.gather(
            self.driver.get_status(),
            self.rounds.is_paused(),
            self.list_rounds(limit=_RECENT_ROUND_COUNT),
            self.models.list_lineages(_RECENT_MODEL_COUNT),
            probe_nodes(self.config),
        )
        federation = self.get_federation()
        reasons = self.link.refine_reasons(status.waiting_reasons)
        day = convert_day(status.budget_day)
        sites = [
            self._describe_member(name, reasons.get(name), status)
            for name in dict.fromkeys([*federation.site_names, *status.leaving_sites, *reasons])
        ]
        absent_names = set(federation.suspended_sites) - {*status.leaving_sites, *reasons}
        sites = add_states(sites, status.versions, absent_names)
        required = [site for site in sites if site.name not in absent_names]
        warnings = [
            *list_warnings(required, status.is_federation_pending, status.leaving_sites),
            *list_version_warnings(status.versions, required),
            *list_round_warnings(rounds.items),
            *list_clock_warnings(status.batch),
            *list_health_warnings(self.config, nodes),
        ]
        schedule, state = self._describe_schedule(is_paused), self.driver.log.state
        stalls, now = select_stalls(reasons), self.scheduler.clock()
        return CoordinatorStatus(
            outlook=await describe_outlook(state, federation, schedule, stalls, now),
            warnings=warnings,
            schedule=schedule,
            budget=Budget(day, status.budget_upper_bound, federation.daily_label_budget),
            # An empty log may be a lost one, whose rounds still need a leaving site.
            is_federation_pending=status.is_federation_pending
            or bool(status.leaving_sites)
            or not status.log_length,
            sites=sites,
            site_counts=count_states(sites),
            rounds=rounds.items,
            models=[summarize_model(lineage) for lineage in lineages],
            nodes=nodes,
            batch=status.batch,
            versions=status.versions,
        )

    @endpoint("GET", "/metrics", OBSERVER, download_type=METRICS_TYPE)
    async def get_metrics(self) -> Download:
        """Return the status and this replica's request durations for Prometheus."""
        status = await self.get_status()
        health_gauges = await create_health_gauges(self.config, status.nodes)
        return render_metrics(create_gauges(status) + health_gauges)

    def _describe_member(
        self, name: str, waiting_reason: str | None, status: AllianceStatus
    ) -> MemberStatus:
        state, omissions = self.driver.log.state, self.driver.omissions
        is_connected = self.link.is_site_connected(name)
        wait_seconds = find_wait_seconds(state, self.get_federation(), name)
        is_stalled = waiting_reason not in (None, "pending")
        seconds = omissions.find_remaining_seconds(state, name) if is_stalled else None
        absence_reason = status.absence_reasons.get(name)
        return MemberStatus(
            name,
            is_connected,
            waiting_reason,
            status.site_versions.get(name),
            None if wait_seconds is None else wait_seconds / 3600,
            convert_time(round(self.scheduler.clock() + seconds) if seconds else None),
            "unreachable" if absence_reason and not is_connected else absence_reason,
            name in state.backlogs,
        )

    def _describe_round(self, summary: RoundSummary) -> Round:
        """A replica that is not driving the round knows only which sites are disconnected."""
        if summary.state == "running" and not summary.waiting_for:
            federation, absent_sites = self.get_federation(), self.driver.log.state.absent_sites
            site_names = (n for n in federation.select_active().site_names if n not in absent_sites)
            absent = tuple(name for name in site_names if not self.link.is_site_connected(name))
            summary = msgspec.structs.replace(summary, waiting_for=absent)
        if summary.round_index < self.driver.log.state.round_index:  # Its sites have caught up.
            summary = msgspec.structs.replace(summary, is_delivered=True)
        return describe_round(summary)
