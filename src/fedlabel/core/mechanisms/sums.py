"""The Gaussian sums that a learner may ask for.

Vectors are in noise units: a sum has noise of standard deviation 1 from the honest sites alone, so
a unit that adds the vector v pays rho = |v|^2 / 2. No unit pays more than the query's `rho`.
"""

import math
from collections.abc import Sequence

import msgspec
import numpy as np

from fedlabel.core.accounting import (
    FULL_WEIGHT,
    MAX_STEP_CHARGE,
    NOISE_STD,
    charge_to_rho,
    rho_to_charge,
)
from fedlabel.core.contribution import Block, sum_contributions
from fedlabel.core.federation import Federation
from fedlabel.core.noise import NoiseSource
from fedlabel.core.refusals import require

BOUND_SCALE = 2**32
"""Of the fixed-point results of `LabelQuery.compute_bounds`."""
MAX_VECTOR_LENGTH = 2**17


class Tails(msgspec.Struct, frozen=True):
    """A sample of the best units of each stratum.

    A unit of stratum s belongs to it if its score is at least the float32 `min_scores[s]`, and a
    secret hash of the unit and the round, scaled to [0, 1), is below the float64 `rates[s]`.
    It also does if its region is `regions[i]`, and the same hash is below `region_rates[i]`.
    """

    min_scores: np.ndarray
    rates: np.ndarray
    regions: tuple[int, ...] = ()
    """Of `Scorer.region_map`."""
    region_rates: tuple[float, ...] = ()

    def validate(self) -> None:
        is_valid = self.rates.ndim == 1 and self.rates.shape == self.min_scores.shape
        is_valid = is_valid and bool(np.all((self.rates >= 0) & ~np.isnan(self.min_scores)))
        require(is_valid, "tails must have one score and one non-negative rate for each stratum")
        is_valid = len(self.regions) == len(self.region_rates)
        is_valid &= all(value >= 0 for value in self.regions + self.region_rates)
        require(is_valid, "tails must have one non-negative rate for each region")


def _validate_edges(edges: np.ndarray) -> None:
    """Overlapping bins would count a unit more than once."""
    require(edges.ndim == 2 and np.all(edges[:, 1:] >= edges[:, :-1]), "edges must be ascending")


class _GaussianSum(msgspec.Struct, frozen=True):
    name: str
    rho: float

    @property
    def charge(self) -> int:
        return rho_to_charge(self.rho)

    def get_length(self) -> int:
        return 1

    def validate(self) -> None:
        require(0 < self.rho <= charge_to_rho(MAX_STEP_CHARGE), f"rho {self.rho} is out of range")
        length = self.get_length()
        require(1 <= length <= MAX_VECTOR_LENGTH, f"the vector length {length} is out of range")

    def draw_noise(self, source: NoiseSource, federation: Federation) -> np.ndarray:
        return source.draw_gaussian(self.get_length(), federation.honest_site_count)


class _CountSum(_GaussianSum, frozen=True):
    def compute_vector(self, counts: np.ndarray) -> np.ndarray:
        """A unit is in at most one of `counts`, and adds sqrt(2 rho) there."""
        return counts.astype(np.int64).ravel() * math.isqrt(self.charge)


class _ClippedSum(_GaussianSum, frozen=True):
    length: int

    def get_length(self) -> int:
        return self.length

    def compute_vector(
        self, blocks: Sequence[Block], remaining_charges: np.ndarray
    ) -> tuple[np.ndarray, np.ndarray]:
        """Clip each unit to `rho` and to what it has left. Return the sum and the exact charges."""
        return sum_contributions(blocks, np.minimum(remaining_charges, self.charge))


class CountQuery(_CountSum, frozen=True, tag="count"):
    """Counts the units of the cohorts that can pay `rho`, from `first_round_index` on."""

    first_round_index: int = 0


