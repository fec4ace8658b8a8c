"""Converts the mutable assignment records of releases up to 0.3.0 into events.

An event's id is a hash of what it says, so the union of two converted backups has each answer once.
"""

import contextlib
import hashlib
from collections.abc import AsyncIterator, Mapping, Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.accounting import FULL_WEIGHT
from fedlabel.services.site.labels import log
from fedlabel.services.site.labels.classes import ClassTable
from fedlabel.services.site.labels.corrections import Correction, create_correction_event
from fedlabel.services.site.labels.events import (
    UNANSWERED_STATES,
    Assignment,
    AssignmentState,
    FormerAnswer,
    Rank,
)
from fedlabel.services.site.labels.imports import is_contradicted
from fedlabel.services.site.labels.pages import PAGE_SUFFIX, encode_events
from fedlabel.services.site.labels.training import create_publications, create_retirements
from fedlabel.services.site.labels.union import ErrorScope
from fedlabel.services.worker.frame_registry import PENDING_INDEX_KEY, VERSION_KEY, add_index_part
from fedlabel.storage.pool.frame_index import build_index
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.archive import ARCHIVED_PREFIX
from fedlabel.storage.store.blobs import Blob, read_blob
from fedlabel.storage.store.interface import ABSENT, Item, Store, iterate_items, split_writes

_CLEANUP_KEY = "labeling/cleanup"
"""Exists from the conversion until the old records are deleted."""
_COMMIT_PREFIX = "labeling/imports/"
_PICK_PREFIX = "labeling/open_import/picks/"
_UNPUBLISHED_PREFIX = "labeling/unpublished/"
_CLASSES_KEY = "labeling/pending_classes/record"
_BACKFILL_KEY = "frame_registry/backfill"
_OBSOLETE_PREFIXES = (
    *(_COMMIT_PREFIX, _UNPUBLISHED_PREFIX, _BACKFILL_KEY, "labeling/last_import"),
    *(f"labeling/{name}/" for name in ("queue", "published", "discarded", "reviews")),
    *("labeling/open_import/", "labeling/pending_classes/"),
)
_PAGE_SIZE = 2000
_SECONDS_PER_REVISION = 1e-12
"""Before revision d5d9c2a, only a record's revision orders the replacements of an expert."""


class _FormerAnswer(FormerAnswer, frozen=True):
    import_id: int | None = None
    saved_revision: int = 0
    replaced_revision: int = 0


class OldAssignment(msgspec.Struct, frozen=True):
    assignment_id: str
    frame: Frame
    state: AssignmentState
    round_index: int | None = None
    budget_day: int | None = None
    expert: str | None = None
    label: int | None = None
    first_model_version: int | None = None
    is_retired: bool = False
    claimed_at: float | None = None
    note: str | None = None
    history: tuple[_FormerAnswer, ...] = ()
    import_id: int | None = None
    """The import that last changed the record, or 0 if that import was rolled back."""
    replaced_at: float = 0.0
    weight: int = FULL_WEIGHT


class _OldClasses(msgspec.Struct, frozen=True):
    names: tuple[str, ...] = ()
    max_count: int | None = None
    plan: Blob | None = None
    """By assignment id, the class indexes that an interrupted reordering gives its answers."""
    test_file_plan: tuple[tuple[int, ...], float] | None = None


def _compute_hash(*values: object) -> int:
    return int.from_bytes(hashlib.sha256(repr(values).encode()).digest()[:8]) >> 2


def _compute_event_id(event: Assignment, position: int) -> int:
    """An old reordering changed the class of a correction, whose time identifies it instead."""
    rank, is_undated = event.get_rank(), event.changed_at < 1e-3
    content = (event.state, event.label, event.note) if rank == Rank.EXPERT_ANSWER else position
    return _compute_hash(event.frame.unit, int(rank), content, is_undated or event.changed_at)


