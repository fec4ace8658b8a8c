"""Small labeled pools for the learner's tests."""

import numpy as np

from fedlabel.learning.model.classifier import predict_probabilities
from fedlabel.learning.model.metrics import compute_class_average_precision
from tests.support.learner_run import LearnerRun


def draw_defects(
    row_count: int,
    feature_count: int = 24,
    class_count: int = 3,
    defect_rate: float = 0.01,
    is_symmetric: bool = False,
    severity: float = 6.5,
) -> tuple[np.ndarray, np.ndarray]:
    """Return unscaled features and labels. `defect_rate` is the share of each defect class."""
    rng = np.random.default_rng(0)
    rates = np.full(class_count - 1, defect_rate)
    labels = rng.choice(class_count, row_count, p=[1 - rates.sum(), *rates])
    shifts = rng.normal(size=(class_count, feature_count))
    shifts *= severity / np.linalg.norm(shifts, axis=1, keepdims=True)
    signs = rng.choice([-1, 1] if is_symmetric else [1], row_count) * (labels > 0)
    features = rng.normal(size=(row_count, feature_count)) + signs[:, None] * shifts[labels]
    features = (features + rng.normal(0, 100, feature_count)) * np.logspace(-4, 4, feature_count)
    return features.astype(np.float32), labels


def measure_precisions(run: LearnerRun, labels: np.ndarray) -> np.ndarray:
    """Return each defect class's average precision over the whole pool."""
    probabilities = predict_probabilities(run.get_classifier(), run.features)
    return compute_class_average_precision(labels, probabilities)[1:]
