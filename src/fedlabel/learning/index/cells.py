"""Fits the index's cells, in a fixed sequence of sums over a uniform sample of the pool."""

import math
from enum import StrEnum, auto

import numpy as np
from msgspec.structs import replace

from fedlabel.core.contribution import Block, IndexedRows, OuterProduct
from fedlabel.learning.model.embedding import Embedding, compute_squared_norms, normalize_rows
from fedlabel.learning.model.region_map import Cells, clip_rows, compute_residuals, find_cells

MAX_CELL_COUNT = 512
MIN_CELL_UNIT_COUNT = 2000
BAND_SHARES = (0.2, 0.015)
"""The shares of the pool whose novelty exceeds each of `Cells.band_edges`."""
_NOVELTY_EDGES = np.linspace(-0.5, 1.5, 101)
_MASS_GAIN = 0.3
_MIN_VARIANCE = 0.02
"""Relative to the mean. It bounds the gain of the residuals' whitening."""
_MAX_NOVELTY = 1.5


class CellStep(StrEnum):
    CENTROIDS = auto()
    COVARIANCE = auto()
    SCALES = auto()
    BANDS = auto()


STEPS = (
    *[(CellStep.CENTROIDS, 0.08)] * 7,
    (CellStep.CENTROIDS, 0.2),
    (CellStep.COVARIANCE, 0.05),
    (CellStep.COVARIANCE, 0.09),
    (CellStep.SCALES, 0.04),
    (CellStep.SCALES, 0.04),
    (CellStep.BANDS, 0.02),
)
"""Each step with its share of the cells' budget."""


def create_directions(count: int, width: int, seed: int) -> np.ndarray:
    """Unlike `default_rng`, `RandomState` gives every NumPy version the same values."""
    return normalize_rows(np.random.RandomState(seed).randn(count, width)).astype(np.float32)


def create_cells(embedding: Embedding, sample_count: float) -> Cells:
    count = int(np.clip(sample_count / MIN_CELL_UNIT_COUNT, 1, MAX_CELL_COUNT))
    width = embedding.direction_count
    centroids, whitening = create_directions(count, width, 0) / 10, np.eye(width, dtype=np.float32)
    return Cells(embedding, centroids, whitening, np.zeros(count), np.zeros(len(BAND_SHARES)))


def compute_vectors(cells: Cells, step: CellStep, amplitude: float, features: np.ndarray) -> Block:
    """Return vectors whose norm is at most `amplitude`."""
    count, ones = len(cells.centroids), np.ones((len(features), 1), np.float32)
    if step == CellStep.CENTROIDS:
        indices, offsets = find_cells(cells, features)
        rows = clip_rows(np.hstack([offsets, _MASS_GAIN * ones]), 1)
        return IndexedRows(indices, amplitude * rows, count)
    indices, directions, novelties, _ = compute_residuals(cells, features)
    if step == CellStep.COVARIANCE:
        return OuterProduct(amplitude * directions, directions)
    if step == CellStep.SCALES:
        rows = np.hstack([novelties.clip(-_MAX_NOVELTY, _MAX_NOVELTY)[:, None], ones / 2])
        return IndexedRows(indices, amplitude * normalize_rows(rows), count)
    bins = np.searchsorted(_NOVELTY_EDGES[1:-1], novelties)
    return IndexedRows(bins, amplitude * ones, len(_NOVELTY_EDGES) - 1)


def apply_sum(cells: Cells, step: CellStep, total: np.ndarray) -> Cells:
    """`total` is in noise standard deviations."""
    count, width = cells.centroids.shape
    if step == CellStep.CENTROIDS:
        rows = total.reshape(count, -1)
        masses = np.maximum(rows[:, -1:], 0) / _MASS_GAIN + 2 * math.sqrt(width)
        centroids = cells.centroids + rows[:, :-1] / masses
        return replace(cells, centroids=centroids.astype(np.float32))
    if step == CellStep.COVARIANCE:
        moments = total.reshape(width, width)
        values, axes = np.linalg.eigh((moments + moments.T) / 2)
        values = np.maximum(values, 0) + math.sqrt(2 * width)
        gains = np.maximum(values / values.mean(), _MIN_VARIANCE) ** -0.5
        whitening = cells.whitening @ (axes * gains) @ axes.T
        return replace(cells, whitening=whitening.astype(np.float32))
    if step == CellStep.SCALES:
        sums, masses = total.reshape(count, 2).T
        offsets = np.clip(sums / (np.maximum(masses, 0) + 4) / 2, -_MAX_NOVELTY, _MAX_NOVELTY)
        return replace(cells, log_scales=cells.log_scales + offsets)
    upper_counts = np.maximum.accumulate(np.append(0, np.cumsum(total[::-1])))
    targets = upper_counts[-1] * np.array(BAND_SHARES)
    return replace(cells, band_edges=np.interp(targets, upper_counts, _NOVELTY_EDGES[::-1]))


def read_shares(total: np.ndarray) -> np.ndarray:
    """Return each cell's share of the pool from the sum of `CellStep.SCALES`. No two are equal."""
    masses = np.hypot(total[1::2], 1)
    return np.asarray(masses / masses.sum())


def compute_isolations(cells: Cells, shares: np.ndarray) -> np.ndarray:
    """Return each cell's distance from the nearest larger cell, in radii of the cell.

    It is high for a separate cluster, and low for the slices of a large one.
    """
    points = cells.centroids.astype(np.float64) @ cells.whitening
    norms = compute_squared_norms(points)
    squares = np.maximum(norms + norms.T - 2 * points @ points.T, 0)
    squares = np.where(shares > shares[:, None], squares, np.inf).min(axis=1)
    return np.asarray(np.sqrt(np.nan_to_num(squares, posinf=0)) / np.exp(cells.log_scales))
