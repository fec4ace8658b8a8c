"""The shift defence: when a round may train.

If one site labels alone at 03:00, the training sum of that round is its defect mix. So when the
sites' staffed hours differ, the alliance trains once in 24 hours, which covers every shift.
"""

import functools

from fedlabel.clock import SECONDS_PER_DAY
from fedlabel.federation import Federation, Shift

_MINUTES_PER_DAY = 1440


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


def compute_training_interval(federation: Federation) -> int:
    """Return the minimum number of seconds between two training rounds."""
    calendars = {_compute_staffed_minutes(member.shifts) for member in federation.members}
    if len(calendars) == 1 or not federation.privacy.shift_defence:
        return 0
    # Half a round of tolerance keeps a tick that is a second early from postponing training.
    return SECONDS_PER_DAY - federation.timing.round_seconds // 2
