"""The public transform from raw features to the coordinates in which the classifier is linear."""

import functools
from typing import NamedTuple

import msgspec
import numpy as np

MAX_STANDARDIZED = 1e12
"""Standardized values are clipped to this magnitude, so that every finite input stays finite."""
SQUARED_RADIUS = 1.0
DIRECTION_GAIN = 1.3
"""With this gain, a typical defect has a norm near 1."""
NORM_OFFSET = 0.4
OUTLIER_GAIN = 1.2
PRODUCT_GAIN = 1.1
TYPICAL_SQUARED_NORM = DIRECTION_GAIN**2 / (1 + SQUARED_RADIUS)
"""Of the direction columns."""


class Embedding(msgspec.Struct, frozen=True):
    """Compresses and whitens raw features, and maps them into a ball. All arrays are float32.

    A bounded norm lets every label use its whole privacy budget without clipping.
    """

    centers: np.ndarray
    scales: np.ndarray
    projection: np.ndarray
    offsets: np.ndarray
    outlier_thresholds: tuple[float, ...] = ()
    """Each adds a column for each feature, which is nonzero beyond this signed compressed value."""
    has_products: bool = False
    """Adds a column for each pair of direction columns, so that boundaries can be curved."""

    @property
    def feature_count(self) -> int:
        return len(self.centers)

    @property
    def direction_count(self) -> int:
        return len(self.offsets)

    @property
    def product_count(self) -> int:
        return self.has_products * self.direction_count * (self.direction_count + 1) // 2

    @property
    def output_count(self) -> int:
        outlier_count = self.feature_count * len(self.outlier_thresholds)
        return self.direction_count + self.product_count + outlier_count + 1

    @property
    def is_expanded(self) -> bool:
        """Whether it has product or outlier columns, as with up to 24 features."""
        return self.output_count > self.direction_count + 1


class ProductTerms(NamedTuple):
    """The product columns are `(directions[:, first] * directions[:, second] - means) * gains`."""

    first: np.ndarray
    second: np.ndarray
    means: np.ndarray
    gains: np.ndarray


@functools.cache
def create_product_terms(feature_count: int) -> ProductTerms:
    """The gains make the inner product of two frames' columns invariant under rotation."""
    first, second = np.triu_indices(feature_count)
    means = (first == second) * TYPICAL_SQUARED_NORM / feature_count
    gains = PRODUCT_GAIN * np.sqrt(1 + (first != second))
    return ProductTerms(first, second, means.astype(np.float32), gains.astype(np.float32))


def compute_squared_norms(rows: np.ndarray) -> np.ndarray:
    """Return a column of shape `[row_count, 1]`."""
    squared_norms: np.ndarray = np.einsum("ij,ij->i", rows, rows)
    return squared_norms[:, None]


def normalize_rows(rows: np.ndarray) -> np.ndarray:
    return np.asarray(rows / np.sqrt(compute_squared_norms(rows) + 1e-20))


def compress_features(embedding: Embedding, raw: np.ndarray) -> np.ndarray:
    """Return `asinh((raw - centers) / scales)` as float32.

    `asinh` is linear near zero and logarithmic far from it, so outliers keep their order without
    dominating distances.
    """
    with np.errstate(over="ignore"):
        values: np.ndarray = np.asarray(raw, np.float32) - embedding.centers
        values /= embedding.scales
    np.clip(values, -MAX_STANDARDIZED, MAX_STANDARDIZED, out=values)
    # `np.arcsinh` is vectorized only on CPUs with AVX-512.
    np.copysign(np.log(np.abs(values) + np.sqrt(values * values + 1)), values, out=values)
    return values


def whiten_compressed(embedding: Embedding, compressed: np.ndarray) -> np.ndarray:
    # In float32, the rounding would depend on the row index, and so on the site's other units.
    whitened: np.ndarray = (compressed @ embedding.projection.astype(np.float64)).astype(np.float32)
    whitened += embedding.offsets
    return whitened


def _compute_products(directions: np.ndarray) -> np.ndarray:
    first, second, means, gains = create_product_terms(directions.shape[1])
    products: np.ndarray = (directions[:, first] * directions[:, second] - means) * gains
    return products


def compute_columns(
    embedding: Embedding, compressed: np.ndarray, whitened: np.ndarray
) -> list[np.ndarray]:
    """Return the blocks: direction, products, one for each outlier threshold, and norm."""
    inverse_squares = 1 / (compute_squared_norms(whitened) + SQUARED_RADIUS)
    directions = whitened * (DIRECTION_GAIN * np.sqrt(inverse_squares))
    return [
        directions,
        *([_compute_products(directions)] if embedding.has_products else []),
        *(
            OUTLIER_GAIN * np.tanh(np.maximum((compressed / threshold - 1) * abs(threshold), 0))
            for threshold in embedding.outlier_thresholds
        ),
        NORM_OFFSET - SQUARED_RADIUS * inverse_squares,
    ]


def embed_features(embedding: Embedding, raw: np.ndarray) -> np.ndarray:
    """Map `[row_count, feature_count]` raw features to `[row_count, output_count]` float32."""
    compressed = compress_features(embedding, raw)
    whitened = whiten_compressed(embedding, compressed)
    return np.hstack(compute_columns(embedding, compressed, whitened))
