"""The records of a site's log. A message leaves the site only after its record is durable."""

import msgspec
import numpy as np

from fedlabel.learning.selection.capacity import CapacityState
from fedlabel.services.protocol.entries import Entry
from fedlabel.services.protocol.state import PublicState
from fedlabel.services.site.ledger import LabelLedger, UnitCharges
from fedlabel.storage.pool.interface import Frame


class RoundPin(msgspec.Struct, frozen=True):
    """The local inputs that the first step of a round fixes."""

    sequence: int
    capacity: CapacityState
    max_capacity_charge: int
    """What the oldest counted assignment has paid for backlog counts, this one included."""


class Contribution(msgspec.Struct, frozen=True, omit_defaults=True):
    """Which units contributed to a step, and what they paid. Cohort charges are public."""

    new_labels: LabelLedger | None = None
    imported_units: np.ndarray | None = None
    """The subset of `new_labels.units` that no round picked."""
    label_rows: np.ndarray = np.zeros(0, np.uint32)
    """Indexes into the active labels followed by `new_labels`."""
    label_charges: np.ndarray = np.zeros(0, np.int64)
    search_charges: UnitCharges | None = None
    """For a narrow histogram, its units; for a reservation, the new picks."""
    picks: list[Frame] = []
    coverage: float | None = None


class EntryRecord(msgspec.Struct, frozen=True, tag="entry"):
    """A public entry and, if the site answered its step, the answer."""

    entry: Entry
    pin: RoundPin | None = None
    contribution: Contribution | None = None
    message: np.ndarray = np.zeros(0, np.uint64)
    noise: np.ndarray = np.zeros(0, np.int32)
    """The site's secret noise share, kept so that an audit can recompute the message."""


class RestoreRecord(msgspec.Struct, frozen=True, tag="restore"):
    """The store was loaded from a backup, so the ledger may lack later charges."""

    sequence: int
    """The pool sequence that covers every unit that the site may have used."""


class AdoptionRecord(msgspec.Struct, frozen=True, tag="adoption"):
    """A joining or restored site resumes at the head of the public log."""

    public_state: PublicState | None
    """`None` if the restored log was complete."""
    keeps_labels: bool = True
    used_units: np.ndarray = np.zeros(0, np.uint64)
    """Labels that a lost step may have used for a version that is not published yet."""


SiteRecord = EntryRecord | RestoreRecord | AdoptionRecord
