"""Fits the codebook by private k-means on a uniform sample of the pool."""

import math

import numpy as np
from msgspec.structs import replace

from fedlabel.core.contribution import OuterProduct
from fedlabel.learning.model.codebook import (
    RESIDUAL_EDGES,
    Codebook,
    assign_cells,
    compute_novelties,
    create_codebook,
)
from fedlabel.learning.model.embedding import compute_squared_norms, normalize_rows

MAX_CELL_COUNT = 128
UNITS_PER_NOISE_NORM = 130
"""A cell has this many units times the root of the width, so its noise has a norm near 0.2."""
_RESIDUAL_GAIN = 0.4
_PRIOR_MASS = 3.0
"""In noise standard deviations. It keeps an empty cell near the pool's mean."""


def start_clustering(direction_count: int, unit_count: float) -> Codebook:
    cell_count = unit_count / (UNITS_PER_NOISE_NORM * math.sqrt(direction_count))
    zeros = np.zeros(int(np.clip(cell_count, 1, MAX_CELL_COUNT)))
    # Unlike `default_rng`, `RandomState` gives every NumPy version the same values.
    directions = normalize_rows(np.random.RandomState(0).randn(len(zeros), direction_count))
    centroids = (directions / 10).astype(np.float32)
    return replace(create_codebook(direction_count), centroids=centroids, mean_residuals=zeros)


def compute_cell_vectors(codebook: Codebook, whitened: np.ndarray) -> OuterProduct:
    cells, residuals = assign_cells(codebook, whitened)
    rows = np.column_stack([whitened, _RESIDUAL_GAIN * residuals, np.ones(len(cells))])
    return OuterProduct(np.eye(len(codebook.centroids))[cells], normalize_rows(rows))


def apply_cell_sum(codebook: Codebook, total: np.ndarray) -> Codebook:
    """`total` is in noise standard deviations."""
    rows = total.reshape(len(codebook.centroids), -1)
    sums, masses = rows[:, :-2], np.maximum(rows[:, -1:], 0) + _PRIOR_MASS
    shrinkage = np.maximum(1 - sums.shape[1] / compute_squared_norms(sums), 0.05)
    return replace(
        codebook,
        centroids=(shrinkage * sums / masses).astype(np.float32),
        mean_residuals=codebook.mean_residuals + rows[:, -2] / masses[:, 0] / _RESIDUAL_GAIN,
    )


def compute_quantile_rows(codebook: Codebook, whitened: np.ndarray) -> np.ndarray:
    residuals = compute_novelties(codebook, whitened)
    return np.asarray(np.eye(len(RESIDUAL_EDGES) + 1)[np.searchsorted(RESIDUAL_EDGES, residuals)])


def apply_quantile_sum(codebook: Codebook, total: np.ndarray) -> Codebook:
    """The present quantiles are a prior that outweighs the noise of all bins."""
    counts = np.maximum.accumulate(np.maximum(np.cumsum(total[::-1]), 0))[::-1]
    quantiles = (counts[1:] + len(total) * codebook.quantiles) / (counts[0] + len(total))
    return replace(codebook, quantiles=quantiles)
