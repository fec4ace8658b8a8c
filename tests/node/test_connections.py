import asyncio

import aiohttp
from aiohttp import test_utils, web

from fedlabel.storage.node import connections

BURST_SIZE = 40


async def test_pool_shrinks_after_a_burst_and_keeps_its_retained_connections(monkeypatch):
    barrier = asyncio.Barrier(BURST_SIZE)

    async def get_client_port(request):
        if request.query:
            await barrier.wait()
        return web.json_response(request.transport.get_extra_info("peername")[1])

    session = aiohttp.ClientSession(connector=connections.ShrinkingConnector(keepalive_timeout=600))
    async with test_utils.RawTestServer(get_client_port) as server, session:

        async def fetch_port(path="/"):
            async with session.get(server.make_url(path)) as response:
                return await response.json()

        async def fetch_sequential_ports():
            return {await fetch_port() for _ in range(2 * BURST_SIZE)}

        burst_ports = set(await asyncio.gather(*map(fetch_port, ["/?wait=1"] * BURST_SIZE)))
        assert await fetch_sequential_ports() == burst_ports
        monkeypatch.setattr(connections, "BURST_CONNECTION_SECONDS", 0)
        await fetch_sequential_ports()
        retained_ports = await fetch_sequential_ports()
        assert len(retained_ports) == connections.RETAINED_CONNECTION_COUNT
        assert retained_ports < burst_ports
