"""Selection strategies decide, from the learner's public state, which units deserve a label."""

from dataclasses import dataclass
from typing import NamedTuple, Protocol

import numpy as np

from fedlabel.learning.interface import LearnerSettings
from fedlabel.learning.model.embedding import DIRECTION_GAIN, Embedding, embed_features
from fedlabel.learning.selection import tails
from fedlabel.learning.selection.calibration import Allocation, UnitScores
from fedlabel.learning.selection.tails import Strata
from fedlabel.learning.training.components import Components, compute_confidences
from fedlabel.learning.training.naming import Candidates
from fedlabel.learning.training.plugins import Factory, find_factory

MAX_STRATUM_COUNT = 32
MIN_DEFECT_LOGIT = -2.0
CANDIDATE_PICKS = 7


class ModelView(NamedTuple):
    """What a strategy may know. All of it is public."""

    embedding: Embedding
    components: Components
    candidates: Candidates
    version: int


class Strategy(Protocol):
    """Every site calls these with the same arguments, and must get the same results."""

    def create_strata(self, model: ModelView) -> Strata:
        """Return the linear strata whose tails hold the units worth scoring."""

    def score_units(self, model: ModelView, features: np.ndarray) -> UnitScores:
        """Row i of the result may depend only on row i of the raw `features`."""

    def allocate_picks(self, model: ModelView, count: float, class_limit: float) -> Allocation:
        """Divide `count` picks. No defect class may expect more than `class_limit` of them."""


def _get_gains(model: ModelView) -> np.ndarray:
    """Return each component's change of logit for a unit change of cosine."""
    weights = model.components.weights[: model.embedding.direction_count]
    return np.asarray(DIRECTION_GAIN * np.maximum(np.linalg.norm(weights, axis=0), 1))


def create_component_strata(model: ModelView, max_count: int = MAX_STRATUM_COUNT - 1) -> Strata:
    """Return the strata of the trained components, in rotation if more than `max_count`."""
    components, gains = model.components, _get_gains(model)
    indices = np.roll(np.flatnonzero(components.information), model.version * max_count)[:max_count]
    directions = DIRECTION_GAIN * components.weights[: model.embedding.direction_count] / gains
    thresholds = (MIN_DEFECT_LOGIT - components.biases) / gains
    return tails.create_direction_strata(directions.T[indices], thresholds[indices])


def _score_components(model: ModelView, embedded: np.ndarray, slope: float) -> UnitScores:
    components, gains = model.components, _get_gains(model)
    logits = embedded @ components.weights + components.biases
    peaks = np.clip(-components.biases / gains, 0.2, 0.95)
    cosines = logits / gains + np.where(gains > 10, peaks, -components.biases / gains)
    cosines -= components.information == 0
    is_normal = logits.max(axis=1) < MIN_DEFECT_LOGIT
    groups = np.where(is_normal, cosines.argmax(axis=1), logits.argmax(axis=1))
    rows = np.arange(len(groups))
    rivals = np.where(components.classes == components.classes[groups, None], 0, logits)
    excess = cosines[rows, groups] - peaks[groups] - rivals.max(axis=1) / gains[groups]
    return UnitScores(groups, peaks[groups] + np.minimum(excess, -slope * excess), is_normal)


def allocate_by_component(
    components: Components, weights: np.ndarray, count: float, class_limit: float
) -> Allocation:
    """Divide `count` picks in proportion to `weights`, with at most `class_limit` for a class."""
    weights = weights * (components.information > 0)
    class_weights = np.bincount(components.classes, weights)[components.classes]
    max_counts = class_limit * weights / (class_weights + 1e-12)
    counts = np.minimum(count * weights / (weights.sum() + 1e-12), max_counts)
    return Allocation(count, counts, max_counts)


@dataclass(frozen=True)
class RandomStrategy:
    """Every unit is equally likely."""

    settings: LearnerSettings

    def create_strata(self, model: ModelView) -> Strata:
        return tails.create_direction_strata(
            np.zeros((1, model.embedding.direction_count)), np.full(1, -1.0)
        )

    def score_units(self, model: ModelView, features: np.ndarray) -> UnitScores:
        zeros = np.zeros(len(features), np.int64)
        return UnitScores(zeros, zeros, zeros == 0)

    def allocate_picks(self, model: ModelView, count: float, class_limit: float) -> Allocation:
        return Allocation(count, np.zeros(1), np.zeros(1))


