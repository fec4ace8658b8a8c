"""Makes a site store that was loaded from a backup safe to use."""

import time

from msgspec.structs import replace

from fedlabel import codec
from fedlabel.protocol.state import PublicState
from fedlabel.site.assignments import (
    CLAIM_PREFIX,
    GENERATION_KEY,
    QUEUE_PREFIX,
    REGRESSION_KEY,
    RESTORE_TIME_KEY,
    UNPUBLISHED_PREFIX,
    Assignment,
    format_assignment_id,
    update_assignments,
)
from fedlabel.site.records import RestoreRecord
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


async def mark_used_labels(store: Store, backup: SiteState, current: PublicState) -> None:
    """Keep the labels that a lost label step may have used from being trained on again."""
    backup_round, version = backup.public.round, backup.public.lineage.version + 1
    has_lost_step = current.last_label_step_index >= backup.public.next_index
    if has_lost_step or current.lineage.version >= version:
        used_ids = list(map(format_assignment_id, backup.unpublished_units.tolist()))
        await mark_labels_published(store, used_ids, version)
    if not has_lost_step:
        return
    if backup_round and backup_round.context.is_training_round:
        is_last = backup_round.context.round_index == current.last_training_round
        if backup_round.has_label_step and is_last:
            return  # Only the first label step of a round reads new labels.
        # The other labels may have missed that round's cutoff, so they report the later version.
        version = min(version, current.lineage.version) + 1
    restore = await store.get(RESTORE_TIME_KEY)
    assert restore is not None
    saved_ids = [
        item.key.removeprefix(UNPUBLISHED_PREFIX)
        async for item in iterate_items(store, UNPUBLISHED_PREFIX)
        if item.revision < restore.revision
    ]
    await mark_labels_published(store, saved_ids, version)
