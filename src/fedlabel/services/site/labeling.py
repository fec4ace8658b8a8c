"""Claims and labels. They need only the site store, so they continue during a partition."""

import asyncio
import math
import time
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace as replace_fields

from fedlabel.core import codec
from fedlabel.errors import ConflictError, EarlyClaimError, ForbiddenError, NotFoundError
from fedlabel.services.site.assignments import (
    ASSIGNMENT_PREFIX,
    CLAIM_PREFIX,
    CUTOFF_KEY,
    MISSING_MESSAGE,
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
from fedlabel.services.site.slot_queue import SLOT_PREFIX, TURNS_KEY, Slot, Turns, decode_turns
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


class _QueuedSlot(NamedTuple):
    key: str
    slot: Slot
    record: Item | None
    """That of the slot's assignment, if it is still queued."""


class LabelingQueue:
    def __init__(self, store: Store) -> None:
        self.importer = LabelImporter(store)
        self._store = store
        self._turns: Item | None = None
        self._window: list[_QueuedSlot] = []
        """The slots after those of `_turns`. Both may be stale, so a commit compares revisions."""
        self._window_lock = asyncio.Lock()
        self._claimed_items: dict[str, Item] = {}
        """Each expert's open assignment. It may be stale, so a commit must compare its revision."""
        self._idle_experts: set[str] = set()

    async def release_frames(self) -> None:
        """Drop the cached records. etcd also logs a transaction whose comparison fails."""
        async with self._window_lock:
            self._window, self._claimed_items = [], {}

    async def claim(self, expert: str, now: float | None = None) -> Assignment | None:
        """Return the expert's open assignment, or else give them the next slot.

        Raises `EarlyClaimError` within `frame_seconds` of their last turn, also if that is a blank
        which this call has taken. Returns `None` if no slot is left, or none on this UTC day.
        """
        now = time.time() if now is None else float(now)
        # An expert whose last label was saved here usually has no claim, so the read is skipped.
        is_known_idle = expert in self._idle_experts
        self._idle_experts.discard(expert)
        is_blank = False
        while True:
            if not is_known_idle and (assignment := await self.resume_claim(expert)):
                return assignment
            async with self._window_lock:
                is_fresh = not self._window
                if is_fresh:
                    await self._read_window()
                turns, head = decode_turns(self._turns), next(iter(self._window), None)
                is_available = head and turns.count_remaining_claims(head.slot, now) >= bool(
                    head.slot.assignment_id
                )
                wait_seconds = turns.compute_wait_seconds(expert, now)
                must_wait = (
                    wait_seconds or is_blank
                )  # Also when catching up, a call takes one turn.
                if head and is_available and not (head.slot.frame_seconds and must_wait):
                    if assignment := await self._take_slot(turns, expert, now):
                        return assignment
                    is_blank = decode_turns(self._turns) != turns
                elif is_fresh and not is_known_idle:
                    if is_available:
                        raise EarlyClaimError(wait_seconds, is_blank)
                    return None
                else:
                    self._window = []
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

    async def _take_slot(self, turns: Turns, expert: str, now: float) -> Assignment | None:
        """Try once to take the window's first slot. Call it under the window's lock."""
        (key, slot, record), new = self._window.pop(0), None
        if record or slot.frame_seconds:
            turns = turns.add_turn(key, slot, expert, now)
        else:
            turns = replace_fields(turns, last_slot_key=key)
        expected = {TURNS_KEY: self._turns.revision if self._turns else ABSENT, **WRITE_GUARDS}
        expected[CLAIM_PREFIX + expert] = ABSENT
        writes: dict[str, bytes | None] = {}
        if record:
            old = codec.decode(record.value, Assignment)
            new = replace_fields(old, state="claimed", expert=expert, claimed_at=now)
            expected[record.key], writes = record.revision, create_writes(old, new)
        window, self._window, value = self._window, [], codec.encode(turns)
        if (revision := await self._store.commit(expected, {TURNS_KEY: value, **writes})) is None:
            return None
        self._turns, self._window = Item(TURNS_KEY, value, revision), window
        if record and new:
            self._claimed_items[expert] = Item(record.key, codec.encode(new), revision)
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
        return new if await self._store.commit(expected, create_writes(old, new)) else None

    async def import_labels(
        self, labeled_frames: Sequence[tuple[Frame, int]], corrections: Sequence[Correction] = ()
    ) -> int:
        """Store all of the changes or none. Return how many units had no answer yet."""
        check_guards(*await self._store.get_many(list(WRITE_GUARDS)))
        return (await self.importer.import_labels(labeled_frames, corrections)).imported_count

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

    async def _read_window(self) -> None:
        self._turns = await self._store.get(TURNS_KEY)
        after = decode_turns(self._turns).last_slot_key
        items = await self._store.list_items(SLOT_PREFIX, after=after, limit=_CLAIM_WINDOW_SIZE)
        slots = [codec.decode(item.value, Slot) for item in items]
        keys = [ASSIGNMENT_PREFIX + slot.assignment_id for slot in slots if slot.assignment_id]
        records = filter(None, await self._store.get_many(keys) if keys else ())
        queued = {
            record.key: record
            for record in records
            if codec.decode(record.value, Assignment).state == "queued"
        }
        self._window = [
            _QueuedSlot(item.key, slot, queued.get(ASSIGNMENT_PREFIX + slot.assignment_id))
            for item, slot in zip(items, slots, strict=True)
        ]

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
