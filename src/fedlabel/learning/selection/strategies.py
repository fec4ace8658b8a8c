"""Selection strategies decide, from the learner's public state, which units deserve a label."""

from dataclasses import dataclass
from typing import Protocol

import numpy as np

from fedlabel.learning.interface import LearnerSettings
from fedlabel.learning.selection import component_groups
from fedlabel.learning.selection.calibration import Allocation, UnitScores
from fedlabel.learning.selection.default_strategy import DefaultStrategy
from fedlabel.learning.selection.strata import MAX_STRATUM_COUNT, Strata, create_band_strata
from fedlabel.learning.training.knowledge import Knowledge
from fedlabel.learning.training.plugins import Factory, find_factory
from fedlabel.learning.training.state import join_columns


class Strategy(Protocol):
    """Every site calls these with the same public arguments, and must get the same results."""

    @property
    def uses_search(self) -> bool:
        """Whether the learner must keep the candidates and bands of `Knowledge` up to date."""

    def create_strata(self, knowledge: Knowledge) -> Strata:
        """Return the linear strata whose tails hold the units that are worth scoring."""

    def score_units(self, knowledge: Knowledge, features: np.ndarray) -> UnitScores:
        """Row i of the result may depend only on row i of the raw `features`."""

    def allocate_picks(self, knowledge: Knowledge, count: float, class_limit: float) -> Allocation:
        """Divide `count` picks. No defect class may expect more than `class_limit` of them."""


@dataclass(frozen=True)
class RandomStrategy:
    """Every unit is equally likely."""

    settings: LearnerSettings
    uses_search = False

    def create_strata(self, knowledge: Knowledge) -> Strata:
        return create_band_strata(knowledge.embedding.direction_count, np.zeros(0))

    def score_units(self, knowledge: Knowledge, features: np.ndarray) -> UnitScores:
        zeros = np.zeros(len(features), np.int64)
        return UnitScores(zeros, zeros, np.ones(len(features)), np.zeros((len(features), 1)))

    def allocate_picks(self, knowledge: Knowledge, count: float, class_limit: float) -> Allocation:
        return Allocation(count, np.zeros(1), np.zeros(1))


class MarginStrategy(RandomStrategy):
    """Uncertainty sampling, evenly over the components. It is random until one is trained."""

    def create_strata(self, knowledge: Knowledge) -> Strata:
        components = component_groups.create_component_strata(knowledge, MAX_STRATUM_COUNT - 1)
        return join_columns(components, super().create_strata(knowledge))

    def score_units(self, knowledge: Knowledge, features: np.ndarray) -> UnitScores:
        frames = knowledge.analyze_frames(features)
        return component_groups.score_by_component(knowledge, frames, peak_logit=0, excess_slope=1)

    def allocate_picks(self, knowledge: Knowledge, count: float, class_limit: float) -> Allocation:
        """Up to two thirds of the frames at a class's boundary belong to it."""
        components, weights = knowledge.components, np.ones(len(knowledge.components.classes))
        return component_groups.allocate_by_component(
            components, weights, count, class_limit, 2 / 3
        )


_STRATEGIES: dict[str, Factory[Strategy]] = {
    "default": DefaultStrategy,
    "margin": MarginStrategy,
    "random": RandomStrategy,
}


def create_strategy(settings: LearnerSettings) -> Strategy:
    """Return a built-in strategy, or one from the entry point group `fedlabel.strategies`."""
    return find_factory("fedlabel.strategies", _STRATEGIES, settings.strategy)(settings)
