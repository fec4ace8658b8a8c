"""Imports labels atomically, although one store transaction holds only a few dozen.

An import takes the site's import lock, writes its records in their final form, and then writes its
commit key. Until then readers ignore the records, so a failure needs no write to leave nothing
behind, and a success needs no further space. See journal/atomic-imports.md.

Open picks are the exception: they get their label only after the commit, because a rollback could
not return them to their expert. If the importer fails after the commit, recovery labels them. A
draw and an import each compare a key that the other writes, so an import sees every drawn unit.
"""

import asyncio
import contextlib
import secrets
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence
from typing import Literal, NamedTuple, NoReturn

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.accounts import ReducedWeights
from fedlabel.errors import ConflictError, UnavailableError
from fedlabel.services.site.assignments import (
    ANSWERED_STATES,
    ASSIGNMENT_PREFIX,
    CLAIM_PREFIX,
    IMPORT_COMMIT_PREFIX,
    QUEUE_PREFIX,
    UNANSWERED_STATES,
    WRITE_GUARDS,
    Assignment,
    LabelingCounts,
    check_guards,
    count_states,
    create_assignments,
    create_writes,
    format_assignment_id,
    format_import_key,
    read_assignments,
    resolve_imports,
    revert_import,
    update_assignments,
)
from fedlabel.services.site.corrections import Correction, apply_correction
from fedlabel.services.site.frame_lookup import backfill_frame_index
from fedlabel.services.web.concurrency import run_periodically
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
from fedlabel.storage.pool.frame_index import FrameIndex
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.interface import ABSENT, Item, Store, iterate_items

_LOCK_KEY = "labeling/open_import/lock"
IMPORT_WRITE_POLICY = WritePolicy(f"{IMPORT_COMMIT_PREFIX}*", _LOCK_KEY)
_UNITS_KEY = "labeling/open_import/units"
"""The units that a rollback has to visit."""
_PICK_PREFIX = "labeling/open_import/picks/"
"""By import, the `_PickLabel` of each open pick, until it is applied after the commit."""
_HEARTBEAT_KEY = "labeling/open_import/heartbeat"
DRAW_KEY = "labeling/open_import/preemption"
"""Its revision changes with every draw, and whenever picks replace uncommitted records."""
_OPEN_DRAW = b"open"
"""The value of `DRAW_KEY` from the start of a draw until its record is stored."""
_DRAW_TIMEOUT_SECONDS = 20.0
"""An import waits this long for a draw, whose server may have failed. Safety does not need it."""
LAST_IMPORT_KEY = "labeling/last_import"
"""Its revision is that of the last import's commit."""
_PREEMPTION_BATCH_SIZE = 16
_RELEASE_WRITES: Mapping[str, bytes | None] = dict.fromkeys([_LOCK_KEY, _UNITS_KEY, _HEARTBEAT_KEY])
_INDEX_RELEASE_WRITES = {PENDING_INDEX_KEY: None, VERSION_KEY: b""}
_STALL_MESSAGE = "the import stalled and was rolled back; retry it"
_HEARTBEAT_SECONDS = 0.5
LOCK_TIMEOUT_SECONDS = 3.0
"""An import without a heartbeat for this long is rolled back. Safety does not depend on it."""
_POLL_SECONDS = 0.1
_RECOVERY_INTERVAL_SECONDS = 5.0


class _OpenImport(msgspec.Struct, frozen=True):
    import_id: int
    counts: LabelingCounts
    """From before the import. Counting keys would include its uncommitted records."""


class _PickLabel(NamedTuple):
    frame: Frame
    label: int
    frame_ids: list[str]
    """The id of the picked frame, if the file has a normal row for it."""


class StaleLookupError(UnavailableError):
    """Frames of the file were added, or their answers changed, since its rows were resolved."""


class ImportSource(NamedTuple):
    """The file of an import. `is_current` checks its resolved rows, under the import lock."""

    frame_ids: Collection[str]
    """Of the normal rows."""
    new_index: FrameIndex
    is_current: Callable[[], Awaitable[bool]]
    duplicate_rows: Mapping[str, tuple[Frame, int]] = {}
    """By assignment id, the rows that agreed with a stored answer when they were resolved."""
    list_blocked_units: Callable[[], Awaitable[np.ndarray]] | None = None
    """Returns the drawn units that must get no label by an import."""
    reduced_weights: ReducedWeights = ReducedWeights()
    """Those of the ledger, which outlasts the assignments that a restore has lost."""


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


