"""A site's protocol state: a pure function of its log."""

from collections.abc import Iterator
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core.entries import Commit, Query, Step
from fedlabel.core.ledger import Contribution, Ledger
from fedlabel.core.state import PublicState, apply_action, apply_results, charge_query
from fedlabel.services.site.rounds.records import (
    EntryRecord,
    RestoreRecord,
    SiteRecord,
    SnapshotRecord,
)
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.interface import Store
from fedlabel.storage.store.log import ReplicatedLog


class SiteState(msgspec.Struct, frozen=True):
    public: PublicState = msgspec.field(default_factory=PublicState)
    ledger: Ledger = msgspec.field(default_factory=Ledger)
    message: np.ndarray | None = None
    """The stored answer to `public.pending_query`."""
    picks: list[Frame] = []
    """The frames of `ledger.pending_draw` that have a slot."""
    import_revision: int = 0
    opened_at: int = 0
    coverage: float = 1.0
    restore: RestoreRecord | None = None
    """Set from a restore until the site has rejoined."""
    restore_id: bytes = b""
    """That of `restore`, until a round has been prepared with it."""
    can_attest: bool = True
    """Whether the site knows that it has answered no step after `public`."""
    unattested_index: int = -1
    """The last head that no other member confirmed, so that it may have hidden answered steps."""
    is_upgrading: bool = False
    """`public` was migrated here, and is replaced by the coordinator's result."""
    installed_at: int = 0
    """The site's clock at its last snapshot installation, which supersedes earlier receipts."""

    @property
    def restored_sequence(self) -> int | None:
        return self.restore.sequence if self.restore else None

    @property
    def has_entries(self) -> bool:
        """Whether the log, or the ledger replica of a restore, has got past any entry."""
        return bool(self.public.next_index or self.replica_entry_count)

    @property
    def replica_entry_count(self) -> int:
        return self.restore.replica.position[0] if self.restore and self.restore.replica else 0

    @property
    def replica_digest(self) -> bytes:
        """Until a restored site rejoins: the `state_digest` of its workers' ledger replica."""
        # Intact workers that have no replica show that no round has run.
        if self.restore and self.restore.accepts_uploads and not self.has_entries:
            return self.public.digest
        return self.restore.replica.state_digest if self.restore and self.restore.replica else b""


def open_site_log(store: Store) -> ReplicatedLog[SiteState, SiteRecord]:
    record_type: Any = SiteRecord
    return ReplicatedLog(store, SiteState(), record_type, apply_record)


def apply_record(state: SiteState, record: SiteRecord) -> SiteState:
    if isinstance(record, RestoreRecord):
        labels = state.ledger.labels.add_rows(record.accounts)
        state = replace(state, ledger=replace(state.ledger, labels=labels))
        return replace(state, restore=record, restore_id=record.restore_id, can_attest=False)
    if isinstance(record, SnapshotRecord):
        return SiteState(
            record.public_state,
            record.ledger,
            restore_id=state.restore_id,
            can_attest=record.is_attested,
            installed_at=record.installed_at,
            unattested_index=state.unattested_index
            if record.is_attested
            else record.public_state.next_index,
        )
    return finish_action(prepare_action(state, record), record)


def prepare_action(state: SiteState, record: EntryRecord) -> SiteState:
    """Return the state in which the action of the record's entry runs."""
    entry = record.proposal.entry
    public = apply_results(state.public, entry)
    if entry.opening is None:
        return replace(state, public=public)
    ledger = state.ledger.admit_uploads(public, record.admitted_sequence)
    state = replace(state, import_revision=record.import_revision, opened_at=record.opened_at)
    return replace(state, public=public, ledger=ledger)


def apply_charges(state: SiteState, query: Query, paid: Contribution) -> SiteState:
    ledger = state.ledger.add_step(state.public, query, paid)
    return replace(state, public=charge_query(state.public, query), ledger=ledger)


def iterate_queries(
    state: SiteState, record: EntryRecord
) -> Iterator[tuple[SiteState, Query, Contribution]]:
    """Yield each paid query with the state in which it ran. `state` is from `prepare_action`."""
    for query, paid in record.list_paid_queries():
        yield state, query, paid
        state = apply_charges(state, query, paid)


def finish_action(state: SiteState, record: EntryRecord) -> SiteState:
    """Apply the rest of `record` to the result of `prepare_action`."""
    entry, ledger = record.proposal.entry, state.ledger
    if record.message is not None:
        state = replace(state, restore_id=b"", can_attest=True)
    if not isinstance(entry.action, Step):
        ledger = ledger.close_round(state.public, isinstance(entry.action, Commit))
    charged = replace(state, ledger=ledger)
    for query, paid in record.list_paid_queries():
        charged = apply_charges(charged, query, paid)
    return replace(
        state,
        public=apply_action(state.public, entry, record.proposal.digest),
        ledger=charged.ledger,
        message=record.message,
        picks=record.picks,
        coverage=state.coverage if record.coverage is None else record.coverage,
    )
