"""Corrects the default learner's logits by noisy gradient steps over all retained labels.

A label pays in proportion to its squared residual, from whatever the running means have left it.
"""

import math

import msgspec
import numpy as np

from fedlabel.core.contribution import OuterProduct
from fedlabel.learning.model.classifier import Classifier, compute_logits, compute_softmax
from fedlabel.learning.model.region_map import clip_rows

STEP_COUNT = 12
BASE_GAIN = 0.7
"""Of the default learner's logits, which are too confident far from its components."""
STEP_SIZE = 7.0
_SATURATED_RESIDUAL = 0.3
_ERROR_RATE = 0.01
_MASS_GAIN = 0.3
_MASS_SMOOTHING = 0.3
_NOISE_WEIGHT = 2.0


class Correction(msgspec.Struct, frozen=True):
    weights: np.ndarray
    """`[column_count, defect_class_count]`."""
    masses: np.ndarray
    """Each class's smoothed sum of absolute residuals, in noise standard deviations."""


def create_correction(column_count: int, class_count: int) -> Correction:
    return Correction(np.zeros((column_count, class_count - 1)), np.zeros(class_count - 1))


def compute_step_share(spent_share: float) -> float:
    """Return `LabelQuery.max_share` of a refit that spends up to `spent_share`."""
    return float(1 - (1 - spent_share) ** (1 / STEP_COUNT))


def compute_class_logits(classifier: Classifier, raw: np.ndarray) -> np.ndarray:
    """Return the log odds of each defect class against the normal class."""
    logits, classes = compute_logits(classifier, raw), classifier.component_classes
    columns = [logits[:, classes == label] for label in range(1, classifier.class_count)]
    return np.column_stack([np.logaddexp.reduce(part, axis=1) for part in columns])


def correct_logits(correction: Correction, logits: np.ndarray, columns: np.ndarray) -> np.ndarray:
    return np.asarray(BASE_GAIN * logits + columns @ correction.weights)


def compute_gradient_vectors(
    logits: np.ndarray, columns: np.ndarray, labels: np.ndarray, max_rho: np.ndarray
) -> list[OuterProduct]:
    """`logits` are corrected. A label that the model finds likelier wrong has a small residual."""
    probabilities = compute_softmax(logits)
    is_own = labels[:, None] == np.arange(probabilities.shape[1])
    truths = probabilities * np.where(is_own, 1 - _ERROR_RATE, _ERROR_RATE / logits.shape[1])
    residuals = (truths / truths.sum(axis=1, keepdims=True) - probabilities)[:, 1:]
    amplitudes = np.sqrt(2 * max_rho) / math.hypot(1, _MASS_GAIN)
    residuals = amplitudes[:, None] * clip_rows(residuals / _SATURATED_RESIDUAL, 1)
    masses = np.full((len(labels), 1), _MASS_GAIN)
    return [OuterProduct(columns, residuals), OuterProduct(masses, abs(residuals))]


def apply_gradient_sum(correction: Correction, total: np.ndarray) -> Correction:
    """`total` is in noise standard deviations. A class with few residuals takes a short step."""
    rows = total.reshape(-1, len(correction.masses))
    gradients, measured = rows[:-1], rows[-1] / _MASS_GAIN
    masses = correction.masses + _MASS_SMOOTHING * (measured - correction.masses)
    # The smoothed masses lag behind those of a large import, which must not lengthen the step.
    positive = np.maximum(np.maximum(masses, measured - 2 / _MASS_GAIN), 0)
    gains = STEP_SIZE * positive / (positive**2 + _NOISE_WEIGHT * len(gradients))
    return Correction(correction.weights + gains * gradients, masses)
