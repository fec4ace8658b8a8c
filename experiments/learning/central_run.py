"""Drives a learner over one array, with floating-point noise and each unit's budgets.

Every row is a unit. It needs no sites, stores, masks or exact noise.
"""

import numpy as np

from fedlabel.core.contribution import OuterProduct
from fedlabel.core.mechanisms.sums import (
    CountQuery,
    LabelQuery,
    LearnerQuery,
    SampleQuery,
    TailQuery,
    Tails,
)
from fedlabel.learning.interface import (
    LabelBatch,
    LearnerSettings,
    PickLimits,
    RoundContext,
    UnitBatch,
)
from fedlabel.learning.learner import create_learner
from fedlabel.learning.model.classifier import Classifier
from fedlabel.learning.model.encoder import encode_features

TOTAL_RHO = 1.038
_CHUNK_ROWS = 4096


def create_settings(feature_count, class_count, rho=TOTAL_RHO, **fields) -> LearnerSettings:
    """Return the settings of nine sites, two of which may collude."""
    budgets = 0.12 * rho, 0.22 * rho, 0.57 * rho
    return LearnerSettings(feature_count, class_count, *budgets, (9 / 7) ** 0.5)._replace(**fields)


def sum_blocks(blocks: list[OuterProduct]) -> tuple[np.ndarray, np.ndarray]:
    """Return the sum of all rows' vectors, and the rho that each row pays."""
    total = np.concatenate([(left.T @ right).ravel() for left, right in blocks])
    squared_norms = [
        np.einsum("ij,ij->i", left, left) * np.einsum("ij,ij->i", right, right)
        for left, right in blocks
    ]
    return total, np.sum(squared_norms, axis=0) / 2


