"""A backup that copies new label events every two seconds, and takes snapshots in between."""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import NoReturn

from fedlabel.errors import ConflictError, FedlabelError
from fedlabel.operations.backup.archive import EventPack, Snapshot
from fedlabel.operations.backup.create import BackupWriter, open_backup
from fedlabel.services.site.evaluation.schedule import compute_delay_seconds
from fedlabel.services.site.labels.copies import EventCopier, MemoryCopy
from fedlabel.services.site.labels.guards import REGRESSION_KEY, REGRESSION_MESSAGE, read_generation
from fedlabel.services.worker.erased_units import DONE_ERASURE_PREFIX
from fedlabel.services.worker.event_copy import Records, merge_copies
from fedlabel.storage.node.accounts import ACCOUNTS_KEY
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.node.federation_file import watch_federation
from fedlabel.storage.store.log import HEAD_KEY
from fedlabel.storage.store.memory import MemoryStore

POLL_SECONDS = 2.0
SNAPSHOT_INTERVAL_SECONDS = 600.0
"""A round, an erasure and a change of accounts each cause a snapshot sooner."""
_RETRY_SECONDS = 10.0
_MAX_PACK_BYTES = 16 << 20

_logger = logging.getLogger(__name__)


class _PackWriter:
    """A `CopyTarget` that collects records, until `flush_records` writes them as one object."""

    def __init__(self, writer: BackupWriter) -> None:
        self._writer = writer
        self._known_keys: set[str] = set()
        self._records: Records = {}
        self._byte_count = 0

    async def learn_keys(self, snapshot: Snapshot) -> None:
        await EventCopier(MemoryStore(snapshot.items), copy := MemoryCopy()).copy_records()
        self._known_keys.update(copy.records)

    async def find_missing(self, keys: list[str]) -> list[str]:
        return [key for key in keys if key not in self._known_keys]

    async def write_records(self, records: Records) -> None:
        merge_copies(self._records, records)
        self._known_keys.update(records)
        self._byte_count += sum(map(len, records.values()))
        if self._byte_count > _MAX_PACK_BYTES:
            await self.flush_records(0.0)

    erase_records = write_records

    async def flush_records(self, saved_at: float) -> None:
        if self._records:
            pack = EventPack(saved_at, self._records)
            await asyncio.to_thread(self._writer.archive.write_pack, pack)
            self._records, self._byte_count = {}, 0


class _Follower:
    def __init__(self, writer: BackupWriter, report_snapshot: Callable[[Snapshot], None]) -> None:
        self._writer, self._store, self._report_snapshot = writer, writer.store, report_snapshot
        self._get_federation = watch_federation(writer.config)
        self._packs = _PackWriter(writer)
        self._copier = EventCopier(writer.store, self._packs)
        self._pack_lock = asyncio.Lock()
        self._errors: dict[str, str] = {}
        self._polled_state = self._saved_state = (-1, -1)
        """The revision of the site log or the accounts, and the number of finished erasures."""
        self._due_time = self._retry_time = -math.inf

    async def follow_events(self) -> NoReturn:
        await self._writer.is_successor.wait()
        assert self._writer.snapshot is not None
        await self._packs.learn_keys(self._writer.snapshot)
        await self._repeat("copying labels", self._copy_events)

    async def follow_snapshots(self) -> NoReturn:
        await self._repeat("the snapshot", self._write_due_snapshot)

    async def _repeat(self, name: str, action: Callable[[], Awaitable[None]]) -> NoReturn:
        """Only a conflict ends the backup: its content must then stay as it is."""
        while True:
            next_time = time.monotonic() + POLL_SECONDS
            try:
                await action()
                if self._errors.pop(name, None):
                    _logger.warning("%s works again", name)
            except (FedlabelError, OSError) as error:
                if name not in self._errors and not isinstance(error, ConflictError):
                    _logger.warning("%s failed, and is retried: %s", name, error)
                self._errors[name] = f"{name} failed: {error}"
                if isinstance(error, ConflictError):
                    raise
            finally:
                self._writer.lease.update_record(error=min(self._errors.values(), default=None))
            await asyncio.sleep(next_time - time.monotonic())

    async def _copy_events(self) -> None:
        saved_at = self._writer.clock()
        if await self._store.get(REGRESSION_KEY):
            raise ConflictError(REGRESSION_MESSAGE)
        if self._copier.revisions and await read_generation(self._store) != self._copier.generation:
            raise ConflictError("the site was restored; start a backup to a new location")
        async with self._pack_lock:
            await self._copier.copy_records()
            await self._packs.flush_records(saved_at)
        await self._writer.lease.renew()  # It fails if the store was emptied.
        self._writer.lease.update_record(saved_at=saved_at)

    async def _write_due_snapshot(self) -> None:
        """Wait until the log rests, because the load of a snapshot would show in reply times."""
        if await asyncio.to_thread(self._writer.archive.refresh_keys, self._writer.config):
            self._due_time = -math.inf
        items = filter(None, await self._store.get_many([HEAD_KEY, ACCOUNTS_KEY]))
        revision = max((item.revision for item in items), default=0)
        state = revision, await self._store.count_keys(DONE_ERASURE_PREFIX)
        is_resting, self._polled_state = state == self._polled_state, state
        is_due = time.monotonic() >= self._due_time or (is_resting and state != self._saved_state)
        if not is_due:
            return
        timing = self._get_federation().timing
        if timing.has_planned_holds and self._writer.is_successor.is_set():
            await asyncio.sleep(compute_delay_seconds(timing, self._writer.clock()))
        await asyncio.sleep(max(0, self._retry_time - time.monotonic()))
        self._retry_time = time.monotonic() + _RETRY_SECONDS
        async with self._pack_lock:  # Each record that was read before an erasure is then listed.
            await self._packs.flush_records(0.0)
            names = await asyncio.to_thread(self._writer.archive.list_objects)
        self._report_snapshot(await self._writer.write_snapshot(names))
        self._saved_state, self._due_time = state, time.monotonic() + SNAPSHOT_INTERVAL_SECONDS


async def run_continuous_backup(
    config: NodeConfig, location: str | Path, report_snapshot: Callable[[Snapshot], None]
) -> None:
    """Run until cancelled. Raise `ConflictError` once the store no longer continues the backup."""
    async with open_backup(config, location) as writer:
        writer.lease.update_record(is_continuous=True)
        follower = _Follower(writer, report_snapshot)
        loops = follower.follow_events(), follower.follow_snapshots()
        tasks = list(map(asyncio.create_task, loops))
        try:
            await asyncio.gather(*tasks)
        except asyncio.CancelledError:
            writer.lease.update_record(is_continuous=False, error=None)
            raise
        finally:
            for task in tasks:
                task.cancel()
