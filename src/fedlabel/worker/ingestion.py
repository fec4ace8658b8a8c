"""Commits uploads: probe for duplicates, write segments, then swap the manifest.

The swap succeeds only if no other upload was committed since the probe, so deduplication is exact
even when both site servers ingest at once.
"""

import asyncio
import dataclasses
import secrets
import time
from collections import defaultdict
from collections.abc import Iterable, Sequence
from datetime import UTC, datetime

import numpy as np
from msgspec.structs import replace

from fedlabel.errors import UnavailableError
from fedlabel.pool.lookup import ProbeResult
from fedlabel.pool.upload import Upload
from fedlabel.tables.frames import MAX_REPORTED_REJECTIONS, FrameBatch, IngestResult, RejectedRow
from fedlabel.worker.manifest import Manifest, ManifestStore
from fedlabel.worker.messages import ProbeQuery
from fedlabel.worker.reads import ShardRead, ShardReader
from fedlabel.worker.writes import SegmentWriter, WrittenSegment

MAX_ATTEMPT_COUNT = 10
PRIORITY_TIMEOUT_SECONDS = 2.0
PRIORITY_POLL_SECONDS = 0.02


def _reject_earlier_frames(batch: FrameBatch, min_captured_at: float) -> FrameBatch:
    """Reject the frames that the site may have seen in the period that a restore has lost."""
    times = np.full(len(batch), np.nan) if batch.captured_at is None else batch.captured_at
    is_new = times >= min_captured_at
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
        self._commit_lock = asyncio.Lock()

    async def ingest(self, batches: Iterable[FrameBatch]) -> IngestResult:
        """Commit each batch atomically. After an error, the earlier batches stay committed."""
        iterator = iter(batches)
        result = IngestResult()
        while (batch := await asyncio.to_thread(next, iterator, None)) is not None:
            async with self._commit_lock:
                result += await self._commit_batch(batch)
        return result

    async def _commit_batch(self, batch: FrameBatch) -> IngestResult:
        for _ in range(MAX_ATTEMPT_COUNT):
            manifest = await self._wait_for_priority()
            if manifest.min_captured_at is not None:
                batch = _reject_earlier_frames(batch, manifest.min_captured_at)
            written = await self._write_batch(manifest, batch) if len(batch) else []
            if not written or await self._commit_segments(manifest, written):
                return batch.create_result(sum(segment.entry.row_count for segment in written))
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

    async def _write_batch(self, manifest: Manifest, batch: FrameBatch) -> list[WrittenSegment]:
        part_count = manifest.shard_count * (2 if manifest.is_splitting else 1)
        upload = await asyncio.to_thread(Upload, batch, part_count)
        queries = {index: ProbeQuery(upload.get_probe(index)) for index in range(part_count)}
        read = ShardRead(part_count, queries, ProbeResult)
        results = await self._reader.read_all_shards(manifest, read)
        segments = await asyncio.to_thread(upload.build_segments, results, manifest.sequence + 1)
        writes = []
        for part, segment in segments.items():
            index, half = divmod(part, 2) if manifest.is_splitting else (part, None)
            writes.append(self._writer.write_segment(manifest, index, segment, half))
        return await asyncio.gather(*writes)

    async def _commit_segments(self, base: Manifest, written: Sequence[WrittenSegment]) -> bool:
        upload_id = secrets.randbits(63)
        entries = defaultdict(list)
        for segment in written:
            entries[segment.shard_index].append(segment.entry)

        def add_upload(current: Manifest) -> Manifest:
            if upload_id in current.recent_upload_ids:
                return current
            if not (
                current.sequence == base.sequence
                and current.has_same_shards(base)
                and all(segment.is_committable(current) for segment in written)
            ):
                return replace(current, waiting_server=current.waiting_server or self._server_name)
            if current.waiting_server == self._server_name:
                current = replace(current, waiting_server=None)
            return current.add_upload(entries, upload_id)

        return upload_id in (await self._manifests.update(add_upload)).recent_upload_ids
