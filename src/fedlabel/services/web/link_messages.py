"""Every message of the WebSocket that a site server opens to each coordinator.

Apart from answers to calls, the traffic is constant. The coordinator sends a `Ping` every
`HEARTBEAT_SECONDS`, the site answers with a `Pong`, and the coordinator confirms the latest model
version. A query for each client request would reveal how active a site is; see
journal/site-link.md.
"""

from collections.abc import AsyncIterator
from typing import Any

import aiohttp
import msgspec
from aiohttp import web

from fedlabel.core import codec
from fedlabel.services.protocol.messages import Reply, Request

LINK_PATH = "/v1/link"
HEARTBEAT_SECONDS = 0.2
FAILOVER_SECONDS = 1.5
"""After this much silence a connection counts as down, though it stays open."""
DISCONNECT_SECONDS = 10.0
MAX_MESSAGE_BYTES = 256 * 1024**2


class Call(msgspec.Struct, frozen=True, tag="call"):
    call_id: int
    request: Request


class Answer(msgspec.Struct, frozen=True, tag="answer"):
    call_id: int
    reply: Reply


class Ping(msgspec.Struct, frozen=True, tag="ping"):
    sequence: int
    is_paused: bool
    """Whether scheduled rounds are paused, for display at the site."""
    stalled_sites: dict[str, str] = {}
    """The sites whose failure blocks the running round, with the reason for each."""


class Pong(msgspec.Struct, frozen=True, tag="pong"):
    sequence: int


class VersionConfirmation(msgspec.Struct, frozen=True, tag="version"):
    """The latest version, read from the alliance store after pong `sequence` had arrived."""

    sequence: int
    version: int | None


CoordinatorMessage = Call | Ping | VersionConfirmation
SiteMessage = Answer | Pong


async def iterate_messages(
    socket: aiohttp.ClientWebSocketResponse | web.WebSocketResponse, message_type: Any
) -> AsyncIterator[Any]:
    """Yield decoded messages until `socket` closes. Silence raises `TimeoutError`."""
    while (message := await socket.receive(DISCONNECT_SECONDS)).type is aiohttp.WSMsgType.BINARY:
        yield codec.decode(message.data, message_type)
