"""Per-unit vectors with one nonzero row, which a site sums without a one-hot matrix."""

from typing import NamedTuple

import numpy as np

from fedlabel.core.contribution import OuterProduct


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
