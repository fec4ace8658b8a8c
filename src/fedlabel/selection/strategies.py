"""Selection strategies turn the default learner's public state into the scorer of one round."""

from dataclasses import dataclass
from typing import Protocol

import numpy as np

from fedlabel.model.encoder import Encoder
from fedlabel.model.scorer import Scorer
from fedlabel.selection import scorers
from fedlabel.training.components import Components, compute_confidences
from fedlabel.training.interface import LearnerSettings, LearnerState, RoundContext
from fedlabel.training.plugins import Factory, find_factory
from fedlabel.training.state import read_section
from fedlabel.training.yields import BAND_EDGES, Yields, estimate_yields

# Frequencies of rounds, relative to a total of at most 1 for the rounds that seek examples.
EXPLORATION_WEIGHTS = (0.5, 0.16)
"""At a mean confidence of 0 and of 1."""
MARGIN_WEIGHT = 4.0
MARGIN_EXPONENT = 4
"""Margin rounds take over only once nearly all classes are known."""
LATER_COMPONENT_WEIGHT = 0.45
IDLE_PENALTY = 0.5
_SEQUENCE_STEPS = np.array([(5**0.5 - 1) / 2, 2**0.5 - 1])


class Strategy(Protocol):
    def create_scorer(self, state: LearnerState, context: RoundContext) -> Scorer:
        """Every site calls this with the same arguments, and must get the same result."""


@dataclass(frozen=True)
class RandomStrategy:
    """Every unit is equally likely."""

    settings: LearnerSettings

    def create_scorer(self, state: LearnerState, context: RoundContext) -> Scorer:
        return scorers.assemble_scorer(read_section(state, Encoder), [], [])


@dataclass(frozen=True)
class MarginStrategy:
    """Uncertainty sampling. It is random until a class has been trained."""

    settings: LearnerSettings

    def create_scorer(self, state: LearnerState, context: RoundContext) -> Scorer:
        encoder, components = read_section(state, Encoder), read_section(state, Components)
        if not components.information.any():
            return scorers.assemble_scorer(encoder, [], [])
        return scorers.create_margin_scorer(encoder, components)


@dataclass(frozen=True)
class DefaultStrategy:
    """Each round explores a novelty band, samples the margin, or seeks examples of one component.

    A round has one purpose because it has one threshold, and scores of different purposes are not
    comparable. Rounds follow a low-discrepancy sequence, so any few of them have the intended mix.
    """

    settings: LearnerSettings

    def create_scorer(self, state: LearnerState, context: RoundContext) -> Scorer:
        encoder, components = read_section(state, Encoder), read_section(state, Components)
        confidences = compute_confidences(components, self.settings.feature_count)
        yields = estimate_yields(read_section(state, Yields))
        purpose_position, band_position = (context.round_index + 1) * _SEQUENCE_STEPS % 1
        index = _choose_index(self._compute_weights(components, confidences), purpose_position)
        if index < len(confidences):
            novelty = BAND_EDGES[1 + yields[1:].argmax()] + np.log(2)
            confidence = float(confidences[index])
            return scorers.create_example_scorer(encoder, components, index, novelty, confidence)
        if index == len(confidences):
            return scorers.create_margin_scorer(encoder, components)
        band = _choose_index(yields**2, band_position)
        return scorers.create_exploration_scorer(encoder, components, band)

    def _compute_weights(self, components: Components, confidences: np.ndarray) -> np.ndarray:
        """Return the frequency of each component's rounds, of margin and of exploration."""
        defect_count = self.settings.class_count - 1
        # Examples can be found once there is some confidence, and are needed until it is high.
        needs = confidences**0.4 * (1 - confidences) ** 2
        needs /= 1 + IDLE_PENALTY * components.idle_epochs
        needs[defect_count:] *= LATER_COMPONENT_WEIGHT
        mean_confidence = confidences[:defect_count].mean()
        margin = MARGIN_WEIGHT * mean_confidence**MARGIN_EXPONENT
        exploration = np.interp(mean_confidence, (0, 1), EXPLORATION_WEIGHTS)
        return np.append(needs / (needs.sum() + 0.5), [margin, exploration])


def _choose_index(weights: np.ndarray, position: float) -> int:
    """Map `position` in [0, 1) to an index, in proportion to `weights`."""
    bounds = np.cumsum(weights)
    return int(np.searchsorted(bounds[:-1], position * bounds[-1], side="right"))


_STRATEGIES: dict[str, Factory[Strategy]] = {
    "default": DefaultStrategy,
    "margin": MarginStrategy,
    "random": RandomStrategy,
}


def create_strategy(name: str, settings: LearnerSettings) -> Strategy:
    """Return a built-in strategy, or one from the entry point group `fedlabel.strategies`."""
    return find_factory("fedlabel.strategies", _STRATEGIES, name)(settings)
