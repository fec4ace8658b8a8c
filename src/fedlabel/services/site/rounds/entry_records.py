"""Turns a proposal of the coordinator into a record of the site's log: verify, compute, seal."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from fedlabel.core.entries import Abort, LearnerStepQuery, QueryGroup, Step, StepQuery, list_queries
from fedlabel.core.federation import Federation
from fedlabel.core.ledger import Contribution
from fedlabel.core.masks import MaskingKey
from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.core.mechanisms.draw import ConfirmationQuery, DrawQuery
from fedlabel.core.mechanisms.sums import LabelQuery
from fedlabel.core.messages import Proposal
from fedlabel.core.noise import NoiseSource
from fedlabel.core.refusals import require
from fedlabel.core.replies import seal_vector
from fedlabel.core.state import PublicState
from fedlabel.core.sum_proofs import has_true_sum
from fedlabel.core.validation import validate_entry, verify_replies
from fedlabel.errors import UnavailableError
from fedlabel.learning.planner import verify_plan
from fedlabel.learning.settings import get_learner
from fedlabel.services.site.labels.assignments import count_states
from fedlabel.services.site.rounds.label_sums import LabelReader
from fedlabel.services.site.rounds.pool_sums import BlockingRunner, ExactSum, PoolReader
from fedlabel.services.site.rounds.preparation import RoundPreparer
from fedlabel.services.site.rounds.records import EntryRecord, SiteRecord
from fedlabel.services.site.rounds.staging import get_local_round_time
from fedlabel.services.site.rounds.state import SiteState, apply_charges, prepare_action
from fedlabel.services.site.slot_queue import has_taken_all_slots
from fedlabel.storage.node.clock import Clock
from fedlabel.storage.pool.interface import Pool
from fedlabel.storage.store.interface import Store
from fedlabel.storage.store.log import ReplicatedLog


@dataclass(frozen=True)
class SiteIdentity:
    name: str
    get_masking_key: Callable[[str], MaskingKey]
    """Returns the private key of one of the site's public keys."""
    noise: NoiseSource
    sampling_secret: bytes | None = None
    """Replaces the masking key in sampling hashes, so that an audit can couple two sites."""
    is_simulation: bool = False

    def get_key(self, federation: Federation) -> MaskingKey:
        return self.get_masking_key(federation.get_member(self.name).masking_key)

    def get_sampling_secret(self, state: SiteState) -> bytes:
        return self.sampling_secret or self.get_key(state.public.get_federation()).to_bytes()


