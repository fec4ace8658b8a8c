"""Detects that the event loop has just resumed from a pause."""

import asyncio
import math
import time
from collections import deque
from collections.abc import AsyncIterator

from aiohttp import web

_TICK_SECONDS = 0.1
_TICK_COUNT = 6
"""Each takes two loop iterations. A buffered request reaches its handler in fewer than all."""
_MIN_PAUSE_SECONDS = 1.0


class PauseDetector:
    def __init__(self) -> None:
        self._tick_times: deque[float] = deque(maxlen=_TICK_COUNT)

    def get_pause_start(self) -> float:
        """Return a monotonic time before the pause that has just ended, or infinity if none has."""
        start_time = self._tick_times[0] if self._tick_times else math.inf
        max_pause_seconds = time.monotonic() - start_time - (_TICK_COUNT - 2) * _TICK_SECONDS
        return start_time if max_pause_seconds > _MIN_PAUSE_SECONDS else math.inf

    async def run_timer(self, _: web.Application) -> AsyncIterator[None]:
        """A cleanup context of aiohttp."""
        task = asyncio.create_task(self._record_ticks())
        yield
        task.cancel()

    async def _record_ticks(self) -> None:
        while True:
            self._tick_times.append(time.monotonic())
            await asyncio.sleep(_TICK_SECONDS)
