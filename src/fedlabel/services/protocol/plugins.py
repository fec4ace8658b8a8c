"""The learner and the strategy that a federation names."""

import functools
import math

from fedlabel.core.accounting import NOISE_STD, Purpose, charge_to_rho, compute_budgets
from fedlabel.core.federation import Federation
from fedlabel.learning.model.classifier import Classifier
from fedlabel.learning.model.scorer import Scorer
from fedlabel.learning.selection.strategies import create_strategy
from fedlabel.learning.training.interface import (
    Learner,
    LearnerQuery,
    LearnerSettings,
    LearnerState,
)
from fedlabel.learning.training.registry import create_learner
from fedlabel.services.protocol.entries import Entry
from fedlabel.services.protocol.state import PublicState


def compute_learner_settings(federation: Federation) -> LearnerSettings:
    budgets = compute_budgets(federation.privacy)
    return LearnerSettings(
        feature_count=federation.feature_count,
        class_count=len(federation.classes),
        statistics_rho=charge_to_rho(budgets[Purpose.STATISTICS]),
        training_rho=charge_to_rho(budgets[Purpose.TRAINING]),
        noise_std=math.sqrt(len(federation.members) / federation.honest_site_count),
    )


@functools.lru_cache(maxsize=4)
def get_learner(federation: Federation) -> Learner:
    return create_learner(federation.learner, compute_learner_settings(federation))


def compute_learner_changes(state: PublicState, entry: Entry) -> LearnerState:
    """Return the learner arrays that follow from `state` and the sum that `entry` opens."""
    if state.federation is None and entry.opening and entry.opening.federation:
        return get_learner(entry.opening.federation).create_state()
    if not (isinstance(state.pending_query, LearnerQuery) and len(entry.total)):
        return {}
    return get_learner(state.get_federation()).apply_sum(
        state.learner, state.get_round().context, state.pending_query, entry.total / NOISE_STD
    )


def create_scorer(state: PublicState) -> Scorer:
    federation = state.get_federation()
    strategy = create_strategy(federation.strategy, compute_learner_settings(federation))
    return strategy.create_scorer(state.learner, state.get_round().context)


def export_classifier(state: PublicState) -> Classifier:
    """Return the classifier of the latest published version."""
    return get_learner(state.get_federation()).export_classifier(state.get_published_learner())
