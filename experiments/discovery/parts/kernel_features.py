"""The columns in which the refit works: the embedding, novelty and a kernel, whitened by the pool.

Whitening shortens the vectors of ordinary units. So the noise of a label sum, which is the same
in every direction, moves their scores less. The fit is a fixed sequence of `STEPS`.
"""

import math
from enum import StrEnum, auto

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core.contribution import Block, IndexedRows, OuterProduct
from fedlabel.learning.index.cells import create_directions
from fedlabel.learning.model.embedding import (
    Embedding,
    compress_features,
    compute_columns,
    compute_squared_norms,
    normalize_rows,
    whiten_compressed,
)
from fedlabel.learning.model.region_map import Cells, clip_rows, compute_residuals

MAX_LANDMARK_COUNT = 64
UNITS_PER_LANDMARK = 2000
BIAS_GAIN = 0.3
_NOVELTY_SHARE = 0.6
"""Landmarks and the scale describe the units beyond this share of band 1's width."""
_SHARPNESS = 4.0
_KERNEL_GAIN = 2.0
_RIDGE = 0.2
"""Relative to the mean variance of the columns."""
_CLIP_NORM = 1.6
_RADIANS_PER_LOG_NORM = 0.25


class Step(StrEnum):
    LANDMARKS = auto()
    COVARIANCE = auto()
    SCALE = auto()


STEPS = (*[(Step.LANDMARKS, 0.15)] * 4, (Step.COVARIANCE, 0.35), (Step.SCALE, 0.05))
"""Each step with its share of the fit's budget."""


class FeatureMap(msgspec.Struct, frozen=True):
    embedding: Embedding
    cells: Cells
    landmarks: np.ndarray
    """Unit rows in the whitened coordinates of `embedding`."""
    means: np.ndarray
    whitening: np.ndarray


def create_feature_map(embedding: Embedding, cells: Cells, landmark_count: int) -> FeatureMap:
    landmarks = create_directions(landmark_count, embedding.direction_count, 2)
    width = embedding.output_count + 1 + landmark_count
    return FeatureMap(embedding, cells, landmarks, np.zeros(width), np.eye(width))


def choose_landmark_count(unit_count: float) -> int:
    return int(np.clip(unit_count / UNITS_PER_LANDMARK, 8, MAX_LANDMARK_COUNT))


def _compute_columns(
    features: FeatureMap, raw: np.ndarray
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return the columns before whitening, the units' directions, and whether each is novel."""
    compressed = compress_features(features.embedding, raw)
    whitened = whiten_compressed(features.embedding, compressed)
    novelties = compute_residuals(features.cells, raw).novelties
    directions = normalize_rows(whitened)
    columns = [
        *compute_columns(features.embedding, compressed, whitened),
        np.tanh(2 * novelties)[:, None] / 2,
        _KERNEL_GAIN * np.exp(_SHARPNESS * (directions @ features.landmarks.T - 1)),
    ]
    min_novelty = np.interp(_NOVELTY_SHARE, (0, 1), features.cells.band_edges)
    return np.hstack(columns), directions, novelties > min_novelty


def map_features(features: FeatureMap, raw: np.ndarray) -> np.ndarray:
    """Return rows with a norm of at most 1. The last column is constant."""
    rows = clip_rows((_compute_columns(features, raw)[0] - features.means) @ features.whitening, 1)
    rows = np.pad(rows, ((0, 0), (0, 1)), constant_values=BIAS_GAIN)
    return np.asarray(rows / math.hypot(1, BIAS_GAIN))


def compute_fit_vectors(
    features: FeatureMap, step: Step, rho: float, raw: np.ndarray
) -> list[Block]:
    """Return vectors that cost at most `rho`."""
    columns, directions, is_novel = _compute_columns(features, raw)
    amplitudes = np.float32(math.sqrt(2 * rho)) * (is_novel | (step == Step.COVARIANCE))[:, None]
    if step == Step.LANDMARKS:
        indices = (directions @ features.landmarks.T).argmax(axis=1)
        return [IndexedRows(indices, amplitudes * directions, len(features.landmarks))]
    if step == Step.COVARIANCE:
        rows = np.pad(columns, ((0, 0), (0, 1)), constant_values=2 * BIAS_GAIN)
        rows = clip_rows(rows / _CLIP_NORM, 1)
        return [OuterProduct(amplitudes * rows, rows)]
    squares = compute_squared_norms((columns - features.means) @ features.whitening)
    angles = _RADIANS_PER_LOG_NORM * np.log(np.clip(squares, 1e-5, 1e5))
    return [OuterProduct(amplitudes, np.hstack([np.sin(angles), np.cos(angles)]))]


def apply_fit_sum(features: FeatureMap, step: Step, total: np.ndarray) -> FeatureMap:
    """`total` is in noise standard deviations."""
    if step == Step.LANDMARKS:
        sums = total.reshape(features.landmarks.shape) + features.landmarks
        return replace(features, landmarks=normalize_rows(sums).astype(np.float32))
    if step == Step.SCALE:
        gain = np.exp(-np.arctan2(*total) / _RADIANS_PER_LOG_NORM / 2)
        return replace(features, whitening=gain * features.whitening)
    width = len(features.means)
    moments = total.reshape(width + 1, width + 1)
    weight = max(moments[-1, -1], 4) / (2 * BIAS_GAIN) ** 2
    moments = (moments + moments.T) / (2 * weight)
    means = moments[-1, :-1] / (2 * BIAS_GAIN)
    values, vectors = np.linalg.eigh(moments[:-1, :-1] - np.outer(means, means))
    values = np.maximum(values, 0)
    values += max(_RIDGE * values.mean(), math.sqrt(2 * width) / weight)
    whitening = (vectors * (values / values.mean()) ** -0.5) @ vectors.T
    return replace(features, means=means, whitening=whitening)
