"""Per-unit vectors with one nonzero row, which a site sums without a one-hot matrix."""

from typing import NamedTuple

import numpy as np

from fedlabel.core.contribution import OuterProduct

_TILE_ROW_COUNT = 256


class IndexedRows(NamedTuple):
    """Unit i stands for a matrix of `row_count` rows. Row `indices[i]` is `rows[i]`, the rest 0."""

    indices: np.ndarray
    rows: np.ndarray
    row_count: int

    def to_outer_product(self) -> OuterProduct:
        return OuterProduct(1.0 * (self.indices[:, None] == np.arange(self.row_count)), self.rows)


Block = OuterProduct | IndexedRows


def clip_rows(rows: np.ndarray, radius: float = 1.0) -> np.ndarray:
    """Return `rows / radius`, with every norm above 1 reduced to 1."""
    norms = np.sqrt(np.einsum("ij,ij->i", rows, rows))
    return np.asarray(rows / np.maximum(norms, radius)[:, None])


def create_directions(count: int, width: int, seed: int) -> np.ndarray:
    """Return random unit rows. Unlike `default_rng`, `RandomState` is equal in all versions."""
    rows = np.random.RandomState(seed).randn(count, width)
    return np.asarray(rows / np.linalg.norm(rows, axis=1, keepdims=True), np.float32)


def find_best_rows(points: np.ndarray, rows: np.ndarray, offsets: np.ndarray | None) -> np.ndarray:
    """Return the row with the highest product plus offset, or absolute product without `offsets`.

    The products of one tile of `points` stay in the CPU's cache.
    """
    columns, indices = np.ascontiguousarray(rows.T), np.zeros(len(points), int)
    for start in range(0, len(points), _TILE_ROW_COUNT):
        products = points[start : start + _TILE_ROW_COUNT] @ columns
        if offsets is None:
            np.abs(products, out=products)
        else:
            products += offsets
        indices[start : start + _TILE_ROW_COUNT] = products.argmax(axis=1)
    return indices
