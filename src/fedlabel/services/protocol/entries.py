"""The entries of the alliance's public, hash-chained log."""

import functools
import hashlib
from typing import Literal

import msgspec
import numpy as np

from fedlabel.core import codec
from fedlabel.core.federation import Federation
from fedlabel.learning.selection.pacing import BudgetState
from fedlabel.learning.selection.threshold import HistogramQuery, SearchState
from fedlabel.learning.training.interface import CountQuery, LabelQuery, LearnerState, PoolQuery


class ReservationQuery(msgspec.Struct, frozen=True, tag="reservation"):
    """Counts the day's assignments plus the units at or above `min_key`, with a pad >= 0."""

    budget_day: int
    min_key: int
    pad_level: int
    target_count: int


Query = CountQuery | PoolQuery | LabelQuery | HistogramQuery | ReservationQuery


class Step(msgspec.Struct, frozen=True, tag="step"):
    """The plan of one private sum."""

    query: Query
    noise_std: int
    """Of the honest sites' Gaussian noise. A reservation uses its pad instead."""


class Closing(msgspec.Struct, frozen=True, tag="closing"):
    """Ends a round. A committed training round publishes the next model version."""

    state: Literal["committed", "aborted"]
    releases_picks: bool = False


class Opening(msgspec.Struct, frozen=True):
    """Begins a round, after every member has answered the roll call."""

    round_index: int
    is_scheduled: bool
    federation: Federation | None = None
    """Set only if it differs from that of the previous round."""
    leaving_sites: tuple[str, ...] = ()


class Entry(msgspec.Struct, frozen=True, dict=True):
    """The result of the previous step and the next action. Masks are bound to its digest."""

    index: int
    previous_digest: bytes
    time: int
    """Unix time that a majority of the sites' clocks have reached."""
    action: Step | Closing
    total: np.ndarray
    """The opened int64 sum of the previous step; empty if there is none."""
    learner_changes: LearnerState = {}
    opening: Opening | None = None
    search: SearchState | None = None
    budget: BudgetState | None = None

    @functools.cached_property
    def digest(self) -> bytes:
        """SHA-256 of the encoding. The planner normalizes an entry, so all readers agree on it."""
        return hashlib.sha256(codec.encode(self)).digest()


def get_vector_length(query: Query) -> int:
    """Return the length of every site's message for `query`."""
    if isinstance(query, HistogramQuery):
        return len(query.edges)
    return query.length if isinstance(query, PoolQuery | LabelQuery) else 1
