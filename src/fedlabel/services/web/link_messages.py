"""The timing and framing of the WebSocket that a site server opens to each coordinator."""

import asyncio
import struct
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
MAX_MESSAGE_BYTES = 320 * 1024**2
"""A verifier gets the vectors of all members: at most 128 of 2 MiB."""
CHUNK_PROTOCOL = "fedlabel-chunks"
"""A peer without this subprotocol gets whole messages, so that it can still report its versions."""
_CHUNK_BYTES = 16_000
"""With its headers, a chunk fits into one TLS record."""
_CHUNK_MARKER = b"\xc1"
"""No MessagePack value starts with this byte."""
_CHUNK_HEADER = struct.Struct("<cII")
"""The marker, the chunk's offset and the message's size."""


class MessageSocket:
    """Sends long messages in chunks, so that timeouts measure silence and not transfer time."""

    def __init__(self, socket: aiohttp.ClientWebSocketResponse | web.WebSocketResponse) -> None:
        self._socket = socket
        if isinstance(socket, web.WebSocketResponse):
            protocol, self._acknowledges_chunks = socket.ws_protocol, False
        else:
            # Pings queue behind a long request, so the coordinator gets no pongs meanwhile.
            protocol, self._acknowledges_chunks = socket.protocol, True
        self._is_chunked = protocol == CHUNK_PROTOCOL
        self._chunk_lock = asyncio.Lock()
        self._partial_message = bytearray()

    async def close(self) -> None:
        await self._socket.close()

    async def send_message(self, message: object) -> None:
        """Short messages may overtake a long one. Cancellation leaves the socket usable."""
        data = codec.encode(message)
        if len(data) <= _CHUNK_BYTES or not self._is_chunked:
            await self._socket.send_bytes(data)
            return
        async with self._chunk_lock:
            for offset in range(0, len(data), _CHUNK_BYTES):
                header = _CHUNK_HEADER.pack(_CHUNK_MARKER, offset, len(data))
                await self._socket.send_bytes(header + data[offset : offset + _CHUNK_BYTES])

    async def iterate_messages(
        self, message_type: Any, fallback_type: Any = None
    ) -> AsyncIterator[Any]:
        """Yield decoded messages, and `None` whenever a transfer advances, until the socket closes.

        Silence for `DISCONNECT_SECONDS` raises `TimeoutError`.
        """
        socket = self._socket
        while (frame := await socket.receive(DISCONNECT_SECONDS)).type is aiohttp.WSMsgType.BINARY:
            data = frame.data
            if data.startswith(_CHUNK_MARKER) and len(data) > _CHUNK_HEADER.size:
                data = self._append_chunk(data)
                if self._acknowledges_chunks:
                    await socket.send_bytes(b"")
            try:
                value = codec.decode(data, message_type) if data else None
            except FormatError:
                value = codec.decode(data, fallback_type or message_type)
            yield value

    def _append_chunk(self, chunk: bytes) -> bytes | None:
        """Return the message that `chunk` completes. Offset 0 discards a cancelled message."""
        _, offset, size = _CHUNK_HEADER.unpack_from(chunk)
        buffer = self._partial_message
        if offset == 0:
            buffer.clear()
        if offset != len(buffer) or size > MAX_MESSAGE_BYTES:
            raise FormatError(
                f"chunk has offset {offset} and message size {size}; "
                f"expected offset {len(buffer)} and at most {MAX_MESSAGE_BYTES} bytes"
            )
        buffer += chunk[_CHUNK_HEADER.size :]
        if len(buffer) < size:
            return None
        self._partial_message = bytearray()
        return bytes(buffer)
