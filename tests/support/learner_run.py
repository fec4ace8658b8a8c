"""Runs a learner through the real planner, mechanisms, pool and ledger, without stores or masks.

One site of nine holds all units, and the sums have the noise of all nine. A test replaces only the
calendars and the barrier: it sets each round's pick limits, and whether the round trains.
"""

import asyncio
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from fedlabel.core import codec, validation
from fedlabel.core import state as state_module
from fedlabel.core.accounting import FULL_WEIGHT, charge_to_rho
from fedlabel.core.entries import Opening, Step, list_queries
from fedlabel.core.federation import SECONDS_PER_DAY, Federation, PrivacySettings, TimingSettings
from fedlabel.core.ledger import Contribution
from fedlabel.core.mechanisms.draw import (
    MAX_SLOT_COUNT,
    ConfirmationQuery,
    DrawQuery,
    FinalQuery,
    SiteSlots,
)
from fedlabel.core.mechanisms.sums import LabelQuery
from fedlabel.core.messages import Proposal
from fedlabel.core.validation import validate_entry
from fedlabel.learning import batching, planner
from fedlabel.learning.interface import PickLimits
from fedlabel.learning.settings import export_classifier, get_learner
from fedlabel.services.site.rounds import isolation
from fedlabel.services.site.rounds.label_sums import sum_labels
from fedlabel.services.site.rounds.pool_sums import ExactSum, PoolReader
from fedlabel.services.site.rounds.records import EntryRecord
from fedlabel.services.site.rounds.state import (
    SiteState,
    apply_charges,
    finish_action,
    prepare_action,
)
from fedlabel.services.web.concurrency import run_inline
from fedlabel.storage.pool.hashing import Domain, hash_text
from fedlabel.storage.pool.memory import MemoryPool
from fedlabel.storage.pool.text import TextColumn
from fedlabel.storage.store.memory import MemoryStore
from fedlabel.tools.simulation.seeded_noise import SeededNoise
from tests.support.pools import create_batch
from tests.support.protocol import MIDNIGHT, create_member

SITE_NAMES = "abcdefghi"


