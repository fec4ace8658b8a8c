"""Makes a site store that was loaded from a backup safe to use."""

import time

import numpy as np
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.services.protocol.state import PublicState
from fedlabel.services.site.assignments import (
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
from fedlabel.services.site.records import AdoptionRecord, RestoreRecord
from fedlabel.services.site.round_outputs import mark_labels_published
from fedlabel.services.site.state import SiteState, open_site_log
from fedlabel.storage.store.interface import Item, Store, iterate_items

_FirstVersions = dict[int, int | None]
"""The first model version of each unit's label, or `None` if it cannot be determined."""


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
    """Return the record with which a restored site rejoins, and trains on no label twice.

    A label that a lost step may have used reports its exact first version, or else is retired.
    """
    public = backup.public
    versions: _FirstVersions = dict.fromkeys(
        backup.unpublished_units.tolist(), public.lineage.version + 1
    )
    keeps_labels = current.last_label_step_index < public.next_index
    if not keeps_labels:
        versions = await _infer_first_versions(store, public, current) | versions
        if public.has_abandoned_labels or current.last_abandonment_index >= public.next_index:
            versions = dict.fromkeys(versions)
    used_units: list[int] = []
    for version in dict.fromkeys(versions.values()):
        units = [unit for unit in versions if versions[unit] == version]
        assignment_ids = list(map(format_assignment_id, units))
        if version is None:
            await update_assignments(store, assignment_ids, _retire_label)
        elif version <= current.lineage.version:
            await mark_labels_published(store, assignment_ids, version)
        else:
            used_units += units
    return AdoptionRecord(current, keeps_labels, np.array(used_units, np.uint64))


def _retire_label(_: str, old: Assignment | None) -> Assignment | None:
    return replace(old, is_retired=True) if old and old.first_model_version is None else None


async def _infer_first_versions(
    store: Store, backup: PublicState, current: PublicState
) -> _FirstVersions:
    """Return the backup's labels that a lost step may have read, if every sum was opened."""
    restore, cutoff = await store.get_many([RESTORE_TIME_KEY, CUTOFF_KEY])
    assert restore is not None
    units, version = await _list_unpublished_units(store, restore), backup.lineage.version + 1
    if backup.round and backup.round.has_label_step:
        # Only the first label step of a round reads new labels.
        round_index = backup.round.context.round_index
        if round_index == current.last_training_round:
            return {}
        return dict.fromkeys(units, version + (round_index in current.lineage.rounds))
    if cutoff and codec.decode(cutoff.value, int) == backup.next_index:
        # A later label was read only if a retry of the step advanced the cutoff.
        earlier_units = set(await _list_unpublished_units(store, cutoff))
        return {unit: version if unit in earlier_units else None for unit in units}
    return dict.fromkeys(units, version)


async def _list_unpublished_units(store: Store, saved_before: Item) -> list[int]:
    return [
        codec.decode(item.value, Assignment).frame.unit
        async for item in iterate_items(store, UNPUBLISHED_PREFIX)
        if item.revision < saved_before.revision
    ]
