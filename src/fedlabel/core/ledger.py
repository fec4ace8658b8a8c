"""A site's private ledger: which units a query may read, and what each has left.

Each method takes the public state in which the entry's action runs.
"""

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core.accounting import Purpose, compute_budgets
from fedlabel.core.accounts import LabelAccounts, PinnedSequences, UnitAccounts
from fedlabel.core.entries import Query
from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.core.mechanisms.reservation import ReservationQuery
from fedlabel.core.mechanisms.sums import CohortQuery, LabelQuery
from fedlabel.core.state import PublicState


class Contribution(msgspec.Struct, frozen=True, omit_defaults=True):
    """The units that paid for a step individually. The charges of cohorts are public."""

    units: np.ndarray = np.zeros(0, np.uint64)
    charges: np.ndarray = np.zeros(0, np.int64)
    new_labels: LabelAccounts | None = None
    wait_slot_count: float | None = None
    is_finished: bool = False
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
    label_loss_index: int | None = None
    """Label steps before this entry may be missing. Each restore that loses a step sets it."""
    first_retained_version: int = 0
    """Labels that entered an earlier version have left `labels`."""
    units: UnitAccounts = UnitAccounts()
    labels: LabelAccounts = LabelAccounts()
    imported_units: np.ndarray = np.zeros(0, np.uint64)
    reserved: Contribution = Contribution()
    """The picks of the open round."""
    assigned_count: tuple[int, int] = (-1, 0)
    """The index of a budget period, and the picks released in it."""
    wait_slot_count: tuple[int, float] = (-1, 0.0)
    """A `Batch.release_id`, and the barrier's noise for it."""
    has_passed_test: bool = False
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
        """Return the units that have or await a label, or that cannot prepay a reservation."""
        is_overdrawn = self.units.charges > self._get_tail_budget(public)
        excluded_units = self.units.units[self.units.is_assigned | is_overdrawn]
        return np.union1d(excluded_units, self.imported_units)

    def compute_remaining_tail_charges(self, public: PublicState, units: np.ndarray) -> np.ndarray:
        spent_charges = self.units.get_values(self.units.charges, units)
        return np.asarray(np.maximum(0, self._get_tail_budget(public) - spent_charges))

    def get_lost_tail_charge(self, public: PublicState) -> int:
        round_index, charge = self.lost_tail_charge
        return charge if np.any(public.cohorts.round_indexes <= round_index) else 0

    def get_assigned_count(self, public: PublicState) -> int:
        period_index, count = self.assigned_count
        return count if period_index == public.budget.period_index else 0

    def get_wait(self, public: PublicState) -> float | None:
        release_id, slot_count = self.wait_slot_count
        return slot_count if release_id == public.batch.release_id else None

    def create_labels(
        self, public: PublicState, units: np.ndarray, labels: np.ndarray, is_unused: np.ndarray
    ) -> LabelAccounts:
        """Return new accounts for the sorted `units`.

        A pick is in no later tail, so it may spend the rest of its tail budget. A unit that has
        been trained on before, and so is not `is_unused`, gets no new budget.
        """
        is_assigned = self.units.get_values(self.units.is_assigned, units)
        limits = is_assigned * self.compute_remaining_tail_charges(public, units)
        limits += _get_budget(public, Purpose.TRAINING)
        is_unused = is_unused & ~np.isin(units, self.imported_units)
        zeros = np.zeros(len(units), np.int64)
        versions = zeros + public.lineage.version + 1
        return LabelAccounts(units, zeros, is_unused * limits, labels, versions)

    def share_training_budget(
        self, public: PublicState, labels: LabelAccounts, batches: np.ndarray, divisors: np.ndarray
    ) -> LabelAccounts:
        """Charge the labels of cancelled `batches` (else -1) for a change of their set.

        A label with a positive divisor keeps that fraction of the norm that the training budget
        allows. The others add up to half of that norm, so any two sets differ by at most the
        budget, and one that comes after the batch's first sum gets nothing.
        """
        budget = _get_budget(public, Purpose.TRAINING)
        is_shared = (batches >= public.batch.first_round_index) & (divisors == 0)
        is_shared &= not self.labels.find_rows(labels.units[is_shared])[1].any()
        shares = is_shared * (budget // max(1, 2 * int(is_shared.sum())) ** 2)
        shares += (divisors > 0) * (budget // np.maximum(1, divisors) ** 2)
        return replace(labels, charges=(batches >= 0) * np.maximum(0, labels.limits - shares))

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
        if isinstance(query, BarrierQuery) and paid.wait_slot_count is not None:
            wait = public.batch.release_id, paid.wait_slot_count
            return replace(self, wait_slot_count=wait, has_passed_test=paid.is_finished)
        if not isinstance(query, ReservationQuery):
            return self._charge_tails(public, paid)
        charge = public.budget.spent_charge + query.compute_charge(public.get_federation())
        is_charged = bool(self.get_assigned_count(public) or len(paid.units))
        return replace(self, reserved=paid).raise_max_charge(Purpose.BUDGET, charge * is_charged)

    def refuse_picks(self, public: PublicState) -> "Ledger":
        """Return the reserved picks to the pool.

        A refused pick pays for its count from its tail budget, which keeps its count budget whole
        for a later day. If it overdraws, it is never picked again, so its unused count budget
        covers the excess.
        """
        return replace(self, reserved=Contribution())._charge_tails(public, self.reserved)

    def close_round(self, public: PublicState, is_committed: bool) -> "Ledger":
        current, picks = public.get_round(), self.reserved
        ledger = replace(self, reserved=Contribution())
        if is_committed and public.batch.is_closed:
            version = max(current.first_retained_version, self.first_retained_version)
            labels = self.labels.select_rows(self.labels.versions >= current.first_retained_version)
            ledger = replace(ledger, labels=labels, first_retained_version=version)
        if not (current.released and len(picks.units)):
            return replace(ledger, reserved=picks).refuse_picks(public)
        count = self.get_assigned_count(public) + len(picks.units)
        # A pick may be labeled after the lost charge has expired, so its row keeps a copy.
        charges = np.full_like(picks.charges, self.get_lost_tail_charge(public))
        units = self.units.add_step(public.round_index, picks.units, charges, True)
        ledger = replace(ledger, units=units, assigned_count=(public.budget.period_index, count))
        return ledger.raise_max_charge(Purpose.BARRIER, _get_budget(public, Purpose.BARRIER))

    def set_labels(self, public: PublicState, labels: LabelAccounts) -> "Ledger":
        """What a label spends beyond the training budget is reported under `Purpose.TAILS`."""
        budget = _get_budget(public, Purpose.TRAINING)
        unspent = (labels.limits - labels.charges)[labels.charges > budget]
        tail_charge = (_get_budget(public, Purpose.TAILS) - unspent).max(initial=0)
        ledger = replace(self, labels=labels).raise_max_charge(Purpose.TAILS, tail_charge)
        return ledger.raise_max_charge(Purpose.TRAINING, min(budget, labels.charges.max(initial=0)))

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
        return replace(self, imported_units=np.union1d(self.imported_units, units))

    def _charge_tails(self, public: PublicState, paid: Contribution) -> "Ledger":
        if not len(paid.units):
            return self
        units = self.units.add_step(public.round_index, paid.units, paid.charges)
        charge = min(units.charges.max(), _get_budget(public, Purpose.TAILS))
        return replace(self, units=units).raise_max_charge(Purpose.TAILS, charge)
