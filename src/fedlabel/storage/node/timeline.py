"""Attributes the elapsed time of one operation to what it waited for.

A site's timelines depend on its private data. They go to the node's own log, and into no message.
"""

import asyncio
import contextlib
import functools
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterator
from contextvars import ContextVar
from typing import Any, Literal, ParamSpec, TypeVar, get_args

Activity = Literal["staging", "hold", "lock", "store", "workers", "disk", "computing"]
"""Of concurrent activities, the first counts. Time outside any other activity is "computing"."""

P = ParamSpec("P")
T = TypeVar("T")

_ACTIVITIES: tuple[Activity, ...] = get_args(Activity)
_current_timeline: ContextVar["Timeline | None"] = ContextVar("timeline", default=None)


class Timeline:
    def __init__(self) -> None:
        self._active_counts = Counter[Activity]({"computing": 1})
        self._seconds: dict[str, float] = {}
        self._change_time = time.monotonic()

    def change_active_count(self, activity: Activity, change: int) -> None:
        now, current = time.monotonic(), next(filter(self._active_counts.get, _ACTIVITIES))
        self._seconds[current] = self._seconds.get(current, 0) + now - self._change_time
        self._active_counts[activity] += change
        self._change_time = now

    def take_seconds(self) -> dict[str, float]:
        self.change_active_count("computing", 0)
        seconds, self._seconds = self._seconds, {}
        return {activity: round(value, 5) for activity, value in seconds.items()}


def start_timeline() -> None:
    """Measure the current task, and the tasks that it creates from now on."""
    _current_timeline.set(Timeline())


def take_activity_seconds() -> dict[str, float]:
    """Return the seconds of each activity since the previous call, or since `start_timeline`."""
    timeline = _current_timeline.get()
    return timeline.take_seconds() if timeline else {}


@contextlib.contextmanager
def record_activity(activity: Activity) -> Iterator[None]:
    timeline = _current_timeline.get() or Timeline()
    timeline.change_active_count(activity, 1)
    try:
        yield
    finally:
        timeline.change_active_count(activity, -1)


@contextlib.asynccontextmanager
async def acquire_lock(lock: asyncio.Lock) -> AsyncIterator[None]:
    """Hold `lock` during the block, and record the wait for it."""
    with record_activity("lock"):
        await lock.acquire()
    try:
        yield
    finally:
        lock.release()


def record_calls(
    activity: Activity,
) -> Callable[[Callable[P, Awaitable[T]]], Callable[P, Coroutine[Any, Any, T]]]:
    """Return a decorator that applies `record_activity` to each call of a coroutine function."""

    def decorate_function(
        function: Callable[P, Awaitable[T]],
    ) -> Callable[P, Coroutine[Any, Any, T]]:
        @functools.wraps(function)
        async def call_function(*arguments: P.args, **options: P.kwargs) -> T:
            with record_activity(activity):
                return await function(*arguments, **options)

        return call_function

    return decorate_function
