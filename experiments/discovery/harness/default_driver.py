"""Runs the unchanged default learner against an `Alliance`, with one batch a working day."""

from collections.abc import Mapping

import numpy as np

from experiments.discovery.harness.alliance import Alliance, slice_batch
from fedlabel.core.mechanisms.sums import LabelQuery
from fedlabel.learning.interface import LearnerState, PickLimits, RoundContext
from fedlabel.learning.learner import DefaultLearner
from fedlabel.learning.model.classifier import Classifier

PICK_COUNT = 400
CLASS_LIMIT = 25
_BACKGROUND_ROUND_COUNT = 24
"""The rounds between two batches, in which a later encoder fit advances."""


class DefaultDriver:
    def __init__(self, alliance: Alliance, options: Mapping[str, float]) -> None:
        self._alliance = alliance
        self.learner = DefaultLearner(alliance.create_settings()._replace(options=options))
        self.state: LearnerState = {}
        self.version, self._round_index, self._assigned_count = 0, -1, 0.0
        self._batch_count = 0.0

    def fit_encoder(self) -> None:
        self._run_round(PickLimits(), False)

    def draw_picks(self, count: int) -> np.ndarray:
        """Run a round that admits uploads and calibrates, and return its independent picks."""
        alliance = self._alliance
        self._round_index = max(self._round_index, 48 * alliance.day - 1)
        limits = PickLimits(count, CLASS_LIMIT)
        context = self._run_round(limits, False)
        plan = self.learner.plan_picks(self.state, context)
        units, batch = alliance.fetch_tails(self.learner.create_scorer(self.state), plan.tails)
        probabilities = self.learner.compute_pick_probabilities(self.state, batch)
        self._assigned_count += PICK_COUNT
        return units[alliance.rng.random(len(units)) < probabilities]

    def train_model(self, has_batch: bool = True) -> None:
        """Publish a version. Without a batch, it holds only imports."""
        self._batch_count = has_batch * PICK_COUNT
        self._round_index = max(self._round_index, 48 * self._alliance.day - 1)
        self._run_round(PickLimits(), True)
        self.version += 1
        for _ in range(_BACKGROUND_ROUND_COUNT * has_batch):
            self._run_round(PickLimits(), False)

    def export_classifier(self) -> Classifier:
        return self.learner.export_classifier(self.state)

    def _run_round(self, limits: PickLimits, is_training: bool) -> RoundContext:
        alliance = self._alliance
        self._round_index += 1
        self.state = self.state | self.learner.update_state(self.state)
        query_index = 0
        while True:
            remaining_rho = alliance.statistics.remaining_rho[: alliance.day + 1]
            context = RoundContext(
                self._round_index,
                query_index,
                self._round_index / 48,
                48 * alliance.day,
                remaining_rho[alliance.first_scan_day :].min(),
                is_training,
                self.version + 1,
                self._batch_count,
                self._assigned_count,
                limits,
                cohort_rho_left={48 * day: rho for day, rho in enumerate(remaining_rho)},
                day=alliance.day,
            )
            if not (queries := self.learner.plan_queries(self.state, context)):
                return context
            totals = [
                self._open_label_query(query)
                if isinstance(query, LabelQuery)
                else alliance.open_pool_query(self.learner, self.state, query)
                for query in queries
            ]
            for query, total in zip(queries, totals, strict=True):
                self.state = self.state | self.learner.apply_sum(self.state, context, query, total)
            query_index += 1

    def _open_label_query(self, query: LabelQuery) -> np.ndarray:
        labels = self._alliance.labels
        rows = np.flatnonzero(labels.versions >= query.first_retained_version)
        return self._alliance.open_label_sum(
            query.name,
            lambda rows: self.learner.compute_label_vectors(
                self.state, query, slice_batch(labels, rows)
            ),
            rows,
            np.minimum(query.max_share * labels.remaining_rho[rows], query.rho),
        )
