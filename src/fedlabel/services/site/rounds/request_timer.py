"""Makes each phase of one request end at a time that follows from public values."""

import asyncio
import contextlib

from fedlabel.core.entries import Step
from fedlabel.core.federation import TimingSettings
from fedlabel.core.messages import Request, StepRequest
from fedlabel.core.state import PublicState
from fedlabel.services.protocol.holds import (
    Hold,
    ServerHistory,
    compute_hold,
    list_request_queries,
    waits_for_tick,
)
from fedlabel.services.site.rounds.entry_records import RecordBuilder
from fedlabel.services.site.rounds.records import SiteRecord
from fedlabel.services.site.rounds.reply_delay import wait_for_interval, wait_for_reply_time
from fedlabel.services.site.rounds.staging import compute_staging_seconds
from fedlabel.services.site.rounds.state import SiteState
from fedlabel.storage.node.timeline import record_activity
from fedlabel.storage.store.deltas import DeltaBase
from fedlabel.storage.store.log import ReplicatedLog

_MAX_STAGING_INTERVAL_SECONDS = 2.0
"""The interval that doubles when staging overruns is only the end of a longer wait."""


class RequestTimer:
    """Each method takes a public state that precedes or follows the action of the request."""

    def __init__(self, request: Request, timing: TimingSettings, history: ServerHistory) -> None:
        self.is_staged = False
        """Whether the request's step has waited for the round's tick."""
        self.is_overrun = False
        self.record_base: DeltaBase | None = None
        """The staged charges, which are most of a label step's record. That has no frames."""
        self._request = request
        self._timing = timing
        self._history = history
        self._start_time = asyncio.get_running_loop().time()
        """That of the arrival, or of the end of staging."""

    def allow_catch_up(self) -> None:
        self._history = self._history._replace(is_current=False)

    def allow_scan(self) -> None:
        self._history = self._history._replace(is_cached=False)

    async def stage_step(
        self, log: ReplicatedLog[SiteState, SiteRecord], builder: RecordBuilder, now: float
    ) -> None:
        """Do the work of a label step that can precede its cutoff, and wait for that cutoff.

        A draw only waits. Any other request does neither.
        """
        request, seconds = self._request, 0.0
        is_due = waits_for_tick(self._timing, list_request_queries(request))
        if not (is_due and isinstance(request, StepRequest)):
            return
        entry = request.proposal.entry
        assert isinstance(entry.action, Step)
        with record_activity("staging"):
            # The step itself repeats this work, and reports any error.
            with contextlib.suppress(Exception):
                state = log.state
                if state.public.next_index < entry.index or not self._history.is_current:
                    state = await log.refresh()
                if state.public.next_index == entry.index and not state.restore:
                    state = await builder.verify_step(state, request.proposal)
                    hold = self._compute_hold(state.public)
                    seconds = compute_staging_seconds(self._timing, state, hold, now)
                    self.is_staged = True
                    if hold.staging_seconds:  # That hold covers the catching up too.
                        self._history = self._history._replace(is_current=True)
                    forecast = await builder.stage_step(state, entry.action.query)
                    self.record_base = await log.write_base(forecast)
            self._detect_overrun(seconds)
            interval = min(seconds, _MAX_STAGING_INTERVAL_SECONDS)
            interval_start = self._start_time + seconds - interval
            self._start_time = await wait_for_interval(interval_start, interval)

    async def wait_for_append(self, state: PublicState) -> None:
        """Other requests, also to another server, show when the record was stored."""
        seconds = self._compute_hold(state).append_seconds
        self._detect_overrun(seconds)
        await wait_for_interval(self._start_time, seconds)

    def plan_reply(self, state: PublicState) -> float:
        """Call it once the reply is ready, and pass the result to `wait_for_reply`."""
        self._detect_overrun(seconds := self._compute_hold(state).reply_seconds)
        return seconds

    async def wait_for_reply(self, seconds: float) -> None:
        await wait_for_reply_time(self._start_time, seconds)

    def _compute_hold(self, state: PublicState) -> Hold:
        return compute_hold(self._timing, state, self._request, self._history)

    def _detect_overrun(self, seconds: float) -> None:
        self.is_overrun |= asyncio.get_running_loop().time() - self._start_time > seconds > 0
