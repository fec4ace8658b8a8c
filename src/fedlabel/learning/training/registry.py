"""Finds a learner by the name in the federation file."""

from fedlabel.learning.interface import Learner, LearnerSettings
from fedlabel.learning.training.learner import DefaultLearner
from fedlabel.learning.training.plugins import Factory, find_factory

_LEARNERS: dict[str, Factory[Learner]] = {"default": DefaultLearner}


def create_learner(name: str, settings: LearnerSettings) -> Learner:
    """Return a built-in learner, or one from the entry point group `fedlabel.learners`."""
    return find_factory("fedlabel.learners", _LEARNERS, name)(settings)
