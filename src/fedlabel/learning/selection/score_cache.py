"""The calibration and the picks of a round read the same units, which are scored only once."""

import threading

import numpy as np
import xxhash

from fedlabel.core import codec
from fedlabel.learning.selection.public_model import PublicModel
from fedlabel.learning.selection.strategies import Strategy

_MAX_BATCH_COUNT = 64


class ScoreCache:
    """Thread-safe. It keeps hashes of its inputs, and no features."""

    def __init__(self, strategy: Strategy) -> None:
        self._strategy = strategy
        self._lock = threading.Lock()
        self._results: dict[tuple[int, int], list[np.ndarray]] = {}

    def score_units(
        self, model: PublicModel, features: np.ndarray, sample_rates: np.ndarray
    ) -> list[np.ndarray]:
        key = (
            xxhash.xxh3_128_intdigest(codec.encode((model, features.dtype.str, sample_rates))),
            xxhash.xxh3_128_intdigest(features.ravel().data),
        )
        with self._lock:
            if key not in self._results:
                if len(self._results) == _MAX_BATCH_COUNT:
                    del self._results[next(iter(self._results))]
                self._results[key] = self._strategy.score_units(model, features, sample_rates)
            return self._results[key]
