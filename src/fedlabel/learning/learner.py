"""The default learner, which combines encoder fitting, the optimizer and selection.

An ordinary round has one step, with the label sum and the calibration of the picks.
docs/learning.md describes the algorithm.
"""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from fedlabel.core.contribution import Block
from fedlabel.core.mechanisms.sums import (
    CountQuery,
    LabelQuery,
    LearnerQuery,
    SampleQuery,
    TailQuery,
)
from fedlabel.learning.hyperparameters import parse_hyperparameters
from fedlabel.learning.index.discovery import Discovery
from fedlabel.learning.index.fitting import QUERY_PREFIX
from fedlabel.learning.interface import (
    LabelBatch,
    Learner,
    LearnerSettings,
    LearnerState,
    PickPlan,
    RoundContext,
    UnitBatch,
)
from fedlabel.learning.label_counts import LabelCounter, restore_query
from fedlabel.learning.model.classifier import Classifier
from fedlabel.learning.model.codebook import create_codebook
from fedlabel.learning.model.components import Components, create_components
from fedlabel.learning.model.embedding import Embedding
from fedlabel.learning.model.encoder import create_encoder
from fedlabel.learning.model.scorer import Scorer
from fedlabel.learning.plugins import Factory, find_factory
from fedlabel.learning.search_state import create_searches
from fedlabel.learning.sections import join_columns, read_section, write_sections
from fedlabel.learning.selection.concentration import is_growing
from fedlabel.learning.selection.public_model import PoolSummary
from fedlabel.learning.selection.selector import MAX_RANK, Selector
from fedlabel.learning.selection.strata import Strata
from fedlabel.learning.training import encoder_fitting
from fedlabel.learning.training.averaging import create_average, read_averaged_components
from fedlabel.learning.training.encoder_fitting import EncoderFit
from fedlabel.learning.training.optimizer import Optimizer, Schedule, create_schedule
from fedlabel.learning.training.statistics import Statistics, create_statistics
from fedlabel.learning.training.subspace import reduce_embedding
from fedlabel.learning.training.transfer import transfer_components

ENCODER_NOTICE_ROUNDS = 3
"""From the scan that announces a new encoder, workers have this long to apply it."""
RESERVED_TRAINING_SHARE = 0.5
"""Of a label's budget. It is kept for the first fit, as the placeholder embedding may be poor."""
MIN_POOL_COUNT = 500
"""A smaller pool cannot be counted through the noise."""


