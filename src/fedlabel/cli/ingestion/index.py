"""The watcher's record of directories and files, in SQLite, so that memory does not follow them.

An entry with a `due_at` has work pending from that time on: a directory's listing, or a file's
upload. A file without one has been uploaded at its stored version.
"""

import os
import sqlite3
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any, NamedTuple

from fedlabel.storage.node.files import FileVersion

FORMAT_VERSION = 2
NAMED_FILES_ID = 0
"""The directory with an empty path, whose files are named by their absolute paths."""

_SCHEMA = f"""
BEGIN;
CREATE TABLE directories (
    id INTEGER PRIMARY KEY AUTOINCREMENT, path BLOB UNIQUE NOT NULL,
    inode INTEGER, mtime INTEGER, size INTEGER, due_at REAL, is_leaf INTEGER NOT NULL DEFAULT 0
);
CREATE INDEX due_directories ON directories (id) WHERE due_at IS NOT NULL;
CREATE INDEX directories_by_kind ON directories (is_leaf, id);
CREATE TABLE files (
    directory_id INTEGER, name BLOB, inode INTEGER, mtime INTEGER, size INTEGER, due_at REAL,
    failure_count INTEGER NOT NULL DEFAULT 0, PRIMARY KEY (directory_id, name)
) WITHOUT ROWID;
CREATE INDEX due_files ON files (directory_id, name) WHERE due_at IS NOT NULL;
CREATE TABLE settings (name TEXT PRIMARY KEY, value);
INSERT INTO directories (id, path) VALUES ({NAMED_FILES_ID}, x'');
PRAGMA user_version = {FORMAT_VERSION};
COMMIT;
"""
_SELECT_DIRECTORIES = "SELECT id, path, inode, mtime, size, due_at FROM directories"
_FILE_COLUMNS = "directory_id, path, name, files.inode, files.mtime, files.size, failure_count"
_JOIN_DIRECTORIES = "CROSS JOIN directories ON id = directory_id"
_IN_SUBTREE = "(path = :path OR (path > :prefix AND path < :end))"
_CACHE_KIBIBYTES = 32 * 1024


def wrap_integer(value: int) -> int:
    """Return `value` modulo 2**64 as SQLite stores it. SMB has larger inode numbers and times."""
    return (value + (1 << 63)) % (1 << 64) - (1 << 63)


def wrap_version(version: FileVersion) -> FileVersion:
    return wrap_integer(version[0]), wrap_integer(version[1]), version[2]


class DirectoryRecord(NamedTuple):
    directory_id: int
    path: str
    version: FileVersion | None
    """Read before the last listing."""
    due_at: float | None


class FileRecord(NamedTuple):
    directory_id: int
    name: bytes
    path: str
    version: FileVersion
    failure_count: int


def _describe_subtree(path: str) -> dict[str, Any]:
    prefix = os.fsencode(path).rstrip(b"/")
    return {"path": os.fsencode(path), "prefix": prefix + b"/", "end": prefix + b"0"}


