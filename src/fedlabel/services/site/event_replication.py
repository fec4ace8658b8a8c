"""Copies label events to the workers before they are acknowledged. See journal/event-copies.md.

Labeling must continue without workers, so every wait is bounded, and a background pass sends what
a worker has missed.
"""

import asyncio
import contextlib
import itertools
from collections.abc import Mapping, Sequence
from typing import NoReturn, TypeVar

from fedlabel.errors import FedlabelError, UnavailableError
from fedlabel.services.site.labels import log
from fedlabel.services.site.labels.copies import EventCopier, extract_records, read_erasure_records
from fedlabel.services.site.labels.guards import DEPARTURE_KEY
from fedlabel.services.site.labels.imports import IMPORT_WRITE_POLICY, LAST_IMPORT_KEY
from fedlabel.services.site.labels.pages import PAGE_SUFFIX
from fedlabel.services.site.slot_queue import TURNS_KEY
from fedlabel.services.web.concurrency import CoalescedRead, discard_result, run_periodically
from fedlabel.services.web.fencing import delay_response
from fedlabel.services.worker import event_copy
from fedlabel.services.worker.client.links import WorkerLinks
from fedlabel.services.worker.erased_units import DONE_ERASURE_PREFIX
from fedlabel.services.worker.event_copy import Records
from fedlabel.services.worker.transport import TRANSFER_TIMEOUT_SECONDS
from fedlabel.storage.store.interface import Store

_MAX_WORKER_COUNT = 3
_WAIT_SECONDS = 1.0
_IMPORT_WAIT_SECONDS = 20.0
_REQUEST_TIMEOUT_SECONDS = 3.0
_RETRY_SECONDS = 2.0
_PASS_INTERVAL_COUNT = 10
"""A worker without a failure gets a pass after this many times `_RETRY_SECONDS`."""

T = TypeVar("T")


class _RewriteError(UnavailableError):
    """A worker has answered, but its disk is full or has failed."""


class _WorkerCopy:
    """A `CopyTarget`."""

    def __init__(
        self, store: Store, links: WorkerLinks, worker: str, staged_pages: Records
    ) -> None:
        self._links, self._worker = links, worker
        self._copier = EventCopier(store, self, staged_pages)
        self.passes = CoalescedRead(self._run_pass)
        self._unsent_records: Records = {}
        self._flushes = CoalescedRead(self._flush_records)
        self.is_silent = False
        """A request has timed out since the last pass, so no client waits for this worker."""
        self.has_failed = False
        """A request has failed since the last pass."""

    @property
    def is_current(self) -> bool:
        return bool(self._copier.revisions) and not self.has_failed

    async def find_missing(self, keys: list[str]) -> list[str]:
        return await self._call(event_copy.EVENTS_MISSING_PATH, keys, list[str])

    async def write_records(self, records: Records) -> None:
        await self._call(event_copy.EVENTS_WRITE_PATH, records, type(None))

    async def erase_records(self, records: Records) -> None:
        """The erasures' markers come last, so that a pass repeats an unfinished rewrite."""
        markers = {key: b"" for key in records if key.startswith(DONE_ERASURE_PREFIX)}
        pages = {key: value for key, value in records.items() if key not in markers}
        path, seconds = event_copy.EVENTS_ERASE_PATH, TRANSFER_TIMEOUT_SECONDS
        if error := await self._links.call(self._worker, path, pages, str, seconds):
            self.has_failed = True
            raise _RewriteError(f"worker {self._worker} needs free space for an erasure: {error}")
        await self.write_records(markers)

    async def delete_records(self) -> None:
        self.has_failed = True
        path = event_copy.EVENTS_DELETE_PATH
        await self._links.call(self._worker, path, None, type(None), TRANSFER_TIMEOUT_SECONDS)

    def send_commit(
        self, expected: Mapping[str, int], writes: log.Writes, needs_pass: bool
    ) -> asyncio.Task[None]:
        """A pass reads the store, so it also covers an event whose first server has failed."""
        copied = self._copier.revisions
        # A label needs its class table. A claim also needs its pick, which has rewritten the head.
        keys = list(copied) if TURNS_KEY in writes else [log.CLASSES_KEY]
        if needs_pass or not copied or any(expected.get(key, 0) > copied[key] for key in keys):
            return self.passes.start_read()
        self._unsent_records |= extract_records(writes, self._copier.generation)
        return self._flushes.start_read()

    async def _flush_records(self) -> None:
        """Concurrent commits share one request and one sync."""
        records, self._unsent_records = self._unsent_records, {}
        await self.write_records(records)

    async def _run_pass(self) -> None:
        await self._copier.copy_records()
        await self.write_records({})  # An idle pass must also notice the worker's return.
        self.is_silent = self.has_failed = False

    async def _call(self, path: str, message: object, reply_type: type[T]) -> T:
        links, timeout_seconds = self._links, _REQUEST_TIMEOUT_SECONDS
        try:
            return await links.call(self._worker, path, message, reply_type, timeout_seconds)
        except UnavailableError as error:
            self.has_failed = True
            self.is_silent |= isinstance(error.__cause__, TimeoutError)
            raise


