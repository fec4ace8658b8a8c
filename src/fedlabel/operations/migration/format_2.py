"""Replays a log of release 0.2.0, whose records have a subset of the current fields."""

from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.entries import Entry
from fedlabel.core.messages import Proposal
from fedlabel.core.state import PublicState
from fedlabel.operations.migration.old_log import OldLog, decode_value
from fedlabel.services.coordinator.driver import apply_proposal
from fedlabel.services.site.records import EntryRecord, SiteRecord
from fedlabel.services.site.state import SiteState, apply_record


def _convert_proposal(state: PublicState, old: Proposal) -> tuple[PublicState, Proposal]:
    """Return arguments for which the current rules give the result of release 0.2.0."""
    entry = decode_value(old.data, Entry)
    proposal = Proposal(codec.encode(entry))
    vars(proposal)["digest"] = old.digest
    if entry.opening:  # Every new admission period had a cohort, as an earlier period still has.
        period = state.resolve_roster(entry.opening)[0].timing.get_admission_period(entry.time)
        state = replace(state, admission_period=period + (period != state.admission_period))
    return state, proposal


def replay_public_state(log: OldLog) -> PublicState:
    state = decode_value(log.snapshot, PublicState)
    for data in log.records:
        state = apply_proposal(*_convert_proposal(state, decode_value(data, Proposal)))
    return state


def replay_site_state(log: OldLog) -> SiteState:
    state = decode_value(log.snapshot, SiteState)
    for data in log.records:
        record: SiteRecord = decode_value(data, SiteRecord)  # type: ignore[arg-type]
        if isinstance(record, EntryRecord):
            public, proposal = _convert_proposal(state.public, record.proposal)
            state, record = replace(state, public=public), replace(record, proposal=proposal)
        state = apply_record(state, record)
    batch, (key, wait) = state.public.batch, state.ledger.wait_slot_count
    if key >= batch.first_round_index:  # The batch's picks have paid for this noise and no other.
        key = batch.release_id
    return replace(state, ledger=replace(state.ledger, wait_slot_count=(key, wait)))
