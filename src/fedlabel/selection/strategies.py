"""Selection strategies turn the learner's public state into the scorer of one round."""

from typing import Protocol

import numpy as np
from msgspec.structs import replace

from fedlabel.model.encoder import Encoder
from fedlabel.model.scorer import Scorer
from fedlabel.training.interface import LearnerSettings, LearnerState, RoundContext
from fedlabel.training.learner import DefaultLearner
from fedlabel.training.plugins import Factory, find_factory
from fedlabel.training.state import read_section


class Strategy(Protocol):
    def create_scorer(self, state: LearnerState, context: RoundContext) -> Scorer: ...


class RandomStrategy:
    def __init__(self, settings: LearnerSettings) -> None:
        self._learner = DefaultLearner(settings)

    def create_scorer(self, state: LearnerState, context: RoundContext) -> Scorer:
        encoder = read_section(state, Encoder)
        empty = np.zeros(0, np.float32)
        weights = np.zeros((encoder.output_count, 0), np.float32)
        return Scorer(
            encoder, "random", weights, empty, np.zeros(0, np.int64), empty, empty, jitter=1.0
        )


class MarginStrategy(RandomStrategy):
    def create_scorer(self, state: LearnerState, context: RoundContext) -> Scorer:
        model = self._learner.export_classifier(state)
        zeros = np.zeros(model.class_count, np.float32)
        sizes = np.ones(model.class_count, np.int64)
        return Scorer(
            model.encoder, "margin", model.weights, model.biases, sizes, zeros, zeros, 1.0, 0.01
        )


class DefaultStrategy(MarginStrategy):
    def create_scorer(self, state: LearnerState, context: RoundContext) -> Scorer:
        if context.round_index % 2:
            # Without jitter, the smallest margins differ by less than the quantization error.
            return replace(super().create_scorer(state, context), jitter=2.0)
        encoder = read_section(state, Encoder)
        ones = np.ones(1, np.float32)
        weights = np.zeros((encoder.output_count, 1), np.float32)
        return Scorer(encoder, "novelty", weights, 0 * ones, np.ones(1, np.int64), 20 * ones, ones)


_STRATEGIES: dict[str, Factory[Strategy]] = {
    "default": DefaultStrategy,
    "margin": MarginStrategy,
    "random": RandomStrategy,
}


def create_strategy(name: str, settings: LearnerSettings) -> Strategy:
    """Return a built-in strategy, or one from the entry point group `fedlabel.strategies`."""
    return find_factory("fedlabel.strategies", _STRATEGIES, name)(settings)
