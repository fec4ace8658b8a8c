"""The last phase of a round. It finds the tails of the strata, and calibrates the picks in them."""

import functools

import numpy as np
from msgspec.structs import replace

from fedlabel.core.contribution import OuterProduct
from fedlabel.core.mechanisms.sums import HistogramQuery, LearnerQuery
from fedlabel.learning.interface import LearnerState, PickPlan, RoundContext, UnitBatch
from fedlabel.learning.selection import calibration, tails
from fedlabel.learning.selection.calibration import Calibration, Stage
from fedlabel.learning.selection.score_cache import ScoreCache
from fedlabel.learning.selection.strata import Strata
from fedlabel.learning.selection.tails import TailSample
from fedlabel.learning.training.knowledge import read_knowledge
from fedlabel.learning.training.phases import Phase
from fedlabel.learning.training.schedule import Schedule, compute_pick_count
from fedlabel.learning.training.state import read_section, write_sections

UNIT_COUNT_RANGE = (12_000, 40_000)
UNITS_PER_PICK = 150
"""Sites fetch and score this many units, so that the classifier has a choice within each tail."""
LIMIT_MARGIN = 10
"""Strategies plan for up to this many fewer picks of a class, since thresholds are that noisy."""


class PickPhase(Phase):
    @functools.cached_property
    def _score_cache(self) -> ScoreCache:
        return ScoreCache(self.strategy)

    def plan_query(self, state: LearnerState, context: RoundContext) -> LearnerQuery | None:
        picks = read_section(state, Calibration)
        is_done = picks.round_index == context.round_index and picks.stage == Stage.DONE
        if is_done or not compute_pick_count(read_section(state, Schedule), self.options, context):
            return None
        return self._plan_tail_query(state, context, picks.stage.name.lower(), picks.round_index)

    def compute_vectors(self, state: LearnerState, batch: UnitBatch) -> list[OuterProduct]:
        units = self._score_cache.score_units(read_knowledge(state), batch.features)
        picks = read_section(state, Calibration)
        return calibration.compute_vectors(picks, self.settings, units, batch.remaining_rho)

    def compute_probabilities(self, state: LearnerState, batch: UnitBatch) -> np.ndarray:
        units = self._score_cache.score_units(read_knowledge(state), batch.features)
        picks = read_section(state, Calibration)
        return calibration.compute_probabilities(picks, self.settings, units, batch.remaining_rho)

    def apply_sum(
        self, state: LearnerState, context: RoundContext, query: LearnerQuery, total: np.ndarray
    ) -> LearnerState:
        if not isinstance(query, HistogramQuery):
            picks = read_section(state, Calibration)
            return write_sections(calibration.apply_sum(picks, self.settings, total))
        knowledge, strata = read_knowledge(state), read_section(state, Strata)
        count = compute_pick_count(read_section(state, Schedule), self.options, context)
        class_limit = max(context.pick_limits.compute_exclusive_limit(count), 0.0)
        safe_limit = class_limit**2 / (class_limit + LIMIT_MARGIN)
        allocation = self.strategy.allocate_picks(knowledge, count, safe_limit)
        pick_counts = knowledge.candidates.pick_counts + allocation.candidate_counts
        histogram = tails.read_histogram(query, self.settings, total)
        unit_count = float(np.clip(UNITS_PER_PICK * count, *UNIT_COUNT_RANGE))
        return write_sections(
            calibration.start_calibration(context.round_index, allocation, class_limit),
            replace(knowledge.candidates, pick_counts=pick_counts),
            tails.choose_tails(strata, histogram, unit_count, 0, context.age_days),
        )

    def plan_picks(self, state: LearnerState, context: RoundContext) -> PickPlan | None:
        picks, sample = read_section(state, Calibration), read_section(state, TailSample)
        if picks.round_index != context.round_index or picks.stage != Stage.DONE:
            return None
        limit = context.pick_limits.compute_exclusive_limit(picks.expected_count)
        return PickPlan(sample.tails, picks.expected_count, sample.counts, limit)
