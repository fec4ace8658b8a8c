"""Adds up each unit's charges from a site's records, without using the site's own ledger."""

from collections import Counter, defaultdict
from collections.abc import Iterable

import numpy as np

from fedlabel.core.accounting import Purpose, compute_budgets
from fedlabel.core.entries import Query, Step
from fedlabel.core.ledger import Contribution
from fedlabel.core.mechanisms.reservation import ReservationQuery
from fedlabel.core.mechanisms.sums import CohortQuery, LabelQuery
from fedlabel.core.state import PublicState, charge_query
from fedlabel.services.site.records import EntryRecord, SiteRecord
from fedlabel.services.site.state import SiteState

_UNKNOWN_UNIT = -1
"""Holds a maximum charge whose unit the log does not name."""


class ChargeReplay:
    """`state` supplies the opening balances. Add every record after it, in order."""

    def __init__(self, state: SiteState) -> None:
        self._federation = state.public.federation
        # Keyed by unit hash, or by cohort for the purpose that all units pay.
        self._charges: dict[Purpose, Counter[int]] = defaultdict(Counter)
        self._released_units: dict[int, list[int]] = defaultdict(list)
        """By budget period."""
        self._reserved_units: list[int] = state.ledger.reserved.units.tolist()
        self._reservation = state.ledger.reserved
        self._add_opening_balances(state)

    def add_record(self, public: PublicState, record: SiteRecord) -> None:
        """`public` is the state in which the action of the record's entry runs."""
        if not isinstance(record, EntryRecord):
            return
        self._federation, action = public.get_federation(), record.proposal.entry.action
        if isinstance(action, Step):
            self._move_unreleased_charges()  # A reservation is repeated after midnight.
            self._reservation, self._reserved_units = Contribution(), []
            for query, paid in record.list_paid_queries():
                self._charge_step(public, query, paid)
                public = charge_query(public, query)
            return
        if public.get_round().released:
            self._released_units[public.budget.period_index] += self._reserved_units
            charge = compute_budgets(self._federation.privacy)[Purpose.BARRIER]
            self._add_charges(Purpose.BARRIER, self._reserved_units, charge)
        else:
            self._move_unreleased_charges()
        self._reservation = Contribution()

    def get_max_charges(self) -> dict[Purpose, int]:
        """Return the most that any unit has paid from each budget."""
        charges = {purpose: max(self._charges[purpose].values(), default=0) for purpose in Purpose}
        if self._federation:
            # Refused counts and training are paid from the tail budget once their own is spent.
            tails, budgets = self._charges[Purpose.TAILS].copy(), self._get_budgets()
            for purpose in Purpose.BUDGET, Purpose.TRAINING:
                for unit, charge in self._charges[purpose].items():
                    tails[unit] += max(0, charge - budgets[purpose])
                charges[purpose] = min(charges[purpose], budgets[purpose])
            charges[Purpose.TAILS] = max(tails.values(), default=0)
        return charges

    def list_violations(self) -> list[str]:
        """The budgets add up to the cap, so no unit exceeds the cap if none exceeds a budget."""
        charges = self.get_max_charges()
        return [
            f"a unit paid {charges[purpose]} for {purpose}, above the budget of {budget}"
            for purpose, budget in self._get_budgets().items()
            if charges[purpose] > budget
        ]

    def _get_budgets(self) -> dict[Purpose, int]:
        return compute_budgets(self._federation.privacy) if self._federation else {}

    def _add_charges(
        self, purpose: Purpose, accounts: Iterable[int], charges: np.ndarray | int
    ) -> None:
        keys = list(map(int, accounts))
        for key, charge in zip(keys, np.broadcast_to(charges, len(keys)).tolist(), strict=True):
            self._charges[purpose][key] += charge

    def _move_unreleased_charges(self) -> None:
        """An unreleased pick pays for its count from its tail budget, as far as that suffices."""
        tails, budget = self._charges[Purpose.TAILS], self._get_budgets()[Purpose.TAILS]
        units, charges = self._reservation.units.tolist(), self._reservation.charges.tolist()
        for unit, charge in zip(units, charges, strict=True):
            moved_charge = max(0, min(charge, budget - tails[unit]))
            tails[unit] += moved_charge
            self._charges[Purpose.BUDGET][unit] -= moved_charge

    def _add_opening_balances(self, state: SiteState) -> None:
        public, ledger = state.public, state.ledger
        self._add_charges(Purpose.STATISTICS, public.cohorts.round_indexes, public.cohorts.charges)
        self._add_charges(Purpose.TRAINING, ledger.labels.units, ledger.labels.charges)
        tails = np.minimum(ledger.units.charges, self._get_budgets().get(Purpose.TAILS, 0))
        self._add_charges(Purpose.TAILS, ledger.units.units, tails)
        self._add_charges(Purpose.BUDGET, ledger.units.units, ledger.units.charges - tails)
        self._add_charges(Purpose.BUDGET, ledger.reserved.units, ledger.reserved.charges)
        if ledger.get_assigned_count(public):
            self._add_charges(Purpose.BUDGET, [_UNKNOWN_UNIT], public.budget.spent_charge)
            self._released_units[public.budget.period_index] = [_UNKNOWN_UNIT]

    def _charge_step(self, public: PublicState, query: Query, paid: Contribution) -> None:
        if isinstance(query, CohortQuery):
            cohorts = public.cohorts.round_indexes
            charged_cohorts = cohorts[cohorts >= public.find_first_cohort(query)]
            self._add_charges(Purpose.STATISTICS, charged_cohorts, query.charge)
        elif isinstance(query, ReservationQuery):
            # Every unit that was released earlier in the period is counted again, and pays again.
            self._reservation, self._reserved_units = paid, paid.units.tolist()
            units = self._released_units[public.budget.period_index] + self._reserved_units
            self._add_charges(Purpose.BUDGET, units, query.compute_charge(public.get_federation()))
        else:
            purpose = Purpose.TRAINING if isinstance(query, LabelQuery) else Purpose.TAILS
            self._add_charges(purpose, paid.units, paid.charges)
