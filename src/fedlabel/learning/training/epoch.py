"""An epoch: a few private gradient steps over all active labels at once.

The noise of a sum does not depend on its number of labels, so n labels in one sum give n times the
information that they give in n sums. Labels therefore keep their budget until an epoch. Each
component's step size is a Kalman gain, computed from the noisy mass of its labels, so a component
without new labels takes almost none of the noise.

journal/private-training.md has the measurements behind the constants.
"""

import math

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core.contribution import OuterProduct
from fedlabel.learning.interface import LabelBatch
from fedlabel.learning.model.classifier import compute_softmax
from fedlabel.learning.model.embedding import Embedding, embed_features
from fedlabel.learning.training.components import (
    Components,
    compute_confidences,
    compute_prior_biases,
    compute_weight_scales,
    get_prior_information,
    grow_components,
)
from fedlabel.learning.training.preconditioner import (
    Preconditioner,
    apply_preconditioner,
    update_preconditioner,
)

STEP_COUNT_RANGE = (3, 16)
NEW_LABEL_SHARES = (0.5, 0.7)
POOLED_LABEL_COUNT = 300
LEARNING_RATE = 36.0
MAX_WEIGHT_NORM = 72.0
WIDTH_EXPONENT = 0.33
"""The two values above hold at 64 features, and scale with this power of the feature count."""
MASS_WEIGHT = 0.3
"""Of the entries that sum the residuals. A mass of n equals n labels at their whole budget."""
SATURATION = 0.25
"""A label whose residual is below this spends less, in proportion to the square."""
LABEL_ERROR_PROBABILITY = 0.0003
"""A defect label to which the model gives less than this is more likely wrong than right."""
FORGETTING = 0.3
"""The share of a component's information that an epoch with many labels replaces."""
WEIGHT_DECAY = 0.3
"""Earlier weights shrink by this times the epoch's share of all information."""
INFORMATION_DECAY = 0.04
"""In each epoch, so that months of wrong labels do not slow the learning of a new defect. It
vanishes as confidence grows, so that they do not erase a defect that has stopped occurring."""
SAMPLING_VARIANCE = 0.9
BIAS_DAMPING = 38.0
"""About 10 noise standard deviations of a mass. Smaller masses barely move a bias."""
BIAS_RATE = 1.3
MIN_BIAS_OFFSET = -2.4
"""Relative to the prior bias. It bounds the random walk of a class that has no labels."""
WRONG_LABEL_MASSES = (4.0, 9.0)
"""Attributed to wrong labels, for a class's first component and for the others."""
MASS_PRIOR = 3.2
"""The estimated mass if only that of wrong labels is observed. Noise hides a few real labels."""
SIGNIFICANT_MASS = 8.0
IDLE_EPOCH_RANGE = (6, 20)
"""Over this range of idle epochs, the prior fades and `SIGNIFICANT_MASS` is attributed to noise."""


class Epoch(msgspec.Struct, frozen=True):
    """The running sums of an epoch. The published components change only when it ends."""

    weights: np.ndarray
    biases: np.ndarray
    preconditioner: np.ndarray
    """The `Preconditioner.matrix`. `gradient_sum` has been multiplied by it once."""
    gradient_sum: np.ndarray
    mass_sum: np.ndarray
    new_share: float
    old_share: float
    version: int
    step_count: int
    step_index: int = 0


def start_epoch(
    components: Components, preconditioner: Preconditioner, label_count: float, version: int
) -> Epoch:
    share = -math.expm1(-label_count / POOLED_LABEL_COUNT)
    return Epoch(
        weights=components.weights,
        biases=components.biases,
        preconditioner=preconditioner.matrix,
        gradient_sum=np.zeros_like(components.weights),
        mass_sum=np.zeros(len(components.biases)),
        new_share=float(np.clip(share, *NEW_LABEL_SHARES)),
        old_share=min(share, NEW_LABEL_SHARES[1]),
        version=version,
        step_count=int(np.clip(math.sqrt(label_count) / 3, *STEP_COUNT_RANGE)),
    )


def compute_residuals(logits: np.ndarray, classes: np.ndarray, labels: np.ndarray) -> np.ndarray:
    """Return the log-likelihood's gradient by the logits, rescaled to a norm of at most 1."""
    is_defect = labels[:, None] > 0
    probabilities = compute_softmax(np.clip(logits, -100, 100, dtype=np.float64))[:, 1:]
    own = probabilities * (labels[:, None] == classes)
    own_total = np.where(is_defect, own.sum(axis=1, keepdims=True), 1)
    residuals: np.ndarray = (own - own_total * probabilities) / (
        own_total + LABEL_ERROR_PROBABILITY
    )
    residuals /= np.maximum(np.linalg.norm(residuals, axis=1, keepdims=True), SATURATION)
    return residuals


