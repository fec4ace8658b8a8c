"""Learns a codebook from private sums: k-means, the width of each cell, and novelty quantiles.

Every `total` is in noise standard deviations.
"""

import numpy as np
from msgspec.structs import replace

from fedlabel.core.contribution import OuterProduct
from fedlabel.learning.model.codebook import Codebook, find_cells, project_to_sphere
from fedlabel.learning.training.scaling import SIGNIFICANCE

CELL_COUNT = 32
CELL_OFFSET_WEIGHT = 0.6
"""0 ranks frames by distance, and 1 by distance relative to the typical one of their cell."""
BULK_EDGES = np.tile(np.linspace(-5, 3, 81), (2, 1))
_KNOT_POSITIONS = np.array([0, 0.6, 1, 1.4, 1.8, 2.3, 3, 4, 6])
"""In units of the distance from the median to the 90th percentile."""
_MIN_KNOT_STEP, _MAX_KNOT_STEP = 0.2, 2.5
_RADIANS_PER_LOG_DISTANCE = 0.6
_MIN_CELL_SIGNAL = 16.0


def _normalize_centroids(centroids: np.ndarray) -> np.ndarray:
    norms = np.maximum(np.linalg.norm(centroids, axis=0), 1e-9)
    return np.asarray(centroids / norms, np.float32)


def initialize_centroids(codebook: Codebook) -> Codebook:
    # Unlike `default_rng`, `RandomState` gives every NumPy version the same values.
    centroids = np.random.RandomState(0).normal(size=(len(codebook.centroids), CELL_COUNT))
    offsets = np.zeros(CELL_COUNT, np.float32)
    return replace(codebook, centroids=_normalize_centroids(centroids), cell_offsets=offsets)


def compute_centroid_vectors(codebook: Codebook, whitened: np.ndarray) -> OuterProduct:
    points = project_to_sphere(whitened)
    cells, _ = find_cells(codebook, points)
    return OuterProduct(points, np.eye(CELL_COUNT, dtype=np.float32)[cells])


def update_centroids(codebook: Codebook, total: np.ndarray) -> Codebook:
    """Take one step of spherical k-means. The noise moves an empty cell to a random direction."""
    return replace(codebook, centroids=_normalize_centroids(total.reshape(-1, CELL_COUNT)))


def shrink_centroid_sums(total: np.ndarray) -> np.ndarray:
    """Move each cell toward the pool's mean by the share of noise in its sum (James-Stein)."""
    sums = total.reshape(-1, CELL_COUNT)
    noise_power = len(sums) + np.sqrt(2 * len(sums))
    signal_shares = 1 - noise_power / np.maximum(np.sum(sums[:-1] ** 2, axis=0), noise_power)
    is_empty = np.sum(sums**2, axis=0) < 2 * noise_power
    poles = np.where(is_empty | (signal_shares == 0), noise_power, sums[-1])
    return np.vstack([signal_shares * sums[:-1], poles])


def compute_width_vectors(codebook: Codebook, whitened: np.ndarray) -> OuterProduct:
    """Encode each log distance as an angle, so that a cell's mean needs no separate count."""
    cells, log_distances = find_cells(codebook, project_to_sphere(whitened))
    angles = _RADIANS_PER_LOG_DISTANCE * log_distances
    directions = np.column_stack([np.cos(angles), np.sin(angles)])
    return OuterProduct(directions, np.eye(CELL_COUNT, dtype=np.float32)[cells])


def update_cell_offsets(codebook: Codebook, total: np.ndarray) -> Codebook:
    """Compare each cell's mean log distance with that of the pool. Small cells stay near zero."""
    sums = total[:CELL_COUNT] + 1j * total[CELL_COUNT:]
    differences = np.angle(sums * sums.sum().conjugate()) / _RADIANS_PER_LOG_DISTANCE
    reliabilities = np.abs(sums) ** 2 / (np.abs(sums) ** 2 + _MIN_CELL_SIGNAL**2)
    offsets = CELL_OFFSET_WEIGHT * reliabilities * differences
    return replace(codebook, cell_offsets=offsets.astype(np.float32))


def update_knots(codebook: Codebook, total: np.ndarray) -> Codebook:
    """Position the knots from a histogram over `BULK_EDGES`, which is too fine for the tail."""
    knots = []
    for edges, counts in zip(BULK_EDGES, total.reshape(2, -1), strict=True):
        is_significant = np.convolve(counts, np.ones(5) / np.sqrt(5), "same") > SIGNIFICANCE
        cumulative = np.cumsum(np.maximum(counts * is_significant, 1e-6))
        median, upper = np.interp([0.5, 0.9], cumulative / cumulative[-1], edges[1:])
        knots.append(median + (upper - median) * _KNOT_POSITIONS)
    return replace(codebook, knots=np.array(knots, np.float32))


def get_tail_edges(codebook: Codebook) -> np.ndarray:
    return np.pad(codebook.knots, ((0, 0), (1, 1)), constant_values=(-np.inf, np.inf))


def update_knot_novelties(codebook: Codebook, total: np.ndarray) -> Codebook:
    """Apply a histogram over `get_tail_edges`. Novelty increases at each knot despite the noise."""
    counts = np.maximum(total.reshape(2, -1), 0.1)
    counts_above = np.cumsum(counts[:, ::-1], axis=1)[:, ::-1]
    steps = np.clip(-np.diff(np.log(counts_above)), _MIN_KNOT_STEP, _MAX_KNOT_STEP)
    return replace(codebook, knot_novelties=np.cumsum(steps, axis=1).astype(np.float32))
