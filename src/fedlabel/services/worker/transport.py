"""HTTP requests to workers over mutual TLS."""

import asyncio
import io
import ssl
from collections import defaultdict
from collections.abc import AsyncIterator
from concurrent.futures import ThreadPoolExecutor
from typing import cast

import aiohttp
import urllib3

from fedlabel.errors import UnavailableError
from fedlabel.services.worker.messages import SEGMENTS_PATH
from fedlabel.storage.node.connections import ShrinkingConnector
from fedlabel.storage.pool.container import allocate_aligned

TRANSFER_TIMEOUT_SECONDS = 300.0
KEEPALIVE_SECONDS = 3600.0
"""Longer than the round interval, so that a round pays for no TLS handshake."""
CHUNK_BYTES = 1 << 20
_THREADS_PER_WORKER = 16
_SOCKET_TIMEOUT_SECONDS = 30.0
_MAX_POOL_COUNT = 1024


def create_session(
    ssl_context: ssl.SSLContext, idle_timeout_seconds: float | None = None
) -> aiohttp.ClientSession:
    return aiohttp.ClientSession(
        connector=ShrinkingConnector(ssl=ssl_context, limit=0, keepalive_timeout=KEEPALIVE_SECONDS),
        timeout=aiohttp.ClientTimeout(connect=idle_timeout_seconds, sock_read=idle_timeout_seconds),
        read_bufsize=CHUNK_BYTES,
    )


def get_segment_url_path(name: str) -> str:
    return f"{SEGMENTS_PATH}/{name}"


async def iterate_chunks(buffer: memoryview) -> AsyncIterator[memoryview]:
    """Yield slices, so that encrypting a large buffer never blocks the event loop for long."""
    for start in range(0, len(buffer), CHUNK_BYTES):
        yield buffer[start : start + CHUNK_BYTES]


def _check_response(url: str, status: int, body: bytes) -> bytes:
    if status != 200:
        raise UnavailableError(f"{url} answered {status}: {body.decode()}")
    return body


def _check_session(session: aiohttp.ClientSession) -> None:
    if session.closed:
        raise UnavailableError("this server is stopping")


async def send_request(
    session: aiohttp.ClientSession, method: str, url: str, body: bytes | memoryview | None = None
) -> bytes:
    """Return the response body. Any failure raises `UnavailableError`."""
    _check_session(session)
    try:
        async with session.request(method, url, data=body and io.BytesIO(body)) as response:
            return _check_response(url, response.status, await response.read())
    except (aiohttp.ClientError, OSError) as error:
        raise UnavailableError(f"{url} is unreachable: {error}") from error


async def download_body(session: aiohttp.ClientSession, url: str) -> memoryview:
    """Like `send_request`, but into one buffer, because fresh memory costs as much as TLS."""
    _check_session(session)
    try:
        async with session.get(url) as response:
            if response.status != 200 or response.content_length is None:
                return memoryview(_check_response(url, response.status, await response.read()))
            buffer, offset = allocate_aligned(response.content_length).data, 0
            async for chunk, _ in response.content.iter_chunks():
                buffer[offset : offset + len(chunk)] = chunk
                offset += len(chunk)
            return buffer
    except (aiohttp.ClientError, OSError) as error:
        raise UnavailableError(f"{url} is unreachable: {error}") from error


class BulkSender:
    """Sends large bodies from threads, because one event loop cannot encrypt both replicas."""

    def __init__(self, ssl_context: ssl.SSLContext) -> None:
        self._connections = urllib3.PoolManager(
            _MAX_POOL_COUNT,
            maxsize=_THREADS_PER_WORKER,
            ssl_context=ssl_context,
            timeout=_SOCKET_TIMEOUT_SECONDS,
            retries=False,
        )
        # With one executor for each worker, a frozen worker blocks only its own transfers.
        self._executors: defaultdict[str, ThreadPoolExecutor] = defaultdict(
            lambda: ThreadPoolExecutor(_THREADS_PER_WORKER, "send")
        )

    def close(self) -> None:
        for executor in self._executors.values():
            executor.shutdown(wait=False, cancel_futures=True)
        self._connections.clear()

    async def put_body(self, base_url: str, path: str, body: bytes | memoryview) -> bytes:
        """Return the response body. Any failure raises `UnavailableError`."""
        return await asyncio.get_running_loop().run_in_executor(
            self._executors[base_url], self._put_blocking, base_url + path, body
        )

    def _put_blocking(self, url: str, body: bytes | memoryview) -> bytes:
        try:
            response = self._connections.request("PUT", url, body=cast(bytes, body))
        except urllib3.exceptions.HTTPError as error:
            raise UnavailableError(f"{url} is unreachable: {error}") from error
        return _check_response(url, response.status, response.data)
