"""The models of baselines without privacy: logistic regression, with or without RBF features."""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
import scipy

_FIT_COUNT = 3
_MAX_ITERATION_COUNT = 300
_CHUNK_ROW_COUNT = 4096
_MAX_NORMAL_COUNT = 500_000


class Candidate(NamedTuple):
    inverse_regularization: float
    kernel_gamma: float = 0.0
    """The RBF coefficient times the feature count. With 0, the model is linear."""
    landmark_count: int = 256
    is_whitened: bool = False


def split_rows(matrix: np.ndarray) -> list[np.ndarray]:
    return np.array_split(matrix, len(matrix) // _CHUNK_ROW_COUNT + 1)


def compute_whitening(features: np.ndarray) -> np.ndarray:
    """Return the matrix that gives standardized `features` unit variance in every direction."""
    precise = features.astype(np.float64)
    values, vectors = np.linalg.eigh(precise.T @ precise / len(features))
    return np.asarray(vectors / np.sqrt(values + 1e-6), np.float32)


def sample_normal_rows(labels: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return the rows of every defect and of a bounded sample of the others, and their weights."""
    weights = np.where(labels, 1, max(1, np.count_nonzero(labels == 0) / _MAX_NORMAL_COUNT))
    rows = np.flatnonzero(np.random.default_rng(0).random(len(labels)) * weights < 1)
    return rows, weights[rows]


def _fit_regression(
    columns: np.ndarray, targets: np.ndarray, row_weights: np.ndarray, inverse_regularization: float
) -> tuple[np.ndarray, np.ndarray]:
    """Return the weights and biases of a multinomial regression on class indices `targets`."""
    class_weights, rows = np.bincount(targets, row_weights), np.arange(len(targets))
    initial = np.zeros((len(class_weights), columns.shape[1] + 1))
    initial[:, -1] = np.log(class_weights / class_weights.sum())
    row_weights = row_weights.astype(np.float32)

    def compute_loss_and_gradient(vector: np.ndarray) -> tuple[float, np.ndarray]:
        matrix = vector.reshape(initial.shape)
        weights = matrix[:, :-1]
        logits = weights.astype(np.float32) @ columns.T + matrix[:, -1:].astype(np.float32)
        log_probabilities = scipy.special.log_softmax(logits, axis=0)
        loss = -np.sum(row_weights * log_probabilities[targets, rows], dtype=float)
        # The lower limit avoids subnormal floats, which are slow.
        residuals = np.exp(log_probabilities.clip(-40))
        residuals[targets, rows] -= 1
        residuals *= row_weights
        penalty_gradient = weights / inverse_regularization
        gradient = np.column_stack([residuals @ columns + penalty_gradient, residuals.sum(axis=1)])
        return loss + np.sum(weights * penalty_gradient) / 2, gradient.ravel()

    options = {"maxiter": _MAX_ITERATION_COUNT, "gtol": 0.3, "ftol": 1e-7}
    result = scipy.optimize.minimize(
        compute_loss_and_gradient, initial.ravel(), jac=True, method="L-BFGS-B", options=options
    )
    matrix = result.x.reshape(initial.shape).astype(np.float32)
    return matrix[:, :-1], matrix[:, -1]


class ReferenceModel:
    """A model of standardized features. With one class in `labels`, its output is constant.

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
        self.classes, targets = np.unique(labels, return_inverse=True)
        self._gamma = candidate.kernel_gamma / features.shape[1]
        if len(self.classes) < 2:
            return
        self._whitening = whitening if candidate.is_whitened else None
        features, feature_count = self._transform_features(features), features.shape[1]
        if self._gamma:
            self._landmarks = features[_select_landmarks(labels, candidate.landmark_count)]
            values, vectors = np.linalg.eigh(self._compute_kernel(self._landmarks).astype(float))
            # Nyström features have at most unit norm. This scales them to the norm of `features`.
            basis = (vectors * np.sqrt(feature_count / values.clip(1e-4))).astype(np.float32)
            features = np.hstack([features, self._compute_kernel(features) @ basis])
        row_weights = np.ones(len(labels)) if sample_weights is None else sample_weights
        weights, self._biases = _fit_regression(
            features, targets, row_weights, candidate.inverse_regularization
        )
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
        return np.asarray(scipy.special.softmax(logits, axis=0))

    def _transform_features(self, features: np.ndarray) -> np.ndarray:
        return features if self._whitening is None else features @ self._whitening

    def _compute_kernel(self, features: np.ndarray) -> np.ndarray:
        exponents = features @ (2 * self._gamma * self._landmarks.T)
        exponents -= self._gamma * np.vecdot(self._landmarks, self._landmarks)
        exponents -= self._gamma * np.vecdot(features, features)[:, None]
        # The lower limit avoids subnormal floats, which are slow.
        return np.asarray(np.exp(exponents.clip(-40, 0, out=exponents), out=exponents))


def fit_large_set(
    candidate: Candidate,
    features: np.ndarray,
    labels: np.ndarray,
    whitening: np.ndarray | None = None,
    weights: np.ndarray | float = 1,
    defect_sample_size: float = 1000,
    normal_sample_size: int = 10_000,
) -> ReferenceModel:
    """Minimize an importance-sampled estimate of the loss.

    Each fit samples every class, and also the units on which an earlier fit was in error.
    """
    rng, sizes = np.random.default_rng(0), np.where(labels, defect_sample_size, normal_sample_size)

    def fit_sample(rates: np.ndarray) -> ReferenceModel:
        rows = np.flatnonzero(rng.random(len(labels)) < rates)
        sample_weights = (weights / rates)[rows]
        return ReferenceModel(candidate, features[rows], labels[rows], whitening, sample_weights)

    rates = np.minimum(sizes / np.bincount(labels)[labels], 1)
    model = fit_sample(rates)
    for _ in range(_FIT_COUNT - 1):
        probabilities = model.predict_probabilities(features, labels.max() + 1)
        errors = np.sqrt(1 - probabilities[np.arange(len(labels)), labels])
        rates = np.clip(errors * 2 * normal_sample_size / max(errors.sum(), 1), rates, 1)
        model = fit_sample(rates)
    return model


def select_class_maxima(precisions: Iterable[Iterable[float]]) -> list[float]:
    """Return each class's highest average precision among several models."""
    return list(map(float, np.max([list(row) for row in precisions], axis=0)))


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