class MarginStrategy(RandomStrategy):
    """Uncertainty sampling, evenly over the components. It is random until one is trained."""

    def create_strata(self, model: ModelView) -> Strata:
        is_trained = model.components.information.any()
        return create_component_strata(model) if is_trained else super().create_strata(model)

    def score_units(self, model: ModelView, features: np.ndarray) -> UnitScores:
        return _score_components(model, embed_features(model.embedding, features), 1)

    def allocate_picks(self, model: ModelView, count: float, class_limit: float) -> Allocation:
        weights = np.ones(len(model.components.classes))
        return allocate_by_component(model.components, weights, count, class_limit)


@dataclass(frozen=True)
class DefaultStrategy:
    """Its groups are the components, the most promising candidate clusters, and the outliers."""

    settings: LearnerSettings

    def _select_candidates(self, model: ModelView) -> np.ndarray:
        count = max(8, MAX_STRATUM_COUNT - 1 - np.count_nonzero(model.components.information))
        return np.argsort(-model.candidates.log_odds.max(axis=1), kind="stable")[:count]

    def create_strata(self, model: ModelView) -> Strata:
        centroids = model.candidates.centroids[self._select_candidates(model)]
        return tails.join_strata(
            create_component_strata(model, MAX_STRATUM_COUNT - 1 - len(centroids)),
            tails.create_direction_strata(centroids, np.ones(len(centroids))),
            tails.create_norm_stratum(model.embedding.direction_count, 0.01),
        )

    def score_units(self, model: ModelView, features: np.ndarray) -> UnitScores:
        embedded = embed_features(model.embedding, features)
        points = embedded[:, : model.embedding.direction_count] / DIRECTION_GAIN
        groups, scores, is_normal = _score_components(model, embedded, 0.1)
        candidates, indices = model.candidates, self._select_candidates(model)
        projections = points @ candidates.centroids[indices].T
        projections[projections < candidates.radii[indices]] = -1
        outlier_scores = np.minimum(np.linalg.norm(points, axis=1) - 0.6, 0.2)
        others = np.column_stack([projections, outlier_scores])
        is_other = is_normal & (others.max(axis=1) > scores)
        other_groups = len(model.components.classes) + np.append(indices, len(candidates.radii))
        return UnitScores(
            np.where(is_other, other_groups[others.argmax(axis=1)], groups),
            np.where(is_other, others.max(axis=1), scores),
            is_normal,
        )

    def allocate_picks(self, model: ModelView, count: float, class_limit: float) -> Allocation:
        components = model.components
        confidences = compute_confidences(components, model.embedding.direction_count)
        share = 0.15 + 0.4 * np.mean(1 - confidences[~components.is_additional])
        share = share if components.information.any() else 0.9
        indices = self._select_candidates(model)[: int(share * count / CANDIDATE_PICKS + 0.5)]
        others = np.zeros(len(model.candidates.radii) + 1)
        others[indices] = CANDIDATE_PICKS
        others[-1] = 0.08 * count if components.information.any() else count - others.sum()
        others = np.clip(others, 0, class_limit)
        needs = (0.15 + (1 - confidences) ** 2) / (1 + 0.2 * components.idle_epochs)
        needs[components.is_additional] *= 0.4
        known = allocate_by_component(components, needs, max(count - others.sum(), 0), class_limit)
        max_counts = np.append(known.max_counts, np.full(len(others), class_limit))
        return Allocation(count, np.append(known.counts, others), max_counts)


BUILT_IN_STRATEGIES: dict[str, Factory[Strategy]] = {
    "default": DefaultStrategy,
    "margin": MarginStrategy,
    "random": RandomStrategy,
}


def create_strategy(settings: LearnerSettings) -> Strategy:
    """Return a built-in strategy, or one from the entry point group `fedlabel.strategies`."""
    return find_factory("fedlabel.strategies", BUILT_IN_STRATEGIES, settings.strategy)(settings)
