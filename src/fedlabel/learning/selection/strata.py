"""Builds the linear strata into which workers sort the pool."""

import math
from statistics import NormalDist

import msgspec
import numpy as np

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


def join_strata(*parts: Strata) -> Strata:
    return Strata(*map(np.hstack, zip(*map(msgspec.structs.astuple, parts), strict=True)))


def get_projection_std(direction_count: int) -> float:
    """Return the standard deviation of the encoded pool along any direction."""
    return math.sqrt(0.5 / direction_count)


def create_direction_strata(
    directions: np.ndarray, max_thresholds: np.ndarray, unit_count: float
) -> Strata:
    """Score a pool of `unit_count` units by their projections on the unit rows of `directions`."""
    quantile = NormalDist().inv_cdf(1 - DIRECTION_UNIT_COUNT / (unit_count + 2 * DIRECTION_UNIT_COUNT))
    floors = np.minimum(max_thresholds, min(quantile * get_projection_std(directions.shape[1]), 0.5))
    weights = np.pad(directions.T, ((0, 1), (0, 0)))
    return Strata(weights, -floors, np.ones(len(floors)), floors, max_thresholds)


def create_band_strata(direction_count: int, edges: np.ndarray) -> Strata:
    """Divide the pool at the norm scores `edges`, and sample each part evenly."""
    slopes = BAND_SLOPE * np.arange(1, len(edges) + 2)
    intercepts = -BAND_SLOPE * np.append(0, np.cumsum(edges))
    weights = np.zeros((direction_count + 1, len(slopes)))
    weights[-1] = -math.sqrt(2) * slopes
    thresholds = np.full(len(slopes), -1.0)
    return Strata(weights, slopes + intercepts, 1 / slopes, -intercepts / slopes, thresholds)
