"""Replaces the content of a site store, and keeps whatever it holds that is newer than a backup."""

import contextlib
from collections.abc import Iterable

from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.errors import FormatError, UnavailableError
from fedlabel.operations.backup.bulk_writes import write_in_batches
from fedlabel.operations.migration.site import migrate_site_store
from fedlabel.services.site.assignments import (
    ANSWERED_STATES,
    CUTOFF_KEY,
    REGRESSION_KEY,
    Assignment,
    iterate_assignments,
)
from fedlabel.services.site.restore import mark_restored
from fedlabel.services.site.state import open_site_log
from fedlabel.services.worker.manifest import MANIFEST_KEY, REVISION_KEY, Manifest
from fedlabel.storage.store.interface import Item, Store, iterate_items
from fedlabel.storage.store.log import HEAD_KEY
from fedlabel.storage.store.memory import MemoryStore

_ROOT_KEYS = (HEAD_KEY, MANIFEST_KEY, REVISION_KEY)


async def _count_entries(store: Store) -> int:
    return (await open_site_log(store).refresh()).public.next_index


def _rank_progress(assignment: Assignment | None) -> tuple[bool, bool, int]:
    if assignment is None:
        return False, False, 0
    state = assignment.state
    return state == "erased", state in ANSWERED_STATES, len(assignment.history)


class StagedRestore:
    """Prepares the new content in `staging`. Only `write_store` changes the real store."""

    def __init__(self, backup_items: Iterable[Item], current_items: Iterable[Item]) -> None:
        current_items = list(current_items)
        self.staging, self.other = MemoryStore(backup_items), MemoryStore(current_items)
        self.keeps_current = False
        self._current_values = {item.key: item.value for item in current_items}

    async def select_newer_copy(self, backup: Manifest) -> Manifest:
        """Stage the current content if it continues the backup. Return the staged manifest."""
        await migrate_site_store(self.staging)
        # A store that cannot be read is what a restore is for.
        with contextlib.suppress(FormatError, UnavailableError):
            if item := await self.other.get(MANIFEST_KEY):
                current = codec.decode(item.value, Manifest)
                is_related = backup.pool_id in (current.pool_id, *current.obsolete_pool_ids)
                backup_entry_count = await _count_entries(self.staging)
                if is_related and await _count_entries(self.other) >= backup_entry_count:
                    self.staging, self.other, self.keeps_current = self.other, self.staging, True
                    await self.staging.commit({}, {MANIFEST_KEY: None, REVISION_KEY: None})
                    return current
        return backup

    async def write_store(self, store: Store, pool_sequence: int) -> None:
        """The store is marked as regressed until the last write, so no server uses a part of it."""
        await mark_restored(self.staging, pool_sequence, await self._list_later_answers())
        staged = {item.key: item.value async for item in iterate_items(self.staging, "")}
        final = {key: staged.get(key) for key in (*_ROOT_KEYS, CUTOFF_KEY, REGRESSION_KEY)}
        deletions = dict.fromkeys(() if self.keeps_current else _ROOT_KEYS)
        await store.commit({}, {**deletions, REGRESSION_KEY: codec.encode(0)})
        changes = {
            key: staged.get(key)
            for key in sorted({*staged, *self._current_values} - final.keys())
            if staged.get(key) != self._current_values.get(key)
        }
        await write_in_batches(store, changes)
        await store.commit({}, final)

    async def _list_later_answers(self) -> list[Assignment]:
        """Return the answers and erasures that only the copy that is not staged has."""
        staged = {item.assignment_id: item async for item in iterate_assignments(self.staging, "")}
        answers = []
        with contextlib.suppress(FormatError):
            async for item in iterate_assignments(self.other, ""):
                if _rank_progress(item) > _rank_progress(staged.get(item.assignment_id)):
                    answers.append(replace(item, import_id=None))
        if self.keeps_current and (
            await _count_entries(self.other) < await _count_entries(self.staging)
        ):
            # An earlier restore dropped them, so no bound covers what they have spent since.
            return [replace(item, is_retired=True) for item in answers]
        return answers


async def restore_store(store: Store, backup_items: Iterable[Item], pool_sequence: int) -> None:
    """Restore the store of a site whose pool needs no restore. It keeps the answers in `store`."""
    restore = StagedRestore(backup_items, [item async for item in iterate_items(store, "")])
    await migrate_site_store(restore.staging)
    await restore.write_store(store, pool_sequence)
