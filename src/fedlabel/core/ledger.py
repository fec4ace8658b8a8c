"""A site's private ledger: which units a query may read, and what each has left.

Each method takes the public state in which the entry's action runs.
"""

from collections.abc import Collection

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core.accounting import FULL_WEIGHT, Purpose, compute_budgets
from fedlabel.core.accounts import LabelAccounts, PinnedSequences, ReducedWeights, UnitAccounts
from fedlabel.core.entries import Query
from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.core.mechanisms.slots import DayCounts
from fedlabel.core.mechanisms.sums import CohortQuery, LabelQuery
from fedlabel.core.state import PublicState

RESERVED_BLANK = -2
"""In `Draw.slot_rows`, a blank that a request could have taken. It uses the allowance."""


class Draw(msgspec.Struct, frozen=True):
    """A site's result of a `DrawQuery`. With its commit, all `units` leave the pool for good."""

    units: np.ndarray = np.zeros(0, np.uint64)
    weights: np.ndarray = np.zeros(0, np.int16)
    """0 for a unit without a slot."""
    slot_rows: np.ndarray = np.zeros(0, np.int32)
    """For each slot in order, its row of `units`, or -1 for a blank."""
    period_index: int = -1
    day_counts: DayCounts = DayCounts()
    """Of that budget period, with this draw."""
    is_padded: bool = False
    pick_groups: tuple[int, ...] = ()
    """With fillers, the group of each pick. The picks are the first of `units`."""
    request_count: int = 0
    """This many of the first of `units` are operators' requests."""


class Contribution(msgspec.Struct, frozen=True, omit_defaults=True):
    """The units that paid for a step individually. The charges of cohorts are public."""

    units: np.ndarray = np.zeros(0, np.uint64)
    charges: np.ndarray = np.zeros(0, np.int64)
    new_labels: LabelAccounts | None = None
    draw: Draw | None = None
    parts: tuple["Contribution", ...] = ()
    """For a `QueryGroup`, which has no other field: that of each query."""

    def list_parts(self) -> tuple["Contribution", ...]:
        return self.parts or (self,)


def _get_budget(public: PublicState, purpose: Purpose) -> int:
    return compute_budgets(public.get_federation().privacy)[purpose]


