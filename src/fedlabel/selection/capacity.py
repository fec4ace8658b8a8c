"""Limiting a site's assignments to what its experts can label.

A hard cutoff would make one unit's selection depend on other units. Instead, each unit takes part
in a round with a probability that the site derives from a charged, noisy count of its backlog.
"""

import math

import msgspec

from fedlabel.clock import SECONDS_PER_DAY
from fedlabel.federation import Federation
from fedlabel.privacy.accounting import NOISE_STD, Purpose, compute_budgets

# The keep probability recovers slowly, because a site that holds most of the best units would
# otherwise receive a whole round of picks at once. See journal/capacity.md.
_RECOVERY_FACTOR = 1.25
_RECOVERY_STEP = 0.001


class CapacityState(msgspec.Struct, frozen=True):
    """A site's private controller state."""

    keep_probability: float = 1.0
    backlog_estimate: float = 0.0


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
    gain = min(1.0, max(0.3, 0.05 * daily_label_capacity / noise_std))
    estimate = state.backlog_estimate + gain * (noisy_backlog - state.backlog_estimate)
    # A backlog of one day's capacity takes 24 hours. The margin absorbs the error of the estimate.
    max_backlog = max(0.55 * daily_label_capacity, 0.9 * daily_label_capacity - noise_std)
    headroom = min(1.0, max(0.0, (max_backlog - estimate) / (0.3 * daily_label_capacity)))
    recovery_step = _RECOVERY_STEP * (daily_label_capacity / noise_std) ** 2
    max_probability = _RECOVERY_FACTOR * state.keep_probability + max(_RECOVERY_STEP, recovery_step)
    return CapacityState(min(headroom**3, max_probability), estimate)
