"""An epoch: a few private gradient steps over all active labels at once.

The noise of a sum does not depend on its number of labels, so n labels in one sum give n times the
information that they give in n sums. So each label keeps a part of its budget for later epochs.
Each component's step size is a Kalman gain, computed from the noisy mass of its labels, so a
component without new labels takes almost none of the noise.

journal/private-training.md and journal/batch-learner.md have the measurements behind the constants.
"""

import math

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core.contribution import OuterProduct
from fedlabel.learning.interface import LabelBatch
from fedlabel.learning.model.classifier import compute_softmax
from fedlabel.learning.model.embedding import Embedding, compute_squared_norms, embed_features
from fedlabel.learning.training.components import (
    Components,
    compute_confidences,
    compute_prior_biases,
    compute_separations,
    compute_weight_scales,
    get_prior_information,
    get_trained_norm,
    grow_components,
)
from fedlabel.learning.training.options import Options
from fedlabel.learning.training.preconditioner import (
    Preconditioner,
    apply_preconditioner,
    update_preconditioner,
)

STEP_COUNT_RANGE = (3, 12)
"""Steps grow with the square root of the batch. More steps cost round trips, but no privacy."""
POOLED_LABEL_COUNT = 150
MIN_DOUBT = 0.04
"""Earlier labels spend their remaining budget over this many later ones, divided by the square of
their component's share of noise. An unknown class needs fast feedback, a known one large sums."""
NEW_LABEL_SHARES = (0.5, 0.75)
"""A misclassified label spends this range of its budget in its first epoch, by batch size."""
MIN_PRODUCT_GAIN = 0.3
"""Product columns get their full share of the budget only once a component is known."""
LEARNING_RATE = 1.7
MAX_WEIGHT_NORM = 3.0
"""Both are multiples of `get_trained_norm`."""
MASS_WEIGHT = 0.35
"""Of the entries that sum the residuals. At the default cap, a whole label has a mass of 1."""
SATURATION = 0.3
"""A label whose residual is below this spends less, in proportion to the square."""
FORGETTING = 0.7
"""The share of a component's information that an epoch with many labels replaces."""
INFORMATION_DECAY = 0.08
"""In each epoch, so that months of wrong labels do not slow the learning of a new defect. It
vanishes as the weights grow, so that they do not erase a defect that has stopped occurring."""
SAMPLING_VARIANCE = 0.2
"""Of a label's vector. It is low since a label's mass is spread over several epochs."""
BIAS_DAMPING = 20.0
"""About 7 noise standard deviations of a mass. Smaller masses barely move a bias."""
BIAS_RATE = 1.5
"""A bias moves by at most this many logits in a step, which is a little less than Newton's step."""
MIN_BIAS_OFFSETS = (-0.5, -5.0)
"""From the prior bias, at a confidence of 0 and 1. A new component must stay open to new labels."""
WRONG_LABEL_MASSES = (1.3, 3.5)
"""Attributed to noise and wrong labels, for a class's first component and for the others."""
LABEL_ERROR_RATE = 0.027
"""The mass that wrong labels add for each label of a batch: 2% of them, over several epochs."""
MASS_PRIOR = 2.5
"""The estimated mass if only that of wrong labels is observed. Noise hides a few real labels."""
SIGNIFICANT_MASS = 6.0
"""Two noise standard deviations."""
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
    learning_rate: float
    label_count: float
    version: int
    step_count: int
    step_index: int = 0

    @property
    def size(self) -> float:
        """From 0 for an empty batch to 1 for one of several times `POOLED_LABEL_COUNT`."""
        return -math.expm1(-self.label_count / POOLED_LABEL_COUNT)


