"""Builds the scorers from which the strategies choose."""

from collections.abc import Sequence

import numpy as np

from fedlabel.learning.model.encoder import NOVELTY_OFFSET, NOVELTY_SCALE, Encoder
from fedlabel.learning.model.scorer import Scorer
from fedlabel.learning.training.components import Components
from fedlabel.learning.training.yields import BAND_EDGES, MAX_UNPREDICTED_LOGIT

JITTER = 3.0
"""In logits. Without it, the same units stay near the threshold and exhaust their search budget."""
EXPLORATION_PENALTY = 20.0
MIN_JITTER_SHARE = 0.07
NOVELTY_SLOPES = (0.15, 0.95)
"""The assumed gain in log odds for each unit of novelty, at a best yield of 0 and of 1."""
EXCESS_NOVELTY_PENALTY = 1.1
"""Beyond the band with the best yield, frames are more likely glitches."""
MIN_MARGIN = 0.2
MAX_EXAMPLE_LOGIT = 1.0
"""Scores are flat beyond these two, so that a large pool yields a sample and not its extremes."""


def assemble_scorer(
    encoder: Encoder,
    heads: Sequence[np.ndarray],
    head_weights: Sequence[float],
    margin_weight: float = 0.0,
    max_score: float = np.inf,
    jitter: float = JITTER,
) -> Scorer:
    """Each head is the maximum of its columns. A column holds weights, followed by a bias."""
    outputs = np.hstack([np.zeros((encoder.output_count + 1, 0)), *heads]).astype(np.float32)
    return Scorer(
        encoder=encoder,
        weights=outputs[:-1],
        biases=outputs[-1],
        head_sizes=np.array([head.shape[1] for head in heads], np.int64),
        head_weights=np.array(head_weights, np.float32),
        margin_weight=margin_weight,
        max_score=max_score,
        jitter=jitter,
    )


def get_logit_columns(components: Components) -> np.ndarray:
    """Return the column of the normal class, which is zero, and that of each component."""
    novelty_weights = np.zeros_like(components.biases)
    columns = np.vstack([components.weights, novelty_weights, components.biases])
    return np.pad(columns, ((0, 0), (1, 0)))


def _create_distance_columns(encoder: Encoder, lower: float, upper: float) -> np.ndarray:
    """Return columns for `lower - novelty` and `novelty - upper`."""
    rows = [[-NOVELTY_SCALE, NOVELTY_SCALE], [lower - NOVELTY_OFFSET, NOVELTY_OFFSET - upper]]
    return np.pad(rows, ((encoder.output_count - 1, 0), (0, 0)))


def create_margin_scorer(encoder: Encoder, components: Components) -> Scorer:
    """Prefer frames whose two likeliest classes are closest."""
    columns, classes = get_logit_columns(components), np.append(0, components.classes)
    heads = [columns[:, classes == index] for index in range(classes.max() + 1)]
    return assemble_scorer(encoder, heads, [0] * len(heads), 1.0, -MIN_MARGIN)


def create_exploration_scorer(encoder: Encoder, components: Components, band: int) -> Scorer:
    """Sample uniformly from the frames in a novelty band that no component predicts."""
    logits = get_logit_columns(components)
    logits[-1, 1:] -= MAX_UNPREDICTED_LOGIT
    # The upper edge is steeper, so an exhausted band continues with less novel frames.
    distances = _create_distance_columns(encoder, *BAND_EDGES[band : band + 2]) * [1, 4]
    return assemble_scorer(encoder, [np.hstack([logits, distances])], [-EXPLORATION_PENALTY])


def create_example_scorer(
    encoder: Encoder, components: Components, index: int, yields: np.ndarray, confidence: float
) -> Scorer:
    """Prefer frames that component `index` alone predicts.

    Even weights that are mostly noise rank their class first more often than chance does. While
    `confidence` is low, novelty adds to the logit as much as the `yields` of its bands justify.
    """
    band = 1 + int(yields[1:].argmax())
    novelty = BAND_EDGES[band] + np.log(2)
    slopes = [np.interp(yields[band], (0, 1), NOVELTY_SLOPES), EXCESS_NOVELTY_PENALTY]
    logits = get_logit_columns(components)
    own, others = logits[:, [index + 1]], np.delete(logits, index + 1, axis=1)
    heads = [own, others, _create_distance_columns(encoder, novelty, novelty) * slopes]
    jitter = JITTER * max(confidence, MIN_JITTER_SHARE)
    head_weights = [1, -1, confidence - 1]
    return assemble_scorer(encoder, heads, head_weights, max_score=MAX_EXAMPLE_LOGIT, jitter=jitter)
