"""Replays a log of format 3, or of format 2, whose records have a subset of its fields.

The current rules replay all that is unchanged, with a confirmation in place of each reservation.
The structs of this module hold the rest: the batch's releases, the day's count and reserved picks.
"""

from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.accounting import Purpose
from fedlabel.core.entries import Abort, Commit, Entry
from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.core.ledger import Contribution, Ledger
from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.core.messages import Proposal
from fedlabel.core.state import PublicState
from fedlabel.operations.migration.ledger import (
    compute_old_budgets,
    convert_replica,
    decode_ledger,
)
from fedlabel.operations.migration.old_log import OldLog, convert_fields, decode_fields
from fedlabel.services.coordinator.driver import apply_proposal
from fedlabel.services.site.rounds.records import EntryRecord, RestoreRecord, SnapshotRecord
from fedlabel.services.site.rounds.state import (
    SiteState,
    apply_record,
    finish_action,
    prepare_action,
)

_CONFIRMATION = {"type": "confirmation"}


class Forecast(msgspec.Struct, frozen=True):
    pick_count: float


class OldBudget(msgspec.Struct, frozen=True):
    period_index: int = 0
    day: int = 0
    carried_bound: int = 0
    upper_bound: int = 0
    """On the picks of `day`."""
    day_bounds: tuple[tuple[int, int], ...] = ()

    def start_period(self, day: int) -> "OldBudget":
        bounds = dict(self.day_bounds)
        bound = bounds.pop(day, 0) + (self.upper_bound if day <= self.day else 0)
        if day != self.day:
            bounds[self.day] = self.upper_bound
        return OldBudget(self.period_index + 1, day, bound, bound, tuple(sorted(bounds.items())))


class OldPublicState(msgspec.Struct, frozen=True):
    common: PublicState
    """Its budget is unused, and so is `is_closed` of its batch."""
    budget: OldBudget = OldBudget()
    is_closed: bool = True
    releases: tuple[Forecast, ...] = ()
    reservation: Forecast | None = None
    """That of the pending query."""
    test_time: int = 0
    """That of the open batch's next test, or of the one that the open round has planned."""


class OldSiteState(msgspec.Struct, frozen=True):
    public: OldPublicState
    common: SiteState
    """Its ledger has the charges of the old split, as in `decode_ledger`."""
    reserved: Contribution = Contribution()


def _decode_forecast(query: dict[str, Any] | None) -> Forecast | None:
    return convert_fields(query["forecast"], Forecast) if query and "forecast" in query else None


def decode_public_state(fields: dict[str, Any]) -> OldPublicState:
    reservation, batch = _decode_forecast(fields.get("pending_query")), fields.get("batch", {})
    common: dict[str, Any] = (
        fields | {"budget": {}} | ({"pending_query": _CONFIRMATION} if reservation else {})
    )
    return OldPublicState(
        convert_fields(common, PublicState),
        convert_fields(fields.get("budget", {}), OldBudget),
        batch.get("is_closed", True),
        tuple(convert_fields(item["forecast"], Forecast) for item in batch.get("releases", ())),
        reservation,
        (fields.get("round") or {}).get("next_deadline") or batch.get("next_test_time", 0),
    )


