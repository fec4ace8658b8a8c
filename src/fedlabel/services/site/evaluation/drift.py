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


async def _find_recent_uploads(pool: Pool, sequence: int, target_count: float) -> tuple[int, int]:
    """Return the first sequence and the unit count of the newest uploads.

    Their count is the nearest to `target_count` by ratio, so that one large upload does not dilute
    the small ones after it.
    """
    # By bisection: the uploads from `low` on reach the target, and those from `high` on do not.
    low, high = 1, sequence + 1
    low_count, high_count = await pool.count_units(PoolView(low, sequence), is_complete=True), 0
    while high - low > 1:
        middle = (low + high) // 2
        count = await pool.count_units(PoolView(middle, sequence), is_complete=True)
        if count >= target_count:
            low, low_count = middle, count
        else:
            high, high_count = middle, count
    is_high_nearer = high_count >= _MIN_UNIT_COUNT and high_count * low_count > target_count**2
    return (high, high_count) if is_high_nearer else (low, low_count)


async def measure_drift(pool: Pool, sequence: int) -> Drift | None:
    """Return `None` if the uploads up to `sequence` have too few units for a comparison."""
    total_count = await pool.count_units(PoolView(1, sequence), is_complete=True)
    target_count = max(_MIN_UNIT_COUNT, _RECENT_SHARE * total_count)
    min_sequence, recent_count = await _find_recent_uploads(pool, sequence, target_count)
    recent = PoolView(min_sequence, sequence)
    earlier_count = total_count - recent_count
    if earlier_count < _MIN_UNIT_COUNT:
        return None
    samples = [
        await pool.sample_features(
            view, min(1, _SAMPLE_UNIT_COUNT / count), salt=0, is_complete=True
        )
        for view, count in (
            (recent, recent_count),
            (PoolView(1, recent.min_sequence - 1), earlier_count),
        )
    ]
    if min(map(len, samples)) < _MIN_UNIT_COUNT:
        return None
    distances = await asyncio.to_thread(compute_feature_distances, *samples)
    return Drift(float(distances.max()), int(np.argmax(distances)), recent_count)
