"""Synthetic frames that are fast enough to generate by the hundred million.

A clip is a point in a latent space: a pack type, normal variation and, rarely, a defect signature.
Its frames are a linear image of that point plus independent sensor noise.
"""

from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from fedlabel.storage.tables.frames import FrameBatch

CLASSES = ("normal", *(f"defect_{index}" for index in range(1, 8)))
ARRIVAL_SHARE = 1 / 1440
"""Of the pool, in each round. That replaces it in 30 days."""

_DEFECT_RATES = np.geomspace(3e-3, 1e-4, len(CLASSES) - 1)
_LATENT_DIMENSION = 24
_PACK_TYPE_COUNT = 12
_NOISE_LEVELS = 8
_MIN_INTEGER_FEATURES = 32
"""With fewer 8-bit features, frames would not all be distinct."""


@dataclass(frozen=True)
class Workload:
    frame_count: int
    feature_count: int = 64
    site_count: int = 9
    mean_clip_length: float = 16.0
    """Lengths are geometric. With 1, frames have no group."""
    has_float_features: bool = False
    """By default the features are 8-bit sensor values, which need a quarter of the disk space."""
    seed: int = 0
    size_exponent: float = 1.0
    """Site sizes follow Zipf's law. With 1, the largest of nine has 35% of the frames."""

    def list_site_frame_counts(self) -> list[int]:
        cumulative = np.cumsum(np.arange(1.0, self.site_count + 1) ** -self.size_exponent)
        bounds = np.rint(cumulative / cumulative[-1] * self.frame_count)
        return [int(count) for count in np.diff(bounds, prepend=0)]


def get_true_class(frame_id: str) -> str:
    return CLASSES[int(frame_id) % len(CLASSES)]


def generate_batch(workload: Workload, first_frame: int, row_count: int) -> FrameBatch:
    """Return the frames numbered from `first_frame`. Each id encodes the frame's class."""
    rng = np.random.default_rng([workload.seed, 1, first_frame])
    is_clip_start = rng.random(row_count, np.float32) < 1 / workload.mean_clip_length
    is_clip_start[0] = True
    clips = np.cumsum(is_clip_start) - 1
    labels = rng.choice(len(CLASSES), clips[-1] + 1, p=[1 - _DEFECT_RATES.sum(), *_DEFECT_RATES])
    features = _draw_signals(workload, labels, rng).take(clips, axis=0)
    noise = rng.bit_generator.random_raw(features.size // 8 + 1).view(np.uint8)[: features.size]
    features += (noise & (_NOISE_LEVELS - 1)).reshape(features.shape)
    frame_ids = np.arange(first_frame, first_frame + row_count) * len(CLASSES) + labels[clips]
    if workload.has_float_features or workload.feature_count < _MIN_INTEGER_FEATURES:
        features += rng.random(features.shape, np.float32)
    has_groups = workload.mean_clip_length > 1
    group_ids = pa.array(first_frame + clips).cast(pa.string()) if has_groups else None
    return FrameBatch(pa.array(frame_ids).cast(pa.string()), features, group_ids)


def _draw_signals(workload: Workload, labels: np.ndarray, rng: np.random.Generator) -> np.ndarray:
    shared_rng = np.random.default_rng([workload.seed, 0])
    pack_centers = shared_rng.normal(0, 0.7, (_PACK_TYPE_COUNT, _LATENT_DIMENSION))
    signatures = shared_rng.normal(0, 1.2, (len(CLASSES), _LATENT_DIMENSION))
    signatures[0] = 0
    spectrum = 12 * np.arange(1, _LATENT_DIMENSION + 1)[:, None] ** -0.6
    mixing = spectrum * shared_rng.normal(size=(_LATENT_DIMENSION, workload.feature_count))

    latent = rng.standard_normal((len(labels), _LATENT_DIMENSION), np.float32)
    latent += pack_centers.astype(np.float32)[rng.integers(_PACK_TYPE_COUNT, size=len(labels))]
    latent += signatures.astype(np.float32)[labels]
    signals: np.ndarray = latent @ mixing.astype(np.float32) + 124
    np.rint(signals, out=signals).clip(0, 256 - _NOISE_LEVELS, out=signals)
    return signals
