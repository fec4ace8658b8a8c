"""The default learner. docs/learning.md describes the algorithm.

A round runs, in this order and each only if it is due: an encoder fit, training on the closed
batch, a cluster search, and the calibration of new picks.
"""

import numpy as np
from msgspec.structs import replace

from fedlabel.core.contribution import OuterProduct
from fedlabel.core.mechanisms.sums import (
    HistogramQuery,
    LabelQuery,
    LearnerQuery,
    SampleQuery,
    TailQuery,
)
from fedlabel.learning.interface import (
    LabelBatch,
    LearnerSettings,
    LearnerState,
    PickPlan,
    RoundContext,
    UnitBatch,
)
from fedlabel.learning.model.classifier import Classifier
from fedlabel.learning.model.embedding import Embedding
from fedlabel.learning.model.encoder import create_encoder
from fedlabel.learning.model.scorer import Scorer
from fedlabel.learning.selection.pick_phase import PickPhase
from fedlabel.learning.selection.strata import Strata
from fedlabel.learning.selection.strategies import create_strategy
from fedlabel.learning.training import encoder_fitting
from fedlabel.learning.training.components import Components, create_classifier, create_components
from fedlabel.learning.training.encoder_fitting import EncoderFit
from fedlabel.learning.training.options import parse_options
from fedlabel.learning.training.phases import EncoderPhase, SearchPhase, TrainingPhase
from fedlabel.learning.training.schedule import Schedule
from fedlabel.learning.training.state import join_columns, read_section, write_sections


class DefaultLearner:
    """Implements `fedlabel.learning.interface.Learner`. A query's name starts with its phase."""

    version = 2

    def __init__(self, settings: LearnerSettings) -> None:
        arguments = settings, parse_options(settings.options), create_strategy(settings)
        self._settings = settings
        self._encoder = EncoderPhase(*arguments)
        self._training = TrainingPhase(*arguments)
        self._search = SearchPhase(*arguments)
        self._picks = PickPhase(*arguments)
        self._phases = {
            "encoder": self._encoder,
            "training": self._training,
            "search": self._search,
            "picks": self._picks,
        }

    def update_state(self, state: LearnerState) -> LearnerState:
        class_count = self._settings.class_count
        if not state:
            fit = encoder_fitting.create_encoder_fit(self._settings.feature_count)
            components = create_components(fit.draft, np.arange(1, class_count))
            arrays = self._encoder.install_model(fit.draft, components)
            return arrays | write_sections(fit, Schedule())
        components = read_section(state, Components)
        added_classes = np.arange(components.classes.max() + 1, class_count)
        if not len(added_classes):
            return {}
        embedding = read_section(state, Embedding)
        return write_sections(
            join_columns(components, create_components(embedding, added_classes)),
            replace(read_section(state, Schedule), is_epoch_running=False),
        )

    def plan_queries(self, state: LearnerState, context: RoundContext) -> list[LearnerQuery]:
        for name, phase in self._phases.items():
            if query := phase.plan_query(state, context):
                return [self._set_length(state, replace(query, name=f"{name}.{query.name}"))]
        return []

    def apply_sum(
        self, state: LearnerState, context: RoundContext, query: LearnerQuery, total: np.ndarray
    ) -> LearnerState:
        phase, name = query.name.split(".")
        arrays = self._phases[phase].apply_sum(state, context, replace(query, name=name), total)
        if isinstance(query, HistogramQuery):
            arrays |= self._encoder.record_scan(state, context)
        return {name: array for name, array in arrays.items() if array is not state.get(name)}

    def plan_picks(self, state: LearnerState, context: RoundContext) -> PickPlan | None:
        return self._picks.plan_picks(state, context)

    def create_scorer(self, state: LearnerState) -> Scorer:
        strata, next_embedding = read_section(state, Strata), read_section(state, EncoderFit).draft
        has_next_encoder = read_section(state, Schedule).has_next_encoder
        return Scorer(
            create_encoder(read_section(state, Embedding)),
            strata.weights.astype(np.float32),
            strata.biases.astype(np.float32),
            strata.score_gains.astype(np.float32),
            strata.score_offsets.astype(np.float32),
            create_encoder(next_embedding) if has_next_encoder else None,
        )

    def compute_pool_vectors(
        self, state: LearnerState, query: SampleQuery | TailQuery, batch: UnitBatch
    ) -> list[OuterProduct]:
        if isinstance(query, SampleQuery):
            fit = read_section(state, EncoderFit)
            return encoder_fitting.compute_fit_vectors(fit, query.rho, batch.features)
        phase = self._search if query.name.startswith("search.") else self._picks
        return phase.compute_vectors(state, batch)

    def compute_label_vectors(
        self, state: LearnerState, query: LabelQuery, batch: LabelBatch
    ) -> list[OuterProduct]:
        return self._training.compute_vectors(state, query.name.removeprefix("training."), batch)

    def compute_pick_probabilities(self, state: LearnerState, batch: UnitBatch) -> np.ndarray:
        return self._picks.compute_probabilities(state, batch)

    def export_classifier(self, state: LearnerState) -> Classifier:
        return create_classifier(read_section(state, Embedding), read_section(state, Components))

    def _set_length(self, state: LearnerState, query: LearnerQuery) -> LearnerQuery:
        """Take the vector length of a clipped sum from the vectors of an empty batch."""
        features, column = np.zeros((0, self._settings.feature_count), np.float32), np.zeros(0, int)
        if isinstance(query, LabelQuery):
            blocks = self.compute_label_vectors(state, query, LabelBatch(features, *[column] * 3))
        elif isinstance(query, SampleQuery | TailQuery):
            blocks = self.compute_pool_vectors(state, query, UnitBatch(features, *[column] * 3))
        else:
            return query
        return replace(query, length=sum(left.shape[1] * right.shape[1] for left, right in blocks))