class SampleQuery(_ClippedSum, frozen=True, tag="sample"):
    """Sums over a sample of the same units as `CountQuery`. All pay `rho`, sampled or not."""

    sample_rate: float
    first_round_index: int = 0
    max_site_value_count: float = 0.0
    """A public estimate of the most features that one site reads. It sets the reply's hold."""


class HistogramQuery(_CountSum, frozen=True, tag="histogram"):
    """Counts the same units as `CountQuery` by stratum and score. All of them pay `rho`.

    Its cohorts are also those that `Tails` reads, until the next `HistogramQuery`.
    """

    edges: np.ndarray
    """Float32 `[stratum_count, bin_count]` ascending lower edges. The last bins are unbounded."""
    first_round_index: int = 0

    def get_length(self) -> int:
        return self.edges.size

    def validate(self) -> None:
        super().validate()
        _validate_edges(self.edges)


class TailQuery(_ClippedSum, frozen=True, tag="tail"):
    """Sums over the best frame of each unit of `tails`. Each pays for its own vector."""

    tails: Tails

    def validate(self) -> None:
        super().validate()
        self.tails.validate()


class ExcessThreshold(msgspec.Struct, frozen=True):
    """A site replaces its value x, in noise units, by `gain * max(0, x - threshold)`."""

    threshold: float
    gain: float


class LabelQuery(_ClippedSum, frozen=True, tag="labels"):
    """Sums over the active labels of closed batches. Each pays for its own vector."""

    first_retained_version: int = 0
    """When the round publishes, labels that entered an earlier version are retired for good."""
    max_share: float = 1.0
    """No label pays more than this share of what it has left."""
    excess_thresholds: tuple[dict[str, ExcessThreshold], ...] = ()
    """One for each of the last values, by site. A site that has none adds 0 there."""

    def validate(self) -> None:
        super().validate()
        require(0 < self.max_share <= 0.99 or self.max_share == 1, "max_share is out of range")
        items = [item for thresholds in self.excess_thresholds for item in thresholds.values()]
        is_valid = all(0 <= i.threshold < 2**39 and 0 <= i.gain <= 1 for i in items)
        is_valid &= len(self.excess_thresholds) <= self.length
        require(is_valid, "excess_thresholds are out of range")

    def subtract_thresholds(self, vector: np.ndarray, site_name: str) -> np.ndarray:
        """Apply `excess_thresholds` to the sum of all of a site's labels.

        No difference between two sums grows, so the labels' charges still bound their effect.
        """
        result = vector.copy()
        for index, thresholds in enumerate(self.excess_thresholds, -len(self.excess_thresholds)):
            item = thresholds.get(site_name, ExcessThreshold(0, 0))
            excess = max(0, int(vector[index]) - int(NOISE_STD * item.threshold))
            result[index] = excess * int(FULL_WEIGHT * item.gain) // FULL_WEIGHT
        return result

    def compute_vector(
        self,
        blocks: Sequence[Block],
        remaining_charges: np.ndarray,
        weight: int = FULL_WEIGHT,
    ) -> tuple[np.ndarray, np.ndarray]:
        """A label's vector and charge do not depend on its `weight`, which only scales the sum."""
        limits = (remaining_charges * self.max_share).astype(np.int64)
        limits = np.minimum(np.minimum(remaining_charges, limits), self.charge)
        coarse = [block.divide_values(FULL_WEIGHT) for block in blocks]
        vector, charges = sum_contributions(coarse, limits // FULL_WEIGHT**2)
        return vector * weight, charges * FULL_WEIGHT**2

    def compute_bounds(self) -> tuple[int, int]:
        """Bound either a label's charge, or the fall of the logarithm of what it has left."""
        if self.max_share == 1:
            return self.charge // BOUND_SCALE + 1, 0
        return 0, math.ceil(BOUND_SCALE * self.max_share / math.sqrt(1 - self.max_share))


CohortQuery = CountQuery | SampleQuery | HistogramQuery
LearnerQuery = CohortQuery | TailQuery | LabelQuery