class RecordBuilder:
    def __init__(
        self,
        identity: SiteIdentity,
        store: Store,
        log: ReplicatedLog[SiteState, SiteRecord],
        pool: Pool,
        clock: Clock,
        run_blocking: BlockingRunner,
    ) -> None:
        self.preparer = RoundPreparer(store, pool)
        self.pool_reader = PoolReader(
            identity.name, store, pool, identity.get_sampling_secret, run_blocking
        )
        self.label_reader = LabelReader(identity.name, store, log, run_blocking)
        self._identity = identity
        self._store = store
        self._clock = clock
        self._run_blocking = run_blocking
        self._staged_digest = b""
        """That of the last entry whose plan `verify_step` has accepted."""

    async def build_record(
        self, state: SiteState, proposal: Proposal, is_void: bool, report_scan: Callable[[], None]
    ) -> EntryRecord:
        """Return the record of the next entry, or raise `RefusalError`.

        A step that is followed by an abort `is_void`. It gets no message, but is charged as if it
        had one. Otherwise the coordinator could drain the units of one site alone.
        `report_scan` is called if the step may have to scan the pool.
        """
        is_answered = state.message is not None or state.public.pending_query is None
        is_abort = isinstance(proposal.entry.action, Abort)
        require(is_answered or is_abort, "only an abort follows a step that has no answer")
        if is_void and await self._run_blocking(
            lambda: self._has_false_sum(state.public, proposal)
        ):
            return EntryRecord(proposal)
        is_staged = self._staged_digest == proposal.digest
        record, prepared = await self._prepare_record(state, proposal)
        action, public = proposal.entry.action, prepared.public
        if not isinstance(action, Step):
            self.pool_reader.release_caches()
            return record
        if not all(self.pool_reader.is_cached(prepared, q) for q in list_queries(action.query)):
            report_scan()
        try:
            if not is_staged:
                await self._run_blocking(lambda: verify_plan(state.public, public, proposal.entry))
            result = await self.compute_sum(prepared, action.query)
        except Exception as error:
            # No site with this software can have answered the step, so nothing is charged.
            if is_void and not isinstance(error, UnavailableError):
                return record
            raise
        record = replace(record, contribution=result.contribution, coverage=result.coverage)
        if is_void:
            return record
        federation, identity = public.get_federation(), self._identity
        record = replace(record, learner_version=get_learner(federation).version)
        key = identity.get_key(federation)
        message, noise = await self._run_blocking(
            lambda: seal_vector(
                result.vector, action.query, proposal.digest, federation, key, identity.noise
            )
        )
        picks = list(result.picks)
        return replace(record, picks=picks, message=message, noise=noise.astype(np.int32))

    async def verify_step(self, state: SiteState, proposal: Proposal) -> SiteState:
        """Return the state in which the proposal's step will run, or raise `RefusalError`."""
        _, prepared = await self._prepare_record(state, proposal)
        await self._run_blocking(lambda: verify_plan(state.public, prepared.public, proposal.entry))
        self._staged_digest = proposal.digest
        return prepared

    async def stage_step(self, state: SiteState, query: StepQuery) -> list[Contribution]:
        """Fill the caches of a verified step, and forecast its labels' charges. None is made."""
        queries = [item for item in list_queries(query) if isinstance(item, LabelQuery)]
        return [await self.label_reader.stage_sum(state, item) for item in queries]

    async def _prepare_record(
        self, state: SiteState, proposal: Proposal
    ) -> tuple[EntryRecord, SiteState]:
        public = await self._run_blocking(lambda: self._verify(state.public, proposal))
        record = EntryRecord(proposal)
        if proposal.entry.opening:
            time = proposal.replies[self._identity.name].time
            inputs = await self.preparer.read_inputs(public, time)
            record = EntryRecord(proposal, *inputs, opened_at=int(self._clock()))
        return record, prepare_action(state, record)

    async def compute_sum(self, state: SiteState, query: StepQuery) -> ExactSum:
        if isinstance(query, QueryGroup):
            return await self._compute_group_sum(state, query)
        if isinstance(query, ConfirmationQuery):
            return ExactSum(np.zeros(0, np.int64))
        if isinstance(query, LabelQuery):
            return await self.label_reader.compute_sum(state, query)
        if isinstance(query, DrawQuery):
            return await self.pool_reader.draw_slots(state, query, self._identity.noise)
        if isinstance(query, BarrierQuery):
            is_finished = await self.is_batch_finished(state, query)
            identity = self._identity
            return ExactSum(query.compute_vector(identity.name, is_finished, identity.noise))
        return await self.pool_reader.compute_sum(state, query)

    async def is_batch_finished(self, state: SiteState, test: BarrierQuery) -> bool:
        if test.is_timed:
            time = get_local_round_time(state.public.get_federation().timing, state)
            test = replace(test, test_time=time)
            return await has_taken_all_slots(self._store, test, state.import_revision)
        return not (await count_states(self._store)).queued_count

    async def _compute_group_sum(self, state: SiteState, group: QueryGroup) -> ExactSum:
        sums = []
        for query in group.queries:
            sums.append(await self.compute_sum(state, query))
            state = apply_charges(state, query, sums[-1].contribution)
        return ExactSum(
            np.concatenate([item.vector for item in sums]),
            Contribution(parts=tuple(item.contribution for item in sums)),
            min((item.coverage for item in sums if item.coverage is not None), default=None),
        )

    def _has_false_sum(self, previous: PublicState, proposal: Proposal) -> bool:
        """Return whether the replies prove a learner's sum false, so that no site has answered.

        An abort undoes all that such a sum has changed.
        """
        if not isinstance(previous.pending_query, LearnerStepQuery):
            return False
        federation = validate_entry(previous, proposal.entry).get_federation()
        return not has_true_sum(previous, proposal, federation)

    def _verify(self, previous: PublicState, proposal: Proposal) -> PublicState:
        public = validate_entry(previous, proposal.entry)
        if not isinstance(proposal.entry.action, Abort):
            verify_replies(previous, proposal, public.get_federation())
        return public
