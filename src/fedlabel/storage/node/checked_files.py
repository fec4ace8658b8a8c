"""Private files that hold a SHA-256 of the rest, and then one encoded value."""

import hashlib
from pathlib import Path
from typing import TypeVar

from fedlabel.core import codec
from fedlabel.errors import FormatError
from fedlabel.storage.node.files import PRIVATE_MODE, write_file

_CHECKSUM_BYTES = 32

T = TypeVar("T")


def write_checked_file(path: Path, value: object) -> None:
    data = codec.encode(value)
    write_file(path, hashlib.sha256(data).digest() + data, PRIVATE_MODE)


def read_checked_file(path: Path, value_type: type[T]) -> T:
    with path.open("rb") as file:
        checksum, data = file.read(_CHECKSUM_BYTES), file.read()
    if hashlib.sha256(data).digest() != checksum:
        raise FormatError(f"{path} is corrupt or has another format; use another copy")
    return codec.decode(data, value_type)
