"""Linear scorers with which a scan shortlists the frames that a classifier finds defective."""

from typing import NamedTuple

import msgspec
import numpy as np

from fedlabel.learning.model.classifier import Classifier, compute_logits
from fedlabel.learning.model.embedding import (
    DIRECTION_GAIN,
    Embedding,
)
from fedlabel.learning.model.encoder import Encoder, encode_features
from fedlabel.learning.model.scorer import MAX_STRATUM_COUNT, Scorer

_RIDGE = 1e-3
_NEIGHBOURHOOD_COUNT = 32


class Example(NamedTuple):
    """The raw features of a frame whose neighbours are searched, and the workers' encoder."""

    encoder: Encoder
    features: np.ndarray


SearchTarget = Classifier | Example


def compute_defect_scores(target: SearchTarget, features: np.ndarray) -> np.ndarray:
    """Return the log odds of any defect, which never saturate, or else the negative distances."""
    if isinstance(target, Example):
        return -compute_distances(target.encoder, features, target.features)
    logits = compute_logits(target, features).astype(np.float64)
    maxima = logits.max(axis=1)
    return np.asarray(maxima + np.log(np.exp(logits - maxima[:, None]).sum(axis=1)))


def _create_scorer(encoder: Encoder, weights: np.ndarray, biases: np.ndarray) -> Scorer:
    weights, ones = np.ascontiguousarray(weights, np.float32), np.ones(len(biases), np.float32)
    return Scorer(encoder, weights, biases.astype(np.float32), ones, 0 * ones)


def fit_component_scorer(encoder: Encoder, classifier: Classifier, sample: np.ndarray) -> Scorer:
    """Return one stratum for each component: its logit, fitted by least squares on `sample`."""
    logits = compute_logits(classifier, sample)
    logits = logits[:, np.argsort(-logits.max(axis=0))[:MAX_STRATUM_COUNT]]
    points = encode_features(encoder, sample).astype(np.float64)
    center = points.mean(axis=0)
    points -= center
    gram = points.T @ points + _RIDGE * np.eye(encoder.output_count)
    weights = np.linalg.solve(gram, points.T @ logits)
    return _create_scorer(encoder, weights, logits.mean(axis=0) - center @ weights)


def create_neighbour_scorer(encoder: Encoder, features: np.ndarray) -> Scorer:
    """Return strata around well-separated rows of `features`, scored by similarity to that row."""
    points, indexes = encode_features(encoder, features), [0]
    while len(indexes) < min(_NEIGHBOURHOOD_COUNT, len(points)):
        indexes.append(int((points @ points[indexes].T).max(axis=1).argmin()))
    return _create_scorer(encoder, points[indexes].T, np.zeros(len(indexes)))


def create_similarity_classifier(encoder: Encoder, example: np.ndarray) -> Classifier:
    """Its score is a constant minus the squared distance from `example` in the direction columns.

    That is linear, because the norm column is a constant plus the squared norm of the directions.
    """
    weights = np.append(2 / DIRECTION_GAIN * encode_features(encoder, example[None])[0, :-1], -1)
    embedding = Embedding(*msgspec.structs.astuple(encoder))
    return Classifier(
        embedding, weights.astype(np.float32)[:, None], np.zeros(1, np.float32), np.ones(1, int)
    )


def compute_distances(encoder: Encoder, features: np.ndarray, example: np.ndarray) -> np.ndarray:
    """Return Euclidean distances of the standardized features, before `encoder` compresses them."""
    return np.asarray(
        np.linalg.norm((features.astype(np.float64) - example) / encoder.scales, axis=1)
    )
