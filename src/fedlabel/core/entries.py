"""The entries of the alliance's public, hash-chained log."""

import itertools
from typing import Literal

import msgspec
import numpy as np

from fedlabel.core.federation import Federation
from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.core.mechanisms.draw import FinalQuery
from fedlabel.core.mechanisms.sums import MAX_VECTOR_LENGTH, LabelQuery, LearnerQuery
from fedlabel.core.noise import NoiseSource
from fedlabel.core.refusals import require

Query = LearnerQuery | BarrierQuery | FinalQuery


class QueryGroup(msgspec.Struct, frozen=True, tag="group"):
    """Learner queries that share one message. Each runs after the charges of the previous one."""

    queries: tuple[LearnerQuery, ...]

    def get_length(self) -> int:
        return sum(query.get_length() for query in self.queries)

    def validate(self) -> None:
        for query in self.queries:
            query.validate()
        length = self.get_length()
        require(1 <= length <= 2 * MAX_VECTOR_LENGTH, f"the vector length {length} is out of range")
        label_query_count = sum(isinstance(query, LabelQuery) for query in self.queries)
        require(label_query_count <= 1, "a step may have only one label query")

    def draw_noise(self, source: NoiseSource, federation: Federation) -> np.ndarray:
        return source.draw_gaussian(self.get_length(), federation.honest_site_count)


StepQuery = Query | QueryGroup
LearnerStepQuery = LearnerQuery | QueryGroup


def list_queries(query: StepQuery | None) -> tuple[Query, ...]:
    if isinstance(query, QueryGroup):
        return query.queries
    return (query,) if query else ()


def split_vector(query: StepQuery, vector: np.ndarray) -> list[np.ndarray]:
    """Return the part of `vector` of each of `list_queries(query)`."""
    lengths = [item.get_length() for item in list_queries(query)]
    return np.split(vector, list(itertools.accumulate(lengths[:-1])))


class Step(msgspec.Struct, frozen=True, tag="step"):
    """The plan of one private sum."""

    query: StepQuery
    empty_until: int = 0
    """In the last step of a training round: `Batch.empty_until` of the next batch."""


class Commit(msgspec.Struct, frozen=True, tag="commit"):
    """Ends a round after its final query. A training round publishes the next model version."""


class Abort(msgspec.Struct, frozen=True, tag="abort"):
    """Ends a round without opening the pending sum, whose charges stay.

    It undoes the learner changes of the previous entry, which not every site has verified.
    """


class Opening(msgspec.Struct, frozen=True):
    """Begins a round, after every member has accepted it in the prepare phase."""

    round_index: int
    is_scheduled: bool
    federation: Federation | None = None
    """The federation file, if it has changed."""
    absent_sites: tuple[str, ...] = ()
    """The optional sites that the round omits."""

    def is_timed(self, federation: Federation) -> bool:
        """Return whether the round has paced slots and timing protection."""
        return self.is_scheduled or not federation.timing.manual_rounds


class Entry(msgspec.Struct, frozen=True):
    """The result of the previous step and the next action."""

    index: int
    previous_digest: bytes
    time: int
    """Unix time that a majority of the sites' clocks have reached."""
    action: Step | Commit | Abort
    total: np.ndarray = np.zeros(0, np.int64)
    """The opened sum of the previous step; empty if there is none."""
    learner_changes: dict[str, np.ndarray] = {}
    opening: Opening | None = None
    format_version: Literal[4] = 4
