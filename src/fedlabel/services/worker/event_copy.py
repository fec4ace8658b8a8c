"""A worker's copy of the site's label events. See journal/event-copies.md.

A record never changes, except that an erasure shortens it. So the shorter of two values prevails,
and writes may arrive in any order, any number of times.
"""

import asyncio
import contextlib
import logging
import sqlite3
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from xxhash import xxh3_64_digest

from fedlabel.errors import UnavailableError
from fedlabel.storage.node.files import PRIVATE_MODE, sync_directory

EVENTS_WRITE_PATH = "/v1/events/write"
EVENTS_ERASE_PATH = "/v1/events/erase"
EVENTS_DELETE_PATH = "/v1/events/delete"
EVENTS_MISSING_PATH = "/v1/events/missing"
EVENTS_READ_PATH = "/v1/events/read"
_READ_BYTES = 8 << 20
_SCHEMA = """
PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA secure_delete = ON;
CREATE TABLE IF NOT EXISTS records (key TEXT PRIMARY KEY, checksum BLOB, value BLOB);
"""
_UPSERT = """
INSERT INTO records VALUES (?, ?, ?) ON CONFLICT (key) DO UPDATE
SET checksum = excluded.checksum, value = excluded.value
WHERE length(excluded.value) < length(value)
"""

T = TypeVar("T")
Records = dict[str, bytes]

_logger = logging.getLogger(__name__)


def merge_copies(target: Records, source: Mapping[str, bytes]) -> None:
    for key, value in source.items():
        target[key] = min(target.get(key, value), value, key=len)


def _compute_checksum(key: str, value: bytes) -> bytes:
    return xxh3_64_digest(key.encode() + value)


class EventDatabase:
    """A SQLite file. One thread runs all requests, so that none waits behind a scan."""

    def __init__(self, data_directory: Path) -> None:
        self._path = data_directory / "events" / "events.sqlite"
        self._connection: sqlite3.Connection | None = None
        self._inode = 0
        self._executor = ThreadPoolExecutor(1, "events")

    async def write_records(self, records: Records) -> None:
        rows = ((key, _compute_checksum(key, value), value) for key, value in records.items())
        await self._run(lambda connection: connection.executemany(_UPSERT, rows))

    async def erase_records(self, records: Records) -> str:
        """Like `write_records`, and no file keeps the bytes of the former values.

        This needs free space. If the disk fails, keep all other records and return the error.
        """

        def rewrite_files(connection: sqlite3.Connection) -> None:
            # `secure_delete` leaves the copies of cells that SQLite has moved between pages.
            connection.executescript("VACUUM; PRAGMA wal_checkpoint(TRUNCATE);")

        try:
            await self.write_records(records)
            await self._run(rewrite_files)
        except UnavailableError as error:
            return str(error)
        return ""

    async def delete_records(self, _: None = None) -> None:
        """Delete the whole copy, which needs no free space. The servers refill it."""
        await asyncio.wrap_future(self._executor.submit(self._delete_files))

    async def find_missing(self, keys: list[str]) -> list[str]:
        query = "SELECT 1 FROM records WHERE key = ?"
        return await self._run(
            lambda connection: [
                key for key in keys if not connection.execute(query, [key]).fetchone()
            ]
        )

    async def read_records(self, after: str) -> Records:
        """Return the next intact records in key order, or none at the end."""

        def read_page(connection: sqlite3.Connection) -> Records:
            records, byte_count = {}, 0
            query = "SELECT * FROM records WHERE key > ? ORDER BY key"
            with contextlib.closing(connection.execute(query, [after])) as rows:
                for key, checksum, value in rows:
                    if not isinstance(value, bytes) or checksum != _compute_checksum(key, value):
                        _logger.error("skipping corrupt record %s of %s", key, self._path)
                        continue
                    records[key], byte_count = value, byte_count + len(key) + len(value)
                    if byte_count >= _READ_BYTES:
                        break
            return records

        return await self._run(read_page)

    async def _run(self, action: Callable[[sqlite3.Connection], T]) -> T:
        return await asyncio.wrap_future(self._executor.submit(self._run_transaction, action))

    def _run_transaction(self, action: Callable[[sqlite3.Connection], T]) -> T:
        try:
            with self._connect() as connection:
                return action(connection)
        except (sqlite3.Error, OSError) as error:
            if type(error) is sqlite3.DatabaseError:  # SQLITE_CORRUPT or SQLITE_NOTADB
                _logger.error("deleting corrupt file %s: %s", self._path, error)
                self._delete_files()
            raise UnavailableError(f"cannot use {self._path}: {error}") from error

    def _connect(self) -> sqlite3.Connection:
        """Open the file again if the data directory was replaced."""
        if self._connection and self._path.exists() and self._path.stat().st_ino == self._inode:
            return self._connection
        self._close_connection()
        self._path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._path.touch(PRIVATE_MODE)
        connection = sqlite3.connect(self._path)
        connection.executescript(_SCHEMA)
        sync_directory(self._path.parent.parent)
        self._connection, self._inode = connection, self._path.stat().st_ino
        return connection

    def _close_connection(self) -> None:
        if self._connection:
            self._connection.close()
        self._connection = None

    def _delete_files(self) -> None:
        self._close_connection()
        for path in self._path.parent.glob(f"{self._path.name}*"):
            path.unlink()
