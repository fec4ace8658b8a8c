"""Returns freed memory to the operating system after a burst of large allocations."""

import asyncio
import ctypes
from collections.abc import Callable

_IDLE_SECONDS = 3.0
_RETAINED_BYTES = 32 * 2**20
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3


def retain_freed_memory() -> None:
    """Keep NumPy's temporary arrays in glibc's heap, instead of faulting them in each time."""
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_MMAP_THRESHOLD, _RETAINED_BYTES // 2)
        mallopt(_M_TRIM_THRESHOLD, _RETAINED_BYTES)


def trim_heap() -> None:
    """Only glibc has `malloc_trim`."""
    if malloc_trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        malloc_trim(0)


class IdleTrimmer:
    """Runs `trim` in a thread once no call of `schedule_trim` has followed for `_IDLE_SECONDS`."""

    def __init__(self, trim: Callable[[], None] = trim_heap) -> None:
        self._trim = trim
        self._timer: asyncio.TimerHandle | None = None

    def schedule_trim(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        loop = asyncio.get_running_loop()
        self._timer = loop.call_later(_IDLE_SECONDS, loop.run_in_executor, None, self._trim)
