"""Makes a site store that was loaded from a backup safe to use."""

import time

import numpy as np
from msgspec.structs import replace

from fedlabel import codec
from fedlabel.protocol.state import PublicState
from fedlabel.site.assignments import (
    CLAIM_PREFIX,
    CUTOFF_KEY,
    GENERATION_KEY,
    QUEUE_PREFIX,
    REGRESSION_KEY,
    RESTORE_TIME_KEY,
    UNPUBLISHED_PREFIX,
    Assignment,
    format_assignment_id,
    update_assignments,
)
from fedlabel.site.records import AdoptionRecord, RestoreRecord
from fedlabel.site.round_outputs import mark_labels_published
from fedlabel.site.state import SiteState, open_site_log
from fedlabel.store.interface import Store, iterate_items


async def mark_restored(store: Store, pool_sequence: int, restore_time: float) -> None:
    """Call before any site server starts on the restored `store`.

    Open assignments are cancelled, because an expert may have received or labeled them after the
    backup. If the alliance ran any step since the backup, the site also retires every unit up to
    `pool_sequence` when it next reaches the coordinator.
    """
    log = open_site_log(store)
    while (state := await log.refresh()).restored_sequence != pool_sequence:
        await log.append(state, RestoreRecord(pool_sequence))
    assignment_ids = [
        codec.decode(item.value, str)
        for prefix in (QUEUE_PREFIX, CLAIM_PREFIX)
        async for item in iterate_items(store, prefix)
    ]
    await update_assignments(store, assignment_ids, _cancel_assignment)
    writes = {
        REGRESSION_KEY: None,
        RESTORE_TIME_KEY: codec.encode(restore_time),
        GENERATION_KEY: codec.encode(time.time_ns()),
    }
    await store.commit({}, writes)


def _cancel_assignment(_: str, old: Assignment | None) -> Assignment | None:
    return replace(old, state="cancelled") if old and old.state in ("queued", "claimed") else None


async def prepare_adoption(store: Store, backup: SiteState, current: PublicState) -> AdoptionRecord:
    """Return the record with which a restored site rejoins, and trains on no label twice."""
    backup_round, version = backup.public.round, backup.public.lineage.version + 1
    if version <= current.lineage.version:
        await _publish_units(store, backup.unpublished_units.tolist(), version)
    if current.last_label_step_index < backup.public.next_index:
        return AdoptionRecord(current)
    cutoff = await store.get(CUTOFF_KEY)
    is_reading_labels = cutoff and codec.decode(cutoff.value, int) == backup.public.next_index
    if backup_round and (backup_round.has_label_step or is_reading_labels):
        is_last = backup_round.context.round_index == current.last_training_round
        if backup_round.has_label_step and is_last:
            # Only the first label step of a round reads new labels.
            return AdoptionRecord(current, keeps_labels=False)
        # The other labels may have missed that round's cutoff, so they report the later version.
        version = min(version, current.lineage.version) + 1
    units = await _list_unpublished_backup_units(store)
    if version > current.lineage.version:
        return AdoptionRecord(current, keeps_labels=False, used_units=np.array(units, np.uint64))
    await _publish_units(store, units, version)
    return AdoptionRecord(current, keeps_labels=False)


async def _publish_units(store: Store, units: list[int], version: int) -> None:
    await mark_labels_published(store, list(map(format_assignment_id, units)), version)


async def _list_unpublished_backup_units(store: Store) -> list[int]:
    restore = await store.get(RESTORE_TIME_KEY)
    assert restore is not None
    return [
        codec.decode(item.value, Assignment).frame.unit
        async for item in iterate_items(store, UNPUBLISHED_PREFIX)
        if item.revision < restore.revision
    ]
