"""The public transform from raw features to the coordinates that models and scorers use."""

import msgspec
import numpy as np

MAX_STANDARDIZED = 1e12
"""Standardized values are clipped to this magnitude, so that every finite input stays finite."""


class Encoder(msgspec.Struct, frozen=True):
    """Whitens raw features and maps them into the unit ball. All arrays are float32.

    Workers encode their pool again whenever the encoder changes.
    """

    centers: np.ndarray
    scales: np.ndarray
    projection: np.ndarray
    offsets: np.ndarray
    radius: float
    """A whitened frame of this norm has a squared norm of 0.5 after encoding."""

    @property
    def feature_count(self) -> int:
        return len(self.centers)

    @property
    def output_count(self) -> int:
        return len(self.offsets)


def whiten_features(encoder: Encoder, raw: np.ndarray) -> np.ndarray:
    """Return `asinh((raw - centers) / scales) @ projection + offsets` as float32.

    `asinh` is linear near zero and logarithmic far from it, so outliers keep their order without
    dominating distances.
    """
    with np.errstate(over="ignore"):
        values = (np.asarray(raw, np.float32) - encoder.centers) / encoder.scales
    np.clip(values, -MAX_STANDARDIZED, MAX_STANDARDIZED, out=values)
    whitened: np.ndarray = np.arcsinh(values, out=values) @ encoder.projection
    whitened += encoder.offsets
    return whitened


def encode_features(encoder: Encoder, raw: np.ndarray) -> np.ndarray:
    """Map `[row_count, feature_count]` raw features to `[row_count, output_count]` float32."""
    values = whiten_features(encoder, raw)
    values /= np.sqrt(np.einsum("ij,ij->i", values, values) + encoder.radius**2)[:, None]
    return values
