"""Adds up each unit's charges from a site's records, without using the site's own ledger."""

from collections import Counter, defaultdict
from collections.abc import Iterable

import numpy as np

from fedlabel.core.accounting import Purpose, compute_budgets, rho_to_charge
from fedlabel.core.federation import Federation
from fedlabel.core.one_sided_noise import compute_pad_charge
from fedlabel.learning.selection.threshold import HistogramQuery
from fedlabel.learning.training.interface import LabelQuery
from fedlabel.services.protocol.cohorts import COHORT_PURPOSES
from fedlabel.services.protocol.entries import Closing, Query, ReservationQuery
from fedlabel.services.protocol.state import PublicState, find_first_statistics_round
from fedlabel.services.site.ledger import LabelLedger, UnitCharges
from fedlabel.services.site.records import AdoptionRecord, Contribution, EntryRecord, SiteRecord
from fedlabel.services.site.state import SiteState

_UNKNOWN_UNIT = -1
"""Holds a maximum charge whose unit the log does not name."""


class ChargeReplay:
    """`state` supplies the opening balances. Add every record after it, in order."""

    def __init__(self, state: SiteState) -> None:
        self._federation = state.public.federation
        # Keyed by unit hash, or by cohort for the purposes that all units pay.
        self._charges: dict[Purpose, Counter[int]] = defaultdict(Counter)
        self._released_units: dict[int, list[int]] = {}
        self._reserved_units: list[int] = []
        self._label_units, self._label_ages = state.labels.units, state.labels.ages
        self._add_opening_balances(state)

    def add_record(self, public: PublicState, record: SiteRecord) -> None:
        """`public` is the state in which the action of the record's entry runs."""
        if isinstance(record, AdoptionRecord) and not record.keeps_labels:
            self._label_units, self._label_ages = self._label_units[:0], self._label_ages[:0]
        if not isinstance(record, EntryRecord):
            return
        self._federation, action = public.federation, record.entry.action
        if record.pin:
            self._charges[Purpose.CAPACITY] |= Counter(
                {_UNKNOWN_UNIT: record.pin.max_capacity_charge}
            )
        if isinstance(action, Closing):
            for units in self._released_units.values():
                units += self._reserved_units if action.releases_picks else []
            self._reserved_units = []
        elif record.contribution:
            self._charge_step(public, action.query, record.contribution)

    def get_max_charges(self) -> dict[Purpose, int]:
        """Return the most that any unit has paid for each purpose."""
        charges = {purpose: max(self._charges[purpose].values(), default=0) for purpose in Purpose}
        if self._federation:
            # A refused pick pays for its count from its narrow search budget.
            limit = compute_budgets(self._federation.privacy)[Purpose.BUDGET]
            pads, narrow = self._charges[Purpose.BUDGET], self._charges[Purpose.NARROW_SEARCH]
            totals = [narrow[unit] + max(0, charge - limit) for unit, charge in pads.items()]
            charges[Purpose.NARROW_SEARCH] = max([charges[Purpose.NARROW_SEARCH], *totals])
            charges[Purpose.BUDGET] = min(charges[Purpose.BUDGET], limit)
        return charges

    def list_violations(self) -> list[str]:
        """The shares add up to the cap, so no unit exceeds the cap if none exceeds a share."""
        if self._federation is None:
            return []
        budgets = compute_budgets(self._federation.privacy)
        return [
            f"a unit paid {charge} for {purpose}, above the budget of {budgets[purpose]}"
            for purpose, charge in self.get_max_charges().items()
            if charge > budgets[purpose]
        ]

    def _add_charges(
        self, purpose: Purpose, accounts: Iterable[int], charges: np.ndarray | int
    ) -> None:
        keys = list(map(int, accounts))
        for key, charge in zip(keys, np.broadcast_to(charges, len(keys)).tolist(), strict=True):
            self._charges[purpose][key] += charge

    def _add_opening_balances(self, state: SiteState) -> None:
        cohorts = state.public.cohorts
        for purpose in COHORT_PURPOSES:
            self._add_charges(purpose, cohorts.round_indexes, cohorts.get_charges(purpose))
        self._add_charges(Purpose.TRAINING, state.labels.units, state.labels.charges)
        if state.public.federation:
            limit = compute_budgets(state.public.federation.privacy)[Purpose.NARROW_SEARCH]
            narrow = np.minimum(state.search.charges, limit)
            self._add_charges(Purpose.NARROW_SEARCH, state.search.units, narrow)
            self._add_charges(Purpose.BUDGET, state.search.units, state.search.charges - narrow)
        for step in state.round_charges:
            self._add_charges(Purpose.NARROW_SEARCH, step.units, step.charge)
        self._add_charges(Purpose.BUDGET, state.reserved.units, state.reserved.charge)
        self._reserved_units = state.reserved.units.tolist()
        if state.budget_day.assigned_count:
            self._add_charges(Purpose.BUDGET, [_UNKNOWN_UNIT], state.budget_day.pad_charge)
            self._released_units = {state.budget_day.day: [_UNKNOWN_UNIT]}
        self._charges[Purpose.CAPACITY][_UNKNOWN_UNIT] = state.max_charges.get(Purpose.CAPACITY, 0)

    def _charge_step(self, public: PublicState, query: Query, contribution: Contribution) -> None:
        units = (contribution.search_charges or UnitCharges()).units
        cohorts = public.cohorts.round_indexes
        if isinstance(query, LabelQuery):
            self._charge_labels(query, contribution)
        elif isinstance(query, ReservationQuery):
            self._charge_reservation(public.get_federation(), query, units.tolist())
        elif not isinstance(query, HistogramQuery):
            is_charged = cohorts >= find_first_statistics_round(public, query)
            self._add_charges(Purpose.STATISTICS, cohorts[is_charged], rho_to_charge(query.rho))
        elif query.is_broad:
            is_charged = cohorts >= public.get_round().first_candidate_round
            self._add_charges(Purpose.BROAD_SEARCH, cohorts[is_charged], query.weight**2)
        else:
            self._add_charges(Purpose.NARROW_SEARCH, units, query.weight**2)

    def _charge_labels(self, query: LabelQuery, contribution: Contribution) -> None:
        new_units = (contribution.new_labels or LabelLedger()).units
        units = np.append(self._label_units, new_units)
        ages = np.append(self._label_ages, np.zeros(len(new_units), np.int64)) + 1
        self._add_charges(
            Purpose.TRAINING, units[contribution.label_rows], contribution.label_charges
        )
        is_active = ages < query.max_age
        self._label_units, self._label_ages = units[is_active], ages[is_active]

    def _charge_reservation(
        self, federation: Federation, query: ReservationQuery, units: list[int]
    ) -> None:
        """Every unit that was released earlier in the day is counted again, and pays again."""
        charge = compute_pad_charge(
            query.pad_level, federation.honest_site_count, federation.privacy
        )
        released = self._released_units.get(query.budget_day, [])
        self._released_units, self._reserved_units = {query.budget_day: released}, units
        self._add_charges(Purpose.BUDGET, released + units, charge)
