"""Claims and labels. They need only the site store, so they continue during a partition."""

import asyncio
import time
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace as replace_fields

from fedlabel.core import codec
from fedlabel.errors import ConflictError, EarlyClaimError, ForbiddenError
from fedlabel.services.site.labels.assignments import (
    LabelingCounts,
    count_states,
    get_assignment,
    list_page,
    parse_units,
    read_for_update,
    read_units,
)
from fedlabel.services.site.labels.corrections import Correction
from fedlabel.services.site.labels.events import LABELED, STATES, Assignment, AssignmentState
from fedlabel.services.site.labels.guards import WRITE_GUARDS, check_guards
from fedlabel.services.site.labels.imports import LabelImporter
from fedlabel.services.site.labels.log import LogIndex, append_events, read_index
from fedlabel.services.site.labels.training import CUTOFF_KEY
from fedlabel.services.site.slot_queue import SLOT_PREFIX, TURNS_KEY, Slot, Turns, decode_turns
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.interface import ABSENT, Item, Store

CLAIM_PREFIX = "labeling/claims/"
"""For each expert, the id of the last claim until they answer it. It may have been cancelled."""
_CLAIM_WINDOW_SIZE = 32

AssignmentPage = tuple[list[Assignment], str | None]


class _Pick(NamedTuple):
    """A cached assignment. It is still current if the comparisons of `expected` succeed."""

    assignment: Assignment
    log_index: LogIndex
    expected: Mapping[str, int]


class _Answer(NamedTuple):
    state: AssignmentState
    label: int | None
    note: str | None = None


class _QueuedSlot(NamedTuple):
    key: str
    slot: Slot
    pick: _Pick | None
    """The slot's assignment, if it is still queued."""


