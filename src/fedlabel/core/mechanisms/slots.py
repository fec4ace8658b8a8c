"""How many of a site's drawn units get a slot, and how many of those the full weight.

Units are drawn independently, and ranked by values of their own. Each count of drawn units is read
only as `count - noise`, and the cutoff for the full weight adds the picks' noise. With one more
unit and 1 more noise, every decision is thus the same, and no label falls below the cutoff.
docs/privacy.md has the argument.
"""

import functools
import math
from collections.abc import Sequence
from statistics import NormalDist
from typing import NamedTuple

import numpy as np

from fedlabel.core.accounting import (
    FULL_WEIGHT,
    MAX_FILLER_WEIGHT,
    NOISE_STD,
    SLOT_DELTA_SHARE,
    Purpose,
    compute_budgets,
)
from fedlabel.core.federation import PrivacySettings
from fedlabel.core.mechanisms.draw import SiteSlots
from fedlabel.core.noise import NoiseSource

MAX_STAGE_COUNT = 16
"""Of the search for the rate of fillers."""
_FIRST_POOL_SIZE = 50_000
"""The first stage draws the missing fillers if the weights of the site's units add up to this."""
_MAX_RATE = 1e4
_STAGE_FACTOR_RANGE = (1.1, 16)
_GROUP_PERCENTAGE = 15
"""Of what a pick pays for noise in a draw with fillers. No margin depends on a group's noise."""
_USUAL_DAY_DRAW_COUNT = 16
"""`compute_day_margin` is tight for this many draws, and valid for any number."""


class CountNoise(NamedTuple):
    """Discrete Gaussian noise for a count, to which each unit adds `amplitude`."""

    amplitude: int

    @property
    def std(self) -> float:
        return NOISE_STD / self.amplitude

    def draw_count(self, count: int, source: NoiseSource) -> tuple[float, int]:
        """Return `count` minus the noise, and the noise rounded down. The site draws all of it."""
        noise = int(source.draw_gaussian(1, honest_site_count=1)[0])
        return (count * self.amplitude - noise) / self.amplitude, noise // self.amplitude


class SlotNoise(NamedTuple):
    picks: CountNoise
    groups: CountNoise
    fillers: CountNoise
    delta: float
    """For each of the two ways in which a draw's noise can exceed its margin."""

    def _compute_margin(self, variance: float, event_count: int = 1) -> float:
        return 1 - math.sqrt(variance) * NormalDist().inv_cdf(self.delta / event_count)

    def compute_cutoff_margin(self) -> int:
        """Return the slots by which the mean cutoff for the full weight precedes the last one."""
        return math.ceil(self._compute_margin(self.picks.std**2) - 1)

    def compute_length_margin(self, stage_count: int, has_picks: bool) -> float:
        """Return how far the noisy count of the fillers, or of all units, may exceed the truth."""
        variance = has_picks * self.picks.std**2 + stage_count * self.fillers.std**2
        return self._compute_margin(variance, 2 * MAX_STAGE_COUNT)

    def compute_day_margin(self, draw_count: int) -> float:
        """Bound the sum of a day's first `draw_count` noises, for all such counts at once."""
        scale = self.picks.std * math.sqrt(-math.log(self.delta) / 2 / _USUAL_DAY_DRAW_COUNT)
        return 1 + scale * (_USUAL_DAY_DRAW_COUNT + draw_count)


