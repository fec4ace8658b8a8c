"""The paired replay: how much do the opened sums change if a defect moves to another site?

Two copies of the suspects follow one public log. The sum of |difference|^2 / (2 sigma^2) over its
steps is the divergence rho between the two worlds along that log, for any observer.
"""

import asyncio
import functools
import math
from typing import NamedTuple

import msgspec
import numpy as np

from fedlabel.core.accounting import NOISE_STD
from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.core.mechanisms.reservation import ReservationQuery
from fedlabel.tools.audit.alliance import Observation, StaffedAlliance
from fedlabel.tools.audit.settings import SUSPECTS, World, WorldOptions
from fedlabel.tools.audit.statistics import run_trials

MAX_RHO = 0.02
"""It allows about 54% correct guesses."""
MAX_DIFFERING_SHARE = 0.02


class LocationResult(msgspec.Struct, frozen=True):
    options: WorldOptions
    trial_count: int
    max_rho: float
    """Up to the first test of the barrier whose outcome differs between the worlds."""
    differing_trial_count: int
    """Trials with such a test, or with different counts of picks."""
    test_count: int
    late_test_count: int

    def list_violations(self) -> list[str]:
        violations = [f"rho exceeds {MAX_RHO}"] if self.max_rho > MAX_RHO else []
        if self.differing_trial_count > math.ceil(MAX_DIFFERING_SHARE * self.trial_count):
            violations.append(f"the barrier differs in over {MAX_DIFFERING_SHARE:.0%} of trials")
        return violations


class Trial(NamedTuple):
    rho: float
    has_diverged: bool
    test_count: int
    late_test_count: int


def compute_rho(difference: np.ndarray) -> float:
    return float(np.square(difference / NOISE_STD).sum() / 2)


class _PairedAlliance(StaffedAlliance):
    rho = 0.0
    has_diverged = False
    test_count = late_test_count = 0

    async def observe_step(self, observation: Observation) -> None:
        query, vectors, shadow_vectors = observation
        total = np.sum(list(vectors.values()), axis=0)
        colluders = [vector for name, vector in vectors.items() if name not in SUSPECTS]
        other = np.sum([*shadow_vectors.values(), *colluders], axis=0)
        if isinstance(query, BarrierQuery):
            self.test_count += 1
            self.late_test_count += bool(total)
            self.has_diverged |= bool(total) != bool(other)
        elif isinstance(query, ReservationQuery):
            self.has_diverged |= bool(total != other)
        elif not self.has_diverged:
            self.rho += compute_rho(total - other)


def audit_location(
    options: WorldOptions, seeds: range, process_count: int | None = None
) -> LocationResult:
    trials = run_trials(functools.partial(run_trial, options), seeds, process_count)
    rhos, *counts = zip(*trials, strict=True)
    return LocationResult(options, len(trials), max(rhos), *map(sum, counts))


def run_trial(options: WorldOptions, seed: int) -> Trial:
    """The suspects take turns at holding the defect in the world that writes the log."""
    with asyncio.Runner() as runner:
        alliance = options.create_alliance(_PairedAlliance, seed, runner)
        shadows = {name: alliance.add_shadow(name) for name in SUSPECTS}
        worlds = [
            World(options, alliance.sites, SUSPECTS[seed % 2], seed),
            World(options, shadows, SUSPECTS[1 - seed % 2], seed),
        ]
        while alliance.round_index < options.round_count and not alliance.has_diverged:
            for world in worlds:
                world.upload_frames(alliance)
            alliance.run_period()
    return Trial(alliance.rho, alliance.has_diverged, alliance.test_count, alliance.late_test_count)
