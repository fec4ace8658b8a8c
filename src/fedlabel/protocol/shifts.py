"""The shift and capacity defences: when a round may train.

If one site labels alone at 03:00, the training sum of that round is its defect mix. So when the
sites' staffed hours differ, the alliance trains once in 24 hours, which covers every shift.

A small site needs many rounds to label a burst of picks, so the rate at which a defect enters the
training sums shows the size of its site. A window several times that long hides the rate.
"""

import functools
import math
from collections import Counter
from typing import NamedTuple

from fedlabel.clock import SECONDS_PER_DAY
from fedlabel.federation import Federation, Shift
from fedlabel.selection.pacing import compute_round_share

_MINUTES_PER_DAY = 1440
# By the rounds that the slowest site needs for one round's picks: up to 3, any rates are allowed;
# up to 5, rates within a factor of 1.25; beyond that, only equal rates. Otherwise the window lasts
# 4 times those rounds. See journal/attribution-audit.md.
_FAST_ROUND_COUNT = 3
_SLOW_ROUND_COUNT = 5
_MAX_RATE_RATIO = 1.25
_WINDOW_FACTOR = 4


class _Calendar(NamedTuple):
    staffed_minutes: frozenset[int]
    min_minute_share: float
    """The share of the daily capacity in the staffed minute that has the fewest experts."""


@functools.lru_cache(maxsize=256)
def _compute_calendar(shifts: tuple[Shift, ...]) -> _Calendar:
    expert_counts = Counter[int]()
    for shift in shifts or (Shift(0, 24, 1),):
        start = round(shift.start_hour_utc * 60)
        minutes = range(start, start + round(shift.duration_hours * 60))
        expert_counts += Counter(
            {minute % _MINUTES_PER_DAY: shift.expert_count for minute in minutes}
        )
    min_share = min(expert_counts.values(), default=0) / max(1, expert_counts.total())
    return _Calendar(frozenset(expert_counts), min_share)


def _count_capacity_window_rounds(federation: Federation) -> int:
    """Return 0 unless declared capacities differ, and one is too low for a round's picks."""
    labels_per_minute = {
        round((member.daily_label_capacity or math.inf) * share, 9)
        for member in federation.members
        if member.daily_label_capacity != 0
        and (share := _compute_calendar(member.shifts).min_minute_share)
    }
    if len(labels_per_minute) < 2:
        return 0
    slowest, fastest = min(labels_per_minute), max(labels_per_minute)
    round_minutes = federation.timing.round_seconds / 60
    round_count = math.floor(compute_round_share(federation)) / (slowest * round_minutes)
    has_similar_rates = round(fastest / slowest, 6) <= _MAX_RATE_RATIO
    if round_count <= (_SLOW_ROUND_COUNT if has_similar_rates else _FAST_ROUND_COUNT):
        return 0
    return math.ceil(_WINDOW_FACTOR * round_count)


def compute_training_interval(federation: Federation) -> int:
    """Return the minimum number of seconds between two training rounds."""
    calendars = {_compute_calendar(member.shifts).staffed_minutes for member in federation.members}
    round_seconds, seconds = federation.timing.round_seconds, SECONDS_PER_DAY
    if not (federation.privacy.shift_defence and len(calendars) > 1):
        round_count = _count_capacity_window_rounds(federation)
        if not (federation.privacy.capacity_defence and round_count):
            return 0
        # With unstaffed hours, a shorter window could hold only the first minutes of a shift.
        if all(len(minutes) == _MINUTES_PER_DAY for minutes in calendars):
            seconds = min(seconds, round_count * round_seconds)
    # Half a round of tolerance keeps a tick that is a second early from postponing training.
    return seconds - round_seconds // 2
