"""Selection strategies decide, from the learner's public state, which units deserve a label."""

from dataclasses import dataclass
from typing import NamedTuple, Protocol

import numpy as np

from fedlabel.learning.interface import LearnerSettings
from fedlabel.learning.model.embedding import DIRECTION_GAIN, Embedding, embed_features
from fedlabel.learning.selection import strata
from fedlabel.learning.selection.calibration import Allocation, UnitScores
from fedlabel.learning.selection.strata import MAX_STRATUM_COUNT, Strata
from fedlabel.learning.training.bands import (
    BAND_COUNT,
    Bands,
    compute_norm_scores,
    estimate_defect_rates,
)
from fedlabel.learning.training.components import Components, compute_confidences
from fedlabel.learning.training.naming import Candidates
from fedlabel.learning.training.plugins import Factory, find_factory

CLAIM_STDS = 2.2
CLASS_STDS = 5.0
CANDIDATE_SHARES = (0.4, 0.15)
BAND_SHARES = (0.08, 0.2)
EXCESS_SLOPE = 0.1
MIN_NEED = 0.1
ADDITIONAL_NEED = 0.4
MIN_DEFECT_LOGIT = -2.0
CANDIDATE_PICKS = 7


class ModelView(NamedTuple):
    """What a strategy may know. All of it is public."""

    embedding: Embedding
    components: Components
    candidates: Candidates
    bands: Bands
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


def create_component_strata(model: ModelView, max_count: int) -> Strata:
    """Return the strata of the trained components, in rotation if more than `max_count`."""
    components, gains = model.components, _get_gains(model)
    indices = np.roll(np.flatnonzero(components.information), model.version * max_count)[:max_count]
    directions = DIRECTION_GAIN * components.weights[: model.embedding.direction_count] / gains
    thresholds = np.clip((MIN_DEFECT_LOGIT - components.biases) / gains, 0, 1)
    unit_count = model.bands.unit_count
    return strata.create_direction_strata(directions.T[indices], thresholds[indices], unit_count)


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
        return strata.create_band_strata(model.embedding.direction_count, np.zeros(0))

    def score_units(self, model: ModelView, features: np.ndarray) -> UnitScores:
        zeros = np.zeros(len(features), np.int64)
        return UnitScores(zeros, zeros, zeros == 0)

    def allocate_picks(self, model: ModelView, count: float, class_limit: float) -> Allocation:
        return Allocation(count, np.zeros(1), np.zeros(1))


class MarginStrategy(RandomStrategy):
    """Uncertainty sampling, evenly over the components. It is random until one is trained."""

    def create_strata(self, model: ModelView) -> Strata:
        components = create_component_strata(model, MAX_STRATUM_COUNT - 1)
        return strata.join_strata(components, super().create_strata(model))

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
        count = MAX_STRATUM_COUNT - BAND_COUNT - np.count_nonzero(model.components.information)
        return np.argsort(-model.candidates.log_odds.max(axis=1), kind="stable")[: max(count, 8)]

    def create_strata(self, model: ModelView) -> Strata:
        centroids, bands = model.candidates.centroids[self._select_candidates(model)], model.bands
        return strata.join_strata(
            create_component_strata(model, MAX_STRATUM_COUNT - BAND_COUNT - len(centroids)),
            strata.create_direction_strata(centroids, np.ones(len(centroids)), bands.unit_count),
            strata.create_band_strata(model.embedding.direction_count, bands.edges),
        )

    def score_units(self, model: ModelView, features: np.ndarray) -> UnitScores:
        embedded, size = embed_features(model.embedding, features), model.embedding.direction_count
        points, std = embedded[:, :size] / DIRECTION_GAIN, strata.get_projection_std(size)
        groups, scores, is_normal = _score_components(model, embedded, EXCESS_SLOPE)
        bands = np.searchsorted(model.bands.edges, compute_norm_scores(points))
        candidates, indices = model.candidates, self._select_candidates(model)
        projections = points @ candidates.centroids[indices].T
        projections[projections < candidates.radii[indices]] = -1
        others = np.pad(projections, ((0, 0), (0, 1)), constant_values=min(CLAIM_STDS * std, 0.4))
        nearest, other_scores = others.argmax(axis=1), others.max(axis=1)
        other_groups = np.append(indices, len(candidates.radii))[nearest]
        other_groups += len(model.components.classes) + bands * (nearest == len(indices))
        is_other = is_normal & (other_scores > scores)
        confidences = compute_confidences(model.components, size)
        slopes = (1 - confidences) * std / (CLASS_STDS * np.sqrt(confidences + 0.01))
        log_rates = np.log(estimate_defect_rates(model.bands))
        scores += slopes[groups] * (log_rates - log_rates.max())[bands]
        return UnitScores(
            np.where(is_other, other_groups, groups),
            np.where(is_other, other_scores, scores),
            is_normal,
        )

    def allocate_picks(self, model: ModelView, count: float, class_limit: float) -> Allocation:
        components, is_trained = model.components, model.components.information.any()
        confidences = compute_confidences(components, model.embedding.direction_count)
        candidate_count = int(CANDIDATE_SHARES[int(is_trained)] * count / CANDIDATE_PICKS + 0.5)
        candidate_counts = np.zeros(len(model.candidates.radii))
        candidate_counts[self._select_candidates(model)[:candidate_count]] = CANDIDATE_PICKS
        ignorance = np.mean(1 - confidences[~components.is_additional])
        band_share = np.interp(ignorance, (0, 1), BAND_SHARES) if is_trained else 1
        weights = estimate_defect_rates(model.bands) ** 2
        band_counts = band_share * (count - candidate_counts.sum()) * weights / weights.sum()
        others = np.clip(np.append(candidate_counts, band_counts), 0, class_limit)
        needs = (MIN_NEED + (1 - confidences) ** 2) / (1 + 0.2 * components.idle_epochs)
        needs[components.is_additional] *= ADDITIONAL_NEED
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
