"""Limiting a site's assignments to what its experts can label.

A hard cutoff would make one unit's selection depend on other units. Instead, each unit takes part
in a round with a probability that the site derives from a charged, noisy count of its backlog.
"""

import math

import msgspec

from fedlabel.core.accounting import NOISE_STD, Purpose, compute_budgets
from fedlabel.core.federation import SECONDS_PER_DAY, Federation

# The keep probability stays near its moving average, because a site that holds most of the best
# units would otherwise receive a whole round of picks after one low count. See journal/capacity.md.
_MAX_PROBABILITY_TO_MEAN_RATIO = 2.5
_RECOVERY_STEP = 0.0002
_MIN_AVERAGING_RATE = 0.02
_OVERSHOOT_DECAY_RATE = 0.7


class CapacityState(msgspec.Struct, frozen=True):
    """A site's private controller state."""

    keep_probability: float = 1.0
    backlog_estimate: float = 0.0
    mean_probability: float = 1.0


def compute_backlog_weight(federation: Federation) -> int:
    """Return what an unlabeled assignment adds to the count. It can pay for one day of rounds."""
    count_limit = max(48, SECONDS_PER_DAY // federation.timing.round_seconds)
    return math.isqrt(compute_budgets(federation.privacy)[Purpose.CAPACITY] // count_limit)


def update_capacity(
    state: CapacityState,
    noisy_backlog: float,
    daily_label_capacity: int | None,
    federation: Federation,
) -> CapacityState:
    """Return the state after a count of `noisy_backlog` unlabeled assignments."""
    if daily_label_capacity is None:
        return CapacityState()
    if daily_label_capacity == 0:
        return CapacityState(keep_probability=0.0)
    noise_std = NOISE_STD / compute_backlog_weight(federation)
    gain = min(1.0, max(0.4, 0.05 * daily_label_capacity / noise_std))
    estimate = state.backlog_estimate + gain * (noisy_backlog - state.backlog_estimate)
    # A backlog of one day's capacity takes 24 hours. The margin absorbs the error of the estimate.
    max_backlog = max(0.3 * daily_label_capacity, 0.8 * daily_label_capacity - noise_std)
    headroom = min(1.0, max(0.0, (max_backlog - estimate) / (0.05 * daily_label_capacity)))
    # A larger site measures its backlog in fewer rounds, so it adapts faster.
    signal_to_noise = max(1.0, (daily_label_capacity / noise_std) ** 2)
    mean = state.mean_probability
    max_probability = _MAX_PROBABILITY_TO_MEAN_RATIO * mean + _RECOVERY_STEP * signal_to_noise
    probability = min(headroom, max_probability)
    mean += min(1.0, _MIN_AVERAGING_RATE * max(1.0, signal_to_noise / 6)) * (probability - mean)
    # An overshoot that noise cannot explain shows that the average itself is too high.
    overshoot = max(0.0, estimate - max_backlog - 1.1 * noise_std) / daily_label_capacity
    return CapacityState(probability, estimate, mean * math.exp(-_OVERSHOOT_DECAY_RATE * overshoot))
