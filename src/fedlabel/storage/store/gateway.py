"""Hedged requests to the JSON gateways of the members of one etcd cluster."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable, Sequence
from typing import Any, TypeVar

import aiohttp
import msgspec

from fedlabel.errors import FedlabelError, UnavailableError
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.node.connections import ShrinkingConnector
from fedlabel.storage.node.timeline import record_calls
from fedlabel.storage.node.tls import create_store_client_context

REQUEST_TIMEOUT_SECONDS = 5.0
_HEDGE_DELAY_SECONDS = 0.2
_RETRY_DELAY_SECONDS = 0.1
_MAX_CONNECTIONS_PER_MEMBER = 512

T = TypeVar("T")


class ResponseTooLargeError(FedlabelError):
    """The gateway of etcd 3.4.16 refuses to forward a response above 4 MiB."""


class StoreFullError(UnavailableError):
    """etcd's quota alarm is active. The transaction that raised the alarm may have been applied."""

    def __init__(self) -> None:
        super().__init__(
            "the store is full and refuses writes; if this persists, raise "
            "FEDLABEL_STORE_QUOTA_BYTES for every store member and restart them one at a time"
        )


def _find_answer(attempts: Iterable[asyncio.Task[T]]) -> asyncio.Task[T] | None:
    for attempt in attempts:
        if attempt.done() and type(attempt.exception()) is not UnavailableError:
            return attempt
    return None


async def _wait_for_any(
    tasks: Iterable[asyncio.Task[Any]], timeout_seconds: float | None = None
) -> None:
    pending = [task for task in tasks if not task.done()]
    await asyncio.wait(pending, timeout=timeout_seconds, return_when=asyncio.FIRST_COMPLETED)


class Gateway:
    """Requests are JSON objects in which `bytes` values become Base64, as etcd expects."""

    def __init__(self, session: aiohttp.ClientSession, urls: Sequence[str]) -> None:
        self._session = session
        self._urls = urls
        self._preferred_index = 0
        self._probe: asyncio.Task[None] | None = None
        self._tasks: set[asyncio.Task[Any]] = set()

    async def call_member(
        self, url: str, path: str, request: object, timeout_seconds: float = REQUEST_TIMEOUT_SECONDS
    ) -> bytes:
        """Send `request` once to the server at `url`, and return the response body."""
        if self._session.closed:
            raise UnavailableError("this server is stopping")
        try:
            async with (
                asyncio.timeout(timeout_seconds),
                self._session.post(url + path, data=msgspec.json.encode(request)) as response,
            ):
                body = await response.read()
        except (aiohttp.ClientError, OSError) as error:
            raise UnavailableError(f"{url} did not answer: {type(error).__name__}") from error
        if response.status == 200:
            return body
        if b"database space exceeded" in body:
            raise StoreFullError
        error_type = ResponseTooLargeError if b"larger than max" in body else UnavailableError
        raise error_type(f"{url}{path} failed: {body[:200].decode(errors='replace')}")

    async def call(self, path: str, request: object) -> bytes:
        return await self.call_and_decode(path, request, bytes)

    @record_calls("store")
    async def call_and_decode(self, path: str, request: object, decode: Callable[[bytes], T]) -> T:
        """Return the first successful response of any member. `request` must be idempotent.

        If `decode` raises `UnavailableError`, another member is asked.

        etcd takes over 5 s to fail a request that it forwarded to a dead leader, and a paused
        member never answers. A short timeout would never let an overloaded member finish, and
        hedging every request would add to the overload. So all slow requests share one hedged
        probe, and each is sent again only when that probe has found a member that answers.
        """

        async def send_request(url: str) -> T:
            return decode(await self.call_member(url, path, request))

        attempts: list[asyncio.Task[T]] = []
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
                while not (answer := _find_answer(attempts)):
                    await self._make_attempt(attempts, send_request)
                return answer.result()
        reason = next((item.exception() for item in attempts if item.done()), "no quorum")
        raise UnavailableError(
            f"the store did not answer within {REQUEST_TIMEOUT_SECONDS:g} s ({reason})"
        )

    async def _make_attempt(
        self, attempts: list[asyncio.Task[T]], send_request: Callable[[str], Coroutine[Any, Any, T]]
    ) -> None:
        """Append to `attempts`, and return when one is answered or another should be made."""
        delay_seconds = _HEDGE_DELAY_SECONDS * 2 ** sum(not item.done() for item in attempts)
        attempts.append(self._start_task(send_request(self._urls[self._preferred_index])))
        await _wait_for_any(attempts, delay_seconds)
        if _find_answer(attempts):
            return
        if len(attempts) > 1 and attempts[-1].done():
            await asyncio.sleep(_RETRY_DELAY_SECONDS)
        if self._probe is None or self._probe.done():
            self._probe = self._start_task(self._find_responsive_member())
        probe = self._probe
        while not (probe.done() or _find_answer(attempts)):
            await _wait_for_any([probe, *attempts])

    async def _find_responsive_member(self) -> None:
        """Prefer the first member that answers a linearizable read."""
        reads: dict[asyncio.Task[bytes], int] = {}
        index, deadline = self._preferred_index, time.monotonic() + REQUEST_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            index = (index + 1) % len(self._urls)
            read = self._start_task(
                self.call_member(self._urls[index], "/v3/kv/range", {"key": b"probe"})
            )
            reads[read] = index
            await _wait_for_any(reads, _HEDGE_DELAY_SECONDS)
            if len(reads) > 1 and read.done() and not _find_answer(reads):
                await asyncio.sleep(_RETRY_DELAY_SECONDS)
            if answer := _find_answer(reads):
                self._preferred_index = reads[answer]
                return

    def _start_task(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        """Attempts outlive their call, because cancellation would close the TLS connection."""
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._discard_task)
        return task

    def _discard_task(self, task: asyncio.Task[Any]) -> None:
        self._tasks.discard(task)
        if not task.cancelled():
            task.exception()  # Marks the exception as retrieved.

    async def cancel_tasks(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)


@contextlib.asynccontextmanager
async def open_gateway(config: NodeConfig) -> AsyncIterator[Gateway]:
    connector = ShrinkingConnector(
        ssl=create_store_client_context(config.tls),
        limit=0,
        limit_per_host=_MAX_CONNECTIONS_PER_MEMBER,
        keepalive_timeout=60,
    )
    async with aiohttp.ClientSession(connector=connector) as session:
        gateway = Gateway(session, [member.client_address.url for member in config.store_members])
        try:
            yield gateway
        finally:
            await gateway.cancel_tasks()
