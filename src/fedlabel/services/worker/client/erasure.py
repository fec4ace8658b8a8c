"""Removes the frames of units from every segment file. Their hashes stay, as after expiry."""

import asyncio
import contextlib
from collections.abc import Sequence

import numpy as np

from fedlabel.errors import NotFoundError, UnavailableError
from fedlabel.services.worker.client.compaction import Compactor
from fedlabel.services.worker.client.links import WorkerLinks
from fedlabel.services.worker.client.writes import SegmentWriter
from fedlabel.services.worker.manifest import ManifestStore
from fedlabel.services.worker.messages import READ_PATH, ReadRequest, ShardTask, UnitFramesQuery
from fedlabel.services.worker.storage import SegmentStorage
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.pool.lookup import list_unit_frames

_QUERY_TIMEOUT_SECONDS = 30.0


class PoolEraser:
    """Asks each worker about all files on its disk, because the manifest lists no garbage."""

    def __init__(self, links: WorkerLinks, manifests: ManifestStore, hints: SegmentStorage) -> None:
        self._links = links
        self._manifests = manifests
        self._hints = hints
        self._compactor = Compactor(manifests, SegmentWriter(links, hints))

    async def locate_frames(self, units: Sequence[int]) -> dict[str, list[Frame]]:
        """Return the frames of `units` by file name. Every worker must answer."""
        query = UnitFramesQuery(np.array(sorted(units), np.uint64))
        shards = (await self._manifests.read()).shards
        workers = set(self._links.list_worker_names()).union(*(shard.replicas for shard in shards))
        results = await asyncio.gather(*(self._query_worker(name, query) for name in workers))
        return {name: frames for result in results for name, frames in result.items()}

    async def rewrite_files(self, file_names: Sequence[str], units: Sequence[int]) -> None:
        """Replace the listed ones of `file_names` by copies without `units`."""
        manifest = await self._manifests.read()
        for index, shard in enumerate(manifest.shards):
            for entry in shard.segments:
                if manifest.get_file_name(entry) in file_names:
                    await self._compactor.erase_units(manifest, index, entry, units)

    def has_hinted_frames(self, unit: int) -> bool:
        """Return whether this site server's own disk holds a frame of `unit`. This blocks."""
        for name in self._hints.list_names():
            with contextlib.suppress(NotFoundError):
                if list_unit_frames([self._hints.open(name)], np.array([unit], np.uint64)):
                    return True
        return False

    async def _query_worker(self, worker: str, query: UnitFramesQuery) -> dict[str, list[Frame]]:
        names = await self._links.list_segments(worker)
        if not names:
            return {}
        tasks = [ShardTask(index, [name], query) for index, name in enumerate(names)]
        request = ReadRequest(tasks, _QUERY_TIMEOUT_SECONDS)
        results = await self._links.call(
            worker, READ_PATH, request, list[list[Frame] | None], 2 * _QUERY_TIMEOUT_SECONDS
        )
        if any(frames is None for frames in results):
            raise UnavailableError(f"the files of worker {worker} changed during the search")
        return {name: frames for name, frames in zip(names, results, strict=True) if frames}
