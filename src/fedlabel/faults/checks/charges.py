"""Adds up each unit's charges from a site's records, without using the site's own ledger."""

from collections import Counter
from collections.abc import Iterator, Sequence

from fedlabel.faults.checks.replay import Transition
from fedlabel.faults.evidence import SiteEvidence
from fedlabel.privacy.accounting import Purpose, compute_budgets
from fedlabel.privacy.pads import compute_pad_charge
from fedlabel.protocol.cohorts import COHORT_PURPOSES
from fedlabel.protocol.entries import Closing, ReservationQuery
from fedlabel.selection.threshold import HistogramQuery
from fedlabel.site.records import Contribution
from fedlabel.training.interface import LabelQuery

_Steps = Sequence[tuple[Transition, Contribution | None]]


def check_charges(
    name: str, site: SiteEvidence, transitions: Sequence[Transition]
) -> Iterator[str]:
    """The shares add up to the cap, so no unit exceeds the cap if none exceeds a share."""
    records = site.index_entry_records()
    steps = [
        (transition, record.contribution)
        for transition in transitions
        if (record := records.get(transition.entry.index))
    ]
    capacity_charges = [item.pin.max_capacity_charge for item in records.values() if item.pin]
    charges: dict[tuple[Purpose, ...], list[int]] = {
        (Purpose.NARROW_SEARCH, Purpose.BUDGET): list(_sum_selection_charges(steps).values()),
        (Purpose.TRAINING,): list(_sum_training_charges(steps).values()),
        (Purpose.CAPACITY,): capacity_charges,
    }
    for purpose in COHORT_PURPOSES:
        cohorts = (transition.after.cohorts for transition in transitions)
        charges[(purpose,)] = [int(item.get_charges(purpose).max()) for item in cohorts]
    budgets = compute_budgets(transitions[-1].after.get_federation().privacy)
    for purposes, unit_charges in charges.items():
        if max(unit_charges, default=0) > sum(budgets[purpose] for purpose in purposes):
            yield f"a unit at {name} exceeded its share of the cap for {' and '.join(purposes)}"


def _sum_selection_charges(steps: _Steps) -> Counter[int]:
    """A reservation counts the day's earlier assignments again, so they pay again."""
    charges = Counter[int]()
    assigned_units: dict[int, list[int]] = {}
    day, reserved_units = 0, list[int]()
    for transition, contribution in steps:
        query, federation = transition.after.pending_query, transition.after.get_federation()
        charged = contribution and contribution.search_charges
        units = charged.units.tolist() if charged else []
        if isinstance(query, HistogramQuery):
            charges.update(dict.fromkeys(units, query.weight**2))
        elif isinstance(query, ReservationQuery) and contribution:
            day, reserved_units = query.budget_day, units
            charge = compute_pad_charge(
                query.pad_level, federation.honest_site_count, federation.privacy
            )
            charges.update(dict.fromkeys(units + assigned_units.get(day, []), charge))
        elif transition.entry.action == Closing("committed", releases_picks=True):
            assigned_units.setdefault(day, []).extend(reserved_units)
    return charges


def _sum_training_charges(steps: _Steps) -> Counter[int]:
    charges = Counter[int]()
    active: list[tuple[int, int]] = []
    for transition, contribution in steps:
        if contribution and isinstance(query := transition.after.pending_query, LabelQuery):
            if contribution.new_labels:
                active += [(unit, 0) for unit in contribution.new_labels.units.tolist()]
            rows, row_charges = contribution.label_rows, contribution.label_charges
            for row, charge in zip(rows.tolist(), row_charges.tolist(), strict=True):
                charges[active[row][0]] += charge
            active = [(unit, age + 1) for unit, age in active if age + 1 < query.max_age]
    return charges