class CentralRun:
    """It asserts that the learner stays within each unit's budgets, where a site would clip."""

    def __init__(self, features, labels, seed=0, label_error_rate=0.02, **settings) -> None:
        self.rng = rng = np.random.default_rng([seed, 1])
        row_count, class_count = len(labels), int(labels.max()) + 1
        self.state = {}
        self.change_settings(create_settings(features.shape[1], class_count, **settings))
        self.features = features
        is_wrong = rng.random(row_count) < label_error_rate
        self.labels = (labels + rng.integers(1, class_count, row_count) * is_wrong) % class_count
        self.statistics_rho = np.full(row_count, self.settings.statistics_rho)
        self.tail_rho = np.full(row_count, self.settings.tail_rho)
        self.label_rho = np.zeros(row_count)
        self.versions = np.zeros(row_count, np.int32)
        self.is_assigned = np.zeros(row_count, bool)
        self.active_rows = self.open_rows = np.zeros(0, int)
        self.version = 0
        self.first_row = 0
        """Earlier rows have expired."""
        self.round_queries: list[LearnerQuery] = []
        self.expected_count = self.max_tail_count = 0
        self._assigned_estimate = self._open_estimate = 0.0
        self._pool_sizes = [0]
        self._admission_round_index = 0
        self._projection = None

    def change_settings(self, settings: LearnerSettings) -> None:
        self.settings, self.learner = settings, create_learner("default", settings)
        self.state = self.state | self.learner.update_state(self.state)

    def get_classifier(self) -> Classifier:
        return self.learner.export_classifier(self.state)

    def add_labels(self, rows: np.ndarray) -> None:
        self.is_assigned[rows] = True
        self.label_rho[rows] = self.settings.training_rho + self.tail_rho[rows]
        self.open_rows = np.concatenate([self.open_rows, rows])

    def run_round(
        self, pool_size, limits, is_training_round=True, age_days=None, max_query_count=None
    ) -> np.ndarray:
        """Return the picks among the first `pool_size` rows. Abort after `max_query_count`."""
        round_index = len(self._pool_sizes) - 1
        if pool_size > self._pool_sizes[-1]:
            self._admission_round_index = round_index
        self._pool_sizes.append(pool_size)
        if is_training_round:
            self.versions[self.open_rows] = self.version + 1
            self.active_rows = np.concatenate([self.active_rows, self.open_rows])
            self.open_rows = self.open_rows[:0]
        context = RoundContext(
            round_index=round_index,
            query_index=0,
            age_days=round_index / 48 if age_days is None else age_days,
            admission_round_index=self._admission_round_index,
            statistics_rho_left=self.statistics_rho[self.first_row],
            is_training_round=is_training_round,
            version=self.version + 1,
            new_label_estimate=self._open_estimate * is_training_round,
            assigned_estimate=self._assigned_estimate,
            pick_limits=limits if isinstance(limits, PickLimits) else PickLimits(limits),
        )
        self.round_queries = []
        while queries := self.learner.plan_queries(self.state, context):
            for query in queries:
                query.validate()
            totals = [self._sum_query(query) for query in queries]
            if context.query_index == max_query_count:
                return np.zeros(0, int)
            for query, total in zip(queries, totals, strict=True):
                assert len(total) == query.get_length()
                noisy = total + self.rng.normal(0, self.settings.noise_std, len(total))
                self.state = self.state | self.learner.apply_sum(self.state, context, query, noisy)
            self.round_queries += queries
            context = context._replace(
                query_index=context.query_index + 1,
                statistics_rho_left=self.statistics_rho[self.first_row],
            )
        label_queries = [query for query in self.round_queries if isinstance(query, LabelQuery)]
        assert bool(label_queries) == is_training_round
        if is_training_round:
            first_version = label_queries[-1].first_retained_version
            self.active_rows = self.active_rows[self.versions[self.active_rows] >= first_version]
            self.version, self._open_estimate = self.version + 1, 0.0
        return self._pick_rows(context)

    def _sum_query(self, query: LearnerQuery) -> np.ndarray:
        if isinstance(query, LabelQuery):
            rows, budgets = self.active_rows, self.label_rho
            batch = LabelBatch(
                self.features[rows], self.labels[rows], self.versions[rows], budgets[rows]
            )
            total, rho = sum_blocks(self.learner.compute_label_vectors(self.state, query, batch))
        elif isinstance(query, TailQuery):
            (rows, batch), budgets = self._list_tails(query.tails), self.tail_rho
            total, rho = sum_blocks(self.learner.compute_pool_vectors(self.state, query, batch))
        else:
            return self._sum_cohorts(query)
        limits = np.minimum(getattr(query, "max_share", 1) * budgets[rows], query.rho)
        assert np.all(rho <= 1.0001 * limits + 1e-12), query.name
        budgets[rows] = np.maximum(budgets[rows] - rho, 0)
        return total

    def _sum_cohorts(self, query) -> np.ndarray:
        first_row = max(self._pool_sizes[query.first_round_index], self.first_row)
        budgets = self.statistics_rho[first_row : self._pool_sizes[-1]]
        can_pay = budgets >= query.rho
        budgets -= can_pay * query.rho
        rows = first_row + np.flatnonzero(can_pay)
        if isinstance(query, CountQuery):
            return np.array([len(rows) * np.sqrt(2 * query.rho)])
        if isinstance(query, SampleQuery):
            rows = rows[self.rng.random(len(rows)) < query.sample_rate]
            batch = UnitBatch(self.features[rows], *np.zeros((3, len(rows))))
            total, rho = sum_blocks(self.learner.compute_pool_vectors(self.state, query, batch))
            assert np.all(rho <= query.rho * 1.001)
            return total
        self._scan_pool(rows[~self.is_assigned[rows]])
        assert np.all(query.edges == query.edges[0])
        bins = np.searchsorted(query.edges[0], self._scores, "right") - 1
        cells = (self._strata * query.edges.shape[1] + bins)[bins >= 0]
        return np.bincount(cells, minlength=query.edges.size) * np.sqrt(2 * query.rho)

    def _scan_pool(self, rows: np.ndarray) -> None:
        scorer = self.learner.create_scorer(self.state)
        if scorer.encoder.projection is not self._projection:
            self._projection, self._encoded = scorer.encoder.projection, {}
        strata, scores = np.zeros(len(self.labels), int), np.zeros(len(self.labels), np.float32)
        first_row = self.first_row // _CHUNK_ROWS * _CHUNK_ROWS
        for start in range(first_row, self._pool_sizes[-1], _CHUNK_ROWS):
            chunk = slice(start, start + _CHUNK_ROWS)
            if start not in self._encoded:
                self._encoded[start] = encode_features(scorer.encoder, self.features[chunk])
            outputs = self._encoded[start] @ scorer.weights + scorer.biases
            strata[chunk] = outputs.argmax(axis=1)
            scores[chunk] = outputs[np.arange(len(outputs)), strata[chunk]]
        self._rows, self._strata = rows, strata[rows]
        gains, offsets = scorer.score_gains[self._strata], scorer.score_offsets[self._strata]
        self._scores, self._tail_indices = scores[rows] * gains + offsets, None

    def _list_tails(self, tails: Tails) -> tuple[np.ndarray, UnitBatch]:
        """The learner uses the same `tails` until its next histogram."""
        if self._tail_indices is None:
            indices = np.flatnonzero(self._scores >= tails.min_scores[self._strata])
            is_sampled = self.rng.random(len(indices)) < tails.rates[self._strata[indices]]
            self._tail_indices = indices[is_sampled]
            self._tail_features = self.features[self._rows[self._tail_indices]]
        indices = self._tail_indices
        rows, strata, scores = self._rows[indices], self._strata[indices], self._scores[indices]
        self.max_tail_count = max(self.max_tail_count, len(rows))
        return rows, UnitBatch(self._tail_features, strata, scores, self.tail_rho[rows])

    def _pick_rows(self, context: RoundContext) -> np.ndarray:
        plan = context.pick_limits.max_count and self.learner.plan_picks(self.state, context)
        self.expected_count = plan.expected_count if plan else 0
        if not plan:
            return np.zeros(0, int)
        assert plan.expected_count <= context.pick_limits.max_count
        rows, batch = self._list_tails(plan.tails)
        probabilities = self.learner.compute_pick_probabilities(self.state, batch)
        rows = rows[self.rng.random(len(rows)) < probabilities]
        self.add_labels(rows)
        self._assigned_estimate += plan.expected_count
        self._open_estimate += plan.expected_count
        return rows
