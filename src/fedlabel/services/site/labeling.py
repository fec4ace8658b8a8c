"""Claims and labels. They need only the site store, so they continue during a partition."""

import asyncio
import math
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace as replace_fields

from fedlabel.core import codec
from fedlabel.errors import ConflictError, ForbiddenError, NotFoundError
from fedlabel.services.site.assignments import (
    ASSIGNMENT_PREFIX,
    CLAIM_PREFIX,
    CUTOFF_KEY,
    MISSING_MESSAGE,
    QUEUE_PREFIX,
    REVIEW_PREFIX,
    UNPUBLISHED_PREFIX,
    WRITE_GUARDS,
    Assignment,
    AssignmentState,
    check_guards,
    create_writes,
    get_assignment,
    iterate_assignments,
    read_assignments,
)
from fedlabel.services.site.assignments import LabelingCounts as LabelingCounts
from fedlabel.services.site.corrections import Correction
from fedlabel.services.site.imports import LabelImporter
from fedlabel.services.site.progress import create_answer_writes, record_idle_claim
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.interface import ABSENT, Item, Store

_CLAIM_WINDOW_SIZE = 32
_MAX_READS_PER_PICK = 5
"""Bounds the time for one page of picks, which may be rare among imported labels."""

AssignmentPage = tuple[list[Assignment], str | None]


class _Answer(NamedTuple):
    state: AssignmentState
    label: int | None
    note: str | None = None


