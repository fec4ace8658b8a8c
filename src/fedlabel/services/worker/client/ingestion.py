"""Commits uploads: probe for duplicates, write segments, then swap the manifest.

The swap succeeds only if no other upload was committed since the probe, so deduplication is exact
even when both site servers ingest at once. While batches are being written, the next is
prepared on the assumption that they commit, and is prepared again if one does not.
"""

import asyncio
import functools
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple, TypeVar

import numpy as np
from msgspec.structs import replace

from fedlabel.errors import UnavailableError
from fedlabel.services.web.concurrency import discard_result, run_inline
from fedlabel.services.worker.client.reads import ShardRead, ShardReader
from fedlabel.services.worker.client.upload_index import IndexCache, StaleIndexError
from fedlabel.services.worker.client.writes import NewSegment, SegmentWriter, WrittenSegment
from fedlabel.services.worker.manifest import (
    Attachment,
    Manifest,
    ManifestStore,
    Precondition,
    Transaction,
)
from fedlabel.services.worker.messages import ProbeQuery
from fedlabel.storage.pool.hashing import get_shards
from fedlabel.storage.pool.lookup import Probe, ProbeResult
from fedlabel.storage.pool.probe import extend_result
from fedlabel.storage.pool.segment import Segment
from fedlabel.storage.pool.upload import AcceptedRows, Upload, concatenate_results
from fedlabel.storage.tables.frames import FrameBatch, IngestResult, concatenate_batches
from fedlabel.storage.tables.prefetch import prefetch_items

MAX_ATTEMPT_COUNT = 10
BUILDER_THREAD_COUNT = 3
MAX_PENDING_BATCH_COUNT = 6
MAX_READER_COUNT = 6
"""Files that are being decoded. It exceeds the number of large uploads that a server admits."""
MAX_SMALL_BATCH_ROW_COUNT = 1000
"""A batch of up to this many rows goes to the workers' logs, and may share a commit."""
CONFLICT_SECONDS = 5.0
"""For this long after a conflict, batches are not pipelined, because most would be discarded."""
PRIORITY_TIMEOUT_SECONDS = 2.0
PRIORITY_POLL_SECONDS = 0.02

T = TypeVar("T")
ResultAttachment = Callable[[list[IngestResult]], Awaitable[Transaction]]
"""Returns what to commit together with the batches that have these results."""


class GroupResult(NamedTuple):
    results: list[IngestResult]
    is_attached: bool
    """False if every row was a duplicate or rejected, so that nothing was committed."""


class _Attempt:
    """One attempt to commit a batch, as the attempts that start after it see it."""

    def __init__(self) -> None:
        self.is_deduplicated = asyncio.Event()
        self.outcome: tuple[Manifest, AcceptedRows] | None = None
        """The probed manifest and the new rows, if the attempt takes a sequence."""
        self.is_finished = asyncio.Event()
        self.is_committed = False


async def _find_predecessors(
    earlier: Sequence[_Attempt], manifest: Manifest
) -> dict[_Attempt, AcceptedRows]:
    """Return the attempts that are expected to take the sequences after that of `manifest`."""
    predecessors: dict[_Attempt, AcceptedRows] = {}
    for attempt in earlier:
        await attempt.is_deduplicated.wait()
        if attempt.outcome is not None:
            base, accepted = attempt.outcome
            is_next = accepted.sequence == manifest.sequence + len(predecessors) + 1
            if is_next and base.pool_id == manifest.pool_id:
                predecessors[attempt] = accepted
    return predecessors


def _accept_rows(
    upload: Upload, results: list[ProbeResult], sequence: int, pending: list[AcceptedRows]
) -> AcceptedRows:
    """`results` covers the uploads up to `sequence`, and `pending` the ones after it."""
    result = extend_result(
        concatenate_results(results),
        upload.probe,
        [rows.fingerprints for rows in pending],
        [(rows.units, rows.unit_sequences) for rows in pending],
    )
    return upload.accept_rows(result, sequence + len(pending) + 1)


def _cancel_tasks(tasks: Iterable[asyncio.Task[Any]]) -> None:
    for task in tasks:
        task.cancel()
        task.add_done_callback(discard_result)


def _count_parts(manifest: Manifest) -> int:
    """During a split, new segments are written for each half of a shard."""
    return manifest.shard_count * (2 if manifest.is_splitting else 1)


def _place_segment(manifest: Manifest, part: int, segment: Segment) -> NewSegment:
    index, half = divmod(part, 2) if manifest.is_splitting else (part, None)
    return NewSegment(index, segment, half)


def _split_probe(probe: Probe, part_count: int) -> list[Probe]:
    fingerprints, units = (
        np.split(hashes, np.searchsorted(get_shards(hashes, part_count), range(1, part_count)))
        for hashes in (probe.fingerprints, probe.units)
    )
    return list(map(Probe, fingerprints, units))


