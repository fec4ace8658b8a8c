"""Adds up each unit's charges from a site's records, without using the site's own ledger."""

from collections import Counter, defaultdict
from collections.abc import Iterable

import numpy as np

from fedlabel.core.accounting import Purpose, compute_budgets
from fedlabel.core.entries import Commit, Query, Step
from fedlabel.core.ledger import Contribution
from fedlabel.core.mechanisms.sums import CohortQuery, LabelQuery
from fedlabel.core.state import PublicState, charge_query
from fedlabel.services.site.rounds.records import EntryRecord, SiteRecord
from fedlabel.services.site.rounds.state import SiteState


class ChargeReplay:
    """`state` supplies the opening balances. Add every record after it, in order."""

    def __init__(self, state: SiteState) -> None:
        self._federation = state.public.federation
        # Keyed by unit hash, or by cohort for the purpose that all units pay.
        self._charges: dict[Purpose, Counter[int]] = defaultdict(Counter)
        self._draw = state.ledger.pending_draw
        self._add_opening_balances(state)

    def add_record(self, public: PublicState, record: SiteRecord) -> None:
        """`public` is the state in which the action of the record's entry runs."""
        if not isinstance(record, EntryRecord):
            return
        self._federation, action = public.get_federation(), record.proposal.entry.action
        if isinstance(action, Step):
            for query, paid in record.list_paid_queries():
                self._charge_step(public, query, paid)
                public = charge_query(public, query)
            return
        if isinstance(action, Commit) and self._draw and self._draw.is_padded:
            self._add_charges(Purpose.SLOTS, self._draw.units, self._get_budgets()[Purpose.SLOTS])
        self._draw = None

    def get_max_charges(self) -> dict[Purpose, int]:
        """Return the most that any unit has paid from each budget."""
        charges = {purpose: max(self._charges[purpose].values(), default=0) for purpose in Purpose}
        if charges[Purpose.SLOTS]:  # A drawn unit pays for the labels that it moves, or its own.
            budget = self._get_budgets()[Purpose.TRAINING]
            charges[Purpose.TRAINING] = max(charges[Purpose.TRAINING], budget)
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

    def _add_opening_balances(self, state: SiteState) -> None:
        public, ledger = state.public, state.ledger
        self._add_charges(Purpose.STATISTICS, public.cohorts.round_indexes, public.cohorts.charges)
        if not (budgets := self._get_budgets()):
            return
        # An upgrade leaves what exceeds these two budgets to the slot budget of the same unit.
        labels, tail_budget = ledger.labels, budgets[Purpose.TAILS]
        excess = np.maximum(0, labels.limits - budgets[Purpose.TRAINING])
        self._add_charges(Purpose.TRAINING, labels.units, labels.charges - excess)
        others = ledger.units.add_step(public.round_index, labels.units, excess)
        self._add_charges(Purpose.TAILS, others.units, np.minimum(others.charges, tail_budget))
        slot_charges = np.maximum(0, others.charges - tail_budget)
        is_reduced = ledger.reduced_weights.find_rows(others.units)[1]  # The weight pays the rest.
        slot_charges[is_reduced] = np.minimum(slot_charges[is_reduced], budgets[Purpose.SLOTS])
        self._add_charges(Purpose.SLOTS, others.units, slot_charges)

    def _charge_step(self, public: PublicState, query: Query, paid: Contribution) -> None:
        if isinstance(query, CohortQuery):
            cohorts = public.cohorts.round_indexes
            charged_cohorts = cohorts[cohorts >= public.find_first_cohort(query)]
            self._add_charges(Purpose.STATISTICS, charged_cohorts, query.charge)
        elif paid.draw:
            self._draw = paid.draw
        else:
            purpose = Purpose.TRAINING if isinstance(query, LabelQuery) else Purpose.TAILS
            self._add_charges(purpose, paid.units, paid.charges)
