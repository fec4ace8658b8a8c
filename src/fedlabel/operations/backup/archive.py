"""The objects of a backup, in a directory or a bucket. All methods block.

keys.bin       see `encryption`
snapshot.enc   the `Snapshot` without its items, and the names of their parts; written last
store/         those parts, named by content, so that a later snapshot reuses them
segments/      the files that the snapshot lists
events/        the label events that a continuous backup has copied since
"""

import contextlib
import re
import secrets
import time
import zlib
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.errors import FormatError, NotFoundError
from fedlabel.operations.backup.encryption import OVERHEAD_BYTES, Cipher, write_key_slots
from fedlabel.services.worker.event_copy import Records
from fedlabel.services.worker.manifest import Manifest, Shard
from fedlabel.services.worker.storage import parse_file_name
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.objects import DirectoryStore, ObjectStore, S3Settings, open_object_store
from fedlabel.storage.pool.segment import Segment
from fedlabel.storage.store.interface import Item

SNAPSHOT_NAME = "snapshot.enc"
TRANSFER_COUNT = 4
"""The concurrent transfers of segments. Each holds up to three copies of one in memory."""
_OWN_NAME = re.compile(r"(store|segments|events)/([0-9a-f-]+\.enc|\.[0-9a-f]{8})")
"""It includes the temporary files of a killed backup, and no file of the user."""
_MEAN_PART_SIZE = 256
_MAX_PART_BYTES = 8 << 20
_SMALL_OBJECT_BYTES = 256 << 10
_SMALL_TIMEOUT_SECONDS = 15.0
_LARGE_TIMEOUT_SECONDS = 900.0

T = TypeVar("T")


class Snapshot(msgspec.Struct, frozen=True):
    site: str | None
    created_at: float
    items: list[Item]
    """Every key of the site store, except those of the pool and of the backups' status."""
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


class EventPack(msgspec.Struct, frozen=True):
    saved_at: float
    records: Records


def count_hashes(shard: Shard) -> int:
    return sum(entry.hash_count for entry in shard.segments)


def open_location(location: str | Path, is_bulk: bool = False) -> ObjectStore:
    """A small request to a stalled server must fail soon, and a segment may take minutes."""
    seconds = _LARGE_TIMEOUT_SECONDS if is_bulk else _SMALL_TIMEOUT_SECONDS
    settings = replace(S3Settings.from_environment(), timeout_seconds=seconds)
    return open_object_store(location, settings)


def format_segment_name(name: str) -> str:
    return f"segments/{name}.enc"


def _verify_segment(name: str, data: bytes | memoryview) -> Segment:
    if (segment := Segment(data)).digest != parse_file_name(name).digest:
        raise FormatError(f"segment {name} has the digest {segment.digest}")
    return segment


def _split_items(items: Iterable[Item]) -> Iterator[list[Item]]:
    """The keys decide where a part ends, so that a change leaves the other parts as they were."""
    part, byte_count = [], 0
    for item in items:
        part.append(item)
        byte_count += len(item.value)
        if zlib.crc32(item.key.encode()) % _MEAN_PART_SIZE == 0 or byte_count > _MAX_PART_BYTES:
            yield part
            part, byte_count = [], 0
    yield part


