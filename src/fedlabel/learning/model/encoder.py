"""The public transform from raw features to the columns that workers store and score."""

import msgspec
import numpy as np

from fedlabel.learning.model.embedding import Embedding, compress_features, compute_squared_norms

MAX_PROJECTED_COUNT = 127


class Encoder(msgspec.Struct, frozen=True):
    """Compresses and projects raw features, and maps them onto a sphere. All arrays are float32.

    Workers encode their pool again whenever the encoder changes.
    """

    centers: np.ndarray
    scales: np.ndarray
    projection: np.ndarray
    """`[feature_count, projected_count]`, with at most `MAX_PROJECTED_COUNT` columns."""
    offsets: np.ndarray

    @property
    def feature_count(self) -> int:
        return len(self.centers)

    @property
    def output_count(self) -> int:
        return len(self.offsets) + 1


def create_encoder(embedding: Embedding) -> Encoder:
    """Its first outputs are the direction columns of `embedding`, divided by `DIRECTION_GAIN`."""
    return Encoder(embedding.centers, embedding.scales, embedding.projection, embedding.offsets)


def encode_features(encoder: Encoder, raw: np.ndarray) -> np.ndarray:
    """Return the float32 unit vector `[z, 1] / sqrt(|z|^2 + 1)` of each projected row z."""
    compressed = compress_features(Embedding(*msgspec.structs.astuple(encoder)), raw)
    projected = compressed @ encoder.projection + encoder.offsets
    points = np.pad(projected, ((0, 0), (0, 1)), constant_values=1)
    return np.asarray(points / np.sqrt(compute_squared_norms(points)))
