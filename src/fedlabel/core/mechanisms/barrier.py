"""The test of whether every site has finished a batch.

A finished site adds 0 and any other a uniform element, so the sum shows only "all" or "not all".
A site is finished once its experts have taken all of its slots, answered or not. The number of
slots is public or already private, so the test needs no noise. An optional site has a bit of its
own instead, which shows its attendance.
"""

import math

import msgspec
import numpy as np

from fedlabel.core.federation import Federation
from fedlabel.core.noise import NoiseSource

_WORD_BITS = 63


class BarrierQuery(msgspec.Struct, frozen=True, tag="barrier"):
    test_time: int
    is_timed: bool
    """False only with `manual_rounds`. Such a test is outside the guarantee."""
    reporting_sites: tuple[str, ...] = ()
    """The sites that have a bit after the first element, and add nothing to that."""

    def get_length(self) -> int:
        return 1 + math.ceil(len(self.reporting_sites) / _WORD_BITS)

    def validate(self) -> None:
        """`fedlabel.core.validation` compares the query with the only test that is due."""

    def compute_vector(self, site_name: str, is_finished: bool, source: NoiseSource) -> np.ndarray:
        vector, element, value = np.zeros(self.get_length(), np.int64), 0, source.draw_uniform()
        if site_name in self.reporting_sites:
            word, bit = divmod(self.reporting_sites.index(site_name), _WORD_BITS)
            element, value = 1 + word, 1 << bit
        vector[element] = value * (not is_finished)
        return vector

    def list_finished_sites(self, total: np.ndarray) -> list[str]:
        """Return those of `reporting_sites` that have finished."""
        return [
            name
            for index, name in enumerate(self.reporting_sites)
            if not total.item(1 + index // _WORD_BITS) >> index % _WORD_BITS & 1
        ]

    def draw_noise(self, source: NoiseSource, federation: Federation) -> np.ndarray:
        return np.zeros(self.get_length(), np.int64)
