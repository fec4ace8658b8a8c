"""HTTP requests to workers over mutual TLS."""

import ssl
from collections.abc import AsyncIterator

import aiohttp

from fedlabel.errors import UnavailableError
from fedlabel.worker.messages import SEGMENTS_PATH

TRANSFER_TIMEOUT_SECONDS = 300.0
KEEPALIVE_SECONDS = 3600.0
"""Longer than the round interval, so that a round pays for no TLS handshake."""
CHUNK_BYTES = 1 << 20


def create_session(
    ssl_context: ssl.SSLContext, idle_timeout_seconds: float | None = None
) -> aiohttp.ClientSession:
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(
            ssl=ssl_context, limit=0, keepalive_timeout=KEEPALIVE_SECONDS
        ),
        timeout=aiohttp.ClientTimeout(connect=idle_timeout_seconds, sock_read=idle_timeout_seconds),
        read_bufsize=CHUNK_BYTES,
    )


def get_segment_url_path(name: str) -> str:
    return f"{SEGMENTS_PATH}/{name}"


async def iterate_chunks(buffer: memoryview) -> AsyncIterator[memoryview]:
    """Yield slices, so that encrypting a large buffer never blocks the event loop for long."""
    for start in range(0, len(buffer), CHUNK_BYTES):
        yield buffer[start : start + CHUNK_BYTES]


async def send_request(
    session: aiohttp.ClientSession, method: str, url: str, body: bytes | memoryview | None = None
) -> bytes:
    """Return the response body. Any failure raises `UnavailableError`."""
    is_large = body is not None and len(body) > CHUNK_BYTES
    data = iterate_chunks(memoryview(body)) if body and is_large else body
    try:
        async with session.request(method, url, data=data) as response:
            if response.status != 200:
                raise UnavailableError(f"{url} answered {response.status}: {await response.text()}")
            return await response.read()
    except (aiohttp.ClientError, OSError) as error:
        raise UnavailableError(f"{url} is unreachable: {error}") from error
