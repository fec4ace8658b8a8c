"""Carries the components over to a new embedding, without using any label."""

import math

import numpy as np
from msgspec.structs import replace

from fedlabel.learning.model.components import Components, create_components
from fedlabel.learning.model.embedding import Embedding, compress_features, embed_features
from fedlabel.learning.training.merging import (
    compute_center_frame,
    invert_compression,
    invert_whitening,
)

_TOP_SHARE = 0.02
"""This share of the synthetic frames, with the highest logits, stands for a component's class."""
_MIN_RETAINED_SHARE = 0.5


def _draw_outlying_frames(embedding: Embedding, has_extreme_values: bool) -> np.ndarray:
    """Return frames around the pool of `embedding`, with heavier tails so as to reach defects."""
    # Unlike `default_rng`, `RandomState` gives every NumPy version the same values.
    rng, size = np.random.RandomState(0), embedding.direction_count
    row_count = 4000 + 8 * size
    whitened = rng.normal(size=(row_count, size)) * rng.lognormal(0.3, 0.4, (row_count, 1))
    compressed = invert_whitening(embedding, whitened / math.sqrt(size))
    if has_extreme_values:
        compressed += rng.normal(0, 3, compressed.shape) * (rng.rand(row_count, size) < 0.2 / size)
    return invert_compression(embedding, compressed)


def transfer_components(
    components: Components, old: Embedding, new: Embedding, is_merged: bool = False
) -> Components:
    """Fit the same logits in the embedding `new`, by least squares on synthetic frames.

    If `is_merged`, `new` is centered between the population of `old` and a second one. The logits
    are valid only for the former, so the second gets those of its frames without their offset.
    """
    if old.output_count == new.output_count and np.array_equal(old.projection, new.projection):
        return components
    if not components.precisions.any():
        return create_components(new, components.classes)
    wider = old if is_merged or old.direction_count > new.direction_count else new
    raw = _draw_outlying_frames(wider, bool(new.outlier_thresholds))
    targets = embed_features(old, raw)
    if is_merged:
        centers = compress_features(new, np.vstack([*map(compute_center_frame, (old, new))]))
        shifted = compress_features(new, raw[::2]) + 2 * (centers[1] - centers[0])
        raw[::2] = invert_compression(new, shifted)
    inputs = np.column_stack([embed_features(new, raw), np.ones(len(raw))])
    covariance = inputs.T @ inputs + np.eye(new.output_count + 1)
    mapping = np.linalg.solve(covariance, inputs.T @ targets)
    solution = (mapping @ components.weights).astype(np.float32)
    return replace(components, weights=solution[:-1], biases=components.biases + solution[-1])


def is_component_lost(
    components: Components, old: Embedding, new: Embedding, is_merged: bool
) -> bool:
    """Return whether the transfer changes a confirmed component's ranking of the earlier frames."""
    raw = _draw_outlying_frames(old, False)
    transferred = transfer_components(components, old, new, is_merged)
    old_logits = components.compute_logits(embed_features(old, raw))
    new_logits = transferred.compute_logits(embed_features(new, raw))
    was_top = old_logits > np.quantile(old_logits, 1 - _TOP_SHARE, axis=0)
    is_top = new_logits > np.quantile(new_logits, 1 - 2 * _TOP_SHARE, axis=0)
    is_lost = np.sum(was_top & is_top, axis=0) < _MIN_RETAINED_SHARE * was_top.sum(axis=0)
    return bool(np.any(is_lost & components.is_confirmed))
