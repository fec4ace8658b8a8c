"""Makes a new segment durable on two nodes before it enters the manifest.

If only one replica answers, the second copy goes to the site server's own disk (hinted handoff).
A site with two workers therefore accepts uploads while one of them is down.
"""

import asyncio
import contextlib
import itertools
import secrets
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Coroutine, Mapping, Sequence
from types import NoneType
from typing import Any, NamedTuple, TypeVar

from fedlabel.errors import NotFoundError, UnavailableError
from fedlabel.services.web.concurrency import discard_result
from fedlabel.services.worker.client.links import WorkerLinks
from fedlabel.services.worker.manifest import Manifest, SegmentEntry, describe_segment
from fedlabel.services.worker.messages import APPEND_PATH, MERGE_PATH, MergeRequest, WorkerReport
from fedlabel.services.worker.storage import SegmentStorage, is_fenced
from fedlabel.services.worker.transport import TRANSFER_TIMEOUT_SECONDS
from fedlabel.services.worker.upload_lock import ACQUIRE_PATH, LEASE_SECONDS, RELEASE_PATH
from fedlabel.storage.pool.segment import Segment

MIN_STRAGGLER_TIMEOUT_SECONDS = 0.5
STRAGGLER_TIMEOUT_FACTOR = 3.0
"""After the first acknowledgement, other replicas get this multiple of the time that it took."""
APPEND_TIMEOUT_SECONDS = 10.0
_LOCK_TIMEOUT_SECONDS = LEASE_SECONDS + 0.1
_RELEASE_WAIT_SECONDS = 0.002
"""The request must leave before other work occupies the event loop."""
_HANDSHAKE_SECONDS = 0.15
"""A cancelled request closes its connection, so a straggler needs a new one to recover."""

T = TypeVar("T")


class NewSegment(NamedTuple):
    shard_index: int
    segment: Segment
    half: int | None = None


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
        self._appends: dict[str, asyncio.Task[None]] = {}
        """The latest of each worker. It outlives its upload, so that it shows a recovery."""
        self._release: asyncio.Task[None] | None = None

    async def write_segment(
        self, manifest: Manifest, index: int, segment: Segment, half: int | None = None
    ) -> WrittenSegment:
        """Send `segment` to the replicas of shard `index`."""
        entry = describe_segment(segment, manifest.epoch, half)
        name = manifest.get_file_name(entry)
        replies = await self._call_replicas(
            [manifest.shards[index].replicas],
            lambda worker: self._links.put_segment(worker, name, segment.buffer),
            MIN_STRAGGLER_TIMEOUT_SECONDS,
        )
        required_count = self._links.get_required_copy_count()
        if len(replies) < required_count:
            await asyncio.to_thread(self._hints.write_files, {name: segment.buffer})
        return WrittenSegment(index, entry, frozenset(replies), min(len(replies), required_count))

    async def append_segments(
        self, manifest: Manifest, segments: Sequence[NewSegment]
    ) -> list[WrittenSegment]:
        """Like `write_segment` for each, with one request and one sync for each worker."""
        entries = [describe_segment(item.segment, manifest.epoch, item.half) for item in segments]
        names = manifest.list_file_names(entries)
        replica_sets = [manifest.shards[item.shard_index].replicas for item in segments]
        contents: defaultdict[str, dict[str, memoryview]] = defaultdict(dict)
        for name, item, replicas in zip(names, segments, replica_sets, strict=True):
            for worker in replicas:
                contents[worker][name] = item.segment.buffer
        overdue = {
            worker
            for worker, task in self._appends.items()
            if worker in self._stragglers and not task.done()
        }
        if any(map(overdue.issuperset, replica_sets)):
            overdue.clear()

        async def append_to_worker(worker: str) -> None:
            if worker in overdue:
                raise UnavailableError(f"worker {worker} has not answered an earlier write")
            task = self._appends[worker] = asyncio.create_task(
                self._send_append(worker, contents[worker])
            )
            task.add_done_callback(discard_result)
            await asyncio.shield(task)

        replies = await self._call_replicas(
            replica_sets, append_to_worker, MIN_STRAGGLER_TIMEOUT_SECONDS
        )
        required_count, written, hints = self._links.get_required_copy_count(), [], {}
        for name, item, entry, replicas in zip(names, segments, entries, replica_sets, strict=True):
            workers = frozenset(replies.keys() & replicas)
            if len(workers) < required_count:
                hints[name] = item.segment.buffer
            count = min(len(workers), required_count)
            written.append(WrittenSegment(item.shard_index, entry, workers, count))
        if hints:
            await asyncio.to_thread(self._hints.write_files, hints)
        return written

    @contextlib.asynccontextmanager
    async def hold_upload_lock(self) -> AsyncIterator[None]:
        """Wait for the other server's commit. The block also runs if the lock is unreachable."""
        worker = min(self._links.list_worker_names(), key=self._links.suspected.__contains__)
        holder = secrets.randbits(63)

        async def call_lock(path: str) -> None:
            with contextlib.suppress(UnavailableError):
                await self._links.call(worker, path, holder, NoneType, _LOCK_TIMEOUT_SECONDS)

        await call_lock(ACQUIRE_PATH)
        try:
            yield
        finally:
            self._release = asyncio.create_task(call_lock(RELEASE_PATH))
            await asyncio.wait([self._release], timeout=_RELEASE_WAIT_SECONDS)

    async def _send_append(self, worker: str, contents: Mapping[str, memoryview]) -> None:
        await self._links.call(worker, APPEND_PATH, contents, NoneType, APPEND_TIMEOUT_SECONDS)
        self._links.suspected.discard(worker)

    async def merge_segments(
        self, manifest: Manifest, index: int, request: MergeRequest
    ) -> WrittenSegment:
        """Have each replica of shard `index` compute the same merged segment."""
        replies = await self._call_replicas(
            [manifest.shards[index].replicas],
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
            await asyncio.to_thread(self._hints.write_files, {name: data})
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

    async def _call_replicas(
        self,
        replica_sets: Sequence[Sequence[str]],
        call: Callable[[str], Coroutine[Any, Any, T]],
        min_straggler_timeout: float,
    ) -> dict[str, T]:
        """Return a reply from each set, keyed by worker. Known stragglers get a shorter timeout."""
        start_time = time.monotonic()
        replicas = dict.fromkeys(itertools.chain(*replica_sets))
        pending = {asyncio.create_task(call(worker)): worker for worker in replicas}
        replies: dict[str, T] = {}
        errors = []

        def has_all_copies() -> bool:
            return not any(map(replies.keys().isdisjoint, replica_sets))

        try:
            while pending:
                timeout = STRAGGLER_TIMEOUT_FACTOR * (time.monotonic() - start_time)
                is_known = self._stragglers.issuperset(pending.values())
                timeout = max(timeout, _HANDSHAKE_SECONDS if is_known else min_straggler_timeout)
                finished, _ = await asyncio.wait(
                    pending,
                    timeout=timeout if has_all_copies() else None,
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
        if not has_all_copies():
            raise UnavailableError(f"no replica stored the segment: {'; '.join(errors)}")
        return replies
