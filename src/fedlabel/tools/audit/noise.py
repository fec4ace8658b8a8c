"""Seeded noise that an audit can couple between two copies of a site, or make faulty."""

import numpy as np

from fedlabel.tools.simulation.seeded_noise import SeededNoise


class AuditNoise:
    """Each step has its own sequences, so copies with the same `seed` stay aligned."""

    def __init__(self, seed: int, noise_scale: float, has_barrier: bool) -> None:
        """A `noise_scale` below 1 and a false `has_barrier` are faults that audits must detect."""
        self.seed = seed
        self.count_seed: int | None = None
        """Replaces `seed` for the noise of a draw's counts, which one site draws alone."""
        self._noise_scale = noise_scale
        self._has_barrier = has_barrier
        self._step_count = 0
        self.start_step()

    def start_step(self) -> None:
        self._step_count += 1
        self._gaussians = SeededNoise(self.seed + (self._step_count << 65))
        count_seed = self.seed if self.count_seed is None else self.count_seed
        self._counts = SeededNoise(count_seed + (self._step_count << 65))
        self._uniforms = SeededNoise(self.seed + (self._step_count << 65) + (1 << 64))
        self.gaussian_count = 0
        """The step's calls of `draw_gaussian` so far."""
        self.shifts: dict[int, int] = {}
        """Added to the result of `draw_gaussian`, by the index of the call."""
        self._queued_uniforms: list[int] = []

    def move_uniform(self, index: int, count: int) -> None:
        """Move value `index` of the step's first `count` uniform values behind the others."""
        values = [self.draw_uniform() for _ in range(count)]
        self._queued_uniforms = [*values[:index], *values[index + 1 :], values[index]]

    def draw_gaussian(self, count: int, honest_site_count: int) -> np.ndarray:
        source = self._counts if honest_site_count == 1 else self._gaussians
        samples = source.draw_gaussian(count, honest_site_count) * self._noise_scale
        shift = self.shifts.get(self.gaussian_count, 0)
        self.gaussian_count += 1
        return np.asarray(samples, np.int64) + shift

    def draw_uniform(self) -> int:
        if self._queued_uniforms:
            return self._queued_uniforms.pop(0)
        return self._uniforms.draw_uniform() * self._has_barrier
