"""The published defect model."""

import msgspec
import numpy as np

from fedlabel.model.encoder import Encoder, encode_features


class Classifier(msgspec.Struct, frozen=True):
    """Softmax regression over encoded features, which are projected onto a hemisphere."""

    encoder: Encoder
    weights: np.ndarray
    """Float32 `[encoder.output_count + 1, class_count]`."""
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


def compute_basis(encoded: np.ndarray) -> np.ndarray:
    """Append a constant column and scale each row to unit norm."""
    basis = np.column_stack([encoded, np.full(len(encoded), 2, np.float32)])
    basis /= np.linalg.norm(basis, axis=1, keepdims=True)
    return basis


def predict_probabilities(classifier: Classifier, raw: np.ndarray) -> np.ndarray:
    """Map raw features to float32 `[row_count, class_count]` probabilities."""
    basis = compute_basis(encode_features(classifier.encoder, raw))
    return compute_softmax(basis @ classifier.weights + classifier.biases)
