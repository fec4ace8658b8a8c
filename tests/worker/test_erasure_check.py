"""An erasure by `frame_id` while no replica of the frame's shard is reachable."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from fedlabel.errors import ConflictError, NotFoundError, UnavailableError
from fedlabel.services.site.api.erasures import ErasureApi, ErasureRequest
from fedlabel.services.site.erasure import Erasure
from tests.support.worker_site import create_batch


async def test_erasure_by_frame_id_needs_the_shards_that_may_hold_it(site):
    await site.upload_batch(create_batch(0))
    eraser = AsyncMock()
    eraser.start_erasure.return_value = Erasure(1, "operator", 0, 0)
    eraser.get_erasure.side_effect = NotFoundError("the erasure does not exist")
    api = ErasureApi(
        SimpleNamespace(pool=site.pools[0], store=site.store, eraser=eraser, clock=float)
    )
    account, request = SimpleNamespace(name="operator"), ErasureRequest(frame_id="frame-0-0")
    with pytest.raises(ConflictError, match="belongs to group"):
        await api.start_erasure(account, request)
    site.cluster.kill(site.workers)
    with pytest.raises(UnavailableError, match="nothing was erased"):
        await api.start_erasure(account, request)
    eraser.start_erasure.assert_not_called()

    await api.start_erasure(account, ErasureRequest(group_id="group-0"))
    eraser.get_erasure.side_effect = None  # A repeated request shows the erasure's progress.
    await api.start_erasure(account, request)
    assert eraser.start_erasure.call_count == 2
