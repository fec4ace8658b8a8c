"""A public summary of the pool, from which each frame's novelty follows."""

import msgspec
import numpy as np

from fedlabel.learning.model.embedding import compute_squared_norms

SPHERE_RADIUS = 2.0
MAX_NORM_NOVELTY = 4.0
"""A large norm alone ranks a frame in the top 2% at most, since glitches have the largest."""
MIN_DISTANCE = 0.01


class Codebook(msgspec.Struct, frozen=True):
    """All arrays are float32."""

    centroids: np.ndarray
    """`[feature_count + 1, cell_count]` unit vectors, in the space of `project_to_sphere`."""
    cell_offsets: np.ndarray
    """Subtracted from a log distance, so that a wide cell does not supply all novel frames."""
    knots: np.ndarray
    """`[2, knot_count]` increasing values of the two columns of `measure_frames`."""
    knot_novelties: np.ndarray
    """The negative logarithm of the fraction of the pool that is above each knot."""


def project_to_sphere(whitened: np.ndarray) -> np.ndarray:
    """Apply the inverse stereographic projection. It adds a column, and gives unit norms."""
    squared_norms = compute_squared_norms(whitened)
    points = np.hstack([whitened, (SPHERE_RADIUS**2 - squared_norms) / (2 * SPHERE_RADIUS)])
    points *= 2 * SPHERE_RADIUS / (squared_norms + SPHERE_RADIUS**2)
    return points


def find_cells(codebook: Codebook, points: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return the index of each point's nearest centroid, and the logarithm of its distance."""
    similarities = points @ codebook.centroids
    cells = similarities.argmax(axis=1)
    return cells, np.log(1 + MIN_DISTANCE - similarities[np.arange(len(cells)), cells])


def measure_frames(codebook: Codebook, whitened: np.ndarray) -> np.ndarray:
    """Return two log distances of each frame: from its centroid, and from the pool's mean.

    The second finds a rare cluster that has a centroid of its own.
    """
    cells, log_distances = find_cells(codebook, project_to_sphere(whitened))
    log_norms = np.log(compute_squared_norms(whitened) + MIN_DISTANCE)
    return np.column_stack([log_distances - codebook.cell_offsets[cells], log_norms])


def compute_novelty(codebook: Codebook, whitened: np.ndarray) -> np.ndarray:
    """Return about the negative logarithm of the fraction of the pool that is more unusual."""
    columns = measure_frames(codebook, whitened).T
    by_cell, by_norm = map(np.interp, columns, codebook.knots, codebook.knot_novelties)
    return np.asarray(np.maximum(by_cell, np.minimum(by_norm, MAX_NORM_NOVELTY)), np.float32)
