"""The immutable tables of a site's ledger. Units are uint64 hashes, and charges are int64."""

from typing import Self

import msgspec
import numpy as np
from msgspec.structs import astuple, force_setattr, replace

from fedlabel.core.accounting import FULL_WEIGHT


class _Table(msgspec.Struct, frozen=True):
    """One row for each unit, sorted by unit."""

    units: np.ndarray = np.zeros(0, np.uint64)

    def find_rows(self, units: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Return the position of each of `units`, and whether it has a row there."""
        rows = np.searchsorted(self.units, units)
        is_found = rows < len(self.units)
        is_found[is_found] = self.units[rows[is_found]] == units[is_found]
        return rows, is_found

    def get_values(self, column: np.ndarray, units: np.ndarray) -> np.ndarray:
        """Return the value of `column` for each of `units`, or zero if it has no row."""
        rows, is_found = self.find_rows(units)
        values = np.zeros(len(units), column.dtype)
        values[is_found] = column[rows[is_found]]
        return values

    def add_rows(self, new: Self) -> Self:
        """Insert the rows of `new` whose unit has none."""
        rows, is_found = self.find_rows(new.units)
        pairs = zip(astuple(self), astuple(new.select_rows(~is_found)), strict=True)
        return type(self)(*(np.insert(old, rows[~is_found], added) for old, added in pairs))

    def select_rows(self, mask: np.ndarray) -> Self:
        return self if mask.all() else type(self)(*(column[mask] for column in astuple(self)))


class ReducedWeights(_Table, frozen=True):
    """The drawn units whose label lacks the full weight. A discarded unit has the weight 0."""

    weights: np.ndarray = np.zeros(0, np.int16)

    def get_weights(self, units: np.ndarray) -> np.ndarray:
        return np.asarray(FULL_WEIGHT - self.get_values(FULL_WEIGHT - self.weights, units))


class _Accounts(_Table, frozen=True):
    charges: np.ndarray = np.zeros(0, np.int64)

    def add_charges(self, units: np.ndarray, charges: np.ndarray) -> Self:
        """Each of `units` must have a row."""
        totals = self.charges.copy()
        np.add.at(totals, self.find_rows(units)[0], charges)
        return replace(self, charges=totals)


class UnitAccounts(_Accounts, frozen=True):
    """The units that were drawn, or that paid for `Purpose.TAILS`."""

    is_assigned: np.ndarray = np.zeros(0, np.bool_)
    round_indexes: np.ndarray = np.zeros(0, np.int64)
    """The round that added the row. The unit's cohort is that round or an earlier one."""

    def add_step(
        self, round_index: int, units: np.ndarray, charges: np.ndarray, is_assigned: bool = False
    ) -> "UnitAccounts":
        zeros = np.zeros(len(units), np.int64)
        table = self.add_rows(UnitAccounts(np.sort(units), zeros, zeros > 0, zeros + round_index))
        table.is_assigned[table.find_rows(units)[0]] |= is_assigned
        return table.add_charges(units, charges)


class LabelAccounts(_Accounts, frozen=True):
    """Labels that training still uses. `charges` covers training alone."""

    limits: np.ndarray = np.zeros(0, np.int64)
    labels: np.ndarray = np.zeros(0, np.int64)
    versions: np.ndarray = np.zeros(0, np.int64)
    """The model version that the label, or its last correction, entered."""
    event_ids: np.ndarray = np.zeros(0, np.int64)
    """The immutable event that holds the label and its frame. The default is 0, for unknown."""
    weights: np.ndarray = np.zeros(0, np.int16)
    """Out of `FULL_WEIGHT`, which is the default."""
    is_drawn: np.ndarray = np.zeros(0, np.bool_)
    """False for an import or an operator's request, and by default."""

    def __post_init__(self) -> None:
        if not len(self.is_drawn):
            force_setattr(self, "is_drawn", np.zeros(len(self.units), np.bool_))
        if not len(self.event_ids):
            force_setattr(self, "event_ids", np.zeros(len(self.units), np.int64))
        if not len(self.weights):
            force_setattr(self, "weights", np.full(len(self.units), FULL_WEIGHT, np.int16))

    def add_labels(self, new: "LabelAccounts") -> "LabelAccounts":
        """A corrected label keeps its charge, its limit and its weight."""
        table = self.add_rows(new)
        rows, _ = table.find_rows(new.units)
        table.labels[rows], table.versions[rows] = new.labels, new.versions
        table.event_ids[rows] = new.event_ids
        return table


class PinnedSequences(msgspec.Struct, frozen=True):
    """The last upload that each cohort admitted. It maps cohorts to units."""

    round_indexes: np.ndarray = np.array([-1], np.int64)
    sequences: np.ndarray = np.array([0], np.int64)

    def add_round(
        self, round_index: int, sequence: int, first_round_index: int
    ) -> "PinnedSequences":
        """Pin `sequence`, and keep only what cohorts from `first_round_index` need."""
        start = int(np.searchsorted(self.round_indexes, first_round_index)) - 1
        return PinnedSequences(
            np.append(self.round_indexes[start:], round_index),
            np.append(self.sequences[start:], max(sequence, self.get_last_sequence())),
        )

    def get_first_sequence(self, round_index: int) -> int:
        """Return the lowest sequence of the unexpired cohorts from `round_index` on."""
        row = max(0, int(np.searchsorted(self.round_indexes, round_index)) - 1)
        return int(self.sequences[row]) + 1

    def get_last_sequence(self) -> int:
        return int(self.sequences[-1])
