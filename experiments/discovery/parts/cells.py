"""Level 1 of the index: k-means cells, and each unit's whitened residual from its cell.

The fit is a fixed sequence of `STEPS`. Each is one sum over a uniform sample of the pool.
"""

import math
from enum import StrEnum, auto
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from experiments.discovery.parts.vectors import (
    Block,
    IndexedRows,
    clip_rows,
    create_directions,
    find_best_rows,
)
from fedlabel.core.contribution import OuterProduct
from fedlabel.learning.model.embedding import compute_squared_norms, normalize_rows

MAX_CELL_COUNT = 512
MIN_CELL_UNIT_COUNT = 2000
BAND_SHARES = (0.2, 0.015)
"""The shares of the pool whose novelty exceeds the lower edges of bands 1 and 2."""
NOVELTY_EDGES = np.linspace(-0.5, 1.5, 101)
_MASS_GAIN = 0.3
_MIN_VARIANCE = 0.02
"""Relative to the mean. It bounds the gain of the residuals' whitening."""
_MAX_NOVELTY = 1.5


class Step(StrEnum):
    CENTROIDS = auto()
    COVARIANCE = auto()
    SCALES = auto()
    BANDS = auto()


STEPS = (
    *[(Step.CENTROIDS, 0.08)] * 7,
    (Step.CENTROIDS, 0.2),
    (Step.COVARIANCE, 0.05),
    (Step.COVARIANCE, 0.09),
    (Step.SCALES, 0.04),
    (Step.SCALES, 0.04),
    (Step.BANDS, 0.02),
)
"""Each step with its share of the fit's budget."""


class Cells(msgspec.Struct, frozen=True):
    centroids: np.ndarray
    whitening: np.ndarray
    log_scales: np.ndarray
    """The mean log length of each cell's whitened residuals."""
    band_edges: np.ndarray
    shares: np.ndarray
    """Each cell's share of the pool."""


class Residuals(NamedTuple):
    cells: np.ndarray
    directions: np.ndarray
    """The whitened residuals, with a norm of 1."""
    novelties: np.ndarray
    """Their log lengths, minus the cell's mean."""


def create_cells(direction_count: int, unit_count: float) -> Cells:
    count = int(np.clip(unit_count / MIN_CELL_UNIT_COUNT, 1, MAX_CELL_COUNT))
    centroids = create_directions(count, direction_count, 0) / 10
    whitening = np.eye(direction_count, dtype=np.float32)
    zeros = np.zeros(count, np.float32)
    return Cells(centroids, whitening, zeros, np.zeros(len(BAND_SHARES)), zeros + 1 / count)


def _assign_cells(cells: Cells, whitened: np.ndarray) -> np.ndarray:
    return find_best_rows(whitened, cells.centroids, compute_squared_norms(cells.centroids).T / -2)


def compute_residuals(cells: Cells, whitened: np.ndarray) -> Residuals:
    indices = _assign_cells(cells, whitened)
    rows = (whitened - cells.centroids[indices]) @ cells.whitening
    lengths = np.sqrt(compute_squared_norms(rows)) + 1e-9
    return Residuals(indices, rows / lengths, np.log(lengths[:, 0]) - cells.log_scales[indices])


def assign_bands(cells: Cells, novelties: np.ndarray) -> np.ndarray:
    return np.searchsorted(cells.band_edges, novelties)


def compute_cell_vectors(cells: Cells, step: Step, rho: float, whitened: np.ndarray) -> list[Block]:
    """Return vectors that cost at most `rho`."""
    amplitude, count = math.sqrt(2 * rho), len(cells.centroids)
    if step == Step.CENTROIDS:
        indices = _assign_cells(cells, whitened)
        rows = np.pad(whitened - cells.centroids[indices], ((0, 0), (0, 1)))
        rows[:, -1] = _MASS_GAIN
        return [IndexedRows(indices, amplitude * clip_rows(rows), count)]
    indices, directions, novelties = compute_residuals(cells, whitened)
    ones = np.ones((len(indices), 1), np.float32)
    if step == Step.COVARIANCE:
        return [OuterProduct(amplitude * directions, directions)]
    if step == Step.SCALES:
        rows = np.hstack([novelties.clip(-_MAX_NOVELTY, _MAX_NOVELTY)[:, None], ones / 2])
        return [IndexedRows(indices, amplitude * normalize_rows(rows), count)]
    bins = np.searchsorted(NOVELTY_EDGES[1:-1], novelties)
    return [IndexedRows(bins, amplitude * ones, len(NOVELTY_EDGES) - 1)]


def apply_cell_sum(cells: Cells, step: Step, total: np.ndarray) -> Cells:
    """`total` is in noise standard deviations."""
    count, width = cells.centroids.shape
    if step == Step.CENTROIDS:
        rows = total.reshape(count, -1)
        masses = np.maximum(rows[:, -1:], 0) / _MASS_GAIN + 2 * math.sqrt(width)
        return replace(
            cells, centroids=(cells.centroids + rows[:, :-1] / masses).astype(np.float32)
        )
    if step == Step.COVARIANCE:
        moments = total.reshape(width, width)
        values, vectors = np.linalg.eigh((moments + moments.T) / 2)
        values = np.maximum(values, 0) + math.sqrt(2 * width)
        gains = np.maximum(values / values.mean(), _MIN_VARIANCE) ** -0.5
        return replace(cells, whitening=np.float32(cells.whitening @ (vectors * gains) @ vectors.T))
    if step == Step.SCALES:
        sums, masses = total.reshape(count, 2).T
        offsets = np.clip(sums / (np.maximum(masses, 0) + 4) / 2, -_MAX_NOVELTY, _MAX_NOVELTY)
        masses = np.maximum(masses, 1)
        log_scales = np.float32(cells.log_scales + offsets)
        return replace(cells, log_scales=log_scales, shares=masses / masses.sum())
    upper_counts = np.maximum.accumulate(np.append(0, np.cumsum(total[::-1])))
    targets = upper_counts[-1] * np.array(BAND_SHARES)
    return replace(cells, band_edges=np.interp(targets, upper_counts, NOVELTY_EDGES[::-1]))


def compute_isolations(cells: Cells) -> np.ndarray:
    """Return each cell's distance from the nearest larger cell, in radii of the cell.

    It is high for a separate cluster, and low for the slices of a large one.
    """
    points = cells.centroids.astype(np.float64) @ cells.whitening
    squares = (
        compute_squared_norms(points) + compute_squared_norms(points).T - 2 * points @ points.T
    )
    squares = np.where(cells.shares > cells.shares[:, None], np.maximum(squares, 0), np.inf)
    distances = np.sqrt(np.nan_to_num(squares.min(axis=1), posinf=0))
    return np.asarray(distances / np.exp(cells.log_scales))
