"""Ranking keys: one uint64 total order over the units of all sites.

The high 32 bits are the float32 score, mapped so that integer order equals score order. The low
32 bits are a hash of the unit and the round's salt, so a threshold can split equal scores.
"""

import numpy as np
from numpy.typing import ArrayLike

TIE_BREAK_BITS = 32
MAX_KEY = 2**64 - 1

_SIGN_BIT = np.uint32(1 << 31)


def score_to_rank(scores: ArrayLike) -> np.ndarray:
    """Return the order-preserving uint32 of each float32 score. -0.0 equals 0.0."""
    bits = np.asarray(np.asarray(scores, np.float32) + np.float32(0)).view(np.uint32)
    return np.where(bits & _SIGN_BIT, ~bits, bits | _SIGN_BIT)


def score_to_key(scores: ArrayLike) -> np.ndarray:
    """Return the lowest uint64 key that has each score."""
    return np.asarray(score_to_rank(scores).astype(np.uint64) << np.uint64(TIE_BREAK_BITS))


def key_to_score(keys: ArrayLike) -> np.ndarray:
    """Return the float32 score of each key. Keys beyond those of the infinities give NaN."""
    ranks = np.asarray(np.asarray(keys, np.uint64) >> np.uint64(TIE_BREAK_BITS)).astype(np.uint32)
    return np.where(ranks & _SIGN_BIT, ranks ^ _SIGN_BIT, ~ranks).view(np.float32)
