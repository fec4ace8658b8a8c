"""The two queries that can be the last step of a round."""

import msgspec
import numpy as np

from fedlabel.core.federation import Federation
from fedlabel.core.mechanisms.sums import Tails
from fedlabel.core.noise import NoiseSource
from fedlabel.core.one_sided_noise import MAX_NOISE_LEVEL, compute_count_charge
from fedlabel.core.refusals import require


class Forecast(msgspec.Struct, frozen=True):
    """Public estimates for pacing. No promise and no privacy bound depends on them."""

    pick_count: float
    exclusive_count: float
    """The most picks of one defect that the plan allowed."""
    assigned_count: float
    """Of the budget day, before these picks."""
    assigned_variance: float

    def compute_loads(self, shares: np.ndarray) -> np.ndarray:
        """Return each site's picks if it has its usual share, and alone holds one defect."""
        return np.asarray(shares * self.pick_count + (1 - shares) * self.exclusive_count)


class ReservationQuery(msgspec.Struct, frozen=True, tag="reservation"):
    """Counts the day's assignments plus the new picks from `tails`, with non-negative noise.

    The sensitivity is 1. The opened total is an upper bound, so the picks are released only if it
    is within the daily budget. Every counted unit pays `compute_charge`.
    """

    noise_level: int
    tails: Tails
    tail_counts: np.ndarray
    """The estimated size of each stratum's tail. Only `site-quota` allocation reads it."""
    forecast: Forecast

    def get_length(self) -> int:
        return 1

    def validate(self) -> None:
        level = self.noise_level
        require(0 <= level <= MAX_NOISE_LEVEL, f"noise_level {level} is out of range")
        self.tails.validate()

    def compute_charge(self, federation: Federation) -> int:
        honest_count = federation.honest_site_count
        return compute_count_charge(self.noise_level, honest_count, federation.privacy)

    def compute_vector(self, assigned_count: int, pick_count: int) -> np.ndarray:
        return np.array([assigned_count + pick_count], np.int64)

    def draw_noise(self, source: NoiseSource, federation: Federation) -> np.ndarray:
        return np.array([source.draw_one_sided(self.noise_level, federation.honest_site_count)])


class ConfirmationQuery(msgspec.Struct, frozen=True, tag="confirmation"):
    """Ends a round that picks nothing. Its empty reply shows that the site accepts the round."""

    def get_length(self) -> int:
        return 0

    def validate(self) -> None:
        """It has no parameters."""

    def draw_noise(self, source: NoiseSource, federation: Federation) -> np.ndarray:
        return np.zeros(0, np.int64)


FinalQuery = ReservationQuery | ConfirmationQuery
