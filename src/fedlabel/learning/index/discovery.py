"""The index's part in the default learner's rounds. docs/learning.md describes it."""

import math
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fedlabel.core.contribution import Block, IndexedRows
from fedlabel.core.mechanisms.sums import (
    CountQuery,
    LearnerQuery,
    SampleQuery,
    TailQuery,
    Tails,
)
from fedlabel.learning.hyperparameters import Hyperparameters
from fedlabel.learning.index import fitting, surveys, testing
from fedlabel.learning.index.fitting import QUERY_PREFIX, IndexFit
from fedlabel.learning.index.pseudo_labels import add_pseudo_labels
from fedlabel.learning.index.region_cache import get_regions
from fedlabel.learning.index.regions import RegionTable
from fedlabel.learning.index.testing import RegionTests
from fedlabel.learning.interface import (
    LabelBatch,
    LearnerSettings,
    LearnerState,
    PickLimits,
    PickPlan,
    RoundContext,
    UnitBatch,
)
from fedlabel.learning.model.components import Components
from fedlabel.learning.model.embedding import Embedding, embed_features
from fedlabel.learning.model.region_map import (
    RegionMap,
    compute_listing_rates,
    look_up_regions,
)
from fedlabel.learning.sections import has_section, read_section, select_rows, write_sections
from fedlabel.learning.selection import concentration
from fedlabel.learning.selection.public_model import PoolSummary
from fedlabel.learning.selection.strata import Strata
from fedlabel.learning.selection.tails import TailSample
from fedlabel.learning.training.statistics import Statistics

LABEL_SHARE = 0.75
"""A test's label spends this share of its budget on the count of its region and class."""
_NORMAL_LABEL_SHARE = LABEL_SHARE - concentration.MAX_COUNT_SHARE
ENCODER_FACTOR = 0.3
"""Of an encoder fit's budget, if its units are numerous enough to pay for an index too."""
_MAX_NARROW_FEATURE_COUNT = 64
_POOL_COUNT_NAME = QUERY_PREFIX + "pool"
"""It comes with each survey, since the last histogram may predate an admission."""
_FETCHED_COUNT = 40
"""The units of a tested region from which a draw picks."""


class TestChances(NamedTuple):
    """Only a test may pick these rows, so that its labels are a random sample of their region."""

    rows: np.ndarray
    probabilities: np.ndarray


