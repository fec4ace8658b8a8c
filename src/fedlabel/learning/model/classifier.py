"""The published defect model."""

import msgspec
import numpy as np

from fedlabel.learning.model.embedding import Embedding, embed_features


class Classifier(msgspec.Struct, frozen=True):
    """A softmax over linear components. A class's probability is the sum over its components.

    A class with several components can occupy several separate regions.
    """

    embedding: Embedding
    weights: np.ndarray
    """Float32 `[embedding.output_count, component_count]`."""
    biases: np.ndarray
    component_classes: np.ndarray
    """The class index of each component. The normal class has none: its logit is zero."""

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


def predict_probabilities(classifier: Classifier, raw: np.ndarray) -> np.ndarray:
    """Map raw features to float32 `[row_count, class_count]` probabilities."""
    logits = embed_features(classifier.embedding, raw) @ classifier.weights + classifier.biases
    probabilities: np.ndarray = compute_softmax(logits) @ classifier.create_class_indicators()
    np.minimum(probabilities, 1, out=probabilities)
    return probabilities
