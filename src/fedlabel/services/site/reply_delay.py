"""Delays replies to public instants, so that their timing hides load and label counts."""

import asyncio
import contextlib
import logging
import math
import secrets
from collections import deque
from collections.abc import Callable

from fedlabel.core.federation import TimingSettings
from fedlabel.core.state import PublicState
from fedlabel.services.protocol.holds import MAX_BACKOFF_FACTOR, has_planned_holds
from fedlabel.storage.node.clock import Clock
from fedlabel.storage.node.resources import CpuMonitor
from fedlabel.storage.node.timeline import record_calls

_MAX_JITTER_SECONDS = 0.008
"""Random delay that hides sub-millisecond differences. See journal/attribution-audit.md."""
_MAX_JITTER_SHARE = 0.05
_COMPUTATION_SHARE = 0.5
"""Of an interval. The rest is for storing the record."""
_REPEAT_ROUND_COUNT = 12
_RECOVERY_ROUND_COUNT = 96
_SATURATED_ROUND_COUNT = 4
_SATURATED_CPU_PERCENT = 95
_SATURATED_FACTOR = 4
_TICK_MARGIN_SECONDS = 15
_MAX_ROUND_SECONDS = 75
"""A longer round is waiting for another site. Both shrink with a shorter `round_seconds`."""
_POLL_SECONDS = 0.25

_logger = logging.getLogger(__name__)


class HoldBackoff:
    """Lengthens all holds of a server whose host is overloaded, or that keeps overrunning them.

    An overrun shows that the site was busy in that round. `factor` shows only overruns that the
    coordinator has seen, and a CPU saturation throughout the recent rounds of this server.
    """

    def __init__(self) -> None:
        self._overrun_factor = 1
        self._overrun_round_index = -math.inf
        self._change_round_index = self._last_round_index = -1
        self._cpu_monitor = CpuMonitor()
        self._round_count = self._last_counted_index = 0
        self._cpu_percents = deque[float](maxlen=_SATURATED_ROUND_COUNT)
        """The utilization of the CPU time that the server may use, from each round to the next."""

    @property
    def factor(self) -> int:
        is_saturated = min(self._cpu_percents, default=0) >= _SATURATED_CPU_PERCENT
        return max(self._overrun_factor, _SATURATED_FACTOR * is_saturated)

    def record_reply(
        self, logged_round_index: int, is_overrun: bool, is_prepare: bool = False
    ) -> None:
        """Rounds are counted here, because the coordinator may skip indexes.

        A reply that `is_prepare` belongs to the round after `logged_round_index`.
        """
        if logged_round_index < 1:  # The first round encodes the whole pool.
            return
        if logged_round_index != self._last_round_index:
            self._round_count += 1
            previous_factor = self.factor
            self._cpu_percents.append(self._cpu_monitor.read_percent())
            if self.factor > previous_factor:
                _logger.info("the CPU is saturated; holds are now %d times as long", self.factor)
        self._last_round_index = logged_round_index
        round_index = max(self._round_count + is_prepare, self._last_counted_index)
        self._last_counted_index = round_index
        if is_overrun and 0 < round_index - self._overrun_round_index <= _REPEAT_ROUND_COUNT:
            self._overrun_factor = min(2 * self.factor, MAX_BACKOFF_FACTOR)
            _logger.warning("replies keep overrunning; holds are now %d times as long", self.factor)
        if is_overrun:
            self._overrun_round_index = self._change_round_index = round_index
        elif round_index - self._change_round_index >= _RECOVERY_ROUND_COUNT:
            self._overrun_factor = max(1, self._overrun_factor // 2)
            self._change_round_index = round_index


def _compute_delay(start_time: float, interval_seconds: float) -> float:
    elapsed_seconds = asyncio.get_running_loop().time() - start_time
    exponent = math.ceil(math.log2(max(1.0, elapsed_seconds / interval_seconds)))
    return math.ldexp(interval_seconds, exponent) - elapsed_seconds


@record_calls("hold")
async def wait_for_append_time(start_time: float, interval_seconds: float) -> None:
    """Delay the record too: other requests, also to another replica, show when it was stored."""
    if interval_seconds:
        await asyncio.sleep(_compute_delay(start_time, _COMPUTATION_SHARE * interval_seconds))


@record_calls("hold")
async def wait_for_reply_time(start_time: float, interval_seconds: float) -> None:
    """Sleep until `interval_seconds` times a power of two after the loop time `start_time`."""
    if interval_seconds:
        max_jitter_seconds = max(_MAX_JITTER_SECONDS, _MAX_JITTER_SHARE * interval_seconds)
        jitter_seconds = secrets.SystemRandom().uniform(0, max_jitter_seconds)
        await asyncio.sleep(_compute_delay(start_time, interval_seconds) + jitter_seconds)


async def wait_between_rounds(
    timing: TimingSettings, get_state: Callable[[], PublicState], clock: Clock
) -> None:
    """Return once no round is running or about to start, so that slow work delays no reply."""
    scale = min(1, timing.round_seconds / TimingSettings().round_seconds)
    margin_seconds, max_seconds = scale * _TICK_MARGIN_SECONDS, scale * _MAX_ROUND_SECONDS

    def is_round_active() -> bool:
        current, time = get_state().round, clock()
        is_near_tick = (time + margin_seconds) % timing.round_seconds < 2 * margin_seconds
        return abs(time - current.time) < max_seconds if current else is_near_tick

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(margin_seconds + max_seconds):
            while has_planned_holds(timing) and is_round_active():
                await asyncio.sleep(_POLL_SECONDS)
