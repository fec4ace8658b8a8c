"""The default learner: a private survey of the pool, then private class sums."""

import math

import msgspec
import numpy as np

from fedlabel.model.classifier import Classifier, compute_softmax
from fedlabel.model.encoder import Encoder, encode_features
from fedlabel.privacy.contribution import OuterProduct
from fedlabel.training.interface import (
    CountQuery,
    LabelBatch,
    LabelQuery,
    LearnerQuery,
    LearnerSettings,
    LearnerState,
    PoolQuery,
    RoundContext,
)
from fedlabel.training.state import read_section, write_sections
from fedlabel.training.survey import Surveyor, create_encoder, create_survey

STEP_COUNT = 8


class DefaultLearner:
    def __init__(self, settings: LearnerSettings) -> None:
        self._settings = settings
        self._surveyor = Surveyor(settings)

    def create_state(self) -> LearnerState:
        survey = create_survey(self._settings.feature_count)
        draft = create_encoder(survey.ranges)
        weights = np.zeros((draft.output_count + 1, self._settings.class_count), np.float32)
        encoder = Encoder(*msgspec.structs.astuple(draft))
        return write_sections(survey, draft, encoder) | {"weights": weights}

    def plan_query(self, state: LearnerState, context: RoundContext) -> LearnerQuery | None:
        if query := self._surveyor.plan_query(state, context):
            return query
        round_index, step_index = state.get("progress", (-1, 0))
        step_count = 2 if context.rounds_since_training < 4 else STEP_COUNT
        if not context.is_training_round or (
            round_index == context.round_index and step_index >= step_count
        ):
            return None
        return LabelQuery("gradient", state["weights"].size, STEP_COUNT)

    def compute_pool_vectors(
        self, state: LearnerState, query: PoolQuery, features: np.ndarray
    ) -> list[OuterProduct]:
        return self._surveyor.compute_vectors(state, query, features)

    def compute_label_vectors(
        self, state: LearnerState, query: LabelQuery, batch: LabelBatch
    ) -> list[OuterProduct]:
        classifier = self.export_classifier(state)
        encoded = encode_features(classifier.encoder, batch.features)
        residuals = np.eye(classifier.class_count)[batch.labels] - compute_softmax(
            encoded @ classifier.weights + classifier.biases
        )
        residuals /= np.maximum(np.linalg.norm(residuals, axis=1, keepdims=True), 0.3)
        basis = np.column_stack([encoded, np.full(len(encoded), 0.25)])
        basis /= np.linalg.norm(basis, axis=1, keepdims=True)
        norm = 0.999 * math.sqrt(2 * self._settings.training_rho / STEP_COUNT)
        return [OuterProduct(basis, norm * residuals)]

    def apply_sum(
        self, state: LearnerState, context: RoundContext, query: LearnerQuery, total: np.ndarray
    ) -> LearnerState:
        if isinstance(query, CountQuery):
            return self._surveyor.apply_count(state, context, query, total)
        if isinstance(query, PoolQuery):
            return self._surveyor.apply_sum(state, context, query, total)
        round_index, step_index = state.get("progress", (-1, 0))
        step_index = step_index + 1 if round_index == context.round_index else 1
        weights = state["weights"] + 0.3 * total.reshape(state["weights"].shape)
        return {
            "weights": weights.astype(np.float32),
            "progress": np.array([context.round_index, step_index]),
        }

    def export_classifier(self, state: LearnerState) -> Classifier:
        weights = state["weights"]
        return Classifier(read_section(state, Encoder), weights[:-1], weights[-1] / np.float32(4))
