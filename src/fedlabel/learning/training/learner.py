"""The default learner. docs/learning.md describes the algorithm.

A round runs, in this order and each only if it is due: a survey of the pool, the intake of new
labels, and an epoch, which starts by measuring the yields of exploration.
"""

from enum import IntEnum

import msgspec
import numpy as np

from fedlabel.core.contribution import OuterProduct
from fedlabel.learning.model.classifier import Classifier
from fedlabel.learning.model.encoder import Encoder
from fedlabel.learning.training import epoch, intake, survey, yields
from fedlabel.learning.training.components import (
    Components,
    compute_published_biases,
    create_components,
    transfer_components,
)
from fedlabel.learning.training.emphasis import Emphasis, create_emphasis
from fedlabel.learning.training.epoch import Epoch
from fedlabel.learning.training.intake import Intake
from fedlabel.learning.training.interface import (
    CountQuery,
    LabelBatch,
    LabelQuery,
    LearnerQuery,
    LearnerSettings,
    LearnerState,
    PoolQuery,
    RoundContext,
)
from fedlabel.learning.training.state import read_section, write_sections
from fedlabel.learning.training.survey import Survey
from fedlabel.learning.training.yields import Yields

RETIREMENT_AGE = 100
"""In queries: about 4 epochs. Labels retire only at the end of an epoch, so none misses one."""
_UNLIMITED_AGE = 30_000


class Phase(IntEnum):
    INTAKE = 0
    YIELDS = 1
    GRADIENT = 2


class Schedule(msgspec.Struct, frozen=True):
    phase: Phase = Phase.INTAKE
    """The kind of the next label query, once the round's new labels have been counted."""


class DefaultLearner:
    """Implements `fedlabel.learning.training.interface.Learner`."""

    def __init__(self, settings: LearnerSettings) -> None:
        self._settings = settings

    def create_state(self) -> LearnerState:
        first_survey = survey.create_survey(self._settings.feature_count)
        encoder = first_survey.draft
        components = create_components(encoder.embedding, np.arange(1, self._settings.class_count))
        emphasis = create_emphasis(encoder.embedding)
        return write_sections(
            first_survey, encoder, components, emphasis, Intake(), Yields(), Schedule()
        )

    def plan_query(self, state: LearnerState, context: RoundContext) -> LearnerQuery | None:
        if query := survey.plan_survey_query(read_section(state, Survey), self._settings, context):
            return query
        if not context.is_training_round:
            return None
        row_count, component_count = read_section(state, Components).weights.shape
        if read_section(state, Intake).round_index != context.round_index:
            return _create_label_query(Phase.INTAKE, row_count * component_count + 2)
        match read_section(state, Schedule).phase:
            case Phase.INTAKE:
                return None
            case Phase.YIELDS:
                return _create_label_query(Phase.YIELDS, 2 * yields.BAND_COUNT)
            case Phase.GRADIENT:
                running = read_section(state, Epoch)
                is_last = running.step_index + 1 == running.step_count
                max_age = RETIREMENT_AGE if is_last else _UNLIMITED_AGE
                length = (row_count + 2) * component_count
                return _create_label_query(Phase.GRADIENT, length, max_age)

    def compute_pool_vectors(
        self, state: LearnerState, query: PoolQuery, features: np.ndarray
    ) -> list[OuterProduct]:
        return survey.compute_survey_vectors(read_section(state, Survey), query.rho, features)

    def compute_label_vectors(
        self, state: LearnerState, query: LabelQuery, batch: LabelBatch
    ) -> list[OuterProduct]:
        encoder, components = read_section(state, Encoder), read_section(state, Components)
        embedding, settings = encoder.embedding, self._settings
        match Phase[query.name.upper()]:
            case Phase.INTAKE:
                return intake.compute_intake_vectors(embedding, components, settings, batch)
            case Phase.YIELDS:
                max_age, rho = read_section(state, Intake).query_count, settings.training_rho
                return yields.compute_yield_vectors(encoder, components, batch, max_age, rho)
            case Phase.GRADIENT:
                running = read_section(state, Epoch)
                return epoch.compute_gradient_vectors(running, embedding, components.classes, batch)

    def apply_sum(
        self, state: LearnerState, context: RoundContext, query: LearnerQuery, total: np.ndarray
    ) -> LearnerState:
        if not isinstance(query, LabelQuery):
            arrays = self._apply_pool_sum(state, context, query, total)
        elif Phase[query.name.upper()] == Phase.INTAKE:
            arrays = self._apply_intake_sum(state, context, total)
        elif Phase[query.name.upper()] == Phase.YIELDS:
            arrays = self._start_epoch(state, context, total)
        else:
            arrays = self._apply_gradient_sum(state, total)
        return {name: array for name, array in arrays.items() if array is not state.get(name)}

    def export_classifier(self, state: LearnerState) -> Classifier:
        embedding, trained = read_section(state, Encoder).embedding, read_section(state, Components)
        biases = compute_published_biases(trained, embedding.feature_count)
        return Classifier(embedding, trained.weights, biases, trained.classes)

    def _apply_pool_sum(
        self,
        state: LearnerState,
        context: RoundContext,
        query: CountQuery | PoolQuery,
        total: np.ndarray,
    ) -> LearnerState:
        current, settings = read_section(state, Survey), self._settings
        if isinstance(query, CountQuery):
            return write_sections(
                survey.apply_unit_count(current, settings, context, query.rho, total.item())
            )
        current = survey.apply_survey_sum(current, context, query.rho, total / settings.noise_std)
        if current.is_running:
            return write_sections(current)
        old, new = read_section(state, Encoder).embedding, current.draft.embedding
        components = transfer_components(read_section(state, Components), old, new)
        # An epoch that an aborted round left unfinished is in the old embedding, so it is dropped.
        return write_sections(current, current.draft, components, create_emphasis(new), Schedule())

    def _apply_intake_sum(
        self, state: LearnerState, context: RoundContext, total: np.ndarray
    ) -> LearnerState:
        counts, components = read_section(state, Intake), read_section(state, Components)
        counts, components = intake.apply_intake_sum(
            counts, components, self._settings, context, total
        )
        schedule = read_section(state, Schedule)
        if schedule.phase == Phase.INTAKE and intake.is_epoch_due(counts, context):
            schedule = Schedule(Phase.YIELDS)
        return write_sections(counts, components, schedule)

    def _start_epoch(
        self, state: LearnerState, context: RoundContext, total: np.ndarray
    ) -> LearnerState:
        counts, components = read_section(state, Intake), read_section(state, Components)
        label_count = intake.estimate_new_labels(counts, context)
        return write_sections(
            yields.apply_yield_sum(read_section(state, Yields), self._settings.training_rho, total),
            intake.record_epoch(counts, context),
            epoch.start_epoch(components, read_section(state, Emphasis), label_count),
            Schedule(Phase.GRADIENT),
        )

    def _apply_gradient_sum(self, state: LearnerState, total: np.ndarray) -> LearnerState:
        running, components = read_section(state, Epoch), read_section(state, Components)
        embedding = read_section(state, Encoder).embedding
        running = epoch.apply_gradient_sum(running, components, embedding, total)
        if running.step_index < running.step_count:
            return write_sections(running)
        emphasis, noise_std = read_section(state, Emphasis), self._settings.noise_std
        trained = epoch.finish_epoch(running, components, emphasis, embedding, noise_std)
        return write_sections(*trained, Schedule())


def _create_label_query(phase: Phase, length: int, max_age: int = _UNLIMITED_AGE) -> LabelQuery:
    return LabelQuery(phase.name.lower(), length, max_age)