class LearnerRun:
    """Each row is one unit. Simulated experts label every pick at once, some of them wrongly.

    Tests may assign `federation`, `state` and `labels`. `settings` are fields of `Federation`.
    """

    def __init__(self, features, labels, seed=0, label_error_rate=0.02, epsilon=8.0, **settings):
        rng, row_count = np.random.default_rng([seed, 1]), len(labels)
        class_count = int(labels.max()) + 1
        is_wrong = rng.random(row_count) < label_error_rate
        self.features = features
        self.labels = (labels + rng.integers(1, class_count, row_count) * is_wrong) % class_count
        self.federation = Federation(
            classes=tuple(f"class-{index}" for index in range(class_count)),
            feature_count=features.shape[1],
            members=tuple(map(create_member, SITE_NAMES)),
            daily_label_budget=1_000_000,
            timing=TimingSettings(manual_rounds=True),
            **{"privacy": PrivacySettings(epsilon)} | settings,
        )
        self.site = SiteState()
        self.is_labeled = np.zeros(row_count, bool)
        self.round_steps = []
        """The queries of each learner step of the last round."""
        self.draw = None
        """The last round's `DrawQuery`, if it had one."""
        frame_ids = TextColumn.from_strings(list(map(str, range(row_count))))
        self._units = hash_text(frame_ids, Domain.FRAME_ID)
        self._features_by_unit = {}
        self._is_pending, self._is_published = np.zeros((2, row_count), bool)
        self._pool, self._pool_size, self._time = MemoryPool(features.shape[1]), 0, MIDNIGHT
        self._noise, secret = SeededNoise(seed), f"sampling/{seed}".encode()
        self._reader = PoolReader("a", MemoryStore(), self._pool, lambda _: secret, run_inline)

    @property
    def learner(self):
        return get_learner(self.federation)

    @property
    def state(self):
        return self.site.public.learner

    @state.setter
    def state(self, arrays):
        self.replace_public_fields(learner=arrays)

    def replace_public_fields(self, **fields):
        self.site = replace(self.site, public=replace(self.site.public, **fields))

    def get_classifier(self):
        """Return the latest version, or the untrained model before the first round."""
        if not self.site.public.lineage.version:
            return self.learner.export_classifier(self.learner.update_state({}))
        return export_classifier(self.site.public)

    def get_label_rho(self, rows):
        """Return what the active labels of `rows` have spent, and their budgets."""
        labels = self.site.ledger.labels
        columns = labels.charges, labels.limits
        return [charge_to_rho(labels.get_values(column, self._units[rows])) for column in columns]

    def save_labels(self, rows):
        """Import or correct `labels[rows]`. They enter the next training round."""
        self.is_labeled[rows] = self._is_pending[rows] = True
        self._features_by_unit |= zip(self._units[rows].tolist(), self.features[rows], strict=True)

    def run_rounds(self, round_count, limits=42, **options):
        return [self.run_round(limits, **options) for _ in range(round_count)]

    def run_round(
        self, limits, pool_size=None, is_training_round=True, days=1 / 48, max_step_count=None
    ):
        """Upload the rows below `pool_size`, run a round that lasts `days`, and return its picks.

        The round is aborted once the sums of `max_step_count` steps have been opened. As in the
        protocol, the first round and one after an aborted training round always train.
        """
        batch = self.site.public.batch
        is_closed = batch.is_closed or is_training_round
        self.replace_public_fields(batch=replace(batch, is_closed=is_closed, sites={}))
        rows = range(self._pool_size, len(self.features) if pool_size is None else pool_size)
        if rows:
            self._pool.ingest(create_batch(self.features[rows], rows))
            self._pool_size = rows.stop
        limits = limits if isinstance(limits, PickLimits) else PickLimits(limits)
        with (
            patch.object(planner, "_plan_draw", lambda state: _create_plan(state, limits)),
            patch.object(planner, "plan_capacities", lambda *_: None),
            patch.object(planner, "_MIN_PLANNED_SHARE", 0),
            patch.object(validation, "_validate_draw", lambda *_: None),
            patch.object(state_module, "_open_round", _open_round_without_barrier),
            # A site only logs a learner's exception, and leaves out the unit.
            patch.object(isolation._logger, "error", _raise_logged_error),
        ):
            # A manual round admits the uploads at once.
            opening = Opening(self.site.public.round_index + 1, not rows, self.federation)
            picks = asyncio.run(self._run_steps(opening, max_step_count))
        assert not self.draw or self.draw.pick_count <= limits.max_count
        self._time += round(days * SECONDS_PER_DAY)
        picked_rows = np.array([int(frame.frame_id) for frame in picks], int)
        self.save_labels(picked_rows)
        return picked_rows

    def plan_entry(self, total, opening):
        return planner.plan_entry(self.site.public, self._time, total, opening)

    async def _run_steps(self, opening, max_step_count):
        self.round_steps, self.draw = [], None
        entry, step_count = self.plan_entry(np.zeros(0, np.int64), opening), 0
        while isinstance(entry.action, Step):
            query, total = entry.action.query, await self._append_entry(entry)
            if step_count == max_step_count:
                await self._append_entry(planner.plan_abort(self.site.public))
                return []
            if not isinstance(query, FinalQuery):
                self.round_steps.append(list_queries(query))
            noise = sum(query.draw_noise(self._noise, self.federation) for _ in SITE_NAMES)
            entry, step_count = self.plan_entry(total + noise, None), step_count + 1
        picks, has_trained = self.site.picks, self.site.public.get_round().has_label_step
        self.draw = validate_entry(self.site.public, entry).get_round().draw
        await self._append_entry(entry)
        if has_trained:
            self._is_published |= self._is_pending
            self._is_pending[:] = False
        return picks if self.draw else []

    async def _append_entry(self, entry):
        """Apply `entry` to the site, and return the exact sum of its step."""
        validate_entry(self.site.public, entry)
        record = EntryRecord(Proposal(codec.encode(entry)), await self._pool.get_sequence())
        state = charged = prepare_action(self.site, record)
        if not isinstance(entry.action, Step):
            self.site = finish_action(state, record)
            return None
        sums = []
        for query in list_queries(entry.action.query):
            sums.append(await self._compute_sum(charged, query))
            charged = apply_charges(charged, query, sums[-1].contribution)
        parts = tuple(item.contribution for item in sums)
        paid = Contribution(parts=parts) if len(parts) > 1 else parts[0]
        record = replace(record, contribution=paid, picks=list(sums[-1].picks))
        self.site = finish_action(state, record)
        return np.concatenate([item.vector for item in sums])

    async def _compute_sum(self, state, query):
        if isinstance(query, ConfirmationQuery):
            return ExactSum(np.zeros(0, np.int64))
        if isinstance(query, DrawQuery):
            return await self._reader.draw_slots(state, query, self._noise)
        if not isinstance(query, LabelQuery):
            return await self._reader.compute_sum(state, query)
        rows = np.flatnonzero(self._is_pending & (not state.public.get_round().has_label_step))
        rows = rows[np.argsort(self._units[rows])]
        new_labels = state.ledger.create_labels(
            state.public,
            self._units[rows],
            self.labels[rows],
            ~self._is_published[rows],
            np.full(len(rows), FULL_WEIGHT),
        )
        labels = state.ledger.labels.add_labels(new_labels)
        features = [self._features_by_unit[unit] for unit in labels.units.tolist()]
        vector, charges, _ = sum_labels(state.public, query, labels, features)
        paid = Contribution(labels.units[charges > 0], charges[charges > 0], new_labels)
        return ExactSum(query.subtract_thresholds(vector, "a"), paid)


def _create_plan(state, limits):
    """Return a draw without padding, in which site "a" has slots for all picks."""
    slots = SiteSlots(MAX_SLOT_COUNT, 10**9, 10**9)
    plan = batching.DrawPlan("none", {"a": slots}, *limits)
    return plan if limits.max_count else None


def _open_round_without_barrier(state, opening, open_round=state_module._open_round):
    return replace(open_round(state, opening), batch=state.batch)


def _raise_logged_error(message, *arguments):
    raise AssertionError(message % arguments)
