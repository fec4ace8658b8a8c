"""The hash of a feature vector. It is apart from `hashing`, whose users need not import Numba."""

import numpy as np
from numba import uint32, uint64

from fedlabel.pool.compiler import compile_kernel, declare_input, inline_function
from fedlabel.pool.hashing import MIX_FINAL_SHIFT, MIX_ROUNDS, Domain, derive_seed, mix_bits

_NEGATIVE_ZERO_BITS = 0x8000_0000


@inline_function
def _hash_pair(low: np.uint32, high: np.uint32, seed: np.uint64) -> np.uint64:
    word = seed ^ np.uint64(np.uint32(0) if low == _NEGATIVE_ZERO_BITS else low)
    word ^= np.uint64(np.uint32(0) if high == _NEGATIVE_ZERO_BITS else high) << np.uint64(32)
    for shift, multiplier in MIX_ROUNDS:
        word = (word ^ word >> shift) * multiplier
    return word ^ word >> MIX_FINAL_SHIFT


@compile_kernel(declare_input(uint32, 2), declare_input(uint64))
def _sum_pair_hashes(bits: np.ndarray, seeds: np.ndarray) -> np.ndarray:
    sums, pair_count = np.empty(len(bits), np.uint64), bits.shape[1] // 2
    for row in range(len(bits)):
        total = np.uint64(0)
        for pair in range(pair_count):
            total += _hash_pair(bits[row, 2 * pair], bits[row, 2 * pair + 1], seeds[pair])
        if pair_count < len(seeds):
            total += _hash_pair(bits[row, 2 * pair_count], np.uint32(0), seeds[pair_count])
        sums[row] = total
    return sums


def hash_vectors(features: np.ndarray) -> np.ndarray:
    """Return a hash of the float32 values of each row. -0.0 equals 0.0."""
    pairs = np.arange((features.shape[1] + 1) // 2, dtype=np.uint64)
    bits = np.ascontiguousarray(features, np.float32).view(np.uint32)
    return mix_bits(_sum_pair_hashes(bits, mix_bits(pairs ^ derive_seed(Domain.VECTOR))))
