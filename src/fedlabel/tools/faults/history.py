"""What clients sent and received, and which faults were active meanwhile.

An operation spans all its retries. Times may come from any clock that orders the operations.
"""

import functools
import hashlib
import operator
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any, Literal, TypeVar

import msgspec
import numpy as np

from fedlabel.core.federation import Federation
from fedlabel.errors import FormatError


class Event(msgspec.Struct, frozen=True, tag=True):
    pass


class Operation(Event, frozen=True):
    start_time: float
    end_time: float

    def overlaps(self, other: "Operation") -> bool:
        return self.start_time <= other.end_time and other.start_time <= self.end_time


class Upload(Operation, frozen=True):
    """An acknowledged upload. Equal `batch_id` values mean equal frames."""

    site: str
    batch_id: int
    accepted_count: int


class Claim(Operation, frozen=True):
    """`assignment_id` is `None` if the site reported an empty queue."""

    site: str
    expert: str
    assignment_id: str | None = None
    frame_id: str = ""
    features: tuple[float, ...] = ()
    start_day: int = 0
    end_day: int = 0
    """UTC days of the true calendar, whatever the nodes' clocks showed."""


class LabelSave(Operation, frozen=True):
    """A save that is not acknowledged may or may not have been applied."""

    site: str
    assignment_id: str
    label: int | None
    is_acknowledged: bool = True
    features: tuple[float, ...] = ()
    """Set only for an operator's import or correction, which may have no claim."""


class SkippedImport(Operation, frozen=True):
    """The site answered that it stored no label, because a draw holds the unit."""

    site: str
    assignment_id: str


class StatedWeight(Event, frozen=True):
    """The training `weight`, from 0 to 1, that the API gave for a label."""

    site: str
    assignment_id: str
    weight: float


class Cancellation(Operation, frozen=True):
    """The operator cancelled the unanswered picks of `site`."""

    site: str


class Erasure(Operation, frozen=True):
    site: str
    assignment_id: str
    group_id: str = ""


class ModelRead(Operation, frozen=True):
    """The latest version according to `site`. Version 0 means that there is none."""

    site: str
    version: int
    rounds: tuple[int, ...] = ()
    sites: tuple[str, ...] = ()


class PrivacyRead(Operation, frozen=True):
    site: str
    epsilon_spent: float
    is_final: bool = False
    """The site answered no step after this read."""


class RoundRead(Operation, frozen=True):
    """The coordinator's answer to starting or reading a round."""

    round_index: int
    state: str


class Stall(Operation, frozen=True):
    """The cluster did not reach `condition` in time, although no fault prevented it."""

    condition: str


class UnexpectedError(Operation, frozen=True):
    """A valid request got an answer that the API does not allow."""

    message: str


class Refusal(Operation, frozen=True):
    """A 403, 404 or 409. For a label, the operation begins with its claim."""

    site: str | None
    message: str


class RefusalPeriod(Operation, frozen=True):
    """The manual says that `site` refuses requests: it has left, or its store is being repaired."""

    site: str | None


class Command(Operation, frozen=True):
    name: str
    was_killed: bool
    error_output: str = ""


class Fault(Operation, frozen=True):
    kind: str
    site: str | None
    """The organization that was hit. `None` is the coordinator's."""
    nodes: tuple[str, ...] = ()
    is_site_cut_off: bool = False
    """`site` is intact but cannot reach the coordinator, so it must keep labeling."""
    queued_count: int = 0
    """The frames in the queue of a site that is cut off, in the middle of the fault."""


class RosterChange(Event, frozen=True):
    """Operators installed a federation of `sites`. The initial one is recorded too."""

    sites: tuple[str, ...]
    wait_seconds: tuple[tuple[str, int], ...] = ()
    """The name and the wait of each optional site."""

    @classmethod
    def from_federation(cls, federation: Federation) -> "RosterChange":
        active = federation.select_active()
        waits = ((site.name, site.max_wait_seconds) for site in active.members)
        return cls(
            active.site_names, tuple((name, wait) for name, wait in waits if wait is not None)
        )


class SiteRestore(Operation, frozen=True):
    """At `end_time`, the store of `site` was replaced by its backup from `start_time`."""

    site: str
    has_event_copies: bool = False
    """The workers' disks, with their copy of the label events, were intact."""


class SentMessage(Event, frozen=True):
    """A masked vector that left its site."""

    site: str
    entry_index: int
    digest: str

    @classmethod
    def from_reply(cls, site: str, next_index: int, vector: np.ndarray) -> "SentMessage":
        return cls(site, next_index - 1, hashlib.sha256(vector.tobytes()).hexdigest())


class SentReply(Event, frozen=True):
    """What the coordinator sees of a reply, apart from its masked values."""

    site: str
    next_index: int
    status: str
    has_vector: bool
    byte_count: int


class Header(Event, frozen=True):
    format_version: Literal[1] = 1


E = TypeVar("E")
Read = TypeVar("Read", bound=Operation)


def select_events(history: Iterable[Event], event_type: type[E]) -> list[E]:
    return [event for event in history if isinstance(event, event_type)]


def list_losable_ids(history: Sequence[Event], site: str) -> set[str]:
    """Return the assignments of `site` with a save between a backup and its restore."""
    restores = [item for item in select_events(history, SiteRestore) if item.site == site]
    saves = (save for save in select_events(history, LabelSave) if save.site == site)
    return {save.assignment_id for save in saves if any(map(save.overlaps, restores))}


def list_erased_assignments(history: Iterable[Event]) -> set[tuple[str, str]]:
    return {(erasure.site, erasure.assignment_id) for erasure in select_events(history, Erasure)}


def find_regressions(
    reads: Sequence[Read], get_value: Callable[[Read], float]
) -> Iterator[tuple[Read, Read]]:
    """Yield `(earlier, later)` where `later` began after `earlier` ended, with a lower value."""
    unfinished = sorted(reads, key=lambda read: -read.end_time)
    highest: Read | None = None
    for read in sorted(reads, key=lambda read: read.start_time):
        while unfinished and unfinished[-1].end_time < read.start_time:
            finished = unfinished.pop()
            highest = max(highest or finished, finished, key=get_value)
        if highest and get_value(read) < get_value(highest):
            yield highest, read


def read_history(path: Path) -> list[Event]:
    event_types: Any = functools.reduce(
        operator.or_, Event.__subclasses__() + Operation.__subclasses__()
    )
    try:
        return msgspec.json.Decoder(event_types).decode_lines(path.read_bytes())
    except msgspec.DecodeError as error:
        raise FormatError(f"{path} is not a history file: {error}") from error


class HistoryFile:
    """A thread-safe writer that appends one JSON line for each event."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._lock = threading.Lock()
        self.append_event(Header())

    def read_events(self, event_type: type[E]) -> list[E]:
        with self._lock:
            return select_events(read_history(self.path), event_type)

    def append_event(self, event: Event) -> None:
        with self._lock, self.path.open("ab") as file:
            file.write(msgspec.json.encode(event) + b"\n")
