"""The immutable tables of a site's per-unit privacy ledger."""

import msgspec
import numpy as np


class UnitCharges(msgspec.Struct, frozen=True):
    """Each of the distinct uint64 `units` pays `charge`."""

    units: np.ndarray = np.zeros(0, np.uint64)
    charge: int = 0


class SearchLedger(msgspec.Struct, frozen=True):
    """The units that were assigned or charged individually in selection, sorted by unit."""

    units: np.ndarray = np.zeros(0, np.uint64)
    charges: np.ndarray = np.zeros(0, np.int64)
    is_assigned: np.ndarray = np.zeros(0, np.bool_)
    round_indexes: np.ndarray = np.zeros(0, np.int64)
    """The round that added the row. The unit's cohort is that round or an earlier one."""

    def add_round(
        self, round_index: int, step_charges: list[UnitCharges], assigned_units: np.ndarray
    ) -> "SearchLedger":
        touched = np.unique(
            np.concatenate([assigned_units, *(step.units for step in step_charges)])
        )
        positions = np.searchsorted(self.units, touched)
        is_new = positions == np.searchsorted(self.units, touched, side="right")
        positions = positions[is_new]
        units = np.insert(self.units, positions, touched[is_new])
        charges = np.insert(self.charges, positions, 0)
        is_assigned = np.insert(self.is_assigned, positions, False)
        for step in step_charges:
            charges[np.searchsorted(units, step.units)] += step.charge
        is_assigned[np.searchsorted(units, assigned_units)] = True
        round_indexes = np.insert(self.round_indexes, positions, round_index)
        return SearchLedger(units, charges, is_assigned, round_indexes)

    def drop_expired(self, first_round_index: int) -> "SearchLedger":
        """Drop units whose cohort precedes `first_round_index`: no round can read them again."""
        is_live = self.round_indexes >= first_round_index
        if is_live.all():
            return self
        return SearchLedger(*(column[is_live] for column in msgspec.structs.astuple(self)))

    def list_excluded_units(self, max_spent_charge: int) -> np.ndarray:
        excluded: np.ndarray = self.units[self.is_assigned | (self.charges > max_spent_charge)]
        return excluded


class LabelLedger(msgspec.Struct, frozen=True):
    """Labels that training still uses, with what each has spent."""

    units: np.ndarray = np.zeros(0, np.uint64)
    features: np.ndarray = np.zeros((0, 0), np.float32)
    labels: np.ndarray = np.zeros(0, np.int64)
    ages: np.ndarray = np.zeros(0, np.int64)
    charges: np.ndarray = np.zeros(0, np.int64)

    def add_labels(self, new: "LabelLedger") -> "LabelLedger":
        if not len(self.units):
            return new
        if not len(new.units):
            return self
        columns = zip(msgspec.structs.astuple(self), msgspec.structs.astuple(new), strict=True)
        return LabelLedger(*map(np.concatenate, columns))

    def add_step(self, rows: np.ndarray, row_charges: np.ndarray) -> "LabelLedger":
        """Charge the labels at the indexes `rows`, and increment the age of all."""
        charges = self.charges.copy()
        charges[rows] += row_charges
        return LabelLedger(self.units, self.features, self.labels, self.ages + 1, charges)

    def drop_retired(self, max_age: int) -> "LabelLedger":
        is_active = self.ages < max_age
        if is_active.all():
            return self
        return LabelLedger(*(column[is_active] for column in msgspec.structs.astuple(self)))


class PinnedSequences(msgspec.Struct, frozen=True):
    """The upload sequence that each round pinned. It maps cohorts to units."""

    round_indexes: np.ndarray = np.array([-1], np.int64)
    sequences: np.ndarray = np.array([0], np.int64)

    def add_round(
        self, round_index: int, sequence: int, first_round_index: int
    ) -> "PinnedSequences":
        """Pin `sequence`, and keep only what cohorts from `first_round_index` need."""
        start = int(np.searchsorted(self.round_indexes, first_round_index)) - 1
        return PinnedSequences(
            np.append(self.round_indexes[start:], round_index),
            np.append(self.sequences[start:], sequence),
        )

    def get_first_sequence(self, round_index: int) -> int:
        """Return the lowest sequence of the cohorts from `round_index` on."""
        return int(self.sequences[np.searchsorted(self.round_indexes, round_index) - 1]) + 1

    def get_last_sequence(self) -> int:
        return int(self.sequences[-1])
