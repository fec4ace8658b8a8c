"""The noise of the in-process engine."""

import numpy as np

from fedlabel.core.noise import compute_share_std


class SeededNoise:
    """Fast, reproducible floating-point noise. It gives no privacy: for simulations only."""

    def __init__(self, seed: int) -> None:
        self._generator = np.random.default_rng(seed)

    def draw_gaussian(self, count: int, honest_site_count: int) -> np.ndarray:
        samples = self._generator.normal(0, compute_share_std(honest_site_count), count)
        return samples.round().astype(np.int64)

    def draw_uniform(self) -> int:
        return int(self._generator.integers(-(2**63), 2**63))
