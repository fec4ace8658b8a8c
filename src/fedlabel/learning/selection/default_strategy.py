"""The default strategy: the likeliest units of each component, and a sample of the outliers."""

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
FILLER_STDS = 1.8
"""Exploration avoids the frames with a probability over 2%, and the top 4% of a known direction."""
OUTLIER_QUANTILE = 0.15
OUTLIER_SHARE = 0.65
"""Of the exploring picks. It is the outliers' share of the prior defect rate."""
OUTLIER_PURITY = 0.15
"""The share of one class that the outliers are assumed to hold at least."""
_PRIOR_PICK_SHARE = 0.005
_PRIOR_LABEL_COUNT = 35
_MAX_PURITY = 1.25
"""Measured purities lag. A young component counts as pure, and exploration adds to its class."""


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


def limit_by_class(
    model: PublicModel, weights: np.ndarray, purities: np.ndarray, count: float, class_limit: float
) -> np.ndarray:
    """Divide up to `count` picks so that all classes expect equally many, up to `class_limit`."""
    classes = model.components.classes
    counts = weights / (np.bincount(classes, weights * purities)[classes] + 1e-12)
    return np.asarray(counts * min(class_limit, count / (counts.sum() + 1e-12)))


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
        projections[np.ix_(is_claimed, ~components.is_confirmed)] = 0

        is_outlier = frames.novelty_quantiles < OUTLIER_QUANTILE
        scores = np.maximum(log_rates - np.log(sample_rates * model.pool.cluster_rate), 0)
        scores += score_normal_frames(model, frames)
        return [
            (scores + SCORE_PER_STD * ~is_outlier)[:, None],
            np.where(is_outlier, scores, -np.inf)[:, None],
            score_by_component(frames, projections),
        ]

    def allocate_picks(self, model: PublicModel, count: float, class_limit: float) -> np.ndarray:
        components, parameters = model.components, self._parameters
        is_confirmed, label_shares = components.is_confirmed, np.maximum(components.label_shares, 0)
        pick_shares = model.pick_shares[2:]
        pick_shares = np.pad(pick_shares, (0, len(label_shares) - len(pick_shares)))
        # These count a class's labels from all groups, so a purity can exceed 1.
        measured = (label_shares + _PRIOR_PICK_SHARE / 2) / (pick_shares + _PRIOR_PICK_SHARE)
        anticipated = np.where(
            is_confirmed,
            measured + _PRIOR_LABEL_COUNT / (components.label_counts + 1),
            (components.confidences / parameters.confirmation_confidence) ** 2,
        )
        purities = np.maximum(measured, anticipated)
        purities = np.clip(purities, parameters.min_purity, _MAX_PURITY)

        weights = np.clip(1.5 * measured / parameters.min_purity, parameters.min_purity, 1)
        weights /= 1 + (components.label_counts > parameters.sufficient_label_count)
        weights = np.where(is_confirmed, weights, parameters.candidate_pick_weight)
        weights *= (components.precisions > 0) & (is_confirmed | model.pick_shares.any())
        component_count = (1 - parameters.exploration_share) * count
        counts = limit_by_class(model, weights, purities, component_count, class_limit)
        other_count = count - counts.sum()
        outlier_count = min(OUTLIER_SHARE * other_count, class_limit / OUTLIER_PURITY)
        return np.concatenate([[other_count - outlier_count, outlier_count], counts])
