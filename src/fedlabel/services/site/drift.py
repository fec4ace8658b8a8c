"""Compares the newest units of a site's pool with the earlier ones."""

import asyncio

import msgspec
import numpy as np

from fedlabel.learning.model.monitoring import compute_feature_distances
from fedlabel.storage.pool.interface import Pool, PoolView

MAX_DISTANCE = 0.2
"""Of two samples of `_MIN_UNIT_COUNT` from one distribution, one feature in 2e8 exceeds this."""
_MIN_UNIT_COUNT = 500
_SAMPLE_UNIT_COUNT = 1500
_RECENT_SHARE = 1 / 30
"""About one day of uploads, so that a single file from one camera is no drift."""


class Drift(msgspec.Struct, frozen=True):
    """`distance` is the largest Kolmogorov-Smirnov distance of a feature, from 0 to 1."""

    distance: float
    feature_index: int
    recent_unit_count: int


async def measure_drift(pool: Pool, sequence: int) -> Drift | None:
    """Return `None` if the uploads up to `sequence` have too few units for a comparison."""
    total_count = await pool.count_units(PoolView(1, sequence))
    upload_count = 1
    while True:
        recent = PoolView(sequence - upload_count + 1, sequence)
        recent_count = await pool.count_units(recent)
        if recent_count >= max(_MIN_UNIT_COUNT, _RECENT_SHARE * total_count):
            break
        if upload_count >= sequence - 1:
            return None
        upload_count = min(2 * upload_count, sequence - 1)
    earlier_count = total_count - recent_count
    if earlier_count < _MIN_UNIT_COUNT:
        return None
    samples = [
        await pool.sample_features(view, min(1, _SAMPLE_UNIT_COUNT / count), salt=0)
        for view, count in (
            (recent, recent_count),
            (PoolView(1, recent.min_sequence - 1), earlier_count),
        )
    ]
    if min(map(len, samples)) < _MIN_UNIT_COUNT:
        return None
    distances = await asyncio.to_thread(compute_feature_distances, *samples)
    return Drift(float(distances.max()), int(np.argmax(distances)), recent_count)
