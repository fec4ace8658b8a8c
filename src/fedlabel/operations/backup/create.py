"""Writes or incrementally updates the backup of a running site."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

from fedlabel.errors import InvalidInputError, NotFoundError, UnavailableError
from fedlabel.operations.backup.archive import (
    SNAPSHOT_NAME,
    TRANSFER_COUNT,
    Archive,
    EventPack,
    Snapshot,
    count_hashes,
    format_segment_name,
    open_location,
)
from fedlabel.operations.backup.encryption import prepare_cipher
from fedlabel.operations.backup.lease import BackupLease, hold_lease
from fedlabel.operations.backup.succession import check_pool_succession, check_store_succession
from fedlabel.operations.migration.backups import encrypt_plain_backup, find_plain_backup
from fedlabel.services.site.backup_status import BACKUP_PREFIX
from fedlabel.services.site.event_replication import read_worker_copies
from fedlabel.services.site.rollback import detect_rollback
from fedlabel.services.web.concurrency import map_concurrently
from fedlabel.services.worker.client.links import WorkerLinks
from fedlabel.services.worker.client.pool_client import open_worker_links
from fedlabel.services.worker.event_copy import Records, merge_copies
from fedlabel.services.worker.manifest import KEY_PREFIX, Manifest, ManifestStore
from fedlabel.storage.node.clock import create_clock
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.node.federation_file import watch_federation
from fedlabel.storage.objects import DirectoryStore
from fedlabel.storage.store.etcd import EtcdStore, open_store
from fedlabel.storage.store.interface import Item


async def read_site_items(store: EtcdStore) -> list[Item]:
    items = await store.read_snapshot()
    return [item for item in items if not item.key.startswith((KEY_PREFIX, BACKUP_PREFIX))]


class BackupWriter:
    """`snapshot` is the last complete one. An interruption keeps it valid."""

    def __init__(
        self,
        config: NodeConfig,
        store: EtcdStore,
        links: WorkerLinks,
        archive: Archive,
        lease: BackupLease,
    ) -> None:
        self.config, self.store, self.archive, self.lease = config, store, archive, lease
        self.clock = create_clock(config.clock_file)
        self.snapshot: Snapshot | None = None
        self.is_successor = asyncio.Event()
        """Set once the store is known to continue `snapshot`."""
        self._links = links
        self._manifests = ManifestStore(store, links.get_worker_hosts)

    async def write_snapshot(
        self, listed_names: Sequence[str], skips_lost_shards: bool = False
    ) -> Snapshot:
        """Replace the snapshot, and delete those of `listed_names` that it does not need."""
        archive, previous, created_at = self.archive, self.snapshot, self.clock()
        pack_names = set(archive.list_pack_names()).intersection(listed_names)
        items = await read_site_items(self.store)
        is_rolled_back = await detect_rollback(self.config, self.store)
        if previous:
            records: Records = {}
            for pack in await asyncio.to_thread(archive.read_packs, pack_names):
                merge_copies(records, pack.records if isinstance(pack, EventPack) else {})
            manifest = await self._manifests.read()
            await check_store_succession(previous, records, items, manifest, is_rolled_back)
            self.is_successor.set()
        snapshot = await self._copy_pool(items, created_at, is_rolled_back, skips_lost_shards)
        if previous:
            await asyncio.to_thread(check_pool_succession, previous, snapshot, archive)
        part_names = await asyncio.to_thread(archive.write_parts, items)
        if is_rolled_back:  # A backup must hold every label before its date.
            records = await read_worker_copies(self._links, skips_unreachable=True)
            await asyncio.to_thread(archive.write_pack, EventPack(created_at, records))
        await self.lease.renew()
        await asyncio.to_thread(archive.write_snapshot, snapshot, part_names)
        self.snapshot = snapshot
        self.is_successor.set()
        saved_at = max(created_at, self.lease.record.saved_at or 0) if previous else created_at
        self.lease.update_record(saved_at=saved_at, snapshot_at=created_at)
        needed_names = {*part_names, *map(format_segment_name, snapshot.list_file_names())}
        await self.lease.renew()
        await asyncio.to_thread(archive.delete_objects, set(listed_names) - needed_names)
        return snapshot

    async def _copy_pool(
        self, items: list[Item], created_at: float, is_rolled_back: bool, skips_lost_shards: bool
    ) -> Snapshot:
        """Add the site's segments to the archive, and return the snapshot that lists them."""
        manifest, lost_indexes, copied_names = await self._copy_listed_files()
        if lost_indexes and not skips_lost_shards:
            raise UnavailableError(
                f"{len(lost_indexes)} shards have no reachable, complete replica; start the site's "
                "workers, or pass --skip-lost-shards if their disks are lost or the store was "
                "rolled back"
            )
        counts = tuple((index, count_hashes(manifest.shards[index])) for index in lost_indexes)
        for index in lost_indexes:
            manifest = manifest.replace_segments(index, manifest.shards[index].segments, [])
        if lost_indexes or is_rolled_back:
            copied_names |= await self._copy_unlisted_files(manifest)
        unlisted_names = tuple(sorted(copied_names.difference(manifest.locate_files())))
        keys: tuple[str, ...] = ()
        with contextlib.suppress(InvalidInputError, OSError):  # Servers keep their last valid file.
            keys = tuple(item.masking_key for item in watch_federation(self.config)().members)
        return Snapshot(self.config.site, created_at, items, manifest, counts, unlisted_names, keys)

    async def _copy_listed_files(self) -> tuple[Manifest, list[int], set[str]]:
        """Return one manifest, the indexes of its incomplete shards, and its copied files."""
        manifest = await self._manifests.read()
        while True:
            files = [
                (manifest.get_file_name(entry), shard.replicas, entry.byte_count, index)
                for index, shard in enumerate(manifest.shards)
                for entry in shard.segments
            ]
            results = await map_concurrently(
                lambda file: self._copy_file(*file[:3]), files, TRANSFER_COUNT
            )
            names = {file[0] for file, is_copied in zip(files, results, strict=True) if is_copied}
            failed_indexes = sorted({file[3] for file in files if file[0] not in names})
            # A merge or a move may have deleted the files meanwhile.
            copied, manifest = manifest, await self._manifests.read()
            if all(copied.shards[index] == manifest.shards[index] for index in failed_indexes):
                return copied, failed_indexes, names

    async def _copy_unlisted_files(self, manifest: Manifest) -> set[str]:
        """A backup must hold every upload before its date, also those that the store has lost."""
        listed_names, copied_names = manifest.locate_files(), set()
        for worker in self._links.list_worker_names():
            names = []
            with contextlib.suppress(UnavailableError):
                names = await self._links.list_segments(worker)
            for name in names:
                if name not in listed_names and await self._copy_file(name, [worker], None):
                    copied_names.add(name)
        return copied_names

    async def _copy_file(self, name: str, replicas: Sequence[str], byte_count: int | None) -> bool:
        """Return False if neither the archive nor one of `replicas` has the file."""
        if await asyncio.to_thread(self.archive.is_reusable, format_segment_name(name), byte_count):
            return True
        try:
            data = await self._links.get_segment(replicas, name)
        except UnavailableError:
            return False
        await asyncio.to_thread(self.archive.write_segment, name, data)
        return True


