"""Drives a round from its stored position to its end.

Both coordinators may drive at once: the log accepts one entry for each index, and sites answer a
repeated step with their stored message. A standby waits for a stall only to avoid duplicate work.
"""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from functools import cache, partial

import msgspec
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.entries import Abort, Opening, Step
from fedlabel.core.federation import Federation
from fedlabel.core.masks import open_sum
from fedlabel.core.mechanisms.draw import FinalQuery
from fedlabel.core.messages import (
    Proposal,
    Reply,
    Request,
    SiteLink,
    StepRequest,
    SyncRequest,
    VerifyRequest,
    Versions,
)
from fedlabel.core.replies import compute_sum_context
from fedlabel.core.state import PublicState, apply_action, apply_results
from fedlabel.core.sum_proofs import compute_reply_context, count_verifiers, reduce_to_receipts
from fedlabel.core.validation import compute_entry_time, validate_entry
from fedlabel.errors import UnavailableError
from fedlabel.learning import planner
from fedlabel.learning.settings import get_versions
from fedlabel.services.coordinator.abort_guard import AbortGuard
from fedlabel.services.coordinator.abort_policy import AbortPolicy
from fedlabel.services.coordinator.exchange import Exchange
from fedlabel.services.coordinator.omissions import OmissionPolicy
from fedlabel.services.coordinator.rounds import (
    ABSENCE_REASONS_KEY,
    CURRENT_KEY,
    VERSIONS_KEY,
    RoundRegistry,
    RoundSummary,
    StoredRound,
    summarize_round,
)
from fedlabel.services.coordinator.takeover import RoundWatcher, send_heartbeats
from fedlabel.services.coordinator.version_relay import VersionRelay
from fedlabel.services.protocol.batch_status import BatchStatus, describe_batch
from fedlabel.services.protocol.holds import compute_reply_timeout
from fedlabel.services.protocol.models import ModelRegistry, create_lineage_writes
from fedlabel.services.web.concurrency import CoalescedRead, run_inline
from fedlabel.services.web.stalls import select_stalls
from fedlabel.storage.node.clock import Clock
from fedlabel.storage.node.timeline import start_timeline
from fedlabel.storage.store.interface import Store
from fedlabel.storage.store.log import ReplicatedLog

POLL_SECONDS = 0.2
IDLE_POLL_SECONDS = 0.5
DELIVERY_WAIT_SECONDS = 3.0

_logger = logging.getLogger(__name__)


class AllianceStatus(msgspec.Struct, frozen=True):
    """Public values only."""

    current_round: RoundSummary | None
    waiting_reasons: dict[str, str]
    absence_reasons: dict[str, str]
    """Of the optional sites that the last round omitted, whichever coordinator drove it."""
    log_length: int
    model_version: int | None
    budget_day: int | None
    budget_upper_bound: int
    is_federation_pending: bool
    """The federation file differs from the one that all members have accepted."""
    leaving_sites: tuple[str, ...]
    batch: BatchStatus | None
    versions: Versions
    site_versions: dict[str, Versions | None]
    """As each site last reported them to this coordinator."""


class _InterruptedError(Exception):
    """The stored round changed, so the driver must read it again."""


class _PlanningError(Exception):
    """The learner, the strategy or the settings gave no valid entry."""


@contextlib.contextmanager
def _catch_planning_errors() -> Iterator[None]:
    try:
        yield
    except Exception as error:
        raise _PlanningError(f"The round could not be planned: {error!r}") from error


def apply_proposal(state: PublicState, proposal: Proposal) -> PublicState:
    return apply_action(apply_results(state, proposal.entry), proposal.entry, proposal.digest)


def open_alliance_log(store: Store) -> ReplicatedLog[PublicState, Proposal]:
    return ReplicatedLog(store, PublicState(), Proposal, apply_proposal)


