"""Reads assignments from their events, and changes them by appending events.

An assignment's id is its unit's hash. A unit that has an event is never picked, and no row is ever
deleted. That is why no unit reaches an expert twice.
"""

import asyncio
import bisect
import itertools
import operator
import re
from collections.abc import AsyncIterator, Callable, Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from fedlabel.errors import NotFoundError, UnavailableError
from fedlabel.services.site.labels.classes import ClassTable
from fedlabel.services.site.labels.events import (
    STATES,
    Assignment,
    AssignmentState,
    EventBody,
    FormerAnswer,
    Rank,
    format_assignment_id,
)
from fedlabel.services.site.labels.guards import WRITE_GUARDS, check_guards
from fedlabel.services.site.labels.index import UnitTable
from fedlabel.services.site.labels.log import CLASSES_KEY, LogIndex, append_events, read_index
from fedlabel.services.site.labels.pages import read_bodies
from fedlabel.storage.pool.frame_index import hash_frame_ids
from fedlabel.storage.store.interface import Store

_MISSING_MESSAGE = "the assignment does not exist at this site"
_ID_PATTERN = re.compile("[0-9a-f]{16}")
_PAGE_SIZE = 1000
_MAX_APPEND_COUNT = 128
_MAX_APPEND_BYTES = 900_000

Transform = Callable[[str, Assignment | None], Assignment | None]
"""Receives an id and its assignment, and returns the state of a new event, or `None`."""


class LabelingCounts(msgspec.Struct, frozen=True):
    assignment_count: int
    queued_count: int
    claimed_count: int
    labeled_count: int
    unpublished_count: int
    """Labels that no model version includes yet."""
    discarded_count: int
    """Assignments that could not be labeled, or that were cancelled or erased."""
    review_count: int = 0
    """Answers of "other defect" that no operator has reviewed yet."""


class _Event(NamedTuple):
    unit: int
    event_id: int
    time: float
    revision: int
    weight: int
    state: int
    rank: int
    version: int


def parse_units(assignment_ids: Iterable[str]) -> np.ndarray:
    """Skip any id that is not a unit's, such as that of a blank."""
    return np.array(
        [int(key, 16) for key in filter(_ID_PATTERN.fullmatch, assignment_ids)], np.uint64
    )


def _mask_shown_rows(rows: np.ndarray, versions: np.ndarray) -> np.ndarray:
    """Select each unit's last event, its history, and the pick to which a claim refers.

    An answer that its expert has replaced is in the history only if a version includes it.
    """
    units, ranks = rows["unit"], rows["rank"]
    ends = units.searchsorted(units, "right") - 1
    last_ranks, next_ranks = ranks[ends], np.roll(ranks, -1)
    is_former = (ranks >= Rank.EXPERT_ANSWER) & (last_ranks != Rank.ERASED)
    is_former &= (next_ranks == Rank.OPERATOR_ANSWER) | (versions > 0)
    is_pick = (ranks == Rank.QUEUED) & (last_ranks == Rank.CLAIMED)
    return np.asarray((ends == np.arange(len(rows))) | is_former | is_pick)


def _build_assignment(
    events: Sequence[_Event], bodies: Mapping[int, EventBody], classes: ClassTable
) -> Assignment:
    """`events` are those of one unit, and `bodies` has the shown ones."""
    shown = [(event, bodies[event.event_id]) for event in events if event.event_id in bodies]
    last, body = shown[-1]
    history = tuple(
        FormerAnswer(
            STATES[old.state],
            classes.get_index(old_body.class_id),
            old_body.note,
            old.version or None,
            new_body.operator or "restore",
            new.time,
            old_body.frame if _get_frame_id(old_body) != _get_frame_id(new_body) else None,
            old.event_id,
        )
        for (old, old_body), (new, new_body) in itertools.pairwise(shown)
        if old.rank >= Rank.EXPERT_ANSWER
    )
    frame, version = body.frame or shown[0][1].frame, last.version
    assert frame is not None
    if last.rank == Rank.ERASED:
        version = min((event.version for event in events if event.version), default=0)
    return Assignment(
        format_assignment_id(last.unit),
        frame,
        STATES[last.state],
        body.round_index,
        body.budget_day,
        body.expert,
        classes.get_index(body.class_id),
        version or None,
        events[0].rank == Rank.RETIREMENT,
        body.claimed_at,
        body.note,
        history,
        last.weight,
        body.operator,
        body.is_imported,
        last.time,
        last.event_id,
        last.revision,
    )


def _get_frame_id(body: EventBody) -> str | None:
    return body.frame.frame_id if body.frame else None


async def read_units(
    store: Store, units: np.ndarray, index: LogIndex | None = None
) -> list[Assignment]:
    """Return the assignments that exist, in the order of `units`.

    A caller that has just called `read_index` saves a read by passing its result.
    """
    index, found = index or await read_index(store), {}
    distinct_units = np.unique(units[index.table.find_rows(units)[1]])
    for start in range(0, len(distinct_units), _PAGE_SIZE):
        if start:
            await asyncio.sleep(0)
        for is_retry in False, True:  # An erasure may remove a body after the index was read.
            index = await read_index(store) if is_retry else index
            rows, classes = index.find_events(distinct_units[start:][:_PAGE_SIZE]), index.classes
            versions = index.get_versions(rows["event_id"])
            shown_rows = rows[_mask_shown_rows(rows, versions)]
            bodies = await read_bodies(store, shown_rows)
            if bodies.keys() >= set(shown_rows["event_id"].tolist()):
                break
        else:
            raise UnavailableError("a page of the site's labels is missing from its store")
        columns = [*(rows[name].tolist() for name in _Event._fields[:-1]), versions.tolist()]
        for unit, events in itertools.groupby(map(_Event, *columns), operator.itemgetter(0)):
            found[unit] = _build_assignment(list(events), bodies, classes)
    return [found[unit] for unit in units.tolist() if unit in found] if found else []


