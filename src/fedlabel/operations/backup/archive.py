"""A backup directory.

snapshot.bin    SHA-256 of the rest, then the encoded `Snapshot`
segments/       the files that the snapshot lists
backup.lock     locked while a backup writes the directory
"""

import contextlib
import fcntl
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec

from fedlabel.errors import ConflictError, InvalidInputError
from fedlabel.services.worker.manifest import Manifest, Shard
from fedlabel.services.worker.storage import SegmentStorage
from fedlabel.storage.node.checked_files import read_checked_file, write_checked_file
from fedlabel.storage.pool.segment import Segment
from fedlabel.storage.store.interface import Item

SNAPSHOT_FILE_NAME = "snapshot.bin"
_LOCK_FILE_NAME = "backup.lock"
_HEADER_BYTES = 512


class Snapshot(msgspec.Struct, frozen=True):
    site: str | None
    created_at: float
    items: list[Item]
    """Every key of the site store, except those of the pool."""
    manifest: Manifest
    """At least as new as `items`."""
    omitted_hash_counts: tuple[tuple[int, int], ...] = ()
    """The index and the number of hashes of each shard that `--skip-lost-shards` left out."""
    unlisted_names: tuple[str, ...] = ()
    """The workers' files that a rolled-back or incomplete `manifest` does not list."""
    masking_keys: tuple[str, ...] = ()
    """The public keys in the installed federation file. Before a round, `items` has none."""

    def list_file_names(self) -> list[str]:
        return [*self.manifest.locate_files(), *self.unlisted_names]


class BackupStorage(SegmentStorage):
    """Caches no segment, because each memory map holds a file descriptor."""

    deletes_corrupt_files = False
    """The file may be the last copy. The next backup overwrites it."""

    def open(self, name: str) -> Segment:
        segment = super().open(name)
        self._open_files.clear()
        return segment

    def write(self, name: str, chunks: Iterable[bytes | memoryview]) -> None:
        super().write(name, chunks)
        self._open_files.clear()


@contextlib.contextmanager
def lock_directory(directory: Path) -> Iterator[None]:
    with (directory / _LOCK_FILE_NAME).open("a") as lock_file:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise ConflictError(
                f"another backup is writing to {directory}; retry when it has finished"
            ) from error
        yield


def delete_temporary_snapshots(directory: Path, site: str | None) -> None:
    """Delete what a killed `write_snapshot` has left. It may hold units that were erased since."""
    signature = b"".join(map(msgspec.msgpack.encode, ("site", site, "created_at")))
    for path in filter(Path.is_file, directory.glob("." + "[a-z0-9_]" * 8)):
        with path.open("rb") as file:
            if signature in file.read(_HEADER_BYTES):
                path.unlink()


def count_hashes(shard: Shard) -> int:
    return sum(entry.hash_count for entry in shard.segments)


def write_snapshot(directory: Path, snapshot: Snapshot) -> None:
    write_checked_file(directory / SNAPSHOT_FILE_NAME, snapshot)


def read_snapshot(directory: Path, site: str | None) -> Snapshot:
    """Return the verified snapshot in `directory`, which must be a backup of `site`."""
    path = directory / SNAPSHOT_FILE_NAME
    if not path.exists():
        raise InvalidInputError(f"{directory} holds no complete backup: {path.name} is missing")
    snapshot = read_checked_file(path, Snapshot)
    if snapshot.site != site:
        raise InvalidInputError(f"{directory} is a backup of site {snapshot.site}, not of {site}")
    return snapshot
