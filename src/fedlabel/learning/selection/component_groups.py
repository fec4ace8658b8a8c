"""Strata, scores and pick counts for groups that each follow one component of the classifier."""

import numpy as np

from fedlabel.learning.model.embedding import DIRECTION_GAIN
from fedlabel.learning.selection.calibration import Allocation, UnitScores
from fedlabel.learning.selection.strata import (
    Strata,
    create_direction_strata,
    estimate_tail_projection,
)
from fedlabel.learning.training.components import Components
from fedlabel.learning.training.knowledge import MIN_DEFECT_LOGIT, FrameAnalysis, Knowledge
from fedlabel.learning.training.subspace import normalize_rows

FILLER_LOGIT = -4.5
"""Filler must not add to a class's picks, so it avoids frames with a probability over 1%."""
_PEAK_RANGE = (0.2, 0.95)
"""Keeps the highest score of a group within the range that calibration searches."""


def _get_gains(knowledge: Knowledge) -> np.ndarray:
    """Return each component's change of logit for a unit change of projection."""
    weights = knowledge.components.weights[: knowledge.embedding.direction_count]
    return np.asarray(DIRECTION_GAIN * np.maximum(np.linalg.norm(weights, axis=0), 1))


def create_component_strata(knowledge: Knowledge, max_count: int) -> Strata:
    """Return the strata of the trained components, in rotation if more than `max_count`."""
    components, gains = knowledge.components, _get_gains(knowledge)
    shift = int(components.epoch_counts.max()) * (max_count | 1)
    indices = np.sort(np.roll(np.flatnonzero(components.information), shift)[:max_count])
    weights = components.weights[: knowledge.embedding.direction_count]
    thresholds = np.clip((MIN_DEFECT_LOGIT - components.biases) / gains, 0, 1)
    directions = (DIRECTION_GAIN * weights / gains)[:, indices]
    floors = np.minimum(
        thresholds, estimate_tail_projection(len(weights), knowledge.bands.unit_count)
    )
    return create_direction_strata(directions, floors[indices], thresholds[indices])


def score_by_component(
    knowledge: Knowledge, frames: FrameAnalysis, peak_logit: float, excess_slope: float
) -> UnitScores:
    """Rank each unit by the lead of its likeliest component over the other classes.

    Scores are in units of projection. They rise up to a lead of `peak_logit`, and then fall with
    `excess_slope`. An unexplained unit belongs to the component along which it lies furthest.
    """
    components, gains, logits = knowledge.components, _get_gains(knowledge), frames.logits
    projections = (logits - components.biases) / gains - (components.information == 0)
    groups = np.where(frames.is_unexplained[:, None], projections, logits).argmax(axis=1)
    rivals = (logits.T * (components.classes[:, None] != components.classes[groups])).max(axis=0)
    peaks = np.minimum((peak_logit - components.biases) / gains, np.where(gains < 10, 0.95, np.inf))
    excess = projections[np.arange(len(groups)), groups] - peaks[groups] - rivals / gains[groups]
    scores = np.clip(peaks, *_PEAK_RANGE)[groups] + np.minimum(excess, -excess_slope * excess)
    axes = normalize_rows(components.weights[: frames.points.shape[1]].T)[groups]
    directions = normalize_rows(frames.points - axes * np.vecdot(frames.points, axes)[:, None])
    filler_weights = np.exp(np.clip(2 * (FILLER_LOGIT - logits.max(axis=1)), -8, 0))
    return UnitScores(groups, scores, filler_weights * frames.is_unexplained, directions)


def divide_picks(count: float, weights: np.ndarray, max_counts: np.ndarray) -> np.ndarray:
    counts = np.zeros(len(weights))
    # Each pass gives what the full groups could not take to the others.
    for _ in range(4):
        open_weights = weights * (counts < 0.999 * max_counts)
        counts += (count - counts.sum()) * open_weights / (open_weights.sum() + 1e-12)
        counts = np.clip(counts, 0, max_counts)
    return counts


def allocate_by_component(
    components: Components,
    weights: np.ndarray,
    count: float,
    class_limit: float,
    purities: np.ndarray | float = 1.0,
) -> Allocation:
    """Divide `count` picks in proportion to `weights`, within each class's limit.

    `purities` are the expected shares of a component's picks that belong to its class.
    """
    weights = weights * (components.information > 0)
    class_weights = np.bincount(components.classes, weights * purities)[components.classes]
    max_counts = class_limit * weights / (class_weights + 1e-12)
    return Allocation(count, divide_picks(count, weights, max_counts), max_counts)
