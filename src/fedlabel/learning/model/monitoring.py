"""The statistics with which a site judges model versions and new uploads by itself.

See journal/site-quality.md for the alternatives and the thresholds.
"""

from typing import NamedTuple

import numpy as np

from fedlabel.learning.model.evidence import list_measurable_classes
from fedlabel.learning.model.fill_values import replace_fill_values
from fedlabel.learning.model.metrics import compute_class_average_precision

_LANDMARK_COUNT = 256
_RIDGE = 0.1
_MAX_STANDARDIZED = 10.0
_RESAMPLE_COUNT = 100


class LocalModel(NamedTuple):
    """Ridge regression on standardized features and their Gaussian similarity to landmark rows."""

    centers: np.ndarray
    scales: np.ndarray
    landmarks: np.ndarray
    weights: np.ndarray = np.zeros(0)

    def standardize_features(self, features: np.ndarray) -> np.ndarray:
        """Return rows with a typical norm of 1."""
        values = ((features - self.centers) / self.scales).clip(
            -_MAX_STANDARDIZED, _MAX_STANDARDIZED
        )
        return np.asarray(values / np.sqrt(len(self.centers)))

    def expand_features(self, features: np.ndarray) -> np.ndarray:
        rows, landmarks = map(self.standardize_features, (features, self.landmarks))
        squared_distances = (rows**2).sum(1)[:, None] + (landmarks**2).sum(1)
        squared_distances -= 2 * rows @ landmarks.T
        return np.hstack([np.exp(-squared_distances), rows, np.ones((len(rows), 1))])

    def predict_scores(self, features: np.ndarray) -> np.ndarray:
        return np.asarray(self.expand_features(features) @ self.weights)


def fit_local_model(features: np.ndarray, labels: np.ndarray) -> LocalModel:
    """Fit what a site could learn without the alliance. It is not private, and never leaves."""
    features = features.astype(np.float64)
    cleaned = replace_fill_values(features)
    scales = cleaned.std(axis=0)
    landmarks = np.random.default_rng(0).permutation(features)[:_LANDMARK_COUNT]
    model = LocalModel(cleaned.mean(axis=0), np.where(scales > 0, scales, 1), landmarks)
    columns = model.expand_features(features)
    gram = columns.T @ columns + _RIDGE * np.eye(columns.shape[1])
    targets = np.eye(labels.max() + 1)[labels]
    return model._replace(weights=np.linalg.solve(gram, columns.T @ targets))


def compute_class_precisions(labels: np.ndarray, scores: np.ndarray) -> np.ndarray:
    """Return each class's AP. A class without a column in `scores` counts as not learned."""
    scores = np.pad(scores, ((0, 0), (0, max(0, labels.max(initial=0) + 1 - scores.shape[1]))))
    return compute_class_average_precision(labels, scores)


def compute_macro_precision(labels: np.ndarray, scores: np.ndarray) -> float | None:
    """Return the mean AP of the defect classes that have enough `labels`, if any has."""
    classes = list_measurable_classes(labels)
    return float(compute_class_precisions(labels, scores)[classes].mean()) if len(classes) else None


def estimate_difference_error(labels: np.ndarray, first: np.ndarray, second: np.ndarray) -> float:
    """Return the standard error of the difference in mean AP, by a paired, stratified bootstrap."""
    generator, classes = np.random.default_rng(0), list_measurable_classes(labels)
    strata, differences = [np.flatnonzero(labels == label) for label in np.unique(labels)], []
    for _ in range(_RESAMPLE_COUNT):
        rows = np.concatenate([generator.choice(stratum, len(stratum)) for stratum in strata])
        left, right = (compute_class_precisions(labels[rows], s[rows]) for s in (first, second))
        differences.append((left - right)[classes].mean())
    return float(np.std(differences))


def compute_feature_distances(first: np.ndarray, second: np.ndarray) -> np.ndarray:
    """Return the Kolmogorov-Smirnov distance between two samples for each feature."""
    distances = []
    for columns in zip(np.sort(first, axis=0).T, np.sort(second, axis=0).T, strict=True):
        values = np.concatenate(columns)
        shares = [np.searchsorted(column, values, "right") / len(column) for column in columns]
        distances.append(np.abs(shares[0] - shares[1]).max())
    return np.array(distances)
