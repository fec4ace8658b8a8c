"""Makes a new segment durable on two nodes before it enters the manifest.

If only one replica answers, the second copy goes to the site server's own disk (hinted handoff).
A site with two workers therefore accepts uploads while one of them is down.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable, Coroutine, Mapping, Sequence
from typing import Any, NamedTuple, TypeVar

from fedlabel.errors import NotFoundError, UnavailableError
from fedlabel.services.worker.client.links import WorkerLinks
from fedlabel.services.worker.manifest import Manifest, SegmentEntry, describe_segment
from fedlabel.services.worker.messages import MERGE_PATH, MergeRequest, WorkerReport
from fedlabel.services.worker.storage import SegmentStorage, is_fenced
from fedlabel.services.worker.transport import TRANSFER_TIMEOUT_SECONDS
from fedlabel.storage.pool.segment import Segment

MIN_STRAGGLER_TIMEOUT_SECONDS = 0.5
STRAGGLER_TIMEOUT_FACTOR = 3.0
"""After the first acknowledgement, other replicas get this multiple of the time that it took."""
_HANDSHAKE_SECONDS = 0.15
"""A cancelled request closes its connection, so a straggler needs a new one to recover."""

T = TypeVar("T")


class WrittenSegment(NamedTuple):
    shard_index: int
    entry: SegmentEntry
    workers: frozenset[str]
    required_worker_count: int

    def is_committable(self, manifest: Manifest) -> bool:
        """Return whether no copy can have been deleted by garbage collection or by a move."""
        holders = self.workers.intersection(manifest.shards[self.shard_index].replicas)
        has_copies = len(holders) >= self.required_worker_count
        return has_copies and manifest.accepts_epoch(self.entry.epoch)


class SegmentWriter:
    def __init__(self, links: WorkerLinks, hints: SegmentStorage) -> None:
        self._links = links
        self._hints = hints
        self._stragglers: set[str] = set()
        """The workers that did not acknowledge their last write. A slow read does not count."""

    async def write_segment(
        self, manifest: Manifest, index: int, segment: Segment, half: int | None = None
    ) -> WrittenSegment:
        """Send `segment` to the replicas of shard `index`."""
        entry = describe_segment(segment, manifest.epoch, half)
        name = manifest.get_file_name(entry)
        replies = await self._call_replicas(
            manifest.shards[index].replicas,
            lambda worker: self._links.put_segment(worker, name, segment.buffer),
            MIN_STRAGGLER_TIMEOUT_SECONDS,
        )
        required_count = self._links.get_required_copy_count()
        if len(replies) < required_count:
            await asyncio.to_thread(self._write_hint, name, segment.buffer)
        return WrittenSegment(index, entry, frozenset(replies), min(len(replies), required_count))

    async def merge_segments(
        self, manifest: Manifest, index: int, request: MergeRequest
    ) -> WrittenSegment:
        """Have each replica of shard `index` compute the same merged segment."""
        replies = await self._call_replicas(
            manifest.shards[index].replicas,
            lambda worker: self._links.call(
                worker, MERGE_PATH, request, SegmentEntry, TRANSFER_TIMEOUT_SECONDS
            ),
            TRANSFER_TIMEOUT_SECONDS,
        )
        entry = next(iter(replies.values()))
        workers = frozenset(worker for worker, reply in replies.items() if reply == entry)
        required_count = self._links.get_required_copy_count()
        if len(workers) < required_count:
            name = manifest.get_file_name(entry)
            data = await self._links.get_segment(workers, name)
            await asyncio.to_thread(self._write_hint, name, data)
        return WrittenSegment(index, entry, workers, min(len(workers), required_count))

    async def deliver_hints(self, manifest: Manifest, reports: Mapping[str, WorkerReport]) -> None:
        """Send hints to the replicas that lack them, and delete those that are redundant.

        `reports` must be the replies to heartbeats that carried `manifest`.
        """
        for pool_id in manifest.obsolete_pool_ids:
            for name in await asyncio.to_thread(self._hints.list_names, pool_id):
                await asyncio.to_thread(self._hints.delete, name)
        names = await asyncio.to_thread(self._hints.list_names, manifest.pool_id)
        if not names:
            return
        replicas = manifest.locate_files()
        for name in names:
            reachable = [worker for worker in replicas.get(name, ()) if worker in reports]
            lacking = [worker for worker in reachable if name in reports[worker].missing_file_names]
            is_replicated = len(reachable) - len(lacking) >= self._links.get_required_copy_count()
            if is_replicated or (name not in replicas and is_fenced(name, manifest.epoch)):
                await asyncio.to_thread(self._hints.delete, name)
                continue
            for worker in lacking:
                with contextlib.suppress(NotFoundError, UnavailableError):
                    segment = await asyncio.to_thread(self._hints.open, name)
                    await self._links.put_segment(worker, name, segment.buffer)

    def _write_hint(self, name: str, data: bytes | memoryview) -> None:
        """Another process deletes the hint, and an open file would outlive that."""
        self._hints.write(name, [data])
        self._hints.close(name)

    async def _call_replicas(
        self,
        replicas: Sequence[str],
        call: Callable[[str], Coroutine[Any, Any, T]],
        min_straggler_timeout: float,
    ) -> dict[str, T]:
        """Return at least one reply, keyed by worker. Known stragglers get a shorter timeout."""
        start_time = time.monotonic()
        pending = {asyncio.create_task(call(worker)): worker for worker in replicas}
        replies: dict[str, T] = {}
        errors = []
        try:
            while pending:
                timeout = STRAGGLER_TIMEOUT_FACTOR * (time.monotonic() - start_time)
                is_known = self._stragglers.issuperset(pending.values())
                timeout = max(timeout, _HANDSHAKE_SECONDS if is_known else min_straggler_timeout)
                finished, _ = await asyncio.wait(
                    pending,
                    timeout=timeout if replies else None,
                    return_when=asyncio.FIRST_COMPLETED,
                )
                if not finished:
                    self._links.suspected.update(pending.values())
                    break
                for task in finished:
                    worker = pending.pop(task)
                    try:
                        replies[worker] = task.result()
                    except UnavailableError as error:
                        errors.append(str(error))
        finally:
            for task in pending:
                task.cancel()
        self._stragglers = self._stragglers.union(replicas) - replies.keys()
        if not replies:
            raise UnavailableError(f"no replica stored the segment: {'; '.join(errors)}")
        return replies