def _split_result(
    batches: Sequence[FrameBatch], accepted: AcceptedRows, min_sequence: int
) -> list[IngestResult]:
    """`accepted` is for the concatenation of `batches`."""
    starts, conflicts = np.cumsum([0, *map(len, batches)]), accepted.conflict_indices
    positions = starts[1:].searchsorted(accepted.list_live_indices(min_sequence), "right")
    counts = np.bincount(positions, minlength=len(batches)).tolist()
    parts = np.split(conflicts, conflicts.searchsorted(starts[1:-1]))
    return list(map(FrameBatch.create_result, batches, counts, map(np.subtract, parts, starts)))


class Ingestor:
    def __init__(
        self,
        server_name: str,
        manifests: ManifestStore,
        reader: ShardReader,
        writer: SegmentWriter,
        indexes: IndexCache,
    ) -> None:
        self._server_name = server_name
        self._manifests = manifests
        self._reader = reader
        self._writer = writer
        self._indexes = indexes
        self._builders = ThreadPoolExecutor(BUILDER_THREAD_COUNT, "build")
        self._batch_slots = asyncio.Semaphore(MAX_PENDING_BATCH_COUNT)
        self._attempts: list[_Attempt] = []
        self._serial_until = 0.0
        self._reader_slots = asyncio.Semaphore(MAX_READER_COUNT)

    async def ingest(
        self, batches: Iterable[FrameBatch], precondition: Precondition | None = None
    ) -> IngestResult:
        """Commit each batch atomically. After an error, the earlier batches stay committed."""
        async with self._reader_slots:
            return await self._run_pipeline(batches, precondition)

    async def ingest_group(
        self, batches: list[FrameBatch], precondition: Precondition, attach: ResultAttachment
    ) -> GroupResult:
        """Commit small `batches` as one sequence."""
        async with self._writer.hold_upload_lock():
            return await self._commit_batches(batches, precondition, attach)

    async def _run_pipeline(
        self, batches: Iterable[FrameBatch], precondition: Precondition | None
    ) -> IngestResult:
        result = IngestResult()
        parsed = prefetch_items(batches)
        commits: list[asyncio.Task[GroupResult]] = []
        try:
            while (batch := await asyncio.to_thread(next, parsed, None)) is not None:
                await self._batch_slots.acquire()
                commits.append(asyncio.create_task(self._commit_batches([batch], precondition)))
                commits[-1].add_done_callback(lambda _: self._batch_slots.release())
                if len(commits) >= MAX_PENDING_BATCH_COUNT:
                    result = sum((await commits.pop(0)).results, result)
            return sum((group.results[0] for group in await asyncio.gather(*commits)), result)
        finally:
            _cancel_tasks(commits)

    async def probe_hashes(self, hashes: Probe) -> ProbeResult:
        _, results = await self._probe_parts(await self._manifests.read(), hashes)
        return concatenate_results(results)

    async def _probe_parts(
        self, manifest: Manifest, hashes: Probe
    ) -> tuple[list[Probe], list[ProbeResult]]:
        probes = _split_probe(hashes, _count_parts(manifest))
        read = ShardRead(len(probes), dict(enumerate(map(ProbeQuery, probes))), ProbeResult)
        return probes, await self._reader.read_all_shards(manifest, read)

    async def add_segments(
        self, hashes: Probe, build_segment: Callable[[Probe, ProbeResult, int], Segment | None]
    ) -> ProbeResult:
        """Commit prepared content as one upload, and return what was stored of `hashes` before.

        `build_segment` receives the hashes of one shard, their lookup and the upload's sequence.
        """
        for _ in range(MAX_ATTEMPT_COUNT):
            manifest = await self._wait_for_priority()
            probes, results = await self._probe_parts(manifest, hashes)
            writes = []
            for part, (probe, result) in enumerate(zip(probes, results, strict=True)):
                if segment := build_segment(probe, result, manifest.sequence + 1):
                    placed = _place_segment(manifest, part, segment)
                    writes.append(self._writer.write_segment(manifest, *placed))
            written = await asyncio.gather(*writes)
            if not written or await self._commit_segments(manifest, manifest.sequence + 1, written):
                return concatenate_results(results)
        raise UnavailableError(f"the write conflicted with {MAX_ATTEMPT_COUNT} uploads; retry it")

    async def _commit_batches(
        self,
        batches: list[FrameBatch],
        precondition: Precondition | None,
        attach: ResultAttachment | None = None,
    ) -> GroupResult:
        """Commit `batches` as one sequence."""
        for _ in range(MAX_ATTEMPT_COUNT):
            earlier, attempt = list(self._attempts), _Attempt()
            self._attempts.append(attempt)
            try:
                if time.monotonic() < self._serial_until:
                    while earlier:
                        await earlier.pop().is_finished.wait()
                result = await self._run_attempt(batches, attempt, earlier, precondition, attach)
                if result is not None:
                    attempt.is_committed = True
                    return result
            except StaleIndexError:
                continue
            finally:
                self._attempts.remove(attempt)
                attempt.is_deduplicated.set()
                attempt.is_finished.set()
            self._serial_until = time.monotonic() + CONFLICT_SECONDS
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

    async def _run_attempt(
        self,
        batches: list[FrameBatch],
        attempt: _Attempt,
        earlier: Sequence[_Attempt],
        precondition: Precondition | None,
        attach: ResultAttachment | None,
    ) -> GroupResult | None:
        """Return the result once it is valid and durable, or `None` after a conflict."""
        manifest = await self._wait_for_priority()
        manifest.check_not_suspended()
        batch = concatenate_batches(batches)
        is_small = max(map(len, batches)) <= MAX_SMALL_BATCH_ROW_COUNT
        # For a small batch, the switch to a thread takes longer than the step.
        run_step = run_inline if is_small else self._run_in_thread
        erased_units = await self._manifests.read_erased_units(manifest)
        snapshot, part_count = await self._indexes.read_snapshot(), _count_parts(manifest)
        upload = await run_step(lambda: Upload(batch, part_count, erased_units, snapshot.index))
        await snapshot.register_upload(upload)
        precondition = snapshot.extend_precondition(upload, precondition)
        probe_results = await self._probe_upload(manifest, upload)
        predecessors = await _find_predecessors(earlier, manifest)
        pending = list(predecessors.values())
        # This step is serial across batches, so it must not queue behind the builders.
        run_serial_step = run_inline if is_small else asyncio.to_thread
        accepted = await run_serial_step(
            lambda: _accept_rows(upload, probe_results, manifest.sequence, pending)
        )
        if len(accepted.fingerprints):
            attempt.outcome = manifest, accepted
        attempt.is_deduplicated.set()
        written = await self._write_rows(manifest, upload, accepted, is_small)
        for predecessor in predecessors:
            await predecessor.is_finished.wait()
            if not predecessor.is_committed:
                return None
        results = _split_result(batches, accepted, manifest.min_sequence)
        attachment = functools.partial(attach, results) if attach else None
        if written and not await self._commit_segments(
            manifest, accepted.sequence, written, precondition, attachment
        ):
            return None
        return GroupResult(results, bool(written))

    async def _run_in_thread(self, step: Callable[[], T]) -> T:
        return await asyncio.wrap_future(self._builders.submit(step))

    async def _probe_upload(self, manifest: Manifest, upload: Upload) -> list[ProbeResult]:
        part_count = _count_parts(manifest)
        queries = {part: ProbeQuery(upload.get_probe(part)) for part in range(part_count)}
        read = ShardRead(part_count, queries, ProbeResult)
        return await self._reader.read_all_shards(manifest, read)

    async def _write_rows(
        self, manifest: Manifest, upload: Upload, accepted: AcceptedRows, is_small: bool
    ) -> list[WrittenSegment]:
        """Send each large segment while the next one is built."""
        segments = (_place_segment(manifest, *item) for item in upload.serialize_rows(accepted))
        if is_small:
            return await self._writer.append_segments(manifest, list(segments))
        writes = []
        try:
            while placed := await self._run_in_thread(lambda: next(segments, None)):
                writes.append(asyncio.create_task(self._writer.write_segment(manifest, *placed)))
            return await asyncio.gather(*writes)
        finally:
            _cancel_tasks(writes)

    async def _commit_segments(
        self,
        base: Manifest,
        sequence: int,
        written: Sequence[WrittenSegment],
        precondition: Precondition | None = None,
        attachment: Attachment | None = None,
    ) -> bool:
        upload_id = self._manifests.create_upload_id()
        entries = defaultdict(list)
        for segment in written:
            entries[segment.shard_index].append(segment.entry)

        def add_upload(current: Manifest) -> Manifest:
            if upload_id in current.recent_upload_ids:
                return current
            if not (
                current.sequence + 1 == sequence
                and current.has_same_shards(base)
                and current.suspended_at == base.suspended_at
                and current.erasure_count == base.erasure_count
                and all(segment.is_committable(current) for segment in written)
            ):
                return replace(current, waiting_server=current.waiting_server or self._server_name)
            if current.waiting_server == self._server_name:
                current = replace(current, waiting_server=None)
            return current.add_upload(entries, upload_id)

        manifest = await self._manifests.update(add_upload, precondition, attachment)
        return upload_id in manifest.recent_upload_ids
