"""Hedged requests to the JSON gateways of the members of one etcd cluster."""

import asyncio
import contextlib
import itertools
from collections.abc import AsyncIterator, Sequence
from typing import Any

import aiohttp
import msgspec

from fedlabel.errors import FedlabelError, UnavailableError
from fedlabel.node.config import NodeConfig
from fedlabel.node.tls import create_internal_client_context

REQUEST_TIMEOUT_SECONDS = 5.0
_HEDGE_DELAY_SECONDS = 0.2
_HEDGE_DELAY_GROWTH = 1.2
_RETRY_DELAY_SECONDS = 0.1
_MAX_CONNECTIONS_PER_MEMBER = 256


class ResponseTooLargeError(FedlabelError):
    """The gateway of etcd 3.4.16 refuses to forward a response above 4 MiB."""


class Gateway:
    """Requests are JSON objects in which `bytes` values become Base64, as etcd expects."""

    def __init__(self, session: aiohttp.ClientSession, urls: Sequence[str]) -> None:
        self._session = session
        self._urls = urls
        self._preferred_index = 0
        self._attempts: set[asyncio.Task[bytes]] = set()

    async def call_member(
        self, url: str, path: str, request: object, timeout_seconds: float = REQUEST_TIMEOUT_SECONDS
    ) -> bytes:
        """Send `request` once to the server at `url`, and return the response body."""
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
        error_type = ResponseTooLargeError if b"larger than max" in body else UnavailableError
        raise error_type(f"{url}{path} failed: {body[:200].decode(errors='replace')}")

    async def call(self, path: str, request: object) -> bytes:
        """Return the first successful response of any member. `request` must be idempotent.

        etcd takes over 5 s to fail a request that it forwarded to a dead leader, and a paused
        member never answers. A short timeout would never let an overloaded member finish. So a
        slow request is also sent to the next member, while the earlier attempts continue.
        """
        loop = asyncio.get_running_loop()
        deadline = loop.time() + REQUEST_TIMEOUT_SECONDS
        first_index = self._preferred_index
        pending: dict[asyncio.Task[bytes], int] = {}
        hedge_delay = _HEDGE_DELAY_SECONDS
        reason: object = "no quorum"
        for attempt_count in itertools.count(1):
            member_index = (first_index + attempt_count - 1) % len(self._urls)
            attempt = self._start_attempt(member_index, path, request, deadline - loop.time())
            pending[attempt] = member_index
            finished, _ = await asyncio.wait(
                pending, timeout=hedge_delay, return_when=asyncio.FIRST_COMPLETED
            )
            for attempt in finished:
                member_index = pending.pop(attempt)
                if not isinstance(reason := attempt.exception(), UnavailableError):
                    self._preferred_index = member_index
                    return attempt.result()
            if not finished:
                hedge_delay *= _HEDGE_DELAY_GROWTH
            elif pending or attempt_count % len(self._urls) == 0:
                await asyncio.sleep(_RETRY_DELAY_SECONDS)
            if loop.time() >= deadline:
                break
        raise UnavailableError(
            f"the store did not answer within {REQUEST_TIMEOUT_SECONDS:g} s ({reason})"
        )

    def _start_attempt(
        self, member_index: int, path: str, request: object, timeout_seconds: float
    ) -> asyncio.Task[bytes]:
        """Attempts outlive their call, because cancellation would close the TLS connection."""
        url = self._urls[member_index]
        attempt = asyncio.create_task(self.call_member(url, path, request, timeout_seconds))
        self._attempts.add(attempt)
        attempt.add_done_callback(self._discard_attempt)
        return attempt

    def _discard_attempt(self, attempt: asyncio.Task[Any]) -> None:
        self._attempts.discard(attempt)
        if not attempt.cancelled():
            attempt.exception()  # Marks the exception as retrieved.

    async def cancel_attempts(self) -> None:
        for attempt in self._attempts:
            attempt.cancel()
        await asyncio.gather(*self._attempts, return_exceptions=True)


@contextlib.asynccontextmanager
async def open_gateway(config: NodeConfig) -> AsyncIterator[Gateway]:
    connector = aiohttp.TCPConnector(
        ssl=create_internal_client_context(config.tls),
        limit=0,
        limit_per_host=_MAX_CONNECTIONS_PER_MEMBER,
        keepalive_timeout=3600,
    )
    async with aiohttp.ClientSession(connector=connector) as session:
        gateway = Gateway(session, [member.client_address.url for member in config.store_members])
        try:
            yield gateway
        finally:
            await gateway.cancel_attempts()
