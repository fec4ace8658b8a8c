"""Plans the label sums of a training round, and applies them to the running means."""

import math
from dataclasses import dataclass

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core.contribution import OuterProduct
from fedlabel.core.mechanisms.sums import MAX_VECTOR_LENGTH, LabelQuery
from fedlabel.learning.hyperparameters import Hyperparameters
from fedlabel.learning.interface import LabelBatch, LearnerSettings, LearnerState, RoundContext
from fedlabel.learning.model.components import Components, create_components
from fedlabel.learning.model.embedding import Embedding, embed_features, normalize_rows
from fedlabel.learning.rates import MAX_RATE, update_rates
from fedlabel.learning.search_state import ComponentSearches, read_searches
from fedlabel.learning.sections import join_columns, read_section, select_columns, write_sections
from fedlabel.learning.training import label_vectors, search
from fedlabel.learning.training.averaging import update_average
from fedlabel.learning.training.decoding import (
    compute_bias_penalties,
    compute_significances,
    decode_components,
)
from fedlabel.learning.training.encoder_fitting import EncoderFit
from fedlabel.learning.training.label_vectors import SURGE_SHARE, LabelSum, StepPlan
from fedlabel.learning.training.statistics import (
    MASS_GAIN,
    SMOOTHED_MASS_STD,
    RunningMeans,
    Statistics,
    add_weighted_sum,
    create_statistics,
    update_means,
)

MAX_STEP_COUNT = 8
_MAX_SHARE = 1 - (1 - SURGE_SHARE) * math.exp(-MAX_RATE)
"""Of a step of one epoch. No sum takes more of what a label has left."""
MAX_RETAINED_VERSIONS = 480
MIN_BATCH_COUNT = 20
"""A smaller batch trains as if it had this size, since it may hold imports and corrections."""
SURGE_STDS = 4.5
"""A surge of unexplained defects, as from an import, gets a whole epoch in its first version."""
PRIOR_ERROR_COUNTS = (6.0, 300.0)
MAX_ERROR_RATE = 0.2
_ERROR_EPOCH_COUNT = 3.0
_CANDIDATE_PRIOR_MASS = 13.0
"""Noise hides about this many labels, so a candidate takes every sum."""
_MIN_PRIOR_SHARE = 0.1
"""Of that mass, for a significant direction. Otherwise sums without labels replace it by noise."""
_FIRST_SIGNAL_RATIO = 0.5
"""The long step of version 1 holds examples with about this share of their later signal."""
_CANDIDATE_NEGATIVE_DECAY = 2.0
"""A candidate's direction turns quickly, which outdates its negatives."""
_GRADIENT_RECENCY_WEIGHT = 0.6
_GRADIENT_PRIOR_PRECISION = 500
_MAX_GRADIENT_MASS = 0.1
"""Bounds the total weight of the labels in one gradient step, and so the norm of the step."""
_MIN_BIAS_OFFSET = -3.0
_MIN_GRADIENT_LOGIT = -8.0
_MIN_MEAN_LOGIT = 1.5
"""What the gradient steps add at the mean of a component's positives, and its whole logit there.
One site can have any number of normal frames there, whose labels would erase the class for all."""
_SIGNAL_STDS = 4.5
_MAX_LABEL_COUNT = 5000


class Schedule(msgspec.Struct, frozen=True):
    ages: np.ndarray
    """The epochs for which each retained version's labels have been summed, oldest first."""
    error_counts: np.ndarray
    version: int = 0
    round_index: int = -1
    """Both are those of the last label sum."""
    remaining_step_count: int = 0
    step_size: float = 0.0
    """Of those steps, in epochs."""
    is_multistep: bool = False


def create_schedule() -> Schedule:
    return Schedule(np.zeros(0, np.float32), np.zeros(2))


