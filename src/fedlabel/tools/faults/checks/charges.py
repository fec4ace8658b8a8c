"""Sums what each unit of a site has paid, over all messages that the site has ever stored.

The sum runs across restores, and never reads a balance from the site's ledger.
"""

from collections import Counter
from collections.abc import Iterator, Sequence

import numpy as np

from fedlabel.core.accounting import Purpose, compute_budgets, compute_epsilon
from fedlabel.core.entries import Query
from fedlabel.core.ledger import Contribution, Draw
from fedlabel.core.mechanisms.sums import CohortQuery, LabelQuery
from fedlabel.services.site.rounds.records import EntryRecord
from fedlabel.services.site.rounds.state import (
    SiteState,
    apply_record,
    iterate_queries,
    prepare_action,
)
from fedlabel.tools.faults.evidence import Evidence, Generation


class UnitCharges:
    def __init__(self, name: str, evidence: Evidence) -> None:
        self._name = name
        self._privacy = evidence.transitions[-1].after.get_federation().privacy
        self._steps = {item.after.head_digest: item for item in evidence.transitions}
        self._charges = {purpose: Counter[int]() for purpose in Purpose}
        self._state = SiteState()
        for generation in evidence.sites[name].generations:
            self._add_generation(generation)
        due_counts = (item.entry.index + 1 for item in evidence.list_received(name))
        entry_count = max([evidence.sites[name].count_entries(), *due_counts])
        for item in evidence.list_draws(name):
            # A site that is away from before the commit to the end sends no sum over these units.
            if item.draw.is_padded and item.step.entry.index < entry_count:
                self._add_draw(item.draw)

    def compute_max_epsilon(self) -> float:
        return compute_epsilon(self._find_max_charge(tuple(Purpose))[1], self._privacy)

    def list_violations(self) -> Iterator[str]:
        for purpose, budget in compute_budgets(self._privacy).items():
            unit, charge = self._find_max_charge([purpose])
            if charge > budget:
                yield (
                    f"unit {unit:016x} of {self._name} exceeded its share of the cap: it paid "
                    f"{charge / budget:.3f} times its budget for {purpose}"
                )

    def _find_max_charge(self, purposes: Sequence[Purpose]) -> tuple[int, int]:
        totals = Counter[int]({0: 0})
        for purpose in purposes:
            totals.update(self._charges[purpose])
        return totals.most_common(1)[0]

    def _add_draw(self, draw: Draw) -> None:
        """The training budget covers a unit's effect on other labels, with or without its own."""
        budgets, training = compute_budgets(self._privacy), self._charges[Purpose.TRAINING]
        for unit, weight in zip(draw.units.tolist(), draw.weights.tolist(), strict=True):
            self._charges[Purpose.SLOTS][unit] += budgets[Purpose.SLOTS]
            training[unit] = (
                max(training[unit], budgets[Purpose.TRAINING])
                if weight
                else training[unit] + budgets[Purpose.TRAINING]
            )

    def _add_generation(self, generation: Generation) -> None:
        sequence_charges = np.zeros(
            max(generation.unit_sequences.values(), default=0) + 1, np.int64
        )
        for record in generation.records:
            if isinstance(record, EntryRecord):
                step = self._steps.get(record.proposal.digest)
                if step and record.message is not None:
                    for query, paid in record.list_paid_queries():
                        self._add_query(query, paid)
                if record.proposal.entry.previous_digest != self._state.public.head_digest:
                    continue  # A restored site repeats the end of a round before its snapshot.
                if step and record.message is not None:
                    self._add_cohort_charges(record, sequence_charges)
            self._state = apply_record(self._state, record)
        units = generation.unit_sequences
        charges = sequence_charges[list(units.values())].tolist()
        self._charges[Purpose.STATISTICS].update(dict(zip(units, charges, strict=True)))

    def _add_cohort_charges(self, record: EntryRecord, sequence_charges: np.ndarray) -> None:
        for state, query, _ in iterate_queries(prepare_action(self._state, record), record):
            if isinstance(query, CohortQuery):
                first, last = state.ledger.get_sequence_range(state.public, self._name, query)
                sequence_charges[first : last + 1] += query.charge

    def _add_query(self, query: Query, paid: Contribution) -> None:
        purpose = Purpose.TRAINING if isinstance(query, LabelQuery) else Purpose.TAILS
        charges = zip(paid.units.tolist(), paid.charges.tolist(), strict=True)
        self._charges[purpose].update(dict(charges))
