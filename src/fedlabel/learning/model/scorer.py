"""The one functional form in which every selection strategy ranks frames."""

import math

import msgspec
import numpy as np

from fedlabel.learning.model.encoder import Encoder


class Scorer(msgspec.Struct, frozen=True):
    """A maxout network over encoded features; `score_encoded` defines it. Higher is better."""

    encoder: Encoder
    weights: np.ndarray
    """Float32 `[encoder.output_count, output_count]`."""
    biases: np.ndarray
    head_sizes: np.ndarray
    """Positive int64 lengths of the consecutive runs of outputs that form the heads."""
    head_weights: np.ndarray
    margin_weight: float = 0.0
    """The penalty for each unit of difference between the two largest heads."""
    max_score: float = math.inf
    """Higher scores are lowered to this one, so that only the jitter ranks them."""
    jitter: float = 0.0
    """The weight of a per-unit uniform value in [0, 1) that the pool adds to the score."""


def score_encoded(scorer: Scorer, encoded: np.ndarray) -> np.ndarray:
    """Return float32 scores without jitter. This is the reference for the workers' kernel."""
    if len(scorer.head_sizes) == 0:
        return np.zeros(len(encoded), np.float32)
    outputs = scorer.weights.T @ encoded.T
    outputs += scorer.biases[:, None]
    runs = np.split(outputs, np.cumsum(scorer.head_sizes)[:-1])
    heads = np.array([run.max(axis=0) for run in runs])
    scores = scorer.head_weights @ heads
    if scorer.margin_weight:
        second, first = np.sort(heads, axis=0)[-2:]
        scores -= scorer.margin_weight * (first - second)
    return np.asarray(np.minimum(scores, scorer.max_score), np.float32)
