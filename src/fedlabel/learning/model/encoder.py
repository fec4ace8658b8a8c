"""The public transform from raw features to the columns that workers store and score."""

import msgspec
import numpy as np

from fedlabel.learning.model.codebook import Codebook, compute_novelty
from fedlabel.learning.model.embedding import (
    Embedding,
    compress_features,
    compute_columns,
    whiten_compressed,
)

NOVELTY_OFFSET = 4.0
NOVELTY_SCALE = 16.0
"""Novelty is `NOVELTY_SCALE * column + NOVELTY_OFFSET`, so the column quantizes like the others."""


class Encoder(msgspec.Struct, frozen=True):
    """Its outputs are the columns of the embedding, then one novelty column.

    Workers encode their pool again whenever the encoder changes.
    """

    embedding: Embedding
    codebook: Codebook

    @property
    def feature_count(self) -> int:
        return self.embedding.feature_count

    @property
    def output_count(self) -> int:
        return self.embedding.output_count + 1


def create_initial_encoder(feature_count: int) -> Encoder:
    """Return the encoder that is used until the pool is large enough to learn one from.

    It suits standardized features, and stays finite for all others.
    """
    zeros = np.zeros(feature_count, np.float32)
    projection = np.eye(feature_count, dtype=np.float32) * (4 * feature_count**-0.5)
    pole = np.eye(feature_count + 1, 1, -feature_count, dtype=np.float32)
    knots = np.array([[-1, 0.7], [0, 4]], np.float32)
    codebook = Codebook(pole, zeros[:1], knots, np.array([[0, 8], [0, 8]], np.float32))
    return Encoder(Embedding(zeros, zeros + 4, projection, zeros), codebook)


def encode_features(encoder: Encoder, raw: np.ndarray) -> np.ndarray:
    """Map `[row_count, feature_count]` raw features to `[row_count, output_count]` float32."""
    compressed = compress_features(encoder.embedding, raw)
    whitened = whiten_compressed(encoder.embedding, compressed)
    novelty = (compute_novelty(encoder.codebook, whitened) - NOVELTY_OFFSET) / NOVELTY_SCALE
    return np.column_stack([*compute_columns(encoder.embedding, compressed, whitened), novelty])
