"""Encodes a value as its difference from a similar one, which was stored earlier."""

from typing import NamedTuple

import zstandard

from fedlabel.storage.store.blobs import Blob

_LEVEL = 3


class DeltaBase(NamedTuple):
    blob: Blob
    compressor: zstandard.ZstdCompressor
    """It has indexed the value of `blob`."""


def _create_dictionary(base: bytes) -> zstandard.ZstdCompressionDict:
    return zstandard.ZstdCompressionDict(base, zstandard.DICT_TYPE_RAWCONTENT)


def create_compressor(base: bytes) -> zstandard.ZstdCompressor:
    """Its window and its hash table cover all of `base`, unlike the level's defaults."""
    size_log = len(base).bit_length()
    parameters = zstandard.ZstdCompressionParameters.from_level(
        _LEVEL, window_log=size_log + 1, hash_log=size_log - 2
    )
    dictionary = _create_dictionary(base)
    dictionary.precompute_compress(compression_params=parameters)
    return zstandard.ZstdCompressor(dict_data=dictionary, compression_params=parameters)


def apply_delta(base: bytes, delta: bytes) -> bytes:
    return zstandard.ZstdDecompressor(_create_dictionary(base)).decompress(delta)
