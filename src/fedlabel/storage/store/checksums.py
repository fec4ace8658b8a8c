"""The checksum of each stored value. etcd has none for the pages of its database."""

import zlib

from fedlabel.errors import UnavailableError

_MARKER = b"\xc1\xf3\x9d\x8e\xb7\xa5\xd9\xfe"
_CHECKSUM_BYTES = 4
_SUFFIX_BYTES = len(_MARKER) + _CHECKSUM_BYTES


def _compute_checksum(key: bytes, value: bytes) -> bytes:
    return zlib.crc32(value, zlib.crc32(key)).to_bytes(_CHECKSUM_BYTES)


def append_checksum(key: bytes, value: bytes) -> bytes:
    return value + _MARKER + _compute_checksum(key, value)


def remove_checksum(key: bytes, stored: bytes) -> bytes:
    """Return the verified value. One from 0.3.0 or earlier has neither marker nor checksum."""
    value, suffix = stored[:-_SUFFIX_BYTES], stored[-_SUFFIX_BYTES:]
    has_marker = suffix[:-_CHECKSUM_BYTES] == _MARKER
    has_checksum = suffix[len(_MARKER) :] == _compute_checksum(key, value)
    if has_marker != has_checksum:
        raise UnavailableError("a store member returned a corrupt value")
    return value if has_marker else stored
