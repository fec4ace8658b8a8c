"""The versioned binary encoding of stored records and node-to-node messages.

A value is one format version byte followed by MessagePack. A NumPy array is encoded as
`[dtype, shape, bytes]`; declare such a field as `np.ndarray`. Decoded arrays are read-only.
"""

import functools
import hashlib
from typing import Any, TypeVar

import msgspec
import numpy as np

from fedlabel.errors import FormatError

FORMAT_VERSION = 1
_VERSION_PREFIX = bytes([FORMAT_VERSION])

T = TypeVar("T")


def _encode_numpy(value: object) -> object:
    if isinstance(value, np.ndarray):
        return value.dtype.str, value.shape, value.ravel().view(np.uint8).data
    if isinstance(value, np.generic):
        return value.item()
    raise NotImplementedError(f"cannot encode a value of type {type(value).__name__}")


def _decode_numpy(_: type, value: Any) -> np.ndarray:
    dtype, shape, data = value
    return np.frombuffer(data, dtype).reshape(shape)


_ENCODER = msgspec.msgpack.Encoder(enc_hook=_encode_numpy, order="deterministic")


@functools.cache
def _get_decoder(value_type: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(value_type, dec_hook=_decode_numpy)


def encode(value: object) -> bytes:
    """Serialize `value` deterministically."""
    return _VERSION_PREFIX + _ENCODER.encode(value)


def encode_nested(value: object) -> msgspec.Raw:
    """Return a stand-in for `value`, which `encode` copies into any number of messages."""
    return msgspec.Raw(_ENCODER.encode(value))


def decode(data: bytes, value_type: type[T]) -> T:
    """Parse `data` and validate it against `value_type`."""
    if data[:1] != _VERSION_PREFIX:
        raise FormatError(
            f"format version {list(data[:1])} is not supported; expected {FORMAT_VERSION}"
        )
    cache_key: Any = value_type
    try:
        value: T = _get_decoder(cache_key).decode(memoryview(data)[1:])
    except msgspec.DecodeError as error:
        raise FormatError(f"cannot decode {value_type}: {error}") from error
    return value


def normalize_value(value: T) -> T:
    """Return `value` as its readers see it: decoding converts an int in a float field."""
    return decode(encode(value), type(value))


def compute_digest(value: object) -> bytes:
    """Return the SHA-256 digest of the encoding of `value`."""
    if isinstance(value, msgspec.Struct):
        value = normalize_value(value)
    return hashlib.sha256(encode(value)).digest()