def _apply_proposal(
    old: OldPublicState, stored: Proposal, format_version: int
) -> tuple[OldPublicState, PublicState, Proposal]:
    """Also return arguments for which the current rules give the result's `common`."""
    fields, previous = decode_fields(stored.data), old.common
    if reservation := _decode_forecast(fields["action"].get("query")):
        fields["action"]["query"] = _CONFIRMATION
    entry = convert_fields(fields, Entry)
    proposal = Proposal(codec.encode(entry))
    vars(proposal)["digest"] = stored.digest
    if entry.opening and format_version == 2:  # Every new admission period had a cohort.
        period = previous.resolve_roster(entry.opening)[0].timing.get_admission_period(entry.time)
        period += period != previous.admission_period
        previous = replace(previous, admission_period=period)
    state, budget, releases = apply_proposal(previous, proposal), old.budget, old.releases
    is_opened, is_closed = not isinstance(entry.action, Abort), old.is_closed
    if state.lineage.version > previous.lineage.version:
        is_closed, releases = False, ()
    elif is_opened and isinstance(previous.pending_query, BarrierQuery):
        is_closed = not entry.total.item()
    is_closed |= bool(state.round and state.round.has_label_step)
    if (day := entry.time // SECONDS_PER_DAY) != budget.day:
        budget = budget.start_period(day)
    elif is_opened and old.reservation:
        bound = entry.total.item() + budget.carried_bound
        if bound <= state.get_federation().daily_label_budget:
            budget = replace(budget, upper_bound=bound)
            if isinstance(entry.action, Commit):
                releases += (old.reservation,)
                estimate = state.assigned_estimate + old.reservation.pick_count
                state = replace(state, assigned_estimate=estimate)
    has_site_left = state.departure_indexes != previous.departure_indexes
    if has_site_left or (fields["opening"] or {}).get("starts_budget_period"):
        budget = budget.start_period(budget.day)
    test_time = old.test_time + min(0, state.time - previous.time)
    test_time = fields["action"].get("next_deadline") or test_time
    new = OldPublicState(state, budget, is_closed, releases, reservation, test_time)
    return new, previous, proposal


def replay_public_state(log: OldLog) -> OldPublicState:
    state = decode_public_state(decode_fields(log.snapshot))
    for data in log.records:
        proposal = convert_fields(decode_fields(data), Proposal)
        state = _apply_proposal(state, proposal, log.format_version)[0]
    return state


def _decode_restore(fields: dict[str, Any], public: PublicState) -> RestoreRecord:
    record = convert_fields(fields | {"replica": None}, RestoreRecord)
    if not (replica := fields.get("replica")):
        return record
    if public.federation is None:  # The budgets are unknown, so the replica counts as lost.
        return replace(record, accepts_uploads=False)
    return replace(record, replica=convert_replica([replica], public.federation.privacy))


def _decode_site_state(fields: dict[str, Any]) -> OldSiteState:
    public = decode_public_state(fields.get("public", {}))
    ledger, reserved = decode_ledger(fields.get("ledger", {}))
    state = convert_fields(fields | {"public": {}, "ledger": {}, "restore": None}, SiteState)
    restore = _decode_restore(fields["restore"], public.common) if fields.get("restore") else None
    state = replace(state, public=public.common, ledger=ledger, restore=restore)
    return OldSiteState(public, state, reserved)


def _settle_picks(old: OldSiteState, ledger: Ledger, is_released: bool) -> Ledger:
    """A refused pick paid for its count from its tail budget."""
    public, picks = old.public.common, old.reserved
    lost_charges = np.full_like(picks.charges, ledger.get_lost_tail_charge(public))
    charges = lost_charges if is_released else picks.charges
    units = ledger.units.add_step(public.round_index, picks.units, charges, is_released)
    return replace(ledger, units=units)


def _raise_max_charges(ledger: Ledger, public: PublicState, has_picks: bool) -> Ledger:
    """The charge of a count is not replayed, so any pick is assumed to have paid the maximum."""
    budgets, labels = compute_old_budgets(public.get_federation().privacy), ledger.labels
    # A label's spend beyond the training budget came from its unit's tail budget.
    unspent = (labels.limits - labels.charges)[labels.charges > budgets[Purpose.TRAINING]]
    tail_charges = np.append(ledger.units.charges, budgets[Purpose.TAILS] - unspent)
    charge = min(tail_charges.max(initial=0), budgets[Purpose.TAILS])
    ledger = ledger.raise_max_charge(Purpose.TAILS, charge)
    return ledger.raise_max_charge(Purpose.SLOTS, budgets[Purpose.SLOTS] * has_picks)


def _apply_entry(old: OldSiteState, record: EntryRecord, format_version: int) -> OldSiteState:
    public, previous, proposal = _apply_proposal(old.public, record.proposal, format_version)
    record, reserved = replace(record, proposal=proposal), Contribution()
    if public.reservation and record.contribution:
        reserved = record.contribution
        record = replace(record, contribution=Contribution())
    is_released = bool(public.releases) and public.releases[-1] is old.public.reservation
    state = prepare_action(replace(old.common, public=previous), record)
    state = replace(state, ledger=_settle_picks(old, state.ledger, is_released))
    state = finish_action(state, record)
    ledger = _raise_max_charges(state.ledger, public.common, len(reserved.units) > 0)
    return OldSiteState(public, replace(state, public=public.common, ledger=ledger), reserved)


def replay_site_state(log: OldLog) -> OldSiteState:
    state = _decode_site_state(decode_fields(log.snapshot))
    for fields in map(decode_fields, log.records):
        if fields["type"] == "entry":
            state = _apply_entry(state, convert_fields(fields, EntryRecord), log.format_version)
        elif fields["type"] == "restore":
            record = _decode_restore(fields, state.public.common)
            state = replace(state, common=apply_record(state.common, record))
        else:
            public = decode_public_state(fields["public_state"])
            ledger, reserved = decode_ledger(fields["ledger"])
            installed_at = fields.get("installed_at", 0)
            snapshot = SnapshotRecord(public.common, ledger, fields["is_attested"], installed_at)
            state = OldSiteState(public, apply_record(state.common, snapshot), reserved)
    return state
