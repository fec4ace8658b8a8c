"""The default strategy: the likeliest units of each component, and a sample of the outliers."""

import math
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from fedlabel.learning.hyperparameters import Hyperparameters, parse_hyperparameters
from fedlabel.learning.interface import LearnerSettings
from fedlabel.learning.sections import join_columns
from fedlabel.learning.selection import strata
from fedlabel.learning.selection.public_model import MIN_DEFECT_LOGIT, FrameAnalysis, PublicModel
from fedlabel.learning.selection.strata import MAX_STRATUM_COUNT, Strata

SCORE_PER_STD = 8.0
"""A score difference of 1 divides a weight by e, so ranks decide beyond an eighth of a deviation.
"""
FILLER_LOGIT = -4.0
FILLER_STDS = 2.6
"""Exploration avoids the frames with a probability over 2%, and the top of a known direction."""
OUTLIER_QUANTILE = 0.15
OUTLIER_SHARE = 0.65
"""Of the exploring picks. It is the outliers' share of the prior defect rate."""
OUTLIER_PURITY = 0.15
"""The share of one class that the outliers are assumed to hold at least."""
_PRIOR_PICK_RATE = 10
_PRIOR_LABEL_COUNT = 35
_JUMP_GROWTH_RATE = 0.7
MAX_PURITY = 1.25
"""It is a margin, because purities and thresholds are noisy."""
_REFERENCE_PURITY = 0.06
"""A confirmed component of this purity gets as many picks as the search for an unknown class."""
_CONFIRMED_WEIGHT_RANGE = (0.25, 2.0)
_SEARCH_WEIGHT = 6.0
"""Of a candidate that searches from examples. That of an unknown class is 1."""
_INITIAL_EXCESS_STDS = 5.0
_INITIAL_STRATA_COUNT = 4


def score_normal_frames(model: PublicModel, frames: FrameAnalysis) -> np.ndarray:
    """Prefer the frames that exploration can pick without adding to the picks of a class."""
    projections = frames.projections * np.sqrt(model.components.confidences)
    scores = SCORE_PER_STD * (projections < FILLER_STDS).all(axis=1)
    return np.where(frames.max_logits < FILLER_LOGIT, scores, -np.inf)


def score_by_component(frames: FrameAnalysis, projections: np.ndarray) -> np.ndarray:
    """Convert `projections`, in deviations. An explained frame belongs to its component alone."""
    max_logits = frames.max_logits[:, None]
    is_eligible = (max_logits < MIN_DEFECT_LOGIT) | (frames.logits == max_logits)
    return np.where(is_eligible, SCORE_PER_STD * np.maximum(projections, 0), -np.inf)


def _compute_initial_purity(model: PublicModel, class_limit: float) -> float:
    """Return the purity with which a pure group exceeds `class_limit` by a few deviations at most.

    A few labels of a common defect can make its candidate pure. The result decays, because a class
    that stays unknown is rare or faint.
    """
    age = max(model.strata_index / _INITIAL_STRATA_COUNT - 1, 0)
    return math.exp(-age / 2) / (1 + _INITIAL_EXCESS_STDS / math.sqrt(class_limit + 1e-9))


def limit_by_class(
    model: PublicModel, weights: np.ndarray, purities: np.ndarray, count: float, class_limit: float
) -> np.ndarray:
    """Divide up to `count` picks by `weights`, so that no class expects more than `class_limit`."""
    classes = model.components.classes
    max_scales = class_limit / (np.bincount(classes, weights * purities)[classes] + 1e-12)
    scales = np.sort(np.append(0, max_scales[weights > 0]))
    scale = np.interp(count, np.minimum.outer(scales, max_scales) @ weights, scales)
    return np.asarray(weights * np.minimum(max_scales, scale))


