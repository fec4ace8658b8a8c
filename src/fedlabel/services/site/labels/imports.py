"""Imports labels atomically: one transaction appends all events, whose pages it has staged.

An import holds the site's import lock, which lists the staged pages. So after a failure, any server
can delete them. A draw and an import each compare a key that the other writes, so an import sees
every drawn unit. See journal/atomic-imports.md.
"""

import asyncio
import contextlib
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Mapping, Sequence
from typing import NamedTuple, NoReturn

import numpy as np
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.accounts import ReducedWeights
from fedlabel.errors import ConflictError, UnavailableError
from fedlabel.services.site.labels.assignments import parse_units, read_assignments, read_units
from fedlabel.services.site.labels.corrections import Correction, create_correction_event
from fedlabel.services.site.labels.events import (
    ANSWERED_STATES,
    NO_ROWS,
    UNANSWERED_STATES,
    Assignment,
    Rank,
    format_assignment_id,
)
from fedlabel.services.site.labels.guards import WRITE_GUARDS, check_guards
from fedlabel.services.site.labels.log import (
    CHUNK_PREFIX,
    Changes,
    LogIndex,
    Writes,
    create_event_ids,
    create_head,
    read_index,
    write_changes,
)
from fedlabel.services.site.labels.pages import encode_events, format_page_key
from fedlabel.services.web.concurrency import discard_result, run_periodically
from fedlabel.services.web.endpoints import WritePolicy
from fedlabel.services.web.fencing import OvertakenRequestError
from fedlabel.services.web.problems import StaleRevisionError
from fedlabel.services.worker.frame_registry import (
    PENDING_INDEX_KEY,
    VERSION_KEY,
    delete_part_chunks,
    format_part_key,
    pause_for_uploads,
    write_part_chunks,
)
from fedlabel.storage.pool.frame_index import EMPTY_INDEX, FrameIndex
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.blobs import delete_chunks
from fedlabel.storage.store.interface import ABSENT, NEVER_WRITTEN, Item, Store, split_writes

_LOCK_KEY = "labels/import/lock"
"""Its value is the import's id."""
LAST_IMPORT_KEY = "labels/import/last"
"""An import's commit sets it to the import's id."""
IMPORT_WRITE_POLICY = WritePolicy(LAST_IMPORT_KEY, _LOCK_KEY)
_PAGES_KEY = "labels/import/pages"
"""The ids of the staged pages."""
_HEARTBEAT_KEY = "labels/import/heartbeat"
DRAW_KEY = "labels/import/draw"
"""Its revision changes with every draw."""
_OPEN_DRAW = b"open"
"""The value of `DRAW_KEY` from the start of a draw until its record is stored."""
_DRAW_TIMEOUT_SECONDS = 20.0
"""An import waits this long for a draw, whose server may have failed. Safety does not need it."""
_RELEASE_WRITES: Writes = dict.fromkeys([_LOCK_KEY, _PAGES_KEY, _HEARTBEAT_KEY])
_INDEX_RELEASE_WRITES = {PENDING_INDEX_KEY: None, VERSION_KEY: b""}
_STALL_MESSAGE = "the import stalled and was rolled back; retry it"
_HEARTBEAT_SECONDS = 0.5
LOCK_TIMEOUT_SECONDS = 3.0
"""An import without a heartbeat for this long is rolled back. Safety does not depend on it."""
_POLL_SECONDS = 0.1
_RECOVERY_INTERVAL_SECONDS = 5.0
_TRANSACTION_BYTES = 384 * 1024
"""An expert's save can wait for one transaction of an import."""
_SLICE_SIZE = 768


class StaleLookupError(UnavailableError):
    """Frames of the file were added, or their answers changed, since its rows were resolved."""


class PendingDrawError(UnavailableError):
    """The site has stored a draw, and does not know yet whether its round was committed."""


class ImportSource(NamedTuple):
    """The file of an import. `is_current` checks its resolved rows, under the import lock."""

    frame_ids: Collection[str]
    """Of the normal rows."""
    new_index: FrameIndex = EMPTY_INDEX
    is_current: Callable[[], Awaitable[bool]] | None = None
    duplicate_rows: Mapping[str, tuple[Frame, int]] = {}
    """By assignment id, the rows that agreed with a stored answer when they were resolved."""
    list_blocked_units: Callable[[], Awaitable[np.ndarray]] | None = None
    """Returns the drawn units that must get no label by an import, once no draw is pending."""
    reduced_weights: ReducedWeights = ReducedWeights()
    """Those of the ledger, which outlasts the assignments that a restore has lost."""
    time: float = 0.0
    """It orders this import among the answers that a restore merges with it."""


