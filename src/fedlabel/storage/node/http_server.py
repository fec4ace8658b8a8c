"""Runs the HTTPS listener of any node."""

import contextlib
import ssl
from collections.abc import AsyncIterator
from typing import Any

from aiohttp import web

from fedlabel.storage.node.config import ALL_INTERFACES, Address
from fedlabel.storage.node.connection_queue import serve_queued_connections


@contextlib.asynccontextmanager
async def serve_https(
    application: web.Application,
    address: Address,
    context: ssl.SSLContext,
    refuses_overload: bool = False,
    **options: Any,
) -> AsyncIterator[None]:
    """Serve `application` inside the block. `options` are those of `web.AppRunner`."""
    runner = web.AppRunner(application, access_log=None, **options)
    await runner.setup()
    try:
        host = None if address.host == ALL_INTERFACES else address.host
        if refuses_overload and runner.server:
            async with serve_queued_connections(runner.server, host, address.port, context):
                yield
        else:
            await web.TCPSite(runner, host, address.port, ssl_context=context, backlog=1024).start()
            yield
    finally:
        await runner.cleanup()
