"""Builds the linear strata into which workers sort the pool."""

import math
from statistics import NormalDist

import msgspec
import numpy as np

from fedlabel.learning.training.components import get_projection_std

MAX_STRATUM_COUNT = 32
"""Up to this many, the scan is limited by memory bandwidth and not by arithmetic."""
DIRECTION_UNIT_COUNT = 2000
"""A direction claims at least about this many units, which is more than its tail needs."""
BAND_SLOPE = 0.01
"""Bands have outputs near zero, so they get the frames that no direction claims."""


class Strata(msgspec.Struct, frozen=True):
    """The first four fields are those of `Scorer`. Scores must be between -1 and 1."""

    weights: np.ndarray
    biases: np.ndarray
    score_gains: np.ndarray
    score_offsets: np.ndarray
    max_thresholds: np.ndarray
    """Each tail reaches down at least to this score. If it is too large then, it is sampled."""


def estimate_tail_projection(direction_count: int, unit_count: float) -> float:
    """Return the projection that `DIRECTION_UNIT_COUNT` of `unit_count` Gaussian units exceed."""
    fraction = DIRECTION_UNIT_COUNT / (unit_count + 2 * DIRECTION_UNIT_COUNT)
    return min(NormalDist().inv_cdf(1 - fraction) * get_projection_std(direction_count), 0.5)


def create_direction_strata(
    directions: np.ndarray, floors: np.ndarray, max_thresholds: np.ndarray
) -> Strata:
    """Each unit column of `directions` claims the frames whose projection exceeds its floor."""
    weights = np.pad(directions, ((0, 1), (0, 0)))
    return Strata(weights, -floors, np.ones(len(floors)), floors, max_thresholds)


def create_band_strata(direction_count: int, edges: np.ndarray) -> Strata:
    """Divide the pool at the norm scores `edges`, and sample each part evenly."""
    slopes = BAND_SLOPE * np.arange(1, len(edges) + 2)
    intercepts = -BAND_SLOPE * np.append(0, np.cumsum(edges))
    weights = np.zeros((direction_count + 1, len(slopes)))
    weights[-1] = -math.sqrt(2) * slopes
    thresholds = np.full(len(slopes), -1.0)
    return Strata(weights, slopes + intercepts, 1 / slopes, -intercepts / slopes, thresholds)
