"""Replays the ledger of a site of release 0.1.0."""

from typing import Literal

import msgspec
import numpy as np
from msgspec.structs import astuple

from fedlabel.core import codec
from fedlabel.core.accounts import PinnedSequences, UnitAccounts
from fedlabel.operations.migration.format_1_public import OldPublicState, Query
from fedlabel.operations.migration.old_log import decode_value


class _UnitCharges(msgspec.Struct, frozen=True):
    units: np.ndarray = np.zeros(0, np.uint64)
    charge: int = 0


class _Labels(msgspec.Struct, frozen=True):
    units: np.ndarray = np.zeros(0, np.uint64)
    features: np.ndarray = np.zeros((0, 0), np.float32)
    ages: np.ndarray = np.zeros(0, np.int64)
    charges: np.ndarray = np.zeros(0, np.int64)


class _Contribution(msgspec.Struct):
    new_labels: _Labels | None = None
    imported_units: np.ndarray | None = None
    label_rows: np.ndarray = np.zeros(0, np.uint32)
    label_charges: np.ndarray = np.zeros(0, np.int64)
    search_charges: _UnitCharges | None = None


class _Pin(msgspec.Struct):
    sequence: int
    max_capacity_charge: int


class _Record(msgspec.Struct):
    """The fields of all three types of record."""

    type: Literal["entry", "restore", "adoption"]
    pin: _Pin | None = None
    contribution: _Contribution | None = None
    sequence: int = 0
    public_state: OldPublicState | None = None
    keeps_labels: bool = True
    used_units: np.ndarray = np.zeros(0, np.uint64)


class _BudgetDay(msgspec.Struct, frozen=True):
    day: int = 0
    pad_charge: int = 0


class OldSiteState(msgspec.Struct):
    public: OldPublicState = msgspec.field(default_factory=OldPublicState)
    pins: PinnedSequences = PinnedSequences()
    retired_sequence: int = 0
    restored_sequence: int | None = None
    search: UnitAccounts = UnitAccounts()
    round_charges: list[_UnitCharges] = []
    reserved: _UnitCharges = _UnitCharges()
    budget_day: _BudgetDay = _BudgetDay()
    labels: _Labels = _Labels()
    max_charges: dict[str, int] = {}
    unpublished_units: np.ndarray = np.zeros(0, np.uint64)
    """Labels that a step may have used, and that no version includes yet."""
    imported_units: np.ndarray = np.zeros(0, np.uint64)

    def apply_record(self, data: bytes) -> None:
        record = decode_value(data, _Record)
        if record.type == "restore":
            self.restored_sequence = record.sequence
        elif record.type == "adoption":
            self._install_snapshot(record)
        else:
            entry = codec.decode(data, dict[str, msgspec.Raw])["entry"]
            self._apply_entry(record, codec.encode(entry))

    def close_round(self, releases_picks: bool) -> None:
        round_index, picks = int(self.public.cohorts.round_indexes[-1]), self.reserved
        for paid in self.round_charges + ([] if releases_picks else [picks]):
            charges = np.full(len(paid.units), paid.charge)
            self.search = self.search.add_step(round_index, paid.units, charges)
        if releases_picks:
            self.assign_units(picks.units)
        self._raise_max_charge("narrow_search", self.search.charges.max(initial=0))
        self.round_charges, self.reserved = [], _UnitCharges()

    def assign_units(self, units: np.ndarray) -> None:
        round_index = int(self.public.cohorts.round_indexes[-1])
        self.search = self.search.add_step(round_index, units, np.zeros(len(units), np.int64), True)

    def _raise_max_charge(self, purpose: str, charge: int) -> None:
        self.max_charges[purpose] = max(self.max_charges.get(purpose, 0), int(charge))

    def _apply_entry(self, record: _Record, entry: bytes) -> None:
        action, cohorts = self.public.apply_entry(entry).action, self.public.cohorts
        if record.pin:
            first_round_index, round_index = map(int, cohorts.round_indexes[[0, -1]])
            self.pins = self.pins.add_round(round_index, record.pin.sequence, first_round_index)
            self._raise_max_charge("capacity", record.pin.max_capacity_charge)
        if action.query is None:
            self.close_round(action.releases_picks)
        elif record.contribution:
            self._raise_max_charge("statistics", cohorts.charges[:, 0].max())
            self._raise_max_charge("broad_search", cohorts.charges[:, 1].max())
            self._apply_contribution(action.query, record.contribution)

    def _apply_contribution(self, query: Query, contribution: _Contribution) -> None:
        paid = contribution.search_charges
        if query.type == "labels":
            self._apply_label_step(query, contribution)
        elif paid and query.type == "reservation":
            spent_charge = self.budget_day.pad_charge * (self.budget_day.day == query.budget_day)
            self.budget_day = _BudgetDay(query.budget_day, spent_charge + paid.charge)
            self.reserved = paid
            self._raise_max_charge("budget", self.budget_day.pad_charge)
        elif paid:
            self.round_charges.append(paid)

    def _apply_label_step(self, query: Query, contribution: _Contribution) -> None:
        if contribution.imported_units is not None:
            self.imported_units = np.union1d(self.imported_units, contribution.imported_units)
        new = contribution.new_labels or _Labels()
        parts = [astuple(part) for part in (self.labels, new) if len(part.units)] or [astuple(new)]
        units, features, ages, charges = map(np.concatenate, zip(*parts, strict=True))
        charges[contribution.label_rows] += contribution.label_charges
        self._raise_max_charge("training", charges.max(initial=0))
        is_active = ages + 1 < query.max_age
        self.labels = _Labels(
            *(column[is_active] for column in (units, features, ages + 1, charges))
        )
        self.unpublished_units = np.union1d(self.unpublished_units, new.units)

    def _install_snapshot(self, record: _Record) -> None:
        if record.public_state:
            sequences = self.restored_sequence or 0, self.pins.get_last_sequence()
            self.public, self.pins = record.public_state, PinnedSequences()
            self.retired_sequence = max(self.retired_sequence, *sequences)
            self.search, self.round_charges, self.reserved = UnitAccounts(), [], _UnitCharges()
            self.labels = self.labels if record.keeps_labels else _Labels()
            self.unpublished_units = np.union1d(self.unpublished_units, record.used_units)
        self.restored_sequence = None
