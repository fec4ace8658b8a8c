"""An empirical lower bound on epsilon, from the optimal test for one worst-case unit.

Three sites run the real protocol. One colludes, and holds all frames but the canary, so the
coalition knows every other contribution. A replica of the canary's site, which always holds the
canary and adds no noise, gives the vector that the canary would add to each sum. The test is the
likelihood ratio of the opened sums with and without those vectors.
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
from fedlabel.core.entries import Entry
from fedlabel.core.federation import PrivacySettings
from fedlabel.core.masks import open_sum
from fedlabel.core.mechanisms.reservation import ReservationQuery
from fedlabel.core.messages import Reply, Request, StepRequest
from fedlabel.core.noise import NoiseSource
from fedlabel.core.one_sided_noise import compute_geometric_mean, count_geometric_draws
from fedlabel.services.protocol.entries import Step
from fedlabel.tools.audit.alliance import (
    CLASS_CENTERS,
    COMMON_DEFECT,
    RARE_DEFECT,
    StaffedAlliance,
    create_member,
    draw_frames,
    draw_ordinary_frames,
    label_next_frame,
)
from fedlabel.tools.audit.replay import remove_masks
from fedlabel.tools.audit.statistics import Accuracy, estimate_accuracy, run_trials
from fedlabel.tools.simulation.in_process import Wrappers, derive_masking_key

_COLLUDER, _CANARY_SITE = "site_0", "site_1"
_COLLUDER_FRAME_COUNT = 5000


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


@dataclasses.dataclass(frozen=True)
class ScaledNoise:
    """A deliberately faulty `NoiseSource`."""

    source: NoiseSource
    scale: float

    def draw_gaussian(self, count: int, honest_site_count: int) -> np.ndarray:
        samples: np.ndarray = self.source.draw_gaussian(count, honest_site_count) * self.scale
        return samples.astype(np.int64)

    def draw_pad(self, pad_level: int, honest_site_count: int) -> int:
        return self.source.draw_pad(pad_level, honest_site_count) if self.scale else 0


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
    alliance = _ObservedAlliance(options.noise_scale, seed)
    alliance.sites[_COLLUDER].pool.ingest(draw_ordinary_frames(_COLLUDER_FRAME_COUNT, generator))
    # An outlier is picked early. A label that contradicts its neighbours keeps a large gradient.
    canary = dataclasses.replace(
        draw_frames(np.array([RARE_DEFECT]), generator),
        features=1.2 * CLASS_CENTERS[[COMMON_DEFECT]],
    )
    alliance.replica.pool.ingest(canary)
    is_present = bool(generator.integers(2))
    if is_present:
        alliance.sites[_CANARY_SITE].pool.ingest(canary)
    with asyncio.Runner() as runner:
        for _ in range(options.round_count):
            runner.run(alliance.run_period())
            runner.run(label_next_frame(alliance.replica))
    return Trial((alliance.log_likelihood_ratio > 0) == is_present, alliance.canary_rho)


def _scale_noise(scale: float) -> Wrappers:
    return Wrappers(wrap_noise=lambda _, source: ScaledNoise(source, scale))


class _ObservedAlliance(StaffedAlliance):
    def __init__(self, noise_scale: float, seed: int) -> None:
        members = [create_member(index, expert_count=200) for index in range(3)]
        super().__init__(members, PrivacySettings(), seed, _scale_noise(noise_scale))
        noise_free = StaffedAlliance(members, PrivacySettings(), seed, _scale_noise(0))
        self.replica = noise_free.sites[_CANARY_SITE]
        self.log_likelihood_ratio = self.canary_rho = 0.0
        self._messages: dict[str, np.ndarray] = {}
        self._replica_message = np.zeros(0, np.uint64)

    async def call(self, site_name: str, request: Request) -> Reply:
        if site_name == _CANARY_SITE:
            self._replica_message = (await self.replica.participant.handle(request)).vector
        reply = await super().call(site_name, request)
        if isinstance(request, StepRequest):
            self._messages[site_name] = reply.vector
            if len(self._messages) == len(self.sites):
                self._observe_sum(request.entry)
                self._messages = {}
        return reply

    def _observe_sum(self, entry: Entry) -> None:
        known, canary = (
            remove_masks(derive_masking_key(name), message, entry, self.federation)
            for name, message in [
                (_COLLUDER, self._messages[_COLLUDER]),
                (_CANARY_SITE, self._replica_message),
            ]
        )
        residual = open_sum(self._messages.values()) - known
        query = entry.action.query if isinstance(entry.action, Step) else None
        if not isinstance(query, ReservationQuery):
            canary, residual = canary / NOISE_STD, residual / NOISE_STD
            self.log_likelihood_ratio += float(canary @ (residual - canary / 2))
            self.canary_rho += float(canary @ canary) / 2
        elif canary[0]:
            honest_count, pad = self.federation.honest_site_count, max(1, int(residual[0]))
            shape = honest_count * count_geometric_draws(query.pad_level, honest_count)
            mean = compute_geometric_mean(query.pad_level, honest_count)
            self.log_likelihood_ratio += math.log(pad / (pad + shape - 1) * (1 + 1 / mean))
