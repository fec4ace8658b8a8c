"""The one label query of an ordinary round, and the decision when to run an epoch.

A new label makes a small update to the model in its first round, and is counted. It keeps nearly
all of its budget for the epochs.
"""

import math

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core.contribution import OuterProduct
from fedlabel.learning.model.embedding import Embedding, embed_features
from fedlabel.learning.training.components import Components, get_prior_information
from fedlabel.learning.training.epoch import compute_residuals
from fedlabel.learning.training.interface import LabelBatch, LearnerSettings, RoundContext

GRADIENT_SHARE = 0.01
COUNT_SHARES = (0.1, 0.015)
"""Of the training budget, for a normal and for a defect label."""
LEARNING_RATE = 0.3
"""Small enough that the noise of thousands of rounds leaves a trained component intact."""
EPOCH_GROWTH = 0.2
"""An epoch is due once the new labels are this fraction of all earlier ones."""
FIRST_EPOCH_LABELS = 110
MIN_EPOCH_LABELS = 190
MAX_EPOCH_LABELS = 1000
MAX_WAIT_ROUNDS = 24
"""After this many rounds, `MIN_DETECTED_LABELS` suffice for an epoch."""
MIN_DETECTED_LABELS = 8
MAX_IDLE_ROUNDS = 336
"""After this many rounds an epoch runs anyway, for labels too few to be seen through the noise."""
_SIGNIFICANCE = 4.0


class Intake(msgspec.Struct, frozen=True):
    round_index: int = -1
    """The last round whose new labels were counted."""
    query_count: int = 0
    label_count: float = 0.0
    """The sum of the significant counts of the `query_count` queries since the last epoch."""
    epoch_round_index: int = 0
    epoch_assigned_estimate: float = 0.0
    trained_count: float = 0.0


def _get_count_weights(settings: LearnerSettings) -> np.ndarray:
    return math.sqrt(2 * settings.training_rho) * np.sqrt(COUNT_SHARES)


def compute_intake_vectors(
    embedding: Embedding, components: Components, settings: LearnerSettings, batch: LabelBatch
) -> list[OuterProduct]:
    is_new = batch.ages == 0
    embedded = np.zeros((len(is_new), embedding.output_count), np.float32)
    residuals = np.zeros((len(is_new), len(components.classes)))
    embedded[is_new] = rows = embed_features(embedding, batch.features[is_new])
    logits = rows @ components.weights + components.biases
    norm = math.sqrt(2 * GRADIENT_SHARE * settings.training_rho)
    scales = norm / np.linalg.norm(rows, axis=1, keepdims=True)
    residuals[is_new] = scales * compute_residuals(logits, components.classes, batch.labels[is_new])
    counts = np.diag(_get_count_weights(settings))[np.sign(batch.labels)]
    return [OuterProduct(embedded, residuals), OuterProduct(1.0 * is_new[:, None], counts)]


def apply_intake_sum(
    intake: Intake,
    components: Components,
    settings: LearnerSettings,
    context: RoundContext,
    total: np.ndarray,
) -> tuple[Intake, Components]:
    gradient, counts = total[:-2].reshape(components.weights.shape), total[-2:]
    gains = LEARNING_RATE / (components.information + get_prior_information(settings.feature_count))
    weights = (components.weights + gains * gradient).astype(np.float32)
    counts = counts * (counts > _SIGNIFICANCE * settings.noise_std) / _get_count_weights(settings)
    intake = replace(
        intake,
        round_index=context.round_index,
        query_count=intake.query_count + 1,
        label_count=intake.label_count + counts.sum(),
    )
    return intake, replace(components, weights=weights)


def estimate_new_labels(intake: Intake, context: RoundContext) -> float:
    """Assignments are counted more precisely than labels, but do not include imported labels."""
    return max(intake.label_count, context.assigned_estimate - intake.epoch_assigned_estimate)


def is_epoch_due(intake: Intake, context: RoundContext) -> bool:
    if context.requires_all_labels:
        return True
    round_count = context.round_index - intake.epoch_round_index
    min_count = MIN_EPOCH_LABELS if intake.trained_count else FIRST_EPOCH_LABELS
    required_count = np.clip(EPOCH_GROWTH * intake.trained_count, min_count, MAX_EPOCH_LABELS)
    if round_count >= MAX_WAIT_ROUNDS:
        required_count = MIN_DETECTED_LABELS
    return round_count >= MAX_IDLE_ROUNDS or bool(
        estimate_new_labels(intake, context) >= required_count
    )


def record_epoch(intake: Intake, context: RoundContext) -> Intake:
    return Intake(
        round_index=intake.round_index,
        epoch_round_index=context.round_index,
        epoch_assigned_estimate=float(context.assigned_estimate),
        trained_count=intake.trained_count + estimate_new_labels(intake, context),
    )
