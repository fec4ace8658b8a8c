"""The staffing profiles in which results are reported: one common shift, and closed weekends."""

from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fedlabel.tools.simulation.experts import FRAME_SECONDS, ON_DUTY_COUNT
from fedlabel.tools.simulation.scenario import Scenario, ScenarioShift

_SHIFT_START_HOUR = 7
_SHIFT_HOURS = 8
_ON_CALL_CAPACITY = ON_DUTY_COUNT * 3600 // FRAME_SECONDS


class Profile(NamedTuple):
    labels_per_expert: int
    hourly_label_capacity: int | None = None
    works_in_sittings: bool = False
    team_ratio: float = 2.5
    """The largest team's size divided by the smallest's. Nine teams of 120 have 8 to 20."""


PROFILES = {
    "on-call": Profile(40, _ON_CALL_CAPACITY),
    "on-call-17": Profile(17, _ON_CALL_CAPACITY, team_ratio=1),
    "sittings": Profile(40, works_in_sittings=True),
    "rationed": Profile(17),
}


def compute_team_sizes(expert_count: int, site_count: int, team_ratio: float) -> list[int]:
    """Split `expert_count` into sizes that decrease geometrically."""
    bounds = np.cumsum(np.geomspace(team_ratio, 1, site_count))
    return list(map(int, np.diff(np.rint(expert_count * bounds / bounds[-1]), prepend=0)))


def apply_profile(scenario: Scenario, name: str) -> Scenario:
    """Redistribute the scenario's experts. The first site gets the largest team."""
    profile, total = PROFILES[name], sum(site.expert_count for site in scenario.sites)
    team_sizes = compute_team_sizes(total, len(scenario.sites), profile.team_ratio)
    sites = tuple(
        replace(
            site,
            expert_count=size,
            shifts=(ScenarioShift(_SHIFT_START_HOUR, _SHIFT_HOURS, size),),
            closed_weekdays=("sat", "sun"),
            hourly_label_capacity=profile.hourly_label_capacity,
            works_in_sittings=profile.works_in_sittings,
        )
        for site, size in zip(scenario.sites, team_sizes, strict=True)
    )
    return replace(scenario, sites=sites, max_labels_per_expert_per_day=profile.labels_per_expert)
