"""Compares capacity controllers on one simulated site, over 20 seeds of 60 days.

Run: python -m experiments.selection_control.compare_controllers
"""

import math
from unittest import mock

import numpy as np

from fedlabel.core.accounting import NOISE_STD
from fedlabel.core.federation import Federation
from fedlabel.learning.selection.capacity import (
    CapacityState,
    compute_backlog_weight,
    update_capacity,
)
from tests.selection import test_capacity


def update_with_slow_recovery(
    state: CapacityState, backlog: float, capacity: int, federation: Federation
) -> CapacityState:
    """Limit the growth from the last keep probability. After a pause it restarts at 0.005."""
    noise_std = NOISE_STD / compute_backlog_weight(federation)
    gain = min(1.0, max(0.3, 0.05 * capacity / noise_std))
    estimate = state.backlog_estimate + gain * (backlog - state.backlog_estimate)
    max_backlog = max(0.55 * capacity, 0.9 * capacity - noise_std)
    headroom = min(1.0, max(0.0, (max_backlog - estimate) / (0.3 * capacity)))
    max_probability = 1.25 * state.keep_probability + 0.001 * max(1, capacity / noise_std) ** 2
    return CapacityState(min(headroom**3, max_probability), estimate)


def update_with_log_integral(
    state: CapacityState, backlog: float, capacity: int, federation: Federation
) -> CapacityState:
    """Apply proportional and integral control to the logarithm of the keep probability."""
    noise_std = NOISE_STD / compute_backlog_weight(federation)
    gain = min(1.0, max(0.46, 0.05 * capacity / noise_std))
    estimate = state.backlog_estimate + gain * (backlog - state.backlog_estimate)
    setpoint, scale = capacity / 2, capacity + 0.45 * noise_std
    overshoot = max(0.0, estimate - setpoint - 0.11 * noise_std) / scale
    change = math.exp(0.18 * (setpoint - backlog) / scale - 0.3 * overshoot)
    integral = min(1.48, max(1.2e-4, state.mean_probability * change))
    probability = integral * math.exp(-26.6 * overshoot - 4 * (estimate - setpoint) / scale)
    return CapacityState(min(1.0, probability), estimate, integral)


if __name__ == "__main__":
    print("capacity, share: labels of the possible number, mean and lowest fraction within a day")
    loads = [(80, 0.021), (80, 0.3), (80, 0.9), (80, 0.99), (40, 0.3), (40, 0.9), (20, 0.3)]
    for capacity, share in [*loads, (160, 0.9), (480, 0.9)]:
        print(f"{capacity:3}, {share:5}:", end="")
        for controller in (update_with_slow_recovery, update_with_log_integral, update_capacity):
            with mock.patch.object(test_capacity, "update_capacity", controller):
                rows = [test_capacity.simulate_site(capacity, share, 100 + i) for i in range(20)]
            counts, fractions = np.transpose(rows)
            usage = counts.mean() / min(capacity, 40 * 48 * share)
            print(f" | {usage:.2f} {fractions.mean():.3f} {fractions.min():.3f}", end="")
        print(flush=True)
