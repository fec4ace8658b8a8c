"""Drives a learner and a strategy over one array, with floating-point noise and an exact top-k."""

import numpy as np

from fedlabel.core.contribution import OuterProduct
from fedlabel.learning.model.classifier import Classifier
from fedlabel.learning.model.encoder import encode_features
from fedlabel.learning.model.scorer import score_encoded
from fedlabel.learning.selection.strategies import create_strategy
from fedlabel.learning.training.interface import (
    CountQuery,
    LabelBatch,
    LabelQuery,
    LearnerQuery,
    LearnerSettings,
    PoolQuery,
    RoundContext,
)
from fedlabel.learning.training.registry import create_learner


def sum_blocks(blocks: list[OuterProduct]) -> tuple[np.ndarray, np.ndarray]:
    """Return the sum of all rows' vectors, and the rho that each row pays."""
    total = np.concatenate([(left.T @ right).ravel() for left, right in blocks])
    squared_norms = [
        np.einsum("ij,ij->i", left, left) * np.einsum("ij,ij->i", right, right)
        for left, right in blocks
    ]
    return total, np.sum(squared_norms, axis=0) / 2


class CentralRun:
    """It asserts that the learner stays within each unit's budget, where a site would clip."""

    def __init__(
        self,
        features: np.ndarray,
        labels: np.ndarray,
        strategy: str = "default",
        seed: int = 0,
        statistics_rho: float = 0.104,
        training_rho: float = 0.778,
        label_error_rate: float = 0.02,
        candidate_count: int = 10**9,
    ) -> None:
        self.rng = rng = np.random.default_rng([seed, 1])
        row_count, feature_count = features.shape
        class_count = int(labels.max()) + 1
        self.settings = LearnerSettings(
            feature_count, class_count, statistics_rho, training_rho, noise_std=(9 / 7) ** 0.5
        )
        self.learner = create_learner("default", self.settings)
        self.strategy = create_strategy(strategy, self.settings)
        self.state = self.learner.create_state()
        self.features = features
        errors = rng.integers(1, class_count, row_count) * (
            rng.random(row_count) < label_error_rate
        )
        self.labels = (labels + errors) % class_count
        self.statistics_rho = np.full(row_count, statistics_rho)
        self.training_rho = np.full(row_count, training_rho)
        self.ages = np.zeros(row_count, int)
        self.is_assigned = np.zeros(row_count, bool)
        self.active_rows = np.zeros(0, int)
        self.round_queries: list[LearnerQuery] = []
        self.query_count = 0
        self._candidate_count = candidate_count
        self._pool_sizes = [0]
        self._rounds_since_training = 1
        self._encoded_projection = self._encoded = np.zeros(0)

    def get_classifier(self) -> Classifier:
        return self.learner.export_classifier(self.state)

    def add_labels(self, rows: np.ndarray) -> None:
        self.is_assigned[rows] = True
        self.active_rows = np.concatenate([self.active_rows, rows])

    def run_round(self, pool_size: int, pick_count: int, is_training_round: bool = True) -> None:
        """Train, then label the best `pick_count` of the first `pool_size` rows."""
        context = RoundContext(
            round_index=len(self._pool_sizes) - 1,
            query_index=0,
            is_training_round=is_training_round,
            rounds_since_training=self._rounds_since_training,
            assigned_estimate=np.count_nonzero(self.is_assigned),
        )
        self._pool_sizes.append(pool_size)
        self._rounds_since_training = 1 if is_training_round else self._rounds_since_training + 1
        self.round_queries = []
        while query := self.learner.plan_query(self.state, context):
            total = (
                self._sum_labels(query) if isinstance(query, LabelQuery) else self._sum_pool(query)
            )
            total = total + self.rng.normal(0, self.settings.noise_std, len(total))
            self.state = self.state | self.learner.apply_sum(self.state, context, query, total)
            self.round_queries.append(query)
            context = context._replace(query_index=len(self.round_queries))
        self.query_count += len(self.round_queries)
        has_trained = any(isinstance(query, LabelQuery) for query in self.round_queries)
        assert has_trained == is_training_round
        if pick_count:
            self._select_rows(context, pool_size, pick_count)

    def _sum_pool(self, query: CountQuery | PoolQuery) -> np.ndarray:
        rows = np.arange(self._pool_sizes[query.first_round_index], self._pool_sizes[-1])
        rows = rows[self.statistics_rho[rows] >= query.rho]
        self.statistics_rho[rows] -= query.rho
        if isinstance(query, CountQuery):
            return np.array([len(rows) * np.sqrt(2 * query.rho)])
        sample = self.features[rows[self.rng.random(len(rows)) < query.sample_rate]]
        total, rho = sum_blocks(self.learner.compute_pool_vectors(self.state, query, sample))
        assert len(total) == query.length
        assert np.all(rho <= query.rho * 1.001)
        return total

    def _sum_labels(self, query: LabelQuery) -> np.ndarray:
        rows = self.active_rows
        batch = LabelBatch(
            self.features[rows], self.labels[rows], self.ages[rows], self.training_rho[rows]
        )
        total, rho = sum_blocks(self.learner.compute_label_vectors(self.state, query, batch))
        assert len(total) == query.length
        assert np.all(rho <= batch.remaining_rho)
        assert np.all(rho[batch.ages == 0] > 0)
        self.training_rho[rows] -= rho
        self.ages[rows] += 1
        self.active_rows = rows[self.ages[rows] < query.max_age]
        return total

    def _select_rows(self, context: RoundContext, pool_size: int, pick_count: int) -> None:
        scorer = self.strategy.create_scorer(self.state, context)
        if scorer.encoder.embedding.projection is not self._encoded_projection:
            self._encoded_projection = scorer.encoder.embedding.projection
            self._encoded = encode_features(scorer.encoder, self.features)
        candidates = slice(max(0, pool_size - self._candidate_count), pool_size)
        scores = score_encoded(scorer, self._encoded[candidates])
        assert np.isfinite(scores).all()
        scores += scorer.jitter * self.rng.random(len(scores), np.float32)
        rows = np.flatnonzero(~self.is_assigned[candidates])
        if len(rows) > pick_count:
            rows = rows[np.argpartition(-scores[rows], pick_count)[:pick_count]]
        self.add_labels(candidates.start + rows)
