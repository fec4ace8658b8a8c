"""The test of whether every site has finished a batch.

A finished site adds 0 and any other a uniform element, so the sum shows only "all" or "not all".
A site is finished once its experts have taken all of its slots, answered or not. The number of
slots is public or already private, so the test needs no noise.
"""

import msgspec
import numpy as np

from fedlabel.core.federation import Federation
from fedlabel.core.noise import NoiseSource


class BarrierQuery(msgspec.Struct, frozen=True, tag="barrier"):
    test_time: int
    is_timed: bool
    """False only with `manual_rounds`. Such a test is outside the guarantee."""

    def get_length(self) -> int:
        return 1

    def validate(self) -> None:
        """`fedlabel.core.validation` compares the query with the only test that is due."""

    def compute_vector(self, is_finished: bool, source: NoiseSource) -> np.ndarray:
        return np.array([source.draw_uniform() * (not is_finished)], np.int64)

    def draw_noise(self, source: NoiseSource, federation: Federation) -> np.ndarray:
        return np.zeros(1, np.int64)
