"""The part of the learner's public state from which strategies choose frames."""

import math
from typing import NamedTuple

import msgspec
import numpy as np

from fedlabel.learning.model.codebook import Codebook, compute_novelty_quantiles
from fedlabel.learning.model.components import Components
from fedlabel.learning.model.embedding import (
    Embedding,
    compress_features,
    compute_columns,
    normalize_rows,
    whiten_compressed,
)

MIN_DEFECT_LOGIT = -2.0
"""A frame whose confirmed components all have lower logits counts as unexplained."""
ALIGNMENT_STDS = 2.3
MAX_ALIGNMENT_COSINE = 0.45
"""1% of unrelated units lie this far along a direction, or more if there are few features."""


class PoolSummary(msgspec.Struct, frozen=True):
    band_edges: np.ndarray
    """The ascending norm scores at which the second and later bands start."""
    cluster_direction: np.ndarray
    """The direction that the unexplained outliers share. They may be one unknown defect."""
    cluster_rate: float = 1.0
    """The sampling rate at which those units stay within the limit of one class."""
    unit_count: float = 0.0


class FrameAnalysis(NamedTuple):
    directions: np.ndarray
    """The whitened frames, with a norm of 1."""
    logits: np.ndarray
    """One column for each component."""
    max_logits: np.ndarray
    """Over the confirmed components."""
    projections: np.ndarray
    """The logits in standard deviations of the pool."""
    novelty_quantiles: np.ndarray
    cluster_rates: np.ndarray
    """`PoolSummary.cluster_rate` for the frames of that cluster, and 1 for the others."""


class PublicModel(NamedTuple):
    embedding: Embedding
    components: Components
    codebook: Codebook
    pool: PoolSummary
    pick_rates: np.ndarray
    """Each group's picks, averaged like `Components.label_rates`. Newer groups have no element."""
    strata_index: int
    """The number of strata changes so far."""
    search_purities: np.ndarray
    """For a candidate that searches from examples, the share of its class in its picks. Else 0."""

    def analyze_frames(self, features: np.ndarray) -> FrameAnalysis:
        compressed = compress_features(self.embedding, features)
        whitened = whiten_compressed(self.embedding, compressed)
        embedded = np.hstack(compute_columns(self.embedding, compressed, whitened))
        logits, directions = self.components.compute_logits(embedded), normalize_rows(whitened)
        min_cosine = min(ALIGNMENT_STDS / math.sqrt(whitened.shape[1]), MAX_ALIGNMENT_COSINE)
        is_aligned = directions @ self.pool.cluster_direction > min_cosine
        return FrameAnalysis(
            directions,
            logits,
            logits.T[self.components.is_confirmed].max(axis=0, initial=-np.inf),
            self.components.standardize_logits(logits),
            compute_novelty_quantiles(self.codebook, whitened),
            np.where(is_aligned, self.pool.cluster_rate, 1),
        )
