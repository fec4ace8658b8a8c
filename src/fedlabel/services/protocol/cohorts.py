"""The charges that every unit in the pool pays.

A cohort is the units that a round pinned for the first time. Each round has one, possibly empty,
so these charges are public, equal at all sites and independent of any site's data.
"""

import msgspec
import numpy as np

from fedlabel.core.accounting import Purpose

COHORT_PURPOSES = (Purpose.STATISTICS, Purpose.BROAD_SEARCH)


class Cohorts(msgspec.Struct, frozen=True):
    """The unexpired cohorts, oldest first."""

    round_indexes: np.ndarray = np.zeros(0, np.int64)
    times: np.ndarray = np.zeros(0, np.int64)
    charges: np.ndarray = np.zeros((0, len(COHORT_PURPOSES)), np.int64)

    def add_round(self, round_index: int, time: int, lifetime_seconds: float) -> "Cohorts":
        """Add the cohort of a new round and drop those that have expired."""
        start = int(np.searchsorted(self.times, time - lifetime_seconds, side="right"))
        return Cohorts(
            np.append(self.round_indexes[start:], round_index),
            np.append(self.times[start:], time),
            np.vstack([self.charges[start:], np.zeros(len(COHORT_PURPOSES), np.int64)]),
        )

    def get_charges(self, purpose: Purpose) -> np.ndarray:
        return self.charges[:, COHORT_PURPOSES.index(purpose)]

    def find_first_round(self, purpose: Purpose, max_spent_charge: int) -> int:
        """Return the first round from which no cohort has spent more than `max_spent_charge`."""
        exhausted = self.round_indexes[self.get_charges(purpose) > max_spent_charge]
        return int(exhausted[-1] + 1 if len(exhausted) else self.round_indexes[0])

    def add_charge(self, purpose: Purpose, first_round_index: int, charge: int) -> "Cohorts":
        charges = self.charges.copy()
        charges[self.round_indexes >= first_round_index, COHORT_PURPOSES.index(purpose)] += charge
        return Cohorts(self.round_indexes, self.times, charges)
