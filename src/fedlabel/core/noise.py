"""One site's share of the noise of a private sum."""

import functools
import math
import secrets
import threading
from collections.abc import Callable
from typing import Protocol

import numpy as np

from fedlabel.core.accounting import NOISE_STD

_REFILL_BATCH_SIZE = 512
_MIN_RESERVOIR_SIZE = 4096
_MAX_RESERVOIR_SIZE = 2**20
_RESERVOIR_REQUEST_COUNT = 2
"""The reservoir holds this many requests of the largest size so far."""
_RESERVOIR_COUNT = 4
"""Each size of a roster needs its own, and the most recent ones are kept."""


class NoiseSource(Protocol):
    def draw_gaussian(self, count: int, honest_site_count: int) -> np.ndarray:
        """Return `count` int64 values of variance at least NOISE_STD^2 / `honest_site_count`."""

    def draw_uniform(self) -> int:
        """Return a uniformly distributed int64."""


def compute_share_std(honest_site_count: int) -> int:
    """Return the standard deviation of one site's Gaussian noise, rounded up."""
    return math.ceil(NOISE_STD / math.sqrt(honest_site_count))


@functools.cache
def _create_sampler(scale: float) -> Callable[[int], np.ndarray]:
    """Return OpenDP's exact discrete Gaussian sampler."""
    # Imported here because only site servers need it, and the import takes 0.3 s.
    from opendp import domains, measurements, metrics, mod

    mod.enable_features("contrib")
    domain = domains.vector_domain(domains.atom_domain(T="i64"))
    add_noise = measurements.make_gaussian(domain, metrics.l2_distance(T="i64"), float(scale))
    return lambda count: np.array(add_noise(np.zeros(count, np.int64)), np.int64)


class _Reservoir:
    """Samples drawn ahead by a background thread. Each is returned once and never stored."""

    def __init__(self, draw_samples: Callable[[int], np.ndarray], target_size: int) -> None:
        self.target_size = target_size
        self._draw_samples = draw_samples
        self._lock = threading.Lock()
        self._samples = np.empty(_MAX_RESERVOIR_SIZE + _REFILL_BATCH_SIZE, np.int64)
        self._size = 0
        self._is_refilling = False

    def take_samples(self, count: int) -> np.ndarray:
        with self._lock:
            start = max(0, self._size - count)
            samples = self._samples[start : self._size].copy()
            self._size = start
        self.reserve_samples(count)
        if len(samples) == count:
            return samples
        return np.concatenate([samples, self._draw_samples(count - len(samples))])

    def reserve_samples(self, count: int) -> None:
        with self._lock:
            requested_size = min(_RESERVOIR_REQUEST_COUNT * count, _MAX_RESERVOIR_SIZE)
            self.target_size = max(self.target_size, requested_size)
            if not self._is_refilling and self._size < self.target_size:
                self._is_refilling = True
                threading.Thread(target=self._refill_samples, name="noise", daemon=True).start()

    def _refill_samples(self) -> None:
        while True:
            batch = self._draw_samples(_REFILL_BATCH_SIZE)
            with self._lock:
                self._samples[self._size : self._size + len(batch)] = batch
                self._size += len(batch)
                if self._size >= self.target_size:
                    self._is_refilling = False
                    return


class ExactNoise:
    """Exact samples from a cryptographic generator that cannot be seeded. Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._reservoirs: dict[int, _Reservoir] = {}

    def draw_gaussian(self, count: int, honest_site_count: int) -> np.ndarray:
        return self._get_reservoir(honest_site_count).take_samples(count)

    def reserve_gaussian(self, count: int, honest_site_count: int) -> None:
        """Start drawing the samples for a later `draw_gaussian`."""
        self._get_reservoir(honest_site_count).reserve_samples(count)

    def _get_reservoir(self, honest_site_count: int) -> _Reservoir:
        with self._lock:
            if not (reservoir := self._reservoirs.pop(honest_site_count, None)):
                sampler = _create_sampler(compute_share_std(honest_site_count))
                sizes = (item.target_size for item in self._reservoirs.values())
                # The sums of a changed roster are as long as before. A draw's counts are few.
                size = max(sizes, default=0) * (honest_site_count > 1)
                reservoir = _Reservoir(sampler, max(size, _MIN_RESERVOIR_SIZE))
            recent = [*self._reservoirs.items(), (honest_site_count, reservoir)]
            self._reservoirs = dict(recent[-_RESERVOIR_COUNT:])
            return reservoir

    def draw_uniform(self) -> int:
        return secrets.randbits(64) - 2**63
