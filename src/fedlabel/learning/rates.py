"""Moving averages over training epochs. Labels and picks use the same, so they lag equally."""

import math

import numpy as np

MAX_RATE = 3.0
"""No label spends faster. The counts are spread over versions at this rate too."""
SMOOTHING_RATE = 3.0
"""Moving averages forget this many times faster than what they measure changes."""


def compute_counted_share(step_size: float) -> float:
    """A label's count amplitudes form a geometric series. A step takes this share of the rest."""
    return -math.expm1(-MAX_RATE * step_size / 2)


def update_rates(rates: np.ndarray, counts: np.ndarray, step_size: float) -> np.ndarray:
    """Return the moving average of the counts in one epoch, after a step with `counts`."""
    return np.asarray(
        rates - math.expm1(-SMOOTHING_RATE * step_size) * (counts / step_size - rates)
    )
