"""Commits uploads: probe for duplicates, write segments, then swap the manifest.

The swap succeeds only if no other upload was committed since the probe, so deduplication is exact
even when both site servers ingest at once. While one batch is being written, the next is
prepared on the assumption that it commits, and is prepared again if it does not.
"""

import asyncio
import dataclasses
import secrets
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import Executor, ThreadPoolExecutor
from datetime import UTC, datetime
from typing import NamedTuple, TypeVar

import numpy as np
from msgspec.structs import replace

from fedlabel.errors import UnavailableError
from fedlabel.pool.hashing import match_sorted
from fedlabel.pool.lookup import Probe, ProbeResult
from fedlabel.pool.segment import Segment
from fedlabel.pool.upload import Upload
from fedlabel.tables.frames import MAX_REPORTED_REJECTIONS, FrameBatch, IngestResult, RejectedRow
from fedlabel.web.concurrency import discard_result
from fedlabel.worker.manifest import Manifest, ManifestStore
from fedlabel.worker.messages import ProbeQuery
from fedlabel.worker.reads import ShardRead, ShardReader
from fedlabel.worker.writes import SegmentWriter, WrittenSegment

MAX_ATTEMPT_COUNT = 10
BUILDER_THREAD_COUNT = 4
PRIORITY_TIMEOUT_SECONDS = 2.0
PRIORITY_POLL_SECONDS = 0.02

T = TypeVar("T")


class _HashedBatch:
    def __init__(self, batch: FrameBatch, part_count: int) -> None:
        self.batch = batch
        self.part_count = part_count
        self.upload = Upload(batch, part_count)


class _PreparedBatch(NamedTuple):
    manifest: Manifest
    sequence: int
    segments: dict[int, Segment]
    result: IngestResult
    is_committed: asyncio.Future[bool]
    prerequisite: asyncio.Future[bool] | None
    """`is_committed` of the pending batch that this one was deduplicated against."""

    def is_next_after(self, manifest: Manifest) -> bool:
        return (
            self.sequence == manifest.sequence + 1
            and self.manifest.has_same_shards(manifest)
            and self.manifest.is_splitting == manifest.is_splitting
        )


def _include_segment(result: ProbeResult, probe: Probe, segment: Segment) -> ProbeResult:
    """Return `result` as it will be once the newly uploaded `segment` is committed."""
    is_known, unit_sequences = result.is_known.copy(), result.unit_sequences.copy()
    is_known[match_sorted(segment.fingerprints, probe.fingerprints)[0]] = True
    matches, runs = match_sorted(segment.run_units, probe.units)
    unit_sequences[matches] = segment.unit_sequences[runs]
    return ProbeResult(is_known, unit_sequences)


def _prefetch_items(items: Iterator[T], executor: Executor) -> Iterator[T]:
    """Yield `items`, computing the next one in `executor` while the caller uses the current one."""
    future = executor.submit(next, items, None)
    while (item := future.result()) is not None:
        future = executor.submit(next, items, None)
        yield item


def _count_parts(manifest: Manifest) -> int:
    """During a split, new segments are written for each half of a shard."""
    return manifest.shard_count * (2 if manifest.is_splitting else 1)


def _reject_earlier_frames(batch: FrameBatch, min_captured_at: float) -> FrameBatch:
    """Reject the frames that the site may have seen in the period that a restore has lost."""
    times = np.full(len(batch), np.nan) if batch.captured_at is None else batch.captured_at
    is_new = times >= min_captured_at
    if is_new.all():
        return batch
    rejected = np.flatnonzero(~is_new)
    row_numbers = np.arange(1, len(batch) + 1) if batch.row_numbers is None else batch.row_numbers
    restore_time = datetime.fromtimestamp(min_captured_at, UTC).isoformat(timespec="seconds")
    reason = f"captured_at is missing or before {restore_time}, when the site was restored"
    rejections = tuple(
        RejectedRow(int(row_numbers[index]), batch.frame_ids[index].as_py(), reason)
        for index in rejected[:MAX_REPORTED_REJECTIONS].tolist()
    )
    return dataclasses.replace(
        batch.take_rows(np.flatnonzero(is_new)),
        rejected_count=batch.rejected_count + len(rejected),
        rejections=batch.rejections + rejections,
    )


