"""Level 2 of the index: axes along which the residuals of a novelty band are skewed.

A unit adds its residual direction to the axis with the largest absolute cosine, without changing
its sign. So a symmetric background cancels, whatever its covariance and tails, and the sum points
at the excess on one side. An axis without an excess gets a random direction, and so restarts.

A leaf is the end of an axis: leaf `2 * axis` is its positive end, and the next its negative end.
"""

import math
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from experiments.discovery.parts.cells import Cells, Residuals, assign_bands
from experiments.discovery.parts.vectors import IndexedRows, create_directions, find_best_rows
from fedlabel.learning.model.embedding import normalize_rows

AXIS_BANDS = np.repeat([0, 1, 2], [64, 352, 96])
"""The novelty band of each axis."""
STEP_COUNT = 10
HISTOGRAM_SHARE = 0.12
"""Of a fit's budget. The steps share the rest equally."""
SCORE_EDGES = np.array([2.5, 3, 3.5, 4, 4.5, 5, 6, 7, 9])
_MIN_SCORE_RANGE = (2.0, 3.0)
"""A unit's weight rises from 0 at this score to 1 a deviation later, in the first and last step."""
_MOMENTUM = 0.6
_SIGNIFICANCE = 2.0
_MIN_BACKGROUND_SHARE = 0.02


class Axes(msgspec.Struct, frozen=True):
    sums: np.ndarray
    """One row of decayed sums for each axis, in noise standard deviations."""

    def compute_directions(self) -> np.ndarray:
        return normalize_rows(self.sums).astype(np.float32)


class Assignments(NamedTuple):
    leaves: np.ndarray
    scores: np.ndarray
    """The cosine with the leaf, as a standard normal deviate of a uniform direction."""


class LeafSummary(NamedTuple):
    """One element for each axis. Each describes the end at which the excess is clearest."""

    leaves: np.ndarray
    min_scores: np.ndarray
    """The units of the leaf above this score are its core."""
    counts: np.ndarray
    """The noisy size of the core."""
    contrasts: np.ndarray
    """A lower bound on the log ratio of the core's size to that of its mirror image."""


def create_axes(direction_count: int) -> Axes:
    return Axes(create_directions(len(AXIS_BANDS), direction_count, 1))


def restart_axes(axes: Axes) -> Axes:
    """Keep the directions for a new fit, with no more weight than the noise of one sum."""
    return Axes(axes.compute_directions() * math.sqrt(axes.sums.shape[1]))


def convert_cosines(cosines: np.ndarray, direction_count: int) -> np.ndarray:
    """Return absolute scores that have about the same null distribution at every width."""
    logs = np.log(np.maximum(1 - cosines * cosines, 1e-6))
    return np.asarray(np.sqrt(-max(direction_count - 1.5, 1) * logs))


def convert_scores(scores: np.ndarray | float, direction_count: int) -> np.ndarray:
    """The inverse of `convert_cosines`."""
    squares = -np.expm1(-np.square(scores) / max(direction_count - 1.5, 1))
    return np.asarray(np.sqrt(squares), np.float32)


def assign_leaves(cells: Cells, axes: Axes, residuals: Residuals) -> Assignments:
    bands = assign_bands(cells, residuals.novelties)
    leaves, cosines = np.zeros(len(bands), int), np.zeros(len(bands), np.float32)
    directions = axes.compute_directions()
    for band in np.unique(AXIS_BANDS):
        rows, band_axes = np.flatnonzero(bands == band), np.flatnonzero(band == AXIS_BANDS)
        points = residuals.directions.take(rows, axis=0)
        columns = band_axes[find_best_rows(points, directions[band_axes], None)]
        cosines[rows] = np.einsum("ij,ij->i", points, directions.take(columns, axis=0))
        leaves[rows] = 2 * columns
    return Assignments(leaves + (cosines < 0), convert_cosines(cosines, axes.sums.shape[1]))


def compute_step_vectors(
    cells: Cells, axes: Axes, step_index: int, rho: float, residuals: Residuals
) -> list[IndexedRows]:
    leaves, scores = assign_leaves(cells, axes, residuals)
    min_score = np.interp(step_index, (0, STEP_COUNT - 1), _MIN_SCORE_RANGE).item()
    amplitudes = math.sqrt(2 * rho) * np.clip(scores - min_score, 0, 1)
    return [IndexedRows(leaves // 2, amplitudes[:, None] * residuals.directions, len(axes.sums))]


def apply_step_sum(axes: Axes, total: np.ndarray) -> Axes:
    return replace(axes, sums=np.float32(_MOMENTUM * axes.sums + total.reshape(axes.sums.shape)))


def compute_histogram_vectors(
    cells: Cells, axes: Axes, rho: float, residuals: Residuals
) -> list[IndexedRows]:
    """Count the units by leaf and score."""
    leaves, scores = assign_leaves(cells, axes, residuals)
    bins = np.searchsorted(SCORE_EDGES, scores, "right") - 1
    indices = leaves * len(SCORE_EDGES) + np.maximum(bins, 0)
    rows = math.sqrt(2 * rho) * (bins >= 0)[:, None]
    return [IndexedRows(indices, rows, 2 * len(axes.sums) * len(SCORE_EDGES))]


def summarize_leaves(counts: np.ndarray, count_std: float) -> LeafSummary:
    """`counts` is the opened histogram in units, with noise of `count_std` in each bin."""
    upper_counts = np.cumsum(counts.reshape(-1, 2, len(SCORE_EDGES))[..., ::-1], axis=2)[..., ::-1]
    margins = _SIGNIFICANCE * count_std * np.sqrt(np.arange(len(SCORE_EDGES), 0, -1))
    cores = np.maximum(upper_counts, 0)
    mirrors = cores[:, ::-1] + margins + _MIN_BACKGROUND_SHARE * cores
    contrasts = np.log((np.maximum(cores - margins, 0) + 1) / mirrors).reshape(len(cores), -1)
    axes, columns = np.arange(len(cores)), contrasts.argmax(axis=1)
    ends, bins = np.divmod(columns, len(SCORE_EDGES))
    return LeafSummary(
        2 * axes + ends, SCORE_EDGES[bins], cores[axes, ends, bins], contrasts[axes, columns]
    )
