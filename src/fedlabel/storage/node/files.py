"""Configuration files that are replaced atomically and reloaded while a node runs."""

import contextlib
import logging
import os
import secrets
import shutil
import stat
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, BinaryIO, Generic, TypeVar

import msgspec
import tomli_w

from fedlabel.errors import FedlabelError, InvalidInputError

PRIVATE_MODE = 0o600
PUBLIC_MODE = 0o644

FileVersion = tuple[int, int, int]
"""The inode number, the modification time in nanoseconds, and the size."""

T = TypeVar("T")

logger = logging.getLogger(__name__)


def sync_directory(directory: Path) -> None:
    """Make the creations, renames and deletions in `directory` durable."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def replace_file(path: Path, mode: int = PUBLIC_MODE) -> Iterator[BinaryIO]:
    """Yield a file that atomically and durably replaces `path`, if the block succeeds.

    A new file gets `mode` without the umask's bits. An existing file, also behind a symbolic link,
    keeps its permissions, unless `mode` is `PRIVATE_MODE`.
    """
    if path.exists() and not path.is_file():
        raise InvalidInputError(f"{path} is not a regular file")
    path = path.resolve()
    path.parent.mkdir(parents=True, exist_ok=True)
    keeps_permissions = mode != PRIVATE_MODE and path.exists()
    temporary_path = path.with_name(f".{secrets.token_hex(4)}")
    flags = os.O_WRONLY | os.O_CREAT | os.O_EXCL
    descriptor = os.open(temporary_path, flags, PRIVATE_MODE if keeps_permissions else mode)
    try:
        with os.fdopen(descriptor, "wb") as file:
            if keeps_permissions:
                _copy_permissions(path, temporary_path)
            yield file
            file.flush()
            os.fsync(descriptor)
        temporary_path.replace(path)
    except BaseException:
        temporary_path.unlink(missing_ok=True)
        raise
    sync_directory(path.parent)


def _copy_permissions(source: Path, target: Path) -> None:
    """Copy the group, the mode and the ACL. Another group must not inherit the group's bits."""
    status = source.stat()
    try:
        os.chown(target, -1, status.st_gid)
    except PermissionError:
        target.chmod(stat.S_IMODE(status.st_mode) & ~stat.S_IRWXG)
    else:
        shutil.copystat(source, target)


def write_file(path: Path, data: bytes | memoryview, mode: int = PUBLIC_MODE) -> None:
    with replace_file(path, mode) as file:
        file.write(data)


def write_private_json(path: Path, document: object) -> None:
    write_file(path, msgspec.json.format(msgspec.json.encode(document)), PRIVATE_MODE)


def read_json(path: Path, value_type: type[T]) -> T:
    try:
        return msgspec.json.decode(path.read_bytes(), type=value_type)
    except msgspec.DecodeError as error:
        raise InvalidInputError(f"{path} is invalid: {error}") from error


def _drop_nulls(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: _drop_nulls(item) for key, item in value.items() if item is not None}
    if isinstance(value, list | tuple):
        return [_drop_nulls(item) for item in value]
    return value


def write_toml(path: Path, value: msgspec.Struct) -> None:
    """Write `value`. `None` fields are omitted, and `Path` fields become relative to `path`."""
    fields = msgspec.to_builtins(value, enc_hook=lambda item: os.path.relpath(item, path.parent))
    write_file(path, tomli_w.dumps(_drop_nulls(fields), multiline_strings=True).encode())


def read_toml(path: Path, value_type: type[T]) -> T:
    """Parse and validate `path`. `Path` fields are resolved against its directory."""
    try:
        return msgspec.toml.decode(
            path.read_text("utf-8-sig"),
            type=value_type,
            dec_hook=lambda _, item: (path.parent / item).resolve(),
        )
    except (msgspec.DecodeError, UnicodeDecodeError, InvalidInputError) as error:
        raise InvalidInputError(f"{path} is invalid: {error}") from error


def get_file_version(file: Path | str | int) -> FileVersion:
    """Return a value that changes if `file` (a path or descriptor) is modified or replaced."""
    status = os.stat(file)  # noqa: PTH116
    return status.st_ino, status.st_mtime_ns, status.st_size


class ReloadingFile(Generic[T]):
    """The parsed content of a file. Only the first load raises: later errors are logged."""

    def __init__(self, path: Path, load: Callable[[Path], T]) -> None:
        self._path = path
        self._load = load
        self._version: object = get_file_version(path)
        self._value = load(path)

    def get(self) -> T:
        """Return the latest valid content. Costs one `stat` call if the file is unchanged."""
        version = None
        try:
            version = get_file_version(self._path)
            if version != self._version:
                self._value = self._load(self._path)
                logger.info("reloaded %s", self._path)
        except (FedlabelError, OSError) as error:
            if version != self._version:
                logger.error("keeping the previous content of %s: %s", self._path, error)
        self._version = version
        return self._value