def start_epoch(
    components: Components,
    preconditioner: Preconditioner,
    options: Options,
    label_count: float,
    version: int,
) -> Epoch:
    return Epoch(
        weights=components.weights,
        biases=components.biases,
        preconditioner=preconditioner.matrix,
        gradient_sum=np.zeros_like(components.weights),
        mass_sum=np.zeros(len(components.biases)),
        learning_rate=LEARNING_RATE * options.learning_rate,
        label_count=label_count,
        version=version,
        step_count=int(np.clip(math.sqrt(label_count) / 3.5, *STEP_COUNT_RANGE)),
    )


def _divide_shares(epoch: Epoch, shares: np.ndarray) -> np.ndarray:
    """Return the share of the remaining budget that spends `shares` in equal steps."""
    return np.asarray(shares / (epoch.step_count - shares * epoch.step_index))


def get_max_step_share(epoch: Epoch) -> float:
    return float(_divide_shares(epoch, np.array(NEW_LABEL_SHARES[1])))


def _compute_column_gains(embedding: Embedding, components: Components) -> np.ndarray:
    size, gains = embedding.direction_count, np.ones_like(components.weights)
    confidences = compute_confidences(components, size)
    gains[size : size + embedding.product_count] = np.maximum(confidences**0.5, MIN_PRODUCT_GAIN)
    return gains


def compute_residuals(logits: np.ndarray, classes: np.ndarray, labels: np.ndarray) -> np.ndarray:
    """Return the log-likelihood's gradient by the logits, rescaled to a norm of at most 1."""
    is_defect = labels[:, None] > 0
    probabilities = compute_softmax(np.clip(logits, -100, 100, dtype=np.float64))[:, 1:]
    own = probabilities * (labels[:, None] == classes)
    own_total = np.where(is_defect, own.sum(axis=1, keepdims=True), 1)
    residuals: np.ndarray = own / own_total - probabilities
    residuals /= np.maximum(np.linalg.norm(residuals, axis=1, keepdims=True), SATURATION)
    return residuals


def compute_gradient_vectors(
    epoch: Epoch, embedding: Embedding, components: Components, batch: LabelBatch
) -> list[OuterProduct]:
    """Return each label's gradient, then the positive and the negative part of its residuals."""
    embedded = embed_features(embedding, batch.features)
    logits = embedded @ epoch.weights + epoch.biases
    residuals = compute_residuals(logits, components.classes, batch.labels)
    indices = abs(residuals).argmax(axis=1)
    # The bias is tied to the weights, which centers each frame on its component's boundary. That
    # removes the part that picks share because they were picked, and its cost.
    embedded += compute_prior_biases(epoch.weights, embedding)[1].T[indices]
    embedded *= _compute_column_gains(embedding, components).T[indices]
    rows = apply_preconditioner(epoch.preconditioner, embedded.T).T
    min_shares = (batch.versions == epoch.version) * NEW_LABEL_SHARES[0]
    doubts = np.maximum(
        (1 - compute_confidences(components, embedding.direction_count)) ** 2,
        MIN_DOUBT,
    )
    shares = -np.expm1(-epoch.label_count * doubts / POOLED_LABEL_COUNT)
    shares = np.clip(shares[indices], min_shares, NEW_LABEL_SHARES[1])
    rho = batch.remaining_rho * _divide_shares(epoch, shares)
    amplitudes = np.sqrt(2 * rho / (1 + MASS_WEIGHT**2))[:, None]
    rows /= np.sqrt(compute_squared_norms(rows) + 1e-6)
    masses = np.maximum(np.hstack([residuals, -residuals]), 0)
    return [
        OuterProduct(rows, amplitudes * residuals),
        OuterProduct(MASS_WEIGHT * amplitudes, masses),
    ]


def _estimate_masses(epoch: Epoch, components: Components) -> np.ndarray:
    """Return about the posterior mean of each component's mass of correct labels."""
    idleness = np.interp(components.idle_epochs, IDLE_EPOCH_RANGE, (0, 1))
    # An empty batch is as unlikely to hold a class as a long series of idle ones.
    idleness = np.maximum(idleness, np.interp(epoch.size, (0.01, 0.1), (1, 0)))
    floors = np.choose(components.is_additional, WRONG_LABEL_MASSES) + idleness * SIGNIFICANT_MASS
    floors += LABEL_ERROR_RATE * min(epoch.label_count, 1000) / max(components.classes.max(), 4)
    excess = epoch.mass_sum * math.sqrt(epoch.step_count) / epoch.step_index - floors
    priors = MASS_PRIOR * (1 - idleness) * math.sqrt(epoch.size)
    return np.asarray(excess / 2 + np.hypot(excess / 2, priors))


