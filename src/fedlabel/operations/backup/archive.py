"""A backup directory.

snapshot.bin    SHA-256 of the rest, then the encoded `Snapshot`
segments/       the files that the snapshot lists
"""

from pathlib import Path

import msgspec

from fedlabel.errors import InvalidInputError
from fedlabel.services.worker.manifest import Manifest, Shard
from fedlabel.storage.node.checked_files import read_checked_file, write_checked_file
from fedlabel.storage.store.interface import Item

SNAPSHOT_FILE_NAME = "snapshot.bin"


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

    def list_file_names(self) -> list[str]:
        return [*self.manifest.locate_files(), *self.unlisted_names]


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