@dataclass(frozen=True)
class DefaultStrategy:
    """Its groups are the ordinary frames, the outliers, and then the components."""

    settings: LearnerSettings

    @cached_property
    def _parameters(self) -> Hyperparameters:
        return parse_hyperparameters(self.settings.options)

    def create_strata(self, model: PublicModel) -> Strata:
        bands = strata.create_band_strata(model.embedding.direction_count, model.pool.band_edges)
        count, weight = MAX_STRATUM_COUNT - len(bands.biases), self._parameters.stratum_norm_weight
        return join_columns(strata.create_component_strata(model, count, weight), bands)

    def score_units(
        self, model: PublicModel, features: np.ndarray, sample_rates: np.ndarray
    ) -> list[np.ndarray]:
        components, parameters = model.components, self._parameters
        frames = model.analyze_frames(features)
        log_rates = np.log(frames.cluster_rates)
        log_rates -= parameters.novelty_exponent * np.log(frames.novelty_quantiles)
        is_learned = components.label_counts > parameters.sufficient_label_count
        logits = np.where(is_learned, -abs(frames.logits), frames.logits)
        # By Bayes' rule, the prior rate counts for more while a component is mostly noise.
        noise_shares = 1 - components.confidences * components.is_confirmed
        slopes = parameters.novelty_weight * noise_shares / components.logit_stds
        projections = components.standardize_logits(logits) + np.outer(log_rates, slopes)
        # This keeps the top scores, and so the thresholds, about constant as a slope changes.
        projections /= 1 + slopes / 2

        # A young component's logits are low, but the units along it are mostly of its class.
        claims = frames.projections * components.is_confirmed
        is_claimed = claims.max(axis=1) > parameters.claimed_projection
        # A candidate that points at an unknown cluster would take all of its picks from there.
        is_claimed |= frames.cluster_rates < 1
        is_masked = np.outer(is_claimed, ~components.is_confirmed)
        projections[is_masked] = 0

        is_outlier = frames.novelty_quantiles < OUTLIER_QUANTILE
        scores = np.maximum(log_rates - np.log(sample_rates * model.pool.cluster_rate), 0)
        # Exploration must not leave a frame to a candidate that cannot pick it.
        masked_frames = frames._replace(projections=np.where(is_masked, 0, frames.projections))
        scores += score_normal_frames(model, masked_frames)
        return [
            (scores + SCORE_PER_STD * ~is_outlier)[:, None],
            np.where(is_outlier, scores, -np.inf)[:, None],
            score_by_component(frames, projections),
        ]

    def allocate_picks(self, model: PublicModel, count: float, class_limit: float) -> np.ndarray:
        components, parameters = model.components, self._parameters
        is_confirmed, label_rates = components.is_confirmed, np.maximum(components.label_rates, 0)
        pick_rates = model.pick_rates[2:]
        pick_rates = np.pad(pick_rates, (0, len(label_rates) - len(pick_rates)))
        # These count a class's labels from all groups, so a purity can exceed 1.
        measured = (label_rates + _PRIOR_PICK_RATE / 2) / (pick_rates + _PRIOR_PICK_RATE)
        anticipated = np.where(
            is_confirmed,
            measured + _PRIOR_LABEL_COUNT / (components.label_counts + 1),
            (components.confidences / parameters.confirmation_confidence) ** 2,
        )
        # A purity can jump only while most of the component's labels are recent.
        jumps = np.minimum(components.growth_rates / _JUMP_GROWTH_RATE, 1) ** 2 * np.minimum(
            anticipated, 1
        )
        min_purity = parameters.min_purity + _compute_initial_purity(model, class_limit)
        purities = np.clip(MAX_PURITY * measured + jumps, min_purity, MAX_PURITY)

        is_known = np.isin(components.classes, components.classes[is_confirmed])
        weights = np.where(
            is_confirmed,
            np.clip(measured / _REFERENCE_PURITY, *_CONFIRMED_WEIGHT_RANGE),
            np.where(is_known, parameters.new_mode_pick_weight, 1) + 2 * components.confidences,
        )
        weights /= 1 + (components.label_counts > parameters.sufficient_label_count)
        weights *= (components.precisions > 0) & (is_confirmed | model.pick_rates.any())
        is_searching = model.search_purities > 0
        weights = np.where(is_searching, _SEARCH_WEIGHT, weights)
        purities = np.where(is_searching, model.search_purities, purities)
        component_count = (1 - parameters.exploration_share) * count
        counts = limit_by_class(model, weights, purities, component_count, class_limit)
        other_count = count - counts.sum()
        outlier_count = min(OUTLIER_SHARE * other_count, class_limit / OUTLIER_PURITY)
        return np.concatenate([[other_count - outlier_count, outlier_count], counts])
