"""The shift and capacity defences: when a round may train.

If one site labels alone at 03:00, the training sum of that round is its defect mix. So when the
sites' staffed hours differ, the alliance trains once in 24 hours, which covers every shift.

A small site needs many rounds to label a burst of picks, so the rate at which a defect enters the
training sums shows the size of its site. The same window hides that rate. The first day has no
model to select with, so its picks are sampled evenly, without bursts, and it needs no window.
"""

import functools
import math

import numpy as np

from fedlabel.core.federation import SECONDS_PER_DAY, Federation, Shift
from fedlabel.learning.selection.pacing import compute_round_share
from fedlabel.learning.selection.strategies import BUILT_IN_STRATEGIES

_MINUTES_PER_DAY = 1440
# By the rounds that the slowest site needs for one round's picks: up to 3, any rates are allowed;
# up to 5, rates within a factor of 1.25; beyond that, only equal rates.
# See journal/attribution-audit.md.
_FAST_ROUND_COUNT = 3
_SLOW_ROUND_COUNT = 5
_MAX_RATE_RATIO = 1.25
_RATE_TOLERANCE = 1e-9
MAX_SAMPLED_SHARE = 0.8
"""The first day picks at most about this share of any one defect's frames."""


@functools.lru_cache(maxsize=256)
def _compute_minute_shares(shifts: tuple[Shift, ...]) -> np.ndarray:
    """Return the share of a site's daily capacity in each minute of the day."""
    expert_counts = np.zeros(_MINUTES_PER_DAY)
    for shift in shifts or (Shift(0, 24, 1),):
        minutes = round(shift.start_hour_utc * 60) + np.arange(round(shift.duration_hours * 60))
        np.add.at(expert_counts, minutes % _MINUTES_PER_DAY, shift.expert_count)
    return expert_counts / max(1.0, float(expert_counts.sum()))


def _has_slow_site(federation: Federation) -> bool:
    """Return whether at some time of day rates differ and one is too low for a round's picks."""
    members = [member for member in federation.members if member.daily_label_capacity != 0]
    slowest, fastest = np.full(_MINUTES_PER_DAY, np.inf), np.zeros(_MINUTES_PER_DAY)
    for member in members:
        shares = _compute_minute_shares(member.shifts)
        rates = np.where(shares > 0, shares, np.nan) * (member.daily_label_capacity or np.inf)
        slowest, fastest = np.fmin(slowest, rates), np.fmax(fastest, rates)
    round_minutes = federation.timing.round_seconds / 60
    round_counts = math.floor(compute_round_share(federation)) / (slowest * round_minutes)
    fastest *= 1 - _RATE_TOLERANCE
    limits = np.select(
        [fastest <= slowest, fastest <= _MAX_RATE_RATIO * slowest],
        [np.inf, _SLOW_ROUND_COUNT],
        _FAST_ROUND_COUNT,
    )
    return bool((round_counts > limits).any())


@functools.lru_cache(maxsize=4)
def compute_training_interval(federation: Federation) -> int:
    """Return the minimum number of seconds between two training rounds."""
    is_staffed = np.array([_compute_minute_shares(site.shifts) > 0 for site in federation.members])
    hides_shifts = federation.privacy.shift_defence and (is_staffed != is_staffed[0]).any()
    if not (hides_shifts or (federation.privacy.capacity_defence and _has_slow_site(federation))):
        return 0
    # Half a round of tolerance keeps a tick that is a second early from postponing training.
    return SECONDS_PER_DAY - federation.timing.round_seconds // 2


def samples_first_day(federation: Federation) -> bool:
    """Return whether even sampling replaces the first window.

    It needs nearly constant staffing at each site, and a strategy that is known to implement it.
    """
    profiles = [_compute_minute_shares(member.shifts) for member in federation.members]
    is_constant = all(
        shares.max() * (1 - _RATE_TOLERANCE) <= _MAX_RATE_RATIO * shares.min()
        for shares in profiles
    )
    return is_constant and federation.strategy in BUILT_IN_STRATEGIES
