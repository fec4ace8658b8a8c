"""Vectorized 64-bit hashes of ids, units and feature vectors.

The hashes are stored, so a change here needs a new segment format version. They are not
cryptographic: they never leave a site, and only the site's operator chooses their inputs.
"""

import enum
from collections.abc import Callable

import numpy as np
from numba import int64, uint8, uint32, uint64

from fedlabel.storage.pool.compiler import compile_kernel, declare_input, inline_function
from fedlabel.storage.pool.text import TextColumn

MIX_ROUNDS = (
    (np.uint64(30), np.uint64(0xBF58476D1CE4E5B9)),
    (np.uint64(27), np.uint64(0x94D049BB133111EB)),
)
MIX_FINAL_SHIFT = np.uint64(31)
"""With `MIX_ROUNDS` (shift, multiplier), the finalizer of SplitMix64."""

_GOLDEN_GAMMA = np.uint64(0x9E3779B97F4A7C15)
_WORD_BYTES = 8
_NEGATIVE_ZERO_BITS = 0x8000_0000


class Domain(enum.IntEnum):
    """Separates the hash functions, so that equal inputs give independent values."""

    FRAME_ID = 1
    GROUP_ID = 2
    VECTOR = 3
    TAIL = 6
    SAMPLE = 7
    SAMPLED_ROW = 8
    TOMBSTONE = 9


def mix_bits(values: np.ndarray) -> np.ndarray:
    """Apply a bijective avalanche function to a uint64 array in place, and return the array."""
    for shift, multiplier in MIX_ROUNDS:
        values ^= values >> shift
        values *= multiplier
    values ^= values >> MIX_FINAL_SHIFT
    return values


def derive_seed(domain: Domain, salt: int = 0) -> np.uint64:
    value = (salt + domain * int(_GOLDEN_GAMMA)) % 2**64
    return np.uint64(mix_bits(np.array([value], np.uint64))[0])


@inline_function
def mix_word(word: np.uint64) -> np.uint64:
    for shift, multiplier in MIX_ROUNDS:
        word = (word ^ word >> shift) * multiplier
    return word ^ word >> MIX_FINAL_SHIFT


@compile_kernel(declare_input(int64), declare_input(uint8), uint64)
def _hash_strings(offsets: np.ndarray, data: np.ndarray, seed: np.uint64) -> np.ndarray:
    hashes = np.empty(len(offsets) - 1, np.uint64)
    for row in range(len(hashes)):
        end = offsets[row + 1]
        state = mix_word(np.uint64(end - offsets[row]) ^ seed)
        for start in range(offsets[row], end, _WORD_BYTES):
            for index in range(min(_WORD_BYTES, end - start)):
                state ^= np.uint64(data[np.uint64(start + index)]) << np.uint64(8 * index)
            state = mix_word(state)
        hashes[row] = state
    return hashes


def hash_text(column: TextColumn, domain: Domain) -> np.ndarray:
    """Return the hash of each row, which absorbs its length and then 8 bytes at a time."""
    return _hash_strings(column.get_wide_offsets(), column.data, derive_seed(domain))


def hash_units(frame_hashes: np.ndarray, group_ids: TextColumn) -> np.ndarray:
    """Return the hash of each frame's group, or its `frame_hashes` value if it has none."""
    if not len(group_ids.data):
        return frame_hashes
    return np.where(group_ids.get_lengths(), hash_text(group_ids, Domain.GROUP_ID), frame_hashes)


def hash_unit(frame_id: str, group_id: str | None) -> int:
    """Return the unit of one frame."""
    frame_hashes = hash_text(TextColumn.from_strings([frame_id]), Domain.FRAME_ID)
    return int(hash_units(frame_hashes, TextColumn.from_strings([group_id or ""]))[0])


@inline_function
def _hash_pair(low: np.uint32, high: np.uint32, seed: np.uint64) -> np.uint64:
    word = seed ^ np.uint64(np.uint32(0) if low == _NEGATIVE_ZERO_BITS else low)
    word ^= np.uint64(np.uint32(0) if high == _NEGATIVE_ZERO_BITS else high) << np.uint64(32)
    return mix_word(word)


@compile_kernel(declare_input(uint32, 2), declare_input(uint64))
def _hash_rows(bits: np.ndarray, seeds: np.ndarray) -> np.ndarray:
    hashes, pair_count = np.empty(len(bits), np.uint64), bits.shape[1] // 2
    for row in range(len(bits)):
        total = np.uint64(0)
        for pair in range(pair_count):
            total += _hash_pair(bits[row, 2 * pair], bits[row, 2 * pair + 1], seeds[pair])
        if pair_count < len(seeds):
            total += _hash_pair(bits[row, 2 * pair_count], np.uint32(0), seeds[pair_count])
        hashes[row] = mix_word(total)
    return hashes


def hash_vectors(features: np.ndarray) -> np.ndarray:
    """Return a hash of the float32 values of each row. -0.0 equals 0.0."""
    pairs = np.arange((features.shape[1] + 1) // 2, dtype=np.uint64)
    bits = np.ascontiguousarray(features, np.float32).view(np.uint32)
    return _hash_rows(bits, mix_bits(pairs ^ derive_seed(Domain.VECTOR)))


def hash_with_salt(units: np.ndarray, domain: Domain, salt: int) -> np.ndarray:
    return mix_bits(units ^ derive_seed(domain, salt))


def hash_tombstones(fingerprints: np.ndarray) -> np.ndarray:
    """Return the fingerprints that mark `fingerprints` as uploaded to an erased unit."""
    return hash_with_salt(fingerprints, Domain.TOMBSTONE, 0)


def probability_to_threshold(probabilities: np.ndarray | float) -> np.ndarray:
    """Return the value that a uniform 63-bit integer is below with each of `probabilities`."""
    return np.asarray(np.asarray(probabilities, np.float64).clip(0, 1) * 2.0**63).astype(np.uint64)


def sample_units(
    units: np.ndarray, domain: Domain, salt: int, probability: np.ndarray | float
) -> np.ndarray:
    """Return a mask that holds each unit with `probability`, independently of the other units."""
    hashes = hash_with_salt(units, domain, salt)
    return np.asarray(hashes >> np.uint64(1) < probability_to_threshold(probability))


def get_shards(hashes: np.ndarray, shard_count: int) -> np.ndarray:
    """Return the shard of each uint64 hash. Shards are contiguous ranges of equal size."""
    shift = np.uint64(32)
    return np.asarray((hashes >> shift) * np.uint64(shard_count) >> shift, np.int64)


def match_sorted(
    sorted_hashes: np.ndarray,
    queries: np.ndarray,
    search: Callable[[np.ndarray, np.ndarray], np.ndarray] = np.searchsorted,
) -> tuple[np.ndarray, np.ndarray]:
    """Return the indices of the `queries` that occur, and of their first occurrences."""
    if not len(sorted_hashes):
        return np.empty(0, np.int64), np.empty(0, np.int64)
    positions = search(sorted_hashes, queries)
    matches = np.flatnonzero(sorted_hashes.take(positions, mode="clip") == queries)
    return matches, positions[matches]
