"""The public upper bound on a round's scores, which the threshold search uses to place its bins."""

import math

import numpy as np

from fedlabel.learning.model.scorer import Scorer


def compute_score_bound(scorer: Scorer) -> float:
    """Return an upper bound on the scores with jitter, or infinity if none is known."""
    bound = math.inf
    if scorer.margin_weight >= 0 and (scorer.head_weights <= 0).all():
        # A head is at least its largest constant output, and a negative weight reverses the bound.
        constants = np.where(scorer.weights.any(axis=0), -np.inf, scorer.biases)
        minima = np.maximum.reduceat(constants, np.cumsum(scorer.head_sizes) - scorer.head_sizes)
        is_used = scorer.head_weights < 0
        bound = float(scorer.head_weights[is_used] @ minima[is_used])
    return float(min(bound, scorer.max_score) + max(0.0, scorer.jitter))
