"""Builds a new pool from a backup and from the files that survive on the workers."""

import asyncio
import secrets
from collections import defaultdict
from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from fedlabel.operations.backup.survivors import (
    build_hash_segment,
    create_probes,
    extract_later_frames,
)
from fedlabel.services.worker.client.compaction import Compactor
from fedlabel.services.worker.client.ingestion import Ingestor
from fedlabel.services.worker.client.links import WorkerLinks
from fedlabel.services.worker.client.reads import ShardRead, ShardReader
from fedlabel.services.worker.client.writes import SegmentWriter
from fedlabel.services.worker.manifest import Manifest, ManifestStore, place_shards
from fedlabel.services.worker.messages import ProbeQuery
from fedlabel.services.worker.storage import SegmentStorage, parse_file_name
from fedlabel.storage.pool.lookup import ProbeResult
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
        frame_count = 0
        for name in names:
            segment = Segment(await self._links.get_segment(holders[name], name))
            sequence = backup.sequence if parse_file_name(name).pool_id == backup.pool_id else 0
            result = await self._ingestor.ingest([extract_later_frames(segment, sequence)])
            frame_count += result.accepted_count
            await self._compact_shards()
        # A frame and its fingerprints can be in different files, so all frames must come first.
        for name in names:
            await self._add_hashes(Segment(await self._links.get_segment(holders[name], name)))
        return frame_count

    async def _compact_shards(self) -> None:
        manifest = await self.manifests.read()
        compactor = Compactor(self.manifests, self._writer)
        await asyncio.gather(
            *(compactor.compact_shard(manifest, index) for index in range(manifest.shard_count))
        )

    async def _add_hashes(self, source: Segment) -> None:
        manifest = await self.manifests.read()
        probes = create_probes(source, manifest.shard_count)
        queries = {index: ProbeQuery(probe) for index, probe in probes.items()}
        read = ShardRead(manifest.shard_count, queries, ProbeResult)
        await self._reader.read_all_shards(manifest, read)
        entries = {}
        for index, result in read.results.items():
            if segment := build_hash_segment(source, probes[index], result, manifest.sequence + 1):
                entries[index] = [
                    (await self._writer.write_segment(manifest, index, segment)).entry
                ]
        if entries:
            await self.manifests.update(
                lambda _: manifest.add_upload(entries, secrets.randbits(63))
            )
