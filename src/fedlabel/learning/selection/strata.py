"""Builds the linear strata into which workers sort the pool."""

import math
from statistics import NormalDist

import msgspec
import numpy as np

from fedlabel.learning.model.components import get_projection_std
from fedlabel.learning.model.embedding import DIRECTION_GAIN
from fedlabel.learning.selection.public_model import MIN_DEFECT_LOGIT, PublicModel

MAX_STRATUM_COUNT = 32
"""Up to this many, the scan is limited by memory bandwidth and not by arithmetic."""
DIRECTION_UNIT_COUNT = 5000
"""A direction claims at least about this many units, which is more than its tail needs."""
_SEARCH_NORM_WEIGHT = -0.3
_SEARCH_FLOOR_MARGIN = 0.07
"""Examples need not be outliers, so their stratum ranks about by the cosine alone."""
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

    @property
    def is_band(self) -> np.ndarray:
        return np.asarray(~self.weights[:-1].any(axis=0))


def create_component_strata(model: PublicModel, max_count: int, norm_weight: float = 0) -> Strata:
    """Return the strata of the trained components, in rotation if more than `max_count`.

    A score is the projection, plus the norm score times `norm_weight` and the share of noise.
    """
    components, size = model.components, model.embedding.direction_count
    norms = np.linalg.norm(components.weights[:size], axis=0)
    rotation = model.strata_index * (max_count | 1)
    indices = np.sort(np.roll(np.flatnonzero(norms > 1e-3), rotation)[:max_count])
    boundaries = (MIN_DEFECT_LOGIT - components.biases[indices]) / (DIRECTION_GAIN * norms[indices])
    boundaries = np.where(components.is_confirmed[indices], np.clip(boundaries, 0, 1), 1)
    fraction = DIRECTION_UNIT_COUNT / (model.pool.unit_count + 2 * DIRECTION_UNIT_COUNT)
    tail_projection = NormalDist().inv_cdf(1 - fraction) * get_projection_std(size)
    floors = np.minimum(boundaries, min(tail_projection, 0.5))
    is_searching = model.search_purities[indices] > 0
    floors -= _SEARCH_FLOOR_MARGIN * is_searching
    noise_shares = 1 - components.confidences * components.is_confirmed
    gains = np.where(is_searching, _SEARCH_NORM_WEIGHT, norm_weight * noise_shares[indices])
    weights = np.vstack([components.weights[:size, indices] / norms[indices], -(2**0.5) * gains])
    return Strata(weights, gains - floors, np.ones(len(floors)), floors, boundaries)


def create_band_strata(direction_count: int, edges: np.ndarray) -> Strata:
    """Divide the pool at `edges` of the norm score, which is 0 at the usual norm and at most 1."""
    slopes = BAND_SLOPE * np.arange(1, len(edges) + 2)
    intercepts = -BAND_SLOPE * np.append(0, np.cumsum(edges))
    weights = np.zeros((direction_count + 1, len(slopes)))
    weights[-1] = -math.sqrt(2) * slopes
    thresholds = np.full(len(slopes), -1.0)
    return Strata(weights, slopes + intercepts, 1 / slopes, -intercepts / slopes, thresholds)
