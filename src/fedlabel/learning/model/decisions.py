"""Turns class probabilities into alarms, by a threshold on the probability of any defect.

Labels are picked, not sampled, so a model's probabilities are not calibrated, and the likeliest
class of most defects is "normal". See journal/alarm-threshold.md for the rules that were compared.
"""

import math

import numpy as np
import scipy

from fedlabel.learning.model.evidence import MIN_CLASS_LABEL_COUNT, MIN_RECALL

FALLBACK_THRESHOLD = 0.2
"""Applies without labels, and is the median of the prior in `estimate_threshold`."""
MAX_DEFECT_SHARE = 0.25
"""A larger share of defects is not taken for that of production."""
_BREAK_EVEN_SHARE = 0.35
"""An alarm raises F1 if it is right with a probability above half of the best F1."""
_TYPICAL_ERROR_RATE = 0.03
_PRIOR_DEVIATIONS = np.array([0.5, 1.0, 1.0])
"""Of the threshold's log odds, the logarithm of the slope, and the error rate's log odds."""
_PRIOR_DEGREES_OF_FREEDOM = 4
"""Student's t ignores a few odd labels, but yields to many that contradict it."""
_MAX_UNSUPPORTED_THRESHOLD = 0.5
"""A higher default needs the support of the labels of every class."""
_RECALL_CONFIDENCE = 0.8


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


def predict_classes(probabilities: np.ndarray, threshold: float) -> np.ndarray:
    """Return the likeliest defect of each row that reaches `threshold`, and else 0 for normal."""
    is_alarm = compute_defect_probabilities(probabilities) >= threshold
    return np.where(is_alarm, 1 + probabilities[:, 1:].argmax(axis=1), 0)


def _round_threshold(threshold: float) -> float:
    """Return a slightly lower value, with three significant digits in its distance from 0 or 1."""
    distance = min(max(threshold, 1e-290), max(1 - threshold, 1e-12))
    scale: int = 10 ** (2 - math.floor(math.log10(distance)))
    return max(0, math.floor(threshold * scale - 0.05)) / scale


def estimate_threshold(probabilities: np.ndarray, labels: np.ndarray) -> float:
    """Return the threshold with about the best F1 in the pool from which `labels` were picked.

    Picking by score changes how many labels each score has, but not their share of defects. So a
    logistic curve with a rate of label errors is fitted to that share.
    """
    scores, is_defect = compute_defect_log_odds(probabilities), labels > 0
    expit, logit = scipy.special.expit, scipy.special.logit
    prior = np.array([logit(FALLBACK_THRESHOLD), 0, logit(2 * _TYPICAL_ERROR_RATE)])

    def compute_loss(parameters: np.ndarray) -> float:
        center, slope, error_rate = parameters[0], np.exp(parameters[1]), expit(parameters[2]) / 2
        shares = expit(slope * (scores - center) + logit(_BREAK_EVEN_SHARE))
        likelihoods = error_rate + (1 - 2 * error_rate) * np.where(is_defect, shares, 1 - shares)
        squares = ((parameters - prior) / _PRIOR_DEVIATIONS) ** 2 / _PRIOR_DEGREES_OF_FREEDOM
        penalty = (_PRIOR_DEGREES_OF_FREEDOM + 1) / 2 * np.log1p(squares).sum()
        return float(penalty - np.log(likelihoods).sum())

    if not len(labels):
        return FALLBACK_THRESHOLD
    centers = prior[0], *np.quantile(scores, np.linspace(0, 1, 21))
    start = min((np.append(center, prior[1:]) for center in centers), key=compute_loss)
    result = scipy.optimize.minimize(compute_loss, start, bounds=[(-80, 30), (-5, 5), (-10, 0)])
    return _round_threshold(expit(result.x[0]))


def _find_class_limit(probabilities: np.ndarray, labels: np.ndarray, label: int) -> float:
    """Return the highest threshold that the labels support for the class `label`."""
    is_own = labels == label
    if is_own.sum() < MIN_CLASS_LABEL_COUNT:
        return 0.0
    is_related = is_own | (1 + probabilities[:, 1:].argmax(axis=1) == label)
    scores = compute_defect_probabilities(probabilities[is_own])
    return min(
        estimate_threshold(probabilities[is_related], labels[is_related]),
        _round_threshold(np.quantile(scores, 1 - MIN_RECALL, method="lower")),
    )


def _find_label_threshold(probabilities: np.ndarray, labels: np.ndarray) -> float:
    """Return the threshold with the best F1 on `labels`, or 1 if its alarms are mostly false."""
    scores = compute_defect_log_odds(probabilities)
    order = np.argsort(-scores)
    scores, hit_counts = scores[order], np.cumsum(labels[order] > 0)
    alarm_counts = np.searchsorted(-scores, -scores, "right")
    hit_counts = hit_counts[alarm_counts - 1]
    best = int(np.argmax(hit_counts / (alarm_counts + hit_counts[-1])))
    is_precise = hit_counts[best] >= _BREAK_EVEN_SHARE * alarm_counts[best]
    if not is_precise or alarm_counts[best] == len(scores):
        return 1.0
    return _round_threshold(scipy.special.expit((scores[best] + scores[alarm_counts[best]]) / 2))


def estimate_default_threshold(probabilities: np.ndarray, labels: np.ndarray) -> float:
    """Return `estimate_threshold`, lowered where that would lose most defects of a class.

    False alarms for one class, as from a new camera, would raise it above another class's scores.
    And a few labels cannot outweigh its prior if a weak model gives every frame a low probability.
    """
    threshold = estimate_threshold(probabilities, labels)
    for label in range(1, probabilities.shape[1]):
        if threshold > _MAX_UNSUPPORTED_THRESHOLD:
            limit = _find_class_limit(probabilities, labels, label)
            threshold = min(threshold, max(limit, _MAX_UNSUPPORTED_THRESHOLD))
    is_found = compute_defect_probabilities(probabilities[labels > 0]) >= threshold
    if is_found.sum() < MIN_RECALL * len(is_found):
        return min(threshold, _find_label_threshold(probabilities, labels))
    return threshold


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
    return _round_threshold(np.sort(defect_scores)[int(index * clip_length)])
