"""A site's side of the round protocol: validate, compute, add noise, mask, store, then reply."""

import asyncio
import logging
from collections.abc import Callable
from typing import NoReturn

import numpy as np
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.federation import Federation
from fedlabel.core.masks import MaskingKey
from fedlabel.core.noise import NoiseSource
from fedlabel.errors import UnavailableError
from fedlabel.services.protocol.entries import (
    Entry,
    Query,
    ReservationQuery,
    Step,
    get_vector_length,
)
from fedlabel.services.protocol.messages import Reply, Request, Status, StepRequest, SyncRequest
from fedlabel.services.protocol.models import ModelRegistry
from fedlabel.services.protocol.plugins import export_classifier
from fedlabel.services.protocol.state import PublicState
from fedlabel.services.site.approvals import approve_roll_call, find_approved_federation
from fedlabel.services.site.assignments import REGRESSION_KEY
from fedlabel.services.site.contributions import BlockingRunner, Contributor
from fedlabel.services.site.records import AdoptionRecord, EntryRecord, RoundPin, SiteRecord
from fedlabel.services.site.reply_delay import get_reply_interval, wait_for_reply_time
from fedlabel.services.site.reports import (
    ParticipantStatus,
    PrivacyReport,
    create_privacy_report,
    create_status,
)
from fedlabel.services.site.restore import prepare_adoption
from fedlabel.services.site.round_inputs import estimate_capacity
from fedlabel.services.site.round_outputs import write_round_outputs
from fedlabel.services.site.state import SiteState, apply_pin, finish_action, open_site_log
from fedlabel.services.site.validation import RefusalError, validate_entry
from fedlabel.storage.node.clock import Clock
from fedlabel.storage.pool.interface import Pool
from fedlabel.storage.store.interface import Store

_logger = logging.getLogger(__name__)


class _StaleStateError(Exception):
    """The log advanced while this replica was computing. Nothing of the attempt was sent."""


