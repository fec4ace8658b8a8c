"""Model quality: average precision (AP) of each class against all others."""

import math

import numpy as np


def compute_average_precision(is_positive: np.ndarray, scores: np.ndarray) -> float:
    """Return the mean over positive rows of the precision at their score, or NaN if none."""
    positive_scores = np.sort(scores[is_positive])
    if len(positive_scores) == 0:
        return math.nan
    true_counts = len(positive_scores) - np.searchsorted(positive_scores, positive_scores)
    predicted_counts = len(scores) - np.searchsorted(np.sort(scores), positive_scores)
    return float(np.mean(true_counts / predicted_counts))


def compute_class_average_precision(labels: np.ndarray, probabilities: np.ndarray) -> np.ndarray:
    """Return the AP of each column of `probabilities`; NaN for a class absent from `labels`."""
    return np.array(
        [
            compute_average_precision(labels == class_index, scores)
            for class_index, scores in enumerate(probabilities.T)
        ]
    )


def summarize_quality(class_average_precision: np.ndarray) -> tuple[float, float]:
    """Return the mean and the minimum AP over the defect classes that have one."""
    values = class_average_precision[1:]
    values = values[~np.isnan(values)]
    return (float(values.mean()), float(values.min())) if len(values) else (math.nan, math.nan)
