"""A request that outlives its server's shutdown can be retried, and is no internal error."""

import aiohttp
import pytest

from fedlabel.errors import UnavailableError
from fedlabel.services.worker import transport


async def test_request_on_a_closed_session_is_unavailable():
    session, url = aiohttp.ClientSession(), "http://worker.invalid/"
    await session.close()
    with pytest.raises(UnavailableError, match="stopping"):
        await transport.send_request(session, "GET", url)
    with pytest.raises(UnavailableError, match="stopping"):
        await transport.download_body(session, url)
