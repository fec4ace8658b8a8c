"""8-bit quantization of encoded features, from each frame and the published encoder alone."""

from typing import NamedTuple

import numpy as np

from fedlabel.model.encoder import Encoder, encode_features

QUANTIZATION_VERSION = 1
CHUNK_ROWS = 2048

_MAX_CODE = 127


class QuantizedFrames(NamedTuple):
    """Encoded frame i is approximately `codes[i] * scales[i]`."""

    codes: np.ndarray
    scales: np.ndarray


def quantize_frames(encoder: Encoder, features: np.ndarray) -> QuantizedFrames:
    width = encode_features(encoder, np.zeros((1, features.shape[1]), np.float32)).shape[1]
    codes = np.empty((len(features), width), np.int8)
    scales = np.empty(len(features), np.float32)
    for start in range(0, len(features), CHUNK_ROWS):
        rows = slice(start, start + CHUNK_ROWS)
        encoded = encode_features(encoder, features[rows].astype(np.float32))
        scales[rows] = np.abs(encoded).max(axis=1, initial=1e-30) / _MAX_CODE
        codes[rows] = np.rint(encoded / scales[rows, None])
    return QuantizedFrames(codes, scales)
