"""Replaces the content of a site store, and keeps whatever it holds that is newer than a backup."""

import contextlib
from collections.abc import Iterable

import numpy as np
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.accounts import LabelAccounts
from fedlabel.errors import FormatError, UnavailableError
from fedlabel.operations.backup.bulk_writes import write_in_batches
from fedlabel.operations.migration.stores import migrate_site_store
from fedlabel.services.site.assignments import (
    ANSWERED_STATES,
    CUTOFF_KEY,
    REGRESSION_KEY,
    Assignment,
    iterate_assignments,
)
from fedlabel.services.site.ledger_recovery import (
    charge_lost_steps,
    has_lost_label_steps,
)
from fedlabel.services.site.ledger_replication import get_label_bounds
from fedlabel.services.site.restore import cancel_open_assignments, create_restore_record
from fedlabel.services.site.state import SiteState, open_site_log
from fedlabel.services.worker.ledger_replica import LedgerReplica
from fedlabel.services.worker.manifest import MANIFEST_KEY, REVISION_KEY, Manifest
from fedlabel.storage.store.interface import Item, Store, iterate_items
from fedlabel.storage.store.log import HEAD_KEY
from fedlabel.storage.store.memory import MemoryStore

_ROOT_KEYS = (HEAD_KEY, MANIFEST_KEY, REVISION_KEY)
_NO_POOL = Manifest("", ())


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
            await migrate_site_store(self.other)
            item = await self.other.get(MANIFEST_KEY)
            current = codec.decode(item.value, Manifest) if item else _NO_POOL
            is_related = backup.pool_id in (current.pool_id, *current.obsolete_pool_ids)
            min_entry_count = await _count_entries(self.staging)
            if is_related and await _count_entries(self.other) >= min_entry_count:
                self.staging, self.other, self.keeps_current = self.other, self.staging, True
                await self.staging.commit({}, {MANIFEST_KEY: None, REVISION_KEY: None})
                return current
        return backup

    async def write_store(
        self,
        store: Store,
        pool_sequence: int,
        replica: LedgerReplica | None,
        accepts_uploads: bool = False,
    ) -> int:
        """Return the number of merged labels that have no privacy budget left.

        The store is marked as regressed until the last write, so no server uses a part of it.
        """
        log = open_site_log(self.staging)
        state = await log.refresh()
        answers, accounts, spent_count = await self._charge_answers(state)
        await cancel_open_assignments(self.staging)
        record = await create_restore_record(self.staging, state, pool_sequence, answers)
        record = replace(
            record, accounts=accounts, replica=replica, accepts_uploads=accepts_uploads
        )
        # The cutoff keeps experts from replacing a label that a lost round may have used.
        await log.append(state, record, writes={REGRESSION_KEY: None, CUTOFF_KEY: b""})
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
        return spent_count

    async def _list_later_answers(self) -> list[Assignment]:
        """Return the answers and erasures that only the copy that is not staged has."""
        staged = {item.assignment_id: item async for item in iterate_assignments(self.staging, "")}
        answers = []
        with contextlib.suppress(FormatError):
            async for item in iterate_assignments(self.other, ""):
                if _rank_progress(item) > _rank_progress(staged.get(item.assignment_id)):
                    answers.append(replace(item, import_id=None))
        return sorted(answers, key=lambda item: item.frame.unit)

    async def _charge_answers(
        self, state: SiteState
    ) -> tuple[list[Assignment], LabelAccounts, int]:
        """Return the later answers, charged for the steps that an earlier restore has lost."""
        answers, public = await self._list_later_answers(), state.public
        if not (self.keeps_current and public.federation):
            return answers, LabelAccounts(), 0
        start = (await open_site_log(self.other).refresh()).public
        class_indexes = range(len(public.federation.classes))
        new = [item for item in answers if item.label in class_indexes and not item.was_published]
        units = np.array([item.frame.unit for item in new], np.uint64)
        classes = np.array([item.label for item in new], np.int64)
        accounts = state.ledger.create_labels(public, units, classes, np.ones(len(new), np.bool_))
        accounts = accounts.select_rows(~state.ledger.labels.find_rows(units)[1])
        if is_uncertain := has_lost_label_steps(state.ledger, start):
            accounts = charge_lost_steps(accounts, get_label_bounds(start), public)
        is_spent = accounts.charges >= accounts.limits
        is_spent |= state.unattested_index >= start.next_index
        retired_units = set(accounts.units[is_spent].tolist())
        retired_units |= {
            item.frame.unit for item in answers if is_uncertain and item.label is None
        }
        answers = [
            replace(item, is_retired=True) if item.frame.unit in retired_units else item
            for item in answers
        ]
        return answers, accounts.select_rows(~is_spent & is_uncertain), int(is_spent.sum())


async def restore_store(
    store: Store,
    backup_items: Iterable[Item],
    pool_sequence: int,
    replica: LedgerReplica | None = None,
) -> None:
    """Restore the store of a site whose pool is not on workers, and needs no restore."""
    restore = StagedRestore(backup_items, [item async for item in iterate_items(store, "")])
    await restore.select_newer_copy(_NO_POOL)
    await restore.write_store(store, pool_sequence, replica)
