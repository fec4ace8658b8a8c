"""A directory of immutable, checksummed segment files. All methods block and are thread-safe."""

import contextlib
import logging
import math
import re
import secrets
import shutil
import time
from collections.abc import Collection, Iterable, Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

from fedlabel.errors import FormatError, InvalidInputError, NotFoundError, UnavailableError
from fedlabel.services.worker.manifest import EPOCH_WINDOW
from fedlabel.storage.node.files import get_file_version, sync_directory
from fedlabel.storage.pool.container import write_synced
from fedlabel.storage.pool.segment import Segment, open_segment

WRITE_FAILURE_SECONDS = 30.0
"""How long a directory is reported as not writable after a failed write."""
WRITE_TIMEOUT_SECONDS = 30.0
"""A directory is also reported as not writable while a write has been running for longer."""
_SUFFIX = ".segment"
_FILE_NAME_PATTERN = re.compile(r"([0-9a-f]+)-([0-9]+)-([0-9a-f]+)")

_logger = logging.getLogger(__name__)


class FileName(NamedTuple):
    """The parts of `Manifest.get_file_name`."""

    pool_id: str
    epoch: int
    digest: str

    def __str__(self) -> str:
        return f"{self.pool_id}-{self.epoch}-{self.digest}"


def parse_file_name(name: str) -> FileName:
    match = _FILE_NAME_PATTERN.fullmatch(name)
    if match is None:
        raise InvalidInputError(f"segment file name {name!r} is not POOL_ID-EPOCH-DIGEST")
    return FileName(match[1], int(match[2]), match[3])


def is_fenced(name: str, epoch: int) -> bool:
    """Return whether the file `name` can no longer be added to a manifest that is in `epoch`."""
    return parse_file_name(name).epoch + EPOCH_WINDOW <= epoch


def get_segment_path(data_directory: Path, name: str) -> Path:
    return data_directory / "segments" / f"{name}{_SUFFIX}"


class _OpenFile(NamedTuple):
    segment: Segment
    path: Path
    version: tuple[int, int, int]


class SegmentStorage:
    """Verifies a file before its first use and after any change, and deletes it if corrupt."""

    def __init__(self, data_directory: Path) -> None:
        self._data_directory = data_directory
        self._directory = get_segment_path(data_directory, "").parent
        self._open_files: dict[str, _OpenFile] = {}
        self._unwritable_until = 0.0
        self._write_deadlines: dict[object, float] = {}
        self.corrupt_count = 0
        for path in self._directory.glob("*.tmp"):
            path.unlink()

    @property
    def is_writable(self) -> bool:
        deadline = min(self._write_deadlines.copy().values(), default=math.inf)
        return self._unwritable_until <= time.monotonic() < deadline

    def get_free_bytes(self) -> int:
        self._data_directory.mkdir(parents=True, exist_ok=True)
        return shutil.disk_usage(self._data_directory).free

    def list_names(self, pool_id: str = "*") -> list[str]:
        return [path.stem for path in self._directory.glob(f"{pool_id}-*{_SUFFIX}")]

    def is_verified(self, name: str) -> bool:
        """Return whether `name` was intact at its last use. This does no I/O."""
        return name in self._open_files

    def open(self, name: str) -> Segment:
        """Return the verified segment, or raise `NotFoundError`."""
        try:
            cached = self._open_files.get(name)
            if cached is None or get_file_version(cached.path) != cached.version:
                path = get_segment_path(self._data_directory, name)
                cached = self._open_files[name] = _open_verified(path, name)
        except FileNotFoundError as error:
            self._open_files.pop(name, None)
            raise NotFoundError(f"segment {name} is not on this node") from error
        except FormatError as error:
            raise self._discard_corrupt(name, error) from error
        return cached.segment

    def verify(self, name: str) -> Segment:
        """Like `open`, but recompute the checksum even if the file's metadata is unchanged."""
        segment = self.open(name)
        try:
            segment.verify()
        except FormatError as error:
            raise self._discard_corrupt(name, error) from error
        return segment

    def open_segments(self, names: Collection[str]) -> list[Segment]:
        return [self.open(name) for name in names]

    def write(self, name: str, chunks: Iterable[bytes | memoryview]) -> None:
        """Store a segment durably. Raises `FormatError` if its content does not match `name`."""
        with self._track_write():
            opened = self._create_file(name, chunks)
            sync_directory(self._directory)
            self._open_files[name] = opened

    def write_files(self, contents: Mapping[str, bytes | memoryview]) -> None:
        """Like `write` for each name, with one sync of the directory. No file stays open."""
        with self._track_write():
            for name, data in contents.items():
                self._create_file(name, [data])
            sync_directory(self._directory)

    def _create_file(self, name: str, chunks: Iterable[bytes | memoryview]) -> _OpenFile:
        path = get_segment_path(self._data_directory, str(parse_file_name(name)))
        temporary_path = self._directory / f"{secrets.token_hex(8)}.tmp"
        try:
            with temporary_path.open("wb") as file:
                write_synced(file, chunks)
            opened = _open_verified(temporary_path, name)
            temporary_path.replace(path)
            return opened._replace(path=path)
        finally:
            with contextlib.suppress(OSError):
                temporary_path.unlink()

    @contextlib.contextmanager
    def _track_write(self) -> Iterator[None]:
        """Report the directory as not writable if the block hangs or raises `OSError`."""
        key = object()
        self._write_deadlines[key] = time.monotonic() + WRITE_TIMEOUT_SECONDS
        try:
            self._create_directory()
            yield
        except OSError as error:
            self._unwritable_until = time.monotonic() + WRITE_FAILURE_SECONDS
            raise UnavailableError(f"cannot write to {self._directory}: {error}") from error
        finally:
            del self._write_deadlines[key]

    def close(self, name: str) -> None:
        self._open_files.pop(name, None)

    def delete(self, name: str) -> int:
        """Delete a file, and return its size if it was open. Existing memory maps stay valid."""
        get_segment_path(self._data_directory, name).unlink(missing_ok=True)
        opened = self._open_files.pop(name, None)
        return opened.segment.byte_count if opened else 0

    def _create_directory(self) -> None:
        if not self._directory.exists():
            self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            sync_directory(self._data_directory)

    def _discard_corrupt(self, name: str, error: FormatError) -> NotFoundError:
        """A read error can be temporary, so that file stays until a repair overwrites it."""
        _logger.error("cannot use segment %s: %s", name, error)
        self.corrupt_count += 1
        self.close(name)
        if not isinstance(error.__cause__, OSError):
            self.delete(name)
        return NotFoundError(f"segment {name} is corrupt on this node")


def _open_verified(path: Path, name: str) -> _OpenFile:
    expected_digest = parse_file_name(name).digest
    version = get_file_version(path)
    segment = open_segment(path)
    if segment.digest != expected_digest:
        raise FormatError(f"segment {name} has the digest {segment.digest}")
    return _OpenFile(segment, path, version)
