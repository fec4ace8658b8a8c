"""The published defect model."""

import msgspec
import numpy as np

from fedlabel.model.encoder import Encoder, encode_features


class Classifier(msgspec.Struct, frozen=True):
    """Softmax regression over encoded features."""

    encoder: Encoder
    weights: np.ndarray
    """Float32 `[encoder.output_count, class_count]`."""
    biases: np.ndarray

    @property
    def feature_count(self) -> int:
        return self.encoder.feature_count

    @property
    def class_count(self) -> int:
        return len(self.biases)


def compute_softmax(logits: np.ndarray) -> np.ndarray:
    exponentials: np.ndarray = np.exp(logits - logits.max(axis=1, keepdims=True))
    exponentials /= exponentials.sum(axis=1, keepdims=True)
    return exponentials


def predict_probabilities(classifier: Classifier, raw: np.ndarray) -> np.ndarray:
    """Map raw features to float32 `[row_count, class_count]` probabilities."""
    basis = encode_features(classifier.encoder, raw)
    return compute_softmax(basis @ classifier.weights + classifier.biases)
