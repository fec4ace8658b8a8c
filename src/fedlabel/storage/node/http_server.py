"""Runs the HTTPS listener of any node."""

import contextlib
import ssl
from collections.abc import AsyncIterator
from typing import Any

from aiohttp import web

from fedlabel.storage.node.config import ALL_INTERFACES, Address


@contextlib.asynccontextmanager
async def serve_https(
    application: web.Application, address: Address, context: ssl.SSLContext, **options: Any
) -> AsyncIterator[None]:
    """Serve `application` inside the block. `options` are those of `web.AppRunner`."""
    runner = web.AppRunner(application, access_log=None, **options)
    await runner.setup()
    try:
        host = None if address.host == ALL_INTERFACES else address.host
        site = web.TCPSite(runner, host, address.port, ssl_context=context, backlog=1024)
        await site.start()
        yield
    finally:
        await runner.cleanup()