@dataclass(frozen=True)
class Optimizer:
    settings: LearnerSettings
    parameters: Hyperparameters

    def plan_round(self, state: LearnerState, context: RoundContext) -> Schedule:
        """Return the schedule with the steps that this round has left."""
        schedule, parameters = read_section(state, Schedule), self.parameters
        if not context.is_training_round:
            return replace(schedule, remaining_step_count=0)
        if schedule.round_index == context.round_index:
            return schedule
        count = max(context.new_label_estimate, MIN_BATCH_COUNT)
        step_count = int(np.clip(count // parameters.step_label_count, 1, MAX_STEP_COUNT))
        epoch_length = min(context.assigned_estimate, parameters.epoch_label_count)
        epoch_count = parameters.learning_rate * count / max(epoch_length, 1.5 * MIN_BATCH_COUNT)
        return replace(
            schedule,
            round_index=context.round_index,
            remaining_step_count=step_count,
            step_size=min(epoch_count, 1.0) / step_count,
            is_multistep=step_count > 1,
        )

    def plan_query(self, state: LearnerState, schedule: Schedule) -> LabelQuery:
        """Sites derive the step size from `max_share`."""
        share = 1 - (1 - SURGE_SHARE) * math.exp(-MAX_RATE * schedule.step_size)
        share += self._plan_search_step(state).share * (1 - share / _MAX_SHARE)
        rho = self.settings.training_rho
        return LabelQuery("labels", rho, 0, schedule.version + 1 - len(schedule.ages), share)

    def compute_vectors(
        self, state: LearnerState, query: LabelQuery, batch: LabelBatch
    ) -> list[OuterProduct]:
        schedule, plan = read_section(state, Schedule), self._create_plan(state, query)
        indices = batch.versions + len(schedule.ages) - schedule.version - 1
        ages = np.append(schedule.ages, 0).take(indices, mode="clip")
        embedded = embed_features(read_section(state, Embedding), batch.features)
        return label_vectors.compute_label_vectors(plan, batch, embedded, ages)

    def apply_sum(
        self,
        state: LearnerState,
        context: RoundContext,
        query: LabelQuery,
        total: np.ndarray,
        pool_count: float,
        can_retire: bool,
    ) -> LearnerState:
        plan, embedding = self._create_plan(state, query), read_section(state, Embedding)
        opened = label_vectors.read_label_sum(plan, total)
        schedule = self.plan_round(state, context)
        step = plan.search_step
        found = search.apply_directions(step, context, opened.positives, embedding.direction_count)
        searches, count = search.apply_counts(step, context, found.searches, opened.example_totals)
        opened = opened._replace(
            label_counts=opened.label_counts + found.label_counts,
            surge_count=opened.surge_count + count,
        )
        statistics = _update_statistics(read_section(state, Statistics), plan, opened, found)
        arguments = embedding, pool_count, self.parameters, searches
        components = decode_components(_update_counts(plan, opened), statistics, *arguments)
        if (is_promoted := self._find_promotions(components, searches.columns)).any():
            added = create_components(embedding, components.classes[is_promoted])
            components = replace(components, is_confirmed=components.is_confirmed | is_promoted)
            statistics = join_columns(statistics, create_statistics(added))
            components = decode_components(join_columns(components, added), statistics, *arguments)
        schedule = self._advance_schedule(schedule, context, plan, opened, can_retire)
        is_last = not schedule.remaining_step_count
        searches = search.advance_period(searches, plan.step_size, is_last, schedule.is_multistep)
        published = components
        if searches.columns.is_searching.any():
            published = decode_components(components, statistics, *arguments, is_published=True)
        average = update_average(state, published, plan.step_size)
        return write_sections(components, statistics, schedule, average, searches)

    def has_label_signal(self, components: Components) -> bool:
        """Return whether some component has more labels than the noise of its count explains."""
        rho = self.settings.training_rho * self.parameters.count_share
        min_count = _SIGNAL_STDS * self.settings.noise_std / math.sqrt(2 * rho)
        return bool(components.label_counts.max() > min_count)

    def _plan_search_step(self, state: LearnerState) -> search.SearchStep:
        """Examples wait for the first fit, as the placeholder embedding may be poor."""
        searches = read_searches(state, read_section(state, Schedule).version)
        is_due = searches.is_due and not read_section(state, EncoderFit).is_first
        return search.SearchStep(searches, is_due, read_section(state, Components), self.settings)

    def _create_plan(self, state: LearnerState, query: LabelQuery) -> StepPlan:
        components, schedule = read_section(state, Components), read_section(state, Schedule)
        parameters, embedding = self.parameters, read_section(state, Embedding)
        rates = parameters.growth_rate_factor * components.growth_rates
        rates = np.clip(rates, parameters.min_positive_rate, 2 / 3 * MAX_RATE)
        error_count, exposure = np.maximum(schedule.error_counts, 0) + PRIOR_ERROR_COUNTS
        # With its penalty, a candidate would lose the labels of a new mode to confirmed components.
        biases = components.biases + compute_bias_penalties(components, embedding)
        search_step = self._plan_search_step(state)
        share = (query.max_share - search_step.share) / (1 - search_step.share / _MAX_SHARE)
        return StepPlan(
            replace(components, biases=biases),
            -math.log((1 - share) / (1 - SURGE_SHARE)) / MAX_RATE,
            np.where(components.is_confirmed, rates, parameters.candidate_rate),
            components.is_confirmed & embedding.is_expanded,
            compute_significances(components, embedding),
            embedding.is_expanded,
            search_step,
            min(error_count / exposure, MAX_ERROR_RATE),
            self.settings,
            parameters,
        )

    def _find_promotions(self, components: Components, searches: ComponentSearches) -> np.ndarray:
        """Return which candidates have found a mode, as far as the vector length allows."""
        classes, parameters = components.classes, self.parameters
        is_promoted = (
            ~components.is_confirmed
            & ~searches.is_searching
            & (searches.example_counts == 0)
            & (components.confidences > parameters.confirmation_confidence)
            & (components.label_counts > parameters.confirmation_label_count)
            & (components.logit_stds > parameters.confirmation_separation)
            & (np.bincount(classes)[classes] < parameters.max_component_count)
        )
        max_count = MAX_VECTOR_LENGTH // (3 * len(components.weights) + 8)
        return np.asarray(is_promoted & (len(classes) + np.cumsum(is_promoted) <= max_count))

    def _advance_schedule(
        self,
        schedule: Schedule,
        context: RoundContext,
        plan: StepPlan,
        opened: LabelSum,
        can_retire: bool,
    ) -> Schedule:
        step_count, step_size = schedule.remaining_step_count - 1, schedule.step_size
        surge_count = opened.surge_count - 2 * plan.error_rate * context.new_label_estimate
        min_count = SURGE_STDS * self.settings.noise_std / plan.compute_surge_amplitude()
        if surge_count > min_count:
            step_count = int(np.clip(2 + surge_count / min_count / 3, step_count, MAX_STEP_COUNT))
            step_size = 1 / (step_count + 1)
        added_count = min(context.version - schedule.version, MAX_RETAINED_VERSIONS)
        ages = np.pad(schedule.ages, (0, added_count)) + np.float32(schedule.step_size)
        is_retained = (ages <= self.parameters.retained_epoch_count) | (not can_retire)
        retention = math.exp(-plan.step_size / _ERROR_EPOCH_COUNT)
        return replace(
            schedule,
            ages=ages[is_retained][-MAX_RETAINED_VERSIONS:],
            error_counts=retention * schedule.error_counts + opened.error_counts,
            version=context.version,
            remaining_step_count=step_count,
            step_size=step_size,
            is_multistep=schedule.is_multistep or step_count > 0,
        )


def _update_counts(plan: StepPlan, opened: LabelSum) -> Components:
    components = plan.components
    decays = plan.parameters.candidate_decay * ~components.is_confirmed
    counts = components.label_counts * np.exp(-decays * plan.step_size) + opened.label_counts
    # Over years, the noise of the counts would otherwise erase a class that no longer occurs.
    min_counts = components.is_confirmed * np.sqrt(components.precisions) / 3
    return replace(
        components,
        label_counts=np.clip(counts, min_counts, _MAX_LABEL_COUNT),
        label_rates=update_rates(components.label_rates, opened.label_counts, plan.step_size),
    )


def _add_gradient_step(old: RunningMeans, plan: StepPlan, total: np.ndarray) -> RunningMeans:
    zeros, empty = np.zeros(total.shape[1]), replace(old, values=np.zeros_like(old.values))
    hazards = zeros + plan.parameters.gradient_rate * plan.step_size
    step = update_means(empty, total, hazards, zeros + 1, zeros, _GRADIENT_RECENCY_WEIGHT)
    gains = step.precisions / (step.precisions + _GRADIENT_PRIOR_PRECISION)
    # `update_means` divides by a smoothed mass, which lags behind that of a large import.
    gains /= np.maximum(gains * step.values[-1] / (MASS_GAIN * _MAX_GRADIENT_MASS), 1)
    return replace(step, values=(old.values + gains * step.values).astype(np.float32))


def _limit_gradient_step(old: Statistics, new: RunningMeans, plan: StepPlan) -> RunningMeans:
    """Shorten the step from `old.gradients` to `new` if it crosses both limits on the logit."""
    means = normalize_rows(old.positives.values[:-1].T.astype(np.float64)).T
    axes = plan.parameters.gradient_gain * np.pad(
        means, ((0, 1), (0, 0)), constant_values=MASS_GAIN
    )
    start, steps = old.gradients.values, new.values - old.gradients.values
    logits = np.sum(means * plan.components.weights, axis=0) + plan.components.biases
    margins = np.sum(axes * start[:-1], axis=0) - _MIN_GRADIENT_LOGIT
    margins = np.maximum(margins, np.maximum(logits - _MIN_MEAN_LOGIT, 0))
    excesses = np.maximum(-np.sum(axes * steps[:-1], axis=0) - margins, 0)
    steps *= 1 - excesses / (excesses + margins + 1e-9)
    return replace(new, values=start + steps)


def _add_search_sums(
    old: RunningMeans, usual: RunningMeans, plan: StepPlan, found: search.SearchResult
) -> RunningMeans:
    """A searching candidate takes only the search's sums, because the others would dilute them."""
    was_searching = plan.search_step.searches.columns.is_searching
    # A candidate's precision also grows with sums that held only noise.
    retained = np.maximum(old.precisions * np.where(was_searching, 1, plan.significances), 1e-3)
    if plan.search_step.searches.version == 1:
        retained = np.maximum(retained, _FIRST_SIGNAL_RATIO * found.signals * old.precisions**0.5)
    new = add_weighted_sum(old, found.totals, found.signals, retained)
    return select_columns(was_searching | (found.signals > 0), new, usual)


def _update_statistics(
    old: Statistics, plan: StepPlan, opened: LabelSum, found: search.SearchResult
) -> Statistics:
    components, step_size, rates, *_, parameters = plan
    is_candidate = ~components.is_confirmed
    # Until a class has a confirmed component, its candidate holds all that is known about it.
    significances = np.maximum(
        plan.significances, found.searches.columns.is_significant & is_candidate
    )
    prior_shares = 1 - (1 - _MIN_PRIOR_SHARE) * significances
    decay_shares = is_candidate * np.where(components.is_class_known, 1, prior_shares)
    retentions = np.exp(-parameters.candidate_decay * decay_shares * step_size)
    positives = update_means(
        old.positives,
        opened.positives,
        rates * step_size,
        retentions,
        _CANDIDATE_PRIOR_MASS * is_candidate * prior_shares,
        parameters.recency_weight,
    )
    positives = _add_search_sums(old.positives, positives, plan, found)
    # Hard negatives lie along the component because they were chosen by it. The rest is signal.
    axes = np.pad(normalize_rows(components.weights[:-1].T.astype(np.float64)).T, ((0, 2), (0, 0)))
    negatives = update_means(
        old.negatives,
        opened.negatives - axes * np.sum(axes * opened.negatives, axis=0),
        np.full(len(rates), parameters.negative_rate * step_size),
        np.exp(-_CANDIDATE_NEGATIVE_DECAY * step_size * is_candidate),
        np.zeros(len(rates)),
        parameters.recency_weight,
    )
    # One Newton step. Sums without positives would only add noise to the bias.
    masses = np.maximum(positives.masses - SMOOTHED_MASS_STD, 0)
    weights = components.is_confirmed * masses / (masses + _CANDIDATE_PRIOR_MASS)
    precisions = old.bias_precisions * np.exp(-weights * rates * step_size / 2)
    precisions = np.maximum(precisions + weights * opened.bias_curvatures, 0)
    steps = weights * opened.bias_gradients / (precisions + parameters.bias_prior_count)
    prior = replace(old.prior, precisions=retentions * old.prior.precisions)
    gradients = _add_gradient_step(old.gradients, plan, opened.gradients)
    offsets = np.maximum(old.bias_offsets + steps, _MIN_BIAS_OFFSET)
    gradients = _limit_gradient_step(old, gradients, plan)
    return Statistics(positives, negatives, gradients, offsets, precisions, prior)