class _Converter:
    def __init__(self, store: Store, features: Mapping[int, np.ndarray]) -> None:
        self.classes = ClassTable()
        self._store = store
        self._features = features
        self._commit_revisions: dict[int | None, int] = {}
        self._copy_revisions: dict[str, int] = {}
        self._pick_labels: dict[str, tuple[int, tuple[Frame, int, list[str]]]] = {}
        self._planned_labels: dict[str, list[int | None]] = {}
        self._first_moved_index = 0

    async def read_indexes(self) -> None:
        store = self._store
        async for item in iterate_items(store, _COMMIT_PREFIX):
            self._commit_revisions[int(item.key.removeprefix(_COMMIT_PREFIX), 16)] = item.revision
        async for item in iterate_items(store, _UNPUBLISHED_PREFIX):
            self._copy_revisions[item.key.removeprefix(_UNPUBLISHED_PREFIX)] = item.revision
        async for item in iterate_items(store, _PICK_PREFIX):
            import_id, assignment_id = item.key.removeprefix(_PICK_PREFIX).split("/")
            if revision := self._commit_revisions.get(int(import_id)):
                row = codec.decode(item.value, tuple[Frame, int, list[str]])
                self._pick_labels[assignment_id] = revision, row
        record = await store.get(_CLASSES_KEY)
        old = codec.decode(record.value, _OldClasses) if record else _OldClasses()
        ids = [(_compute_hash(*pair), pair[0]) for pair in enumerate(old.names) if pair[0]]
        self.classes = ClassTable(old.names, tuple(ids), old.max_count, old.test_file_plan)
        if old.plan and old.test_file_plan:
            plan = await read_blob(store, old.plan)
            self._planned_labels = codec.decode(plan, dict[str, list[int | None]])
            moves = enumerate(old.test_file_plan[0])
            self._first_moved_index = min((old for old, new in moves if old != new), default=0)

    def list_events(self, item: Item) -> list[Assignment]:
        """Return the events of a record, oldest first, each with its version and revision."""
        old = codec.decode(item.value, OldAssignment)
        revision = max(0, self._copy_revisions.get(old.assignment_id, item.revision))
        events = self._list_answers(old, revision)
        if old.import_id and old.import_id not in self._commit_revisions:
            last = events.pop()
            if not events and old.round_index is not None:  # The barrier may have missed the pick.
                events = [replace(last, state="cancelled", label=None, first_model_version=None)]
        if old.state == "claimed":  # The claim refers to the pick.
            events.insert(0, replace(events[0], state="queued", expert=None, claimed_at=None))
        if old.assignment_id in self._pick_labels:
            events += self._complete_import(events[-1])
        for index in {event.label for event in events}.difference([None, 0]):
            if index and self.classes.get_id(index) == index:  # Its name is unknown.
                self.classes = replace(self.classes, ids=(*self.classes.ids, (-index, index)))
        return [
            replace(event, event_id=_compute_event_id(event, position))
            for position, event in enumerate(events)
        ]

    def _list_answers(self, old: OldAssignment, revision: int) -> list[Assignment]:
        frame, events = old.frame, list[Assignment]()
        if old.state == "labeled" and not len(frame.features) and frame.unit in self._features:
            frame = replace(frame, features=self._features[frame.unit])
        planned_labels = self._planned_labels.get(old.assignment_id, [])
        answers: list[_FormerAnswer | OldAssignment] = [*old.history, old]
        for position, answer in enumerate(answers):
            former, label = old.history[position - 1] if position else None, answer.label
            if position < len(planned_labels) and (label or 0) >= self._first_moved_index:
                label = planned_labels[position]
            is_imported = bool(answer.import_id) or (old.round_index is None and not position)
            if isinstance(answer, _FormerAnswer):
                answer_revision = answer.saved_revision
            else:
                answer_revision = min((former and former.replaced_revision) or revision, revision)
            event = Assignment(
                old.assignment_id,
                next((item.frame for item in old.history[position:] if item.frame), frame),
                answer.state,
                old.round_index,
                old.budget_day,
                old.expert,
                label,
                answer.first_model_version,
                old.is_retired,
                old.claimed_at,
                answer.note,
                weight=old.weight,
                operator=former.replaced_by if former else None,
                is_imported=is_imported or (old.state, old.import_id) == ("cancelled", 0),
                revision=self._commit_revisions.get(answer.import_id, answer_revision),
            )
            time = 0.0 if is_imported else old.replaced_at or revision * _SECONDS_PER_REVISION
            time = events[-1].compute_successor_time(former.replaced_at) if former else time
            events.append(replace(event, changed_at=time))
        return events

    def _complete_import(self, pick: Assignment) -> list[Assignment]:
        """An import labeled its open picks only after its commit."""
        revision, (frame, label, frame_ids) = self._pick_labels[pick.assignment_id]
        event = None
        if pick.state in UNANSWERED_STATES:
            event = replace(pick, frame=frame, state="labeled", label=label, changed_at=0.0)
        elif pick.get_rank() == Rank.EXPERT_ANSWER and is_contradicted(
            pick, label, frame_ids, frame
        ):
            correction = Correction(
                pick.assignment_id, label, "import", pick.claimed_at or 0, frame
            )
            event = create_correction_event(pick, correction)
        if event is None:
            return []
        return [replace(event, is_imported=True, first_model_version=None, revision=revision)]