@functools.cache
def get_slot_noise(settings: PrivacySettings, has_fillers: bool) -> SlotNoise:
    """A drawn unit's slot and training budgets pay for its noise and its effect on label sums.

    With fillers of weight r, that effect is 1 + r label norms for a pick, and 2r for a filler.
    """
    budgets = compute_budgets(settings)
    training = budgets[Purpose.TRAINING]

    def create_noise(weight: int, percentage: int = 100) -> CountNoise:
        label_charge = -(-training * weight**2 // FULL_WEIGHT**2)
        charge = budgets[Purpose.SLOTS] + training - label_charge
        return CountNoise(math.isqrt(charge * percentage // 100))

    pick_weight = FULL_WEIGHT + has_fillers * MAX_FILLER_WEIGHT
    return SlotNoise(
        create_noise(pick_weight, 100 - has_fillers * _GROUP_PERCENTAGE),
        create_noise(pick_weight, has_fillers * _GROUP_PERCENTAGE),
        create_noise(2 * MAX_FILLER_WEIGHT),
        0.99 * settings.delta * SLOT_DELTA_SHARE / 2,
    )


class DayCounts(NamedTuple):
    """The frames that the draws of one budget period have queued at a site."""

    frame_count: int = 0
    noisy_count: float = 0.0


class Truncation(NamedTuple):
    """The first `frame_count` ranked units get a slot, and the first `full_count` full weight."""

    frame_count: int
    full_count: int
    noisy_count: float
    """What later draws of the day may read of `frame_count`."""


class FillerSearch:
    """Raises the rate of fillers in stages until their noisy count suffices for all slots.

    A unit is counted in only one stage, and every counted unit is drawn. The stages ignore the
    picks, or else a defect's picks would keep ordinary units of its site in the pool's sums.
    """

    def __init__(
        self, site: SiteSlots, settings: PrivacySettings, source: NoiseSource, pick_count: int
    ) -> None:
        self._slot_count = site.slot_count
        self._noise = get_slot_noise(settings, has_fillers=True)
        self._source = source
        self._unit_count = pick_count
        self._noisy_pick_count, self._shift = self._noise.picks.draw_count(pick_count, source)
        self._noisy_filler_count = 0.0
        self._stage_count = 0
        self._rate = 0.0

    def plan_stage(self) -> tuple[float, float] | None:
        """Return the next stage's range of `uniform / filler weight`, or `None` at the end."""
        missing_count = self._slot_count - self._count_available(has_picks=False)
        if missing_count <= 0 or self._rate >= _MAX_RATE or self._stage_count == MAX_STAGE_COUNT:
            return None
        found_count = max(0, self._noisy_filler_count)
        # One deviation more than the count, so that few units are drawn in excess.
        factor = (found_count + missing_count) / (found_count + math.sqrt(found_count) + 2)
        # The last stages must reach the units with low weights, if those are all that is left.
        factor = max(factor, 2.0 ** (self._stage_count - MAX_STAGE_COUNT // 2))
        factor = min(max(factor, _STAGE_FACTOR_RANGE[0]), _STAGE_FACTOR_RANGE[1])
        start = self._rate
        self._rate = min(start * factor or missing_count / _FIRST_POOL_SIZE, _MAX_RATE)
        return start, self._rate

    def add_stage(self, filler_count: int) -> None:
        self._noisy_filler_count += self._noise.fillers.draw_count(filler_count, self._source)[0]
        self._unit_count += filler_count
        self._stage_count += 1

    def mark_excess_picks(self, groups: np.ndarray, limits: Sequence[int]) -> np.ndarray:
        """Return which of the ranked picks are beyond the noisy limit of their group.

        The limits are equal at all sites, so a group of one class is cut alike at any of them.
        """
        is_excess = np.zeros(len(groups), np.bool_)
        for group, limit in enumerate(limits, 1):
            shift = self._noise.groups.draw_count(0, self._source)[1]
            is_excess[np.flatnonzero(groups == group)[max(0, limit + shift) :]] = True
        return is_excess

    def truncate_units(self, pick_count: int, reserved_count: int = 0) -> Truncation:
        """`pick_count` omits the excess picks, which rank between the others and the fillers.

        The last `reserved_count` slots never have the full weight, so requests can take them.
        """
        available_count = math.floor(max(map(self._count_available, (False, True))))
        count = max(0, min(self._slot_count, available_count, self._unit_count))
        cutoff = count - reserved_count - self._noise.compute_cutoff_margin() + self._shift
        return Truncation(count, max(0, min(cutoff, count, pick_count)), count)

    def _count_available(self, has_picks: bool) -> float:
        margin = self._noise.compute_length_margin(self._stage_count, has_picks)
        return has_picks * self._noisy_pick_count + self._noisy_filler_count - margin


def compute_mean_cutoff(
    site: SiteSlots, settings: PrivacySettings, day: DayCounts, draw_count: int
) -> int:
    """Return how many picks the day's `draw_count`th draw keeps beside blanks, before the noise."""
    noise = get_slot_noise(settings, has_fillers=False)
    remaining_count = site.draw_allowance - day.noisy_count - noise.compute_day_margin(draw_count)
    cutoff = min(site.slot_count - noise.compute_cutoff_margin(), math.floor(remaining_count))
    # No draw has a negative frame count, so a low cutoff biases the errors of the day's count.
    return cutoff if cutoff >= noise.picks.std / 2 else 0


def truncate_picks(
    pick_count: int,
    mean_cutoff: int,
    max_count: int,
    settings: PrivacySettings,
    source: NoiseSource,
) -> Truncation:
    """For a draw with blanks. `max_count` binds only if the noise has exceeded a margin."""
    noise = get_slot_noise(settings, has_fillers=False)
    noisy_count, shift = noise.picks.draw_count(pick_count, source)
    count = max(0, min(pick_count, mean_cutoff + shift, max_count))
    return Truncation(count, count, min(noisy_count, mean_cutoff))
