"""A count for each UTC day that a wrong clock cannot reset."""

from typing import NamedTuple

import msgspec
from msgspec.structs import replace


class EarlierDay(NamedTuple):
    day: int
    day_count: int
    total_count: int
    """`DayCounter.total_count` when the clock left the day."""


class DayCounter(msgspec.Struct, frozen=True):
    """What was counted under a wrong clock counts against that day, and against the true one."""

    day: int = 0
    count: int = 0
    carried_count: int = 0
    """The part of `count` that precedes the last change of `day`."""
    total_count: int = 0
    """Of all days, with nothing counted twice."""
    earlier_days: tuple[EarlierDay, ...] = ()

    def move_to_day(self, day: int, is_jump: bool, retained_day_count: int) -> "DayCounter":
        """`is_jump` tells whether the clock has advanced by more than is usual between counts.

        A clock that goes back, or jumps to or past a day that it has left, may have been corrected.
        """
        if day == self.day:
            return self
        days = {item.day: item for item in self.earlier_days}
        days[self.day] = EarlierDay(self.day, self.count, self.total_count)
        start_total = self.total_count
        if day < self.day:
            start_total -= self.count
        first_day = day if day < self.day else self.day + 1 if is_jump else day + 1
        if passed_days := [item for item in days.values() if first_day <= item.day <= day]:
            start_total = max(passed_days).total_count
        count = self.total_count - start_total + (days.pop(day).day_count if day in days else 0)
        nearest = sorted(days.values(), key=lambda item: abs(item.day - day))[:retained_day_count]
        return DayCounter(day, count, count, self.total_count, tuple(sorted(nearest)))

    def add_count(self, count: int) -> "DayCounter":
        return replace(self, count=self.count + count, total_count=self.total_count + count)
