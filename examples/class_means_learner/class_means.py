"""An example learner: random picks, and a nearest-mean classifier for standardized features.

Install this package beside fedlabel on every site server and coordinator, then set
`learner = "class-means"` in the file of a new federation. docs/extending.md explains each method.
"""

import numpy as np

from fedlabel.core.contribution import OuterProduct
from fedlabel.core.mechanisms.sums import HistogramQuery, LabelQuery, LearnerQuery, Tails
from fedlabel.learning.interface import (
    LabelBatch,
    LearnerSettings,
    LearnerState,
    PickPlan,
    RoundContext,
    UnitBatch,
)
from fedlabel.learning.model.classifier import Classifier
from fedlabel.learning.model.embedding import Embedding, embed_features, normalize_rows
from fedlabel.learning.model.encoder import create_encoder
from fedlabel.learning.model.scorer import Scorer

LIFETIME_ROUND_COUNT = 1440
"""A unit pays for the pool count of each round, for 30 days."""
LABEL_SHARE = 0.7
RETAINED_VERSION_COUNT = 2
"""A label spends only a share of its budget in each sum, so an aborted round does not lose it."""
MAX_SAMPLE_COUNT = 40_000
PRIOR_MASS = 10.0
"""In noise standard deviations. A class without labels stays near the origin and is improbable."""


class ClassMeansLearner:
    """Implements `fedlabel.learning.interface.Learner`."""

    version = 1

    def __init__(self, settings: LearnerSettings) -> None:
        size, zeros = settings.feature_count, np.zeros(settings.feature_count, np.float32)
        projection = np.eye(size, dtype=np.float32) * 4 / size**0.5
        self._settings = settings
        self._embedding = Embedding(zeros, zeros + 4, projection, zeros)
        # Random picks ignore the features, so workers store as few columns as possible.
        self._encoder = create_encoder(Embedding(zeros, zeros + 4, zeros[:, None], zeros[:1]))

    def update_state(self, state: LearnerState) -> LearnerState:
        """`sums` has a row for each class, with the sum of its frames and then their mass."""
        sums = state.get("sums", np.zeros((0, self._embedding.output_count + 1)))
        added_count = self._settings.class_count - len(sums)
        return {"sums": np.pad(sums, ((0, added_count), (0, 0)))} if added_count else {}

    def plan_queries(self, state: LearnerState, context: RoundContext) -> list[LearnerQuery]:
        queries: list[LearnerQuery] = []
        if context.query_index == 0 and context.pick_limits.max_count:
            rho = self._settings.statistics_rho / LIFETIME_ROUND_COUNT
            queries.append(HistogramQuery("pool", rho, np.full((1, 1), -1, np.float32)))
        if context.query_index == 0 and context.is_training_round:
            rho, length = self._settings.training_rho, state["sums"].size
            first_version = max(context.version + 1 - RETAINED_VERSION_COUNT, 0)
            queries.append(LabelQuery("means", rho, length, first_version, LABEL_SHARE))
        return queries

    def compute_label_vectors(
        self, state: LearnerState, query: LabelQuery, batch: LabelBatch
    ) -> list[OuterProduct]:
        embedded = embed_features(self._embedding, batch.features)
        rows = normalize_rows(np.pad(embedded, ((0, 0), (0, 1)), constant_values=1))
        norms = np.sqrt(2 * query.max_share * batch.remaining_rho)
        return [OuterProduct(np.eye(len(state["sums"]))[batch.labels], norms[:, None] * rows)]

    def compute_pool_vectors(
        self, state: LearnerState, query: LearnerQuery, batch: UnitBatch
    ) -> list[OuterProduct]:
        """Only a `SampleQuery` or a `TailQuery` needs these, and this learner plans neither."""
        return []

    def apply_sum(
        self, state: LearnerState, context: RoundContext, query: LearnerQuery, total: np.ndarray
    ) -> LearnerState:
        if isinstance(query, LabelQuery):
            return {"sums": state["sums"] + total.reshape(state["sums"].shape)}
        return {
            "unit_counts": np.maximum(total / np.sqrt(2 * query.rho), 1),
            "max_pick_count": np.array(float(context.pick_limits.max_count)),
        }

    def create_scorer(self, state: LearnerState) -> Scorer:
        """All units are in one stratum, with a score of 0."""
        zero = np.zeros(1, np.float32)
        return Scorer(self._encoder, np.zeros((2, 1), np.float32), zero, zero + 1, zero)

    def plan_picks(self, state: LearnerState, context: RoundContext) -> PickPlan:
        unit_counts = state["unit_counts"]
        tails = Tails(np.full(1, -1, np.float32), np.minimum(MAX_SAMPLE_COUNT / unit_counts, 1))
        count = float(min(state["max_pick_count"], unit_counts[0], MAX_SAMPLE_COUNT))
        return PickPlan(tails, count, unit_counts, exclusive_count=0)

    def compute_pick_probabilities(self, state: LearnerState, batch: UnitBatch) -> np.ndarray:
        sample_count = min(state["unit_counts"][0], MAX_SAMPLE_COUNT)
        return np.full(len(batch.features), min(state["max_pick_count"] / sample_count, 1.0))

    def export_classifier(self, state: LearnerState) -> Classifier:
        """Each class is a Gaussian with a variance of 1 / `feature_count` in each column."""
        masses = np.maximum(state["sums"][:, -1], 0) + PRIOR_MASS
        means = state["sums"][:, :-1] / masses[:, None]
        weights = self._settings.feature_count * means
        biases = np.log(masses) - np.sum(weights * means, axis=1) / 2
        return Classifier(
            self._embedding,
            np.ascontiguousarray((weights[1:] - weights[0]).T, np.float32),
            (biases[1:] - biases[0]).astype(np.float32),
            np.arange(1, len(means)),
        )