class RoundDriver:
    def __init__(
        self,
        get_federation: Callable[[], Federation],
        store: Store,
        link: SiteLink,
        refine_reasons: Callable[[Mapping[str, str]], dict[str, str]] = dict,
        run_blocking: Callable[[Callable[[], Proposal]], Awaitable[Proposal]] = run_inline,
        preferred_servers: dict[str, str] | None = None,
        clock: Clock = time.time,
    ) -> None:
        """`preferred_servers` is the link's own table, which both coordinators keep equal."""
        self._preferred_servers = {} if preferred_servers is None else preferred_servers
        self.log = open_alliance_log(store)
        self.omissions = OmissionPolicy(link, get_federation, clock)
        self._latest_state = CoalescedRead(self.log.refresh)
        self._refine_reasons = refine_reasons
        self._run_blocking = run_blocking
        self._reply_deadline = math.inf
        """The loop time at which the last exchange times out."""
        self._get_federation = get_federation
        self._link = VersionRelay(self.omissions)
        self._abort_guard = AbortGuard(link, self.log, self.omissions.can_omit)
        self._aborts = AbortPolicy(get_federation, store, self.log)
        self._store = store
        self._rounds = RoundRegistry(store)
        self._waiting_for: dict[str, str] = {}
        self._site_versions: dict[str, Versions | None] = {}
        self._wake_event = asyncio.Event()
        self._finish_event = asyncio.Event()
        self._started_round: StoredRound | None = None
        self._delivered_summary: RoundSummary | None = None

    @property
    def active_federation(self) -> Federation | None:
        return self.log.state.federation

    @property
    def waiting_reasons(self) -> dict[str, str]:
        return self._waiting_for

    def wake(self, started_round: StoredRound | None = None) -> None:
        """Make `serve` drive the round that this replica has just started."""
        self._started_round = started_round
        self._wake_event.set()

    async def run_round(self) -> None:
        """Drive the current round until every site has stored its end."""
        while not await self._try_round():
            pass

    async def serve(self) -> None:
        """Drive rounds when woken, and take over any round that has stalled."""
        watcher = RoundWatcher(self._store, self._preferred_servers)
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(IDLE_POLL_SECONDS if watcher.is_idle else POLL_SECONDS):
                    await self._wake_event.wait()
            try:
                if self._wake_event.is_set() or await watcher.detect_stall():
                    self._wake_event.clear()
                    await self._try_round()
                elif watcher.log_revision != self.log.revision:
                    await self.log.refresh()
            except UnavailableError as error:
                _logger.warning("cannot drive the round: %s", error)
            except Exception:
                _logger.exception("the round failed and will be retried")

    async def check_site(self, site_name: str) -> None:
        """Let a site that connects between rounds rejoin, or learn that its store has regressed."""
        while True:
            with contextlib.suppress(UnavailableError):
                state = await self._latest_state.read()
                if state.round or not (
                    state.federation and site_name in state.federation.site_names
                ):
                    return
                request = SyncRequest(self._get_versions(), state.head_digest)
                unconfirmed = await self._list_unconfirmed_sites(state)
                await self._abort_guard.confirm_sites(state, request.versions, unconfirmed)
                if not unconfirmed:
                    reply = await self._create_exchange(state, [], request).call_site(site_name)
                    if reply.status != "restored":
                        return
            await asyncio.sleep(IDLE_POLL_SECONDS)

    async def transfer_versions(self) -> None:
        """Give each member the model versions that it has reported as missing."""
        site_names = self._get_federation().site_names
        await self._link.transfer_versions(self._get_versions, site_names)

    async def get_round(self, round_index: int, wait_seconds: float = 0.0) -> RoundSummary:
        """Return a round, waiting up to `wait_seconds` for it to end.

        A client that sees "committed" expects the picks at the sites, so this also waits briefly
        for the delivery of a commit.
        """
        loop = asyncio.get_running_loop()
        start_time = loop.time()
        while True:
            if self._delivered_summary and self._delivered_summary.round_index == round_index:
                return self._delivered_summary
            finish_event = self._finish_event
            stored = await self._rounds.get_current()
            if not stored or stored.current.summary.round_index != round_index:
                return await self._rounds.get_round(round_index)
            summary = stored.current.summary
            if summary.is_delivered or summary.state == "aborted":
                return summary
            if summary.state == "committed":
                wait_seconds = max(wait_seconds, DELIVERY_WAIT_SECONDS)
            remaining_seconds = start_time + wait_seconds - loop.time()
            if remaining_seconds <= 0:
                is_running = summary.state == "running"
                reasons = self._waiting_for if is_running else select_stalls(self._waiting_for)
                return replace(summary, waiting_for=tuple(reasons))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(min(remaining_seconds, POLL_SECONDS)):
                    await finish_event.wait()

    async def get_status(self) -> AllianceStatus:
        stored, state = await self._rounds.get_current(), await self.log.refresh()
        item = await self._store.get(ABSENCE_REASONS_KEY) if state.absent_sites else None
        reasons = codec.decode(item.value, dict[str, str]) if item else {}
        waiting_for = tuple(self._waiting_for)
        return AllianceStatus(
            current_round=replace(stored.current.summary, waiting_for=waiting_for)
            if stored
            else None,
            waiting_reasons=dict(self._waiting_for),
            absence_reasons={name: reasons.get(name, "pending") for name in state.absent_sites},
            log_length=state.next_index,
            model_version=state.lineage.version or None,
            budget_day=state.budget.day or None,
            budget_upper_bound=state.budget.drawn.count,
            is_federation_pending=state.federation_file not in (None, self._get_federation()),
            leaving_sites=state.leaving_sites,
            batch=describe_batch(state),
            versions=self._get_versions(),
            site_versions=dict(self._site_versions),
        )

    async def _find_position(self) -> tuple[StoredRound, PublicState] | None:
        """Return the undelivered round, if any, and the state of the log."""
        started, self._started_round, state = self._started_round, None, self.log.state
        next_round_index = state.round_index + 1
        if started and not state.round and started.current.summary.round_index == next_round_index:
            # No entry lies between two rounds, so reads at the start would have returned these.
            return started, state
        # The summary is read first: an abort request then proves that no opening is in flight.
        stored = await self._rounds.get_current()
        if not stored or stored.current.summary.is_delivered:
            return None
        return stored, await self.log.refresh()

    def _is_healthy(self) -> bool:
        """The standby may reach a site that fails or times out here."""
        is_overdue = asyncio.get_running_loop().time() > self._reply_deadline
        return not (is_overdue or select_stalls(self._refine_reasons(self._waiting_for)))

    def _notify_waiters(self) -> None:
        self._finish_event.set()
        self._finish_event = asyncio.Event()

    async def _try_round(self) -> bool:
        """Return `False` if another replica or an operator changed the round meanwhile."""
        start_timeline()
        position = await self._find_position()
        if position is None:
            return True
        stored, state = position
        proposal, self._reply_deadline = None, math.inf
        heartbeats = asyncio.create_task(
            send_heartbeats(self._store, self._is_healthy, self._preferred_servers)
        )
        try:
            while stored.current.summary.state == "running":
                try:
                    proposal = await self._plan_next_entry(stored, state, proposal)
                except _PlanningError as error:
                    proposal = await self._handle_planning_error(stored, state, error)
                if proposal is None:
                    summary = replace(stored.current.summary, state="aborted", is_delivered=True)
                    return await self._rounds.update_summary(stored, summary)
                stored, state = await self._append_entry(stored, state, proposal)
            await self._deliver_closing(stored, state, proposal)
        except _InterruptedError:
            return False
        finally:
            heartbeats.cancel()
            self._waiting_for = {}
            self._notify_waiters()
        await self.log.compact()
        return True

    async def _plan_next_entry(
        self,
        stored: StoredRound,
        state: PublicState,
        last: Proposal | None,
    ) -> Proposal | None:
        """Return `None` if the round is aborted before its first entry."""
        summary, opening = stored.current.summary, None
        abort = Proposal(codec.encode(planner.plan_abort(state)))
        if state.round is None:
            if summary.is_abort_requested:
                return None
            opening, exchange, replies = await self._prepare_round(stored, state)
        elif await self._aborts.should_abort(summary, state, self._waiting_for):
            return abort
        else:
            last = last or await self.log.read_record(state.next_index - 1)
            request, federation = StepRequest(self._get_versions(), last), state.get_federation()
            get_context = cache(partial(compute_reply_context, state, None))
            exchange = self._create_exchange(
                state, federation.site_names, request, federation, get_context
            )
            replies = await self._run_exchange(stored, state, exchange)
        if replies is None:
            return abort
        vectors = {name: reply.vector for name, reply in replies.items()}
        total, signed, endorsements = open_sum(vectors.values()), exchange.signed_replies, {}
        if verifier_count := count_verifiers(state):
            # Any members may verify. Those that replied first are up, and have fast links.
            verifiers = list(replies)[:verifier_count]
            check = VerifyRequest(self._get_versions(), state.head_digest, signed, vectors)
            get_context = cache(partial(compute_sum_context, state.head_digest, total))
            signers = state.get_federation()
            exchange = self._create_exchange(state, verifiers, check, signers, get_context)
            if await self._run_exchange(stored, state, exchange) is None:
                return abort
            signed, vectors, endorsements = reduce_to_receipts(signed), {}, exchange.signed_replies
        entry_time = compute_entry_time(state, [reply.time for reply in replies.values()])

        def create_proposal() -> Proposal:
            entry = planner.plan_entry(state, entry_time, total, opening)
            proposal = Proposal(codec.encode(entry), signed, vectors, endorsements)
            validate_entry(state, proposal.entry)
            return proposal

        with _catch_planning_errors():  # A fit can take seconds, and heartbeats must continue.
            return await self._run_blocking(create_proposal)

    async def _prepare_round(
        self, stored: StoredRound, state: PublicState
    ) -> tuple[Opening, Exchange, dict[str, Reply] | None]:
        """Repeat the prepare phase without the optional sites that fail, until all accept."""
        summary, file = stored.current.summary, state.federation_file
        desired = self._get_federation()
        is_new = desired != file and desired.can_replace(file or state.federation)
        opening = Opening(summary.round_index, summary.is_scheduled, desired if is_new else None)
        optional_names = [site.name for site in desired.members if site.is_optional]
        statuses = self._refine_reasons(dict.fromkeys(optional_names, "pending"))
        absent_names = self.omissions.select_absent_sites(state, statuses)
        while True:
            opening = replace(opening, absent_sites=tuple(sorted(absent_names)))
            with _catch_planning_errors():
                federation, _ = state.resolve_roster(opening)
                request = SyncRequest(self._get_versions(), state.head_digest, opening=opening)
            get_context = cache(partial(compute_reply_context, state, opening))
            exchange = self._create_exchange(
                state, federation.site_names, request, federation, get_context
            )
            replies = await self._run_exchange(stored, state, exchange)
            if not exchange.omitted_sites:
                return opening, exchange, replies
            if self._get_federation() != desired:  # The next exchange would not notice that.
                raise _InterruptedError
            absent_names.update(exchange.omitted_sites)

    async def _handle_planning_error(
        self, stored: StoredRound, state: PublicState, error: _PlanningError
    ) -> Proposal | None:
        """Abort the round. One that trains waits for an operator, so no retry drains labels."""
        summary = stored.current.summary
        if summary.note is None:
            _logger.error("cannot plan round %d", summary.round_index, exc_info=error)
            await self._rounds.update_summary(stored, replace(summary, note=str(error)))
            raise _InterruptedError
        if state.round and state.round.has_label_step and not summary.is_abort_requested:
            await self._monitor_round(stored, state, self._get_federation())
        return Proposal(codec.encode(planner.plan_abort(state))) if state.round else None

    def _get_versions(self) -> Versions:
        return get_versions(self._get_federation())

    def _create_exchange(
        self,
        state: PublicState,
        site_names: Sequence[str],
        request: Request,
        signers: Federation | None = None,
        get_context: Callable[[], bytes] = bytes,
    ) -> Exchange:
        models, versions = ModelRegistry(self._store), self._site_versions
        return Exchange(
            self._link, self.log, models, state, site_names, request, versions, signers, get_context
        )

    async def _list_unconfirmed_sites(self, state: PublicState) -> dict[str, str]:
        dropped_sites = self._get_federation().dropped_sites
        return await self._abort_guard.list_unconfirmed_sites(state, dropped_sites)

    async def _collect_replies(
        self, summary: RoundSummary, state: PublicState, exchange: Exchange, timeout_seconds: float
    ) -> dict[str, Reply] | None:
        """Run `exchange` once the head of `state` may be sent."""
        may_be_committed = summary.is_rebuilt and isinstance(state.pending_query, FinalQuery)

        def can_omit(name: str) -> bool:
            return not may_be_committed and self.omissions.can_omit(state, name)

        unconfirmed = await self._list_unconfirmed_sites(state)
        while unconfirmed:
            self._waiting_for = unconfirmed
            await self._abort_guard.confirm_sites(state, self._get_versions(), unconfirmed)
            await asyncio.sleep(POLL_SECONDS if unconfirmed else 0)
        self._waiting_for = exchange.waiting_for
        replies = await exchange.collect_replies(can_omit, timeout_seconds)
        self.omissions.record_omissions(state, exchange.omitted_sites)
        return None if exchange.omitted_sites else replies

    async def _run_exchange(
        self, stored: StoredRound, state: PublicState, exchange: Exchange
    ) -> dict[str, Reply] | None:
        """Return the replies of all called sites, or `None` if it cannot go on with them."""
        self._waiting_for, federation = exchange.waiting_for, self._get_federation()
        timeout_seconds = compute_reply_timeout(federation.timing, state, exchange.request)
        self._reply_deadline = asyncio.get_running_loop().time() + timeout_seconds
        summary = stored.current.summary
        task = asyncio.create_task(self._collect_replies(summary, state, exchange, timeout_seconds))
        monitor = asyncio.create_task(self._monitor_round(stored, state, federation))
        try:
            await asyncio.wait([task, monitor], return_when=asyncio.FIRST_COMPLETED)
            return monitor.result() if monitor.done() else task.result()
        finally:
            task.cancel()
            monitor.cancel()

    async def _monitor_round(
        self, stored: StoredRound, state: PublicState, federation: Federation
    ) -> None:
        """Return when the round must be aborted, and raise when its stored state changes."""
        while True:
            await asyncio.sleep(POLL_SECONDS)
            with contextlib.suppress(UnavailableError):
                if await self._aborts.should_abort(
                    stored.current.summary, state, self._waiting_for
                ):
                    return
                if (
                    await self._rounds.get_current() != stored
                    or await self.log.refresh() is not state
                    or self._get_federation() != federation
                ):
                    raise _InterruptedError

    async def _append_entry(
        self, stored: StoredRound, state: PublicState, proposal: Proposal
    ) -> tuple[StoredRound, PublicState]:
        """An entry that ends the round publishes its version and summary in the same write."""
        writes: dict[str, bytes] = {}
        next_state, action = apply_proposal(state, proposal), proposal.entry.action
        if proposal.entry.opening:
            writes = {VERSIONS_KEY: codec.encode(self._get_versions())}
            if proposal.entry.opening.absent_sites:
                writes[ABSENCE_REASONS_KEY] = codec.encode(self.omissions.reasons)
        if not isinstance(action, Step):
            is_aborted = isinstance(action, Abort)
            summary = summarize_round(stored.current.summary, state, next_state, is_aborted)
            writes = stored.current.create_writes(summary)
            if not is_aborted:
                self.omissions.record_commit(state)
            if summary.model_version:
                writes |= create_lineage_writes(next_state.published_lineage)
        expected = {CURRENT_KEY: stored.revision}
        if await self.log.append(state, proposal, expected, writes, next_state) is None:
            raise _InterruptedError
        self._abort_guard.record_append(proposal)
        if CURRENT_KEY in writes:
            stored = StoredRound(replace(stored.current, summary=summary), self.log.revision)
        return stored, next_state

    async def _deliver_closing(
        self, stored: StoredRound, state: PublicState, proposal: Proposal | None
    ) -> None:
        dropped_sites = self._get_federation().dropped_sites
        site_names = [
            name for name in state.get_federation().site_names if name not in dropped_sites
        ]
        request = SyncRequest(
            self._get_versions(), state.head_digest, [proposal] if proposal else []
        )
        await self._run_exchange(stored, state, self._create_exchange(state, site_names, request))
        summary = self._delivered_summary = replace(stored.current.summary, is_delivered=True)
        self._notify_waiters()
        if not await self._rounds.update_summary(stored, summary):
            raise _InterruptedError