class ImportResult(NamedTuple):
    imported_count: int
    """The rows whose unit had no answer."""
    skipped_frame_ids: list[str]
    """Those of blocked units."""


def is_contradicted(
    stored: Assignment, label: int, frame_ids: Collection[str], frame: Frame | None = None
) -> bool:
    """Compare `stored` with a file that gives `label` to `frame`, and calls `frame_ids` normal.

    A normal row contradicts a stored defect only in its own frame.
    """
    is_called_normal = stored.frame.frame_id in frame_ids
    if stored.state not in ANSWERED_STATES:
        return False
    if stored.label != label:
        return label > 0 or stored.state == "unlabelable" or is_called_normal
    is_other_frame = frame is not None and not np.array_equal(frame.features, stored.frame.features)
    return label > 0 and is_called_normal and is_other_frame


async def announce_draw(store: Store) -> int:
    """Make imports wait, and return the revision of the last one, which the draw must compare.

    Each import that commits during a draw repeats it, so frequent ones could stop the round.
    """
    await store.commit({}, {DRAW_KEY: _OPEN_DRAW})
    last_import = await store.get(LAST_IMPORT_KEY)
    return last_import.revision if last_import else ABSENT


class _ImportPlan:
    """Derives the events of an import from the current assignments of its units."""

    def __init__(
        self,
        labeled_frames: Sequence[tuple[Frame, int]],
        corrections: Sequence[Correction],
        source: ImportSource,
    ) -> None:
        self._rows = {row[0].unit: row for row in reversed(labeled_frames)}
        self._corrections = {int(item.assignment_id, 16): item for item in corrections}
        self._source = source
        self._row_units = np.array(list(self._rows), np.uint64)
        corrected_units = parse_units(item.assignment_id for item in corrections)
        self.units = np.union1d(self._row_units, corrected_units)
        self.blocked_units = np.zeros(0, np.uint64)
        self._imported_count = 0

    async def update_blocked_units(self) -> None:
        if self._source.list_blocked_units:
            units = await self._source.list_blocked_units()
            units = self._row_units[np.isin(self._row_units, units)]
            self.blocked_units = np.union1d(self.blocked_units, units)

    async def iterate_events(
        self, store: Store, index: LogIndex
    ) -> AsyncIterator[tuple[list[Assignment], np.ndarray]]:
        """Yield non-empty lists of events, with their ids."""
        units = self.units[~np.isin(self.units, self.blocked_units)]
        event_ids, self._imported_count = create_event_ids(len(units)), 0
        for start in range(0, len(units), _SLICE_SIZE):
            part, events = units[start : start + _SLICE_SIZE], []
            stored = {item.frame.unit: item for item in await read_units(store, part, index)}
            weights = self._source.reduced_weights.get_weights(part).tolist()
            for unit, weight in zip(part.tolist(), weights, strict=True):
                if event := self._create_event(unit, stored.get(unit), weight):
                    events.append(event)
                    self._imported_count += unit not in self._corrections
            await asyncio.sleep(0)
            if events:
                yield events, event_ids[: len(events)]
                event_ids = event_ids[len(events) :]

    def get_result(self) -> ImportResult:
        frame_ids = (self._rows[unit][0].frame_id for unit in self.blocked_units.tolist())
        return ImportResult(self._imported_count, sorted(frame_ids))

    def _create_event(self, unit: int, old: Assignment | None, weight: int) -> Assignment | None:
        if old and (correction := self._corrections.get(unit)):
            return create_correction_event(old, correction, is_imported=True)
        frame, label = self._rows[unit]
        old = old or Assignment(format_assignment_id(unit), frame, "queued", weight=weight)
        time = float(self._source.time)
        if old.state in UNANSWERED_STATES:
            return replace(
                old, frame=frame, state="labeled", label=label, changed_at=time, is_imported=True
            )
        if not is_contradicted(old, label, self._source.frame_ids, frame):
            return None
        if old.get_rank() != Rank.EXPERT_ANSWER:
            raise ConflictError(
                f"nothing was imported, because frame_id {frame.frame_id!r} got another "
                "answer during the import; repeat the import"
            )
        # The pick was open when the file was checked.
        correction = Correction(old.assignment_id, label, "import", time, frame)
        return create_correction_event(old, correction, is_imported=True)


