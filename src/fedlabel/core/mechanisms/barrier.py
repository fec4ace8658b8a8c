"""The test of whether every site has finished a batch.

A finished site adds 0 and any other a uniform element, so the sum shows only "all" or "not all".
One more pick would delay a site by one claim. So a site is finished only once its experts have
found the queue empty in a noisy number of idle slots, each as long as the site takes for a frame.
The noise is drawn once for a batch. All of its tests are functions of one noisy number of
sensitivity 1, and each pick pays `Purpose.BARRIER` once.
"""

import math
from statistics import NormalDist
from typing import NamedTuple

import msgspec
import numpy as np

from fedlabel.core.accounting import BARRIER_DELTA_SHARE, NOISE_STD, Purpose, compute_budgets
from fedlabel.core.federation import Federation, PrivacySettings
from fedlabel.core.noise import NoiseSource


class QueueProgress(NamedTuple):
    open_count: int
    """The assignments that the barrier waits for."""
    idle_slot_count: float
    """Between the last release of picks and the public time of the test."""


def compute_wait_moments(settings: PrivacySettings) -> tuple[float, float]:
    """Return the mean and the standard deviation of the idle slots that a site waits for.

    The mean makes the wait exceed one slot, except with the barrier's share of delta.
    """
    std = NOISE_STD / math.isqrt(compute_budgets(settings)[Purpose.BARRIER])
    return 1 - std * NormalDist().inv_cdf(0.99 * settings.delta * BARRIER_DELTA_SHARE), std


def draw_wait(source: NoiseSource, settings: PrivacySettings) -> float:
    """Return a batch's number of idle slots. The site draws all of this noise itself."""
    mean, std = compute_wait_moments(settings)
    return mean + std * int(source.draw_gaussian(1, honest_site_count=1)[0]) / NOISE_STD


class BarrierQuery(msgspec.Struct, frozen=True, tag="barrier"):
    test_time: int
    is_timed: bool
    """False only with `manual_rounds`. Such a test has no noise, and is outside the guarantee."""

    def get_length(self) -> int:
        return 1

    def validate(self) -> None:
        """`fedlabel.core.validation` compares the query with the only test that is due."""

    def is_finished(self, progress: QueueProgress, wait_slot_count: float) -> bool:
        has_waited = progress.idle_slot_count >= wait_slot_count or not self.is_timed
        return has_waited and not progress.open_count

    def compute_vector(
        self, progress: QueueProgress, wait_slot_count: float, source: NoiseSource
    ) -> np.ndarray:
        is_finished = self.is_finished(progress, wait_slot_count)
        return np.array([source.draw_uniform() * (not is_finished)], np.int64)

    def draw_noise(self, source: NoiseSource, federation: Federation) -> np.ndarray:
        return np.zeros(1, np.int64)
