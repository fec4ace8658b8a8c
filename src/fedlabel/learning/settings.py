"""The learner that a federation names, and the checks of all settings that planning depends on."""

import functools
import importlib.metadata
import math

from fedlabel.core.accounting import Purpose, charge_to_rho, compute_budgets
from fedlabel.core.federation import Federation
from fedlabel.core.messages import PROTOCOL_VERSION, Versions
from fedlabel.core.state import PublicState
from fedlabel.learning.batching import validate_daily_budget
from fedlabel.learning.calendars import validate_calendar
from fedlabel.learning.interface import Learner, LearnerSettings
from fedlabel.learning.learner import create_learner
from fedlabel.learning.model.classifier import Classifier


def compute_learner_settings(federation: Federation, site_count: int = 0) -> LearnerSettings:
    """The default `site_count` is that of `federation`."""
    site_count = site_count or len(federation.members)
    budgets = compute_budgets(federation.privacy)
    return LearnerSettings(
        feature_count=federation.feature_count,
        class_count=len(federation.classes),
        statistics_rho=charge_to_rho(budgets[Purpose.STATISTICS]),
        tail_rho=charge_to_rho(budgets[Purpose.TAILS]),
        training_rho=charge_to_rho(budgets[Purpose.TRAINING]),
        noise_std=math.sqrt(site_count / federation.count_honest_sites(site_count)),
        unit_lifetime_days=federation.privacy.unit_lifetime_days,
        strategy=federation.strategy,
        options=federation.learner_options,
    )


@functools.lru_cache(maxsize=4)
def get_learner(federation: Federation) -> Learner:
    return create_learner(federation.learner, compute_learner_settings(federation))


@functools.lru_cache(maxsize=4)
def get_versions(federation: Federation) -> Versions:
    software = importlib.metadata.version("fedlabel")
    return Versions(software, PROTOCOL_VERSION, get_learner(federation).version)


def validate_settings(federation: Federation) -> None:
    """Raise `InvalidInputError` for a setting with which no round could be planned."""
    for member in federation.members:
        validate_calendar(member)
    validate_daily_budget(federation.select_active())
    get_learner(federation.select_active())


def export_classifier(state: PublicState) -> Classifier:
    """Return the classifier of the latest published version, whatever the present roster."""
    federation = state.get_federation()
    settings = compute_learner_settings(federation, len(state.published_lineage.members))
    learner = create_learner(federation.learner, settings)
    return learner.export_classifier(state.revert_learner(state.published_arrays))
