"""A site's side of the round protocol. A reply is sent only after its record is stored."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence
from functools import partial

from msgspec.structs import replace

from fedlabel.core.absences import validate_absences
from fedlabel.core.accounting import compute_budgets
from fedlabel.core.entries import Abort, Commit, Step, list_queries
from fedlabel.core.federation import Federation, TimingSettings
from fedlabel.core.mechanisms.draw import DrawQuery
from fedlabel.core.messages import (
    Proposal,
    Reply,
    Request,
    Status,
    StepRequest,
    SyncRequest,
    VerifyRequest,
)
from fedlabel.core.refusals import RefusalError, require
from fedlabel.core.replies import (
    compute_restored_context,
    compute_sync_context,
    sign_reply,
)
from fedlabel.core.snapshots import find_missed_commit, is_joining, verify_snapshot, verify_upgrade
from fedlabel.core.state import PublicState
from fedlabel.core.validation import validate_opening
from fedlabel.errors import UnavailableError
from fedlabel.learning.settings import get_versions
from fedlabel.services.protocol.holds import (
    ServerHistory,
    waits_for_tick,
)
from fedlabel.services.protocol.models import ModelRegistry
from fedlabel.services.protocol.timings import describe_request
from fedlabel.services.site.labels.guards import DEPARTURE_KEY, REGRESSION_KEY
from fedlabel.services.site.labels.imports import DRAW_KEY, LAST_IMPORT_KEY, announce_draw
from fedlabel.services.site.labels.log import close_epochs
from fedlabel.services.site.pending_classes import adopt_class_order, prepare_classes
from fedlabel.services.site.rounds.entry_records import RecordBuilder, SiteIdentity
from fedlabel.services.site.rounds.pool_sums import BlockingRunner
from fedlabel.services.site.rounds.records import EntryRecord, SiteRecord, SnapshotRecord
from fedlabel.services.site.rounds.regressions import RegressionDetector
from fedlabel.services.site.rounds.reply_delay import (
    HoldBackoff,
)
from fedlabel.services.site.rounds.reports import (
    ParticipantStatus,
    PrivacyReport,
    create_privacy_report,
    read_status,
)
from fedlabel.services.site.rounds.request_timer import RequestTimer
from fedlabel.services.site.rounds.round_outputs import write_round_outputs
from fedlabel.services.site.rounds.snapshots import (
    create_departure_writes,
    has_lost_steps,
    prepare_installation,
)
from fedlabel.services.site.rounds.staging import wait_for_punctual_round
from fedlabel.services.site.rounds.state import (
    SiteState,
    finish_action,
    open_site_log,
    prepare_action,
)
from fedlabel.services.site.rounds.sum_verification import endorse_sum
from fedlabel.services.site.rounds.version_transfer import VersionTransferHandler
from fedlabel.storage.node.clock import Clock
from fedlabel.storage.node.timeline import acquire_lock
from fedlabel.storage.pool.interface import Pool
from fedlabel.storage.store.interface import Store

ReplyGuard = Callable[[Request, Reply], Awaitable[None]]
"""Raises an error if the reply must not be sent."""

_logger = logging.getLogger(__name__)


class _StaleStateError(Exception):
    """The log advanced while this replica was computing. Nothing of the attempt was sent."""


class Participant:
    """One replica. Any number of them may share a store and handle requests concurrently."""

    def __init__(
        self,
        identity: SiteIdentity,
        get_federation: Callable[[], Federation],
        store: Store,
        pool: Pool,
        clock: Clock,
        run_blocking: BlockingRunner = asyncio.to_thread,
    ) -> None:
        self.name = identity.name
        self.log = open_site_log(store)
        self.builder = RecordBuilder(identity, store, self.log, pool, clock, run_blocking)
        self.erasure_count = 0
        """The calls of `release_frames`, each of which voids the prefetch."""
        self._endorse_sum = partial(endorse_sum, identity.get_key, run_blocking)
        self._identity = identity
        self._get_federation = get_federation
        self._store = store
        self._pool = pool
        self._clock = clock
        self._models = ModelRegistry(store)
        self._transfers = VersionTransferHandler(self.name, identity.get_key, self._models)
        self._regressions = RegressionDetector(identity, get_federation, store, clock)
        self._backoff = HoldBackoff()
        self._lock = asyncio.Lock()
        self._last_refusal: str | None = None
        self._expired_sequence = 1
        self._answered_entry_count = -1
        """The length of the log in this server's last reply."""
        self._timer: RequestTimer
        """Of the request that holds the lock."""

    async def handle(self, request: Request, guards: Sequence[ReplyGuard] = ()) -> Reply:
        """Answer `request`. A failure becomes a status code, so that no error text leaves.

        `guards` run within the reply delay, because their time depends on the load of the disks.
        """
        federation = self._get_federation()
        reply = Reply("ok", 0, int(self._clock()), versions=get_versions(federation))
        if request.versions != reply.versions:  # Its entries may have another format.
            request = SyncRequest(request.versions, b"")
        name, indexes = describe_request(request), [item.entry.index for item in request.proposals]
        is_current = bool(indexes) and self._answered_entry_count >= indexes[0]
        is_current |= isinstance(request, VerifyRequest)  # It reads no record.
        history = ServerHistory(self._backoff.get_factor(name), is_current, is_cached=True)
        timer = RequestTimer(request, federation.timing, history)
        await timer.stage_step(self.log, self.builder, self._clock())
        async with acquire_lock(self._lock):
            self._timer = timer
            try:
                reply, self._last_refusal = await self._handle_request(request, reply), None
            except RefusalError as error:
                if self._last_refusal != str(error):
                    _logger.error("refused a request of the coordinator: %s", error)
                reply, self._last_refusal = replace(reply, status=error.refusal), str(error)
            except UnavailableError as error:
                _logger.warning("cannot answer the coordinator: %s", error)
                reply = replace(reply, status="unavailable")
            except Exception as error:
                if self._last_refusal != repr(error):
                    _logger.exception("failed to answer the coordinator")
                reply, self._last_refusal = replace(reply, status="failed"), repr(error)
            reply = replace(reply, next_index=self.log.state.public.next_index)
        for guard in guards:
            await guard(request, reply)
        public = self.log.state.public
        seconds = timer.plan_reply(public)
        if reply.status == "ok":  # A stale request waits for the lock through a later hold.
            self._answered_entry_count = reply.next_index
            self._backoff.record_reply(public.round_index, name, timer.is_overrun)
        await timer.wait_for_reply(seconds)
        return reply

    async def follow_log(self) -> None:
        """Catch up with other replicas and reclaim storage. Call it every second."""
        await self.record_admission()
        state = await self.log.refresh()
        if not state.picks:  # A snapshot could store a frame again that an erasure has redacted.
            await self.log.compact()
        await self.builder.preparer.delete_old_inputs(state.public)
        first_live_sequence = int(state.ledger.pins.sequences[0]) + 1
        if first_live_sequence > self._expired_sequence:
            await self._pool.expire_units(first_live_sequence)
            self._expired_sequence = first_live_sequence
        await close_epochs(self._store)

    async def release_frames(self) -> None:
        """Wait for a draw that may have read an erased frame, and drop cached labels' frames.

        The pool's cached features are never stored, and end with their round or prefetch.
        """
        async with self._lock:
            state = await self.log.refresh()  # It fails until an upgrade has converted the log.
        self.erasure_count += 1
        await self.builder.label_reader.load_features(state)

    async def record_admission(self) -> None:
        period = self._get_admission_period(self._get_federation().timing, self._clock())
        await self.builder.preparer.record_admission(period)

    async def get_privacy_report(self) -> PrivacyReport:
        state = await self.log.refresh()
        federation = state.public.federation or self._get_federation()
        ledger = state.ledger
        if state.restore or await self._store.get(REGRESSION_KEY):  # The ledger may lack charges.
            ledger = replace(ledger, max_charges=compute_budgets(federation.privacy))
            return replace(create_privacy_report(ledger, federation.privacy), is_provisional=True)
        return create_privacy_report(ledger, federation.privacy)

    async def get_status(self) -> ParticipantStatus:
        state, versions = await self.log.refresh(), get_versions(self._get_federation())
        store, now = self._store, self._clock()
        return await read_status(store, self.name, state, now, versions, self._last_refusal)

    async def wait_for_punctual_round(self, until_tick: bool = False) -> None:
        timing = self._get_federation().timing
        await wait_for_punctual_round(self._store, self.log, timing, self._clock, until_tick)

    def _get_admission_period(self, timing: TimingSettings, time: float) -> int:
        return timing.get_admission_period(self.log.state.public.get_round_time(time))

    async def _handle_request(self, request: Request, reply: Reply) -> Reply:
        require(
            request.versions == reply.versions,
            f"this site has {reply.versions}, and the coordinator has {request.versions}",
            "version_mismatch",
        )
        state, proposals = self.log.state, request.proposals
        # An append verifies that the cached state is current, which saves a read in each step.
        is_next_entry = bool(proposals) and proposals[0].entry.index == state.public.next_index
        if not is_next_entry or state.restored_sequence is not None:
            state = await self.log.refresh()
        while True:
            try:
                if isinstance(request, StepRequest):
                    return await self._handle_step(state, request, reply)
                if isinstance(request, VerifyRequest):
                    return await self._endorse_sum(state, request, reply)
                return await self._handle_sync(state, request, reply)
            except _StaleStateError:
                self._timer.allow_catch_up()
                state = await self.log.refresh()

    async def _handle_step(self, state: SiteState, request: StepRequest, reply: Reply) -> Reply:
        proposal, index = request.proposal, request.proposal.entry.index
        # An opening that was prepared before a restore may have been answered before it too.
        own_reply = proposal.replies.get(self.name, reply)
        if state.restore or state.restore_id not in (b"", own_reply.restore_id):
            return replace(reply, status="restored")
        if index > state.public.next_index:
            await self._regressions.refuse_request(state, request, index)
        if index == state.public.next_index:
            state = await self._apply_proposal(state, proposal)
        is_head = proposal.digest == state.public.head_digest
        require(is_head, f"entry {index} is not this site's last entry", "diverged_log")
        if state.message is None:
            raise RefusalError("invalid_plan", f"this site has no answer to entry {index}")
        federation = state.public.get_federation()
        reply = replace(reply, next_index=state.public.next_index, vector=state.message)
        return sign_reply(reply, proposal.digest, self._identity.get_key(federation))

    async def _handle_sync(self, state: SiteState, request: SyncRequest, reply: Reply) -> Reply:
        reply, local = replace(reply, restore_id=state.restore_id), self._get_federation()
        if request.transfer and state.restore:  # "ok" would replicate its unrecovered ledger.
            return replace(reply, status="restored")
        if request.transfer:
            version = state.public.lineage.version
            reply = replace(reply, restore_id=b"")
            return await self._transfers.handle_transfer(request.transfer, reply, local, version)
        if request.restore_id and not state.can_attest:
            reply = replace(reply, status="restored")
            if self.name not in local.site_names:
                return reply  # A leaving site's key is pinned in no file, so nobody checks it.
            reply = replace(
                reply,
                replica_digest=state.replica_digest,
                replica_entry_count=state.replica_entry_count,
            )
            context = compute_restored_context(request.restore_id, reply)
            return sign_reply(reply, context, self._identity.get_key(local))
        caught_up = await self._catch_up(state, request)
        if isinstance(caught_up, str):
            return replace(reply, status=caught_up)
        public, opening = caught_up.public, request.opening
        federation, leaving_sites = (
            public.resolve_roster(opening) if opening else (public.get_federation(), ())
        )
        is_member = self.name in federation.site_names
        require(is_member, "this site is not in the round's roster", "unapproved_federation")
        if opening:
            validate_opening(public, opening, local, self.name, self._identity.is_simulation)
            validate_absences(public, opening, reply.time)
            await prepare_classes(self._store, federation, self.name in leaving_sites)
            if opening.is_timed(federation):
                period = self._get_admission_period(federation.timing, reply.time)
                # This site alone would admit the uploads of the period that has just ended.
                if self._get_admission_period(federation.timing, self._clock()) != period:
                    raise UnavailableError("the admission period ended during the request")
                await self.builder.preparer.prepare_round(public.next_index, period, reply.time)
        missing_versions = await self._transfers.list_missing_versions(public.lineage.version)
        reply = replace(reply, next_index=public.next_index, missing_versions=missing_versions)
        context = compute_sync_context(public, opening, request.restore_id)
        return sign_reply(reply, context, self._identity.get_key(federation))

    async def _catch_up(self, state: SiteState, request: SyncRequest) -> SiteState | Status:
        """Return the state at the head of the log, or else the status that asks for more."""
        next_index, snapshot = state.public.next_index, request.snapshot
        proposals = [item for item in request.proposals if item.entry.index >= next_index]
        actions = [item.entry.action for item in proposals]
        if snapshot is None and (state.restore or state.is_upgrading):
            return "restored" if state.restore else "behind"
        if snapshot and (installed := await self._install_snapshot(state, request)):
            return installed
        if proposals and proposals[0].entry.index == next_index:
            if len(actions) > 1 and not isinstance(actions[1], Abort):
                # The sum was opened, so this site has answered the step and lost its record.
                await self._regressions.refuse_request(state, request, next_index + len(actions))
            for proposal, later in zip(proposals, [*actions[1:], None], strict=True):
                state = await self._apply_proposal(state, proposal, isinstance(later, Abort))
        if state.public.head_digest != request.head_digest:
            if snapshot is None:
                return "behind"
            await self._regressions.refuse_request(state, request, snapshot.state.next_index)
        if state.restore:
            record = await prepare_installation(
                self._store, self.name, state, request, is_attested=True, now=self._clock()
            )
            writes = create_departure_writes(self.name, record.public_state)
            return await self._append_record(state, record, writes)
        return state

    async def _install_snapshot(
        self, state: SiteState, request: SyncRequest
    ) -> SiteState | Status | None:
        """Return `None` if the site must reach the head by applying entries instead."""
        assert request.snapshot is not None
        own, public, local = state.public, request.snapshot.state, self._get_federation()
        has_joined, is_attested = is_joining(own, public, self.name), True
        is_upgrading = state.is_upgrading or 0 == own.next_index < public.first_index
        if state.restore or has_joined:
            restore_id = state.restore.restore_id if state.restore else b""
            verdict = verify_snapshot(
                own,
                request,
                local,
                self.name,
                restore_id,
                (state.replica_entry_count, state.replica_digest),
            )
            if verdict == "unsigned":
                return "restored" if state.restore else "behind"
            is_attested = verdict == "attested"
            if is_attested and not (
                has_joined or is_upgrading or has_lost_steps(self.name, state, request)
            ):
                return None
            if is_attested and not state.restore:
                state = await self._apply_missed_commit(state, public)
        elif not is_upgrading:
            return None
        elif public.min_member_index <= own.next_index <= public.next_index == public.first_index:
            verify_upgrade(own, public, local)
        else:
            await self._regressions.refuse_request(state, request, public.next_index)
        await adopt_class_order(self._store, own, public, local)
        record = await prepare_installation(
            self._store, self.name, state, request, is_attested, self._clock()
        )
        return await self._append_record(state, record, create_departure_writes(self.name, public))

    async def _apply_missed_commit(self, state: SiteState, attested: PublicState) -> SiteState:
        """The attested state proves that commit, so it needs no replies."""
        commit = find_missed_commit(state.public, attested, self.name)
        return await self._store_entry(state, EntryRecord(commit), {}, {}) if commit else state

    async def _apply_proposal(
        self, state: SiteState, proposal: Proposal, is_void: bool = False
    ) -> SiteState:
        action = proposal.entry.action
        queries = list_queries(action.query) if isinstance(action, Step) else ()
        is_timely = self._timer.is_staged or is_void
        if waits_for_tick(self._get_federation().timing, queries) and not is_timely:
            await self.builder.verify_step(state, proposal)
            raise UnavailableError(f"entry {proposal.entry.index} has not waited for its tick")
        expected: dict[str, int] = {}
        writes: dict[str, bytes | None] = {}
        if any(isinstance(query, DrawQuery) for query in queries):
            expected[LAST_IMPORT_KEY] = await announce_draw(self._store)
            writes[DRAW_KEY] = b""
        record = await self.builder.build_record(state, proposal, is_void, self._timer.allow_scan)
        return await self._store_entry(state, record, writes, expected)

    async def _store_entry(
        self,
        state: SiteState,
        record: EntryRecord,
        writes: dict[str, bytes | None],
        expected: dict[str, int],
    ) -> SiteState:
        prepared = prepare_action(state, record)
        next_state, public = finish_action(prepared, record), prepared.public
        if record.proposal.entry.opening and self.name not in public.leaving_sites:
            writes[DEPARTURE_KEY] = None
        if isinstance(record.proposal.entry.action, Commit):
            await write_round_outputs(
                self._store, self._models, self.name, prepared, next_state.public
            )
        await self._timer.wait_for_append(public)
        return await self._append_record(state, record, writes, next_state, expected)

    async def _append_record(
        self,
        state: SiteState,
        record: SiteRecord,
        writes: dict[str, bytes | None] | None = None,
        next_state: SiteState | None = None,
        expected: dict[str, int] | None = None,
    ) -> SiteState:
        base = self._timer.record_base
        if isinstance(record, SnapshotRecord):
            record = replace(record, installed_at=int(self._clock()))
        next_state = await self.log.append(state, record, expected, writes, next_state, base)
        if next_state is None:
            raise _StaleStateError
        return next_state
