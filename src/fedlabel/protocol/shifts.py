"""The shift and capacity defences: when a round may train.

If one site labels alone at 03:00, the training sum of that round is its defect mix. So when the
sites' staffed hours differ, the alliance trains once in 24 hours, which covers every shift.

A small site needs many rounds to label a burst of picks, so the rate at which a defect enters the
training sums shows the size of its site. The same window hides that rate.
"""

import functools
import math

from fedlabel.clock import SECONDS_PER_DAY
from fedlabel.federation import Federation, Shift
from fedlabel.selection.pacing import compute_round_share

_MINUTES_PER_DAY = 1440
# By the rounds that the slowest site needs for one round's picks: up to 3, any rates are allowed;
# up to 5, rates within a factor of 1.25; beyond that, only equal rates.
# See journal/attribution-audit.md.
_FAST_ROUND_COUNT = 3
_SLOW_ROUND_COUNT = 5
_MAX_RATE_RATIO = 1.25


@functools.lru_cache(maxsize=256)
def _compute_staffed_minutes(shifts: tuple[Shift, ...]) -> frozenset[int]:
    if not shifts:
        return frozenset(range(_MINUTES_PER_DAY))
    return frozenset(
        (round(shift.start_hour_utc * 60) + minute) % _MINUTES_PER_DAY
        for shift in shifts
        if shift.expert_count
        for minute in range(round(shift.duration_hours * 60))
    )


def _has_slow_site(federation: Federation) -> bool:
    """Return whether declared capacities differ, and one is too low for a round's picks."""
    labels_per_minute = {
        (member.daily_label_capacity or math.inf) / len(minutes)
        for member in federation.members
        if member.daily_label_capacity != 0 and (minutes := _compute_staffed_minutes(member.shifts))
    }
    if len(labels_per_minute) < 2:
        return False
    slowest, fastest = min(labels_per_minute), max(labels_per_minute)
    round_minutes = federation.timing.round_seconds / 60
    round_count = math.floor(compute_round_share(federation)) / (slowest * round_minutes)
    has_similar_rates = round(fastest / slowest, 6) <= _MAX_RATE_RATIO
    return round_count > (_SLOW_ROUND_COUNT if has_similar_rates else _FAST_ROUND_COUNT)


def compute_training_interval(federation: Federation) -> int:
    """Return the minimum number of seconds between two training rounds."""
    calendars = {_compute_staffed_minutes(member.shifts) for member in federation.members}
    hides_shifts = federation.privacy.shift_defence and len(calendars) > 1
    if not (hides_shifts or (federation.privacy.capacity_defence and _has_slow_site(federation))):
        return 0
    # Half a round of tolerance keeps a tick that is a second early from postponing training.
    return SECONDS_PER_DAY - federation.timing.round_seconds // 2