class LabelingQueue:
    def __init__(self, store: Store) -> None:
        self.importer = LabelImporter(store)
        self._store = store
        self._turns: Item | None = None
        self._window: list[_QueuedSlot] = []
        """The slots after those of `_turns`. Both may be stale, so a commit compares revisions."""
        self._window_lock = asyncio.Lock()
        self._claims: dict[str, _Pick] = {}
        self._idle_experts: set[str] = set()

    async def release_frames(self) -> None:
        """Drop the cached frames. etcd also logs a transaction whose comparison fails."""
        async with self._window_lock:
            self._window, self._claims = [], {}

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
                # Also when catching up, a call takes one turn.
                must_wait = wait_seconds or is_blank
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
            pick = _Pick(*await read_for_update(self._store, codec.decode(claim.value, str)))
            pick = pick._replace(expected={**pick.expected, claim.key: claim.revision})
            if pick.assignment.state != "claimed":
                await self._store.commit(pick.expected, {claim.key: None})
            elif await self._store.commit(pick.expected, {}):
                self._claims[expert] = pick
                return pick.assignment

    async def confirm_assignment(self, assignment_id: str) -> Assignment:
        """Return the current state, to acknowledge an answer that an earlier attempt has saved."""
        while True:
            assignment, _, expected = await read_for_update(self._store, assignment_id)
            if await self._store.commit(expected, {}):
                _check_not_erased(assignment)
                return assignment

    async def _take_slot(self, turns: Turns, expert: str, now: float) -> Assignment | None:
        """Try once to take the window's first slot. Call it under the window's lock."""
        (key, slot, pick), claim_key = self._window.pop(0), CLAIM_PREFIX + expert
        if pick or slot.frame_seconds:
            turns = turns.add_turn(key, slot, expert, now)
        else:
            turns = replace_fields(turns, last_slot_key=key)
        expected = {TURNS_KEY: self._turns.revision if self._turns else ABSENT, **WRITE_GUARDS}
        expected[claim_key] = ABSENT
        window, self._window, writes = self._window, [], {TURNS_KEY: codec.encode(turns)}
        new = pick and replace_fields(
            pick.assignment, state="claimed", expert=expert, claimed_at=now
        )
        if pick and new:
            writes[claim_key], expected = (
                codec.encode(new.assignment_id),
                {**expected, **pick.expected},
            )
            revision = await append_events(
                self._store, pick.log_index, [new], expected, writes, is_exclusive=False
            )
        else:
            revision = await self._store.commit(expected, writes)
        if revision is None:
            return None
        self._turns, self._window = Item(TURNS_KEY, writes[TURNS_KEY], revision), window
        if pick and new:
            self._claims[expert] = _Pick(
                new, pick.log_index, {**pick.expected, claim_key: revision}
            )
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
        claim_key, pick = CLAIM_PREFIX + expert, self._claims.pop(expert, None)
        is_cached = pick and pick.assignment.assignment_id == assignment_id
        if pick and is_cached and (saved := await self._commit_answer(pick, answer, now)):
            self._idle_experts.add(expert)
            return saved
        while True:
            claim, cutoff = await self._store.get_many([claim_key, CUTOFF_KEY])
            old, index, expected = await read_for_update(self._store, assignment_id)
            _check_claim(old, expert)
            if old.state == "claimed":
                expected[claim_key] = claim.revision if claim else ABSENT
            else:
                first = old.history[0] if old.history and not replace else old
                if answer == (first.state, first.label, first.note):
                    if await self._store.commit(expected, {}):
                        return old
                    continue
                expected[CUTOFF_KEY] = cutoff.revision if cutoff else ABSENT
                _check_replacement(old, replace, old.revision < expected[CUTOFF_KEY])
            if saved := await self._commit_answer(_Pick(old, index, expected), answer, now):
                return saved

    async def _commit_answer(
        self, pick: _Pick, answer: _Answer, now: float | None
    ) -> Assignment | None:
        old, index, expected = pick
        new, writes = replace_fields(old, **answer._asdict()), {f"{CLAIM_PREFIX}{old.expert}": None}
        if is_replacement := old.state != "claimed":
            new, writes = replace_fields(new, changed_at=old.compute_successor_time(now or 0)), {}
        is_saved = await append_events(self._store, index, [new], expected, writes, is_replacement)
        return new if is_saved else None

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
        code = STATES.index("other_defect")
        return await list_page(self._store, cursor or "", limit, lambda table: table.states == code)

    async def list_assignments(
        self, cursor: str | None = None, limit: int = 1000
    ) -> AssignmentPage:
        """List the frames that rounds have picked. Imported labels are not among them."""
        return await list_page(self._store, cursor or "", limit, lambda table: table.is_picked)

    async def list_labels(self, cursor: str | None = None, limit: int = 1000) -> AssignmentPage:
        return await list_page(
            self._store, cursor or "", limit, lambda table: table.states == LABELED
        )

    async def get_counts(self) -> LabelingCounts:
        return await count_states(self._store)

    async def _read_window(self) -> None:
        self._turns = await self._store.get(TURNS_KEY)
        after = decode_turns(self._turns).last_slot_key
        items = await self._store.list_items(SLOT_PREFIX, after=after, limit=_CLAIM_WINDOW_SIZE)
        slots = [codec.decode(item.value, Slot) for item in items]
        index = await read_index(self._store)  # A slot is written after its pick.
        expected = index.get_guards() | WRITE_GUARDS
        units = parse_units(slot.assignment_id for slot in slots if slot.assignment_id)
        picks = {
            item.assignment_id: _Pick(item, index, expected)
            for item in await read_units(self._store, units, index)
            if item.state == "queued"
        }
        self._window = [
            _QueuedSlot(item.key, slot, picks.get(slot.assignment_id))
            for item, slot in zip(items, slots, strict=True)
        ]


def _check_claim(old: Assignment, expert: str) -> None:
    if old.expert != expert:
        raise ForbiddenError(f"assignment {old.assignment_id} is not claimed by this expert")
    if old.state == "cancelled" or (old.is_imported and not old.history):
        cause = "an import of its label" if old.is_imported else "an operator or a site restore"
        raise ConflictError(f"assignment {old.assignment_id} was cancelled by {cause}")
    _check_not_erased(old)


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
