"""Computes the next round's first learner step between rounds, and keeps only the caches.

Nothing is charged, stored or sent. Caches are keyed by content, so a wrong guess costs only time.
"""

import asyncio
import copy
from typing import NoReturn

import numpy as np

from fedlabel.core import codec
from fedlabel.core.entries import Opening, Step, StepQuery, list_queries
from fedlabel.core.ledger import Contribution
from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.core.messages import Proposal
from fedlabel.core.noise import ExactNoise
from fedlabel.errors import UnavailableError
from fedlabel.learning.planner import plan_entry
from fedlabel.services.protocol.holds import is_uncached_sample
from fedlabel.services.site.rounds.participant import Participant
from fedlabel.services.site.rounds.pool_sums import PoolQuery
from fedlabel.services.site.rounds.records import EntryRecord
from fedlabel.services.site.rounds.staging import get_closing_seconds
from fedlabel.services.site.rounds.state import (
    SiteState,
    apply_charges,
    finish_action,
    prepare_action,
)
from fedlabel.services.web.concurrency import run_periodically
from fedlabel.storage.node.clock import Clock
from fedlabel.storage.pool.interface import Pool

_POLL_SECONDS = 0.25
REFRESH_LEAD_SECONDS = 60
"""A second pass this long before the tick covers merges, admitted uploads and lost workers."""


def predict_step(state: SiteState, time: int, pool_sequence: int) -> tuple[SiteState, StepQuery]:
    """Return the first query after a passed barrier in a round at `time`, and its state."""
    round_index, absent_sites = state.public.round_index + 1, state.public.absent_sites
    opening: Opening | None = Opening(round_index, is_scheduled=True, absent_sites=absent_sites)
    total = np.zeros(0, np.int64)
    while True:
        entry = plan_entry(state.public, time, total, opening)
        assert isinstance(entry.action, Step)
        record = EntryRecord(Proposal(codec.encode(entry)), pool_sequence)
        state, query = prepare_action(state, record), entry.action.query
        if not isinstance(query, BarrierQuery):
            return state, query
        state, opening = finish_action(state, record), None
        total = np.zeros(query.get_length(), np.int64)


class RoundPrefetcher:
    def __init__(
        self, participant: Participant, pool: Pool, noise: ExactNoise, clock: Clock
    ) -> None:
        self._participant = participant
        self._log = participant.log
        self._pool = pool
        self._noise = noise
        self._clock = clock
        self._loaded_round_index = -1
        self._last_pass: tuple[tuple[bytes, int], int, bool] | None = None

    async def run_passes(self) -> NoReturn:
        await run_periodically("prefetching the next round", self.prefetch_round, _POLL_SECONDS)

    async def prefetch_round(self) -> None:
        """Run a pass if one is due."""
        state, now = self._log.state, self._clock()
        federation = state.public.federation
        if not federation or federation.timing.manual_rounds or state.restore:
            return
        if self._participant.name not in federation.site_names:  # It has yet to rejoin.
            return
        if state.public.round:
            await self._load_round_labels(state)
            return
        period, now = federation.timing.round_seconds, max(now, state.public.get_round_time(now))
        tick_time = int(now // period + 1) * period
        inputs = state.public.head_digest, self._participant.erasure_count
        current_pass = inputs, tick_time, tick_time - now <= REFRESH_LEAD_SECONDS
        # Just after a tick, the round is about to use the last pass.
        is_round_due = (
            self._last_pass and self._last_pass[0] == inputs and now % period < period / 2
        )
        if current_pass != self._last_pass and not is_round_due:
            self._last_pass = current_pass
            # Its work would otherwise delay the reply to the commit, which follows the record.
            await asyncio.sleep(get_closing_seconds(federation.timing) / 2)
            await self._fill_caches(state, tick_time)

    async def _load_round_labels(self, state: SiteState) -> None:
        """Read the imports that precede the open round, in case this server gets its label step."""
        public = state.public
        if public.round_index != self._loaded_round_index and not public.get_round().has_label_step:
            self._loaded_round_index = public.round_index
            self._noise.reserve_gaussian(0, public.get_federation().honest_site_count)
            await self._participant.builder.label_reader.load_features(state)

    async def _fill_caches(self, head: SiteState, tick_time: int) -> None:
        sequence, builder = await self._pool.get_sequence(), self._participant.builder
        state, step = await asyncio.to_thread(predict_step, head, tick_time, sequence)
        honest_site_count = state.public.get_federation().honest_site_count
        self._noise.reserve_gaussian(step.get_length(), honest_site_count)
        # A round that starts meanwhile keeps the results that it has.
        pool_reader = copy.copy(builder.pool_reader)
        pool_reader.release_caches()
        await builder.label_reader.load_features(state)
        for query in list_queries(step):
            paid = Contribution()
            # The next upload would void the sum, which takes seconds and cannot be cancelled.
            if isinstance(query, PoolQuery) and not is_uncached_sample(state.public, query):
                _, paid, coverage, _ = await pool_reader.compute_sum(state, query)
                if coverage is not None and coverage < 1:
                    raise UnavailableError(f"only {coverage:.0%} of the shards answered")
            state = apply_charges(state, query, paid)
        if self._log.state is head:
            builder.pool_reader.adopt_results(pool_reader)
