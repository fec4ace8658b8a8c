"""Reduces wide features to their principal subspace, by private subspace iteration."""

import functools
import math

import numpy as np
from msgspec.structs import replace

from fedlabel.core.contribution import OuterProduct
from fedlabel.learning.model.embedding import Embedding, normalize_rows
from fedlabel.learning.model.encoder import MAX_PROJECTED_COUNT

MIN_REDUCED_COUNT = 1.25 * MAX_PROJECTED_COUNT
"""Up to this width, a random subspace is as good as the principal one."""
SKETCH_WIDTH = 512
"""Wider features are first projected at random to this width, which bounds the vector length."""
COMPRESSED_GAIN = 4.0
"""Gives a compressed feature, whose central 90% have a width of 1, a variance of about 1."""


def _orthonormalize_columns(matrix: np.ndarray) -> np.ndarray:
    """Return the polar factor, which does not depend on the signs of singular vectors."""
    left, _, right = np.linalg.svd(matrix, full_matrices=False)
    return np.asarray(left @ right, np.float32)


@functools.lru_cache(maxsize=4)
def _create_random_basis(feature_count: int, max_width: int) -> np.ndarray:
    if feature_count <= max_width:
        return np.eye(feature_count, dtype=np.float32)
    # Unlike `default_rng`, `RandomState` gives every NumPy version the same values.
    return _orthonormalize_columns(np.random.RandomState(0).randn(feature_count, max_width))


def create_initial_projection(feature_count: int) -> np.ndarray:
    return np.asarray(COMPRESSED_GAIN * _create_random_basis(feature_count, MAX_PROJECTED_COUNT))


def _include_directions(basis: np.ndarray, columns: np.ndarray) -> np.ndarray:
    """Rotate the orthonormal `basis` until its span contains `columns`."""
    directions = normalize_rows(columns.T.astype(np.float64))
    return _orthonormalize_columns(basis + 100 * directions.T @ (directions @ basis))


def retain_directions(
    draft: Embedding, means: np.ndarray, previous: Embedding, weights: np.ndarray
) -> Embedding:
    """Make the subspace of `draft` contain the columns of `weights`, which are in `previous`."""
    columns = previous.projection.astype(np.float64) @ weights[: previous.direction_count]
    columns *= (draft.scales.astype(np.float64) / previous.scales)[:, None]
    return _set_projection(draft, means, _include_directions(draft.projection, columns))


def _set_projection(embedding: Embedding, means: np.ndarray, projection: np.ndarray) -> Embedding:
    offsets = (-means @ projection).astype(np.float32)
    return replace(embedding, projection=projection, offsets=offsets)


def reduce_embedding(embedding: Embedding, weights: np.ndarray) -> Embedding:
    """Narrow an embedding of release 0.1.0 to a subspace that contains the columns of `weights`."""
    size = embedding.direction_count
    if size <= MAX_PROJECTED_COUNT:
        return embedding
    basis = _include_directions(_create_random_basis(size, MAX_PROJECTED_COUNT), weights[:size])
    basis *= math.sqrt(size / MAX_PROJECTED_COUNT)
    return replace(
        embedding, projection=embedding.projection @ basis, offsets=embedding.offsets @ basis
    )


def compute_iteration_vectors(embedding: Embedding, centered: np.ndarray) -> OuterProduct:
    """Their sum is the covariance of the compressed features `centered`, times the projection."""
    sketched = centered @ _create_random_basis(embedding.feature_count, SKETCH_WIDTH)
    return OuterProduct(normalize_rows(sketched), normalize_rows(centered @ embedding.projection))


def apply_iteration_sum(embedding: Embedding, means: np.ndarray, total: np.ndarray) -> Embedding:
    basis = _orthonormalize_columns(total.reshape(-1, embedding.direction_count))
    projection = _create_random_basis(embedding.feature_count, SKETCH_WIDTH) @ basis
    return _set_projection(embedding, means, projection)
