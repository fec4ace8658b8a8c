"""The range of a radiometric image's scene, without dead pixels and telemetry.

The extractor scales by this range, so a change of it changes users' features.
journal/image-decoding.md compares the rules.
"""

import numpy as np

_MAX_TELEMETRY_ROW_COUNT = 4
_MIN_OUTLIER_DISTANCE = 200
"""For degrees Celsius, in which the level of a scene says nothing about its scale."""
_MIN_SPOT_CONTRAST = 0.1
"""A spot thinner than 2 pixels extends the range if it exceeds it by this share of its width."""


def scale_samples(samples: np.ndarray, low: float, high: float) -> np.ndarray:
    """Map `[low, high]` to `[0, 1]`. NaN becomes 0."""
    return np.asarray(np.nan_to_num((np.float32(samples) - low) / (high - low or 1)).clip(0, 1))


def find_extremes(samples: np.ndarray) -> tuple[float, float]:
    """Return the minimum and the maximum without NaN. If there is none, `(inf, -inf)`."""
    low = np.fmin.reduce(samples, None, initial=np.inf)
    return float(low), float(np.fmax.reduce(samples, None, initial=-np.inf))


def mask_dead_samples(samples: np.ndarray) -> np.ndarray:
    """Return a float32 copy with NaN for telemetry rows, and for an extreme far from the scene."""
    samples = samples.astype(np.float32)
    minimum, maximum = find_extremes(samples)
    if maximum - minimum <= max(minimum / 4, _MIN_OUTLIER_DISTANCE):
        return samples
    # An area of 3×3 pixels at the maximum is a saturated hot spot.
    is_saturated = _reduce_blocks(np.minimum, samples == maximum, 3, 3).any()
    is_extreme = (samples == minimum) | ((samples == maximum) & ~is_saturated)
    margin = min(_MAX_TELEMETRY_ROW_COUNT, len(samples) // 4)
    interior = np.where(is_extreme, np.nan, samples)[margin : len(samples) - margin]
    low, high = sorted(_find_block_extremes(interior, 2, 2))
    distance = max(high - low, abs(low) / 4, _MIN_OUTLIER_DISTANCE)

    def is_outlier(values: np.ndarray) -> np.ndarray:
        return (values < low - distance) | (values > high + distance)

    for row in (*samples[:_MAX_TELEMETRY_ROW_COUNT], *samples[-_MAX_TELEMETRY_ROW_COUNT:]):
        if is_outlier(row).mean() > 0.5:
            row[:] = np.nan
    is_dead = is_extreme & is_outlier(samples)
    for extreme, limit in (minimum, low), (maximum, high):
        is_plausible = extreme >= limit / 2  # No scene is near 0 K.
        if is_plausible and _is_spot_peak(samples, extreme, abs(extreme - limit) / 4):
            is_dead &= samples != extreme
    samples[is_dead] = np.nan
    return samples


def _is_spot_peak(samples: np.ndarray, value: float, tolerance: float) -> bool:
    """Return whether only one pixel has `value`, and an adjacent one is within `tolerance`."""
    rows, columns = np.nonzero(samples == value)
    if len(rows) != 1:
        return False
    similar_rows, similar_columns = np.nonzero(abs(samples - value) < tolerance)
    return 1 in abs(similar_rows - rows) + abs(similar_columns - columns)


def compute_display_range(samples: np.ndarray) -> tuple[float, float]:
    """Return the range of the values that fill a 2×2 block, or a distinct spot of 2 pixels."""
    samples = mask_dead_samples(samples)
    low, high = _find_block_extremes(samples, 2, 2)
    if low >= high:
        low, high = find_extremes(samples)
        return (low, high) if low <= high else (0, 0)
    tolerance = _MIN_SPOT_CONTRAST * (high - low)
    is_outside = (samples < low - tolerance) | (samples > high + tolerance)
    if not is_outside.any():
        return low, high
    # A defective sensor line is no spot.
    is_outside &= (is_outside.mean(axis=0) <= 0.5) & (is_outside.mean(axis=1) <= 0.5)[:, None]
    spots = np.where(is_outside, samples, np.nan)
    lows, highs = zip(
        _find_block_extremes(spots, 1, 2), _find_block_extremes(spots, 2, 1), strict=True
    )
    return min(low, *lows), max(high, *highs)


def _find_block_extremes(samples: np.ndarray, height: int, width: int) -> tuple[float, float]:
    """Return the lowest and the highest level that all pixels of a block reach."""
    low, _ = find_extremes(_reduce_blocks(np.maximum, samples, height, width))
    return low, find_extremes(_reduce_blocks(np.minimum, samples, height, width))[1]


def _reduce_blocks(combine: np.ufunc, values: np.ndarray, height: int, width: int) -> np.ndarray:
    for _ in range(height - 1):
        values = combine(values[1:], values[:-1])
    for _ in range(width - 1):
        values = combine(values[:, 1:], values[:, :-1])
    return values
