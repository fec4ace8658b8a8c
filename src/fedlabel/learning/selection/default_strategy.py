"""The default strategy: examples of each component, tests of candidate clusters, and outliers.

journal/batch-learner.md has the measurements behind the constants.
"""

from dataclasses import dataclass

import numpy as np

from fedlabel.learning.interface import LearnerSettings
from fedlabel.learning.selection import component_groups, strata
from fedlabel.learning.selection.calibration import SOFTNESS, Allocation, UnitScores
from fedlabel.learning.selection.strata import MAX_STRATUM_COUNT, Strata
from fedlabel.learning.training.bands import (
    BAND_COUNT,
    compute_typicalities,
    estimate_defect_rates,
    estimate_typicality_slope,
)
from fedlabel.learning.training.components import compute_strengths, get_projection_std
from fedlabel.learning.training.knowledge import Knowledge
from fedlabel.learning.training.naming import TEST_PICK_COUNT
from fedlabel.learning.training.state import join_columns
from fedlabel.learning.training.subspace import normalize_rows

PEAK_LOGIT = -1.3
EXCESS_SLOPE = 0.5
"""Picks just outside a boundary teach as much as those on it, and hold fewer of the class."""
PURITY_STRENGTHS = (0.04, 0.13, 0.35, 0.9)
PURITIES = (0.3, 0.6, 0.85, 0.65)
"""The share of its class among a component's picks. It peaks before the bias has been learned."""
CHANCE_DIRECTION_COUNT = 8
"""With this few directions, even a component of pure noise may point straight at a defect."""
BAND_PURITIES = np.array([0.1, 0.15, 0.2, 0.3, 0.45, 0.6])
"""The share of a band's picks that one unknown class may have, from the innermost band."""
CLAIM_STDS = 1.8
MAX_CLAIM_SCORE = 0.35
"""A component claims its top 4% of the pool. The other units belong to their band's group."""
CLASS_STDS = 3.0
"""The assumed distance of a class from the pool, which weighs a component against the bands."""
RATE_EXPONENT = 2
"""Outliers are picked with this power of their rate, since information grows with the square."""
CANDIDATE_SHARES = (0.1, 0.45)
BAND_SHARES = (0.06, 0.12)
"""Of the picks, when all classes are known and when none is. A changed camera fills the outer
bands, so their share also bounds what it can capture."""
DISMISSAL_COUNT = 40
"""Once about one search's candidates have been dismissed, further ones are half as promising."""
FILLER_DECAY = 0.4
"""From band to band. In the outer ones, filler could be one site's unknown defect."""
MIN_NEED = 0.1
ADDITIONAL_NEED = 0.4
IDLE_PENALTY = 0.2
"""A class needs picks by its squared weakness. A second mode or an absent class may not exist."""
MIN_CANDIDATE_STRATA = 8
"""Enough for the tests of one batch."""


def _select_candidates(knowledge: Knowledge) -> np.ndarray:
    """Return the indices of the likeliest candidates that have room for a stratum."""
    count = MAX_STRATUM_COUNT - BAND_COUNT - np.count_nonzero(knowledge.components.information)
    order = np.argsort(-knowledge.candidates.log_odds.max(axis=0), kind="stable")
    return order[: max(int(count), MIN_CANDIDATE_STRATA)]


def _get_claim_score(knowledge: Knowledge) -> float:
    std = get_projection_std(knowledge.embedding.direction_count)
    return min(CLAIM_STDS * std, MAX_CLAIM_SCORE)


def _allocate_tests(
    knowledge: Knowledge, weakness: float, count: float, class_limit: float
) -> np.ndarray:
    """Return the picks of each candidate. `weakness` is the mean over the classes."""
    candidates, class_count = knowledge.candidates, knowledge.components.classes.max()
    promise = weakness**2 / (1 + (candidates.is_dismissed.sum() / DISMISSAL_COUNT) ** 2)
    # Picks that the classes and the better bands have no room for cost nothing.
    spare_count = count - class_limit / BAND_PURITIES.mean() * (class_count + BAND_COUNT / 2)
    pick_count = max(np.interp(promise, (0, 1), CANDIDATE_SHARES) * count, spare_count)
    # A test yields less than one frame of any given class, on average.
    test_count = round(min(pick_count / TEST_PICK_COUNT, class_limit))
    counts = np.zeros(len(candidates.radii))
    counts[_select_candidates(knowledge)[:test_count]] = min(TEST_PICK_COUNT, class_limit)
    return counts


