"""Measures how often each band of novelty holds a defect that the model did not predict."""

import math

import msgspec
import numpy as np

from fedlabel.core.contribution import OuterProduct
from fedlabel.learning.model.encoder import NOVELTY_OFFSET, NOVELTY_SCALE, Encoder, encode_features
from fedlabel.learning.training.components import Components
from fedlabel.learning.training.interface import LabelBatch

BAND_EDGES = -np.log([1, 0.03, 0.01, 0.003, 0.001, 1e-12])
"""The novelty above which these fractions of the pool lie."""
BAND_COUNT = len(BAND_EDGES) - 1
MAX_UNPREDICTED_LOGIT = -2.0
DEFECT_SHARE = 0.025
NORMAL_SHARE = 0.1
"""The shares of the training budget that a label pays, once, if the model did not predict it."""
DECAY = 0.8
PRIOR_DEFECT_COUNTS = (1.5, 4, 4, 4, 4)
PRIOR_LABEL_COUNT = 20


class Yields(msgspec.Struct, frozen=True):
    counts: np.ndarray = msgspec.field(default_factory=lambda: np.zeros((2, BAND_COUNT)))
    """Decaying noisy counts of the normal and of the defect labels in each band."""


def _get_count_weights(training_rho: float) -> np.ndarray:
    return math.sqrt(2 * training_rho) * np.sqrt([NORMAL_SHARE, DEFECT_SHARE])


def compute_yield_vectors(
    encoder: Encoder, components: Components, batch: LabelBatch, max_age: int, training_rho: float
) -> list[OuterProduct]:
    """Count the labels up to `max_age` whose frames the model considered normal."""
    encoded = encode_features(encoder, batch.features)
    logits = encoded[:, :-1] @ components.weights + components.biases
    is_counted = (batch.ages <= max_age) & (logits.max(axis=1) < MAX_UNPREDICTED_LOGIT)
    outcomes = np.diag(_get_count_weights(training_rho))[np.sign(batch.labels)]
    bands = np.searchsorted(BAND_EDGES[1:-1], NOVELTY_SCALE * encoded[:, -1] + NOVELTY_OFFSET)
    return [OuterProduct(outcomes * is_counted[:, None], np.eye(BAND_COUNT)[bands])]


def apply_yield_sum(yields: Yields, training_rho: float, total: np.ndarray) -> Yields:
    counts = total.reshape(2, BAND_COUNT) / _get_count_weights(training_rho)[:, None]
    return Yields(DECAY * yields.counts + counts)


def estimate_yields(yields: Yields) -> np.ndarray:
    """Return an optimistic estimate of each band's defect rate, so that untried bands get tried."""
    normals, defects = np.maximum(yields.counts, 0)
    rates: np.ndarray = (defects + PRIOR_DEFECT_COUNTS) / (defects + normals + PRIOR_LABEL_COUNT)
    return rates
