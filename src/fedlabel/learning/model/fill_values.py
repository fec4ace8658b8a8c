"""Keeps fill values out of the moments by which a site standardizes its own frames."""

import numpy as np

_MAX_WIDTH_COUNT = 1000
"""A value this many interdecile ranges from the median is taken for a fill value."""


def replace_fill_values(features: np.ndarray) -> np.ndarray:
    """Return `features` as float64, with its column's median in place of each fill value."""
    values = features.astype(np.float64)
    lower, medians, upper = np.quantile(values, [0.1, 0.5, 0.9], axis=0, method="nearest")
    is_fill = (np.abs(values - medians) > _MAX_WIDTH_COUNT * (upper - lower)) & (upper > lower)
    return np.where(is_fill, medians, values)
