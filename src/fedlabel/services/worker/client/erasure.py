"""Removes the frames of units from every segment file. Their hashes stay, as after expiry."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

import numpy as np
from msgspec.structs import replace

from fedlabel.errors import NotFoundError, UnavailableError
from fedlabel.services.worker.client.compaction import Compactor
from fedlabel.services.worker.client.links import WorkerLinks
from fedlabel.services.worker.client.writes import SegmentWriter
from fedlabel.services.worker.erased_units import (
    ERASED_FRAMES_READ_PATH,
    ERASED_FRAMES_WRITE_PATH,
    ERASED_UNITS_PATH,
    merge_erased_frames,
    merge_erased_units,
    read_erased_frames,
)
from fedlabel.services.worker.manifest import Manifest, ManifestStore
from fedlabel.services.worker.messages import READ_PATH, ReadRequest, ShardTask, UnitHashesQuery
from fedlabel.services.worker.storage import SegmentStorage, parse_file_name
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.pool.frame_index import EMPTY_INDEX, FrameHashes, FrameIndex, merge_indexes

_QUERY_TIMEOUT_SECONDS = 30.0

T = TypeVar("T")

logger = logging.getLogger(__name__)


class PoolEraser:
    """Asks each worker about all files on its disk, because the manifest lists no garbage."""

    def __init__(
        self,
        config: NodeConfig,
        links: WorkerLinks,
        manifests: ManifestStore,
        hints: SegmentStorage,
    ) -> None:
        self._config = config
        self._links = links
        self._manifests = manifests
        self._hints = hints
        self._compactor = Compactor(manifests, SegmentWriter(links, hints))

    async def exchange_units(self) -> tuple[np.ndarray, list[str]]:
        """Send the erased units to the nodes. Return those that any knows, and nodes' errors."""
        units = await self._manifests.fence_erased_units()
        stored_units = await asyncio.to_thread(merge_erased_units, self._config, units[:0])
        units = np.union1d(stored_units, units)
        _, local_errors = await self._write_local_copy(merge_erased_units, units)
        copies, errors = await self._call_workers(
            lambda worker: self._links.call(
                worker, ERASED_UNITS_PATH, units, np.ndarray, _QUERY_TIMEOUT_SECONDS
            )
        )
        return np.unique(np.concatenate([units, *copies])), local_errors + errors

    async def replicate_index(self, index: FrameIndex) -> list[str]:
        """Add the erased frames of `index` to the nodes' copies, and return the nodes' errors."""
        digest, local_errors = await self._write_local_copy(merge_erased_frames, index)

        async def send_index(worker: str, part: FrameIndex) -> bytes:
            return await self._links.call(
                worker, ERASED_FRAMES_WRITE_PATH, part, bytes, _QUERY_TIMEOUT_SECONDS
            )

        async def update_worker(worker: str) -> None:
            if await send_index(worker, EMPTY_INDEX) != digest:
                await send_index(worker, index)

        _, errors = await self._call_workers(update_worker)
        return local_errors + errors

    async def _write_local_copy(
        self, merge: Callable[[NodeConfig, T], object], hashes: T
    ) -> tuple[object, list[str]]:
        """Return the result of `merge`, or its error. A full disk must not block an erasure."""
        try:
            return await asyncio.to_thread(merge, self._config, hashes), []
        except OSError as error:
            message = f"{self._config.name} cannot store the hashes of an erasure: {error}"
            logger.warning("%s", message)
            return None, [message]

    async def read_index(self) -> FrameIndex:
        """Return the erased frames that any reachable node knows."""
        copies, _ = await self._call_workers(
            lambda worker: self._links.call(
                worker, ERASED_FRAMES_READ_PATH, None, FrameIndex, _QUERY_TIMEOUT_SECONDS
            )
        )
        return merge_indexes([await asyncio.to_thread(read_erased_frames, self._config), *copies])

    async def locate_frames(self, units: Sequence[int]) -> tuple[dict[str, FrameHashes], list[str]]:
        """Return the frames of `units` by file name, and the errors of unreachable workers."""
        query = UnitHashesQuery(np.array(sorted(units), np.uint64))
        results, errors = await self._call_workers(lambda name: self._query_worker(name, query))
        if any(frames is None for result in results for frames in result.values()):
            raise UnavailableError("the files of a worker changed during the search")
        files = {name: hashes for result in results for name, hashes in result.items()}
        return {name: item for name, item in files.items() if item and len(item.ids.units)}, errors

    async def rewrite_files(self, file_names: Sequence[str], units: Sequence[int]) -> None:
        """Replace the listed ones of `file_names` by copies without `units`."""
        manifest = await self._manifests.read()
        for index, shard in enumerate(manifest.shards):
            for entry in shard.segments:
                if manifest.get_file_name(entry) in file_names:
                    await self._compactor.erase_units(manifest, index, entry, units)
        if any(parse_file_name(name).pool_id in manifest.staged_pool_ids for name in file_names):
            await self._discard_staged_pools()

    async def _discard_staged_pools(self) -> None:
        """Let the workers delete the files of abandoned restores, if the current pool is complete.

        If it is not, the store may have been rolled back past a restore that did finish.
        """

        def mark_obsolete(current: Manifest) -> Manifest:
            pool_ids = *current.obsolete_pool_ids, *current.staged_pool_ids
            return replace(current, obsolete_pool_ids=pool_ids, staged_pool_ids=())

        listed_names = set((await self._manifests.read()).locate_files())
        stored_names, _ = await self._call_workers(self._links.list_segments)
        if not listed_names or listed_names.difference(*stored_names):
            raise UnavailableError(
                "the files of an unfinished restore hold the unit, and the current pool is "
                "incomplete; start all workers, or repeat `fedlabel restore`"
            )
        await self._manifests.update(mark_obsolete)

    def has_hinted_frames(self, unit: int) -> bool:
        """Return whether this site server's own disk holds a frame of `unit`. This blocks."""
        for name in self._hints.list_names():
            with contextlib.suppress(NotFoundError):
                if np.uint64(unit) in self._hints.open(name).run_units:
                    return True
        return False

    async def _call_workers(self, call: Callable[[str], Awaitable[T]]) -> tuple[list[T], list[str]]:
        shards = (await self._manifests.read()).shards
        workers = set(self._links.list_worker_names()).union(*(shard.replicas for shard in shards))
        results = await asyncio.gather(*map(call, sorted(workers)), return_exceptions=True)
        errors = [str(result) for result in results if isinstance(result, BaseException)]
        return [result for result in results if not isinstance(result, BaseException)], errors

    async def _query_worker(
        self, worker: str, query: UnitHashesQuery
    ) -> dict[str, FrameHashes | None]:
        names = await self._links.list_segments(worker)
        if not names:
            return {}
        tasks = [ShardTask(index, [name], query) for index, name in enumerate(names)]
        request = ReadRequest(tasks, _QUERY_TIMEOUT_SECONDS)
        results = await self._links.call(
            worker, READ_PATH, request, list[FrameHashes | None], 2 * _QUERY_TIMEOUT_SECONDS
        )
        return dict(zip(names, results, strict=True))