@contextlib.asynccontextmanager
async def open_backup(config: NodeConfig, location: str | Path) -> AsyncIterator[BackupWriter]:
    """Lock `location`, a directory or an S3 URL, for the site of the server `config`."""
    objects = open_location(location)
    if isinstance(objects, DirectoryStore):
        objects.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        location = objects.directory.resolve()

    def open_archive() -> tuple[Archive, Snapshot | None]:
        has_snapshot = find_plain_backup(location, config.site) is None
        try:
            objects.read_object(SNAPSHOT_NAME)
        except NotFoundError:
            has_snapshot = False
        archive = Archive(location, prepare_cipher(config, objects, has_snapshot))
        has_snapshot |= encrypt_plain_backup(location, config.site, archive)
        return archive, archive.read_snapshot() if has_snapshot else None

    async with (
        open_store(config) as store,
        open_worker_links(config) as links,
        hold_lease(store, str(location).rstrip("/")) as lease,
    ):
        archive, snapshot = await asyncio.to_thread(open_archive)
        writer = BackupWriter(config, store, links, archive, lease)
        writer.snapshot = snapshot
        if snapshot is None:
            lease.update_record(saved_at=None, snapshot_at=None)
        yield writer


async def create_backup(
    config: NodeConfig, location: str | Path, *, skips_lost_shards: bool = False
) -> Snapshot:
    """Back up the site of the server `config` once.

    `skips_lost_shards` gives a restorable backup of a site that has lost both replicas of a shard.
    It is off because it also drops the frames of workers that are merely down. See
    journal/backup-and-restore.md.
    """
    async with open_backup(config, location) as writer:
        names = await asyncio.to_thread(writer.archive.list_objects)
        snapshot = await writer.write_snapshot(names, skips_lost_shards)
        writer.lease.update_record(is_continuous=False)
        return snapshot
