"""Fits alarm thresholds to a site's labels. See journal/alarm-threshold.md."""

from typing import NamedTuple

import numpy as np
import scipy

from fedlabel.learning.evaluation.strata import (
    DECISION_TRUNCATION,
    compute_label_weights,
    scale_to_effective_count,
)
from fedlabel.learning.model.decisions import (
    FALLBACK_THRESHOLD,
    Thresholds,
    compute_defect_log_odds,
    compute_defect_probabilities,
    round_threshold,
)
from fedlabel.learning.model.evidence import MIN_CLASS_LABEL_COUNT, MIN_RECALL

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
_BAND_LABEL_COUNT = 30
_MAX_WEAK_DEFECT_COUNT = 30
"""More defect labels outweigh the prior. Those that the fit then misses are mostly wrong."""
_MIN_CLASS_GAIN = 2.0
"""In nats. A class gets its own threshold if that explains its labels so much better."""


class _ShareCurve(NamedTuple):
    """The share of defect labels as a logistic function of the log odds, with wrong labels.

    Its parameters are the threshold's log odds, the logarithm of the slope, and the log odds of
    twice the error rate.
    """

    scores: np.ndarray
    is_defect: np.ndarray
    weights: np.ndarray

    def select_rows(self, mask: np.ndarray) -> "_ShareCurve":
        return _ShareCurve(*(column[mask] for column in self))

    def compute_loss(self, parameters: np.ndarray, prior: np.ndarray) -> float:
        expit, logit = scipy.special.expit, scipy.special.logit
        center, slope, error_rate = parameters[0], np.exp(parameters[1]), expit(parameters[2]) / 2
        shares = expit(slope * (self.scores - center) + logit(_BREAK_EVEN_SHARE))
        shares = np.where(self.is_defect, shares, 1 - shares)
        squares = ((parameters - prior) / _PRIOR_DEVIATIONS) ** 2 / _PRIOR_DEGREES_OF_FREEDOM
        penalty = (_PRIOR_DEGREES_OF_FREEDOM + 1) / 2 * np.log1p(squares).sum()
        return float(penalty - self.weights @ np.log(error_rate + (1 - 2 * error_rate) * shares))

    def fit_parameters(self, prior: np.ndarray) -> np.ndarray:
        if not len(self.scores):
            return prior
        centers = prior[0], *np.quantile(self.scores, np.linspace(0, 1, 21))
        starts = (np.append(center, prior[1:]) for center in centers)
        start = min(starts, key=lambda parameters: self.compute_loss(parameters, prior))
        bounds = [(-80, 30), (-5, 5), (-10, 0)]
        result = scipy.optimize.minimize(self.compute_loss, start, (prior,), bounds=bounds)
        return np.asarray(result.x)


def _create_prior() -> np.ndarray:
    return np.asarray(scipy.special.logit([FALLBACK_THRESHOLD, 0.5, 2 * _TYPICAL_ERROR_RATE]))


def _get_threshold(parameters: np.ndarray) -> float:
    return round_threshold(scipy.special.expit(parameters[0]))


def estimate_threshold(probabilities: np.ndarray, labels: np.ndarray) -> float:
    """Return the threshold with about the best F1, if `labels` were picked only by their scores.

    That changes how many labels each score has, but not their share of defects.
    """
    if not len(labels):
        return FALLBACK_THRESHOLD
    curve = _ShareCurve(compute_defect_log_odds(probabilities), labels > 0, np.ones(len(labels)))
    return _get_threshold(curve.fit_parameters(_create_prior()))


def _weight_labels(scores: np.ndarray, draw_probabilities: np.ndarray) -> np.ndarray:
    weights = np.empty(len(scores))
    for rows in np.array_split(scores.argsort(), max(1, len(scores) // _BAND_LABEL_COUNT)):
        weights[rows] = scale_to_effective_count(
            compute_label_weights(draw_probabilities[rows], DECISION_TRUNCATION)
        )
    return weights


def _find_recall_limit(probabilities: np.ndarray) -> float:
    """Return the highest threshold that the rows of one class's labels support."""
    if len(probabilities) < MIN_CLASS_LABEL_COUNT:
        return _MAX_UNSUPPORTED_THRESHOLD
    scores = compute_defect_probabilities(probabilities)
    limit = round_threshold(np.quantile(scores, 1 - MIN_RECALL, method="lower"))
    return max(limit, _MAX_UNSUPPORTED_THRESHOLD)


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
    return round_threshold(scipy.special.expit((scores[best] + scores[alarm_counts[best]]) / 2))


def estimate_thresholds(
    probabilities: np.ndarray, labels: np.ndarray, draw_probabilities: np.ndarray
) -> Thresholds:
    """Return thresholds with about the best F1 in the pool from which `labels` were drawn.

    False alarms for one class, as from a new camera, raise only that class's threshold. And a few
    labels could not outweigh the prior if a weak model gives every frame a low probability.
    """
    if not len(labels):
        return Thresholds(FALLBACK_THRESHOLD)
    scores, defects = compute_defect_log_odds(probabilities), 1 + probabilities[:, 1:].argmax(1)
    curve = _ShareCurve(scores, labels > 0, _weight_labels(scores, draw_probabilities))
    parameters, classes = curve.fit_parameters(_create_prior()), range(1, probabilities.shape[1])
    limits = [_find_recall_limit(probabilities[labels == label]) for label in classes]
    common = min(_get_threshold(parameters), *limits)
    is_found = compute_defect_probabilities(probabilities[labels > 0]) >= common
    if is_found.sum() < MIN_RECALL * len(is_found) and len(is_found) <= _MAX_WEAK_DEFECT_COUNT:
        common = min(common, _find_label_threshold(probabilities, labels))
    prior = np.append(scipy.special.logit(max(common, 1e-30)), parameters[1:])
    by_class = []
    for label, limit in zip(classes, limits, strict=True):
        own_curve = curve.select_rows(defects == label)
        own = own_curve.fit_parameters(prior)
        fixed = np.append(prior[0], own[1:])
        gain = own_curve.compute_loss(fixed, prior) - own_curve.compute_loss(own, prior)
        by_class.append(min(_get_threshold(own), limit) if gain > _MIN_CLASS_GAIN else common)
    if len(set(by_class)) == 1:
        return Thresholds(by_class[0])
    return Thresholds(common, tuple(by_class))
