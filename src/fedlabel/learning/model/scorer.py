"""The one functional form in which workers sort frames into strata and rank them."""

import msgspec
import numpy as np

from fedlabel.learning.model.encoder import Encoder
from fedlabel.learning.model.region_map import RegionMap

MAX_STRATUM_COUNT = 128


class Scorer(msgspec.Struct, frozen=True):
    """One linear output for each stratum; `score_encoded` defines it. All arrays are float32.

    A unit has the stratum and the score of its frame with the highest score.
    """

    encoder: Encoder
    weights: np.ndarray
    """`[encoder.output_count, stratum_count]`."""
    biases: np.ndarray
    score_gains: np.ndarray
    """A negative gain ranks first the frames that fit their stratum least."""
    score_offsets: np.ndarray
    next_encoder: Encoder | None = None
    """An encoder that a later round will use. Workers apply it in the background."""
    region_map: RegionMap | None = None
    """Defines `Tails.regions`. A unit has the region of its frame with the highest score."""


def score_encoded(scorer: Scorer, encoded: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return each frame's stratum and float32 score. This is the reference for the kernel."""
    outputs = encoded @ scorer.weights + scorer.biases
    strata = outputs.argmax(axis=1)
    return strata, outputs.max(axis=1) * scorer.score_gains[strata] + scorer.score_offsets[strata]
