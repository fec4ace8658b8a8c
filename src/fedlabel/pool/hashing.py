"""Vectorized 64-bit hashes of ids, units and feature vectors.

The hashes are stored, so a change here needs a new segment format version. They are not
cryptographic: they never leave a site, and only the site's operator chooses their inputs.
"""

import enum
from collections.abc import Callable

import numpy as np

from fedlabel.pool.text import TextColumn

MIX_ROUNDS = (
    (np.uint64(30), np.uint64(0xBF58476D1CE4E5B9)),
    (np.uint64(27), np.uint64(0x94D049BB133111EB)),
)
MIX_FINAL_SHIFT = np.uint64(31)
"""With `MIX_ROUNDS` (shift, multiplier), the finalizer of SplitMix64."""
JITTER_BITS = 24

_GOLDEN_GAMMA = np.uint64(0x9E3779B97F4A7C15)
_WORD_BYTES = 8
_WORD_MASKS = np.array([256**length - 1 for length in range(_WORD_BYTES + 1)], np.uint64)


class Domain(enum.IntEnum):
    """Separates the hash functions, so that equal inputs give independent values."""

    FRAME_ID = 1
    GROUP_ID = 2
    VECTOR = 3
    TIE_BREAK = 4
    JITTER = 5
    KEEP = 6
    SAMPLE = 7
    SAMPLED_ROW = 8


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


def hash_text(column: TextColumn, domain: Domain) -> np.ndarray:
    """Return the hash of each row. One pass absorbs the next 8 bytes of every unfinished row."""
    first, last = int(column.offsets[0]), int(column.offsets[-1])
    padded = np.concatenate([column.data[first:last], np.zeros(_WORD_BYTES, np.uint8)])
    words = np.ndarray(last - first + 1, "<u8", padded.data, strides=(1,))
    remaining = column.get_lengths()
    hashes = mix_bits(remaining.astype(np.uint64) ^ derive_seed(domain))
    rows = np.flatnonzero(remaining)
    positions, remaining = column.offsets[rows].astype(np.int64) - first, remaining[rows]
    while len(rows):
        word = words[positions] & _WORD_MASKS[np.minimum(remaining, _WORD_BYTES)]
        hashes[rows] = mix_bits(hashes[rows] ^ word)
        unfinished = remaining > _WORD_BYTES
        rows = rows[unfinished]
        positions = positions[unfinished] + _WORD_BYTES
        remaining = remaining[unfinished] - _WORD_BYTES
    return hashes


def hash_units(frame_hashes: np.ndarray, group_ids: TextColumn) -> np.ndarray:
    """Return the hash of each frame's group, or its `frame_hashes` value if it has none."""
    if not len(group_ids.data):
        return frame_hashes
    return np.where(group_ids.get_lengths(), hash_text(group_ids, Domain.GROUP_ID), frame_hashes)


def hash_unit(frame_id: str, group_id: str | None) -> int:
    """Return the unit of one frame."""
    frame_hashes = hash_text(TextColumn.from_strings([frame_id]), Domain.FRAME_ID)
    return int(hash_units(frame_hashes, TextColumn.from_strings([group_id or ""]))[0])


def hash_with_salt(units: np.ndarray, domain: Domain, salt: int) -> np.ndarray:
    return mix_bits(units ^ derive_seed(domain, salt))


def draw_jitter(units: np.ndarray, salt: int) -> np.ndarray:
    """Return a uniform float32 in [0, 1) for each unit."""
    draws = hash_with_salt(units, Domain.JITTER, salt) >> np.uint64(64 - JITTER_BITS)
    return np.asarray(draws / 2**JITTER_BITS, np.float32)


def probability_to_threshold(probability: float) -> np.uint64:
    """Return the value that a uniform 63-bit integer is below with `probability`."""
    return np.uint64(int(min(max(probability, 0.0), 1.0) * 2**63))


def sample_units(units: np.ndarray, domain: Domain, salt: int, probability: float) -> np.ndarray:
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
