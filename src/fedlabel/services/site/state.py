"""A site's protocol state: a pure function of its log."""

from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core.entries import Commit, Step
from fedlabel.core.ledger import Ledger
from fedlabel.core.state import PublicState, apply_action, apply_results
from fedlabel.services.site.records import EntryRecord, RestoreRecord, SiteRecord, SnapshotRecord
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.interface import Store
from fedlabel.storage.store.log import ReplicatedLog


class SiteState(msgspec.Struct, frozen=True):
    public: PublicState = msgspec.field(default_factory=PublicState)
    ledger: Ledger = msgspec.field(default_factory=Ledger)
    message: np.ndarray | None = None
    """The stored answer to `public.pending_query`."""
    picks: list[Frame] = []
    """The frames of `ledger.reserved`."""
    import_revision: int = 0
    coverage: float = 1.0
    restored_sequence: int | None = None
    """Set between a restore and the next contact with the coordinator."""


def open_site_log(store: Store) -> ReplicatedLog[SiteState, SiteRecord]:
    record_type: Any = SiteRecord
    return ReplicatedLog(store, SiteState(), record_type, apply_record)


def apply_record(state: SiteState, record: SiteRecord) -> SiteState:
    if isinstance(record, RestoreRecord):
        return replace(state, restored_sequence=record.sequence)
    if isinstance(record, SnapshotRecord):
        return SiteState(record.public_state, record.ledger)
    return finish_action(prepare_action(state, record), record)


def prepare_action(state: SiteState, record: EntryRecord) -> SiteState:
    """Return the state in which the action of the record's entry runs."""
    entry = record.proposal.entry
    public = apply_results(state.public, entry)
    if entry.opening is None:
        return replace(state, public=public)
    ledger = state.ledger.admit_uploads(public, record.admitted_sequence)
    return replace(state, public=public, ledger=ledger, import_revision=record.import_revision)


def finish_action(state: SiteState, record: EntryRecord) -> SiteState:
    """Apply the rest of `record` to the result of `prepare_action`."""
    entry, ledger = record.proposal.entry, state.ledger
    if not isinstance(entry.action, Step):
        ledger = ledger.close_round(state.public, isinstance(entry.action, Commit))
    elif record.contribution:
        ledger = ledger.add_step(state.public, entry.action.query, record.contribution)
    return replace(
        state,
        public=apply_action(state.public, entry, record.proposal.digest),
        ledger=ledger,
        message=record.message,
        picks=record.picks,
        coverage=state.coverage if record.coverage is None else record.coverage,
    )
