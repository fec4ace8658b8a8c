"""Rate limiting, coalescing, priorities and background loops."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextvars import Context
from typing import Generic, NoReturn, TypeVar

from fedlabel.errors import FedlabelError
from fedlabel.services.web.problems import RateLimitError

T = TypeVar("T")
R = TypeVar("R")

_BURST_SECONDS = 2

logger = logging.getLogger(__name__)


class TokenBucket:
    """Allows `rate` events per second, with bursts of `burst_count`, or else twice `rate`."""

    def __init__(self, rate: float, event_name: str, burst_count: int | None = None) -> None:
        self._rate = rate
        self._event_name = event_name
        self._token_count = self._burst_count = float(burst_count or rate * _BURST_SECONDS)
        self._refill_time = time.monotonic()

    def try_take_token(self) -> bool:
        now = time.monotonic()
        refill_count = (now - self._refill_time) * self._rate
        self._token_count = min(self._token_count + refill_count, self._burst_count)
        self._refill_time = now
        if self._token_count < 1:
            return False
        self._token_count -= 1
        return True

    def take_token(self) -> None:
        if not self.try_take_token():
            raise RateLimitError(f"more than {self._rate} {self._event_name} per second")


class CoalescedRead(Generic[T]):
    """Shares one read between concurrent callers, and keeps it linearizable.

    At most one read is in flight. A caller gets the result of a read that started after its call.
    """

    def __init__(self, read: Callable[[], Awaitable[T]]) -> None:
        self._read = read
        self._lock = asyncio.Lock()
        self._next_task: asyncio.Task[T] | None = None

    async def read(self) -> T:
        return await asyncio.shield(self.start_read())

    def start_read(self) -> asyncio.Task[T]:
        if self._next_task is None:
            # The task is shared, so it must not inherit the request fence of its first caller.
            self._next_task = asyncio.create_task(self._run_next_read(), context=Context())
            self._next_task.add_done_callback(discard_result)
        return self._next_task

    async def _run_next_read(self) -> T:
        async with self._lock:
            self._next_task = None
            return await self._read()


class PriorityGate:
    """Lets bulk work on an event loop wait while interactive requests are in progress."""

    def __init__(self) -> None:
        self._request_count = 0
        self._is_idle = asyncio.Event()

    @contextlib.contextmanager
    def prioritize_request(self) -> Iterator[None]:
        self._request_count += 1
        self._is_idle.clear()
        try:
            yield
        finally:
            self._request_count -= 1
            if not self._request_count:
                self._is_idle.set()

    async def wait_until_idle(self, timeout_seconds: float) -> None:
        if self._request_count:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_seconds):
                    await self._is_idle.wait()


async def map_concurrently(
    function: Callable[[T], Awaitable[R]], items: Iterable[T], max_count: int
) -> list[R]:
    """Return the results in order. The first error cancels the other calls, and is raised."""
    results: dict[int, R] = {}
    indexed_items = enumerate(items)

    async def run_calls() -> None:
        for index, item in indexed_items:
            results[index] = await function(item)

    tasks = [asyncio.create_task(run_calls()) for _ in range(max_count)]
    try:
        await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()
    return [results[index] for index in range(len(results))]


def discard_result(future: asyncio.Future[T]) -> None:
    """Mark the exception of `future` as retrieved, for a future whose awaiters may have left."""
    if not future.cancelled():
        future.exception()


async def run_periodically(
    name: str, action: Callable[[], Awaitable[object]], interval_seconds: float
) -> NoReturn:
    """Repeat `action` until cancelled. An error is logged once until the outcome changes."""
    previous_error = None
    while True:
        try:
            await action()
            previous_error = None
        except Exception as error:
            if repr(error) != previous_error:
                is_unexpected = not isinstance(error, FedlabelError)
                logger.warning("%s failed: %s", name, error, exc_info=is_unexpected)
            previous_error = repr(error)
        await asyncio.sleep(interval_seconds)


async def run_inline(function: Callable[[], T], /) -> T:
    """Like `asyncio.to_thread`, but on the event loop."""
    return function()
