"""The public transform from raw features to the coordinates that models and scorers use."""

import msgspec
import numpy as np

MAX_STANDARDIZED = 1e6
"""Standardized values are clipped to this magnitude, so that every finite input stays finite."""


class Encoder(msgspec.Struct, frozen=True):
    """Computes `asinh((raw - centers) / scales) @ projection + offsets`. All arrays are float32.

    `asinh` is linear near zero and logarithmic far from it, so outliers keep their order without
    dominating distances. Workers encode their pool again whenever the encoder changes.
    """

    centers: np.ndarray
    scales: np.ndarray
    projection: np.ndarray
    offsets: np.ndarray

    @property
    def feature_count(self) -> int:
        return len(self.centers)

    @property
    def output_count(self) -> int:
        return len(self.offsets)


def compress_features(centers: np.ndarray, scales: np.ndarray, raw: np.ndarray) -> np.ndarray:
    """Return the float32 input of an encoder's projection."""
    with np.errstate(over="ignore"):
        values: np.ndarray = (np.asarray(raw, np.float32) - centers) / scales
    np.clip(values, -MAX_STANDARDIZED, MAX_STANDARDIZED, out=values)
    np.arcsinh(values, out=values)
    return values


def encode_features(encoder: Encoder, raw: np.ndarray) -> np.ndarray:
    """Map `[row_count, feature_count]` raw features to `[row_count, output_count]` float32."""
    encoded: np.ndarray = (
        compress_features(encoder.centers, encoder.scales, raw) @ encoder.projection
    )
    encoded += encoder.offsets
    return encoded
