"""The public transform from raw features to the coordinates in which the classifier is linear."""

import msgspec
import numpy as np

MAX_STANDARDIZED = 1e12
"""Standardized values are clipped to this magnitude, so that every finite input stays finite."""
SQUARED_RADIUS = 1.0
DIRECTION_GAIN = 1.3
"""With this gain, a typical defect has a norm near 1."""
NORM_OFFSET = 0.4
OUTLIER_GAIN = 1.2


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

    @property
    def feature_count(self) -> int:
        return len(self.centers)

    @property
    def output_count(self) -> int:
        return self.feature_count * (1 + len(self.outlier_thresholds)) + 1


def compute_squared_norms(rows: np.ndarray) -> np.ndarray:
    """Return a column of shape `[row_count, 1]`."""
    squared_norms: np.ndarray = np.einsum("ij,ij->i", rows, rows)
    return squared_norms[:, None]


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
    whitened: np.ndarray = compressed @ embedding.projection
    whitened += embedding.offsets
    return whitened


def compute_columns(
    embedding: Embedding, compressed: np.ndarray, whitened: np.ndarray
) -> list[np.ndarray]:
    """Return the blocks of the embedding: direction, one for each outlier threshold, and norm."""
    inverse_squares = 1 / (compute_squared_norms(whitened) + SQUARED_RADIUS)
    return [
        whitened * (DIRECTION_GAIN * np.sqrt(inverse_squares)),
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
