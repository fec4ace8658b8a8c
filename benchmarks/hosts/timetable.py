"""The simulated time as a function of the real time, so that hosts need not exchange messages.

The clock runs at real speed around each tick, and skips most of the period in between.
"""

import functools
import time
from dataclasses import dataclass

import click

from fedlabel.storage.node.clock import ClockSetting
from fedlabel.tools.benchmark.schedule import MIDNIGHT, ROUND_SECONDS

LEAD_SECONDS = 22
"""Of real speed before a tick, for the prefetch and the round's early start."""
SKIP_SECONDS = 8
"""The skip starts slowly, so that experts on loaded hosts take their turns in time."""


@dataclass(frozen=True)
class Timetable:
    start_time: float
    period_seconds: float
    first_period_seconds: float

    def get_real_tick(self, tick_index: int) -> float:
        later_seconds = self.first_period_seconds + (tick_index - 1) * self.period_seconds
        return self.start_time + LEAD_SECONDS + (later_seconds if tick_index else 0)

    def get_skip_time(self, tick_index: int) -> float:
        return self.get_real_tick(tick_index) - LEAD_SECONDS - SKIP_SECONDS

    def find_tick_index(self, real_time: float) -> int:
        """Return the tick that the clock is skipping to, or around which it runs at real speed."""
        return max(0, 1 + int((real_time - self.get_skip_time(1)) // self.period_seconds))

    def is_skipping(self, real_time: float) -> bool:
        return real_time < self.get_real_tick(self.find_tick_index(real_time)) - LEAD_SECONDS

    def get_clock_setting(self, real_time: float) -> ClockSetting:
        index = self.find_tick_index(real_time)
        tick, real_tick = MIDNIGHT + index * ROUND_SECONDS, self.get_real_tick(index)
        if not (index and self.is_skipping(real_time)):
            return ClockSetting(offset_seconds=tick - real_tick)
        previous_real_tick = self.get_real_tick(index - 1)
        skipped_seconds = ROUND_SECONDS - (real_tick - previous_real_tick)
        remaining_share = 1 - (1 - (real_tick - LEAD_SECONDS - real_time) / SKIP_SECONDS) ** 2
        return ClockSetting(offset_seconds=tick - real_tick - remaining_share * skipped_seconds)


def sleep_until(real_time: float) -> None:
    time.sleep(max(0, real_time - time.time()))


def timetable_options(command):
    """Pass a `timetable` to `command`. All hosts must get the same values."""

    @click.option("--start-time", type=float, required=True, help="In Unix time.")
    @click.option("--period-seconds", default=38.0, help="The real time between two ticks.")
    @click.option("--first-period-seconds", default=120.0)
    @functools.wraps(command)
    def run_command(start_time, period_seconds, first_period_seconds, **arguments):
        timetable = Timetable(start_time, period_seconds, first_period_seconds)
        return command(timetable=timetable, **arguments)

    return run_command
