"""The models of the baselines: logistic regression, with or without RBF kernel features."""

import warnings
from typing import NamedTuple

import numpy as np
from scipy.special import softmax
from sklearn.exceptions import ConvergenceWarning
from sklearn.linear_model import LogisticRegression

from benchmarks.quality.dataset import split_rows

_NORMAL_SAMPLE_SIZE = 10_000
_HARD_SAMPLE_SIZE = 20_000
_FIT_COUNT = 3


class Candidate(NamedTuple):
    inverse_regularization: float
    kernel_gamma: float = 0.0
    """The RBF coefficient times the feature count. With 0, the model is linear."""
    landmark_count: int = 256
    is_whitened: bool = False

    def __str__(self) -> str:
        kind = f"kernel gamma={self.kernel_gamma:g}" if self.kernel_gamma else "linear"
        return f"{'whitened ' * self.is_whitened}{kind} C={self.inverse_regularization:g}"


def compute_whitening(features: np.ndarray) -> np.ndarray:
    """Return the matrix that gives standardized `features` unit variance in every direction."""
    values, vectors = np.linalg.eigh(features.T @ features / len(features))
    return vectors / np.sqrt(values + 1e-3)


class ReferenceModel:
    """A fitted model. With fewer than two classes in `labels`, its output is constant.

    A kernel model keeps the linear terms and adds Nyström features. Up to half of its landmarks are
    labeled defects, spread evenly over their classes: random landmarks would miss the rare ones.
    """

    def __init__(
        self,
        candidate: Candidate,
        features: np.ndarray,
        labels: np.ndarray,
        whitening: np.ndarray | None = None,
        sample_weights: np.ndarray | None = None,
    ) -> None:
        self.classes = np.unique(labels)
        self._gamma = candidate.kernel_gamma / features.shape[1]
        if len(self.classes) < 2:
            return
        self._whitening = whitening if candidate.is_whitened else None
        features, feature_count = self._transform_features(features), features.shape[1]
        if self._gamma:
            self._landmarks = features[_select_landmarks(labels, candidate.landmark_count)]
            values, vectors = np.linalg.eigh(self._compute_kernel(self._landmarks).astype(float))
            # Nyström features have at most unit norm. This scales them to the norm of `features`.
            basis = np.float32(vectors * np.sqrt(feature_count / np.maximum(values, 1e-4)))
            features = np.hstack([features, self._compute_kernel(features) @ basis])
        total_weight = len(labels) if sample_weights is None else sample_weights.sum()
        regression = LogisticRegression(
            C=candidate.inverse_regularization, tol=0.3 / total_weight, max_iter=300
        )
        with warnings.catch_warnings(action="ignore", category=ConvergenceWarning):
            warnings.filterwarnings("ignore", "The number of unique classes")
            regression.fit(features, labels, sample_weights)
        # With two classes, scikit-learn omits the first one's row of zeros.
        missing_rows = (len(self.classes) - len(regression.coef_), 0)
        weights = np.pad(regression.coef_, (missing_rows, (0, 0))).astype(np.float32)
        self._biases = np.pad(regression.intercept_, missing_rows).astype(np.float32)
        self._linear_weights = weights[:, :feature_count]
        if self._gamma:
            self._kernel_weights = weights[:, feature_count:] @ basis.T

    def predict_probabilities(self, features: np.ndarray, class_count: int) -> np.ndarray:
        probabilities = np.zeros((class_count, len(features)), np.float32)
        if len(self.classes) > 1:
            probabilities[self.classes] = np.hstack(
                [*map(self._predict_chunk, split_rows(features))]
            )
        return probabilities.T

    def compute_margins(self, chunk: np.ndarray) -> np.ndarray:
        """Return the difference between the two highest probabilities of each row."""
        first = second = np.zeros(len(chunk), np.float32)
        for values in self._predict_chunk(chunk):
            first, second = np.maximum(first, values), np.maximum(second, np.minimum(first, values))
        return first - second

    def _predict_chunk(self, chunk: np.ndarray) -> np.ndarray:
        """Return one row of probabilities for each of `classes`."""
        chunk = self._transform_features(chunk)
        logits = self._linear_weights @ chunk.T + self._biases[:, None]
        if self._gamma:
            logits += self._kernel_weights @ self._compute_kernel(chunk).T
        return softmax(logits, axis=0)

    def _transform_features(self, features: np.ndarray) -> np.ndarray:
        return features if self._whitening is None else features @ self._whitening

    def _compute_kernel(self, features: np.ndarray) -> np.ndarray:
        exponents = features @ (2 * self._gamma * self._landmarks.T)
        exponents -= self._gamma * np.vecdot(self._landmarks, self._landmarks)
        exponents -= self._gamma * np.vecdot(features, features)[:, None]
        # The lower limit avoids subnormal floats, which are slow.
        return np.exp(exponents.clip(-40, 0, out=exponents), out=exponents)


def fit_large_set(
    candidate: Candidate,
    features: np.ndarray,
    labels: np.ndarray,
    whitening: np.ndarray | None = None,
    weights: np.ndarray | float = 1,
    defect_sample_size: float = 1000,
) -> ReferenceModel:
    """Minimize an importance-sampled estimate of the loss.

    Each fit samples every class, and also the units on which an earlier fit was in error.
    """
    rng, sizes = np.random.default_rng(0), np.where(labels, defect_sample_size, _NORMAL_SAMPLE_SIZE)
    rates, model = np.minimum(sizes / np.bincount(labels)[labels], 1), None
    for _ in range(_FIT_COUNT):
        if model:
            probabilities = model.predict_probabilities(features, labels.max() + 1)
            errors = np.sqrt(1 - probabilities[np.arange(len(labels)), labels])
            rates = np.clip(errors * _HARD_SAMPLE_SIZE / max(errors.sum(), 1), rates, 1)
        rows = np.flatnonzero(rng.random(len(labels)) < rates)
        sample_weights = (weights / rates)[rows]
        model = ReferenceModel(candidate, features[rows], labels[rows], whitening, sample_weights)
    return model


def _select_landmarks(labels: np.ndarray, count: int) -> np.ndarray:
    rows = np.random.default_rng(0).permutation(len(labels))
    ranks = np.zeros(len(labels))
    for label in np.unique(labels):
        class_rows = rows[labels[rows] == label]
        ranks[class_rows] = np.arange(len(class_rows))
    rows = np.argsort(ranks, kind="stable")
    normal_rows, defect_rows = rows[labels[rows] == 0], rows[labels[rows] > 0]
    defect_count = max(count // 2, count - len(normal_rows))
    return np.concatenate([defect_rows[:defect_count], normal_rows])[:count]
