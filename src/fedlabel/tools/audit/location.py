"""The paired replay: how much do the opened sums change if a defect moves to another site?

Two copies of the suspects follow one public log. The sum of |difference|^2 / (2 sigma^2) over its
steps is the divergence rho between the two worlds along that log.

A defect's picks displace fillers, so the worlds would draw different ordinary units. Suspects of
equal volume therefore exchange their ordinary units and their noise too, which bounds rho for any
observer who does not know the sites of those units. Unequal volumes or cameras allow no exchange.
The product of two independent pairs' differences then estimates the rho of the mean difference.
"""

import asyncio
import functools
import math
from typing import NamedTuple

import msgspec
import numpy as np

from fedlabel.core.accounting import NOISE_STD
from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.tools.audit.alliance import Observation, StaffedAlliance
from fedlabel.tools.audit.settings import SUSPECTS, World, WorldOptions
from fedlabel.tools.audit.statistics import run_trials

MAX_RHO = 0.02
"""It allows about 54% correct guesses."""
MAX_DIFFERING_SHARE = 0.02
_SEED_OFFSET = 2**32
"""Of the second pair's data."""


class LocationResult(msgspec.Struct, frozen=True):
    options: WorldOptions
    trial_count: int
    mean_rho: float
    """Up to the first test of the barrier whose outcome differs between the worlds."""
    rho_error: float
    """The standard error of an estimated `mean_rho`. It is 0 if the suspects are symmetric."""
    differing_trial_count: int
    """Trials with such a test."""
    batch_count: int
    """Those that closed in the same round in both worlds."""

    def list_violations(self) -> list[str]:
        """An estimate passes only if it is below the limit by two standard errors."""
        is_exceeded = self.mean_rho + 2 * self.rho_error > MAX_RHO
        violations = [f"rho is not shown to be below {MAX_RHO}"] if is_exceeded else []
        if self.differing_trial_count > MAX_DIFFERING_SHARE * self.trial_count:
            violations.append(f"the barrier differs in over {MAX_DIFFERING_SHARE:.0%} of trials")
        return violations


class Trial(NamedTuple):
    rho: float
    rho_variance: float
    has_diverged: bool
    batch_count: int


def compute_rho(difference: np.ndarray) -> float:
    return float(np.square(difference / NOISE_STD).sum() / 2)


class _PairedAlliance(StaffedAlliance):
    """The shadows are those of `SUSPECTS`: one other world, and optionally a second pair."""

    rho = rho_variance = 0.0
    has_diverged = False
    batch_count = 0

    async def observe_step(self, observation: Observation) -> None:
        query, vectors, shadow_vectors = observation
        shadows = [shadow_vectors[site] for site in self.noises if site in shadow_vectors]
        copies = np.array([*(vectors[name] for name in SUSPECTS), *shadows])
        sums = copies[::2] + copies[1::2]
        if isinstance(query, BarrierQuery):
            is_blocked = any(vectors[name].any() for name in vectors if name not in SUSPECTS)
            self.has_diverged |= not is_blocked and sums[0].any() != sums[1].any()
            self.batch_count += not (is_blocked or sums[:2].any() or self.has_diverged)
        elif not self.has_diverged:
            differences = (sums[::2] - sums[1::2]) / NOISE_STD
            rho = float(differences[0] @ differences[-1]) / 2
            self.rho += rho
            self.rho_variance += rho**2 * (len(differences) > 1)


def audit_location(
    options: WorldOptions, seeds: range, process_count: int | None = None
) -> LocationResult:
    trials = run_trials(functools.partial(run_trial, options), seeds, process_count)
    rhos, variances, *counts = zip(*trials, strict=True)
    error = math.sqrt(sum(variances)) / len(trials)
    if error and len(trials) > 1:
        error = max(error, float(np.std(rhos, ddof=1)) / math.sqrt(len(trials)))
    return LocationResult(options, len(trials), float(np.mean(rhos)), error, *map(sum, counts))


def run_trial(options: WorldOptions, seed: int) -> Trial:
    """The suspects take turns at holding the defect in the world that writes the log."""
    holder, other = SUSPECTS[seed % 2], SUSPECTS[1 - seed % 2]
    is_symmetric = options.is_symmetric
    with asyncio.Runner() as runner:
        alliance = options.create_alliance(_PairedAlliance, seed, runner)

        def add_world(holder_name: str, data_seed: int) -> World:
            pairs = zip(SUSPECTS, SUSPECTS[::-1] if is_symmetric else SUSPECTS, strict=True)
            shadows = {name: alliance.add_shadow(name, noise_name) for name, noise_name in pairs}
            for shadow in shadows.values():
                alliance.noises[shadow].seed ^= data_seed - seed
            return World(options, shadows, holder_name, data_seed)

        worlds = [World(options, alliance.sites, holder, seed), add_world(other, seed)]
        if not is_symmetric:
            worlds += [add_world(name, seed + _SEED_OFFSET) for name in (holder, other)]
            # With equal noise, both suspects cut a class's picks alike, which lowers the variance.
            for index, world in enumerate(worlds):
                for name in SUSPECTS:
                    alliance.noises[world.sites[name]].count_seed = seed + index // 2 * _SEED_OFFSET
        while alliance.round_index < options.round_count and not alliance.has_diverged:
            for world in worlds:
                world.upload_frames(alliance)
            if options.has_barrier and not options.has_index and alliance.is_round_idle():
                alliance.work_period(has_new_picks=False)
            else:
                alliance.run_period()
    return Trial(
        alliance.rho, alliance.rho_variance, bool(alliance.has_diverged), alliance.batch_count
    )