class Ledger(msgspec.Struct, frozen=True):
    pins: PinnedSequences = PinnedSequences()
    clock_offsets: tuple[tuple[int, int], ...] = ()
    """Pairs of a round and the `time - age_seconds` of the admissions since the previous pair."""
    retired_sequence: int = 0
    """Units up to this sequence are never used again, because a restore lost their spend."""
    lost_tail_charge: tuple[int, int] = (-1, 0)
    """A round, and what any unit may have paid in lost steps. It expires with that round's pool."""
    lost_step_index: int = 0
    """Label steps before this entry may be missing. Each restore that loses a step sets it."""
    first_retained_version: int = 0
    """Labels that entered an earlier version have left `labels`."""
    units: UnitAccounts = UnitAccounts()
    labels: LabelAccounts = LabelAccounts()
    imported_units: np.ndarray = np.zeros(0, np.uint64)
    requested_units: np.ndarray = np.zeros(0, np.uint64)
    """Those of `units` that an operator chose, and that are therefore no sample of the picks."""
    reduced_weights: ReducedWeights = ReducedWeights()
    """Its rows never expire, because a label file can bring any unit back."""
    expired_unit_weight: int = FULL_WEIGHT
    """Lower if a unit that has left `units` may have spent more than the other budgets allow."""
    pending_draw: Draw | None = None
    """That of the open round."""
    day_counts: tuple[int, DayCounts] = (-1, DayCounts())
    """With the index of their budget period."""
    max_charges: dict[Purpose, int] = {}
    """For each purpose, an upper bound on what any unit has ever spent."""

    def get_sequence_range(
        self, public: PublicState, site_name: str, query: Query
    ) -> tuple[int, int]:
        """Return the first and the last upload whose units `query` may read."""
        last_sequence = self.pins.get_last_sequence()
        if not public.get_federation().get_member(site_name).has_experts:
            return last_sequence + 1, last_sequence
        first_round = public.first_scan_round
        if isinstance(query, CohortQuery):
            first_round = public.find_first_cohort(query)
        first_round = max(first_round, self._find_first_unexpired_round(public))
        first_sequence = self.pins.get_first_sequence(first_round)
        return max(first_sequence, self.retired_sequence + 1), last_sequence

    def list_excluded_units(self, public: PublicState) -> np.ndarray:
        """Return the units that were drawn or imported, or that cannot pay for a slot."""
        is_overdrawn = self.units.charges > self._get_tail_budget(public)
        excluded_units = self.units.units[self.units.is_assigned | is_overdrawn]
        return np.union1d(excluded_units, self.imported_units)

    def compute_remaining_tail_charges(self, public: PublicState, units: np.ndarray) -> np.ndarray:
        spent_charges = self.units.get_values(self.units.charges, units)
        return np.asarray(np.maximum(0, self._get_tail_budget(public) - spent_charges))

    def get_lost_tail_charge(self, public: PublicState) -> int:
        round_index, charge = self.lost_tail_charge
        return charge if np.any(public.cohorts.round_indexes <= round_index) else 0

    def get_day_counts(self, public: PublicState) -> DayCounts:
        period_index, counts = self.day_counts
        return counts if period_index == public.budget.period_index else DayCounts()

    def get_import_weights(self, expired_units: Collection[int]) -> ReducedWeights:
        """Return the reduced weights for a label file that brings `expired_units` back."""
        units = np.array(sorted(expired_units), np.uint64)
        weights = np.full(len(units), self.expired_unit_weight, np.int16)
        return self.reduced_weights.add_rows(ReducedWeights(units, weights))

    def create_labels(
        self,
        public: PublicState,
        units: np.ndarray,
        labels: np.ndarray,
        is_unused: np.ndarray,
        max_weights: np.ndarray,
    ) -> LabelAccounts:
        """Return new accounts for the sorted `units`.

        All have the same limit, because one drawn unit can change the weight of another. A unit
        that has been trained on before, and so is not `is_unused`, gets no new budget.
        """
        weights = np.minimum(self.reduced_weights.get_weights(units), max_weights).astype(np.int16)
        is_unused = is_unused & ~np.isin(units, self.imported_units) & (weights > 0)
        zeros = np.zeros(len(units), np.int64)
        limits = is_unused * _get_budget(public, Purpose.TRAINING)
        versions = zeros + public.lineage.version + 1
        is_drawn = self.units.get_values(self.units.is_assigned, units)
        is_drawn &= ~np.isin(units, self.requested_units)
        return LabelAccounts(units, zeros, limits, labels, versions, zeros, weights, is_drawn)

    def admit_uploads(self, public: PublicState, sequence: int) -> "Ledger":
        """If the round that has just opened has a cohort, pin the uploads up to `sequence`."""
        first_round_index, round_index = map(int, public.cohorts.round_indexes[[0, -1]])
        if round_index != public.round_index:
            return self
        pins = self.pins.add_round(round_index, sequence, first_round_index)
        units = self.units.select_rows(self.units.round_indexes >= first_round_index)
        offset = public.time - public.age_seconds
        offsets = [pair for pair in self.clock_offsets if pair[0] >= first_round_index]
        if offsets and offsets[-1][1] == offset:
            offsets.pop()
        offsets.append((round_index, offset))
        return replace(self, pins=pins, units=units, clock_offsets=tuple(offsets))

    def add_step(self, public: PublicState, query: Query, paid: Contribution) -> "Ledger":
        if isinstance(query, CohortQuery):
            cohorts = public.cohorts.add_charge(public.find_first_cohort(query), query.charge)
            return self.raise_max_charge(Purpose.STATISTICS, cohorts.charges.max())
        if isinstance(query, LabelQuery):
            labels = self.labels.add_labels(paid.new_labels) if paid.new_labels else self.labels
            ledger = self.set_labels(public, labels.add_charges(paid.units, paid.charges))
            return ledger._exclude_imports(paid.new_labels.units) if paid.new_labels else ledger
        if paid.draw:
            return replace(self, pending_draw=paid.draw)
        return self._charge_tails(public, paid)

    def close_round(self, public: PublicState, is_committed: bool) -> "Ledger":
        """An aborted draw has shown nothing, so its units stay in the pool for free."""
        if not is_committed:
            return replace(self, pending_draw=None)
        ledger, current = self.commit_draw(public), public.get_round()
        if not public.batch.is_closed:
            return ledger
        version = max(current.first_retained_version, self.first_retained_version)
        labels = self.labels.select_rows(self.labels.versions >= current.first_retained_version)
        return replace(ledger, labels=labels, first_retained_version=version)

    def commit_draw(self, public: PublicState) -> "Ledger":
        if (draw := self.pending_draw) is None:
            return self
        order, zeros = draw.units.argsort(), np.zeros(len(draw.units), np.int64)
        drawn = ReducedWeights(draw.units[order], draw.weights[order])
        reduced = drawn.select_rows(drawn.weights < FULL_WEIGHT)
        requested_units = self.requested_units[self.units.find_rows(self.requested_units)[1]]
        ledger = replace(
            self,
            units=self.units.add_step(public.round_index, draw.units, zeros, is_assigned=True),
            requested_units=np.append(requested_units, draw.units[: draw.request_count]),
            reduced_weights=self.reduced_weights.add_rows(reduced),
            pending_draw=None,
            day_counts=(draw.period_index, draw.day_counts),
        )
        # A drawn unit also pays for what the labels that it promotes or displaces may spend.
        for purpose in (Purpose.SLOTS, Purpose.TRAINING) if draw.is_padded and len(zeros) else ():
            ledger = ledger.raise_max_charge(purpose, _get_budget(public, purpose))
        return ledger

    def set_labels(self, public: PublicState, labels: LabelAccounts) -> "Ledger":
        charge = min(_get_budget(public, Purpose.TRAINING), labels.charges.max(initial=0))
        return replace(self, labels=labels).raise_max_charge(Purpose.TRAINING, charge)

    def raise_max_charge(self, purpose: Purpose, charge: int) -> "Ledger":
        if charge <= self.max_charges.get(purpose, 0):
            return self
        return replace(self, max_charges=self.max_charges | {purpose: int(charge)})

    def _find_first_unexpired_round(self, public: PublicState) -> int:
        """Return the oldest cohort that was unexpired, by the clock, at the last admission.

        `age_seconds` omits most of a pause, because wrong clocks look the same and a deletion is
        final. This exclusion ends if the clocks are corrected. A cohort whose offset is unknown
        gets the next known one, so a pause that a restore has skipped cannot exclude it early.
        """
        cohorts, current = public.cohorts, (public.round_index, public.time - public.age_seconds)
        round_indexes, offsets = np.array([*self.clock_offsets, current]).T
        times = cohorts.ages + offsets[round_indexes[:-1].searchsorted(cohorts.round_indexes)]
        lifetime_seconds = public.get_federation().privacy.unit_lifetime_days * SECONDS_PER_DAY
        unexpired = cohorts.round_indexes[times > times[-1:] - lifetime_seconds]
        return int(unexpired[0]) if len(unexpired) else 0

    def _get_tail_budget(self, public: PublicState) -> int:
        return _get_budget(public, Purpose.TAILS) - self.get_lost_tail_charge(public)

    def _exclude_imports(self, labeled_units: np.ndarray) -> "Ledger":
        units = labeled_units[~self.units.get_values(self.units.is_assigned, labeled_units)]
        units = units[~np.isin(units, self.imported_units, assume_unique=True)]
        rows = self.imported_units.searchsorted(units)
        return replace(self, imported_units=np.insert(self.imported_units, rows, units))

    def _charge_tails(self, public: PublicState, paid: Contribution) -> "Ledger":
        if not len(paid.units):
            return self
        units = self.units.add_step(public.round_index, paid.units, paid.charges)
        charge = min(units.charges.max(), _get_budget(public, Purpose.TAILS))
        return replace(self, units=units).raise_max_charge(Purpose.TAILS, charge)
