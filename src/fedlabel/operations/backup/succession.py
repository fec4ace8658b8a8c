"""Checks that a new backup holds everything that the previous one in its directory does."""

import contextlib
from collections.abc import Sequence

import numpy as np

from fedlabel.errors import ConflictError, NotFoundError
from fedlabel.operations.backup.archive import Archive, Snapshot
from fedlabel.operations.migration.stores import migrate_site_store
from fedlabel.services.site.labels.copies import load_copy
from fedlabel.services.site.labels.events import Rank
from fedlabel.services.site.labels.index import find_last_rows
from fedlabel.services.site.labels.log import read_index
from fedlabel.services.worker.event_copy import Records
from fedlabel.services.worker.manifest import Manifest
from fedlabel.storage.pool.hash_segment import NO_HASHES
from fedlabel.storage.store.archive import ARCHIVED_PREFIX
from fedlabel.storage.store.interface import Item
from fedlabel.storage.store.memory import MemoryStore


async def check_store_succession(
    previous: Snapshot,
    copied_records: Records,
    items: Sequence[Item],
    manifest: Manifest,
    is_rolled_back: bool,
) -> None:
    """Raise `ConflictError` unless `items` and `manifest` include every write of `previous`.

    `copied_records` have followed `previous`. The content is compared
    because `is_rolled_back` is false if no watermark has survived.
    """
    old = previous.manifest
    if (
        is_rolled_back
        or old.pool_id != manifest.pool_id
        or old.epoch > manifest.epoch
        or old.sequence > manifest.sequence
        or _has_lower_revision(previous.items, items)
        or await _has_lost_answer(previous.items, copied_records, items)
    ):
        raise ConflictError(
            "the site's store was erased, rolled back or restored since the backup in this "
            "location; keep that backup and choose a new location"
        )


def _has_lower_revision(old_items: Sequence[Item], new_items: Sequence[Item]) -> bool:
    """Pages are left out, because archiving resets their revisions."""
    old_revisions = {item.key: item.revision for item in old_items}
    return any(
        item.revision < old_revisions.get(item.key, 0)
        for item in new_items
        if not item.key.startswith(ARCHIVED_PREFIX)
    )


async def _list_answers(items: Sequence[Item]) -> np.ndarray:
    await migrate_site_store(store := MemoryStore(items))
    index = await read_index(store)
    rows = index.find_events(index.table.units)
    return np.asarray(rows[rows["rank"] >= Rank.EXPERT_ANSWER])


async def _has_lost_answer(
    old_items: Sequence[Item], copied_records: Records, new_items: Sequence[Item]
) -> bool:
    """A backup of an earlier release may hold an event that was replaced before the migration."""
    old, new = await _list_answers(old_items), await _list_answers(new_items)
    copied = (await load_copy(copied_records)).rows
    old = np.concatenate([old, copied[copied["rank"] >= Rank.EXPERT_ANSWER]])
    rows = np.concatenate([old[~np.isin(old["event_id"], new["event_id"])], new])
    rows = rows[np.lexsort([rows[name] for name in ("time", "rank", "unit")])]
    return not np.isin(rows["event_id"][find_last_rows(rows["unit"])], new["event_id"]).all()


def check_pool_succession(previous: Snapshot, snapshot: Snapshot, archive: Archive) -> None:
    """Raise `ConflictError` if an intact file of `previous` has uploads that `snapshot` lacks."""
    if not _includes_uploads(previous, snapshot, archive):
        raise ConflictError(
            "the backup in this location holds frames that the site may have lost; "
            "keep that backup, and restore it or choose a new location"
        )


def _includes_uploads(previous: Snapshot, snapshot: Snapshot, archive: Archive) -> bool:
    """A merge, an expiry and an erasure all keep the fingerprints of a shard."""
    old, new = previous.manifest, snapshot.manifest
    old_names, dropped = set(previous.list_file_names()), {}
    for name in old_names.difference(snapshot.list_file_names()):
        with contextlib.suppress(NotFoundError):
            dropped[name] = archive.read_segment(name).fingerprints.copy()
    if dropped and snapshot.omitted_hash_counts:
        return False
    for index, shard in enumerate(old.shards):
        names = dropped.keys() & old.list_file_names(shard.segments)
        missing = np.concatenate([NO_HASHES, *map(dropped.__getitem__, names)])
        for name in new.list_file_names(new.get_shard(index, old.shard_count).segments):
            if len(missing) and name not in old_names:
                missing = missing[~np.isin(missing, archive.read_segment(name).fingerprints)]
        if len(missing):
            return False
    return dropped.keys().isdisjoint(previous.unlisted_names)