class Participant:
    """One replica. Any number of them may share a store and handle requests concurrently."""

    def __init__(
        self,
        name: str,
        get_federation: Callable[[], Federation],
        store: Store,
        pool: Pool,
        masking_key: MaskingKey,
        noise: NoiseSource,
        clock: Clock,
        run_blocking: BlockingRunner = asyncio.to_thread,
    ) -> None:
        self.name = name
        self.log = open_site_log(store)
        self._get_federation = get_federation
        self._store = store
        self._pool = pool
        self._masking_key = masking_key
        self._noise = noise
        self._clock = clock
        self._run_blocking = run_blocking
        self._contributor = Contributor(name, store, pool, run_blocking)
        self._models = ModelRegistry(store)
        self._lock = asyncio.Lock()
        self._reply_interval = 0.0
        self._last_refusal: str | None = None
        self._expired_sequence = 1

    async def handle(self, request: Request) -> Reply:
        """Answer `request`. A failure becomes a status code, so that no error text leaves."""
        async with self._lock:
            start_time, self._reply_interval = asyncio.get_running_loop().time(), 0.0
            try:
                reply = await self._handle_request(request)
                self._last_refusal = None
            except RefusalError as error:
                if self._last_refusal != str(error):
                    _logger.error("refused a request of the coordinator: %s", error)
                reply, self._last_refusal = self._create_reply(error.refusal), str(error)
            except UnavailableError as error:
                _logger.warning("cannot answer the coordinator: %s", error)
                reply = self._create_reply("unavailable")
            except Exception:
                _logger.exception("failed to answer the coordinator")
                reply = self._create_reply("unavailable")
            await wait_for_reply_time(start_time, self._reply_interval)
            return replace(reply, time=int(self._clock()))

    async def follow_log(self) -> None:
        """Catch up with other replicas and reclaim storage. Call it between rounds or steps."""
        state = await self.log.refresh()
        await self.log.compact()
        first_live_sequence = max(int(state.pins.sequences[0]), state.retired_sequence) + 1
        if first_live_sequence > self._expired_sequence:
            await self._pool.expire_units(first_live_sequence)
            self._expired_sequence = first_live_sequence

    async def get_privacy_report(self) -> PrivacyReport:
        state = await self.log.refresh()
        federation = state.public.federation or self._get_federation()
        return create_privacy_report(state, federation.privacy)

    async def get_status(self) -> ParticipantStatus:
        return create_status(await self.log.refresh(), self._last_refusal)

    def _create_reply(self, status: Status) -> Reply:
        return Reply(status, self.log.state.public.next_index, time=0)

    async def _handle_request(self, request: Request) -> Reply:
        state = self.log.state
        entries = [request.entry] if isinstance(request, StepRequest) else request.entries
        # An append verifies that the cached state is current, which saves a read in each step.
        is_next_entry = bool(entries) and entries[0].index == state.public.next_index
        if not is_next_entry or state.restored_sequence is not None:
            state = await self.log.refresh()
        while True:
            try:
                if isinstance(request, StepRequest):
                    return await self._handle_step(state, request.entry)
                return self._create_reply(await self._handle_sync(state, request))
            except _StaleStateError:
                state = await self.log.refresh()

    async def _handle_step(self, state: SiteState, entry: Entry) -> Reply:
        if state.restored_sequence is not None:
            return self._create_reply("restored")
        if entry.index > state.public.next_index:
            await self._refuse_regression(state, entry.index)
        if entry.index == state.public.next_index:
            state = await self._apply_entry(state, entry, answers_step=True)
        elif entry.digest != state.public.head_digest:
            raise RefusalError("diverged_log", f"entry {entry.index} is not this site's last entry")
        return replace(self._create_reply("ok"), vector=state.message)

    async def _handle_sync(self, state: SiteState, request: SyncRequest) -> Status:
        entries = [entry for entry in request.entries if entry.index >= state.public.next_index]
        is_restored = state.restored_sequence is not None
        if request.public_state and self._must_adopt(state, request.public_state, entries):
            state = await self._adopt_state(state, request.public_state)
        elif entries and entries[0].index == state.public.next_index:
            if is_restored and request.public_state is None:
                return "restored"
            if any(isinstance(entry.action, Step) for entry in entries) and len(entries[-1].total):
                # The sum was opened, so this site has answered the step and lost its record.
                await self._refuse_regression(state, entries[-1].index + 1)
            for entry in entries:
                state = await self._apply_entry(state, entry, answers_step=False)
        if state.public.head_digest != request.head_digest:
            if request.public_state is None:
                return "restored" if is_restored else "behind"
            await self._refuse_regression(state, request.public_state.next_index)
        if state.restored_sequence is not None:
            await self._append_record(state, AdoptionRecord(None))
        if digest := request.federation_digest:
            await approve_roll_call(self._store, state, self._get_federation(), digest)
        return "ok"

    async def _refuse_regression(self, state: SiteState, alliance_entry_count: int) -> NoReturn:
        """Refuse the request, and stop labeling too if this site's store is the one behind."""
        entry_count = state.public.next_index
        if entry_count < alliance_entry_count and not await self._store.get(REGRESSION_KEY):
            await self._store.commit({}, {REGRESSION_KEY: codec.encode(alliance_entry_count)})
        raise RefusalError(
            "diverged_log",
            f"a store has regressed: this site has {entry_count} log entries, "
            f"and the alliance has {alliance_entry_count}",
        )

    def _must_adopt(self, state: SiteState, public: PublicState, entries: list[Entry]) -> bool:
        """Return whether this site is joining, or was restored and may have lost a step."""
        missing_count = public.next_index - state.public.next_index
        if missing_count <= 0 or public.round is not None:
            return False
        if self.name not in public.get_federation().site_names:
            return True
        return state.restored_sequence is not None and (
            len(entries) < missing_count or any(isinstance(entry.action, Step) for entry in entries)
        )

    async def _adopt_state(self, state: SiteState, public: PublicState) -> SiteState:
        if not self._get_federation().can_replace(public.federation):
            raise RefusalError("unapproved_federation", "the alliance's fixed settings differ")
        if public.lineage.version:
            await self._models.save_version(public.published_lineage, export_classifier(public))
        if state.restored_sequence is None:
            return await self._append_record(state, AdoptionRecord(public))
        return await self._append_record(state, await prepare_adoption(self._store, state, public))

    async def _apply_entry(self, state: SiteState, entry: Entry, answers_step: bool) -> SiteState:
        federation = self._get_federation()
        if opening := entry.opening:
            federation = await find_approved_federation(self._store, state, federation, opening)
        self._reply_interval = get_reply_interval(federation.timing, state.public, entry)
        public = await self._run_blocking(lambda: validate_entry(state, entry, federation))
        record = EntryRecord(entry)
        if entry.opening:
            sequence, capacity = await asyncio.gather(
                self._pool.get_sequence(),
                estimate_capacity(self._store, public, state.capacity, self.name, self._noise),
            )
            record = EntryRecord(entry, RoundPin(sequence, *capacity))
        prepared, action = apply_pin(state, public, record), entry.action
        if isinstance(action, Step) and answers_step:
            record = await self._answer_query(prepared, record, action.query)
        next_state = finish_action(prepared, record)
        if not isinstance(action, Step):
            await write_round_outputs(self._store, self._models, state, action, next_state.public)
        return await self._append_record(state, record, next_state)

    async def _answer_query(
        self, state: SiteState, record: EntryRecord, query: Query
    ) -> EntryRecord:
        """The site's half of the private sum."""
        vector, contribution = await self._contributor.compute_vector(state, query)
        if vector.shape != (get_vector_length(query),):
            raise RefusalError("invalid_plan", f"the learner's vector has shape {vector.shape}")
        federation = state.public.get_federation()
        public_keys = [member.masking_key for member in federation.members]

        def add_noise_and_masks() -> EntryRecord:
            if isinstance(query, ReservationQuery):
                noise = np.array(
                    [self._noise.draw_pad(query.pad_level, federation.honest_site_count)]
                )
            else:
                noise = self._noise.draw_gaussian(len(vector), federation.honest_site_count)
            digest = record.entry.digest
            message = self._masking_key.mask_vector(vector + noise, public_keys, digest)
            return EntryRecord(
                record.entry, record.pin, contribution, message, noise.astype(np.int32)
            )

        return await self._run_blocking(add_noise_and_masks)

    async def _append_record(
        self, state: SiteState, record: SiteRecord, next_state: SiteState | None = None
    ) -> SiteState:
        next_state = await self.log.append(state, record, next_state=next_state)
        if next_state is None:
            raise _StaleStateError
        return next_state
