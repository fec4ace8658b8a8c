"""8-bit quantization of encoded features, from each frame and the published encoder alone."""

from typing import NamedTuple

import numpy as np

from fedlabel.model.encoder import Encoder, encode_features

QUANTIZATION_VERSION = 1
CHUNK_ROWS = 1024

_MAX_CODE = 127


class QuantizedFrames(NamedTuple):
    """Encoded frame i is approximately `codes[i] * scales[i]`."""

    codes: np.ndarray
    scales: np.ndarray


def pad_chunk(values: np.ndarray) -> np.ndarray:
    """Extend `values` to `CHUNK_ROWS` rows, because BLAS rounds differently for other shapes."""
    chunk = np.zeros((CHUNK_ROWS, values.shape[1]), np.float32)
    chunk[: len(values)] = values
    return chunk


def quantize_frames(encoder: Encoder, features: np.ndarray) -> QuantizedFrames:
    codes = np.empty((len(features), encoder.output_count), np.int8)
    scales = np.empty(len(features), np.float32)
    for start in range(0, len(features), CHUNK_ROWS):
        rows = slice(start, start + CHUNK_ROWS)
        encoded = encode_features(encoder, pad_chunk(features[rows]))[: len(features) - start]
        scales[rows] = np.abs(encoded).max(axis=1, initial=1e-30) / _MAX_CODE
        codes[rows] = np.rint(encoded / scales[rows, None])
    return QuantizedFrames(codes, scales)
