"""Replaces the content of a site store, and keeps whatever it holds that is newer than a backup."""

import functools
import secrets
import time
from collections.abc import Iterable, Mapping

import numpy as np
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.accounts import LabelAccounts
from fedlabel.core.federation import Federation
from fedlabel.core.state import PublicState
from fedlabel.errors import InvalidInputError
from fedlabel.operations.backup.bulk_writes import write_in_batches
from fedlabel.operations.backup.merge import merge_records
from fedlabel.operations.backup.unreadable import UnreadableRecords
from fedlabel.operations.migration.assignments import convert_assignments
from fedlabel.operations.migration.stores import migrate_site_store
from fedlabel.services.site.labels import log as label_log
from fedlabel.services.site.labels.assignments import read_units, update_assignments
from fedlabel.services.site.labels.copies import LoadedCopy, load_copy
from fedlabel.services.site.labels.events import Assignment, format_assignment_id
from fedlabel.services.site.labels.guards import (
    DEPARTURE_KEY,
    GENERATION_KEY,
    REGRESSION_KEY,
    read_generation,
)
from fedlabel.services.site.labels.imports import IMPORT_WRITE_POLICY, LabelImporter
from fedlabel.services.site.labels.training import CUTOFF_KEY, retire_units
from fedlabel.services.site.labels.union import ErrorScope, merge_events
from fedlabel.services.site.ledger_recovery import (
    charge_lost_steps,
    has_lost_label_steps,
)
from fedlabel.services.site.ledger_replication import get_label_bounds
from fedlabel.services.site.pending_classes import (
    ClassConversion,
    adopt_installed_order,
    merge_classes,
)
from fedlabel.services.site.restore import (
    cancel_open_assignments,
    create_restore_record,
)
from fedlabel.services.site.rounds.state import SiteState, open_site_log
from fedlabel.services.worker.event_copy import Records
from fedlabel.services.worker.ledger_replica import LedgerReplica
from fedlabel.services.worker.manifest import (
    MANIFEST_KEY,
    REVISION_KEY,
    Manifest,
    read_stored_manifest,
)
from fedlabel.storage.store.interface import Item, Store, iterate_items
from fedlabel.storage.store.log import HEAD_KEY
from fedlabel.storage.store.memory import MemoryStore

_ROOT_KEYS = (HEAD_KEY, MANIFEST_KEY, REVISION_KEY)
_FINAL_KEYS = (*_ROOT_KEYS, label_log.HEAD_KEY, CUTOFF_KEY, REGRESSION_KEY, GENERATION_KEY)
_RESTORE_MARKER = codec.encode(0)
"""The value of `REGRESSION_KEY` from the first write of a restore to its last."""
_NO_POOL = Manifest("", ())
_LOG_NAME = "the log or the manifest"


async def _count_entries(store: Store) -> int:
    return (await open_site_log(store).refresh()).public.next_index


async def _read_logged_keys(store: Store) -> set[str]:
    federation = (await open_site_log(store).refresh()).public.federation
    return {member.masking_key for member in federation.members} if federation else set()


async def _check_same_federation(backup: Store, current: Store) -> None:
    keys = [await _read_logged_keys(store) for store in (backup, current)]
    if all(keys) and not set.intersection(*keys):
        raise InvalidInputError(
            "the backup belongs to another federation than this site's store: they share no pool "
            "and no masking key. If the backup is the right one, erase the store's disks first"
        )


async def _repeat_untrained_answers(
    store: Store, units: np.ndarray, accounts: LabelAccounts
) -> None:
    """Put a published label of `units` into the next version, if its account has another class.

    Only a lost round has trained on it then.
    """
    classes = dict(zip(accounts.units.tolist(), accounts.labels.tolist(), strict=True))

    def repeat_answer(_: str, old: Assignment | None) -> Assignment | None:
        if old and old.first_model_version and old.label not in (None, classes[old.frame.unit]):
            time = old.compute_successor_time(0)
            return replace(old, operator="restore", is_imported=False, changed_at=time)
        return None

    ids = map(format_assignment_id, np.intersect1d(units, accounts.units).tolist())
    await update_assignments(store, list(ids), repeat_answer)


async def convert_classes(store: Store, installed: Federation) -> None:
    await adopt_installed_order(store, (await open_site_log(store).refresh()).public, installed)