@dataclass(frozen=True)
class DefaultStrategy:
    """Its groups are the components, then the candidates, then the bands."""

    settings: LearnerSettings
    uses_search = True

    def create_strata(self, knowledge: Knowledge) -> Strata:
        indices, candidates = _select_candidates(knowledge), knowledge.candidates
        radii = candidates.radii[indices]
        component_count = MAX_STRATUM_COUNT - BAND_COUNT - len(indices)
        return join_columns(
            component_groups.create_component_strata(knowledge, component_count),
            strata.create_direction_strata(candidates.centroids[:, indices], radii, radii),
            strata.create_band_strata(knowledge.embedding.direction_count, knowledge.bands.edges),
        )

    def score_units(self, knowledge: Knowledge, features: np.ndarray) -> UnitScores:
        embedding, components, candidates, bands = knowledge
        frames = knowledge.analyze_frames(features)
        groups, scores, filler_weights, directions = component_groups.score_by_component(
            knowledge, frames, PEAK_LOGIT, EXCESS_SLOPE
        )
        # By Bayes' rule, an outlier's log rate counts for more while a component is mostly noise.
        std = get_projection_std(embedding.direction_count)
        strengths = compute_strengths(components, embedding.direction_count)
        slopes = (1 - strengths) * std / (CLASS_STDS * np.sqrt(strengths + 0.02))
        rates = estimate_defect_rates(bands)
        log_factors = estimate_typicality_slope(bands) * compute_typicalities(bands, frames.points)
        scores += slopes[groups] * (np.log(rates / rates.max())[frames.band_indices] + log_factors)

        min_score = _get_claim_score(knowledge)
        rows = frames.is_unexplained & (scores < min_score)
        groups[rows] = len(components.classes) + len(candidates.radii) + frames.band_indices[rows]
        scores[rows] = min_score + SOFTNESS * RATE_EXPONENT * log_factors[rows]
        directions[rows] = normalize_rows(frames.points[rows])

        indices = np.flatnonzero(candidates.pick_counts)
        projections = candidates.centroids.T[indices] @ frames.points.T
        for index, values in zip(indices, projections, strict=True):
            rows = frames.is_unexplained & (values > np.maximum(scores, candidates.radii[index]))
            groups[rows], scores[rows] = len(components.classes) + index, values[rows]
        filler_weights *= FILLER_DECAY**frames.band_indices
        return UnitScores(groups, scores, filler_weights, directions)

    def allocate_picks(self, knowledge: Knowledge, count: float, class_limit: float) -> Allocation:
        components = knowledge.components
        strengths = compute_strengths(components, knowledge.embedding.direction_count)
        weakness = float(np.mean(1 - strengths[~components.is_additional]))
        test_counts = _allocate_tests(knowledge, weakness, count, class_limit)
        other_count = count - test_counts.sum()

        # Components that are mostly noise explore for each other, unless they are few.
        share = np.interp(weakness, (0, 1), BAND_SHARES) + weakness**4 / (1 + len(strengths) ** 2)
        band_count = other_count * (share if components.information.any() else 1)
        weights = estimate_defect_rates(knowledge.bands) ** RATE_EXPONENT
        max_band_counts = class_limit / BAND_PURITIES
        band_counts = component_groups.divide_picks(band_count, weights, max_band_counts)

        needs = (MIN_NEED + (1 - strengths) ** 2) / (1 + IDLE_PENALTY * components.idle_epochs)
        needs[components.is_additional] *= ADDITIONAL_NEED
        purities = np.interp(strengths, PURITY_STRENGTHS, PURITIES)
        chance_purity = min(CHANCE_DIRECTION_COUNT / knowledge.embedding.direction_count, 1) ** 2
        purities = np.maximum(purities, chance_purity * max(PURITIES))
        examples = component_groups.allocate_by_component(
            components, needs, other_count - band_counts.sum(), class_limit, purities
        )
        radii = np.pad(knowledge.candidates.radii, (len(needs), BAND_COUNT))
        return Allocation(
            count,
            np.concatenate([examples.counts, test_counts, band_counts]),
            np.concatenate([examples.max_counts, test_counts, max_band_counts]),
            test_counts,
            np.maximum(radii, _get_claim_score(knowledge)) - SOFTNESS,
        )
