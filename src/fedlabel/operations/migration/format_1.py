"""Replays a log of release 0.1.0 into the types of format 3. See journal/migration-privacy.md."""

import numpy as np
from msgspec.structs import replace

from fedlabel.core.accounting import Purpose
from fedlabel.core.accounts import LabelAccounts, UnitAccounts
from fedlabel.core.batches import Batch
from fedlabel.core.cohorts import Cohorts
from fedlabel.core.ledger import Ledger
from fedlabel.core.mechanisms.sums import BOUND_SCALE
from fedlabel.core.state import PublicState, Round
from fedlabel.operations.migration import format_3
from fedlabel.operations.migration.assignments import convert_assignments
from fedlabel.operations.migration.format_1_ledger import OldSiteState
from fedlabel.operations.migration.format_1_public import OldPublicState
from fedlabel.operations.migration.ledger import (
    COUNT_DELTA_SHARE,
    COUNT_PERCENTAGE,
    UNKNOWN_INDEX,
    compute_old_budgets,
)
from fedlabel.operations.migration.old_log import OldLog, decode_value
from fedlabel.services.site.labels.assignments import read_units
from fedlabel.services.site.labels.events import Assignment
from fedlabel.services.site.restore import create_restore_record
from fedlabel.services.site.rounds.state import SiteState, apply_record
from fedlabel.storage.store.interface import Store

_OLD_COUNT_PERCENTAGE = 11
_OLD_COUNT_DELTA_SHARE = 0.2
"""In release 0.1.0, that percentage of the cap also paid for this share of delta."""


def replay_public_state(log: OldLog) -> format_3.OldPublicState:
    old = decode_value(log.snapshot, OldPublicState)
    for record in log.records:
        old.apply_entry(record)
    return _convert_public_state(old)


async def replay_site_state(store: Store, log: OldLog) -> format_3.OldSiteState:
    old, state = decode_value(log.snapshot, OldSiteState), SiteState()
    for record in log.records:
        old.apply_record(record)
    public = format_3.OldPublicState(state.public)
    # That release emptied the frames of published labels, and kept their features in the log.
    features = zip(old.labels.units.tolist(), old.labels.features, strict=True)
    await convert_assignments(store, dict(features))
    if old.public.federation:
        public = _convert_public_state(old.public)
        labeled = await read_units(store, np.union1d(old.labels.units, old.unpublished_units))
        state = SiteState(public.common, _convert_ledger(old, public.common, labeled))
    if old.restored_sequence is not None:
        restore = await create_restore_record(store, state, old.restored_sequence)
        state = apply_record(state, restore)
    return format_3.OldSiteState(public, state)


