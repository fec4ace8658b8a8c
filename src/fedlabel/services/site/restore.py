"""Makes a site store that was loaded from a backup safe to use. See docs/storage.md."""

import math
import secrets
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.accounts import LabelAccounts
from fedlabel.core.state import PublicState
from fedlabel.services.site.assignments import (
    ASSIGNMENT_PREFIX,
    CLAIM_PREFIX,
    CUTOFF_KEY,
    DISCARDED_PREFIX,
    QUEUE_PREFIX,
    REVIEW_PREFIX,
    UNPUBLISHED_PREFIX,
    Assignment,
    cancel_unanswered_picks,
    create_writes,
    encode_unpublished_copy,
    list_indexed_ids,
    resolve_imports,
    update_assignments,
)
from fedlabel.services.site.pending_classes import read_converted_labels
from fedlabel.services.site.preparation import find_preparation_revision
from fedlabel.services.site.records import RestoreRecord, SavedLabel
from fedlabel.services.site.round_outputs import publish_labels
from fedlabel.services.site.slot_queue import delete_slots
from fedlabel.services.site.state import SiteState
from fedlabel.storage.store.interface import Store, iterate_items

_RESTORE_ID_BYTES = 16
_INDEX_PREFIXES = QUEUE_PREFIX, CLAIM_PREFIX, UNPUBLISHED_PREFIX, DISCARDED_PREFIX, REVIEW_PREFIX


async def rebuild_indexes(store: Store) -> list[str]:
    """Make the indexes match the assignment records. Return the keys that had to be written."""
    stored = {
        item.key: item.value
        for prefix in _INDEX_PREFIXES
        async for item in iterate_items(store, prefix)
    }
    written_keys = []
    async for item in iterate_items(store, ASSIGNMENT_PREFIX):
        for key, value in create_writes(None, codec.decode(item.value, Assignment)).items():
            old_value = stored.pop(key, None)
            if old_value and key.startswith(UNPUBLISHED_PREFIX):  # It may have an older encoding.
                old_value = encode_unpublished_copy(codec.decode(old_value, Assignment))
            if key.startswith(_INDEX_PREFIXES) and old_value != value:
                await store.commit({}, {key: value})
                written_keys.append(key)
    for key in stored:
        await store.commit({}, {key: None})
    return written_keys


async def cancel_open_assignments(store: Store) -> None:
    """An expert may have received or labeled them after the backup."""
    await cancel_unanswered_picks(store)
    await delete_slots(store)


async def create_restore_record(
    store: Store, state: SiteState, pool_sequence: int, later_answers: Sequence[Assignment] = ()
) -> RestoreRecord:
    """Store `later_answers`, and list every answer that a lost step may have trained on.

    The revisions of the labels in `store` must be those of the backup.
    """
    offsets = await _compute_version_offsets(store, state)
    by_id = {item.assignment_id: item for item in later_answers}
    offsets |= dict.fromkeys(item.frame.unit for item in later_answers)
    await update_assignments(store, list(by_id), lambda assignment_id, _: by_id[assignment_id])
    indexed = await _read_unpublished(store)
    labels = [
        SavedLabel(
            item.frame.unit,
            item.label,
            not item.was_published,
            offsets[item.frame.unit],
            len(item.history),
            item.weight,
        )
        for item in indexed
        if item.label is not None and item.first_model_version is None
    ]
    unlabeled_ids = [item.assignment_id for item in indexed if item.label is None]
    for prefix in REVIEW_PREFIX, DISCARDED_PREFIX:
        unlabeled_ids += await list_indexed_ids(store, prefix)
    restore_id = secrets.token_bytes(_RESTORE_ID_BYTES)
    return RestoreRecord(pool_sequence, restore_id, labels, unlabeled_ids)


async def _read_unpublished(
    store: Store, label_revision: float = math.inf, import_revision: float = math.inf
) -> list[Assignment]:
    records = []
    async for item in iterate_items(store, UNPUBLISHED_PREFIX):
        record = codec.decode(item.value, Assignment)
        is_correction = record.history and record.import_id is None
        revision = record.get_answer_revision(item.revision)
        if revision < min(label_revision, import_revision if is_correction else math.inf):
            records.append(record)
    return await resolve_imports(store, records, min(label_revision, import_revision))


async def _compute_version_offsets(store: Store, state: SiteState) -> dict[int, int | None]:
    """Return the `SavedLabel.version_offset` of each unit with an unpublished label."""
    labels = {item.frame.unit: item.label for item in await _read_unpublished(store)}
    if state.restore:
        return dict.fromkeys(labels) | {
            item.unit: item.version_offset for item in state.restore.labels
        }
    public, cutoff = state.public, await store.get(CUTOFF_KEY)
    has_label_step, label_revision = bool(public.round and public.round.has_label_step), math.inf
    if cutoff and (has_label_step or cutoff.value == codec.encode(public.next_index)):
        label_revision = cutoff.revision
    import_revision = state.import_revision
    if public.round is None:
        import_revision = await find_preparation_revision(store, public.next_index)
    early = await _read_unpublished(store, label_revision, import_revision or math.inf)
    early_labels = {item.frame.unit: item.label for item in early}
    return {unit: 1 if early_labels.get(unit) == label else 2 for unit, label in labels.items()}


async def publish_saved_labels(
    store: Store, backup: SiteState, current: PublicState, min_version: int
) -> LabelAccounts:
    """Record the lost versions that include the backup's labels, and return their accounts."""
    assert backup.restore is not None
    public, next_version = backup.public, current.lineage.version + 1
    # No sum includes a label until a round has its class.
    old_classes = (public.federation or current.get_federation()).classes
    saved = await read_converted_labels(store, public, backup.restore.labels)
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
    labels = backup.ledger.create_labels(
        current,
        units=np.array([item.unit for item in saved], np.uint64),
        labels=np.array([item.label for item in saved], np.int64),
        is_unused=np.array([item.is_unused for item in saved], np.bool_),
        max_weights=np.array([item.weight for item in saved], np.int64),
    )
    counts = np.array([item.correction_count for item in saved], np.int64)
    labels = replace(labels, versions=versions, correction_counts=counts)
    for version in np.unique(versions[versions < next_version]).tolist():
        await publish_labels(store, labels, version)
    return labels
