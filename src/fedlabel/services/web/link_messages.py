"""The timing and framing of the WebSocket that a site server opens to each coordinator."""

from collections.abc import AsyncIterator
from typing import Any

import aiohttp
from aiohttp import web

from fedlabel.core import codec
from fedlabel.errors import FormatError

LINK_PATH = "/v1/link"
HEARTBEAT_SECONDS = 0.2
FAILOVER_SECONDS = 1.5
"""After this much silence a connection counts as down, though it stays open."""
DISCONNECT_SECONDS = 10.0
MAX_MESSAGE_BYTES = 256 * 1024**2


async def iterate_messages(
    socket: aiohttp.ClientWebSocketResponse | web.WebSocketResponse,
    message_type: Any,
    fallback_type: Any = None,
) -> AsyncIterator[Any]:
    """Yield decoded messages until `socket` closes. Silence raises `TimeoutError`."""
    while (message := await socket.receive(DISCONNECT_SECONDS)).type is aiohttp.WSMsgType.BINARY:
        try:
            value = codec.decode(message.data, message_type)
        except FormatError:
            value = codec.decode(message.data, fallback_type or message_type)
        yield value
