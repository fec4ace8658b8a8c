"""Makes a site store that was loaded from a backup safe to use. See docs/storage.md."""

import secrets
from collections.abc import Collection

import numpy as np
from msgspec.structs import replace

from fedlabel.core.accounts import LabelAccounts
from fedlabel.core.ledger import Ledger
from fedlabel.core.state import PublicState
from fedlabel.services.site.label_cutoffs import list_round_labels
from fedlabel.services.site.labels.assignments import list_ids, read_units
from fedlabel.services.site.labels.index import EventIndex
from fedlabel.services.site.labels.log import read_index
from fedlabel.services.site.labels.training import publish_labels, select_new_labels
from fedlabel.services.site.queue.labeling import CLAIM_PREFIX
from fedlabel.services.site.queue.picks import cancel_unanswered_picks
from fedlabel.services.site.rounds.records import RestoreRecord, SavedLabel
from fedlabel.services.site.rounds.state import SiteState
from fedlabel.services.site.slot_queue import delete_slots
from fedlabel.storage.store.interface import Store

_RESTORE_ID_BYTES = 16


async def cancel_open_assignments(store: Store) -> None:
    """An expert may have received or labeled them after the backup."""
    await cancel_unanswered_picks(store)
    await store.delete_range(CLAIM_PREFIX, CLAIM_PREFIX + "\U0010ffff")
    await delete_slots(store)


async def create_restore_record(
    store: Store, state: SiteState, pool_sequence: int, merged_units: Collection[int] = ()
) -> RestoreRecord:
    """List every answer that a lost step may have trained on.

    The events in `store` must have the backup's revisions, except those of `merged_units`.
    """
    index = await read_index(store)
    early_ids = set((await list_round_labels(store, state)).event_ids.tolist())
    saved = await read_units(store, select_new_labels(index).units, index)
    offsets: dict[int, int | None] = {
        item.frame.unit: 1 if item.event_id in early_ids else 2 for item in saved
    }
    if state.restore:
        offsets = {item.unit: item.version_offset for item in state.restore.labels}
    labels = [
        SavedLabel(
            item.frame.unit,
            item.label or 0,
            not item.was_published,
            None if item.frame.unit in merged_units else offsets.get(item.frame.unit),
            item.event_id,
            item.weight,
        )
        for item in saved
    ]
    unlabeled_ids = await list_ids(store, "other_defect", "unlabelable", "cancelled", "erased")
    restore_id = secrets.token_bytes(_RESTORE_ID_BYTES)
    return RestoreRecord(pool_sequence, restore_id, labels, unlabeled_ids)


async def _update_class_indexes(store: Store, labels: list[SavedLabel]) -> list[SavedLabel]:
    """Classes may have been reordered since `labels` were listed."""
    assignments = await read_units(store, np.array([item.unit for item in labels], np.uint64))
    indexes = {
        answer.event_id: answer.label for item in assignments for answer in item.list_answers()
    }
    return [replace(item, label=indexes.get(item.event_id) or item.label) for item in labels]


def _mask_untrained(
    index: EventIndex,
    ledger: Ledger,
    units: np.ndarray,
    event_ids: np.ndarray,
    versions: np.ndarray,
) -> np.ndarray:
    """Return which of `event_ids` the `ledger` shows not to be in their assumed `versions`."""
    accounts, is_picked = ledger.labels, index.table.get_values(index.table.is_picked, units)
    trained_ids = accounts.get_values(accounts.event_ids, units)
    has_former_label = np.isin(trained_ids, index.find_events(units)["event_id"])
    # The account of an expired version is gone, but `imported_units` keeps an import's unit.
    needs_account = ~(is_picked | np.isin(units, ledger.imported_units))
    needs_account |= versions >= ledger.first_retained_version
    lacks_account = needs_account & ~accounts.find_rows(units)[1]
    return np.asarray(lacks_account | (has_former_label & (trained_ids != event_ids)))


async def publish_saved_labels(
    store: Store,
    site_name: str,
    backup: SiteState,
    current: PublicState,
    min_version: int,
    ledger: Ledger | None,
) -> LabelAccounts:
    """Record the lost versions that include the backup's labels, and return their accounts.

    `ledger` lacks no label step, so it shows which labels no version includes.
    """
    assert backup.restore is not None
    public, next_version = backup.public, current.lineage.version + 1
    # No sum includes a label until a round has its class.
    old_classes = (public.federation or current.get_federation()).classes
    saved = await _update_class_indexes(store, backup.restore.labels)
    saved = [item for item in saved if item.label < len(current.get_federation().classes)]
    offsets = [item.version_offset if item.label < len(old_classes) else None for item in saved]
    # A label after a round's cutoff misses a version only if that round has published one.
    cutoff_round_index = public.round_index + (public.round is None)
    is_version_missed = public.round is None or cutoff_round_index in current.lineage.rounds
    if public.round and next_version == public.lineage.version + 2:
        is_version_missed = current.published_lineage.rounds[-1] == cutoff_round_index
    offset_versions = {
        None: next_version,
        1: min(next_version, public.lineage.version + 1),
        2: min(next_version, public.lineage.version + 1 + is_version_missed),
    }
    versions = np.array([offset_versions[offset] for offset in offsets], np.int64)
    versions = np.maximum(versions, min(next_version, min_version))
    for version in np.unique(versions).tolist():
        versions[versions == version] = current.find_site_version(site_name, version)
    units = np.array([item.unit for item in saved], np.uint64)
    event_ids = np.array([item.event_id for item in saved], np.int64)
    if ledger:
        is_untrained = _mask_untrained(await read_index(store), ledger, units, event_ids, versions)
        versions[is_untrained] = next_version
    labels = backup.ledger.create_labels(
        current,
        units=units,
        labels=np.array([item.label for item in saved], np.int64),
        is_unused=np.array([item.is_unused for item in saved], np.bool_),
        max_weights=np.array([item.weight for item in saved], np.int64),
    )
    labels = replace(labels, versions=versions, event_ids=event_ids)
    for version in np.unique(versions[versions < next_version]).tolist():
        await publish_labels(store, labels, version)
    return labels
