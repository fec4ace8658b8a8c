"""The trainable part of the classifier, with the evidence behind each component."""

import math

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.learning.model.classifier import Classifier
from fedlabel.learning.model.embedding import Embedding, embed_features
from fedlabel.learning.training.state import join_columns, select_columns

MAX_COMPONENTS_PER_CLASS = 6
"""It bounds the length of a gradient."""
GROWTH_CONFIDENCE = 0.5
"""A class gets another component once one has this confidence, and all have half of it."""
UNCONFIRMED_PENALTY = 3.0
"""In logits. An additional component may have learned only noise and wrong labels."""
UNTRAINED_LOGIT = -5.3
"""A class starts at a rate of 0.5%."""
PRIOR_NORM_WEIGHT = 1.0
"""An untrained component ranks frames by their distance from the pool's mean."""
BOUNDARY_DISTANCE = 4.6
"""The prior distance of a class boundary from the pool's mean, in standard deviations."""
BOUNDARY_DIMENSIONS = 48
"""Added to the feature count, so that with few features the boundary stays inside the ball."""
PRIOR_INFORMATION_PER_FEATURE = 4.0
PRIOR_INFORMATION_OFFSET = 60.0
"""A class's mean has about a quarter of a label's squared norm, and each column adds noise of 1."""
TRAINED_NORM = 22.0
WIDTH_EXPONENT = 0.33
"""The weights of a known class have this norm at 64 directions, and scale with this power."""
CLUSTER_CONFIDENCE = 0.25
"""A named cluster's centroid is about as good a direction as 12 labels give."""
SEPARATED_NORM = 0.9
"""Of `TRAINED_NORM`. Weights that hold only noise reach about 0.3."""
MERGE_COSINE = 0.35
"""About three standard deviations of the cosine between unrelated directions."""
PUBLISHED_NORM_WEIGHT = 5.0
"""The signal that a component's direction still misses shows in the norm of its frames."""


class Components(msgspec.Struct, frozen=True):
    """One column or element for each component."""

    classes: np.ndarray
    weights: np.ndarray
    biases: np.ndarray
    information: np.ndarray
    """The precision of `weights`: n^2 after one sum in which n labels spend their whole budget."""
    idle_epochs: np.ndarray
    """The number of epochs since the component last received a significant number of labels."""
    epoch_counts: np.ndarray

    @property
    def is_additional(self) -> np.ndarray:
        """Whether each component follows another of its class."""
        return np.asarray(np.tril(self.classes[:, None] == self.classes, -1).any(axis=1))


def create_components(embedding: Embedding, classes: np.ndarray) -> Components:
    """Return an untrained component for each element of `classes`."""
    weights = np.zeros((embedding.output_count, len(classes)), np.float32)
    weights[-1] = PRIOR_NORM_WEIGHT
    return Components(
        classes=classes,
        weights=weights,
        biases=np.full(len(classes), UNTRAINED_LOGIT, np.float32),
        information=np.zeros(len(classes)),
        idle_epochs=np.zeros(len(classes)),
        epoch_counts=np.zeros(len(classes), np.int64),
    )


def get_prior_information(direction_count: int) -> float:
    """Return the information at which signal and privacy noise in the weights are about equal."""
    return PRIOR_INFORMATION_PER_FEATURE * direction_count + PRIOR_INFORMATION_OFFSET


def get_trained_norm(direction_count: int) -> float:
    return float(TRAINED_NORM * (direction_count / 64) ** WIDTH_EXPONENT)


def get_projection_std(direction_count: int) -> float:
    """Return the standard deviation of the encoded pool along any direction."""
    return math.sqrt(0.5 / direction_count)


def compute_confidences(components: Components, direction_count: int) -> np.ndarray:
    """Return, in [0, 1), the estimated share of signal in each component's squared weights."""
    prior = get_prior_information(direction_count)
    return np.asarray(components.information / (components.information + prior))


def compute_separations(components: Components, direction_count: int) -> np.ndarray:
    """Return each squared weight norm as a share of that of a known class."""
    norms = np.linalg.norm(components.weights, axis=0) / get_trained_norm(direction_count)
    return np.asarray(np.minimum(norms / SEPARATED_NORM, 1) ** 2)


def compute_strengths(components: Components, direction_count: int) -> np.ndarray:
    """Return the confidences as far as the weights bear them out.

    Wrong labels and a diffuse class add information, but their gradients cancel.
    """
    confidences = compute_confidences(components, direction_count)
    return np.asarray(np.minimum(confidences, compute_separations(components, direction_count)))


def compute_norm_weights(components: Components, direction_count: int) -> np.ndarray:
    """Return what the published classifier adds to each component's weight of the norm column."""
    doubts = 1 - compute_confidences(components, direction_count)
    return np.asarray(PUBLISHED_NORM_WEIGHT * doubts * ~components.is_additional, np.float32)


