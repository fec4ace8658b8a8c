"""The public state of the open batch, and of the daily label budget."""

import msgspec
from msgspec.structs import replace

from fedlabel.core.federation import SECONDS_PER_DAY, TimingSettings
from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.core.mechanisms.reservation import Forecast

_MAX_EARLY_SECONDS = 60
"""A round that starts this much before a test's time runs it, so that jitter costs no round."""
_RETAINED_DAY_COUNT = 400
_REPEAT_BATCH_COUNT = 3
"""Lateness is repeated if fewer punctual batches lie between."""
_RECOVERY_BATCH_COUNT = 12
_RECOVERY_SECONDS = 7 * SECONDS_PER_DAY
_MAX_DOUBLING_COUNT = 6


class Release(msgspec.Struct, frozen=True):
    time: int
    forecast: Forecast


class Batch(msgspec.Struct, frozen=True):
    """Picks whose labels enter the sums together. The first round trains, as if one had closed."""

    first_round_index: int = 0
    opened_at: int = 0
    deadline: int = 0
    """The time of the first test."""
    next_test_time: int = 0
    is_timed: bool = False
    is_closed: bool = True
    is_late: bool = False
    releases: tuple[Release, ...] = ()
    tested_release_count: int = 0
    failed_test_count: int = 0
    doubling_count: int = 0
    """How often repeated lateness has doubled the working time of a batch."""
    punctual_count: int = _REPEAT_BATCH_COUNT
    punctual_seconds: int = 0
    """Both cover the batches since the last late one, or since `doubling_count` last fell."""

    @property
    def untested_releases(self) -> tuple[Release, ...]:
        return self.releases[self.tested_release_count :]

    @property
    def release_id(self) -> int:
        """Unique for the latest release, since each release takes a round."""
        return self.first_round_index + len(self.releases) - 1

    @property
    def follows_late_batch(self) -> bool:
        return self.punctual_count < _REPEAT_BATCH_COUNT

    def count_next_doublings(self, time: int) -> int:
        """Return the `doubling_count` of the batch that follows this closed one at `time`."""
        if self.failed_test_count:
            count = self.doubling_count + self.follows_late_batch * min(2, self.failed_test_count)
            return min(count, _MAX_DOUBLING_COUNT)
        has_recovered = self.punctual_count + 1 >= _RECOVERY_BATCH_COUNT
        has_recovered |= self.punctual_seconds + time - self.opened_at >= _RECOVERY_SECONDS
        return max(0, self.doubling_count - has_recovered)

    def create_next(self, round_index: int, time: int, deadline: int, is_timed: bool) -> "Batch":
        count = self.count_next_doublings(time)
        batch = Batch(round_index, time, deadline, deadline, is_timed, False, doubling_count=count)
        if self.failed_test_count or count < self.doubling_count:
            return replace(batch, punctual_count=0)
        seconds = min(self.punctual_seconds + time - self.opened_at, _RECOVERY_SECONDS)
        return replace(batch, punctual_count=self.punctual_count + 1, punctual_seconds=seconds)

    def find_due_test(
        self, time: int, is_round_timed: bool, timing: TimingSettings
    ) -> BarrierQuery | None:
        """Return the only test that a round at `time` may run."""
        if not (self.is_timed and is_round_timed):
            return BarrierQuery(time, is_timed=False)
        is_due = time + min(_MAX_EARLY_SECONDS, timing.round_seconds // 2) >= self.next_test_time
        return BarrierQuery(self.next_test_time, is_timed=True) if is_due else None

    def apply_test(self, test: BarrierQuery, total: int, next_test_time: int) -> "Batch":
        return replace(
            self,
            is_closed=not total,
            is_late=bool(total),
            next_test_time=next_test_time,
            tested_release_count=len(self.releases),
            failed_test_count=self.failed_test_count + (test.is_timed and bool(total)),
        )

    def shift_times(self, seconds: int) -> "Batch":
        """Follow a correction of all clocks."""
        return replace(
            self,
            opened_at=self.opened_at + seconds,
            deadline=self.deadline + seconds,
            next_test_time=self.next_test_time + seconds,
            releases=tuple(replace(item, time=item.time + seconds) for item in self.releases),
        )


class OpenedCount(msgspec.Struct, frozen=True):
    forecast: Forecast
    noise_level: int
    total: int
    is_released: bool


class Budget(msgspec.Struct, frozen=True):
    """A period in which the sites count their picks. Each UTC day starts a new one."""

    period_index: int = 0
    day: int = 0
    carried_bound: int = 0
    """An upper bound on the day's picks before this period."""
    upper_bound: int = 0
    """The same for all of the day's picks."""
    spent_charge: int = 0
    """What the first pick of the period has paid for counts."""
    last_count: OpenedCount | None = None
    refusal_count: int = 0
    """Reservations since the last release."""
    day_bounds: tuple[tuple[int, int], ...] = ()
    """The `upper_bound` of earlier periods' days, to which a corrected clock may return."""

    def start_period(self, day: int) -> "Budget":
        """Picks under a clock that was ahead count against that day and against the true one."""
        bounds = dict(self.day_bounds)
        bound = bounds.pop(day, 0) + (self.upper_bound if day <= self.day else 0)
        if day != self.day:
            bounds[self.day] = self.upper_bound
        day_bounds = tuple(sorted(bounds.items())[-_RETAINED_DAY_COUNT:])
        return Budget(self.period_index + 1, day, bound, bound, day_bounds=day_bounds)