class Archive:
    def __init__(self, location: str | Path, cipher: Cipher) -> None:
        self._objects, self._bulk_objects = open_location(location), open_location(location, True)
        self._cipher = cipher
        self._sizes: dict[str, int] = {}
        self._verified_names: set[str] = set()

    def refresh_keys(self, config: NodeConfig) -> bool:
        """Return whether the location had lost its key slots, and so perhaps other objects."""
        return write_key_slots(config, self._objects, self._cipher)

    def list_objects(self) -> list[str]:
        """Call it before `has_object` and `write_parts`."""
        listings = map(self._objects.list_objects, ("store", "segments", "events"))
        sizes = {name: size for listing in listings for name, size in listing.items()}
        self._sizes = {name: size for name, size in sizes.items() if _OWN_NAME.fullmatch(name)}
        return list(self._sizes)

    def list_pack_names(self) -> list[str]:
        return sorted(name for name in list(self._sizes) if re.fullmatch(r"events/.*\.enc", name))

    def has_object(self, name: str, byte_count: int | None = None) -> bool:
        return name in self._sizes and byte_count in (None, self._sizes[name] - OVERHEAD_BYTES)

    def has_segment(self, name: str, byte_count: int | None) -> bool:
        return self.has_object(format_segment_name(name), byte_count)

    def is_reusable(self, name: str, byte_count: int | None) -> bool:
        """A file is read once. A bucket keeps its own checksums, and a download costs too much."""
        if not self.has_object(name, byte_count):
            return False
        if isinstance(self._objects, DirectoryStore) and name not in self._verified_names:
            with contextlib.suppress(FormatError, NotFoundError, OSError):
                self._read_object(name)
            return name in self._verified_names
        return True

    def delete_objects(self, names: Iterable[str]) -> None:
        with ThreadPoolExecutor(TRANSFER_COUNT) as executor:
            list(executor.map(self._objects.delete_object, names))

    def read_snapshot(self) -> Snapshot:
        snapshot, names = self._read_value(SNAPSHOT_NAME, tuple[Snapshot, list[str]])
        with ThreadPoolExecutor(TRANSFER_COUNT) as executor:
            parts = executor.map(lambda name: self._read_value(name, list[Item]), names)
            return replace(snapshot, items=[item for part in parts for item in part])

    def write_parts(self, items: Iterable[Item]) -> list[str]:
        def write_part(part: list[Item]) -> str:
            name = f"store/{self._cipher.compute_digest(data := codec.encode(part))}.enc"
            if not self.is_reusable(name, len(data)):
                self._write_object(name, data)
            return name

        with ThreadPoolExecutor(TRANSFER_COUNT) as executor:
            return list(executor.map(write_part, _split_items(items)))

    def write_snapshot(self, snapshot: Snapshot, part_names: list[str]) -> None:
        self._write_object(SNAPSHOT_NAME, codec.encode((replace(snapshot, items=[]), part_names)))

    def read_segment(self, name: str) -> Segment:
        """Raise `NotFoundError` if it is missing or corrupt."""
        try:
            return _verify_segment(name, self._read_segment_data(name))
        except FormatError as error:
            raise NotFoundError(f"segment {name} of the backup is corrupt: {error}") from error

    def write_segment(self, name: str, data: bytes | memoryview) -> None:
        self._write_object(format_segment_name(name), _verify_segment(name, data).buffer)

    def read_packs(self, names: Iterable[str]) -> list[EventPack | FormatError]:
        def read_pack(name: str) -> EventPack | FormatError:
            try:
                return self._read_value(name, EventPack)
            except FormatError as error:
                return error

        with ThreadPoolExecutor(4 * TRANSFER_COUNT) as executor:
            return list(executor.map(read_pack, names))

    def write_pack(self, pack: EventPack) -> None:
        name = f"events/{time.time_ns():020d}-{secrets.token_hex(4)}.enc"
        self._write_object(name, codec.encode(pack))

    def _read_segment_data(self, name: str) -> memoryview:
        return self._read_object(format_segment_name(name))

    def _read_value(self, name: str, value_type: type[T]) -> T:
        return codec.decode(bytes(self._read_object(name)), value_type)

    def _read_object(self, name: str) -> memoryview:
        data = self._cipher.decrypt_object(name, self._bulk_objects.read_object(name))
        self._verified_names.add(name)
        return data

    def _write_object(self, name: str, data: bytes | memoryview) -> None:
        objects = self._bulk_objects if len(data) > _SMALL_OBJECT_BYTES else self._objects
        objects.write_object(name, self._cipher.encrypt_object(name, data))
        self._sizes[name] = len(data) + OVERHEAD_BYTES
        self._verified_names.add(name)
