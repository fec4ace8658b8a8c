"""A real axis on which ranking keys can be interpolated.

A coordinate is asinh of the score, with the key's tie-breaking bits as extra precision. It is
linear in small scores and logarithmic in large ones.
"""

import numpy as np

from fedlabel.learning.model.ranking import key_to_score, score_to_key

MAX_COORDINATE = 88.0
"""Its score is just within the range of float32."""


def convert_to_keys(coordinates: np.ndarray) -> np.ndarray:
    """Return the uint64 ranking keys at `coordinates`. The lowest coordinate gives key 0."""
    values = np.sinh(np.clip(coordinates, -MAX_COORDINATE, MAX_COORDINATE))
    scores = values.astype(np.float32)
    scores = np.where(scores > values, np.nextafter(scores, np.float32(-np.inf)), scores)
    fractions = (values - scores) / _compute_spacing(scores)
    keys = score_to_key(scores) + np.minimum(fractions * 2**32, 2**32 - 1).astype(np.uint64)
    return np.where(coordinates <= -MAX_COORDINATE, np.uint64(0), keys)


def convert_to_coordinates(keys: np.ndarray) -> np.ndarray:
    """Invert `convert_to_keys`."""
    scores = np.where(keys == 0, np.float32(0), key_to_score(keys))
    fractions = (keys & np.uint64(2**32 - 1)) / 2**32
    coordinates = np.arcsinh(scores + fractions * _compute_spacing(scores))
    return np.where(keys == 0, -MAX_COORDINATE, coordinates)


def _compute_spacing(scores: np.ndarray) -> np.ndarray:
    spacing: np.ndarray = np.nextafter(scores, np.float32(np.inf)).astype(np.float64) - scores
    return spacing
