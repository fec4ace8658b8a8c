"""The interface between the layout of a large scenario and the generator of its features."""

from typing import NamedTuple, Protocol

import numpy as np

SITE_COUNT = 9


class Units(NamedTuple):
    """Units of one site. Label 0 is normal."""

    labels: np.ndarray
    site: int
    is_test: bool


class FeatureGenerator(Protocol):
    def draw_features(self, units: Units, rng: np.random.Generator) -> np.ndarray:
        """Return one row for each of `units.labels`."""
