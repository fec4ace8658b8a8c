"""Builds a new pool from a backup and from the files that survive on the workers."""

import asyncio
import functools
import math
from collections.abc import Collection, Iterable, Sequence

import numpy as np
from msgspec.structs import replace

from fedlabel.errors import FormatError, NotFoundError, UnavailableError
from fedlabel.operations.backup.archive import TRANSFER_COUNT, Archive
from fedlabel.operations.backup.survivors import OLDEST_SEQUENCE, RowCopier, list_row_keys
from fedlabel.services.web.concurrency import map_concurrently
from fedlabel.services.worker.client.compaction import Compactor
from fedlabel.services.worker.client.ingestion import Ingestor
from fedlabel.services.worker.client.links import WorkerLinks
from fedlabel.services.worker.client.reads import ShardReader
from fedlabel.services.worker.client.upload_index import IndexCache
from fedlabel.services.worker.client.writes import SegmentWriter
from fedlabel.services.worker.frame_registry import add_group_links
from fedlabel.services.worker.manifest import (
    EPOCH_WINDOW,
    Manifest,
    ManifestStore,
    SegmentEntry,
    place_shards,
)
from fedlabel.services.worker.storage import SegmentStorage, parse_file_name
from fedlabel.storage.pool.hash_segment import NO_HASHES, build_hash_segment
from fedlabel.storage.pool.hashing import Domain, get_shards, hash_text, hash_units, hash_vectors
from fedlabel.storage.pool.lookup import Probe
from fedlabel.storage.pool.segment import ExpiredUnits, Segment
from fedlabel.storage.store.interface import Store


class SegmentSources:
    """The files of a backup and of all workers, of any pool."""

    def __init__(self, links: WorkerLinks, backup: Archive | None) -> None:
        self.holders: dict[str, list[str]] = {}
        """The workers that hold each file. The list is empty if only the backup does."""
        self.names_by_digest: dict[bytes, str] = {}
        self._links = links
        self._backup = backup
        self._last_epochs: dict[tuple[str, str], int] = {}
        """The epoch of the newest file, by worker and pool id."""

    async def locate_files(self, backup_names: Iterable[str], preferred_pool_id: str) -> None:
        """Every worker must answer."""
        self.holders = {name: [] for name in backup_names}
        for worker in self._links.list_worker_names():
            for name in await self._links.list_segments(worker):
                self.holders.setdefault(name, []).append(worker)
                pool_id, epoch, _ = parse_file_name(name)
                key = worker, pool_id
                self._last_epochs[key] = max(epoch, self._last_epochs.get(key, 0))
        for name in sorted(self.holders, key=lambda name: name.startswith(preferred_pool_id)):
            self.names_by_digest[bytes.fromhex(parse_file_name(name).digest)] = name

    def has_survived_collection(self, name: str) -> bool:
        """Return whether a worker would have deleted `name` an epoch ago if it were uncommitted."""
        pool_id, epoch, _ = parse_file_name(name)
        last_epochs = (self._last_epochs[worker, pool_id] for worker in self.holders[name])
        return max(last_epochs, default=0) > epoch + EPOCH_WINDOW

    async def read_segment(self, name: str) -> Segment:
        """The workers come first, because the backup may be behind a slow link."""
        try:
            data = await self._links.get_segment(self.holders[name], name)
            return await asyncio.to_thread(Segment, data)
        except UnavailableError:
            if not (self._backup and self._backup.has_segment(name, None)):
                raise
        try:
            return await asyncio.to_thread(self._backup.read_segment, name)
        except NotFoundError as error:
            raise FormatError(f"{error}; use another backup") from error


def count_missing_fingerprints(manifest: Manifest, expected_counts: Sequence[int]) -> np.ndarray:
    """Return the deficit in each of equal hash ranges. The shards may have been split since."""
    if not expected_counts:
        return np.zeros(1, np.int64)
    shape = math.gcd(len(expected_counts), manifest.shard_count), -1
    actual = np.reshape(manifest.count_fingerprints(), shape).sum(axis=1)
    return np.asarray(np.maximum(0, np.reshape(expected_counts, shape).sum(axis=1) - actual))


