"""The unencrypted backup directories of release 0.3.0 and earlier.

snapshot.bin    SHA-256 of the rest, then the encoded `Snapshot`
segments/       the files that the snapshot lists
"""

import contextlib
from pathlib import Path

import msgspec

from fedlabel.errors import InvalidInputError, NotFoundError
from fedlabel.operations.backup.archive import SNAPSHOT_NAME, Archive, Snapshot
from fedlabel.operations.backup.encryption import Cipher
from fedlabel.services.worker.storage import get_segment_path
from fedlabel.storage.node.checked_files import read_checked_file

_SNAPSHOT_FILE_NAME = "snapshot.bin"
_HEADER_BYTES = 512


class PlainArchive(Archive):
    """It can only be read."""

    def __init__(self, directory: Path, site: str | None) -> None:
        super().__init__(directory, Cipher(b""))
        self._directory = directory
        self._snapshot = read_checked_file(directory / _SNAPSHOT_FILE_NAME, Snapshot)
        if self._snapshot.site != site:
            raise InvalidInputError(
                f"{directory} is a backup of site {self._snapshot.site}, not of {site}"
            )

    def list_objects(self) -> list[str]:
        return []

    def read_snapshot(self) -> Snapshot:
        return self._snapshot

    def has_segment(self, name: str, byte_count: int | None) -> bool:
        path = get_segment_path(self._directory, name)
        return path.exists() and byte_count in (None, path.stat().st_size)

    def _read_segment_data(self, name: str) -> memoryview:
        return self._bulk_objects.read_object(f"segments/{name}.segment")


def find_plain_backup(location: str | Path, site: str | None) -> PlainArchive | None:
    """An encrypted snapshot replaces it, unless an earlier release has written it again since."""
    plain, encrypted = (Path(location, name) for name in (_SNAPSHOT_FILE_NAME, SNAPSHOT_NAME))
    if not plain.exists() or (
        encrypted.exists() and encrypted.stat().st_mtime >= plain.stat().st_mtime
    ):
        return None
    return PlainArchive(Path(location), site)


def encrypt_plain_backup(location: str | Path, site: str | None, archive: Archive) -> bool:
    """Move any such backup into `archive`, and delete all that a killed one has left."""
    if plain := find_plain_backup(location, site):
        snapshot = plain.read_snapshot()
        for name in snapshot.list_file_names():
            with contextlib.suppress(NotFoundError):
                archive.write_segment(name, plain.read_segment(name).buffer)
        archive.write_snapshot(snapshot, archive.write_parts(snapshot.items))
    directory = Path(location)
    signature = b"".join(map(msgspec.msgpack.encode, ("site", site, "created_at")))
    for path in filter(Path.is_file, directory.glob("." + "[a-z0-9_]" * 8)):
        with path.open("rb") as file:
            if signature in file.read(_HEADER_BYTES):
                path.unlink()
    for pattern in "segments/*.segment", "segments/*.tmp", "backup.lock", _SNAPSHOT_FILE_NAME:
        for path in directory.glob(pattern):
            path.unlink()
    return plain is not None
