"""Finds the axes along which the residuals of a novelty band are skewed.

A unit adds its residual direction to the axis with the largest absolute cosine, without changing
its sign. So a symmetric background cancels, whatever its covariance and tails, and the sum points
at the excess on one side. An axis without an excess gets a random direction, and so restarts.
"""

import math
from typing import NamedTuple

import numpy as np

from fedlabel.core.contribution import IndexedRows
from fedlabel.learning.index.cells import create_directions
from fedlabel.learning.model.embedding import normalize_rows
from fedlabel.learning.model.region_map import Leaves, Residuals, find_leaves

AXIS_BANDS = np.repeat([0, 1, 2], [64, 352, 96])
STEP_COUNT = 10
SCORE_EDGES = np.array([2.5, 3, 3.5, 4, 4.5, 5, 6, 7, 9])
"""A score is a cosine, as a standard normal deviate of a uniform direction."""
_RELAXATION = 0.4
"""A unit omits this share of its component along the axis, so that the axis turns faster."""
_MOMENTUM = 0.6
_SIGNIFICANCE = 2.0
_MIN_BACKGROUND_SHARE = 0.02


class Excesses(NamedTuple):
    """For each axis, the end and the minimum score at which its excess is clearest."""

    leaves: Leaves
    min_scores: np.ndarray
    unit_counts: np.ndarray
    contrasts: np.ndarray
    """A lower bound on the log ratio of the leaf's units to those of its mirror image."""


def create_axis_sums(direction_count: int) -> np.ndarray:
    """Return a row for each axis. It holds the decayed sums, in noise standard deviations."""
    return create_directions(len(AXIS_BANDS), direction_count, 1)


def restart_axis_sums(sums: np.ndarray) -> np.ndarray:
    """Keep the directions for a new fit, with no more weight than the noise of one sum."""
    return np.asarray(normalize_rows(sums) * math.sqrt(sums.shape[1]))


def convert_to_cosines(scores: np.ndarray, direction_count: int) -> np.ndarray:
    return np.asarray(np.sqrt(-np.expm1(-np.square(scores) / max(direction_count - 1.5, 1))))


def convert_to_scores(cosines: np.ndarray, direction_count: int) -> np.ndarray:
    logs = np.log(np.maximum(1 - cosines * cosines, 1e-6))
    return np.asarray(np.sqrt(-max(direction_count - 1.5, 1) * logs))


def _assign_axes(sums: np.ndarray, residuals: Residuals) -> tuple[np.ndarray, np.ndarray]:
    """Return each unit's axis, and its cosine there."""
    leaves = Leaves(normalize_rows(sums), AXIS_BANDS, np.zeros(len(sums)))
    axes, cosines = find_leaves(leaves, residuals, is_two_sided=True)
    return np.maximum(axes, 0), cosines


def compute_step_vectors(
    sums: np.ndarray, amplitudes: np.ndarray, residuals: Residuals
) -> IndexedRows:
    axes, cosines = _assign_axes(sums, residuals)
    rows = residuals.directions - _RELAXATION * cosines[:, None] * normalize_rows(sums)[axes]
    return IndexedRows(axes, amplitudes[:, None] * normalize_rows(rows), len(sums))


def apply_step_sum(sums: np.ndarray, total: np.ndarray) -> np.ndarray:
    return np.asarray(_MOMENTUM * sums + total.reshape(sums.shape), np.float32)


def compute_histogram_vectors(
    sums: np.ndarray, amplitudes: np.ndarray, residuals: Residuals
) -> IndexedRows:
    """Count the units by axis, end and score."""
    axes, cosines = _assign_axes(sums, residuals)
    bins = np.searchsorted(SCORE_EDGES, convert_to_scores(cosines, sums.shape[1]), "right") - 1
    indices = (2 * axes + (cosines < 0)) * len(SCORE_EDGES) + np.maximum(bins, 0)
    rows = (amplitudes * (bins >= 0))[:, None]
    return IndexedRows(indices, rows, 2 * len(sums) * len(SCORE_EDGES))


def find_excesses(sums: np.ndarray, counts: np.ndarray, count_std: float) -> Excesses:
    """`counts` is the opened histogram in units, with noise of `count_std` in each bin."""
    upper_counts = np.cumsum(counts.reshape(-1, 2, len(SCORE_EDGES))[..., ::-1], axis=2)[..., ::-1]
    margins = _SIGNIFICANCE * count_std * np.sqrt(np.arange(len(SCORE_EDGES), 0, -1))
    sizes = np.maximum(upper_counts, 0)
    mirror_sizes = sizes[:, ::-1] + margins + _MIN_BACKGROUND_SHARE * sizes
    contrasts = np.log((np.maximum(sizes - margins, 0) + 1) / mirror_sizes).reshape(len(sums), -1)
    axes, columns = np.arange(len(sums)), contrasts.argmax(axis=1)
    ends, bins = np.divmod(columns, len(SCORE_EDGES))
    directions = (normalize_rows(sums) * (1 - 2 * ends[:, None])).astype(np.float32)
    leaves = Leaves(directions, AXIS_BANDS, convert_to_cosines(SCORE_EDGES[bins], sums.shape[1]))
    return Excesses(leaves, SCORE_EDGES[bins], sizes[axes, ends, bins], contrasts[axes, columns])
