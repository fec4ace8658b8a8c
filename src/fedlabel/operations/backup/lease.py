"""The exclusive right to write to one backup location, held through the site store."""

import asyncio
import contextlib
import secrets
from collections.abc import AsyncIterator
from typing import Any

from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.errors import ConflictError
from fedlabel.services.site.backup_status import BACKUP_PREFIX, BackupRecord
from fedlabel.services.web.concurrency import run_periodically
from fedlabel.storage.store.gateway import StoreFullError
from fedlabel.storage.store.interface import ABSENT, Item, Store

_HEARTBEAT_SECONDS = 1.0
_TAKEOVER_SECONDS = 6.0
"""A holder without a heartbeat for this long is replaced, and its next `renew` fails."""


class BackupLease:
    def __init__(self, store: Store, location: str) -> None:
        self.record = BackupRecord(location)
        self._store = store
        self._key = BACKUP_PREFIX + codec.compute_digest(location).hex()[:16]
        self._writer_id = ""
        """Empty while the store is full: a backup must remain possible then."""
        self._lock = asyncio.Lock()

    async def acquire(self) -> None:
        if item := await self._store.get(self._key):
            self.record = codec.decode(item.value, BackupRecord)
        for _ in range(int(_TAKEOVER_SECONDS / _HEARTBEAT_SECONDS) if self.record.writer_id else 0):
            await asyncio.sleep(_HEARTBEAT_SECONDS)
            if await self._store.get(self._key) != item:
                break
        self.record = replace(self.record, writer_id=secrets.token_hex(8), error=None)
        with contextlib.suppress(StoreFullError):
            if not await self._write_record(item):
                raise ConflictError(
                    f"another backup is writing to {self.record.location}; "
                    "retry when it has finished"
                )
            self._writer_id = self.record.writer_id

    def update_record(self, **changes: Any) -> None:
        self.record = replace(self.record, **changes)

    async def renew(self) -> None:
        """Store the record. Call it before replacing or deleting an object."""
        async with self._lock:
            with contextlib.suppress(StoreFullError):
                while self._writer_id:
                    item = await self._store.get(self._key)
                    if (
                        not item
                        or codec.decode(item.value, BackupRecord).writer_id != self._writer_id
                    ):
                        raise ConflictError(
                            f"another backup has taken over {self.record.location}, or the site's "
                            "store was erased, rolled back or restored"
                        )
                    if await self._write_record(item):
                        return

    async def _write_record(self, item: Item | None) -> int | None:
        expected = {self._key: item.revision if item else ABSENT}
        return await self._store.commit(expected, {self._key: codec.encode(self.record)})


@contextlib.asynccontextmanager
async def hold_lease(store: Store, location: str) -> AsyncIterator[BackupLease]:
    await (lease := BackupLease(store, location)).acquire()
    heartbeats = asyncio.create_task(run_periodically("the lease", lease.renew, _HEARTBEAT_SECONDS))
    try:
        yield lease
    finally:
        heartbeats.cancel()
        lease.update_record(writer_id="")
        with contextlib.suppress(Exception):
            await lease.renew()
