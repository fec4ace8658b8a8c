"""A backup directory.

snapshot.bin    SHA-256 of the rest, then the encoded `Snapshot`
segments/       the files that the snapshot's manifest lists
"""

import hashlib
from pathlib import Path
from typing import TypeVar

import msgspec

from fedlabel.core import codec
from fedlabel.errors import FormatError, InvalidInputError
from fedlabel.services.worker.manifest import Manifest, Shard
from fedlabel.storage.node.files import PRIVATE_MODE, sync_directory, write_file
from fedlabel.storage.store.interface import Item

SNAPSHOT_FILE_NAME = "snapshot.bin"
_CHECKSUM_BYTES = 32

T = TypeVar("T")


class Snapshot(msgspec.Struct, frozen=True):
    site: str | None
    created_at: float
    items: list[Item]
    """Every key of the site store, except those of the pool."""
    manifest: Manifest
    """At least as new as `items`."""
    omitted_hash_counts: tuple[tuple[int, int], ...] = ()
    """The index and the number of hashes of each shard that `--skip-lost-shards` left out."""


def count_hashes(shard: Shard) -> int:
    return sum(entry.hash_count for entry in shard.segments)


def write_checked_file(path: Path, value: object) -> None:
    data = codec.encode(value)
    write_file(path, hashlib.sha256(data).digest() + data, PRIVATE_MODE)


def read_checked_file(path: Path, value_type: type[T]) -> T:
    with path.open("rb") as file:
        checksum, data = file.read(_CHECKSUM_BYTES), file.read()
    if hashlib.sha256(data).digest() != checksum:
        raise FormatError(f"{path} is corrupt or has another format; use another copy")
    return codec.decode(data, value_type)


def write_snapshot(directory: Path, snapshot: Snapshot) -> None:
    write_checked_file(directory / SNAPSHOT_FILE_NAME, snapshot)
    sync_directory(directory)


def read_snapshot(directory: Path, site: str | None) -> Snapshot:
    """Return the verified snapshot in `directory`, which must be a backup of `site`."""
    path = directory / SNAPSHOT_FILE_NAME
    if not path.exists():
        raise InvalidInputError(f"{directory} holds no complete backup: {path.name} is missing")
    snapshot = read_checked_file(path, Snapshot)
    if snapshot.site != site:
        raise InvalidInputError(f"{directory} is a backup of site {snapshot.site}, not of {site}")
    return snapshot