class Ingestor:
    def __init__(
        self, server_name: str, manifests: ManifestStore, reader: ShardReader, writer: SegmentWriter
    ) -> None:
        self._server_name = server_name
        self._manifests = manifests
        self._reader = reader
        self._writer = writer
        self._builders = ThreadPoolExecutor(BUILDER_THREAD_COUNT, "build")
        self._batch_slots = asyncio.Semaphore(2)
        self._prepare_lock = asyncio.Lock()
        self._pending: _PreparedBatch | None = None

    async def ingest(self, batches: Iterable[FrameBatch]) -> IngestResult:
        """Commit each batch atomically. After an error, the earlier batches stay committed."""
        part_count = _count_parts(await self._manifests.read_at_least(0))
        result = IngestResult()
        parser, hasher = ThreadPoolExecutor(1, "parse"), ThreadPoolExecutor(1, "hash")
        parsed = _prefetch_items(iter(batches), parser)
        hashed = _prefetch_items((_HashedBatch(batch, part_count) for batch in parsed), hasher)
        commits: list[asyncio.Task[IngestResult]] = []
        try:
            while batch := await asyncio.to_thread(next, hashed, None):
                commits.append(asyncio.create_task(self._commit_batch(batch)))
                if len(commits) > 1:
                    result += await commits.pop(0)
            return sum(await asyncio.gather(*commits), result)
        finally:
            for commit in commits:
                commit.cancel()
                commit.add_done_callback(discard_result)
            parser.shutdown(wait=False)
            hasher.shutdown(wait=False)

    async def _commit_batch(self, hashed: _HashedBatch) -> IngestResult:
        async with self._batch_slots:
            for _ in range(MAX_ATTEMPT_COUNT):
                async with self._prepare_lock:
                    prepared = await self._prepare_batch(hashed)
                    if prepared.segments:
                        self._pending = prepared
                is_committed = False
                try:
                    is_committed = await self._store_batch(prepared)
                finally:
                    prepared.is_committed.set_result(is_committed)
                    if self._pending is prepared:
                        self._pending = None
                if is_committed:
                    return prepared.result
        raise UnavailableError(f"the upload conflicted {MAX_ATTEMPT_COUNT} times; retry it")

    async def _wait_for_priority(self) -> Manifest:
        deadline = time.monotonic() + PRIORITY_TIMEOUT_SECONDS
        while True:
            manifest = await self._manifests.read()
            if manifest.waiting_server in (None, self._server_name):
                return manifest
            if time.monotonic() > deadline:
                return await self._manifests.update(
                    lambda current: replace(current, waiting_server=None)
                )
            await asyncio.sleep(PRIORITY_POLL_SECONDS)

    async def _prepare_batch(self, hashed: _HashedBatch) -> _PreparedBatch:
        pending = self._pending
        manifest = await self._wait_for_priority()
        batch, part_count = hashed.batch, _count_parts(manifest)
        if manifest.min_captured_at is not None:
            batch = _reject_earlier_frames(batch, manifest.min_captured_at)
        if batch is not hashed.batch or part_count != hashed.part_count:
            hashed = await asyncio.to_thread(_HashedBatch, batch, part_count)
        upload = hashed.upload
        queries = {part: ProbeQuery(upload.get_probe(part)) for part in range(part_count)}
        read = ShardRead(part_count, queries, ProbeResult)
        results = await self._reader.read_all_shards(manifest, read)
        sequence, prerequisite = manifest.sequence + 1, None
        if pending is not None and pending.is_next_after(manifest):
            sequence, prerequisite = pending.sequence + 1, pending.is_committed
            for part, segment in pending.segments.items():
                results[part] = await asyncio.to_thread(
                    _include_segment, results[part], upload.get_probe(part), segment
                )
        segments = await asyncio.to_thread(upload.build_segments, results, sequence, self._builders)
        result = batch.create_result(sum(segment.row_count for segment in segments.values()))
        return _PreparedBatch(manifest, sequence, segments, result, asyncio.Future(), prerequisite)

    async def _store_batch(self, prepared: _PreparedBatch) -> bool:
        """Return whether `prepared.result` has become valid and durable."""
        manifest, writes = prepared.manifest, []
        for part, segment in prepared.segments.items():
            index, half = divmod(part, 2) if manifest.is_splitting else (part, None)
            writes.append(self._writer.write_segment(manifest, index, segment, half))
        written = await asyncio.gather(*writes)
        if prepared.prerequisite is not None and not await asyncio.shield(prepared.prerequisite):
            return False
        return not written or await self._commit_segments(prepared, written)

    async def _commit_segments(
        self, prepared: _PreparedBatch, written: Sequence[WrittenSegment]
    ) -> bool:
        upload_id = secrets.randbits(63)
        entries = defaultdict(list)
        for segment in written:
            entries[segment.shard_index].append(segment.entry)

        def add_upload(current: Manifest) -> Manifest:
            if upload_id in current.recent_upload_ids:
                return current
            if not (
                current.sequence + 1 == prepared.sequence
                and current.has_same_shards(prepared.manifest)
                and all(segment.is_committable(current) for segment in written)
            ):
                return replace(current, waiting_server=current.waiting_server or self._server_name)
            if current.waiting_server == self._server_name:
                current = replace(current, waiting_server=None)
            return current.add_upload(entries, upload_id)

        return upload_id in (await self._manifests.update(add_upload)).recent_upload_ids
