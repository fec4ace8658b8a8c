"""Builds a new pool from a backup and from the files that survive on the workers."""

import asyncio
import functools
from collections import defaultdict
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace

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


async def locate_worker_files(links: WorkerLinks) -> dict[str, list[str]]:
    """Return the workers that hold each file, of any pool. Every worker must answer."""
    holders = defaultdict(list)
    for worker in links.list_worker_names():
        for name in await links.list_segments(worker):
            holders[name].append(worker)
    return holders


class PoolRebuilder:
    """The new pool has a new id. Old files stay until a site server has read its manifest."""

    def __init__(self, store: Store, links: WorkerLinks, hints: SegmentStorage) -> None:
        self.manifests = ManifestStore(store, links.get_worker_hosts)
        self._links = links
        self._reader = ShardReader(links, self.manifests)
        self._writer = SegmentWriter(links, hints)
        self._ingestor = Ingestor("restore", self.manifests, self._reader, self._writer)

    async def upload_backup(self, backup: Manifest, storage: SegmentStorage) -> None:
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
                data = storage.open(backup.get_file_name(entry)).buffer
                await asyncio.gather(
                    *(self._links.put_segment(worker, name, data) for worker in shard.replicas)
                )

    async def recover_files(self, backup: Manifest, holders: Mapping[str, Sequence[str]]) -> int:
        """Add the content of files that `backup` lacks. Return the number of added frames."""
        names = sorted(holders.keys() - backup.locate_files().keys())
        copier = RunCopier()
        for name in names:
            segment = Segment(await self._links.get_segment(holders[name], name))
            is_same_pool = parse_file_name(name).pool_id == backup.pool_id
            omitted, later = split_missing_rows(segment.get_rows(), backup, is_same_pool)
            if len(omitted.units):
                hashes = Probe(NO_HASHES, np.unique(omitted.units))
                build_segment = functools.partial(copier.build_segment, omitted)
                await self._ingestor.add_segments(hashes, build_segment)
                copier.mark_copied(omitted)
            await self._ingestor.ingest([later])
            await self._compact_shards()
        # A frame and its fingerprints can be in different files, so all frames must come first.
        for name in names:
            segment = Segment(await self._links.get_segment(holders[name], name))
            units = np.union1d(segment.run_units, segment.expired.units)
            hashes = Probe(segment.fingerprints, units)
            await self.add_oldest_hashes(hashes, segment.features.shape[1])
        return max(0, (await self.manifests.read()).count_frames() - backup.count_frames())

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
