"""A request that outlasts its server's connections must not give the site the status `failed`."""

import aiohttp
import pytest

from fedlabel.errors import UnavailableError
from fedlabel.storage.store.gateway import Gateway


async def test_a_request_during_shutdown_is_unavailable(unused_tcp_port):
    url = f"http://127.0.0.1:{unused_tcp_port}"
    async with aiohttp.ClientSession() as session:
        gateway = Gateway(session, [url])
    with pytest.raises(UnavailableError, match="stopping"):
        await gateway.call_member(url, "/v3/kv/range", {"key": b"key"})
