"""The test of whether every site has finished a batch.

A finished site adds 0 and any other a uniform element, so the sum shows only "all" or "not all".
A site is finished once every pick has an answer, and its experts have since been idle for a noisy
number of slots. A slot is the time of one expert for one frame. Time that answers take beyond a
slot comes out of a public allowance, whose rest the site waits out too. So one more pick changes
the count by at most 1. The noise is drawn once for each release, and a pick pays `Purpose.BARRIER`
once. docs/privacy.md has the argument and its conditions.
"""

import math
from collections.abc import Sequence
from statistics import NormalDist
from typing import NamedTuple

import msgspec
import numpy as np

from fedlabel.core.accounting import BARRIER_DELTA_SHARE, NOISE_STD, Purpose, compute_budgets
from fedlabel.core.federation import Federation, PrivacySettings
from fedlabel.core.noise import NoiseSource

UNCOUNTED_SLOT_COUNT = 2
"""Of each expert. Otherwise a large team could serve the wait while a last frame is still open."""


class QueueProgress(NamedTuple):
    open_count: int
    """The assignments that the barrier waits for."""
    idle_slot_count: float
    """Between the last release of picks and the public time of the test.

    The unused allowance has been subtracted.
    """


def scale_slot(base_seconds: float, frame_seconds: float) -> float:
    """Return the shortest power of two times `base_seconds` that covers `frame_seconds`."""
    exponent = math.ceil(math.log2(max(frame_seconds / base_seconds, 1e-6)))
    return math.ldexp(base_seconds, exponent)


def count_idle_slots(
    intervals: Sequence[tuple[float, float]], end_time: float, slot_seconds: float
) -> float:
    """Return the slots that one expert's disjoint idle `intervals` count for until `end_time`."""
    seconds = sum(max(0, min(end, end_time) - start) for start, end in intervals)
    return max(0, seconds / slot_seconds - UNCOUNTED_SLOT_COUNT)


def count_unused_allowance(
    allowance: float, reserved_count: float, answer_slots: Sequence[float]
) -> float:
    """Return the idle slots that stand in for long answers, and for `reserved_count` answers."""
    overrun = sum(max(0, slots - 1) for slots in answer_slots)
    return max(0, allowance - min(overrun, sum(answer_slots) - reserved_count))


def compute_wait_moments(settings: PrivacySettings, release_count: int = 1) -> tuple[float, float]:
    """Return the mean and the standard deviation of the idle slots that a site waits for.

    Except with the barrier's share of delta for the whole batch, each wait exceeds one slot.
    """
    std = NOISE_STD / math.isqrt(compute_budgets(settings)[Purpose.BARRIER])
    delta = 0.99 * settings.delta * BARRIER_DELTA_SHARE / (release_count * (release_count + 1))
    return 1 - std * NormalDist().inv_cdf(delta), std


def draw_wait(source: NoiseSource, settings: PrivacySettings, release_count: int) -> float:
    """Return the idle slots after a batch's latest release. The site draws all of this noise."""
    mean, std = compute_wait_moments(settings, release_count)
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
