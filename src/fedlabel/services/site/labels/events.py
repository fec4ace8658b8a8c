"""The immutable events of a unit, and the `Assignment` that they add up to.

An event is a fixed-size row without content, and an `EventBody` that an erasure can delete. The
events of a unit are ordered by `Rank`, time and id. That order does not depend on the store, so the
union of two stores has one result. See journal/label-events.md.
"""

import enum
import math
from typing import Literal, get_args

import msgspec
import numpy as np

from fedlabel.core.accounting import FULL_WEIGHT
from fedlabel.storage.pool.interface import Frame

AssignmentState = Literal[
    "queued", "claimed", "labeled", "unlabelable", "other_defect", "cancelled", "erased"
]
STATES: tuple[AssignmentState, ...] = get_args(AssignmentState)
"""Rows store an index into it."""
ANSWERED_STATES = ("labeled", "unlabelable", "other_defect")
UNANSWERED_STATES = ("queued", "claimed", "cancelled")
LABELED = STATES.index("labeled")


class Rank(enum.IntEnum):
    """An event supersedes every event of a lower rank."""

    RETIREMENT = 0
    """It only marks the unit, and has no body."""
    QUEUED = 1
    CLAIMED = 2
    CANCELLED = 3
    EXPERT_ANSWER = 4
    OPERATOR_ANSWER = 5
    ERASED = 6


_RANKS = {state: Rank.__members__.get(state.upper(), Rank.EXPERT_ANSWER) for state in STATES}

ROW_TYPE = np.dtype(
    [
        ("unit", "<u8"),
        ("event_id", "<i8"),
        ("page_id", "<i8"),
        ("frame_hash", "<u8"),
        ("time", "<f8"),
        ("revision", "<i8"),
        ("weight", "<i2"),
        ("state", "u1"),
        ("rank", "u1"),
        ("has_features", "?"),
        ("is_picked", "?"),
    ]
)
"""`revision` is that of the event's commit, or 0 if a restore has followed it."""
NO_ROWS = np.zeros(0, ROW_TYPE)


class EventBody(msgspec.Struct, frozen=True, array_like=True, gc=False):
    frame: Frame | None
    """A claim refers to the frame of its pick."""
    class_id: int | None
    note: str | None
    round_index: int | None
    budget_day: int | None
    expert: str | None
    claimed_at: float | None
    operator: str | None
    is_imported: bool


class FormerAnswer(msgspec.Struct, frozen=True):
    """An answer that the operator `replaced_by` corrected at the Unix time `replaced_at`."""

    state: AssignmentState
    label: int | None
    note: str | None
    first_model_version: int | None
    replaced_by: str
    replaced_at: float
    frame: Frame | None = None
    """Set if the correction also replaced the frame by another one of its group."""
    event_id: int = 0


class Assignment(msgspec.Struct, frozen=True, gc=False):
    """A view of a unit's events. An imported label has a round only if its unit was picked.

    `frame.features` is empty if the unit was erased, or if release 0.1.0 published its label.
    """

    assignment_id: str
    frame: Frame
    state: AssignmentState
    round_index: int | None = None
    budget_day: int | None = None
    """Days since 1970-01-01 UTC."""
    expert: str | None = None
    label: int | None = None
    first_model_version: int | None = None
    is_retired: bool = False
    """After a restore, the label's spend and first version are unknown, so no step may use it."""
    claimed_at: float | None = None
    note: str | None = None
    """The expert's description of an unlisted defect."""
    history: tuple[FormerAnswer, ...] = ()
    """Oldest first."""
    weight: int = FULL_WEIGHT
    """In the shared model. A filler has less."""
    operator: str | None = None
    """Who has corrected the former answer."""
    is_imported: bool = False
    """An import wrote the last event."""
    changed_at: float = 0.0
    """The Unix time of the answer, or 0 for an expert's first one."""
    event_id: int = 0
    revision: int = 0

    @property
    def was_published(self) -> bool:
        """Whether a model version includes this label or a former one."""
        return self.get_earliest_version() is not None

    def list_answers(self) -> "list[FormerAnswer | Assignment]":
        return [*self.history, self]

    def get_earliest_version(self) -> int | None:
        return next(filter(None, (item.first_model_version for item in self.list_answers())), None)

    def get_rank(self) -> Rank:
        rank = _RANKS[self.state]
        is_operator = self.is_imported or self.operator is not None
        return Rank.OPERATOR_ANSWER if is_operator and rank is _RANKS["labeled"] else rank

    def compute_successor_time(self, now: float) -> float:
        """Return a `changed_at` that supersedes this answer, even if the clocks differ."""
        return max(float(now), math.nextafter(self.changed_at, math.inf))


def format_assignment_id(unit: int) -> str:
    return f"{unit:016x}"
