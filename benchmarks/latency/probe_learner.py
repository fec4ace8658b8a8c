"""A learner plug-in that adds sums of exactly 600 values to the default learner's rounds."""

import numpy as np

from fedlabel.core.contribution import OuterProduct
from fedlabel.core.mechanisms.sums import LabelQuery
from fedlabel.learning.learner import DefaultLearner

PROBE_QUERY = LabelQuery("probe", rho=1e-4, length=600)
QUERIES_PER_ROUND = 30


class ProbeLearner(DefaultLearner):
    def plan_queries(self, state, context):
        is_allowed = context.is_training_round and context.query_index < QUERIES_PER_ROUND
        return super().plan_queries(state, context) or [PROBE_QUERY] * is_allowed

    def compute_label_vectors(self, state, query, batch):
        if query != PROBE_QUERY:
            return super().compute_label_vectors(state, query, batch)
        return [OuterProduct(np.eye(10)[batch.labels], 1e-3 * np.tanh(batch.features[:, :60]))]

    def apply_sum(self, state, context, query, total):
        if query != PROBE_QUERY:
            return super().apply_sum(state, context, query, total)
        assert 0.8 < total.std() < 1.6, "the masks did not cancel, or the sum has no noise"
        return {"probe_total": total}
