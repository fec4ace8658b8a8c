"""A site's protocol state and ledger: a pure function of its log."""

from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core.accounting import Purpose, compute_budgets
from fedlabel.learning.selection.capacity import CapacityState
from fedlabel.learning.selection.threshold import compute_round_allowances
from fedlabel.learning.training.interface import LabelQuery
from fedlabel.services.protocol.cohorts import COHORT_PURPOSES
from fedlabel.services.protocol.entries import Closing, Query, ReservationQuery, Step
from fedlabel.services.protocol.state import (
    PublicState,
    apply_action,
    apply_results,
    removes_member,
)
from fedlabel.services.site.ledger import LabelLedger, PinnedSequences, SearchLedger, UnitCharges
from fedlabel.services.site.records import (
    AdoptionRecord,
    Contribution,
    EntryRecord,
    RestoreRecord,
    SiteRecord,
)
from fedlabel.storage.pool.interface import Frame, PoolView
from fedlabel.storage.store.interface import Store
from fedlabel.storage.store.log import ReplicatedLog


class BudgetDay(msgspec.Struct, frozen=True):
    """The site's own record of a day, which does not rely on the coordinator's."""

    day: int = 0
    assigned_count: int = 0
    pad_charge: int = 0


class SiteState(msgspec.Struct, frozen=True):
    public: PublicState = msgspec.field(default_factory=PublicState)
    message: np.ndarray = np.zeros(0, np.uint64)
    """The stored answer to `public.pending_query`."""
    pins: PinnedSequences = PinnedSequences()
    retired_sequence: int = 0
    """Units up to this sequence are never used again, because their spend is unknown."""
    restored_sequence: int | None = None
    """Set between a restore and the next contact with the coordinator."""
    search: SearchLedger = SearchLedger()
    round_charges: list[UnitCharges] = []
    """Of the open round. They enter `search` when it closes, so its candidates stay fixed."""
    reserved: UnitCharges = UnitCharges()
    picks: list[Frame] = []
    budget_day: BudgetDay = BudgetDay()
    labels: LabelLedger = LabelLedger()
    max_charges: dict[Purpose, int] = {}
    """For each purpose, an upper bound on what any unit has ever spent."""
    unpublished_units: np.ndarray = np.zeros(0, np.uint64)
    """Labels that a step has used and that no version includes yet."""
    imported_units: np.ndarray = np.zeros(0, np.uint64)
    capacity: CapacityState = msgspec.field(default_factory=CapacityState)
    coverage: float = 1.0
    is_federation_approved: bool = False
    """Whether `public.federation` has matched this site's own file. An adopted one has not."""

    def get_pool_view(self, first_round_index: int) -> PoolView:
        """Return the pinned frames of the cohorts from `first_round_index` on."""
        first_sequence = self.pins.get_first_sequence(first_round_index)
        return PoolView(
            max(first_sequence, self.retired_sequence + 1), self.pins.get_last_sequence()
        )

    def compute_max_search_charge(self) -> int:
        """Return the most that a unit may have spent and still afford a round's search."""
        federation = self.public.get_federation()
        _, narrow_allowance = compute_round_allowances(federation)
        return compute_budgets(federation.privacy)[Purpose.NARROW_SEARCH] - narrow_allowance


def open_site_log(store: Store) -> ReplicatedLog[SiteState, SiteRecord]:
    record_type: Any = SiteRecord
    return ReplicatedLog(store, SiteState(), record_type, apply_record)


def apply_record(state: SiteState, record: SiteRecord) -> SiteState:
    if isinstance(record, RestoreRecord):
        return replace(state, restored_sequence=record.sequence)
    if isinstance(record, AdoptionRecord):
        return _apply_adoption(state, record)
    return finish_action(prepare_action(state, record), record)


def finish_action(state: SiteState, record: EntryRecord) -> SiteState:
    """Apply the rest of `record` to the result of `prepare_action`."""
    public, action = apply_action(state.public, record.entry), record.entry.action
    if not isinstance(action, Step):
        state = _close_round(state, action)
    elif record.contribution:
        state = _apply_contribution(state, action.query, record.contribution)
        for purpose in COHORT_PURPOSES:
            state = _raise_max_charge(
                state, purpose, int(public.cohorts.get_charges(purpose).max())
            )
    return replace(state, public=public, message=record.message)


def prepare_action(state: SiteState, record: EntryRecord) -> SiteState:
    """Return the state in which the action of `record.entry` runs."""
    return apply_pin(state, apply_results(state.public, record.entry), record)


