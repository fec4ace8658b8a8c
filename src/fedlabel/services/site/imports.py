"""Imports labels atomically, although one store transaction holds only a few dozen.

An import takes the site's import lock, writes its records in their final form, and then writes its
commit key. Until then readers ignore the records, so a failure needs no write to leave nothing
behind, and a success needs no further space. See journal/atomic-imports.md.
"""

import asyncio
import secrets
from collections.abc import Mapping, Sequence
from typing import Literal, NoReturn

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.errors import ConflictError, UnavailableError
from fedlabel.services.site.assignments import (
    ANSWERED_STATES,
    CLAIM_PREFIX,
    IMPORT_COMMIT_PREFIX,
    QUEUE_PREFIX,
    UNANSWERED_STATES,
    WRITE_GUARDS,
    Assignment,
    LabelingCounts,
    check_guards,
    count_states,
    format_assignment_id,
    format_import_key,
    read_assignments,
    revert_import,
    update_assignments,
)
from fedlabel.services.site.cancellation import record_failed_import
from fedlabel.services.site.corrections import Correction, apply_correction
from fedlabel.services.web.concurrency import run_periodically
from fedlabel.services.web.endpoints import WritePolicy
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.interface import ABSENT, Item, Store

_LOCK_KEY = "labeling/open_import/lock"
IMPORT_WRITE_POLICY = WritePolicy(f"{IMPORT_COMMIT_PREFIX}*", _LOCK_KEY)
_UNITS_KEY = "labeling/open_import/units"
"""The units that a rollback has to visit."""
_HEARTBEAT_KEY = "labeling/open_import/heartbeat"
_RELEASE_WRITES: Mapping[str, bytes | None] = dict.fromkeys([_LOCK_KEY, _UNITS_KEY, _HEARTBEAT_KEY])
_HEARTBEAT_SECONDS = 0.5
LOCK_TIMEOUT_SECONDS = 3.0
"""An import without a heartbeat for this long is rolled back. Safety does not depend on it."""
_POLL_SECONDS = 0.1
_RECOVERY_INTERVAL_SECONDS = 5.0


class _OpenImport(msgspec.Struct, frozen=True):
    import_id: int
    counts: LabelingCounts
    """From before the import. Counting keys would include its uncommitted records."""


def is_contradicted(stored: Assignment, frame: Frame, label: int) -> bool:
    """A normal frame does not contradict a defect in another frame of its group."""
    is_decisive = label > 0 or frame.frame_id == stored.frame.frame_id
    return stored.state in ANSWERED_STATES and stored.label != label and is_decisive


class LabelImporter:
    """Any number of instances may share a store. They run one import at a time."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._local_lock = asyncio.Lock()

    async def import_labels(
        self, labeled_frames: Sequence[tuple[Frame, int]], corrections: Sequence[Correction]
    ) -> int:
        """Return the number of `labeled_frames` whose unit had no answer."""
        import_id = 1 + secrets.randbits(62)
        rows = {format_assignment_id(row[0].unit): row for row in reversed(labeled_frames)}
        corrections_by_id = {correction.assignment_id: correction for correction in corrections}
        is_created: dict[str, bool] = {}

        def stage_record(assignment_id: str, old: Assignment | None) -> Assignment | None:
            if old and (correction := corrections_by_id.get(assignment_id)):
                new = apply_correction(old, correction)
                return replace(new, import_id=import_id) if new else None
            frame, label = rows[assignment_id]
            old = old or Assignment(assignment_id, frame, "queued")
            is_created[assignment_id] = old.state in UNANSWERED_STATES or old.import_id == import_id
            if is_created[assignment_id]:
                return replace(old, frame=frame, state="labeled", label=label, import_id=import_id)
            if not is_contradicted(old, frame, label):
                return None
            if old.round_index is None:
                raise ConflictError(
                    f"nothing was imported, because frame_id {frame.frame_id!r} got another "
                    "answer during the import; repeat the import"
                )
            # The expert has answered meanwhile. A failure would count as a cancellation.
            is_created[assignment_id], time = True, old.claimed_at or 0
            new = apply_correction(old, Correction(assignment_id, label, "import", time, frame))
            return new and replace(new, import_id=import_id)

        assignment_ids = sorted(rows.keys() | corrections_by_id.keys())
        if not assignment_ids:
            return 0
        async with self._local_lock:
            lock = await self._acquire_lock(import_id, assignment_ids)
            heartbeats = asyncio.create_task(
                run_periodically("an import's heartbeat", self._send_heartbeat, _HEARTBEAT_SECONDS)
            )
            try:
                await update_assignments(self._store, assignment_ids, stage_record, lock)
                await self._commit_import(import_id, lock)
            finally:
                heartbeats.cancel()
        return sum(is_created.values())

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
        """Roll back failed imports until cancelled."""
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
                await self._roll_back_import(lock)
            else:
                await asyncio.sleep(_POLL_SECONDS)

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

    async def _commit_import(self, import_id: int, lock: Item) -> None:
        expected = {_LOCK_KEY: lock.revision, **WRITE_GUARDS}
        key = format_import_key(import_id)
        try:
            is_committed = bool(await self._store.commit(expected, {key: b"", **_RELEASE_WRITES}))
        except UnavailableError:
            # etcd reports an error for the transaction that exceeds its quota, but applies it.
            if not (is_committed := bool(await self._store.get(key))):
                raise
        if not is_committed:
            check_guards(*await self._store.get_many([*WRITE_GUARDS]))
            raise UnavailableError("the import stalled and was rolled back; retry it")

    async def _roll_back_import(self, stale_lock: Item) -> None:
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
        units = codec.decode(units_item.value, np.ndarray).tolist()
        assignment_ids = list(map(format_assignment_id, units))
        await record_failed_import(self._store, await read_assignments(self._store, assignment_ids))
        await update_assignments(self._store, assignment_ids, revert_record)
        # A concurrent rollback of the same import may have rewritten the lock again.
        if (lock := await self._store.get(_LOCK_KEY)) and lock.value == stale_lock.value:
            await self._store.commit({_LOCK_KEY: lock.revision}, _RELEASE_WRITES)