async def _iterate_records(store: Store) -> AsyncIterator[list[Item]]:
    """The parts do not depend on pages, so a repeated conversion writes the same pages."""
    items = []
    async for item in iterate_items(store, ARCHIVED_PREFIX):
        items += [] if item.key.endswith(PAGE_SUFFIX) else [item]
        if len(items) == _PAGE_SIZE:
            yield items
            items = []
    if items:
        yield items


async def _write_events(
    store: Store, events: Sequence[Assignment], classes: ClassTable, last_key: str
) -> str:
    event_ids = np.array([item.event_id for item in events], np.int64)
    rows, pages = await encode_events(events, event_ids, classes)
    rows["revision"] = [item.revision for item in events]
    for writes in split_writes(pages):
        await store.commit({log.HEAD_KEY: ABSENT}, writes)
    versions = np.array([item.first_model_version or 0 for item in events], np.int64)
    retired_units = np.array([item.frame.unit for item in events if item.is_retired], np.uint64)
    changes = log.Changes(
        np.concatenate([rows, create_retirements(np.unique(retired_units))]),
        create_publications(event_ids[versions > 0], versions[versions > 0]),
    )
    return await log.write_epoch(store, last_key, changes, {log.HEAD_KEY: ABSENT})


async def _convert_records(
    store: Store, features: Mapping[int, np.ndarray], skip_record: ErrorScope
) -> None:
    converter, last_key, has_records = _Converter(store, features), "", False
    await converter.read_indexes()
    is_indexed = await store.get(_BACKFILL_KEY)
    async for items in _iterate_records(store):
        events, has_records = list[Assignment](), True
        for item in items:
            with skip_record(item.key):
                events += converter.list_events(item)
        if not is_indexed:  # Releases before the frame registry.
            imported = [item.frame for item in events if item.get_rank() == Rank.OPERATOR_ANSWER]
            await add_index_part(store, build_index(imported))
        if events:
            last_key = await _write_events(store, events, converter.classes, last_key)
    has_classes = converter.classes != ClassTable()
    if has_records or has_classes or await store.get("labeling/open_import/lock"):
        writes = {log.HEAD_KEY: b"", _CLEANUP_KEY: b"", PENDING_INDEX_KEY: None}
        writes |= {VERSION_KEY: b""} if await store.get(PENDING_INDEX_KEY) else {}
        writes |= (
            {log.CLASSES_KEY: codec.encode(converter.classes)} if last_key or has_classes else {}
        )
        await store.commit({log.HEAD_KEY: ABSENT}, writes)


async def convert_assignments(
    store: Store,
    features: Mapping[int, np.ndarray] = {},
    skip_record: ErrorScope = contextlib.nullcontext,
) -> None:
    """The creation of the label log's head takes effect. `features` fills in empty frames."""
    if not await store.get(log.HEAD_KEY):
        await _convert_records(store, features, skip_record)
    if await store.get(_CLEANUP_KEY):
        async for items in _iterate_records(store):
            for writes in split_writes(dict.fromkeys(item.key for item in items)):
                await store.commit({}, writes)
        for prefix in _OBSOLETE_PREFIXES:
            await store.delete_range(prefix, prefix + "\x7f")
        await store.commit({}, {_CLEANUP_KEY: None})