class LabelingQueue:
    def __init__(self, store: Store) -> None:
        self.importer = LabelImporter(store)
        self._store = store
        self._window: list[Item] = []
        self._window_lock = asyncio.Lock()
        self._claimed_items: dict[str, Item] = {}
        """Each expert's open assignment. It may be stale, so a commit must compare its revision."""
        self._claiming_keys: set[str] = set()
        self._idle_experts: set[str] = set()

    async def release_frames(self) -> None:
        """Drop the cached records. etcd also logs a transaction whose comparison fails."""
        async with self._window_lock:
            self._window, self._claimed_items = [], {}

    async def claim(
        self, expert: str, now: float | None = None, is_unattended: bool = False
    ) -> Assignment | None:
        """Return the expert's open assignment, or else bind a queued one to the expert."""
        # An expert whose last label was saved here usually has no claim, so the read is skipped.
        is_known_idle = expert in self._idle_experts
        self._idle_experts.discard(expert)
        while True:
            if not is_known_idle and (assignment := await self.resume_claim(expert)):
                return assignment
            if item := await self._take_queued_item():
                if assignment := await self._commit_claim(item, expert, now):
                    return assignment
            elif not is_known_idle:
                if now is not None:
                    await record_idle_claim(self._store, expert, now, is_unattended)
                return None
            is_known_idle = False

    async def resume_claim(self, expert: str) -> Assignment | None:
        """Return the expert's open assignment, if there is one."""
        while True:
            claim, *guards = await self._store.get_many([CLAIM_PREFIX + expert, *WRITE_GUARDS])
            check_guards(*guards)
            if claim is None:
                return None
            item = _require_item(await self._store.get(_get_assignment_key(claim)))
            assignment = codec.decode(item.value, Assignment)
            if assignment.state != "claimed" or assignment.expert != expert:
                continue
            if await self._confirm_item(item):
                self._claimed_items[expert] = item
                return assignment

    async def confirm_assignment(self, assignment_id: str) -> Assignment:
        """Return the current record, to acknowledge an answer that an earlier attempt has saved."""
        while True:
            item, *guards = await self._store.get_many(
                [ASSIGNMENT_PREFIX + assignment_id, *WRITE_GUARDS]
            )
            check_guards(*guards)
            if await self._confirm_item(_require_item(item)):
                break
        assignment = await self.get_assignment(assignment_id)
        _check_not_erased(assignment)
        return assignment

    async def _confirm_item(self, item: Item) -> bool:
        """Commit a comparison, because rollback detection covers only this replica's commits."""
        return await self._store.commit({item.key: item.revision}, {}) is not None

    async def _commit_claim(self, item: Item, expert: str, now: float | None) -> Assignment | None:
        old = codec.decode(item.value, Assignment)
        if old.state != "queued":
            return None
        new = replace_fields(old, state="claimed", expert=expert, claimed_at=now)
        expected = {CLAIM_PREFIX + expert: ABSENT, **WRITE_GUARDS, item.key: item.revision}
        self._claiming_keys.add(item.key)
        claimed_items = self._claimed_items  # `release_frames` may replace it during the commit.
        try:
            revision = await self._store.commit(expected, create_writes(old, new))
        finally:
            self._claiming_keys.discard(item.key)
        if revision is None:
            self._window = []  # Another replica has probably taken more of its entries.
            return None
        claimed_items[expert] = Item(item.key, codec.encode(new), revision)
        return new

    async def save_label(
        self,
        assignment_id: str,
        expert: str,
        label: int | None,
        replace: bool = False,
        now: float | None = None,
    ) -> Assignment:
        """Durably store `label`, where `None` means that the frame cannot be labeled."""
        answer = _Answer("unlabelable" if label is None else "labeled", label)
        return await self._save_answer(assignment_id, expert, answer, replace, now)

    async def save_other_defect(
        self,
        assignment_id: str,
        expert: str,
        note: str | None,
        replace: bool = False,
        now: float | None = None,
    ) -> Assignment:
        """Durably store that the frame shows an unlisted defect, for an operator to review."""
        answer = _Answer("other_defect", None, note)
        return await self._save_answer(assignment_id, expert, answer, replace, now)

    async def _save_answer(
        self, assignment_id: str, expert: str, answer: _Answer, replace: bool, now: float | None
    ) -> Assignment:
        key = ASSIGNMENT_PREFIX + assignment_id
        claimed = self._claimed_items.pop(expert, None)
        if claimed and claimed.key == key:
            old = codec.decode(claimed.value, Assignment)
            expected = {key: claimed.revision, **WRITE_GUARDS}
            if saved := await self._commit_answer(old, answer, expected, now):
                self._idle_experts.add(expert)
                return saved
        while True:
            found, cutoff, *guards = await self._store.get_many([key, CUTOFF_KEY, *WRITE_GUARDS])
            check_guards(*guards)
            item = _require_item(found)
            old = codec.decode(item.value, Assignment)
            expected = {key: item.revision, **WRITE_GUARDS}
            if old.expert != expert:
                raise ForbiddenError(f"assignment {assignment_id} is not claimed by this expert")
            if old.state == "cancelled" or (old.import_id and not old.history):
                cause = "an operator or a site restore"
                if old.import_id is not None:
                    cause = "an import of its label"
                raise ConflictError(f"assignment {assignment_id} was cancelled by {cause}")
            _check_not_erased(old)
            if old.state != "claimed":
                first = old.history[0] if old.history and not replace else old
                if answer == (first.state, first.label, first.note):
                    if await self._confirm_item(item):
                        return old
                    continue
                expected[CUTOFF_KEY] = cutoff.revision if cutoff else ABSENT
                # The record's own revision changes when it is archived.
                saved_item = await self._store.get(UNPUBLISHED_PREFIX + assignment_id) or item
                _check_replacement(old, replace, saved_item.revision < expected[CUTOFF_KEY])
            if saved := await self._commit_answer(old, answer, expected, now):
                return saved

    async def _commit_answer(
        self, old: Assignment, answer: _Answer, expected: Mapping[str, int], now: float | None
    ) -> Assignment | None:
        new = replace_fields(old, **answer._asdict())
        if old.state != "claimed":  # `replaced_at` increases even if the servers' clocks differ.
            new = replace_fields(new, replaced_at=max(float(now or 0), old.replaced_at + 0.001))
        writes = create_writes(old, new)
        writes |= await create_answer_writes(self._store, old, new.label, now)
        return new if await self._store.commit(expected, writes) else None

    async def import_labels(
        self, labeled_frames: Sequence[tuple[Frame, int]], corrections: Sequence[Correction] = ()
    ) -> int:
        """Store all of the changes or none. Return how many units had no answer yet."""
        check_guards(*await self._store.get_many(list(WRITE_GUARDS)))
        return await self.importer.import_labels(labeled_frames, corrections)

    async def get_assignment(self, assignment_id: str) -> Assignment:
        return await get_assignment(self._store, assignment_id)

    async def list_reviews(self, cursor: str | None = None, limit: int = 1000) -> AssignmentPage:
        """List the answers of "other defect" that no operator has corrected yet."""
        after = REVIEW_PREFIX + (cursor or "")
        entries = await self._store.list_items(REVIEW_PREFIX, after=after, limit=limit)
        assignment_ids = [codec.decode(entry.value, str) for entry in entries]
        found = await read_assignments(self._store, assignment_ids)
        next_cursor = assignment_ids[-1] if len(entries) == limit else None
        return [item for item in found if item.state == "other_defect"], next_cursor

    async def list_assignments(
        self, cursor: str | None = None, limit: int = 1000
    ) -> AssignmentPage:
        """List the frames that rounds have picked. Imported labels are not among them."""
        return await self._list_page(
            cursor,
            limit,
            lambda record: record.round_index is not None,
            _MAX_READS_PER_PICK * limit,
        )

    async def list_labels(self, cursor: str | None = None, limit: int = 1000) -> AssignmentPage:
        return await self._list_page(cursor, limit, lambda record: record.state == "labeled")

    async def get_counts(self) -> LabelingCounts:
        return await self.importer.get_counts()

    async def _take_queued_item(self) -> Item | None:
        """Return the first queued assignment, which may be stale, or `None` if there is none now.

        The order is fixed, so that one more pick only delays the others. Claims share one listing.
        """
        async with self._window_lock:
            if not self._window:
                self._window = await self._read_window()
            return self._window.pop(0) if self._window else None

    async def _read_window(self) -> list[Item]:
        """Return the oldest queued assignments, preferably those that are not being claimed."""
        limit = _CLAIM_WINDOW_SIZE + len(self._claiming_keys)
        entries = await self._store.list_items(QUEUE_PREFIX, limit=limit)
        keys = list(map(_get_assignment_key, entries))
        keys = [key for key in keys if key not in self._claiming_keys] or keys
        return list(map(_require_item, await self._store.get_many(keys[:_CLAIM_WINDOW_SIZE])))

    async def _list_page(
        self,
        cursor: str | None,
        limit: int,
        is_included: Callable[[Assignment], bool],
        max_read_count: float = math.inf,
    ) -> AssignmentPage:
        page, read_count = [], 0
        async for assignment in iterate_assignments(self._store, cursor or ""):
            if is_included(assignment):
                page.append(assignment)
            read_count += 1
            if len(page) == limit or read_count >= max_read_count:
                return page, assignment.assignment_id
        return page, None


def _get_assignment_key(index_item: Item) -> str:
    return ASSIGNMENT_PREFIX + codec.decode(index_item.value, str)


def _require_item(item: Item | None) -> Item:
    if item is None:
        raise NotFoundError(MISSING_MESSAGE)
    return item


def _check_not_erased(assignment: Assignment) -> None:
    if assignment.state == "erased":
        raise ConflictError(f"the frame of assignment {assignment.assignment_id} was erased")


def _check_replacement(old: Assignment, replace: bool, is_before_cutoff: bool) -> None:
    if old.history:
        raise ConflictError(f"an operator has corrected assignment {old.assignment_id}")
    is_used = is_before_cutoff or old.first_model_version is not None
    if old.is_retired or (old.state == "labeled" and is_used):
        raise ConflictError(f"a round has already used the label of assignment {old.assignment_id}")
    if not replace:
        raise ConflictError(
            f'assignment {old.assignment_id} has another label; send "replace": true to change it'
        )