def _compute_gains(
    epoch: Epoch, components: Components, direction_count: int
) -> tuple[np.ndarray, np.ndarray]:
    """Return each component's Kalman gain and its new information."""
    masses = _estimate_masses(epoch, components)
    # With very many labels, sampling error exceeds the privacy noise.
    reliable_masses = masses / (1 + SAMPLING_VARIANCE * masses / (direction_count + 1))
    prior, added = get_prior_information(direction_count), masses * reliable_masses
    doubts = 1 - compute_separations(components, direction_count)
    retention = 1 - INFORMATION_DECAY * epoch.size * doubts**2
    retention -= FORGETTING * (added / (added + prior)) ** 2
    information = retention * components.information + added
    return reliable_masses / (information + prior), information


def apply_gradient_sum(
    epoch: Epoch, components: Components, embedding: Embedding, total: np.ndarray
) -> Epoch:
    """Take one step. `total` is in noise standard deviations.

    The gain is applied to all steps so far, since its estimate improves.
    """
    rows = total.reshape(-1, len(epoch.biases))
    positive, negative = rows[-2:] / MASS_WEIGHT
    gradient_sum = epoch.gradient_sum + rows[:-2] / math.sqrt(epoch.step_count)
    epoch = replace(
        epoch,
        gradient_sum=gradient_sum.astype(np.float32),
        mass_sum=epoch.mass_sum + positive,
        step_index=epoch.step_index + 1,
    )
    scale = get_trained_norm(embedding.direction_count)
    gains, information = _compute_gains(epoch, components, embedding.direction_count)
    filtered = apply_preconditioner(epoch.preconditioner, epoch.gradient_sum)
    filtered *= _compute_column_gains(embedding, components)
    weights = components.weights + scale * epoch.learning_rate * gains * filtered
    norms = np.linalg.norm(weights * compute_weight_scales(embedding), axis=0)
    weights /= np.maximum(norms / (scale * MAX_WEIGHT_NORM), 1)
    damping = BIAS_DAMPING / math.sqrt(epoch.size)
    bias_steps = BIAS_RATE * (positive - negative) / (abs(positive) + abs(negative) + damping)
    offsets = epoch.biases - compute_prior_biases(epoch.weights, embedding)[0] + bias_steps
    confidences = information / (information + get_prior_information(embedding.direction_count))
    offsets = np.maximum(offsets, np.interp(confidences, (0, 1), MIN_BIAS_OFFSETS))
    biases = compute_prior_biases(weights, embedding)[0] + offsets
    return replace(epoch, weights=weights.astype(np.float32), biases=biases.astype(np.float32))


def finish_epoch(
    epoch: Epoch,
    components: Components,
    preconditioner: Preconditioner,
    embedding: Embedding,
) -> tuple[Components, Preconditioner]:
    gains, information = _compute_gains(epoch, components, embedding.direction_count)
    masses = epoch.mass_sum / math.sqrt(epoch.step_count)
    trained = replace(
        components,
        weights=epoch.weights,
        biases=epoch.biases,
        information=information,
        idle_epochs=(components.idle_epochs + epoch.size) * (masses < SIGNIFICANT_MASS),
        epoch_counts=components.epoch_counts + 1,
    )
    weights = gains * masses / (masses**2 + get_prior_information(embedding.direction_count))
    preconditioner = update_preconditioner(
        preconditioner, embedding, epoch.gradient_sum, masses, weights
    )
    return grow_components(trained, embedding), preconditioner