def apply_pin(state: SiteState, public: PublicState, record: EntryRecord) -> SiteState:
    """Like `prepare_action`, where `public` is the result of `apply_results`."""
    if record.pin is None:
        return replace(state, public=public)
    if record.entry.opening and removes_member(state.public, record.entry.opening):
        state = replace(state, budget_day=replace(state.budget_day, assigned_count=0))
    first_round_index, round_index = map(int, public.cohorts.round_indexes[[0, -1]])
    return replace(
        _raise_max_charge(state, Purpose.CAPACITY, record.pin.max_capacity_charge),
        public=public,
        pins=state.pins.add_round(round_index, record.pin.sequence, first_round_index),
        search=state.search.drop_expired(first_round_index),
        capacity=record.pin.capacity,
        is_federation_approved=True,
    )


def _raise_max_charge(state: SiteState, purpose: Purpose, charge: int) -> SiteState:
    if charge <= state.max_charges.get(purpose, 0):
        return state
    return replace(state, max_charges=state.max_charges | {purpose: charge})


def _apply_contribution(state: SiteState, query: Query, contribution: Contribution) -> SiteState:
    if isinstance(query, LabelQuery):
        return _apply_label_step(state, query, contribution)
    if contribution.coverage is not None:
        state = replace(state, coverage=contribution.coverage)
    charges = contribution.search_charges
    if charges is None:
        return state
    if not isinstance(query, ReservationQuery):
        return replace(state, round_charges=[*state.round_charges, charges])
    day = get_budget_day(state, query.budget_day)
    day = replace(day, pad_charge=day.pad_charge + charges.charge)
    if day.assigned_count or len(charges.units):
        state = _raise_max_charge(state, Purpose.BUDGET, day.pad_charge)
    return replace(state, reserved=charges, picks=contribution.picks, budget_day=day)


def get_budget_day(state: SiteState, day: int) -> BudgetDay:
    return state.budget_day if state.budget_day.day == day else BudgetDay(day)


def _apply_label_step(state: SiteState, query: LabelQuery, contribution: Contribution) -> SiteState:
    if contribution.imported_units is not None:
        imported_units = np.union1d(state.imported_units, contribution.imported_units)
        state = replace(state, imported_units=imported_units)
    new_labels = contribution.new_labels or LabelLedger()
    labels = state.labels.add_labels(new_labels)
    labels = labels.add_step(contribution.label_rows, contribution.label_charges)
    return replace(
        _raise_max_charge(state, Purpose.TRAINING, int(labels.charges.max(initial=0))),
        labels=labels.drop_retired(query.max_age),
        unpublished_units=np.concatenate([state.unpublished_units, new_labels.units]),
    )


def _close_round(state: SiteState, closing: Closing) -> SiteState:
    context = state.public.get_round().context
    charges, assigned, day = state.round_charges, UnitCharges(), state.budget_day
    if closing.releases_picks:
        assigned = state.reserved
        day = replace(day, assigned_count=day.assigned_count + len(assigned.units))
    else:
        # A refused pick pays for its count from its search share, which keeps its budget share
        # whole for a later day. If the search share is too small, the unit is exhausted and is
        # never picked again, so its unused budget share covers the excess.
        charges = [*charges, state.reserved]
    if closing.state == "committed" and context.is_training_round:
        state = replace(state, unpublished_units=np.zeros(0, np.uint64))
    search = state.search.add_round(context.round_index, charges, assigned.units)
    state = _raise_max_charge(state, Purpose.NARROW_SEARCH, int(search.charges.max(initial=0)))
    return replace(
        state, search=search, round_charges=[], reserved=UnitCharges(), picks=[], budget_day=day
    )


def _apply_adoption(state: SiteState, record: AdoptionRecord) -> SiteState:
    public = record.public_state
    if public is None:
        return replace(state, restored_sequence=None)
    # A restored site does not know how many frames it assigned today, so it counts the bound.
    assigned_count = 0 if state.restored_sequence is None else public.budget.upper_bound
    sequences = state.retired_sequence, state.restored_sequence or 0, state.pins.get_last_sequence()
    adopted = SiteState(
        public=public,
        retired_sequence=max(sequences),
        budget_day=BudgetDay(public.budget.day, assigned_count),
        max_charges=state.max_charges,
        unpublished_units=np.union1d(state.unpublished_units, record.used_units),
        imported_units=state.imported_units,
        is_federation_approved=state.is_federation_approved
        and public.federation == state.public.federation,
    )
    if not record.keeps_labels:
        return adopted
    return replace(adopted, labels=state.labels)
