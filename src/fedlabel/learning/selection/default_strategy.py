"""The default strategy: examples of each component, tests of candidate clusters, and outliers."""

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
from fedlabel.learning.training.components import compute_confidences, get_projection_std
from fedlabel.learning.training.knowledge import Knowledge
from fedlabel.learning.training.naming import TEST_PICK_COUNT
from fedlabel.learning.training.state import join_columns

PEAK_LOGIT = -1.3
EXCESS_SLOPE = 0.5
PURITY_CONFIDENCES = (0.03, 0.3, 0.6, 0.9)
PURITIES = (0.15, 0.8, 0.8, 0.6)
"""The share of its class among a component's picks, at those confidences. Until its bias has
been learned, a component of a large pool may pick hardly anything else."""
BAND_PURITY = 0.3
CLAIM_STDS = 1.8
"""A unit that lies less far along every component belongs to its band's group."""
CLASS_STDS = 3.0
"""The assumed distance of a class from the pool, which weighs a component against the bands."""
CANDIDATE_SHARES = (0.45, 0.1)
"""Of the picks, before and after the first labels."""
BAND_SHARES = (0.06, 0.12)
"""Of the other picks, when all classes are known and when none is."""
BAND_EXPONENT = 2.0
FILLER_DECAY = 0.4
"""Filler avoids the outer bands, where unknown defects and changed cameras put one site's frames.
"""
MIN_NEED = 0.1
ADDITIONAL_NEED = 0.4
IDLE_PENALTY = 0.2
MIN_CANDIDATE_STRATA = 8


def _select_candidates(knowledge: Knowledge) -> np.ndarray:
    """Return the indices of the likeliest candidates that have room for a stratum."""
    count = MAX_STRATUM_COUNT - BAND_COUNT - np.count_nonzero(knowledge.components.information)
    order = np.argsort(-knowledge.candidates.log_odds.max(axis=0), kind="stable")
    return order[: max(count, MIN_CANDIDATE_STRATA)]


@dataclass(frozen=True)
class DefaultStrategy:
    """Its groups are the components, then the candidates, then the bands."""

    settings: LearnerSettings
    uses_search = True

    def create_strata(self, knowledge: Knowledge) -> Strata:
        indices, bands = _select_candidates(knowledge), knowledge.bands
        centroids = knowledge.candidates.centroids[:, indices]
        radii = knowledge.candidates.radii[indices]
        component_count = MAX_STRATUM_COUNT - BAND_COUNT - len(indices)
        return join_columns(
            component_groups.create_component_strata(knowledge, component_count),
            strata.create_direction_strata(centroids, radii, radii),
            strata.create_band_strata(knowledge.embedding.direction_count, bands.edges),
        )

    def score_units(self, knowledge: Knowledge, features: np.ndarray) -> UnitScores:
        embedding, components, candidates, bands = knowledge
        frames, std = (
            knowledge.analyze_frames(features),
            get_projection_std(embedding.direction_count),
        )
        groups, scores, filler_weights = component_groups.score_by_component(
            knowledge, frames, PEAK_LOGIT, EXCESS_SLOPE
        )
        # By Bayes' rule, a band's log rate counts for more while a component is mostly noise.
        confidences = compute_confidences(components, embedding.direction_count)
        slopes = (1 - confidences) * std / (CLASS_STDS * np.sqrt(confidences + 0.02))
        log_rates = np.log(estimate_defect_rates(bands))
        log_factors = estimate_typicality_slope(bands) * compute_typicalities(bands, frames.points)
        scores += slopes[groups] * (
            (log_rates - log_rates.max())[frames.band_indices] + log_factors
        )
        min_score = min(CLAIM_STDS * std, 0.35)
        is_banded = frames.is_unexplained & (scores < min_score)
        first_band = len(components.classes) + len(candidates.radii)
        groups[is_banded] = first_band + frames.band_indices[is_banded]
        scores[is_banded] = min_score + SOFTNESS * BAND_EXPONENT * log_factors[is_banded]
        indices = np.flatnonzero(candidates.pick_counts)
        for index, values in zip(
            indices, candidates.centroids.T[indices] @ frames.points.T, strict=True
        ):
            is_member = frames.is_unexplained & (
                values > np.maximum(scores, candidates.radii[index])
            )
            groups[is_member], scores[is_member] = (
                len(components.classes) + index,
                values[is_member],
            )
        return UnitScores(groups, scores, filler_weights * FILLER_DECAY**frames.band_indices)

    def allocate_picks(self, knowledge: Knowledge, count: float, class_limit: float) -> Allocation:
        embedding, components, candidates, bands = knowledge
        confidences = compute_confidences(components, embedding.direction_count)
        is_trained = bool(components.information.any())
        ignorance = np.mean(1 - confidences[~components.is_additional])
        max_count = class_limit / BAND_PURITY
        # Picks that the classes have no room for cost nothing.
        spare_count = count - max_count * (components.classes.max() + BAND_COUNT / 2)
        share = np.interp(1 - ignorance**3, (0, 1), CANDIDATE_SHARES)
        test_count = round(min(max(share * count, spare_count) / TEST_PICK_COUNT, class_limit))
        candidate_counts = np.zeros(len(candidates.radii))
        candidate_counts[_select_candidates(knowledge)[:test_count]] = min(
            TEST_PICK_COUNT, class_limit
        )
        band_share = np.interp(ignorance, (0, 1), BAND_SHARES) if is_trained else 1
        weights = estimate_defect_rates(bands) ** BAND_EXPONENT
        other_count = count - candidate_counts.sum()
        band_counts = np.minimum(band_share * other_count * weights / weights.sum(), max_count)
        needs = (MIN_NEED + (1 - confidences) ** 2) / (1 + IDLE_PENALTY * components.idle_epochs)
        needs[components.is_additional] *= ADDITIONAL_NEED
        purities = np.interp(confidences, PURITY_CONFIDENCES, PURITIES)
        examples = component_groups.allocate_by_component(
            components, needs, other_count - band_counts.sum(), class_limit, purities
        )
        return Allocation(
            count,
            np.concatenate([examples.counts, candidate_counts, band_counts]),
            np.concatenate([examples.max_counts, candidate_counts, np.full(BAND_COUNT, max_count)]),
            candidate_counts,
        )
