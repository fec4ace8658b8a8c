"""Checks that a new backup holds everything that the previous one in its directory does."""

import contextlib
from collections.abc import Sequence

import numpy as np

from fedlabel.errors import ConflictError, NotFoundError
from fedlabel.operations.backup.archive import Snapshot
from fedlabel.operations.backup.merge import WriteHistory, rank_progress
from fedlabel.operations.migration.stores import migrate_site_store
from fedlabel.services.site.assignments import ASSIGNMENT_PREFIX, iterate_assignments
from fedlabel.services.worker.manifest import Manifest
from fedlabel.services.worker.storage import SegmentStorage
from fedlabel.storage.pool.hash_segment import NO_HASHES
from fedlabel.storage.store.interface import Item
from fedlabel.storage.store.memory import MemoryStore


async def check_store_succession(
    previous: Snapshot, items: Sequence[Item], manifest: Manifest, is_rolled_back: bool
) -> None:
    """Raise `ConflictError` unless `items` and `manifest` include every write of `previous`.

    The content is compared because `is_rolled_back` is false if no watermark has survived.
    """
    old = previous.manifest
    if (
        is_rolled_back
        or old.pool_id != manifest.pool_id
        or old.epoch > manifest.epoch
        or old.sequence > manifest.sequence
        or _has_lower_revision(previous.items, items)
        or await _has_lost_answer(previous.items, items)
    ):
        raise ConflictError(
            "the site's store was erased, rolled back or restored since the backup in this "
            "directory; keep that backup and choose a new directory"
        )


def _has_lower_revision(old_items: Sequence[Item], new_items: Sequence[Item]) -> bool:
    """Assignments are left out, because archiving resets their revisions."""
    old_revisions = WriteHistory(old_items).revisions
    return any(
        item.revision < old_revisions.get(item.key, 0)
        for item in new_items
        if not item.key.startswith(ASSIGNMENT_PREFIX)
    )


async def _rank_answers(items: Sequence[Item]) -> dict[str, tuple[int, ...]]:
    await migrate_site_store(store := MemoryStore(items))
    return {
        item.assignment_id: (*rank_progress(item), len(item.history))
        async for item in iterate_assignments(store, "")
        if any(rank_progress(item))
    }


async def _has_lost_answer(old_items: Sequence[Item], new_items: Sequence[Item]) -> bool:
    old_ranks, new_ranks = await _rank_answers(old_items), await _rank_answers(new_items)
    return any(rank > new_ranks.get(key, ()) for key, rank in old_ranks.items())


def check_pool_succession(previous: Snapshot, snapshot: Snapshot, storage: SegmentStorage) -> None:
    """Raise `ConflictError` if an intact file of `previous` has uploads that `snapshot` lacks."""
    if not _includes_uploads(previous, snapshot, storage):
        raise ConflictError(
            "the backup in this directory holds frames that the site may have lost; "
            "keep that backup, and restore it or choose a new directory"
        )


def _includes_uploads(previous: Snapshot, snapshot: Snapshot, storage: SegmentStorage) -> bool:
    """A merge, an expiry and an erasure all keep the fingerprints of a shard."""
    old, new = previous.manifest, snapshot.manifest
    old_names, dropped_names = set(previous.list_file_names()), set()
    for name in old_names.difference(snapshot.list_file_names()):
        with contextlib.suppress(NotFoundError):
            storage.open(name)
            dropped_names.add(name)
    if dropped_names and snapshot.omitted_hash_counts:
        return False
    for index, shard in enumerate(old.shards):
        names = dropped_names.intersection(old.list_file_names(shard.segments))
        parts = [storage.open(name).fingerprints.copy() for name in names]
        missing = np.concatenate([NO_HASHES, *parts])
        for name in new.list_file_names(new.get_shard(index, old.shard_count).segments):
            if len(missing) and name not in old_names:
                missing = missing[~np.isin(missing, storage.open(name).fingerprints)]
        if len(missing):
            return False
    return dropped_names.isdisjoint(previous.unlisted_names)
