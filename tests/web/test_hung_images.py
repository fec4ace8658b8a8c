"""An image directory whose calls block, as on a hard mount whose server is down."""

import asyncio
import threading
from types import SimpleNamespace

import numpy as np
import pytest

from benchmarks.support.queues import queue_assignments
from fedlabel.errors import UnavailableError
from fedlabel.services.site.api import claims, images
from fedlabel.services.site.labels.events import Assignment, format_assignment_id
from fedlabel.services.site.queue.labeling import LabelingQueue
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.memory import MemoryStore

EXPERTS = [SimpleNamespace(name=f"expert_{index}", role="expert") for index in range(40)]
"""More than the 32 threads that the default executor can have."""


@pytest.fixture
async def services(tmp_path, monkeypatch):
    store, is_mounted = MemoryStore(), threading.Event()
    store.verify_watermarks = lambda: asyncio.sleep(0)
    for module in claims, images:
        monkeypatch.setattr(module, "resolve_image", lambda *_: is_mounted.wait())
    frames = [
        Frame(unit, str(unit), np.zeros(1, np.float32), image_uri="a.png")
        for unit in range(len(EXPERTS))
    ]
    await queue_assignments(
        store,
        [Assignment(format_assignment_id(frame.unit), frame, "queued", 0) for frame in frames],
    )
    yield SimpleNamespace(
        store=store,
        queue=LabelingQueue(store),
        config=SimpleNamespace(image_directory=tmp_path, image_buckets=()),
        clock=lambda: 0,
        get_federation=lambda: SimpleNamespace(classes=("normal", "defect")),
    )
    is_mounted.set()


async def test_hung_image_directory_blocks_neither_claims_nor_the_default_executor(services):
    api = claims.ClaimApi(services)
    async with asyncio.timeout(20):
        results = await asyncio.gather(*map(api.claim_assignment, EXPERTS))
        await asyncio.to_thread(int)
    assert len({claim.image_url for claim in results}) == len(EXPERTS)


async def test_image_request_times_out_with_the_cause(services, monkeypatch):
    monkeypatch.setattr(images, "_READ_TIMEOUT_SECONDS", 0.1, raising=False)
    api, assignment = images.ImageApi(services), await services.queue.claim(EXPERTS[0].name)
    for read_image in api.get_image, api.get_preview:
        with pytest.raises(UnavailableError, match="image directory or bucket did not respond"):
            await asyncio.wait_for(read_image(EXPERTS[0], assignment.assignment_id), 20)
