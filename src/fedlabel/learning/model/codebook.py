"""A summary of the pool by k-means cells, from which a frame's novelty follows."""

import msgspec
import numpy as np

from fedlabel.learning.model.embedding import compute_squared_norms

RESIDUAL_EDGES = np.linspace(-0.4, 2.0, 25)
MIN_QUANTILE = 0.003
"""More extreme frames are mostly glitches, and no likelier to be defects."""
_MAX_USUAL_NORM = 1.07


class Codebook(msgspec.Struct, frozen=True):
    centroids: np.ndarray
    """One row of whitened coordinates for each cell."""
    mean_residuals: np.ndarray
    """The mean log squared distance of each cell's frames from its centroid."""
    quantiles: np.ndarray
    """The share of the pool whose residual exceeds each of `RESIDUAL_EDGES`."""


def create_codebook(direction_count: int) -> Codebook:
    """Return one cell, in which novelty is the distance from the pool's mean."""
    centroids = np.zeros((1, direction_count), np.float32)
    return Codebook(centroids, np.zeros(1), 1 / (1 + np.exp(5 * RESIDUAL_EDGES)))


def assign_cells(codebook: Codebook, whitened: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return each row's cell, and its log squared distance there minus the cell's mean."""
    # In float32, the rounding of a near tie would depend on the row index, and so on other units.
    centroids = codebook.centroids.astype(np.float64)
    distances = whitened @ (-2 * centroids.T) + compute_squared_norms(centroids).T
    cells = distances.argmin(axis=1)
    squares = distances[np.arange(len(cells)), cells] + compute_squared_norms(whitened)[:, 0]
    return cells, np.log(np.maximum(squares, 1e-3)) - codebook.mean_residuals[cells]


def compute_novelties(codebook: Codebook, whitened: np.ndarray) -> np.ndarray:
    """A frame is novel within its cell, or with it: an obvious defect gets a distant cell."""
    cells, residuals = assign_cells(codebook, whitened)
    squared_norms = compute_squared_norms(codebook.centroids)[:, 0]
    squared_norms = squared_norms + np.exp(codebook.mean_residuals)
    return np.asarray(residuals + np.log(np.maximum(squared_norms / _MAX_USUAL_NORM**2, 1))[cells])


def compute_novelty_quantiles(codebook: Codebook, whitened: np.ndarray) -> np.ndarray:
    """Return the share of the pool that is more novel than each row, plus `MIN_QUANTILE`."""
    residuals = compute_novelties(codebook, whitened)
    log_quantiles = np.log(codebook.quantiles + MIN_QUANTILE)
    return np.asarray(np.exp(np.interp(residuals, RESIDUAL_EDGES, log_quantiles)))
