"""Accepts all waiting connections, and under overload closes those that it cannot serve soon.

libuv accepts one connection in each iteration of the loop. Under overload, the others would wait in
the kernel's queue, and beyond it for retransmissions. See journal/small-uploads.md.
"""

import asyncio
import collections
import contextlib
import logging
import socket
import ssl
import time
from collections.abc import AsyncIterator, Callable

MAX_BURST_LENGTH = 512
"""A longer queue starts an overload, which ends when the queue is empty.

A shorter one is served whole, however slow the host is, as when all clients return after a restart.
"""
MAX_WAIT_SECONDS = 0.3
"""During an overload, a connection that has waited longer is closed."""
MIN_QUEUE_LENGTH = 16
"""This many connections may still wait for longer, as after one slow iteration of the loop."""
_BACKLOG = 4096
_RETRY_SECONDS = 0.1

ProtocolFactory = Callable[[], asyncio.BaseProtocol]

_logger = logging.getLogger(__name__)


class _ConnectionQueue:
    def __init__(self, create_protocol: ProtocolFactory, context: ssl.SSLContext) -> None:
        self._create_protocol = create_protocol
        self._context = context
        self._waiting = collections.deque[tuple[float, socket.socket]]()
        self._has_connections = asyncio.Event()

    async def accept_connections(self, listener: socket.socket) -> None:
        while True:
            try:
                self._add_connection((await asyncio.get_running_loop().sock_accept(listener))[0])
                with contextlib.suppress(BlockingIOError):
                    for _ in range(_BACKLOG):
                        self._add_connection(listener.accept()[0])
            except OSError as error:  # For example, the process has no descriptor left.
                _logger.warning("cannot accept a connection: %s", error)
                await asyncio.sleep(_RETRY_SECONDS)

    async def start_handshakes(self, tasks: asyncio.TaskGroup) -> None:
        """Start one in each iteration of the loop, because it takes milliseconds of CPU time."""
        waiting, is_overloaded = self._waiting, False
        try:
            while await self._has_connections.wait():
                if is_overloaded := is_overloaded or len(waiting) > MAX_BURST_LENGTH:
                    self._close_old_connections()
                tasks.create_task(self._serve_connection(waiting.popleft()[1]))
                if not waiting:
                    self._has_connections.clear()
                    is_overloaded = False
                await asyncio.sleep(0)
        finally:
            for _, connection in waiting:
                connection.close()

    def _close_old_connections(self) -> None:
        min_time = time.monotonic() - MAX_WAIT_SECONDS
        while len(self._waiting) > MIN_QUEUE_LENGTH and self._waiting[0][0] < min_time:
            self._waiting.popleft()[1].close()

    def _add_connection(self, connection: socket.socket) -> None:
        self._waiting.append((time.monotonic(), connection))
        self._has_connections.set()

    async def _serve_connection(self, connection: socket.socket) -> None:
        loop = asyncio.get_running_loop()
        with contextlib.suppress(OSError):  # The client has failed the handshake, or has left.
            await loop.connect_accepted_socket(self._create_protocol, connection, ssl=self._context)


@contextlib.asynccontextmanager
async def serve_queued_connections(
    create_protocol: ProtocolFactory, host: str | None, port: int, context: ssl.SSLContext
) -> AsyncIterator[None]:
    """Listen inside the block, as `loop.create_server` would."""
    loop, queue = asyncio.get_running_loop(), _ConnectionQueue(create_protocol, context)

    async def run_queue() -> None:
        async with asyncio.TaskGroup() as tasks:
            for listener in listeners:
                tasks.create_task(queue.accept_connections(listener))
            tasks.create_task(queue.start_handshakes(tasks))

    with contextlib.ExitStack() as stack:
        async with await loop.create_server(
            create_protocol, host, port, start_serving=False
        ) as server:
            listeners = [stack.enter_context(item.dup()) for item in server.sockets]
        for listener in listeners:
            listener.setblocking(False)
            listener.listen(_BACKLOG)
        task = asyncio.create_task(run_queue())
        try:
            yield
        finally:
            task.cancel()
            await asyncio.wait([task])