class StagedRestore:
    """Prepares the new content in `staging`. Only `write_store` changes the real store."""

    def __init__(
        self,
        backup_items: Iterable[Item],
        current_items: Iterable[Item],
        skips_unreadable_labels: bool = False,
    ) -> None:
        self.unreadable = UnreadableRecords(skips_unreadable_labels)
        current_items = list(current_items)
        self.staging, self.other = MemoryStore(backup_items), MemoryStore(current_items)
        self.keeps_current = False
        self._current_values = {item.key: item.value for item in current_items}
        self._merged_units = np.zeros(0, np.uint64)
        """Those whose last event the staged copy lacked."""
        self._copied_version = 0
        self._conversion: ClassConversion | None = None
        """It has converted `other` to the class order of `staging`."""

    async def check_federation(self, backup_keys: Iterable[str], known_keys: set[str]) -> None:
        """Refuse a backup whose log and `backup_keys` have masking keys, but no `known_keys`."""
        await migrate_site_store(self.staging)
        keys = {*backup_keys, *await _read_logged_keys(self.staging)}
        if keys and keys.isdisjoint(known_keys):
            raise InvalidInputError(
                "the backup belongs to another federation: none of its masking keys is in the "
                "federation file or in this site's masking.key. If that file was lost, and every "
                "site has rotated its keys since the backup, pass --skip-key-check"
            )

    async def select_newer_copy(
        self, backup: Manifest, former_class_names: Mapping[str, str], copied_records: Records
    ) -> Manifest:
        """Stage the copy with the newer log, and merge all others into it. Return its manifest."""
        manifest = await self._select_newer_log(backup)
        skip_record = functools.partial(self.unreadable.skip_record, holds_labels=True)
        with skip_record(
            "the index of the labels"
        ):  # An unreadable log has kept it from migrating.
            await convert_assignments(self.other, skip_record=skip_record)
        with skip_record("the order of the classes"):
            await self._merge_classes(former_class_names)
        copy = await load_copy(copied_records)
        public = (await open_site_log(self.staging).refresh()).public
        for table in copy.class_tables:
            source = MemoryStore([Item(label_log.CLASSES_KEY, codec.encode(table), 1)])
            await merge_classes(self.staging, public, source, PublicState(), former_class_names)
        await self._merge_events(copy, skip_record)
        for store in self.other, copy.store:
            await merge_records(self.staging, store, self.unreadable)
        return manifest

    async def _merge_events(self, copy: LoadedCopy, skip_record: ErrorScope) -> None:
        """Events that an interrupted restore has written count as merged: they lack charges."""
        # The other copy may have committed that import, whose pages must then not be deleted.
        await LabelImporter(self.staging).roll_back_open_import()
        items = [item async for item in iterate_items(self.staging, "labels/")]
        marker = await self.staging.get(REGRESSION_KEY)
        if marker and marker.value == _RESTORE_MARKER:
            items = [item for item in items if item.revision < marker.revision]
        old = (await label_log.read_index(MemoryStore(items))).table
        await merge_events(self.staging, self.other, skip_record)
        generation = await read_generation(self.staging)
        is_old = copy.generations < generation
        index, old_rows = await label_log.read_index(self.staging), copy.rows[is_old]
        known_ids = index.find_events(np.unique(old_rows["unit"]))["event_id"]
        missed_units = old_rows["unit"][~np.isin(old_rows["event_id"], known_ids)]
        await merge_events(self.staging, copy.store, skip_record)
        if not self.unreadable.reasons:
            self._copied_version = copy.versions.get(generation, 0)
        ledger = (await open_site_log(self.staging).refresh()).ledger
        if has_lost_label_steps(ledger, PublicState()):
            # An earlier restore missed these events, and the steps that it lost may have used them.
            await retire_units(self.staging, np.setdiff1d(missed_units, ledger.labels.units))
        new = (await label_log.read_index(self.staging)).table
        self._merged_units = new.units[old.get_values(old.event_ids, new.units) != new.event_ids]

    async def mark_departure(self, site_name: str | None, federation: Federation) -> None:
        """Refuse labels if the installed `federation` suspends or omits `site_name`.

        The site's last round may follow the backup. If it has yet to run, the rejoin undoes this.
        """
        if site_name not in federation.select_active().site_names:
            position = codec.encode(await _count_entries(self.staging))
            await self.staging.commit({}, {DEPARTURE_KEY: position})

    async def _merge_classes(self, former_class_names: Mapping[str, str]) -> None:
        public, other_public = (await open_site_log(self.staging).refresh()).public, PublicState()
        with self.unreadable.skip_record(_LOG_NAME):
            other_public = (await open_site_log(self.other).refresh()).public
        conversion = await merge_classes(
            self.staging, public, self.other, other_public, former_class_names
        )
        if conversion:
            await conversion.convert_store(self.other)
            self._conversion = conversion

    async def _select_newer_log(self, backup: Manifest) -> Manifest:
        """Stage the current content if it continues the backup. Return the staged manifest."""
        await migrate_site_store(self.staging)
        if not self._current_values:
            return backup
        # A store that cannot be read is what a restore is for.
        with self.unreadable.skip_record(_LOG_NAME):
            await migrate_site_store(self.other)
            current = await read_stored_manifest(self.other) or _NO_POOL
            is_related = backup.pool_id in (current.pool_id, *current.obsolete_pool_ids)
            if not is_related:
                await _check_same_federation(self.staging, self.other)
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
        await cancel_open_assignments(self.staging)
        is_replica_newer = replica and replica.position[0] > state.public.next_index
        ledger = replica.ledger if replica and is_replica_newer else state.ledger
        await _repeat_untrained_answers(self.staging, self._merged_units, ledger.labels)
        accounts, spent_count = await self._charge_answers(state)
        merged_units = set(self._merged_units.tolist())
        record = await create_restore_record(self.staging, state, pool_sequence, merged_units)
        record = replace(
            record,
            accounts=accounts,
            replica=replica,
            accepts_uploads=accepts_uploads,
            copied_version=self._copied_version,
        )
        # The cutoff keeps experts from replacing a label that a lost round may have used.
        await log.append(state, record, writes={REGRESSION_KEY: None, CUTOFF_KEY: b""})
        await self.staging.commit({}, {label_log.HEAD_KEY: secrets.token_bytes(8)})
        # In the order of their revisions, the chunks of a value precede the reference to them.
        items = [item async for item in iterate_items(self.staging, "")]
        staged = {item.key: item.value for item in sorted(items, key=lambda item: item.revision)}
        first: dict[str, bytes | None] = dict.fromkeys(() if self.keeps_current else _ROOT_KEYS)
        if self._current_values.get(REGRESSION_KEY) != _RESTORE_MARKER:
            first[REGRESSION_KEY] = _RESTORE_MARKER
        conversion = None if self.keeps_current else self._conversion
        if conversion or IMPORT_WRITE_POLICY.lock_key in self._current_values:
            # After an interruption, neither must apply to the records that this restore has added.
            await store.commit({}, first)
            await LabelImporter(store).roll_back_open_import()
            if conversion:
                await conversion.convert_store(store)
            self._current_values = {item.key: item.value async for item in iterate_items(store, "")}
        # The class table must precede the events that use its ids.
        await store.commit({}, first | {label_log.CLASSES_KEY: staged.get(label_log.CLASSES_KEY)})
        changes = {
            key: staged.get(key)
            for key in (*staged, *self._current_values)
            if key not in _FINAL_KEYS and staged.get(key) != self._current_values.get(key)
        }
        await write_in_batches(store, changes)
        await store.commit({}, {key: staged.get(key) for key in _FINAL_KEYS})
        return spent_count

    async def _charge_answers(self, state: SiteState) -> tuple[LabelAccounts, int]:
        """Charge the merged answers for the steps that an earlier restore has lost."""
        public = state.public
        if not (self.keeps_current and public.federation):
            return LabelAccounts(), 0
        answers = await read_units(self.staging, self._merged_units)
        start = (await open_site_log(self.other).refresh()).public
        class_indexes = range(len(public.federation.classes))
        new = [item for item in answers if item.label in class_indexes and not item.was_published]
        units = np.array([item.frame.unit for item in new], np.uint64)
        classes = np.array([item.label for item in new], np.int64)
        is_unused, weights = np.ones(len(new), np.bool_), np.array([item.weight for item in new])
        accounts = state.ledger.create_labels(public, units, classes, is_unused, weights)
        accounts = replace(accounts, event_ids=np.array([item.event_id for item in new], np.int64))
        accounts = accounts.select_rows(~state.ledger.labels.find_rows(units)[1])
        if is_uncertain := has_lost_label_steps(state.ledger, start):
            accounts = charge_lost_steps(accounts, get_label_bounds(start), public)
        is_spent = accounts.charges >= accounts.limits
        is_spent |= state.unattested_index >= start.next_index
        unlabeled = [item.frame.unit for item in answers if is_uncertain and item.label is None]
        retired_units = np.union1d(accounts.units[is_spent], np.array(unlabeled, np.uint64))
        await retire_units(self.staging, retired_units)
        return accounts.select_rows(~is_spent & is_uncertain), int(is_spent.sum())


async def restore_store(
    store: Store,
    backup_items: Iterable[Item],
    pool_sequence: int,
    replica: LedgerReplica | None = None,
    accepts_uploads: bool = False,
    membership: tuple[str, Federation] | None = None,
    copied_records: Records | None = None,
) -> None:
    """Restore the store of a site whose pool is not on workers, and needs no restore.

    `membership` is the site's name and its installed federation file.
    """
    restore = StagedRestore(backup_items, [item async for item in iterate_items(store, "")])
    await restore.select_newer_copy(_NO_POOL, {}, copied_records or {})
    if membership:
        await restore.mark_departure(*membership)
    await restore.staging.commit({}, {GENERATION_KEY: codec.encode(time.time_ns())})
    await restore.write_store(store, pool_sequence, replica, accepts_uploads)
    if membership:
        await convert_classes(store, membership[1])