async def read_assignments(store: Store, assignment_ids: Sequence[str]) -> list[Assignment]:
    """Return those of the assignments that exist, in the order of `assignment_ids`."""
    return await read_units(store, parse_units(assignment_ids)) if assignment_ids else []


async def get_assignment(store: Store, assignment_id: str) -> Assignment:
    for assignment in await read_assignments(store, [assignment_id]):
        return assignment
    raise NotFoundError(_MISSING_MESSAGE)


async def list_page(
    store: Store, after_id: str, limit: int, select_rows: Callable[[UnitTable], np.ndarray]
) -> tuple[list[Assignment], str | None]:
    """Return the first assignments after `after_id` that a mask selects, and the next cursor."""
    index = await read_index(store)
    units, mask = index.table.units, select_rows(index.table)
    start = bisect.bisect_right(units, after_id, key=format_assignment_id)
    units = units[start + np.flatnonzero(mask[start:])[:limit]]
    cursor = format_assignment_id(units[-1]) if len(units) == limit else None
    return await read_units(store, units, index), cursor


async def iterate_assignments(store: Store, after_id: str) -> AsyncIterator[Assignment]:
    """Yield the assignments whose id is greater than `after_id`, in order."""
    cursor: str | None = after_id
    while cursor is not None:
        page, cursor = await list_page(store, cursor, _PAGE_SIZE, lambda table: table.units >= 0)
        for assignment in page:
            yield assignment


async def list_recent_labels(store: Store, limit: int) -> list[Assignment]:
    """Return up to `limit` labels with features, from the unpublished ones back in time."""
    index = await read_index(store)
    rows = np.flatnonzero(index.table.recencies >= 0)
    rows = rows[np.argsort(-index.table.recencies[rows], kind="stable")[:limit]]
    found = await read_units(store, index.table.units[rows], index)
    return [item for item in found if item.state == "labeled"]


async def find_by_frame_ids(store: Store, frame_ids: Collection[str]) -> list[Assignment]:
    index = await read_index(store)
    is_found = np.isin(index.table.frame_hashes, hash_frame_ids(list(frame_ids)))
    found = await read_units(store, index.table.units[is_found], index)
    return [item for item in found if item.frame.frame_id in frame_ids]


async def list_ids(store: Store, *states: AssignmentState) -> list[str]:
    units = (await read_index(store)).table.list_units(*states)
    return list(map(format_assignment_id, units.tolist()))


async def count_states(store: Store) -> LabelingCounts:
    table = (await read_index(store)).table
    counts = {name: int(np.count_nonzero(table.states == code)) for code, name in enumerate(STATES)}
    return LabelingCounts(
        len(table.units),
        counts["queued"],
        counts["claimed"],
        counts["labeled"],
        int(np.count_nonzero(table.is_unpublished)),
        counts["unlabelable"] + counts["cancelled"] + counts["erased"],
        counts["other_defect"],
    )


def _count_fitting_events(events: Sequence[Assignment]) -> int:
    """Return how many of the first `events` fit in one transaction."""
    frames = [item.frame for item in events[:_MAX_APPEND_COUNT]]
    texts = (f"{item.frame_id}{item.group_id}{item.image_uri}".encode() for item in frames)
    sizes = [item.features.nbytes + len(text) for item, text in zip(frames, texts, strict=True)]
    return max(1, int(np.cumsum(sizes).searchsorted(_MAX_APPEND_BYTES)))


async def read_for_update(
    store: Store, assignment_id: str
) -> tuple[Assignment, LogIndex, dict[str, int]]:
    """Also return the comparisons for a client's write, which fail after any exclusive append.

    A repeated write commits them too, because rollback detection covers only a replica's commits.
    """
    guards, index = await store.get_many(list(WRITE_GUARDS)), await read_index(store)
    check_guards(*guards)
    expected = index.get_guards() | WRITE_GUARDS
    for assignment in await read_units(store, parse_units([assignment_id]), index):
        return assignment, index, expected
    raise NotFoundError(_MISSING_MESSAGE)


async def update_assignments(
    store: Store, assignment_ids: Sequence[str], transform: Transform
) -> int:
    """Append the events that the idempotent `transform` returns, and return their number."""
    remaining_ids, count = list(assignment_ids), 0
    while remaining_ids:
        ids, index = remaining_ids[:_PAGE_SIZE], await read_index(store)
        expected = index.get_guards(units := parse_units(ids))
        stored = {item.assignment_id: item for item in await read_units(store, units, index)}
        events = [event for key in ids if (event := transform(key, stored.get(key)))]
        while events:
            size = _count_fitting_events(events)
            if not (revision := await append_events(store, index, events[:size], expected)):
                break
            expected = dict.fromkeys(expected, revision) | {CLASSES_KEY: expected[CLASSES_KEY]}
            events, count = events[size:], count + size
        if not events:
            del remaining_ids[: len(ids)]
    return count
