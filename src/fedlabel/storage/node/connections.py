"""A pool of HTTP connections that shrinks again after a burst of concurrent requests."""

import time
from collections import defaultdict
from collections.abc import Hashable
from typing import Any

import aiohttp
from aiohttp.client_proto import ResponseHandler
from aiohttp.connector import Connection

RETAINED_CONNECTION_COUNT = 6
"""For each server. It covers the concurrent requests of a round, which so needs no handshake."""
BURST_CONNECTION_SECONDS = 30.0


class ShrinkingConnector(aiohttp.TCPConnector):
    """Closes a connection beyond the retained ones once it is `BURST_CONNECTION_SECONDS` old.

    aiohttp reuses idle connections in FIFO order. Periodic requests therefore reset the keep-alive
    timeout of all of them, and its pool stays at the highest concurrency that it has ever had.
    """

    def __init__(self, **options: Any) -> None:
        super().__init__(**options)
        self._open_times: defaultdict[Hashable, dict[ResponseHandler, float]] = defaultdict(dict)

    async def connect(self, req: aiohttp.ClientRequest, *args: Any, **kwargs: Any) -> Connection:
        connection = await super().connect(req, *args, **kwargs)
        protocol, now = connection.protocol, time.monotonic()
        assert protocol is not None
        open_times = self._open_times[req.connection_key]
        for closed in [other for other in open_times if not other.is_connected()]:
            del open_times[closed]
        age_seconds = now - open_times.setdefault(protocol, now)
        if len(open_times) > RETAINED_CONNECTION_COUNT and age_seconds > BURST_CONNECTION_SECONDS:
            del open_times[protocol]
            protocol.force_close()  # This takes effect after the response.
        return connection
