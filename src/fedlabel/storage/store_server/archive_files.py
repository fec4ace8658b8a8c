"""A member's archive files. Each is an immutable SQLite database that is named by its content."""

import contextlib
import hashlib
import re
import sqlite3
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

import google_crc32c

from fedlabel.errors import UnavailableError
from fedlabel.storage.node.files import get_file_version, sync_directory, write_file
from fedlabel.storage.store.archive import ReadRequest

_NAME_PATTERN = re.compile(r"([0-9a-f]{2})-(\d+)-([0-9a-f]{64})\.v1")
_SCHEMA = "CREATE TABLE items (key TEXT PRIMARY KEY, value BLOB, checksum INTEGER)"
_MAX_CHARACTER = chr(0x10FFFF)


class FileName(NamedTuple):
    bucket: str
    base_revision: int
    """Of the pointer that the file was built to replace."""
    digest: str

    def __str__(self) -> str:
        return f"{self.bucket}-{self.base_revision}-{self.digest}.v1"


def parse_file_name(name: str) -> FileName:
    if (match := _NAME_PATTERN.fullmatch(name)) is None:
        raise UnavailableError(f"{name!r} is not the name of an archive file")
    return FileName(match[1], int(match[2]), match[3])


def _compute_checksum(key: str, value: bytes) -> int:
    return int(google_crc32c.value(key.encode() + value))


def build_file(items: Iterable[tuple[str, bytes]]) -> bytes:
    with contextlib.closing(sqlite3.connect(":memory:")) as database:
        database.execute(_SCHEMA)
        rows = ((key, value, _compute_checksum(key, value)) for key, value in sorted(items))
        database.executemany("INSERT INTO items VALUES (?, ?, ?)", rows)
        database.commit()
        return database.serialize()


class ArchiveFiles:
    """Its methods block. One that finds a file corrupt deletes it, so that it is fetched again."""

    def __init__(self, data_directory: Path) -> None:
        self._directory = data_directory / "archive"
        self._verified_versions: dict[str, object] = {}
        for interrupted_path in self._directory.glob(".*"):
            interrupted_path.unlink()

    def list_names(self) -> set[str]:
        return {path.name for path in self._directory.glob("[!.]*.v1")}

    def write_content(self, name: str, content: bytes) -> None:
        if hashlib.sha256(content).hexdigest() != parse_file_name(name).digest:
            raise UnavailableError(f"the content of archive file {name} has another digest")
        self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        write_file(self._directory / name, content)
        sync_directory(self._directory.parent)

    def read_content(self, name: str) -> bytes:
        with self._open_path(name) as path:
            version, content = get_file_version(path), path.read_bytes()
            if hashlib.sha256(content).hexdigest() != parse_file_name(name).digest:
                raise sqlite3.DataError("the digest does not match")
            self._verified_versions[name] = version
            return content

    def delete_file(self, name: str) -> None:
        (self._directory / name).unlink(missing_ok=True)
        self._verified_versions.pop(name, None)

    def read_values(self, request: ReadRequest) -> dict[str, bytes]:
        values: dict[str, bytes] = {}
        for name, keys in sorted(request.keys_by_file.items()):
            if keys is not None:
                values |= self._select_rows(name, f"key IN ({','.join('?' * len(keys))})", *keys)
            elif (limit := request.limit - len(values)) > 0:
                bounds = request.after, request.prefix, request.prefix + _MAX_CHARACTER
                condition = "key != ?1 AND key >= max(?1, ?2) AND key < ?3 ORDER BY key LIMIT ?4"
                values |= self._select_rows(name, condition, *bounds, limit)
        return values

    def _select_rows(self, name: str, condition: str, *parameters: object) -> dict[str, bytes]:
        with self._open_path(name) as path:
            if self._verified_versions.get(name) != get_file_version(path):
                self.read_content(name)
            uri = f"{path.resolve().as_uri()}?mode=ro&immutable=1"
            with contextlib.closing(sqlite3.connect(uri, uri=True)) as database:
                rows = list(database.execute(f"SELECT * FROM items WHERE {condition}", parameters))
            if any(checksum != _compute_checksum(key, value) for key, value, checksum in rows):
                raise sqlite3.DataError("a checksum does not match")
            return {key: value for key, value, _ in rows}

    @contextlib.contextmanager
    def _open_path(self, name: str) -> Iterator[Path]:
        try:
            yield self._directory / str(parse_file_name(name))
        except (OSError, sqlite3.OperationalError) as error:
            raise UnavailableError(f"cannot read archive file {name}: {error}") from error
        except sqlite3.DatabaseError as error:
            self.delete_file(name)
            raise UnavailableError(f"archive file {name} is corrupt: {error}") from error
