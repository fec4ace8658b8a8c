"""Sums what each unit of a site has paid, over all messages that the site has ever stored.

The sum runs across restores, and never reads a balance from the site's ledger.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence

import numpy as np

from fedlabel.core.accounting import Purpose, compute_budgets, compute_epsilon
from fedlabel.core.entries import Query
from fedlabel.core.ledger import Contribution
from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.core.mechanisms.reservation import ReservationQuery
from fedlabel.core.mechanisms.sums import CohortQuery, LabelQuery
from fedlabel.services.site.records import EntryRecord
from fedlabel.services.site.state import SiteState, apply_record, iterate_queries, prepare_action
from fedlabel.tools.faults.evidence import Generation, SiteEvidence, Transition

_SHARED_BUDGETS = (
    (Purpose.STATISTICS,),
    (Purpose.BARRIER,),
    (Purpose.TAILS,),
    (Purpose.TAILS, Purpose.BUDGET),
    (Purpose.TAILS, Purpose.TRAINING),
    (Purpose.TAILS, Purpose.BUDGET, Purpose.TRAINING),
)
"""A refused pick and a label may both use what their unit has left of `Purpose.TAILS`."""


class UnitCharges:
    def __init__(self, name: str, site: SiteEvidence, transitions: Sequence[Transition]) -> None:
        self._name = name
        self._privacy = transitions[-1].after.get_federation().privacy
        self._steps = {item.after.head_digest: item for item in transitions}
        self._releases = {
            item.before.head_digest: item for item in transitions if item.releases_picks
        }
        self._charges = {purpose: Counter[int]() for purpose in Purpose}
        self._picks_by_period = defaultdict[int, list[int]](list)
        self._picks_by_release = defaultdict[int, list[int]](list)
        self._waits_by_release = defaultdict[int, set[float]](set)
        self._state = SiteState()
        for generation in site.generations:
            self._add_generation(generation)
        barrier_charge = compute_budgets(self._privacy)[Purpose.BARRIER]
        for release_id, units in self._picks_by_release.items():
            wait_count = len(self._waits_by_release[release_id])
            self._charge_all(Purpose.BARRIER, units, wait_count * barrier_charge)

    def compute_max_epsilon(self) -> float:
        return compute_epsilon(self._find_max_charge(tuple(Purpose))[1], self._privacy)

    def list_violations(self) -> Iterator[str]:
        budgets = compute_budgets(self._privacy)
        for purposes in _SHARED_BUDGETS:
            unit, charge = self._find_max_charge(purposes)
            if charge > (budget := sum(budgets[purpose] for purpose in purposes)):
                yield (
                    f"unit {unit:016x} of {self._name} exceeded its share of the cap: it paid "
                    f"{charge / budget:.3f} times its budget for {' and '.join(purposes)}"
                )

    def _find_max_charge(self, purposes: Sequence[Purpose]) -> tuple[int, int]:
        totals = Counter[int]({0: 0})
        for purpose in purposes:
            totals.update(self._charges[purpose])
        return totals.most_common(1)[0]

    def _charge_all(self, purpose: Purpose, units: Sequence[int], charge: int) -> None:
        for unit in units:
            self._charges[purpose][unit] += charge

    def _add_generation(self, generation: Generation) -> None:
        sequence_charges = np.zeros(
            max(generation.unit_sequences.values(), default=0) + 1, np.int64
        )
        for record in generation.records:
            if isinstance(record, EntryRecord):
                step = self._steps.get(record.proposal.digest)
                if step and record.message is not None:
                    for query, paid in record.list_paid_queries():
                        self._add_query(step, query, paid)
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

    def _add_query(self, step: Transition, query: Query, paid: Contribution) -> None:
        public, units = step.during, paid.units.tolist()
        if isinstance(query, BarrierQuery):
            if query.is_timed and paid.wait_slot_count:
                self._waits_by_release[public.batch.release_id].add(paid.wait_slot_count)
        elif isinstance(query, ReservationQuery):
            counted = self._picks_by_period[public.budget.period_index]
            charge = query.compute_charge(public.get_federation())
            self._charge_all(Purpose.BUDGET, counted + units, charge)
            if release := self._releases.get(step.after.head_digest):
                counted += units
                self._picks_by_release[release.after.batch.release_id] += units
        else:
            purpose = Purpose.TRAINING if isinstance(query, LabelQuery) else Purpose.TAILS
            self._charges[purpose].update(dict(zip(units, paid.charges.tolist(), strict=True)))
