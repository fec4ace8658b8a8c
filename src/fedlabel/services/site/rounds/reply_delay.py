"""Delays replies to public instants, so that their timing hides load and label counts."""

import asyncio
import logging
import math
import secrets
from collections import defaultdict, deque
from typing import NamedTuple

from fedlabel.services.protocol.holds import MAX_BACKOFF_FACTOR
from fedlabel.storage.node.resources import CpuMonitor
from fedlabel.storage.node.timeline import record_calls

_MAX_JITTER_SECONDS = 0.008
"""Random delay that hides sub-millisecond differences. See journal/attribution-audit.md."""
_MAX_JITTER_SHARE = 0.05
_REPEAT_ROUND_COUNT = 12
_RECOVERY_ROUND_COUNT = 96
_SATURATED_ROUND_COUNT = 4
_SATURATED_CPU_PERCENT = 95
_SATURATED_FACTOR = 4

_logger = logging.getLogger(__name__)


class _Overruns(NamedTuple):
    factor: int = 1
    overrun_round_count: float = -math.inf
    change_round_count: float = -math.inf
    """The number of rounds at the last overrun, and at the last change of `factor` or overrun."""


class HoldBackoff:
    """Lengthens the holds that a server keeps overrunning, or all of them on an overloaded host.

    An overrun shows that the site was busy in that round. A factor shows only overruns that the
    coordinator has seen, and a CPU saturation throughout the recent rounds of this server.
    """

    def __init__(self) -> None:
        self._overruns = defaultdict[str, _Overruns](_Overruns)
        """By `describe_request`."""
        self._last_round_index = -1
        self._round_count = 0
        self._cpu_monitor = CpuMonitor()
        self._cpu_percents = deque[float](maxlen=_SATURATED_ROUND_COUNT)
        """The utilization of the CPU time that the server may use, from each round to the next."""

    def get_factor(self, request_name: str = "") -> int:
        is_saturated = min(self._cpu_percents, default=0) >= _SATURATED_CPU_PERCENT
        return max(self._overruns[request_name].factor, _SATURATED_FACTOR * is_saturated)

    def record_reply(self, round_index: int, request_name: str, is_overrun: bool) -> None:
        """Rounds are counted here, because the coordinator may skip indexes."""
        if round_index < 1:  # The first round encodes the whole pool.
            return
        if round_index != self._last_round_index:
            self._last_round_index, previous_factor = round_index, self.get_factor()
            self._round_count += 1
            self._cpu_percents.append(self._cpu_monitor.read_percent())
            if (factor := self.get_factor()) > previous_factor:
                _logger.info("the CPU is saturated; holds are now %d times as long", factor)
        count = self._round_count
        factor, overrun_count, change_count = self._overruns[request_name]
        if is_overrun and 0 < count - overrun_count <= _REPEAT_ROUND_COUNT:
            factor = min(2 * self.get_factor(request_name), MAX_BACKOFF_FACTOR)
            message = "%s replies keep overrunning; their holds are now %d times as long"
            _logger.warning(message, request_name, factor)
        if is_overrun:
            self._overruns[request_name] = _Overruns(factor, count, count)
        elif count - change_count >= _RECOVERY_ROUND_COUNT:
            self._overruns[request_name] = _Overruns(max(1, factor // 2), overrun_count, count)


def _round_up_time(start_time: float, interval_seconds: float) -> float:
    """Return the next loop time that is `interval_seconds` times a power of two after the start."""
    elapsed_seconds = asyncio.get_running_loop().time() - start_time
    exponent = math.ceil(math.log2(max(1.0, elapsed_seconds / interval_seconds)))
    return start_time + math.ldexp(interval_seconds, exponent)


@record_calls("hold")
async def wait_for_interval(start_time: float, interval_seconds: float) -> float:
    """Sleep until `interval_seconds` times a power of two after `start_time`. Return that time."""
    if interval_seconds <= 0:
        return start_time
    end_time = _round_up_time(start_time, interval_seconds)
    await asyncio.sleep(end_time - asyncio.get_running_loop().time())
    return end_time


@record_calls("hold")
async def wait_for_reply_time(start_time: float, interval_seconds: float) -> None:
    """Like `wait_for_interval`, with a random delay."""
    if interval_seconds:
        max_jitter_seconds = max(_MAX_JITTER_SECONDS, _MAX_JITTER_SHARE * interval_seconds)
        end_time = _round_up_time(start_time, interval_seconds)
        end_time += secrets.SystemRandom().uniform(0, max_jitter_seconds)
        await asyncio.sleep(end_time - asyncio.get_running_loop().time())