class Discovery:
    """Its sections of the state exist only once the pool has been large enough for a fit."""

    def __init__(self, settings: LearnerSettings, parameters: Hyperparameters) -> None:
        self._settings = settings
        self._parameters = parameters
        self._is_enabled = parameters.region_test_share > 0 and settings.strategy == "default"
        self._label_shares = np.full(settings.class_count, LABEL_SHARE)
        self._label_shares[0] = _NORMAL_LABEL_SHARE

    def get_encoder_factor(self, state: LearnerState, unit_count: float) -> float:
        """A first encoder of many features needs its whole budget. The index then starts later."""
        is_narrow = self._settings.feature_count <= _MAX_NARROW_FEATURE_COUNT
        is_shared = is_narrow or has_section(state, RegionTable)
        is_shared &= self._is_enabled and unit_count >= fitting.MIN_FIT_COUNT
        return ENCODER_FACTOR if is_shared else 1

    def get_region_map(self, state: LearnerState) -> RegionMap | None:
        return read_section(state, RegionTable).region_map if self._has_table(state) else None

    def update_state(self, state: LearnerState, has_new_embedding: bool) -> LearnerState:
        """A fit's regions come into use with a round, so that workers can prepare its scan."""
        if not has_section(state, IndexFit):
            return {}
        fit, changes = read_section(state, IndexFit), {}
        new = testing.create_tests(
            read_section(state, Embedding).output_count, self._settings.class_count
        )
        tests = read_section(state, RegionTests) if has_section(state, RegionTests) else new
        if fit.is_pending:
            changes = write_sections(replace(fit, is_pending=False), fit.draft)
            tests = new if fit.completed_count == 1 else tests
        has_new_class = tests.rows.log_likelihoods.shape[1] != self._settings.class_count - 1
        if has_new_embedding or has_new_class:
            tests = replace(tests, rows=new.rows)
        return changes | write_sections(tests)

    def plan_queries(self, state: LearnerState, context: RoundContext) -> list[LearnerQuery]:
        """Sites compute them ahead of the round, so they read no cohort that the round admits.

        Manual rounds all admit, and have no timing to protect.
        """
        is_admitting = context.admission_round_index == context.round_index
        is_deferred = is_admitting and context.round_index - 1 not in context.cohort_rho_left
        if context.query_index or is_deferred or not self._get_test_share(context):
            return []
        if self._has_table(state) and (query := self._plan_survey(state, context)):
            rho = fitting.COUNT_SHARE * self._settings.statistics_rho
            return [CountQuery(_POOL_COUNT_NAME, rho), query]
        if not has_section(state, IndexFit) and _get_pool_count(state) < fitting.MIN_FIT_COUNT / 2:
            return []
        fit_query = fitting.plan_query(_read_fit(state), self._settings, context)
        return [fit_query] if fit_query else []

    def compute_pool_vectors(
        self, state: LearnerState, query: SampleQuery | TailQuery, batch: UnitBatch
    ) -> list[Block]:
        if isinstance(query, SampleQuery):
            fit = read_section(state, IndexFit)
            return fitting.compute_vectors(fit, self._settings, query.rho, batch.features)
        regions = np.array(query.tails.regions)
        positions = _find_positions(state, regions, batch.features)
        embedded = embed_features(read_section(state, Embedding), batch.features)
        positions[surveys.mark_explained_rows(read_section(state, Components), embedded)] = -1
        return [surveys.compute_vectors(query.rho, positions, len(regions), embedded)]

    def apply_pool_sum(
        self, state: LearnerState, context: RoundContext, query: LearnerQuery, total: np.ndarray
    ) -> LearnerState:
        fit, settings = _read_fit(state), self._settings
        if query.name == _POOL_COUNT_NAME:
            count = max(total.item() / math.sqrt(2 * query.rho), 1.0)
            return write_sections(replace(read_section(state, RegionTests), surveyed_count=count))
        if isinstance(query, CountQuery):
            embedding = read_section(state, Embedding)
            fit = fitting.apply_count(fit, settings, context, embedding, query, total)
            return write_sections(fit)
        if isinstance(query, SampleQuery):
            return write_sections(fitting.apply_step_sum(fit, settings, context, query.rho, total))
        assert isinstance(query, TailQuery)
        regions, rates = np.array(query.tails.regions), np.array(query.tails.region_rates)
        tests, table = read_section(state, RegionTests), read_section(state, RegionTable)
        added, has_units = surveys.read_surveys(
            regions, rates * tests.surveyed_count, query.rho, settings.noise_std, total
        )
        if not surveys.has_coverage(total, len(regions), settings.noise_std):
            # The workers may be down, so the regions stay open.
            tests = replace(tests, failed_admission_index=context.admission_round_index)
            return write_sections(tests)
        return write_sections(testing.add_surveys(tests, table, added, has_units))

    def mark_test_labels(self, state: LearnerState, batch: LabelBatch) -> np.ndarray:
        """Mark the normal labels that have paid for the count of their region."""
        max_rho = (1.001 - _NORMAL_LABEL_SHARE) * self._settings.training_rho
        is_marked = batch.remaining_rho < max_rho
        if not self._has_table(state):
            return np.zeros_like(is_marked)
        regions = read_section(state, RegionTests).rows.surveys.regions
        is_marked[is_marked] = _find_positions(state, regions, batch.features[is_marked]) >= 0
        return np.asarray(is_marked)

    def compute_label_vectors(
        self, state: LearnerState, batch: LabelBatch, is_new: np.ndarray
    ) -> tuple[IndexedRows, LabelBatch]:
        """Also return `batch` with the budgets that are left. An import is no random sample."""
        rows, class_count = read_section(state, RegionTests).rows, self._settings.class_count
        is_new = is_new & batch.is_drawn
        positions = np.full(len(is_new), -1)
        positions[is_new] = _find_positions(state, rows.surveys.regions, batch.features[is_new])
        is_counted = (positions >= 0) & rows.is_active[positions]
        rho = np.minimum(batch.remaining_rho, self._settings.training_rho)
        rho *= is_counted * self._label_shares[batch.labels]
        block = IndexedRows(
            is_counted * (positions * class_count + batch.labels),
            np.sqrt(2 * rho)[:, None],
            len(rows.is_active) * class_count,
        )
        return block, batch._replace(remaining_rho=batch.remaining_rho - rho)

    def apply_label_sum(
        self, state: LearnerState, context: RoundContext, total: np.ndarray
    ) -> tuple[LearnerState, np.ndarray]:
        """Read the end of `total`, and also return the rest."""
        tests, class_count = read_section(state, RegionTests), self._settings.class_count
        total, counts = np.split(total, [-len(tests.rows.is_active) * class_count])
        amplitudes = np.sqrt(2 * self._settings.training_rho * self._label_shares)
        tests = testing.apply_label_counts(
            tests,
            read_section(state, RegionTable),
            context,
            counts.reshape(-1, class_count) / amplitudes,
            self._settings.noise_std / amplitudes[-1],
        )
        return write_sections(tests), total

    def name_regions(self, state: LearnerState) -> LearnerState:
        """Add the regions whose class is certain to the running means."""
        if not self._has_table(state):
            return {}
        components, statistics = read_section(state, Components), read_section(state, Statistics)
        tests, table = read_section(state, RegionTests), read_section(state, RegionTable)
        tests, named_regions = testing.name_regions(tests, table, components)
        for region in named_regions:
            components, statistics = add_pseudo_labels(components, statistics, region)
        return write_sections(tests, components, statistics)

    def plan_tests(
        self, state: LearnerState, context: RoundContext
    ) -> tuple[LearnerState, PickLimits, float]:
        """Also return the limits and the allowed count that are left for the strategy's picks."""
        limits = context.pick_limits
        if not self._has_table(state):
            strategy_count, _ = concentration.compute_allowed_counts(state, context)
            changes = concentration.record_plan(state, context, strategy_count, 0)
            return changes, limits, strategy_count
        tests, components = read_section(state, RegionTests), read_section(state, Components)
        share = self._get_test_share(context) * testing.compute_pick_share(tests, components)
        strategy_count, test_count = concentration.compute_allowed_counts(state, context, share)
        tests, class_count = testing.plan_tests(
            tests,
            read_section(state, RegionTable),
            components,
            context,
            share * test_count,
            _get_pool_count(state),
        )
        count = tests.rows.planned_counts.sum()
        limits = limits._replace(
            max_count=max(limits.max_count - math.ceil(count - 1e-3), 1),
            class_limit=limits.class_limit - class_count,
        )
        strategy_count *= 1 - count / test_count
        changes = concentration.record_plan(state, context, strategy_count, count)
        return changes | write_sections(tests), limits, strategy_count

    def extend_tail_query(
        self, state: LearnerState, context: RoundContext, query: TailQuery
    ) -> TailQuery:
        """Give the calibration the tails of the draw, which then has its units at hand."""
        if query.name != "calibration" or not self._has_table(state):
            return query
        tests = read_section(self.plan_tests(state, context)[0], RegionTests)
        return replace(query, tails=_add_tested_regions(query.tails, tests))

    def omit_tested_units(
        self, state: LearnerState, query: TailQuery, batch: UnitBatch
    ) -> UnitBatch:
        """A unit without a budget counts for none of the strategy's groups."""
        if not query.tails.regions:
            return batch
        positions = _find_positions(state, np.array(query.tails.regions), batch.features)
        return batch._replace(remaining_rho=batch.remaining_rho * (positions < 0))

    def extend_picks(self, state: LearnerState, plan: PickPlan, max_count: int) -> PickPlan:
        if not self.has_active_tests(state):
            return plan
        tests = read_section(state, RegionTests)
        count = min(plan.expected_count + float(tests.rows.planned_counts.sum()), max_count)
        return plan._replace(tails=_add_tested_regions(plan.tails, tests), expected_count=count)

    def compute_chances(self, state: LearnerState, batch: UnitBatch) -> TestChances:
        if not self.has_active_tests(state):
            return TestChances(np.zeros(0, np.int64), np.zeros(0))
        tests, region_map = read_section(state, RegionTests), self.get_region_map(state)
        positions = _find_positions(state, tests.rows.surveys.regions, batch.features)
        rows = np.flatnonzero((positions >= 0) & tests.rows.is_active[positions])
        features, strata, scores, _ = (column[rows] for column in batch)
        tails = _add_tested_regions(read_section(state, TailSample).tails, tests)
        listing_rates = compute_listing_rates(region_map, tails, strata, scores, features)
        pick_counts = tests.rows.planned_counts[positions[rows]]
        unit_counts = tests.pool_count * tests.rows.surveys.shares[positions[rows]] * listing_rates
        embedded = embed_features(read_section(state, Embedding), features)
        is_explained = surveys.mark_explained_rows(read_section(state, Components), embedded)
        return TestChances(rows, np.minimum(pick_counts / unit_counts, 1) * ~is_explained)

    def _get_test_share(self, context: RoundContext) -> float:
        parameters, capacities = self._parameters, context.site_capacities
        is_on_call = capacities and capacities.draw_count > 1
        share = parameters.on_call_test_share if is_on_call else parameters.region_test_share
        return share * self._is_enabled

    def _has_table(self, state: LearnerState) -> bool:
        return self._is_enabled and has_section(state, RegionTable)

    def has_active_tests(self, state: LearnerState) -> bool:
        return self._has_table(state) and bool(
            read_section(state, RegionTests).rows.is_active.any()
        )

    def _plan_survey(self, state: LearnerState, context: RoundContext) -> TailQuery | None:
        tests, table = read_section(state, RegionTests), read_section(state, RegionTable)
        regions = testing.list_survey_regions(tests, table)
        if not len(regions) or context.admission_round_index == tests.failed_admission_index:
            return None
        shares, zeros = table.shares[regions], np.zeros(len(read_section(state, Strata).biases))
        rates = surveys.compute_sample_rates(shares, _get_pool_count(state), surveys.SAMPLE_COUNT)
        tails = _add_regions(Tails(zeros.astype(np.float32), zeros), regions, rates)
        rho = surveys.TAIL_SHARE * self._settings.tail_rho
        return TailQuery(QUERY_PREFIX + "survey", rho, 0, tails)


def _read_fit(state: LearnerState) -> IndexFit:
    if has_section(state, IndexFit):
        return read_section(state, IndexFit)
    return fitting.create_index_fit(read_section(state, Embedding))


def _get_pool_count(state: LearnerState) -> float:
    """A histogram during an outage of workers may have counted too few."""
    fitted_count = read_section(state, IndexFit).unit_count if has_section(state, IndexFit) else 0
    return max(read_section(state, PoolSummary).unit_count, fitted_count)


def _find_positions(state: LearnerState, regions: np.ndarray, features: np.ndarray) -> np.ndarray:
    region_map = read_section(state, RegionTable).region_map
    return look_up_regions(regions, get_regions(region_map, features))


def _add_tested_regions(tails: Tails, tests: RegionTests) -> Tails:
    planned = select_rows(tests.rows.surveys, tests.rows.planned_counts > 0)
    rates = surveys.compute_sample_rates(planned.shares, tests.pool_count, _FETCHED_COUNT)
    return _add_regions(tails, planned.regions, rates)


def _add_regions(tails: Tails, regions: np.ndarray, rates: np.ndarray) -> Tails:
    return replace(tails, regions=tuple(regions.tolist()), region_rates=tuple(rates.tolist()))
