"""Selection strategies turn the default learner's public state into the scorer of one round."""

from dataclasses import dataclass
from typing import Protocol

import numpy as np

from fedlabel.learning.model.encoder import Encoder
from fedlabel.learning.model.scorer import Scorer
from fedlabel.learning.selection import scorers
from fedlabel.learning.training.components import Components, compute_confidences, create_components
from fedlabel.learning.training.interface import LearnerSettings, LearnerState, RoundContext
from fedlabel.learning.training.plugins import Factory, find_factory
from fedlabel.learning.training.state import read_section
from fedlabel.learning.training.survey import Survey
from fedlabel.learning.training.yields import BAND_EDGES, Yields, estimate_yields

# Frequencies of rounds, relative to a total of at most 1 for the rounds that seek examples.
EXPLORATION_WEIGHT = 0.07
MARGIN_WEIGHT = 2.0
MARGIN_EXPONENT = 2.5
"""Margin rounds take over only once most classes are known."""
ABUNDANCE_WEIGHT = 15.0
ABUNDANCE_EXPONENT = 6
"""If most ordinary frames are defects, margin and random rounds replace the search for them."""
ADDITIONAL_COMPONENT_WEIGHT = 0.33
NEED_SATURATION = 0.1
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
        if context.min_sampled_unit_count or not components.information.any():
            return scorers.assemble_scorer(encoder, [], [])
        return scorers.create_margin_scorer(encoder, components)


@dataclass(frozen=True)
class DefaultStrategy:
    """Each round seeks examples of a component, or samples the margin, a novelty band or the pool.

    A round has one purpose because it has one threshold, and scores of different purposes are not
    comparable. Rounds follow a low-discrepancy sequence, so any few of them have the intended mix.
    """

    settings: LearnerSettings

    def create_scorer(self, state: LearnerState, context: RoundContext) -> Scorer:
        encoder, components = read_section(state, Encoder), read_section(state, Components)
        confidences = compute_confidences(components, self.settings.feature_count)
        yields = estimate_yields(read_section(state, Yields))
        purpose_position, band_position = (context.round_index + 1) * _SEQUENCE_STEPS % 1
        if context.min_sampled_unit_count:
            pool_share = read_section(state, Survey).unit_count / context.min_sampled_unit_count
            band = _choose_index(_compute_even_weights(pool_share), band_position)
            untrained = create_components(encoder.embedding, components.classes[:1])
            return scorers.create_exploration_scorer(encoder, untrained, band)
        weights = _compute_weights(components, confidences, yields[0])
        index = _choose_index(weights, purpose_position)
        if index == len(weights) - 1 or not components.information.any():
            band = _choose_index(yields**2, band_position)
            return scorers.create_exploration_scorer(encoder, components, band)
        if index < len(confidences):
            confidence = float(confidences[index])
            return scorers.create_example_scorer(encoder, components, index, yields, confidence)
        if index == len(confidences):
            return scorers.create_margin_scorer(encoder, components)
        return scorers.assemble_scorer(encoder, [], [])


def _compute_even_weights(pool_share: float) -> np.ndarray:
    """Return each band's share of the rounds, if the whole pool may get at most `pool_share`."""
    preferred = estimate_yields(Yields()) ** 2
    limits = -np.diff(np.exp(-BAND_EDGES)) * pool_share
    # A band that is too small for its share passes the excess to the next less novel one.
    weights = preferred / preferred.sum()
    for band in range(len(weights) - 1, 0, -1):
        excess = max(0.0, weights[band] - limits[band])
        weights[band - 1 : band + 1] += excess, -excess
    return np.asarray(weights)


def _compute_weights(
    components: Components, confidences: np.ndarray, ordinary_yield: float
) -> np.ndarray:
    """Return the frequency of each component's rounds, then of margin, random and exploration."""
    needs = (1 - confidences) ** 2 / (1 + IDLE_PENALTY * components.idle_epochs)
    needs[components.is_additional] *= ADDITIONAL_COMPONENT_WEIGHT
    mean_confidence = confidences[~components.is_additional].mean()
    abundance = ABUNDANCE_WEIGHT * ordinary_yield**ABUNDANCE_EXPONENT
    margin = (MARGIN_WEIGHT + abundance) * mean_confidence**MARGIN_EXPONENT
    other_weights = [margin, abundance * (1 - mean_confidence), EXPLORATION_WEIGHT]
    return np.append(needs / (needs.sum() + NEED_SATURATION), other_weights)


def _choose_index(weights: np.ndarray, position: float) -> int:
    """Map `position` in [0, 1) to an index, in proportion to `weights`."""
    bounds = np.cumsum(weights)
    return int(np.searchsorted(bounds[:-1], position * bounds[-1], side="right"))


BUILT_IN_STRATEGIES: dict[str, Factory[Strategy]] = {
    "default": DefaultStrategy,
    "margin": MarginStrategy,
    "random": RandomStrategy,
}


def create_strategy(name: str, settings: LearnerSettings) -> Strategy:
    """Return a built-in strategy, or one from the entry point group `fedlabel.strategies`."""
    return find_factory("fedlabel.strategies", BUILT_IN_STRATEGIES, name)(settings)
