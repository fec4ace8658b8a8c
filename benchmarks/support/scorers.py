"""Random encoders and scorers, for timing and testing the scan without a learner."""

import numpy as np

from fedlabel.learning.model.encoder import MAX_PROJECTED_COUNT, Encoder
from fedlabel.learning.model.scorer import Scorer


def create_random_encoder(feature_count: int, projected_count: int | None = None) -> Encoder:
    """For standard normal features, the projected rows have a norm of about 2."""
    rng = np.random.default_rng(feature_count)
    column_count = projected_count or min(feature_count, MAX_PROJECTED_COUNT)
    projection = rng.standard_normal((feature_count, column_count), np.float32)
    return Encoder(
        centers=rng.standard_normal(feature_count, np.float32) / 4,
        scales=1 + rng.random(feature_count, np.float32),
        projection=projection * (3 / projection.size**0.5),
        offsets=rng.standard_normal(column_count, np.float32) / (4 * column_count**0.5),
    )


def create_random_scorer(encoder: Encoder, stratum_count: int, seed: int = 0) -> Scorer:
    """The weights of each stratum are a unit vector. Every third stratum has a negative gain."""
    rng = np.random.default_rng([seed, stratum_count])
    weights = rng.standard_normal((encoder.output_count, stratum_count), np.float32)
    biases, offsets = rng.standard_normal((2, stratum_count), np.float32) / 50
    is_reversed = np.arange(stratum_count) % 3 == 2
    return Scorer(
        encoder,
        weights / np.linalg.norm(weights, axis=0),
        biases,
        score_gains=np.where(is_reversed, -0.5, 1).astype(np.float32),
        score_offsets=offsets + is_reversed * np.float32(0.6),
    )
