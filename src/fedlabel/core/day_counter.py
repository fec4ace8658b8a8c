"""A count for each UTC day that a wrong clock cannot reset."""

import msgspec
from msgspec.structs import replace


class DayCounter(msgspec.Struct, frozen=True):
    """What was counted under a wrong clock counts against that day, and against the true one."""

    day: int = 0
    count: int = 0
    carried_count: int = 0
    """The part of `count` that precedes the last change of `day`."""
    earlier_counts: tuple[tuple[int, int], ...] = ()
    """By day. A corrected clock may return to one of them."""
    return_day: int = 0
    """The day from which the clock last went back. Reaching it again may be a correction."""

    def move_to_day(self, day: int, is_jump: bool, retained_day_count: int) -> "DayCounter":
        """`is_jump` tells whether the clock has advanced by more than is usual between counts."""
        if day == self.day:
            return self
        is_return = is_jump and self.day < self.return_day <= day
        counts = dict(self.earlier_counts) | {self.day: self.count}
        count = counts.pop(day, 0)
        if day < self.day or is_return:
            count += self.count - self.carried_count
        nearest = sorted(counts.items(), key=lambda pair: abs(pair[0] - day))[:retained_day_count]
        return_day = self.return_day
        if day < self.day and not self.day < return_day <= self.day + retained_day_count:
            return_day = self.day
        return DayCounter(day, count, count, tuple(sorted(nearest)), return_day)

    def add_count(self, count: int) -> "DayCounter":
        return replace(self, count=self.count + count)
