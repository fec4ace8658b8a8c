"""The records of a site's log. A message leaves the site only after its record is durable."""

import msgspec
import numpy as np

from fedlabel.core.accounting import FULL_WEIGHT
from fedlabel.core.accounts import LabelAccounts
from fedlabel.core.entries import Query, Step, list_queries
from fedlabel.core.ledger import Contribution, Ledger
from fedlabel.core.messages import Proposal
from fedlabel.core.state import PublicState
from fedlabel.services.worker.ledger_replica import LedgerReplica
from fedlabel.storage.pool.interface import Frame


class EntryRecord(msgspec.Struct, frozen=True, tag="entry"):
    """A public entry and, if it has a step, the site's part in it."""

    proposal: Proposal
    """Its proof lets the other members verify the entry after a rebuild of the alliance store."""
    admitted_sequence: int = 0
    """In an opening: the last upload that a new cohort would admit."""
    import_revision: int = 0
    """In the opening of a timed round: imports from this store revision on wait for a later one."""
    opened_at: int = 0
    """In an opening: this site's clock when it received the entry."""
    contribution: Contribution | None = None
    picks: list[Frame] = []
    coverage: float | None = None
    message: np.ndarray | None = None
    noise: np.ndarray = np.zeros(0, np.int32)
    """The site's secret noise share, kept so that an audit can recompute the message."""
    learner_version: int | None = None
    """That of the learner which computed `message`. Release 0.3.0 did not record it."""

    def list_paid_queries(self) -> list[tuple[Query, Contribution]]:
        action = self.proposal.entry.action
        if not (self.contribution and isinstance(action, Step)):
            return []
        return list(zip(list_queries(action.query), self.contribution.list_parts(), strict=True))


class SavedLabel(msgspec.Struct, frozen=True, array_like=True):
    """An unpublished label of a restored store."""

    unit: int
    label: int
    is_unused: bool
    version_offset: int | None
    """1 if the backup's next version must include it, 2 if it follows a cutoff, else `None`."""
    event_id: int = 0
    weight: int = FULL_WEIGHT


class RestoreRecord(msgspec.Struct, frozen=True, tag="restore"):
    """The store was loaded from a backup, so the ledger may lack later charges."""

    sequence: int
    """The pool sequence that covers every unit that the site may have used."""
    restore_id: bytes
    """Random. It shows that a signed reply is newer than the restore."""
    labels: list[SavedLabel]
    """Sorted by unit."""
    unlabeled_ids: list[str]
    """The assignments that were closed without a class."""
    accounts: LabelAccounts = LabelAccounts()
    """Of labels that an earlier restore dropped, and that its lost steps may have charged."""
    replica: LedgerReplica | None = None
    """The newest one on the workers."""
    accepts_uploads: bool = False
    copied_version: int = 0
    """The store has the publications of all earlier model versions, from a copy of its events."""


class SnapshotRecord(msgspec.Struct, frozen=True, tag="snapshot"):
    """A joining, resuming, restored or upgraded site continues at the head of the public log."""

    public_state: PublicState
    ledger: Ledger
    is_attested: bool = True
    """False if all members were restored, so that only the coordinator knew the head."""
    installed_at: int = 0


SiteRecord = EntryRecord | RestoreRecord | SnapshotRecord
