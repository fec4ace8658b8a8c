"""The published defect model."""

import msgspec
import numpy as np

from fedlabel.learning.model.embedding import Embedding, compute_squared_norms, embed_features

_CHUNK_ROW_COUNT = 2048


class KernelTerm(msgspec.Struct, frozen=True):
    """A linear function of a second embedding, and of its Gaussian similarity to `landmarks`."""

    embedding: Embedding
    landmarks: np.ndarray
    gamma: float
    weights: np.ndarray = np.zeros(0)
    """Float32 `[embedding.output_count + len(landmarks), component_count]`."""

    def compute_columns(self, raw: np.ndarray) -> np.ndarray:
        points, landmarks = embed_features(self.embedding, raw), self.landmarks
        squared_norms = compute_squared_norms(points) + compute_squared_norms(landmarks).T
        return np.hstack([points, np.exp(self.gamma * (2 * points @ landmarks.T - squared_norms))])


class Classifier(msgspec.Struct, frozen=True, omit_defaults=True):
    """A softmax over linear components. A class's probability is the sum over its components.

    A class with several components can occupy several separate regions.
    """

    embedding: Embedding
    weights: np.ndarray
    """Float32 `[embedding.output_count, component_count]`."""
    biases: np.ndarray
    component_classes: np.ndarray
    """The class index of each component. The normal class has none: its logit is zero."""
    kernel_term: KernelTerm | None = None
    """Is added to the logits. Only a site model has one."""
    has_label_signal: bool = False
    """Whether the opened sums show defect labels. Version 1 is otherwise taken for untrained."""

    @property
    def feature_count(self) -> int:
        return self.embedding.feature_count

    @property
    def class_count(self) -> int:
        return int(self.component_classes.max()) + 1

    def create_class_indicators(self) -> np.ndarray:
        """Return the matrix that sums the columns of `compute_softmax` by class."""
        classes = np.append(0, self.component_classes)
        return np.asarray(classes[:, None] == np.arange(self.class_count), np.float32)


def compute_softmax(logits: np.ndarray) -> np.ndarray:
    """Return the probability of the normal class, followed by that of each component."""
    logits = np.pad(logits, ((0, 0), (1, 0)))
    exponentials: np.ndarray = np.exp(logits - logits.max(axis=1, keepdims=True))
    exponentials /= exponentials.sum(axis=1, keepdims=True)
    return exponentials


def compute_logits(classifier: Classifier, raw: np.ndarray) -> np.ndarray:
    """Work in chunks, because an embedding can be much wider than the features."""
    parts = []
    for chunk in np.array_split(raw, 1 + len(raw) // _CHUNK_ROW_COUNT):
        logits = embed_features(classifier.embedding, chunk) @ classifier.weights
        if term := classifier.kernel_term:
            logits += term.compute_columns(chunk) @ term.weights
        parts.append(logits + classifier.biases)
    return np.concatenate(parts)


def predict_probabilities(classifier: Classifier, raw: np.ndarray) -> np.ndarray:
    """Map raw features to float32 `[row_count, class_count]` probabilities."""
    softmax = compute_softmax(compute_logits(classifier, raw))
    probabilities: np.ndarray = softmax @ classifier.create_class_indicators()
    np.minimum(probabilities, 1, out=probabilities)
    return probabilities