def compute_gradient_vectors(
    epoch: Epoch, embedding: Embedding, classes: np.ndarray, batch: LabelBatch
) -> list[OuterProduct]:
    """Return each label's gradient, then the positive and the negative part of its residuals."""
    embedded = embed_features(embedding, batch.features)
    residuals = compute_residuals(embedded @ epoch.weights + epoch.biases, classes, batch.labels)
    preconditioned = apply_preconditioner(epoch.preconditioner, embedded.T).T
    squared_norms = np.sum(preconditioned**2, axis=1) + MASS_WEIGHT**2
    shares = np.where(batch.versions == epoch.version, epoch.new_share, epoch.old_share)
    # With this share of the remaining budget, all steps cost the same.
    shares /= epoch.step_count - shares * epoch.step_index
    residuals *= np.sqrt(2 * shares * batch.remaining_rho / squared_norms)[:, None]
    masses = np.maximum(np.hstack([residuals, -residuals]), 0)
    return [
        OuterProduct(preconditioned, residuals),
        OuterProduct(np.full((len(masses), 1), MASS_WEIGHT), masses),
    ]


def _estimate_masses(epoch: Epoch, components: Components) -> np.ndarray:
    """Return about the posterior mean of each component's mass of correct labels."""
    idleness = np.interp(components.idle_epochs, IDLE_EPOCH_RANGE, (0, 1))
    floors = np.choose(components.is_additional, WRONG_LABEL_MASSES) + idleness * SIGNIFICANT_MASS
    excess = epoch.mass_sum * math.sqrt(epoch.step_count) / epoch.step_index - floors
    masses: np.ndarray = excess / 2 + np.hypot(excess / 2, MASS_PRIOR * (1 - idleness))
    return masses


def _compute_gains(
    epoch: Epoch, components: Components, direction_count: int
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return each component's Kalman gain, its new information, and the epoch's share of that."""
    masses = _estimate_masses(epoch, components)
    # Beyond about `direction_count` labels, sampling error exceeds the privacy noise.
    reliable_masses = masses / (1 + SAMPLING_VARIANCE * masses / (direction_count + 1))
    prior, added = get_prior_information(direction_count), masses * reliable_masses
    decay = INFORMATION_DECAY * (1 - compute_confidences(components, direction_count)) ** 2
    retention = 1 - decay - FORGETTING * (added / (added + prior)) ** 2
    information = retention * components.information + added
    return reliable_masses / (information + prior), information, added / (information + prior)


def apply_gradient_sum(
    epoch: Epoch, components: Components, embedding: Embedding, total: np.ndarray
) -> Epoch:
    """Take one step. The gain is applied to all steps so far, since its estimate improves."""
    rows = total.reshape(-1, len(epoch.biases))
    positive, negative = rows[-2:] / MASS_WEIGHT
    prior_biases, bias_derivatives = compute_prior_biases(epoch.weights, embedding)
    gradient = rows[:-2] + (positive - negative) * apply_preconditioner(
        epoch.preconditioner, bias_derivatives
    )
    epoch = replace(
        epoch,
        gradient_sum=(epoch.gradient_sum + gradient / math.sqrt(epoch.step_count)).astype(
            np.float32
        ),
        mass_sum=epoch.mass_sum + positive,
        step_index=epoch.step_index + 1,
    )
    scale = (embedding.direction_count / 64) ** WIDTH_EXPONENT
    gains, _, shares = _compute_gains(epoch, components, embedding.direction_count)
    filtered = apply_preconditioner(epoch.preconditioner, epoch.gradient_sum)
    weights = components.weights * (1 - WEIGHT_DECAY * shares)
    weights += scale * LEARNING_RATE * gains * filtered
    norms = np.linalg.norm(weights * compute_weight_scales(embedding), axis=0)
    weights /= np.maximum(norms / (scale * MAX_WEIGHT_NORM), 1)
    bias_steps = BIAS_RATE * (positive - negative) / (abs(positive) + abs(negative) + BIAS_DAMPING)
    offsets = np.maximum(epoch.biases - prior_biases + bias_steps, MIN_BIAS_OFFSET)
    biases = compute_prior_biases(weights, embedding)[0] + offsets
    return replace(epoch, weights=weights.astype(np.float32), biases=biases.astype(np.float32))


def finish_epoch(
    epoch: Epoch,
    components: Components,
    preconditioner: Preconditioner,
    embedding: Embedding,
    noise_std: float,
) -> tuple[Components, Preconditioner]:
    gains, information, _ = _compute_gains(epoch, components, embedding.direction_count)
    masses = epoch.mass_sum / math.sqrt(epoch.step_count)
    idle_epochs = (components.idle_epochs + 1) * (masses < SIGNIFICANT_MASS)
    trained = Components(components.classes, epoch.weights, epoch.biases, information, idle_epochs)
    weights = gains * masses / (masses**2 + get_prior_information(embedding.direction_count))
    preconditioner = update_preconditioner(
        preconditioner, embedding, epoch.gradient_sum, masses, weights, noise_std
    )
    return grow_components(trained, embedding), preconditioner
