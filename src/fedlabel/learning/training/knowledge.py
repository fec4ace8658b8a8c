"""The part of the learner's public state from which strategies choose frames."""

from typing import NamedTuple

import numpy as np

from fedlabel.learning.interface import LearnerState
from fedlabel.learning.model.embedding import DIRECTION_GAIN, Embedding, embed_features
from fedlabel.learning.training.bands import Bands, compute_norm_scores
from fedlabel.learning.training.components import Components
from fedlabel.learning.training.naming import Candidates
from fedlabel.learning.training.state import read_section

MIN_DEFECT_LOGIT = -2.0
"""A frame whose logits are all lower counts as unexplained: its probability is under 12%."""


class FrameAnalysis(NamedTuple):
    points: np.ndarray
    """The encoded frames without their last column. They lie in the unit ball."""
    logits: np.ndarray
    """One column for each component."""
    band_indices: np.ndarray
    is_unexplained: np.ndarray


class Knowledge(NamedTuple):
    embedding: Embedding
    components: Components
    candidates: Candidates
    bands: Bands

    def analyze_frames(self, features: np.ndarray) -> FrameAnalysis:
        embedded = embed_features(self.embedding, features)
        points = embedded[:, : self.embedding.direction_count] / DIRECTION_GAIN
        # In column-major order, reductions over the few components are vectorized.
        logits = (self.components.weights.T @ embedded.T).T + self.components.biases
        band_indices = np.searchsorted(self.bands.edges, compute_norm_scores(points))
        return FrameAnalysis(points, logits, band_indices, logits.max(axis=1) < MIN_DEFECT_LOGIT)


def read_knowledge(state: LearnerState) -> Knowledge:
    return Knowledge(
        read_section(state, Embedding),
        read_section(state, Components),
        read_section(state, Candidates),
        read_section(state, Bands),
    )
