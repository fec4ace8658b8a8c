"""Selection strategies decide, from the learner's public state, which units deserve a label."""

from dataclasses import dataclass
from typing import Protocol

import numpy as np

from fedlabel.learning.interface import LearnerSettings
from fedlabel.learning.plugins import Factory, find_factory
from fedlabel.learning.sections import join_columns
from fedlabel.learning.selection.default_strategy import (
    FILLER_STDS,
    MAX_PURITY,
    DefaultStrategy,
    limit_by_class,
    score_by_component,
    score_normal_frames,
)
from fedlabel.learning.selection.public_model import PublicModel
from fedlabel.learning.selection.strata import (
    MAX_STRATUM_COUNT,
    Strata,
    create_band_strata,
    create_component_strata,
)


class Strategy(Protocol):
    """Every site calls these with the same public arguments, and must get the same results.

    A strategy picks the top units of several groups. Group 0 makes up for what the others lack.
    A group should keep its index and the scale of its scores, because its threshold is reused.
    """

    def create_strata(self, model: PublicModel) -> Strata:
        """Return the linear strata whose tails hold the units that are worth scoring."""

    def score_units(
        self, model: PublicModel, features: np.ndarray, sample_rates: np.ndarray
    ) -> list[np.ndarray]:
        """Return matrices with one column for each group. In each, a unit joins its best group.

        A score is a log weight: at least 0, or -inf. Row i may depend only on row i of the raw
        `features`, and on the rate at which its tail was sampled.
        """

    def allocate_picks(self, model: PublicModel, count: float, class_limit: float) -> np.ndarray:
        """Divide `count` picks among the groups. No class may expect more than `class_limit`."""


@dataclass(frozen=True)
class RandomStrategy:
    """Every unit is equally likely."""

    settings: LearnerSettings

    def create_strata(self, model: PublicModel) -> Strata:
        return create_band_strata(model.embedding.direction_count, np.zeros(0))

    def score_units(
        self, model: PublicModel, features: np.ndarray, sample_rates: np.ndarray
    ) -> list[np.ndarray]:
        return [np.zeros((len(features), 1))]

    def allocate_picks(self, model: PublicModel, count: float, class_limit: float) -> np.ndarray:
        return np.array([count])


class MarginStrategy(RandomStrategy):
    """Uncertainty sampling, evenly over the components. Random normal frames fill the rest."""

    def create_strata(self, model: PublicModel) -> Strata:
        components = create_component_strata(model, MAX_STRATUM_COUNT - 1)
        return join_columns(components, super().create_strata(model))

    def transform_logits(self, logits: np.ndarray) -> np.ndarray:
        """Return the values by which each component ranks the units."""
        return np.asarray(-abs(logits))

    def score_units(
        self, model: PublicModel, features: np.ndarray, sample_rates: np.ndarray
    ) -> list[np.ndarray]:
        frames = model.analyze_frames(features)
        projections = model.components.standardize_logits(self.transform_logits(frames.logits))
        # An unconfirmed component may already take its class's whole limit.
        is_claimed = (frames.projections[:, model.components.label_counts > 1] > FILLER_STDS).any(1)
        filler = np.minimum(score_normal_frames(model, frames), np.where(is_claimed, 0, np.inf))
        filler -= np.log(sample_rates)
        return [filler[:, None], score_by_component(frames, projections)]

    def allocate_picks(self, model: PublicModel, count: float, class_limit: float) -> np.ndarray:
        weights = 2.0 * model.components.is_confirmed + (model.components.label_counts > 1)
        purities = np.full(len(weights), MAX_PURITY)
        counts = limit_by_class(model, weights, purities, count, class_limit)
        return np.append(max(count - counts.sum(), 0), counts)


_STRATEGIES: dict[str, Factory[Strategy]] = {
    "default": DefaultStrategy,
    "margin": MarginStrategy,
    "random": RandomStrategy,
}


def create_strategy(settings: LearnerSettings) -> Strategy:
    """Return a built-in strategy, or one from the entry point group `fedlabel.strategies`."""
    return find_factory("fedlabel.strategies", _STRATEGIES, settings.strategy)(settings)