def create_classifier(embedding: Embedding, components: Components) -> Classifier:
    """Lower the bias of each additional component until labels have confirmed it."""
    doubts = (1 - compute_strengths(components, embedding.direction_count)) ** 3
    biases = components.biases - components.is_additional * UNCONFIRMED_PENALTY * doubts
    weights = components.weights.copy()
    weights[-1] += compute_norm_weights(components, embedding.direction_count)
    return Classifier(embedding, weights, biases.astype(np.float32), components.classes)


def compute_weight_scales(embedding: Embedding) -> np.ndarray:
    """Return a column with the effect of each weight on a logit, relative to a direction's."""
    scales, size = np.ones((embedding.output_count, 1)), embedding.direction_count
    scales[size : size + embedding.product_count] = math.sqrt(2 / (size + 1))
    return scales


def compute_prior_biases(
    weights: np.ndarray, embedding: Embedding
) -> tuple[np.ndarray, np.ndarray]:
    """Return the biases that put boundaries at `BOUNDARY_DISTANCE`, and their derivatives.

    A rare class has too few labels to learn its bias through the noise, so only the difference
    from this prior is learned.
    """
    squared_cosine = BOUNDARY_DISTANCE**2 / (BOUNDARY_DIMENSIONS + embedding.direction_count)
    scaled = squared_cosine * compute_weight_scales(embedding) ** 2 * weights
    biases = -np.sqrt(np.sum(scaled * weights, axis=0) + UNTRAINED_LOGIT**2)
    return biases, scaled / biases


def grow_components(components: Components, embedding: Embedding) -> Components:
    """Give each well-known class an untrained component, for the labels that the others miss."""
    confidences = compute_confidences(components, embedding.direction_count)
    is_confident, is_started = confidences > GROWTH_CONFIDENCE, confidences > GROWTH_CONFIDENCE / 2
    counts = np.bincount(components.classes)
    is_known = np.bincount(components.classes, is_started) == counts
    is_known &= np.bincount(components.classes, is_confident) > 0
    classes = np.flatnonzero(is_known & (counts > 0) & (counts < MAX_COMPONENTS_PER_CLASS))
    return join_columns(components, create_components(embedding, classes))


def add_direction(
    components: Components, embedding: Embedding, class_index: int, direction: np.ndarray
) -> Components:
    """Add a cluster's evidence to a similar or weak component of its class, or to a new one."""
    size, indices = embedding.direction_count, np.flatnonzero(components.classes == class_index)
    own = select_columns(components, indices)
    cosines = direction @ own.weights[:size] / np.linalg.norm(own.weights, axis=0)
    is_suitable = (cosines > MERGE_COSINE) | (
        compute_confidences(own, size) < CLUSTER_CONFIDENCE / 2
    )
    index = int(indices[np.argmax(cosines + 2 * is_suitable)])
    if not is_suitable.any():
        if len(indices) >= MAX_COMPONENTS_PER_CLASS:
            return components
        index = len(components.classes)
        components = join_columns(components, create_components(embedding, own.classes[:1]))
    weights, information = components.weights.copy(), components.information.copy()
    added = get_prior_information(size) * CLUSTER_CONFIDENCE / (1 - CLUSTER_CONFIDENCE)
    information[index] += added
    target = get_trained_norm(size) * direction / math.sqrt(CLUSTER_CONFIDENCE)
    gain = added / (information[index] + get_prior_information(size))
    weights[:size, index] += gain * (target - weights[:size, index])
    biases = components.biases + compute_prior_biases(weights, embedding)[0]
    biases -= compute_prior_biases(components.weights, embedding)[0]
    return replace(
        components, weights=weights, biases=biases.astype(np.float32), information=information
    )


def transfer_components(components: Components, old: Embedding, new: Embedding) -> Components:
    """Fit the same logits in the embedding `new`, by least squares on synthetic frames."""
    if old.output_count == new.output_count and np.array_equal(old.projection, new.projection):
        return components
    if not components.information.any():
        return create_components(new, components.classes)
    # Unlike `default_rng`, `RandomState` gives every NumPy version the same values.
    rng, wider = np.random.RandomState(0), old if old.direction_count > new.direction_count else new
    size = wider.direction_count
    row_count = 4000 + 8 * size
    whitened = rng.normal(size=(row_count, size)) * rng.lognormal(0.3, 0.4, (row_count, 1))
    inverse = np.linalg.pinv(wider.projection.astype(np.float64))
    compressed = (whitened / math.sqrt(size) - wider.offsets) @ inverse
    if new.outlier_thresholds:
        compressed += rng.normal(0, 3, compressed.shape) * (rng.rand(row_count, size) < 0.2 / size)
    raw = np.sinh(np.clip(compressed, -20, 20)) * wider.scales + wider.centers
    inputs = np.column_stack([embed_features(new, raw), np.ones(row_count)])
    covariance = inputs.T @ inputs + np.eye(new.output_count + 1)
    mapping = np.linalg.solve(covariance, inputs.T @ embed_features(old, raw))
    solution = (mapping @ components.weights).astype(np.float32)
    return replace(components, weights=solution[:-1], biases=components.biases + solution[-1])