class EventReplicator:
    def __init__(self, store: Store, links: WorkerLinks) -> None:
        self._store, self._links = store, links
        self._copies: dict[str, _WorkerCopy] = {}
        self._staged_pages: Records = {}
        """Those of this server's open import."""
        self._tasks: set[asyncio.Task[None]] = set()

    def has_working_copy(self) -> bool:
        return not all(copy.has_failed for copy in self._list_copies())

    async def copy_commit(self, expected: Mapping[str, int], writes: log.Writes) -> None:
        """Send a committed transaction. If it answers a client, wait until one worker has it."""
        has_records, is_import = bool(extract_records(writes, 0)), LAST_IMPORT_KEY in writes
        is_acknowledged = DEPARTURE_KEY in expected and log.HEAD_KEY in expected
        if IMPORT_WRITE_POLICY.lock_key in expected:
            pages = {key: value for key, value in writes.items() if key.endswith(PAGE_SUFFIX)}
            self._staged_pages.update((key, value) for key, value in pages.items() if value)
        if has_records or is_acknowledged:
            has_batch = has_records and any(key.startswith(log.OPEN_PREFIX) for key in writes)
            needs_pass = is_import or (is_acknowledged and not has_batch)
            copies = [copy for copy in self._list_copies() if not copy.is_silent]
            tasks = [self._track(copy.send_commit(expected, writes, needs_pass)) for copy in copies]
            if is_acknowledged:
                seconds = _IMPORT_WAIT_SECONDS if is_import else _WAIT_SECONDS
                wait = self._track(asyncio.create_task(_wait_for_first(tasks, seconds)))
                if is_import:
                    wait.add_done_callback(lambda _: self._staged_pages.clear())
                await delay_response(wait)
        if IMPORT_WRITE_POLICY.lock_key in writes and not is_import:
            self._staged_pages.clear()

    async def erase_units(self, units: Sequence[int]) -> None:
        """Remove the bodies of `units` from every worker. In turn, because each rewrites a file.

        A worker that cannot rewrite its copy deletes it, but only once another one is complete.
        One process at a time may call this.
        """
        records = await read_erasure_records(self._store, units)
        copies = list(map(self._get_copy, self._links.list_worker_names()))
        errors: dict[_WorkerCopy, _RewriteError] = {}
        for copy in copies:
            try:
                await copy.erase_records(records)
            except _RewriteError as error:
                errors[copy] = error
        if not errors:
            return
        for survivor in (copy for copy in copies if copy not in errors):
            with contextlib.suppress(UnavailableError):
                await survivor.passes.read()
                break
        else:
            raise UnavailableError("; ".join(map(str, errors.values())))
        for copy in errors:
            await copy.delete_records()

    async def run_passes(self) -> NoReturn:
        intervals = itertools.cycle(range(_PASS_INTERVAL_COUNT))
        await run_periodically(
            "copying events", lambda: self.start_passes(next(intervals) > 0), _RETRY_SECONDS
        )

    async def start_passes(self, skips_healthy: bool = False) -> None:
        for copy in self._list_copies():
            if not (skips_healthy and copy.is_current):
                self._track(copy.passes.start_read())

    async def cancel_tasks(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _track(self, task: asyncio.Task[None]) -> asyncio.Task[None]:
        if task not in self._tasks:
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)
            task.add_done_callback(discard_result)
        return task

    def _get_copy(self, worker: str) -> _WorkerCopy:
        if worker not in self._copies:
            self._copies[worker] = _WorkerCopy(self._store, self._links, worker, self._staged_pages)
        return self._copies[worker]

    def _list_copies(self) -> list[_WorkerCopy]:
        """Prefer workers on different hosts."""
        hosts = self._links.get_worker_hosts()
        first_workers = {host: worker for worker, host in reversed(hosts.items())}.values()
        workers = sorted(hosts, key=lambda worker: worker not in first_workers)
        return list(map(self._get_copy, workers[:_MAX_WORKER_COUNT]))


async def _wait_for_first(tasks: Sequence[asyncio.Task[None]], timeout_seconds: float) -> None:
    for task in asyncio.as_completed(tasks, timeout=timeout_seconds):
        with contextlib.suppress(TimeoutError, FedlabelError):
            await task
            return


async def read_worker_copies(links: WorkerLinks, skips_unreachable: bool = False) -> Records:
    """Return the union of the copies."""
    records: Records = {}
    for worker in links.list_worker_names():
        path, after = event_copy.EVENTS_READ_PATH, ""
        with contextlib.suppress(*[UnavailableError] * skips_unreachable):
            while page := await links.call(worker, path, after, Records, TRANSFER_TIMEOUT_SECONDS):
                event_copy.merge_copies(records, page)
                after = max(page)
    return records