class FileIndex:
    """Versions are those of `wrap_version`. A crash can undo changes, but only the last ones."""

    def __init__(self, path: Path | None) -> None:
        """Without `path`, the index is a temporary file."""
        self._connection = sqlite3.connect(path or "", timeout=0)
        self._execute = self._connection.execute
        try:
            # This mode excludes a second watcher, and lets the log work without shared memory.
            self._execute("PRAGMA locking_mode = EXCLUSIVE")
            version = self._execute("PRAGMA user_version").fetchone()[0]
            is_empty = not self._execute("SELECT 1 FROM sqlite_schema").fetchone()
            if version != FORMAT_VERSION and not is_empty:
                raise sqlite3.DatabaseError(f"format version {version} is not {FORMAT_VERSION}")
            self._execute("PRAGMA journal_mode = WAL")
            self._execute("PRAGMA synchronous = NORMAL")
            self._execute(f"PRAGMA cache_size = -{_CACHE_KIBIBYTES}")
            self._execute(f"PRAGMA journal_size_limit = {_CACHE_KIBIBYTES * 1024}")
            if is_empty:
                self._connection.executescript(_SCHEMA)
        except sqlite3.Error:
            self.close()
            raise

    def commit(self) -> None:
        self._connection.commit()

    def close(self) -> None:
        self._connection.close()

    def get_setting(self, name: str, default: Any) -> Any:
        row = self._execute("SELECT value FROM settings WHERE name = ?", (name,)).fetchone()
        return row[0] if row else default

    def set_setting(self, name: str, value: object) -> None:
        self._execute("REPLACE INTO settings VALUES (?, ?)", (name, value))

    def reset_due_times(self, file_due_at: float) -> None:
        """The times of an earlier process belong to another monotonic clock."""
        self._execute("UPDATE directories SET due_at = 0 WHERE due_at IS NOT NULL")
        self._execute(
            "UPDATE files INDEXED BY due_files SET due_at = ?, failure_count = 0 "
            "WHERE due_at IS NOT NULL",
            (file_due_at,),
        )

    # Directories

    def _select_directories(self, clause: str, *parameters: object) -> list[DirectoryRecord]:
        rows = self._execute(f"{_SELECT_DIRECTORIES} {clause}", parameters)
        return [
            DirectoryRecord(
                row[0], os.fsdecode(row[1]), None if row[2] is None else row[2:5], row[5]
            )
            for row in rows
        ]

    def find_directories(self, paths: Iterable[str]) -> list[DirectoryRecord]:
        keys = list(map(os.fsencode, paths))
        return self._select_directories(f"WHERE path IN ({','.join('?' * len(keys))})", *keys)

    def list_directories(
        self, after_id: int, limit: int, is_leaf: bool | None = None
    ) -> list[DirectoryRecord]:
        condition = "" if is_leaf is None else f"AND is_leaf = {is_leaf:d}"
        clause = f"WHERE id > ? {condition} ORDER BY id LIMIT ?"
        return self._select_directories(clause, after_id, limit)

    def list_due_directories(self, now: float, after_id: int, limit: int) -> list[DirectoryRecord]:
        clause = "INDEXED BY due_directories WHERE id > ? AND due_at <= ? ORDER BY id LIMIT ?"
        return self._select_directories(clause, after_id, now, limit)

    def list_newest_directories(self, limit: int) -> list[DirectoryRecord]:
        return self._select_directories("WHERE id > 0 ORDER BY mtime DESC LIMIT ?", limit)

    def schedule_directory(self, path: str) -> None:
        """Make the listing of `path` due now, and add the directory if it is new."""
        key = (os.fsencode(path),)
        if not self._execute("UPDATE directories SET due_at = 0 WHERE path = ?", key).rowcount:
            self._execute("INSERT INTO directories (path, due_at) VALUES (?, 0)", key)

    def record_listing(
        self, directory_id: int, version: FileVersion | None, is_leaf: bool, due_at: float | None
    ) -> None:
        self._execute(
            "UPDATE directories SET inode = ?, mtime = ?, size = ?, is_leaf = ?, due_at = ? "
            "WHERE id = ?",
            (*(version or [None] * 3), is_leaf, due_at, directory_id),
        )

    def remove_subtree(self, path: str) -> None:
        self._remove_directories(_IN_SUBTREE, _describe_subtree(path))

    def keep_subtrees(self, paths: Sequence[str]) -> None:
        """Remove each directory that is not at or below one of `paths`."""
        self._execute("CREATE TEMP TABLE roots (root BLOB, prefix BLOB, end BLOB)")
        self._connection.executemany(
            "INSERT INTO roots VALUES (:path, :prefix, :end)", map(_describe_subtree, paths)
        )
        is_kept = "SELECT 1 FROM roots WHERE path = root OR (path > prefix AND path < end)"
        self._remove_directories(f"id > 0 AND NOT EXISTS ({is_kept})", {})
        self._execute("DROP TABLE roots")

    def _remove_directories(self, condition: str, parameters: dict[str, Any]) -> None:
        ids = f"SELECT id FROM directories WHERE {condition}"
        self._execute(f"DELETE FROM files WHERE directory_id IN ({ids})", parameters)
        self._execute(f"DELETE FROM directories WHERE {condition}", parameters)

    def move_subtree(self, path: str, new_path: str) -> None:
        self.remove_subtree(new_path)
        self._execute(
            "UPDATE directories SET path = CAST(:new_path || substr(path, 1 + length(:path)) "
            f"AS BLOB) WHERE {_IN_SUBTREE}",
            _describe_subtree(path) | {"new_path": os.fsencode(new_path)},
        )

    # Files

    def _select_files(self, source: str, clause: str, *parameters: object) -> list[FileRecord]:
        query = f"SELECT {_FILE_COLUMNS} FROM {source} {_JOIN_DIRECTORIES} {clause}"
        return [
            FileRecord(
                row[0],
                row[2],
                os.fsdecode(row[1].rstrip(b"/") + b"/" + row[2] if row[1] else row[2]),
                row[3:6],
                row[6],
            )
            for row in self._execute(query, parameters)
        ]

    def get_file_versions(
        self, directory_id: int, names: Sequence[bytes]
    ) -> dict[bytes, FileVersion]:
        rows = self._execute(
            "SELECT name, inode, mtime, size FROM files "
            f"WHERE directory_id = ? AND name IN ({','.join('?' * len(names))})",
            (directory_id, *names),
        )
        return {row[0]: row[1:] for row in rows}

    def list_files(self, after: tuple[int, bytes], limit: int) -> list[FileRecord]:
        clause = "WHERE (directory_id, name) > (?, ?) ORDER BY directory_id, name LIMIT ?"
        return self._select_files("files", clause, *after, limit)

    def list_due_files(self, now: float, limit: int) -> list[FileRecord]:
        clause = "WHERE files.due_at <= ? ORDER BY directory_id, name LIMIT ?"
        return self._select_files("files INDEXED BY due_files", clause, now, limit)

    def list_newest_files(self, limit: int) -> list[FileRecord]:
        source = "(SELECT * FROM files ORDER BY mtime DESC LIMIT ?) AS files"
        return self._select_files(source, "ORDER BY files.mtime DESC", limit)

    def record_file(self, file: FileRecord, due_at: float | None) -> None:
        self._execute(
            "REPLACE INTO files VALUES (?, ?, ?, ?, ?, ?, ?)",
            (file.directory_id, file.name, *file.version, due_at, file.failure_count),
        )

    def remove_file(self, file: FileRecord) -> None:
        """The directory is listed again, since a share that returns has its former version."""
        self._execute("DELETE FROM files WHERE directory_id = ? AND name = ?", file[:2])
        self._execute("UPDATE directories SET due_at = 0 WHERE id = ? AND id > 0", file[:1])
