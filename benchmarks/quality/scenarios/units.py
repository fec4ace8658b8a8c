"""The interface between the layout of a large scenario and the generator of its features."""

from typing import NamedTuple, Protocol

import numpy as np

SITE_COUNT = 9


class Units(NamedTuple):
    """Units of one site. Label 0 is normal."""

    labels: np.ndarray
    site: int
    is_test: bool
    frame_counts: np.ndarray | None = None
    """By default, a unit is one frame."""

    def repeat_rows(self, values: np.ndarray) -> np.ndarray:
        """Turn `values` of the units into those of their frames."""
        return values if self.frame_counts is None else values.repeat(self.frame_counts, axis=0)


class FeatureGenerator(Protocol):
    def draw_features(self, units: Units, rng: np.random.Generator) -> np.ndarray:
        """Return one row for each frame of `units`."""
