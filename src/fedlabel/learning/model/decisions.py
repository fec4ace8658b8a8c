"""Turns class probabilities into alarms, by a threshold on the probability of any defect.

Labels are picked, not sampled, so a model's probabilities are not calibrated, and the likeliest
class of most defects is "normal".
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import scipy

FALLBACK_THRESHOLD = 0.2
"""Applies without labels, and is the median of the prior in `thresholds.estimate_threshold`."""
_RECALL_CONFIDENCE = 0.8


class Thresholds(NamedTuple):
    common: float
    by_class: tuple[float, ...] = ()
    """One for each defect class, or empty if all have `common`."""

    def expand(self, class_count: int) -> np.ndarray:
        return np.array(self.by_class or [self.common] * (class_count - 1))

    def name_exceptions(self, classes: Sequence[str]) -> dict[str, float]:
        pairs = zip(classes[1:], self.by_class, strict=False)
        return {name: threshold for name, threshold in pairs if threshold != self.common}


def compute_defect_log_odds(probabilities: np.ndarray) -> np.ndarray:
    """Unlike the float32 probability of any defect, its log odds do not saturate."""
    values = probabilities.astype(np.float64) + 1e-300
    return np.asarray(np.log(values[:, 1:].sum(axis=1) / values[:, 0]))


def compute_defect_probabilities(probabilities: np.ndarray) -> np.ndarray:
    return np.asarray(1 / (1 + np.exp(-compute_defect_log_odds(probabilities))))


def compute_class_scores(probabilities: np.ndarray, class_count: int) -> np.ndarray:
    """Return the log odds of any defect in the likeliest defect's column, and else -inf."""
    is_likeliest = probabilities[:, 1:].argmax(axis=1)[:, None] == np.arange(class_count - 1)
    return np.where(is_likeliest, compute_defect_log_odds(probabilities)[:, None], -np.inf)


def convert_to_log_odds(thresholds: np.ndarray) -> np.ndarray:
    clipped = np.clip(thresholds, 1e-304, 1 - 2**-53)
    return np.asarray(np.log(clipped / (1 - clipped)))


def predict_classes(probabilities: np.ndarray, thresholds: float | np.ndarray) -> np.ndarray:
    """Return each row's likeliest defect if it reaches that class's threshold, and else 0."""
    columns = probabilities[:, 1:].argmax(axis=1)
    limits = np.broadcast_to(thresholds, probabilities.shape[1] - 1)[columns]
    return np.where(compute_defect_probabilities(probabilities) >= limits, 1 + columns, 0)


def round_threshold(threshold: float) -> float:
    """Return a slightly lower value, with three significant digits in its distance from 0 or 1."""
    distance = min(max(threshold, 1e-290), max(1 - threshold, 1e-12))
    scale: int = 10 ** (2 - math.floor(math.log10(distance)))
    return max(0, math.floor(threshold * scale - 0.05)) / scale


def is_recall_supported(defect_count: int, recall: float, clip_length: float) -> bool:
    """Return whether the lowest of this many scores probably reaches `recall` on other defects."""
    return 1 - recall ** int(defect_count / clip_length) >= _RECALL_CONFIDENCE


def find_recall_threshold(
    defect_scores: np.ndarray, recall: float, clip_length: float = 1
) -> float:
    """Return the highest threshold that probably finds the share `recall` of other defects.

    The threshold that finds exactly this share of `defect_scores` would miss it half of the time.
    Each `clip_length` scores count as one independent sample.
    """
    count = int(len(defect_scores) / clip_length)
    confidences = scipy.special.bdtrc(np.arange(count), count, 1 - recall)
    index = max(0, int(np.sum(confidences >= _RECALL_CONFIDENCE)) - 1)
    return round_threshold(np.sort(defect_scores)[int(index * clip_length)])
