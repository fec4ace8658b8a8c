"""The four sums that lead to a round's picks read the same units, which are scored only once."""

import threading

import numpy as np
import xxhash

from fedlabel.core import codec
from fedlabel.learning.selection.calibration import UnitScores
from fedlabel.learning.selection.strategies import Strategy
from fedlabel.learning.training.knowledge import Knowledge

_MAX_BATCH_COUNT = 64


class ScoreCache:
    """Thread-safe. It keeps hashes of its inputs, and no features."""

    def __init__(self, strategy: Strategy) -> None:
        self._strategy = strategy
        self._lock = threading.Lock()
        self._results: dict[tuple[int, int], UnitScores] = {}

    def score_units(self, knowledge: Knowledge, features: np.ndarray) -> UnitScores:
        key = (
            xxhash.xxh3_128_intdigest(codec.encode((knowledge, features.dtype.str))),
            xxhash.xxh3_128_intdigest(features.ravel().data),
        )
        with self._lock:
            if key not in self._results:
                if len(self._results) == _MAX_BATCH_COUNT:
                    del self._results[next(iter(self._results))]
                self._results[key] = self._strategy.score_units(knowledge, features)
            return self._results[key]
