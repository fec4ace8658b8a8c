"""An empirical lower bound on epsilon, from the optimal test for one worst-case unit.

Three sites run the real protocol. One colludes, and holds all frames but the canary, so the
coalition knows every other contribution. A shadow of the canary's site, which differs from it by
the canary, gives the vector that the canary would add to each sum. The test is the
likelihood ratio of the opened sums with and without those vectors. The teams are on call, because a
draw with fillers would discard a site's only unit.
"""

import asyncio
import dataclasses
import functools
import math
from statistics import NormalDist
from typing import NamedTuple

import msgspec
import numpy as np

from fedlabel.core.accounting import NOISE_STD
from fedlabel.core.federation import PrivacySettings
from fedlabel.core.mechanisms.sums import LearnerQuery
from fedlabel.tools.audit.alliance import (
    COMMON_DEFECT,
    RARE_DEFECT,
    Observation,
    StaffedAlliance,
    compute_class_centers,
    create_on_call_scenario,
    draw_frames,
    draw_ordinary_frames,
)
from fedlabel.tools.audit.statistics import Accuracy, estimate_accuracy, run_trials

_COLLUDER, _CANARY_SITE = "site_0", "site_1"
_FEATURE_COUNT = 48
_COLLUDER_FRAME_COUNT = 600
"""So few that the canary gets a label within the first day."""


@dataclasses.dataclass(frozen=True)
class MembershipOptions:
    noise_scale: float = 1.0
    """Multiplies the simulated sites' Gaussian noise. Below 1, it models a faulty build."""
    round_count: int = 48


class MembershipResult(msgspec.Struct, frozen=True):
    options: MembershipOptions
    trial_count: int
    accuracy: Accuracy
    mean_canary_rho: float
    """What the canary pays, or would pay, for its Gaussian sums."""
    declared_epsilon: float
    epsilon_lower_bound: float
    """At 97.5% confidence, assuming the trade-off curve of a Gaussian mechanism."""
    distribution_free_lower_bound: float
    """Without that assumption. It cannot exceed about ln(trial_count / 4)."""


class Trial(NamedTuple):
    is_correct: bool
    canary_rho: float


def audit_membership(
    options: MembershipOptions, seeds: range, process_count: int | None = None
) -> MembershipResult:
    trials = run_trials(functools.partial(run_trial, options), seeds, process_count)
    is_correct, rhos = map(np.array, zip(*trials, strict=True))
    accuracy, privacy = estimate_accuracy(is_correct), PrivacySettings()
    # With a fair coin, accuracy is at most Phi(mu / 2) under mu-Gaussian DP, and at most
    # (e^epsilon + delta) / (e^epsilon + 1) under (epsilon, delta)-DP.
    lower_bound = max(0.5, accuracy.lower_bound)
    return MembershipResult(
        options,
        len(trials),
        accuracy,
        float(rhos.mean()),
        privacy.epsilon,
        compute_gaussian_epsilon(2 * NormalDist().inv_cdf(lower_bound), privacy.delta),
        max(0.0, math.log((lower_bound - privacy.delta) / (1 - lower_bound))),
    )


def compute_gaussian_epsilon(mu: float, delta: float) -> float:
    """Return the epsilon of a Gaussian mechanism of sensitivity `mu`, rounded down to 0.01."""

    def compute_delta(epsilon: float) -> float:
        upper, lower = (math.erfc((epsilon / mu + sign * mu / 2) / 2**0.5) for sign in (-1, 1))
        return (upper - math.exp(epsilon) * lower) / 2

    step_count = 0
    while mu > 0 and compute_delta((step_count + 1) / 100) >= delta:
        step_count += 1
    return step_count / 100


def run_trial(options: MembershipOptions, seed: int) -> Trial:
    generator = np.random.default_rng(seed)
    # An outlier is picked early. A label that contradicts its neighbours keeps a large gradient.
    canary = draw_frames(np.array([RARE_DEFECT]), generator, _FEATURE_COUNT)
    canary.features[:] = 1.2 * compute_class_centers(_FEATURE_COUNT)[COMMON_DEFECT]
    is_present = bool(generator.integers(2))
    with asyncio.Runner() as runner:
        scenario = create_on_call_scenario([200] * 3)
        scenario = msgspec.structs.replace(scenario, feature_count=_FEATURE_COUNT)
        alliance = _ObservedAlliance(scenario, seed, runner, options.noise_scale)
        alliance.is_present, shadow = is_present, alliance.add_shadow(_CANARY_SITE)
        frames = draw_ordinary_frames(_COLLUDER_FRAME_COUNT, generator, _FEATURE_COUNT)
        alliance.sites[_COLLUDER].pool.ingest(frames)
        (alliance.sites[_CANARY_SITE] if is_present else shadow).pool.ingest(canary)
        for _ in range(options.round_count):
            alliance.run_period()
    return Trial((alliance.log_likelihood_ratio > 0) == is_present, alliance.canary_rho)


class _ObservedAlliance(StaffedAlliance):
    is_present = False
    log_likelihood_ratio = canary_rho = 0.0

    async def observe_step(self, observation: Observation) -> None:
        query, vectors, shadow_vectors = observation
        (shadow_vector,) = shadow_vectors.values()
        canary = (vectors[_CANARY_SITE] - shadow_vector) * (1 if self.is_present else -1)
        residual = np.sum(list(vectors.values()), axis=0) - vectors[_COLLUDER]
        if isinstance(query, LearnerQuery):
            canary, residual = canary / NOISE_STD, residual / NOISE_STD
            self.log_likelihood_ratio += float(canary @ (residual - canary / 2))
            self.canary_rho += float(canary @ canary) / 2