class DefaultLearner:
    """Implements `fedlabel.learning.interface.Learner`."""

    version = 9

    def __init__(self, settings: LearnerSettings) -> None:
        parameters = parse_hyperparameters(settings.options)
        self._settings = settings
        self._optimizer = Optimizer(settings, parameters)
        self._selector = Selector(settings, parameters)
        self._discovery = Discovery(settings, parameters)
        self._counter = LabelCounter(settings, self._selector, self._discovery)

    def update_state(self, state: LearnerState) -> LearnerState:
        current = state
        if not current:
            fit = encoder_fitting.create_encoder_fit(self._settings.feature_count)
            components = create_components(fit.draft, np.arange(1, self._settings.class_count))
            current = write_sections(fit, fit.draft, components, create_schedule())
            current |= write_sections(create_searches())
        fit = read_section(current, EncoderFit)
        if has_new_embedding := fit.is_pending and fit.notice_round_count == 0:
            current = current | self._install_embedding(current)
        elif fit.is_pending and fit.notice_round_count > 0:
            fit = replace(fit, notice_round_count=fit.notice_round_count - 1)
            current = current | write_sections(fit)
        current = current | self._add_classes(current) | self._selector.install_strata(current)
        current |= self._discovery.update_state(current, has_new_embedding)
        return _select_changes(state, current)

    def plan_queries(self, state: LearnerState, context: RoundContext) -> list[LearnerQuery]:
        fit = read_section(state, EncoderFit)
        fit_query = encoder_fitting.plan_fit_query(fit, self._settings, context)
        schedule = self._optimizer.plan_round(state, context)
        # Labels wait for the first fit, unless the pool suffices for picks but not for a fit.
        if fit.is_first and context.can_defer_training:
            if self._selector.plan_picks(state, context, has_fit=False) is None:
                schedule = replace(schedule, remaining_step_count=0)
            elif not fit_query and fit.count_round_index < context.round_index:
                fit_query = encoder_fitting.create_count_query(fit, self._settings)
        if fit_query and fit.is_first:
            return [self._set_length(state, fit_query)]
        # After a large batch, picks wait for the new model. A later fit takes one sum in a round.
        is_waiting = schedule.remaining_step_count > 0 and schedule.is_multistep
        label_query = None
        if schedule.remaining_step_count:
            label_query = self._optimizer.plan_query(state, schedule)
            if read_section(state, Schedule).round_index != context.round_index:
                label_query = self._counter.extend_query(state, context, label_query)
                is_waiting |= bool(label_query.excess_thresholds) and is_growing(state, context)
        pick_query = None if is_waiting else self._selector.plan_query(state, context)
        if isinstance(pick_query, TailQuery):
            pick_query = self._discovery.extend_tail_query(state, context, pick_query)
        queries = (
            pick_query,
            label_query,
            None if context.query_index else fit_query,
            *([] if fit.is_first else self._discovery.plan_queries(state, context)),
        )
        planned = [self._set_length(state, query) for query in queries if query]
        if context.is_staged and len(planned) > 1:
            return [query for query in planned if not isinstance(query, LabelQuery)]
        return planned

    def apply_sum(
        self, state: LearnerState, context: RoundContext, query: LearnerQuery, total: np.ndarray
    ) -> LearnerState:
        fit = read_section(state, EncoderFit)
        if isinstance(query, LabelQuery):
            current = self._apply_label_sum(state, context, query, total)
        elif query.name.startswith(QUERY_PREFIX):
            current = state | self._discovery.apply_pool_sum(state, context, query, total)
        elif isinstance(query, CountQuery | SampleQuery):
            new_fit = encoder_fitting.apply_sum(fit, self._settings, context, query, total)
            if new_fit.is_running and not fit.is_running:
                factor = self._discovery.get_encoder_factor(state, new_fit.unit_count)
                new_fit = replace(new_fit, rho_left=factor * new_fit.rho_left)
            previous = read_section(state, Embedding), read_section(state, Components)
            is_refit = fit.is_running and not fit.is_first
            if is_refit and fit.step == encoder_fitting.Step.SUBSPACE != new_fit.step:
                new_fit = encoder_fitting.retain_components(new_fit, *previous)
            if fit.is_running and new_fit.is_pending:
                new_fit = encoder_fitting.merge_previous_fit(new_fit, *previous)
            current = state | write_sections(new_fit)
            if fit.is_first and new_fit.is_pending:
                current |= self._restart_training(current)
                current |= self._install_embedding(current)
        else:
            changes, limits, allowed_count = self._discovery.plan_tests(state, context)
            context = context._replace(pick_limits=limits)
            changes |= self._selector.apply_sum(state, context, query, total, allowed_count)
            current = state | changes
            if fit.is_pending and fit.notice_round_count < 0:
                current |= write_sections(
                    replace(fit, notice_round_count=ENCODER_NOTICE_ROUNDS - 1)
                )
        return _select_changes(state, current)

    def plan_picks(self, state: LearnerState, context: RoundContext) -> PickPlan | None:
        has_fit = not read_section(state, EncoderFit).is_first
        plan = self._selector.plan_picks(state, context, has_fit)
        return plan and self._discovery.extend_picks(state, plan, context.pick_limits.max_count)

    def create_scorer(self, state: LearnerState) -> Scorer:
        strata, fit = read_section(state, Strata), read_section(state, EncoderFit)
        return Scorer(
            create_encoder(read_section(state, Embedding)),
            strata.weights.astype(np.float32),
            strata.biases.astype(np.float32),
            strata.score_gains.astype(np.float32),
            strata.score_offsets.astype(np.float32),
            create_encoder(fit.draft) if fit.is_pending else None,
            self._discovery.get_region_map(state),
        )

    def compute_pool_vectors(
        self, state: LearnerState, query: SampleQuery | TailQuery, batch: UnitBatch
    ) -> Sequence[Block]:
        if query.name.startswith(QUERY_PREFIX):
            return self._discovery.compute_pool_vectors(state, query, batch)
        if isinstance(query, TailQuery):
            batch = self._discovery.omit_tested_units(state, query, batch)
            return self._selector.compute_vectors(state, query, batch)
        fit = read_section(state, EncoderFit)
        return encoder_fitting.compute_fit_vectors(fit, self._settings, query.rho, batch.features)

    def compute_label_vectors(
        self, state: LearnerState, query: LabelQuery, batch: LabelBatch
    ) -> Sequence[Block]:
        if read_section(state, EncoderFit).is_first:
            reserve = RESERVED_TRAINING_SHARE * self._settings.training_rho
            batch = batch._replace(remaining_rho=np.maximum(batch.remaining_rho - reserve, 0))
        counts, batch = self._counter.compute_vectors(state, query, batch)
        return [*self._optimizer.compute_vectors(state, restore_query(query), batch), *counts]

    def compute_pick_probabilities(self, state: LearnerState, batch: UnitBatch) -> np.ndarray:
        probabilities = self._selector.compute_probabilities(state, batch)
        tested = self._discovery.compute_chances(state, batch)
        probabilities[tested.rows] = tested.probabilities
        return probabilities

    def compute_filler_weights(self, state: LearnerState, batch: UnitBatch) -> np.ndarray:
        weights = self._selector.compute_filler_weights(state, batch)
        weights[self._discovery.compute_chances(state, batch).rows] = 0
        return weights

    def compute_pick_groups(self, state: LearnerState, batch: UnitBatch) -> np.ndarray:
        groups = self._selector.compute_pick_groups(state, batch)
        groups[self._discovery.compute_chances(state, batch).rows] = 0
        return groups

    def compute_pick_ranks(self, state: LearnerState, batch: UnitBatch) -> np.ndarray:
        """A test's label has the largest effect on a sum, so it precedes the strategy's picks."""
        ranks = self._selector.compute_pick_ranks(state, batch)
        ranks[self._discovery.compute_chances(state, batch).rows] = MAX_RANK
        return ranks

    def export_classifier(self, state: LearnerState) -> Classifier:
        embedding, components = read_section(state, Embedding), read_averaged_components(state)
        arrays = components.weights, components.biases, components.classes
        has_signal = self._optimizer.has_label_signal(components)
        return Classifier(embedding, *arrays, has_label_signal=has_signal)

    def _apply_label_sum(
        self, state: LearnerState, context: RoundContext, query: LabelQuery, total: np.ndarray
    ) -> LearnerState:
        pool_count = max(read_section(state, PoolSummary).unit_count, MIN_POOL_COUNT)
        pool_count = max(pool_count, read_section(state, EncoderFit).unit_count)
        can_retire = not read_section(state, EncoderFit).is_first
        changes, total = self._counter.apply_sum(state, context, query, total)
        state, query = state | changes, restore_query(query)
        # Later label sums would let the picks forget that a named region's component is new.
        if self._optimizer.plan_round(state, context).remaining_step_count == 1:
            state = state | self._discovery.name_regions(state)
        current = state | self._optimizer.apply_sum(
            state, context, query, total, pool_count, can_retire
        )
        schedule = read_section(current, Schedule)
        current |= self._selector.record_training(current, schedule.step_size)
        if schedule.is_multistep and not schedule.remaining_step_count:
            current |= self._selector.install_strata(current)
        return current

    def _restart_training(self, state: LearnerState) -> LearnerState:
        """Let the labels that trained before the first fit spend their reserve as new labels."""
        fit, schedule = read_section(state, EncoderFit), read_section(state, Schedule)
        if not len(schedule.ages):
            return {}
        schedule = replace(schedule, ages=0 * schedule.ages, error_counts=0 * schedule.error_counts)
        if encoder_fitting.is_standardized(fit.draft):
            return write_sections(schedule)
        classes = np.arange(1, self._settings.class_count)
        components = create_components(read_section(state, Embedding), classes)
        return write_sections(schedule, components, create_average(components))

    def _add_classes(self, state: LearnerState) -> LearnerState:
        components = read_section(state, Components)
        classes = np.arange(components.classes.max() + 1, self._settings.class_count)
        if not len(classes):
            return {}
        added = create_components(read_section(state, Embedding), classes)
        statistics = join_columns(read_section(state, Statistics), create_statistics(added))
        return write_sections(join_columns(components, added), statistics)

    def _install_embedding(self, state: LearnerState) -> LearnerState:
        """Return all sections that depend on the embedding, for that of the last fit."""
        fit, components = read_section(state, EncoderFit), read_averaged_components(state)
        new = reduce_embedding(fit.draft, components.weights)
        codebook = fit.codebook if new is fit.draft else create_codebook(new.direction_count)
        old = read_section(state, Embedding)
        components = transfer_components(components, old, new, fit.is_merged)
        fit = replace(fit, draft=new, codebook=codebook, is_pending=False, notice_round_count=-1)
        sections = write_sections(fit, new, codebook, components, create_statistics(components))
        sections |= write_sections(create_average(components))
        return sections | self._selector.create_sections(new, components, codebook, fit.unit_count)

    def _set_length(self, state: LearnerState, query: LearnerQuery) -> LearnerQuery:
        """Take the vector length of a clipped sum from the vectors of an empty batch."""
        features, column = np.zeros((0, self._settings.feature_count), np.float32), np.zeros(0, int)
        if isinstance(query, LabelQuery):
            labels = LabelBatch(features, column, column, np.zeros(0), column > 0)
            blocks = self.compute_label_vectors(state, query, labels)
        elif isinstance(query, SampleQuery | TailQuery):
            blocks = self.compute_pool_vectors(state, query, UnitBatch(features, *[column] * 3))
        else:
            return query
        return replace(query, length=sum(block.get_length() for block in blocks))


def _select_changes(old: LearnerState, new: LearnerState) -> LearnerState:
    return {name: array for name, array in new.items() if array is not old.get(name)}


_LEARNERS: dict[str, Factory[Learner]] = {"default": DefaultLearner}


def create_learner(name: str, settings: LearnerSettings) -> Learner:
    """Return a built-in learner, or one from the entry point group `fedlabel.learners`."""
    return find_factory("fedlabel.learners", _LEARNERS, name)(settings)