class PoolRebuilder:
    """The new pool has a new id. Old files stay until a site server has read its manifest."""

    def __init__(self, store: Store, links: WorkerLinks, hints: SegmentStorage) -> None:
        self.manifests = ManifestStore(store, links.get_worker_hosts)
        self._store = store
        self._links = links
        self._reader = ShardReader(links, self.manifests)
        self._writer = SegmentWriter(links, hints)
        self._ingestor = Ingestor(
            "restore", self.manifests, self._reader, self._writer, IndexCache(store)
        )

    async def upload_backup(self, backup: Manifest, sources: SegmentSources) -> RowCopier:
        """Place the shards of `backup` on the current workers, and send them its files."""
        placed = place_shards(self._links.get_worker_hosts(), backup.shard_count)
        shards = tuple(
            replace(shard, replicas=empty.replicas)
            for shard, empty in zip(backup.shards, placed, strict=True)
        )
        manifest = await self.manifests.update(
            lambda created: replace(backup, pool_id=created.pool_id, shards=shards)
        )
        files = [(entry, shard.replicas) for shard in shards for entry in shard.segments]
        has_survivors = bool(sources.names_by_digest.keys() - {entry.digest for entry, _ in files})

        async def upload_file(file: tuple[SegmentEntry, Sequence[str]]) -> np.ndarray:
            segment = await sources.read_segment(sources.names_by_digest[file[0].digest])
            name, buffer = manifest.get_file_name(file[0]), segment.buffer
            await asyncio.gather(*(self._links.put_segment(item, name, buffer) for item in file[1]))
            if not has_survivors:
                return NO_HASHES
            return await asyncio.to_thread(lambda: list_row_keys(segment.get_rows()))

        return RowCopier(await map_concurrently(upload_file, files, TRANSFER_COUNT))

    async def recover_files(
        self,
        backup: Manifest,
        sources: SegmentSources,
        copier: RowCopier,
        used_sequence: int,
        committed_digests: Collection[bytes],
        expected_counts: Sequence[int],
    ) -> None:
        """Add the content of the files that `backup` does not list.

        An interrupted upload leaves fingerprints of frames that reached no disk, and the next
        upload reuses its sequence. So a file's fingerprints are kept only if it is known to be
        committed, or if `expected_counts` needs them. The others are computed from the rows.
        """
        unconfirmed_files = []
        listed = {entry.digest for shard in backup.shards for entry in shard.segments}
        files = []
        for name in (
            sources.names_by_digest[key] for key in sources.names_by_digest.keys() - listed
        ):
            segment = await sources.read_segment(name)
            if (
                bytes.fromhex(segment.digest) in committed_digests
                or segment.min_sequence < segment.max_sequence  # Only listed files are merged.
                or len(segment.expired.units)
                or sources.has_survived_collection(name)
            ):
                await self._add_fingerprints(segment)
            elif segment.min_sequence <= max(backup.sequence, used_sequence):
                unconfirmed_files.append((segment.min_sequence, name))
            is_obsolete = parse_file_name(name).pool_id in backup.obsolete_pool_ids
            files.append((is_obsolete, segment.min_sequence, name))
        max_sequence = max(backup.sequence, used_sequence, OLDEST_SEQUENCE)
        # An upload that follows a shared sequence has spent no more than that sequence's units.
        is_shared = OLDEST_SEQUENCE < backup.min_sequence <= backup.shared_sequence
        oldest_sequence = backup.min_sequence if is_shared else OLDEST_SEQUENCE
        for is_obsolete, _, name in sorted(files):
            segment = await sources.read_segment(name)
            rows, expired = copier.select_new_rows(segment.get_rows()), segment.expired
            if is_obsolete:  # Its successor may have given the same sequences to other uploads.
                rows = rows._replace(
                    sequences=np.minimum(rows.sequences, oldest_sequence),
                    unit_sequences=np.minimum(rows.unit_sequences, oldest_sequence),
                )
                expired = ExpiredUnits(
                    expired.units, np.minimum(expired.sequences, OLDEST_SEQUENCE)
                )
            id_hashes = hash_text(rows.frame_ids, Domain.FRAME_ID)
            # A row outside its `group_id` had been imported, and the store may have lost that link.
            groups = hash_units(id_hashes, rows.group_ids)
            is_linked = (groups != rows.units) & (groups != id_hashes)
            await add_group_links(self._store, np.stack([groups, rows.units], axis=1)[is_linked])
            fingerprints = np.union1d(id_hashes, hash_vectors(rows.features))
            probe = Probe(fingerprints, np.union1d(rows.units, expired.units))
            build_segment = functools.partial(copier.build_segment, rows, expired)
            await self._ingestor.add_segments(probe, build_segment)
            copier.mark_copied(rows)
            await self._compact_shards()
            max_sequence = int(
                np.append(rows.sequences, expired.sequences).max(initial=max_sequence)
            )
        for _, name in sorted(unconfirmed_files):
            deficits = count_missing_fingerprints(await self.manifests.read(), expected_counts)
            if deficits.any():
                await self._fill_deficits(await sources.read_segment(name), deficits)
        await self.manifests.update(lambda current: replace(current, sequence=max_sequence))

    async def _fill_deficits(self, segment: Segment, deficits: np.ndarray) -> None:
        """Add the fingerprints of erased, expired or lost rows, unless they exceed `deficits`."""
        hashes = Probe(segment.fingerprints, NO_HASHES)
        result = await self._ingestor.add_segments(hashes, lambda *_: None)
        indexes = get_shards(hashes.fingerprints[~result.is_known], len(deficits)).astype(np.int64)
        if np.all(np.bincount(indexes, minlength=len(deficits)) <= deficits):
            await self._add_fingerprints(segment)

    async def _add_fingerprints(self, segment: Segment) -> None:
        hashes = Probe(segment.fingerprints, NO_HASHES)
        await self.add_oldest_hashes(hashes, segment.features.shape[1])

    async def add_oldest_hashes(self, hashes: Probe, feature_count: int) -> None:
        """Store the unknown ones of `hashes`, as if they belonged to the site's first upload."""
        await self._ingestor.add_segments(
            hashes,
            lambda probe, result, _: build_hash_segment(
                feature_count, probe, result, OLDEST_SEQUENCE
            ),
        )
        await self._compact_shards()

    async def _compact_shards(self) -> None:
        manifest = await self.manifests.read()
        compactor = Compactor(self.manifests, self._writer)
        await asyncio.gather(
            *(compactor.compact_shard(manifest, index) for index in range(manifest.shard_count))
        )
