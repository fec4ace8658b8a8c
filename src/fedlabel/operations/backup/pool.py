"""Builds a new pool from a backup and from the files that survive on the workers."""

import asyncio
import contextlib
import functools
from collections.abc import Iterable

import numpy as np
from msgspec.structs import replace

from fedlabel.errors import NotFoundError
from fedlabel.operations.backup.survivors import RunCopier, build_oldest_segment, split_missing_rows
from fedlabel.services.worker.client.compaction import Compactor
from fedlabel.services.worker.client.ingestion import Ingestor
from fedlabel.services.worker.client.links import WorkerLinks
from fedlabel.services.worker.client.reads import ShardReader
from fedlabel.services.worker.client.writes import SegmentWriter
from fedlabel.services.worker.manifest import Manifest, ManifestStore, place_shards
from fedlabel.services.worker.storage import SegmentStorage, parse_file_name
from fedlabel.storage.pool.hash_segment import NO_HASHES
from fedlabel.storage.pool.lookup import Probe
from fedlabel.storage.pool.segment import Segment
from fedlabel.storage.store.interface import Store


class SegmentSources:
    """The files of a backup and of all workers, of any pool."""

    def __init__(self, links: WorkerLinks, backup: SegmentStorage) -> None:
        self.holders: dict[str, list[str]] = {}
        """The workers that hold each file. The list is empty if only the backup does."""
        self.names_by_digest: dict[bytes, str] = {}
        self._links = links
        self._backup = backup

    async def locate_files(self, backup_names: Iterable[str], preferred_pool_id: str) -> None:
        """Every worker must answer."""
        self.holders = {name: [] for name in backup_names}
        for worker in self._links.list_worker_names():
            for name in await self._links.list_segments(worker):
                self.holders.setdefault(name, []).append(worker)
        for name in sorted(self.holders, key=lambda name: name.startswith(preferred_pool_id)):
            self.names_by_digest[bytes.fromhex(parse_file_name(name).digest)] = name

    async def read_segment(self, name: str) -> Segment:
        with contextlib.suppress(NotFoundError):
            return self._backup.open(name)
        return Segment(await self._links.get_segment(self.holders[name], name))


class PoolRebuilder:
    """The new pool has a new id. Old files stay until a site server has read its manifest."""

    def __init__(self, store: Store, links: WorkerLinks, hints: SegmentStorage) -> None:
        self.manifests = ManifestStore(store, links.get_worker_hosts)
        self._links = links
        self._reader = ShardReader(links, self.manifests)
        self._writer = SegmentWriter(links, hints)
        self._ingestor = Ingestor("restore", self.manifests, self._reader, self._writer)

    async def upload_backup(self, backup: Manifest, sources: SegmentSources) -> None:
        """Place the shards of `backup` on the current workers, and send them its files."""
        placed = place_shards(self._links.get_worker_hosts(), backup.shard_count)
        shards = tuple(
            replace(shard, replicas=empty.replicas)
            for shard, empty in zip(backup.shards, placed, strict=True)
        )
        manifest = await self.manifests.update(
            lambda created: replace(backup, pool_id=created.pool_id, shards=shards)
        )
        for shard in shards:
            for entry in shard.segments:
                name = manifest.get_file_name(entry)
                data = (await sources.read_segment(sources.names_by_digest[entry.digest])).buffer
                await asyncio.gather(
                    *(self._links.put_segment(worker, name, data) for worker in shard.replicas)
                )

    async def recover_files(self, backup: Manifest, sources: SegmentSources) -> None:
        """Add the content of files that `backup` lacks. Pools that it replaced give only hashes."""
        listed = {entry.digest for shard in backup.shards for entry in shard.segments}
        names = sorted(
            name for digest, name in sources.names_by_digest.items() if digest not in listed
        )
        copier = RunCopier()
        for name in names:
            if (pool_id := parse_file_name(name).pool_id) in backup.obsolete_pool_ids:
                continue
            rows = (await sources.read_segment(name)).get_rows()
            omitted, later = split_missing_rows(rows, backup, pool_id == backup.pool_id)
            if len(omitted.units):
                hashes = Probe(NO_HASHES, np.unique(omitted.units))
                build_segment = functools.partial(copier.build_segment, omitted)
                await self._ingestor.add_segments(hashes, build_segment)
                copier.mark_copied(omitted)
            await self._ingestor.ingest([later])
            await self._compact_shards()
        # A frame and its fingerprints can be in different files, so all frames must come first.
        for name in names:
            segment = await sources.read_segment(name)
            units = np.union1d(segment.run_units, segment.expired.units)
            hashes = Probe(segment.fingerprints, units)
            await self.add_oldest_hashes(hashes, segment.features.shape[1])

    async def add_oldest_hashes(self, hashes: Probe, feature_count: int) -> None:
        """Store the unknown ones of `hashes`, as if they belonged to the site's first upload."""
        build_segment = functools.partial(build_oldest_segment, feature_count)
        await self._ingestor.add_segments(hashes, build_segment)
        await self._compact_shards()

    async def _compact_shards(self) -> None:
        manifest = await self.manifests.read()
        compactor = Compactor(self.manifests, self._writer)
        await asyncio.gather(
            *(compactor.compact_shard(manifest, index) for index in range(manifest.shard_count))
        )
