"""The `Purpose.STATISTICS` charges, which every unit in the pool pays.

A cohort is the units that one round admitted. It may be empty, so these charges are public, equal
at all sites and independent of any site's data.
"""

import msgspec
import numpy as np


class Cohorts(msgspec.Struct, frozen=True):
    """The unexpired cohorts, oldest first."""

    round_indexes: np.ndarray = np.zeros(0, np.int64)
    ages: np.ndarray = np.zeros(0, np.int64)
    """`PublicState.age_seconds` at the admission."""
    charges: np.ndarray = np.zeros(0, np.int64)

    def add_round(self, round_index: int, age_seconds: int, lifetime_seconds: float) -> "Cohorts":
        """Add the cohort of a new round and drop those that have expired."""
        start = int(np.searchsorted(self.ages, age_seconds - lifetime_seconds, side="right"))
        return Cohorts(
            np.append(self.round_indexes[start:], round_index),
            np.append(self.ages[start:], age_seconds),
            np.append(self.charges[start:], 0),
        )

    def find_first_round(self, max_spent_charge: int) -> int:
        """Return the first round from which no cohort has spent more than `max_spent_charge`."""
        exhausted = self.round_indexes[self.charges > max_spent_charge]
        return int(exhausted[-1] + 1 if len(exhausted) else self.round_indexes[0])

    def add_charge(self, first_round_index: int, charge: int) -> "Cohorts":
        charges = self.charges + charge * (self.round_indexes >= first_round_index)
        return Cohorts(self.round_indexes, self.ages, charges)