def _convert_public_state(old: OldPublicState) -> format_3.OldPublicState:
    """The queued frames and the unpublished labels form the first batch."""
    federation, budget, cohorts = old.get_federation(), old.budget, old.cohorts
    total_budget = sum(compute_old_budgets(federation.privacy).values())
    current = Round(old.time, 0, False, False, None)
    common = PublicState(
        next_index=old.next_index,
        head_digest=old.head_digest,
        time=old.time,
        age_seconds=old.time - old.start_time,
        federation=federation,
        leaving_sites=old.departed_sites,
        departed_sites=old.departed_sites,
        round_index=int(cohorts.round_indexes[-1]),
        round=replace(current, has_label_step=old.round.has_label_step) if old.round else None,
        batch=Batch(0, old.time, is_timed=not federation.timing.manual_rounds),
        assigned_estimate=old.earlier_days_estimate + budget.estimate,
        cohorts=Cohorts(
            cohorts.round_indexes, cohorts.times - old.start_time, cohorts.charges.sum(axis=1)
        ),
        # A label step had no public maximum, so a site that has lost one assumes the whole cap.
        label_charge_bound=(old.last_label_step_index + 1) * (total_budget // BOUND_SCALE + 1),
        learner=old.learner,
        published_arrays=old.published_arrays,
        lineage=old.lineage,
        published_lineage=old.published_lineage,
    )
    # That release has no bounds of earlier days, whose frames may still be queued.
    bounds = ((budget.day - 1, federation.daily_label_budget),) if old.earlier_days_estimate else ()
    day_budget = format_3.OldBudget(0, budget.day, budget.upper_bound, budget.upper_bound, bounds)
    return format_3.OldPublicState(common, day_budget, is_closed=not old.lineage.version)


def _convert_ledger(old: OldSiteState, public: PublicState, labeled: list[Assignment]) -> Ledger:
    """`labeled` holds the assignments of the labels that `old` names, sorted by unit."""
    budgets = compute_old_budgets(public.get_federation().privacy)
    # The open round's commit may have been applied in part, so its picks count as both outcomes.
    picks = old.reserved.units
    old.close_round(releases_picks=False)
    old.assign_units(picks)
    spent = UnitAccounts().add_step(0, *_sum_by_unit(old.labels.units, old.labels.charges))
    ledger = Ledger(
        pins=old.pins,
        retired_sequence=old.retired_sequence,
        lost_step_index=UNKNOWN_INDEX,
        units=_convert_search_charges(old, budgets, spent),
        # Release 0.1.0 omitted from its report what a restore had lost.
        max_charges=budgets if old.retired_sequence else _convert_max_charges(old, budgets),
    )
    labels = _convert_labels(ledger, public, labeled, spent)
    return replace(ledger, labels=labels, imported_units=old.imported_units)


def _sum_by_unit(units: np.ndarray, charges: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    distinct_units, rows = np.unique(units, return_inverse=True)
    totals = np.zeros(len(distinct_units), np.int64)
    np.add.at(totals, rows, charges)
    return distinct_units, totals


def _convert_search_charges(
    old: OldSiteState, budgets: dict[Purpose, int], training: UnitAccounts
) -> UnitAccounts:
    """Scale each charge so that it pays for as much of delta as it did."""
    search, tail_budget = old.search, budgets[Purpose.TAILS]
    old_rate = _OLD_COUNT_DELTA_SHARE / old.public.compute_budget(_OLD_COUNT_PERCENTAGE)
    new_rate = COUNT_DELTA_SHARE / old.public.compute_budget(COUNT_PERCENTAGE)
    charges = np.ceil(search.charges * max(1.0, old_rate / new_rate)).astype(np.int64)
    excess = training.get_values(training.charges, search.units) - budgets[Purpose.TRAINING]
    assigned_charges = np.minimum(
        charges + old.max_charges.get("capacity", 0), tail_budget - np.maximum(0, excess)
    )
    is_assigned = search.is_assigned | (excess > 0)
    return replace(search, charges=np.where(is_assigned, assigned_charges, charges))


def _convert_labels(
    ledger: Ledger, public: PublicState, labeled: list[Assignment], spent: UnitAccounts
) -> LabelAccounts:
    """An active label keeps its charge. Any other label that a step has used gets nothing more."""
    active_units = set(spent.units.tolist())
    rows = [
        item
        for item in labeled
        if item.label is not None and (item.frame.unit in active_units or not item.was_published)
    ]
    units = np.array([item.frame.unit for item in rows], np.uint64)
    classes = np.array([item.label for item in rows], np.int64)
    budgets = compute_old_budgets(public.get_federation().privacy)
    bonuses = budgets[Purpose.TAILS] - ledger.units.get_values(ledger.units.charges, units)
    bonuses = np.maximum(0, bonuses) * ledger.units.get_values(ledger.units.is_assigned, units)
    limits = (budgets[Purpose.TRAINING] + bonuses) * spent.find_rows(units)[1]
    charges, next_version = spent.get_values(spent.charges, units), public.lineage.version + 1
    versions = np.array([item.get_earliest_version() or next_version for item in rows], np.int64)
    return LabelAccounts(units, charges, np.maximum(limits, charges), classes, versions)


def _convert_max_charges(old: OldSiteState, budgets: dict[Purpose, int]) -> dict[Purpose, int]:
    """Keep the sum, and so the reported epsilon."""
    spent = old.max_charges
    charges = {
        Purpose.STATISTICS: spent.get("statistics", 0) + spent.get("broad_search", 0),
        Purpose.SLOTS: spent.get("budget", 0),
        Purpose.TRAINING: min(spent.get("training", 0), budgets[Purpose.TRAINING]),
    }
    charges[Purpose.TAILS] = min(
        sum(spent.values()) - sum(charges.values()), budgets[Purpose.TAILS]
    )
    # Queued frames pay for the first batch's barrier. This also covers any excess over the tails.
    return charges | ({Purpose.SLOTS: budgets[Purpose.SLOTS]} if len(old.search.units) else {})
