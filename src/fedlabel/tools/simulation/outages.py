"""Outages of the sites' servers, and the rounds that wait for them."""

import math

import numpy as np
from msgspec.structs import replace

from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.tools.simulation.scenario import Outage, Scenario

_DAYS_PER_MONTH = 30
_MIN_HOURS = 2
_MAX_HOURS = 96


def add_outages(scenario: Scenario, monthly_count: float, seed: int) -> Scenario:
    """Give each site a mean of `monthly_count` outages a month, of log-uniform duration."""
    month_count = scenario.round_count * scenario.round_seconds / SECONDS_PER_DAY / _DAYS_PER_MONTH
    sites = []
    for site in scenario.sites:
        rng = np.random.default_rng([abs(seed), abs(site.site), len(scenario.sites), 2])
        starts = rng.integers(scenario.round_count, size=rng.poisson(monthly_count * month_count))
        hours = _MIN_HOURS * (_MAX_HOURS / _MIN_HOURS) ** rng.random(len(starts))
        drawn = (
            Outage(start, math.ceil(3600 * duration / scenario.round_seconds))
            for start, duration in zip(sorted(starts.tolist()), hours, strict=True)
        )
        sites.append(replace(site, outages=(*site.outages, *drawn)))
    return replace(scenario, sites=tuple(sites))


class OutageWait:
    """Tells in which periods a round would only wait in its prepare phase, which changes nothing.

    The simulation runs such a round in the first period in which it can end.
    """

    def __init__(self, scenario: Scenario) -> None:
        self._wait_seconds = [
            scenario.declare_member(site).max_wait_seconds for site in scenario.sites
        ]
        self._last_time = 0.0
        self._was_in_last_round = [False] * len(scenario.sites)

    def is_waiting(self, is_reachable: list[bool], time: float) -> bool:
        return any(
            seconds is None or (self._was_in_last_round[index] and time - self._last_time < seconds)
            for index, seconds in enumerate(self._wait_seconds)
            if not is_reachable[index]
        )

    def record_round(self, is_reachable: list[bool], time: float) -> None:
        self._was_in_last_round, self._last_time = is_reachable, time