async def create_pick_assignments(store: Store, picks: Sequence[Assignment]) -> None:
    """Store those of `picks` whose unit has no record, or only that of an uncommitted import."""
    while await create_assignments(store, picks) < len(picks):
        stored = await read_assignments(store, [pick.assignment_id for pick in picks])
        stored_ids = {item.assignment_id for item in stored}
        picks = [pick for pick in picks if pick.assignment_id not in stored_ids]
        for start in range(0, len(picks), _PREEMPTION_BATCH_SIZE):
            await _preempt_records(store, picks[start : start + _PREEMPTION_BATCH_SIZE])


async def _preempt_records(store: Store, picks: Sequence[Assignment]) -> None:
    """Try once to replace the uncommitted records of `picks`."""
    keys = [ASSIGNMENT_PREFIX + pick.assignment_id for pick in picks]
    items = await store.get_many(keys)
    expected = {item.key: item.revision for item in items if item}
    records = [codec.decode(item.value, Assignment) for item in items if item]
    committed_ids = {record.assignment_id for record in await resolve_imports(store, records)}
    picks_by_id = {pick.assignment_id: pick for pick in picks}
    writes: dict[str, bytes | None] = {DRAW_KEY: b""}
    for record in records:
        if record.import_id and record.assignment_id not in committed_ids:
            expected[format_import_key(record.import_id)] = ABSENT
            writes |= create_writes(record, picks_by_id[record.assignment_id])
    await store.commit(expected, writes)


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
        import_id = 1 + secrets.randbits(62)
        rows = {format_assignment_id(row[0].unit): row for row in reversed(labeled_frames)}
        frame_ids = source.frame_ids if source else {row[0].frame_id for row in labeled_frames}
        corrections_by_id = {correction.assignment_id: correction for correction in corrections}
        is_created: dict[str, bool] = {}
        picks: dict[str, _PickLabel] = {}
        blocked_ids: set[str] = set()
        reduced = source.reduced_weights if source else ReducedWeights()
        row_units = np.array([frame.unit for frame, _ in rows.values()], np.uint64)
        weights = dict(zip(rows, reduced.get_weights(row_units).tolist(), strict=True))

        def stage_record(
            assignment_id: str, old: Assignment | None
        ) -> Assignment | Literal["delete"] | None:
            if assignment_id in blocked_ids:
                is_created[assignment_id] = False
                is_staged = old and old.import_id == import_id and old.round_index is None
                return "delete" if is_staged else None
            if old and (correction := corrections_by_id.get(assignment_id)):
                new = apply_correction(old, correction)
                return replace(new, import_id=import_id) if new else None
            frame, label = rows[assignment_id]
            if old and old.state in ("queued", "claimed"):
                picked_ids = [old.frame.frame_id] if old.frame.frame_id in frame_ids else []
                picks[assignment_id] = _PickLabel(frame, label, picked_ids)
                is_created[assignment_id] = True
                return None
            old = old or Assignment(assignment_id, frame, "queued", weight=weights[assignment_id])
            if is_contradicted(old, label, frame_ids, frame) and not _is_expert_answer(old):
                raise ConflictError(
                    f"nothing was imported, because frame_id {frame.frame_id!r} got another "
                    "answer during the import; repeat the import"
                )
            new = _apply_label(old, frame, label, import_id, frame_ids)
            is_created[assignment_id] = new is not None or old.import_id == import_id
            return new

        assignment_ids = sorted(rows.keys() | corrections_by_id.keys())
        if not (
            assignment_ids or (source and (len(source.new_index.units) or source.duplicate_rows))
        ):
            return ImportResult(0, [])
        async with self._local_lock:
            await pause_for_uploads(self._store)
            lock = await self._acquire_lock(import_id, assignment_ids)
            heartbeats = asyncio.create_task(
                run_periodically("an import's heartbeat", self._send_heartbeat, _HEARTBEAT_SECONDS)
            )
            try:
                if source:
                    await self._check_duplicates(source)
                writes = await self._stage_index(import_id, lock, source) if source else {}
                is_committed = False
                while not is_committed:
                    preemption = await self._wait_for_draw()
                    if source and source.list_blocked_units:
                        units = (await source.list_blocked_units()).tolist()
                        blocked_ids |= rows.keys() & set(map(format_assignment_id, units))
                    await update_assignments(self._store, assignment_ids, stage_record, lock)
                    for pick_id, pick in picks.items():
                        key = f"{_PICK_PREFIX}{import_id}/{pick_id}"
                        await self._write_fenced(lock, {key: codec.encode(pick)})
                    final_writes = {LAST_IMPORT_KEY: b"", **({} if picks else _RELEASE_WRITES)}
                    is_committed = await self._commit_import(
                        import_id, lock, preemption, {**writes, **final_writes}
                    )
                if picks:
                    await self._complete_import(import_id, lock)
            except (ConflictError, StaleLookupError, StaleRevisionError, OvertakenRequestError):
                with contextlib.suppress(UnavailableError):
                    await self._recover_import(lock)
                raise
            finally:
                heartbeats.cancel()
        skipped_ids = sorted(rows[assignment_id][0].frame_id for assignment_id in blocked_ids)
        return ImportResult(sum(is_created.values()), skipped_ids)

    async def get_counts(self) -> LabelingCounts:
        """While an import is open, the counts of answers are those of its start."""
        lock = await self._store.get(_LOCK_KEY)
        if lock is None:
            return await count_states(self._store)
        return replace(
            codec.decode(lock.value, _OpenImport).counts,
            queued_count=await self._store.count_keys(QUEUE_PREFIX),
            claimed_count=await self._store.count_keys(CLAIM_PREFIX),
        )

    async def run_recovery(self) -> NoReturn:
        """Roll back or complete interrupted imports until cancelled."""

        async def recover_store() -> None:
            await self.wait_until_idle()
            await backfill_frame_index(self._store)

        await run_periodically("rolling back an import", recover_store, _RECOVERY_INTERVAL_SECONDS)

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
                await self._recover_import(lock)
            else:
                await asyncio.sleep(_POLL_SECONDS)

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

    async def _acquire_lock(self, import_id: int, assignment_ids: Sequence[str]) -> Item:
        units = np.array([int(assignment_id, 16) for assignment_id in assignment_ids], np.uint64)
        while True:
            await self.wait_until_idle()
            value = codec.encode(_OpenImport(import_id, await self.get_counts()))
            writes = {_LOCK_KEY: value, _UNITS_KEY: codec.encode(units)}
            if revision := await self._store.commit({_LOCK_KEY: ABSENT}, writes):
                return Item(_LOCK_KEY, value, revision)

    async def _send_heartbeat(self) -> None:
        await self._store.commit({}, {_HEARTBEAT_KEY: b""})

    async def _write_fenced(self, lock: Item, writes: Mapping[str, bytes | None]) -> None:
        if not await self._store.commit({_LOCK_KEY: lock.revision}, writes):
            raise UnavailableError(_STALL_MESSAGE)

    async def _check_duplicates(self, source: ImportSource) -> None:
        """Call this under the lock, because its previous holder may have replaced these answers."""
        for stored in await read_assignments(self._store, list(source.duplicate_rows)):
            frame, label = source.duplicate_rows[stored.assignment_id]
            if is_contradicted(stored, label, source.frame_ids, frame):
                raise StaleLookupError("answers of the file changed during the import; retry it")

    async def _stage_index(
        self, import_id: int, lock: Item, source: ImportSource
    ) -> dict[str, bytes | None]:
        """Block uploads of the new frames, and return the writes that commit their index."""
        if not len(source.new_index.units):
            return {}
        value = await write_part_chunks(self._store, str(import_id), source.new_index)
        await self._write_fenced(lock, {PENDING_INDEX_KEY: value, VERSION_KEY: b""})
        if await source.is_current():
            return {format_part_key(str(import_id)): value, **_INDEX_RELEASE_WRITES}
        raise StaleLookupError("the import conflicted with uploads or other imports; retry it")

    async def _complete_import(self, import_id: int, lock: Item) -> None:
        """Label the picks of a committed import, and release its lock."""
        prefix = f"{_PICK_PREFIX}{import_id}/"
        picks: dict[str, _PickLabel] = {}

        def label_pick(assignment_id: str, old: Assignment | None) -> Assignment | None:
            frame, label, frame_ids = picks[assignment_id]
            return old and _apply_label(old, frame, label, import_id, frame_ids)

        try:
            async for item in iterate_items(self._store, prefix):
                picks[item.key.removeprefix(prefix)] = codec.decode(item.value, _PickLabel)
            await update_assignments(self._store, list(picks), label_pick)
            await self._release_lock(import_id, lock, {})
        except UnavailableError as error:
            raise UnavailableError(
                "the import has committed, but its queued frames get their labels only once the "
                f"store accepts writes; retry it: {error}"
            ) from error

    async def _commit_import(
        self,
        import_id: int,
        lock: Item,
        preemption: Item | None,
        writes: Mapping[str, bytes | None],
    ) -> bool:
        """Return False, without a commit, if picks have replaced records since `preemption`."""
        expected = {_LOCK_KEY: lock.revision, **WRITE_GUARDS}
        expected[DRAW_KEY] = preemption.revision if preemption else ABSENT
        key = format_import_key(import_id)
        try:
            is_committed = bool(await self._store.commit(expected, {key: b"", **writes}))
        except UnavailableError:
            # etcd reports an error for the transaction that exceeds its quota, but applies it.
            if not (is_committed := bool(await self._store.get(key))):
                raise
        if not is_committed:
            check_guards(*await self._store.get_many([*WRITE_GUARDS]))
            new_lock, new_preemption = await self._store.get_many([_LOCK_KEY, DRAW_KEY])
            if new_lock != lock or new_preemption == preemption:
                raise UnavailableError(_STALL_MESSAGE)
        return is_committed

    async def _recover_import(self, stale_lock: Item) -> None:
        """Complete the import if it has committed, and otherwise roll it back."""
        import_id = codec.decode(stale_lock.value, _OpenImport).import_id

        def revert_record(_: str, old: Assignment | None) -> Assignment | Literal["delete"] | None:
            if old is None or old.import_id != import_id:
                return None
            return revert_import(old) or "delete"

        # A new revision of the lock fences the importer, which may only be paused.
        revision = await self._store.commit(
            {_LOCK_KEY: stale_lock.revision}, {_LOCK_KEY: stale_lock.value}
        )
        if revision is None or (units_item := await self._store.get(_UNITS_KEY)) is None:
            return
        if await self._store.get(format_import_key(import_id)):
            await self._complete_import(import_id, stale_lock)
            return
        units = codec.decode(units_item.value, np.ndarray).tolist()
        assignment_ids = list(map(format_assignment_id, units))
        await update_assignments(self._store, assignment_ids, revert_record)
        await delete_part_chunks(self._store, str(import_id))
        await self._release_lock(import_id, stale_lock, _INDEX_RELEASE_WRITES)

    async def _release_lock(
        self, import_id: int, own_lock: Item, writes: Mapping[str, bytes | None]
    ) -> None:
        prefix = f"{_PICK_PREFIX}{import_id}/"
        await self._store.delete_range(prefix, f"{prefix}~")
        # A concurrent recovery of the same import may have rewritten the lock again.
        if (lock := await self._store.get(_LOCK_KEY)) and lock.value == own_lock.value:
            await self._store.commit({_LOCK_KEY: lock.revision}, {**writes, **_RELEASE_WRITES})


def _is_expert_answer(stored: Assignment) -> bool:
    return stored.round_index is not None and not stored.import_id and not stored.history


def _apply_label(
    old: Assignment, frame: Frame, label: int, import_id: int, frame_ids: Collection[str]
) -> Assignment | None:
    """Label `old` if it is unanswered, or correct an answer that its expert gave meanwhile."""
    if old.state in UNANSWERED_STATES:
        return replace(old, frame=frame, state="labeled", label=label, import_id=import_id)
    if not (_is_expert_answer(old) and is_contradicted(old, label, frame_ids, frame)):
        return None
    correction = Correction(old.assignment_id, label, "import", old.claimed_at or 0, frame)
    new = apply_correction(old, correction)
    return new and replace(new, import_id=import_id)
