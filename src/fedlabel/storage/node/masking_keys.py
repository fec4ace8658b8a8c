"""A site server's key file: the current masking key, and then the replaced ones, newest first.

A replaced key is needed until the federation that pins its successor is in force, and for audits.
"""

from collections.abc import Callable, Iterable
from pathlib import Path

from fedlabel.core.masks import MaskingKey
from fedlabel.errors import UnavailableError
from fedlabel.storage.node.files import PRIVATE_MODE, ReloadingFile, write_file

_KEY_BYTES = 32


def read_masking_keys(path: Path) -> list[MaskingKey]:
    data = path.read_bytes()
    offsets = range(0, len(data) or 1, _KEY_BYTES)
    return [MaskingKey.from_bytes(data[offset : offset + _KEY_BYTES]) for offset in offsets]


def write_masking_keys(path: Path, keys: Iterable[MaskingKey]) -> None:
    write_file(path, b"".join(dict.fromkeys(key.to_bytes() for key in keys)), PRIVATE_MODE)


def watch_masking_keys(path: Path) -> Callable[[str], MaskingKey]:
    """Return a function from a public key to its private key in the latest content of `path`."""
    file = ReloadingFile(path, read_masking_keys)

    def get_masking_key(public_key: str) -> MaskingKey:
        for key in file.get():
            if key.public_key == public_key:
                return key
        raise UnavailableError(f"{path} holds no private key for masking_key {public_key}")

    return get_masking_key
