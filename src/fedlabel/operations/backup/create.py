"""Writes or incrementally updates the backup of a running site."""

import asyncio
import contextlib
from collections.abc import Sequence
from pathlib import Path

from fedlabel.errors import InvalidInputError, NotFoundError, UnavailableError
from fedlabel.operations.backup.archive import (
    SNAPSHOT_FILE_NAME,
    BackupStorage,
    Snapshot,
    count_hashes,
    delete_temporary_snapshots,
    lock_directory,
    read_snapshot,
    write_snapshot,
)
from fedlabel.operations.backup.succession import check_pool_succession, check_store_succession
from fedlabel.services.site.rollback import detect_rollback
from fedlabel.services.worker.client.links import WorkerLinks
from fedlabel.services.worker.client.pool_client import open_worker_links
from fedlabel.services.worker.manifest import KEY_PREFIX, Manifest, ManifestStore
from fedlabel.services.worker.storage import SegmentStorage
from fedlabel.storage.node.clock import create_clock
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.node.federation_file import watch_federation
from fedlabel.storage.store.etcd import open_store


async def create_backup(
    config: NodeConfig, directory: Path, *, skips_lost_shards: bool = False
) -> Snapshot:
    """Back up the site of the server `config`. An interruption keeps the previous backup valid.

    `skips_lost_shards` gives a restorable backup of a site that has lost both replicas of a shard.
    It is off because it also drops the frames of workers that are merely down. See
    journal/backup-and-restore.md.
    """
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    with lock_directory(directory):
        delete_temporary_snapshots(directory, config.site)
        storage, previous = BackupStorage(directory), None
        if (directory / SNAPSHOT_FILE_NAME).exists():
            previous = read_snapshot(directory, config.site)
        snapshot = await _copy_site(config, storage, previous, skips_lost_shards)
        if previous:
            check_pool_succession(previous, snapshot, storage)
        write_snapshot(directory, snapshot)
        for name in set(storage.list_names()).difference(snapshot.list_file_names()):
            storage.delete(name)
    return snapshot


async def _copy_site(
    config: NodeConfig, storage: SegmentStorage, previous: Snapshot | None, skips_lost_shards: bool
) -> Snapshot:
    """Add the site's segments to `storage`, and return the snapshot that lists them."""
    async with open_store(config) as store, open_worker_links(config) as links:
        manifests = ManifestStore(store, links.get_worker_hosts)
        created_at = create_clock(config.clock_file)()
        items = [
            item for item in await store.read_snapshot() if not item.key.startswith(KEY_PREFIX)
        ]
        is_rolled_back = await detect_rollback(config, store)
        if previous:
            await check_store_succession(previous, items, await manifests.read(), is_rolled_back)
        manifest, lost_indexes = await _copy_pool(manifests, links, storage)
        if lost_indexes and not skips_lost_shards:
            raise UnavailableError(
                f"{len(lost_indexes)} shards have no reachable, complete replica; start the site's "
                "workers, or pass --skip-lost-shards if their disks are lost or the store was "
                "rolled back"
            )
        hash_counts = tuple((index, count_hashes(manifest.shards[index])) for index in lost_indexes)
        copied_names = {
            name
            for index in lost_indexes
            for name in manifest.list_file_names(manifest.shards[index].segments)
            if await _copy_file(links, storage, name, [])
        }
        for index in lost_indexes:
            manifest = manifest.replace_segments(index, manifest.shards[index].segments, [])
        if lost_indexes or is_rolled_back:
            copied_names.update(await _copy_unlisted_files(manifest, links, storage))
    unlisted_names = tuple(sorted(copied_names.difference(manifest.locate_files())))
    keys: tuple[str, ...] = ()
    with contextlib.suppress(InvalidInputError, OSError):  # Servers keep their last valid file.
        keys = tuple(member.masking_key for member in watch_federation(config)().members)
    return Snapshot(config.site, created_at, items, manifest, hash_counts, unlisted_names, keys)


async def _copy_pool(
    manifests: ManifestStore, links: WorkerLinks, storage: SegmentStorage
) -> tuple[Manifest, list[int]]:
    """Copy the files of one manifest. Return it, and the indexes of its incomplete shards."""
    manifest = await manifests.read()
    while True:
        failed_indexes = set()
        for index, shard in enumerate(manifest.shards):
            for name in manifest.list_file_names(shard.segments):
                if not await _copy_file(links, storage, name, shard.replicas):
                    failed_indexes.add(index)
        # A merge or a move may have deleted the files meanwhile.
        copied, manifest = manifest, await manifests.read()
        if all(copied.shards[index] == manifest.shards[index] for index in failed_indexes):
            return copied, sorted(failed_indexes)


async def _copy_unlisted_files(
    manifest: Manifest, links: WorkerLinks, storage: SegmentStorage
) -> tuple[str, ...]:
    """A backup must hold every upload before its date, also those that the store has lost."""
    listed_names, copied_names = manifest.locate_files(), set()
    for worker in links.list_worker_names():
        with contextlib.suppress(UnavailableError):
            for name in await links.list_segments(worker):
                if name not in listed_names and await _copy_file(links, storage, name, [worker]):
                    copied_names.add(name)
    return tuple(sorted(copied_names))


async def _copy_file(
    links: WorkerLinks, storage: SegmentStorage, name: str, replicas: Sequence[str]
) -> bool:
    with contextlib.suppress(NotFoundError):
        await asyncio.to_thread(storage.open, name)
        return True
    try:
        data = await links.get_segment(replicas, name)
    except UnavailableError:
        return False
    await asyncio.to_thread(storage.write, name, [data])
    return True