class LabelImporter:
    """Any number of instances may share a store. They run one import at a time."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._local_lock = asyncio.Lock()

    async def import_labels(
        self,
        labeled_frames: Sequence[tuple[Frame, int]],
        corrections: Sequence[Correction],
        source: ImportSource | None = None,
    ) -> ImportResult:
        source = source or ImportSource({frame.frame_id for frame, _ in labeled_frames})
        plan = _ImportPlan(labeled_frames, corrections, source)
        if not (len(plan.units) or len(source.new_index.units) or source.duplicate_rows):
            return ImportResult(0, [])
        async with self._local_lock:
            await pause_for_uploads(self._store)
            lock = await self._acquire_lock()
            heartbeats = asyncio.create_task(
                run_periodically("an import's heartbeat", self._send_heartbeat, _HEARTBEAT_SECONDS)
            )
            try:
                await self._check_duplicates(source)
                await self._append_events(lock, plan, await self._stage_index(lock, source))
            except (
                ConflictError,
                OvertakenRequestError,
                PendingDrawError,
                StaleLookupError,
                StaleRevisionError,
            ):
                with contextlib.suppress(UnavailableError):
                    await self._roll_back(lock)
                raise
            finally:
                heartbeats.cancel()
        return plan.get_result()

    async def run_recovery(self) -> NoReturn:
        """Roll back interrupted imports until cancelled."""
        await run_periodically(
            "rolling back an import", self.wait_until_idle, _RECOVERY_INTERVAL_SECONDS
        )

    async def wait_until_idle(self) -> None:
        """Return once no import is open. One whose heartbeat has stopped is rolled back."""
        get_time = asyncio.get_running_loop().time
        observed, deadline = None, 0.0
        while True:
            lock, heartbeat = await self._store.get_many([_LOCK_KEY, _HEARTBEAT_KEY])
            if lock is None:
                return
            if (lock, heartbeat) != observed:
                observed, deadline = (lock, heartbeat), get_time() + LOCK_TIMEOUT_SECONDS
            if get_time() >= deadline:
                await self._roll_back(lock)
            else:
                await asyncio.sleep(_POLL_SECONDS)

    async def roll_back_open_import(self) -> None:
        """Do not wait for its heartbeat. Call it only while no server runs."""
        if lock := await self._store.get(_LOCK_KEY):
            await self._roll_back(lock)

    async def _wait_for_draw(self) -> Item | None:
        """Return the item of `DRAW_KEY`, once it announces no draw."""
        get_time = asyncio.get_running_loop().time
        deadline = get_time() + _DRAW_TIMEOUT_SECONDS
        while (item := await self._store.get(DRAW_KEY)) and item.value == _OPEN_DRAW:
            if get_time() >= deadline:
                await self._store.commit({DRAW_KEY: item.revision}, {DRAW_KEY: b""})
            else:
                await asyncio.sleep(_POLL_SECONDS)
        return item

    async def _acquire_lock(self) -> Item:
        import_id = secrets.token_hex(8).encode()
        while True:
            await self.wait_until_idle()
            if revision := await self._store.commit({_LOCK_KEY: ABSENT}, {_LOCK_KEY: import_id}):
                return Item(_LOCK_KEY, import_id, revision)

    async def _send_heartbeat(self) -> None:
        await self._store.commit({}, {_HEARTBEAT_KEY: b""})

    async def _write_fenced(
        self, lock: Item, writes: Writes, expected: Mapping[str, int] = {}
    ) -> None:
        if not await self._store.commit({_LOCK_KEY: lock.revision, **expected}, writes):
            raise UnavailableError(_STALL_MESSAGE)

    async def _check_duplicates(self, source: ImportSource) -> None:
        """Call this under the lock, because its previous holder may have replaced these answers."""
        for stored in await read_assignments(self._store, list(source.duplicate_rows)):
            frame, label = source.duplicate_rows[stored.assignment_id]
            if is_contradicted(stored, label, source.frame_ids, frame):
                raise StaleLookupError("answers of the file changed during the import; retry it")

    async def _stage_index(self, lock: Item, source: ImportSource) -> Writes:
        """Block uploads of the new frames, and return the writes that commit their index."""
        if not len(source.new_index.units):
            return {}
        value = await write_part_chunks(self._store, lock.value.decode(), source.new_index)
        await self._write_fenced(lock, {PENDING_INDEX_KEY: value, VERSION_KEY: b""})
        if source.is_current is None or await source.is_current():
            return {format_part_key(lock.value.decode()): value, **_INDEX_RELEASE_WRITES}
        raise StaleLookupError("the import conflicted with uploads or other imports; retry it")

    async def _append_events(self, lock: Item, plan: _ImportPlan, index_writes: Writes) -> None:
        """Stage the events again whenever one of their units has changed, and then commit."""
        await read_index(self._store)  # It fails if the store is not migrated.
        await create_head(self._store)
        staged_inputs: object = None
        log_writes: Writes = {}
        while True:
            draw = await self._wait_for_draw()
            await plan.update_blocked_units()
            index = await read_index(self._store)
            expected = index.get_guards(plan.units) | {DRAW_KEY: draw.revision if draw else ABSENT}
            event_ids = index.table.get_values(index.table.event_ids, plan.units)
            inputs = event_ids.tobytes(), len(plan.blocked_units), index.classes.ids
            if inputs != staged_inputs:
                log_writes, staged_inputs = await self._stage_events(lock, plan, index), inputs
            elif await self._commit_import(lock, expected, {**index_writes, **log_writes}):
                return

    async def _stage_events(self, lock: Item, plan: _ImportPlan, index: LogIndex) -> Writes:
        """Replace the staged pages, and return the writes that append their events."""
        await self._delete_staged_events(lock)
        parts = [NO_ROWS]
        page_ids: list[int] = []
        write: asyncio.Task[None] | None = None
        try:
            async for events, event_ids in plan.iterate_events(self._store, index):
                rows, pages = await encode_events(events, event_ids, index.classes)
                parts.append(rows)
                page_ids += np.unique(rows["page_id"]).tolist()
                if write:  # It has run during the encoding.
                    await write
                write = asyncio.create_task(self._write_pages(lock, pages, codec.encode(page_ids)))
            if write is None:
                return {}
            await write
        finally:
            if write:
                write.cancel()
                write.add_done_callback(discard_result)
        blob = await write_changes(self._store, lock.value.decode(), Changes(np.concatenate(parts)))
        return index.create_writes(lock.value.decode(), blob, is_exclusive=True)

    async def _write_pages(self, lock: Item, pages: Writes, page_ids: bytes) -> None:
        for writes in split_writes({_PAGES_KEY: page_ids, **pages}, _TRANSACTION_BYTES):
            expected = dict.fromkeys(writes.keys() - {_PAGES_KEY}, NEVER_WRITTEN)
            await self._write_fenced(lock, writes, expected)

    async def _delete_staged_events(self, lock: Item) -> None:
        if item := await self._store.get(_PAGES_KEY):
            keys = map(format_page_key, codec.decode(item.value, list[int]))
            for writes in split_writes(dict.fromkeys([*keys, _PAGES_KEY])):
                await self._write_fenced(lock, writes)
            await delete_chunks(self._store, f"{CHUNK_PREFIX}{lock.value.decode()}/")

    async def _commit_import(self, lock: Item, expected: Mapping[str, int], writes: Writes) -> bool:
        """Return False if a key of `expected` has changed."""
        expected = {_LOCK_KEY: lock.revision, **WRITE_GUARDS, **expected}
        try:
            writes = {LAST_IMPORT_KEY: lock.value, **writes, **_RELEASE_WRITES}
            if await self._store.commit(expected, writes):
                return True
        except UnavailableError:
            # etcd reports an error for the transaction that exceeds its quota, but applies it.
            if (last := await self._store.get(LAST_IMPORT_KEY)) and last.value == lock.value:
                return True
            raise
        new_lock, *guards = await self._store.get_many([_LOCK_KEY, *WRITE_GUARDS])
        check_guards(*guards)
        if new_lock != lock:
            raise UnavailableError(_STALL_MESSAGE)
        return False

    async def _roll_back(self, lock: Item) -> None:
        """A new revision of the lock fences the importer, which may only be paused."""
        if revision := await self._store.commit(
            {_LOCK_KEY: lock.revision}, {_LOCK_KEY: lock.value}
        ):
            await self._delete_staged_events(lock := lock._replace(revision=revision))
            await delete_part_chunks(self._store, lock.value.decode())
            await self._write_fenced(lock, {**_INDEX_RELEASE_WRITES, **_RELEASE_WRITES})
