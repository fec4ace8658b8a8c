"""A site server decodes the queued frames before they are claimed."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
from PIL import Image

from benchmarks.support.queues import queue_assignments
from fedlabel.errors import ForbiddenError
from fedlabel.services.site.api import images
from fedlabel.services.site.labels.events import Assignment, format_assignment_id
from fedlabel.services.site.queue.labeling import LabelingQueue
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.memory import MemoryStore


async def test_the_next_preview_is_decoded_early_but_sent_only_after_its_claim(tmp_path):
    store, expert = MemoryStore(), SimpleNamespace(name="expert", role="expert")
    names = list(map(format_assignment_id, range(3)))
    for unit, name in enumerate(names):
        Image.new("L", (8, 8), unit).save(tmp_path / f"{name}.png")
        frame = Frame(unit, name, np.zeros(1, np.float32), image_uri=f"{name}.png")
        await queue_assignments(store, [Assignment(name, frame, "queued", 0)])
    queue, config = (
        LabelingQueue(store),
        SimpleNamespace(image_directory=tmp_path, image_buckets=()),
    )
    api = images.ImageApi(SimpleNamespace(store=store, queue=queue, config=config))
    with mock.patch.object(images, "create_preview", wraps=images.create_preview) as decode:
        first_id = (await queue.claim("expert")).assignment_id
        await api.get_preview(expert, first_id)
        async with asyncio.timeout(30):
            while images._get_cached_preview.cache_info().currsize < len(names):
                await asyncio.sleep(0.01)
        for name in set(names) - {first_id}:
            with pytest.raises(ForbiddenError):
                await api.get_preview(expert, name)
        await queue.save_label(first_id, "expert", 0)
        next_id = (await queue.claim("expert")).assignment_id
        await api.get_preview(expert, next_id)
        assert decode.call_count == len(names)
    await asyncio.sleep(0.02)  # A file's times have the resolution of a timer tick.
    Image.new("L", (8, 8), 99).save(tmp_path / f"{next_id}.png")
    assert bytes([99] * 64) in (await api.get_preview(expert, next_id)).content


async def test_previews_are_decoded_in_the_order_of_the_slots():
    store = MemoryStore()
    first, second, third, fourth = (
        Assignment(
            format_assignment_id(unit), Frame(unit, "", np.zeros(1, np.float32)), "queued", 0
        )
        for unit in (4, 3, 2, 1)
    )
    await queue_assignments(store, [first, second, None, third, fourth])
    await LabelingQueue(store).claim("expert")
    assert await images.list_next_assignment_ids(store, 3) == [
        second.assignment_id,
        third.assignment_id,
    ]
