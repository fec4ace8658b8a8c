import copy
from types import SimpleNamespace

import numpy as np
import pytest

from benchmarks.support.queues import queue_assignments
from fedlabel.services.site.labels.events import Assignment, format_assignment_id
from fedlabel.services.site.queue.labeling import LabelingQueue
from fedlabel.services.site.rollback import GuardedStore, RollbackError
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.memory import MemoryStore


async def claim_frame(store):
    await LabelingQueue(store).claim("x")


async def save_label(store):
    await LabelingQueue(store).save_label(format_assignment_id(1), "x", 1)


@pytest.mark.parametrize("send_request", [claim_frame, save_label])
async def test_rollback_is_detected_after_a_retry_on_another_replica(tmp_path, send_request):
    store, frame = MemoryStore(), Frame(1, "frame", np.ones(1, np.float32))
    await queue_assignments(store, [Assignment(format_assignment_id(1), frame, "queued", 0, 0)])
    if send_request is save_label:
        await claim_frame(store)
    old_state = copy.deepcopy(vars(store))
    await send_request(store)
    config = SimpleNamespace(name="server", data_directory=tmp_path)
    links = SimpleNamespace(list_worker_names=list, get_worker_hosts=dict)
    guarded_store = GuardedStore(store, config, links)
    await send_request(guarded_store)
    await guarded_store.verify_watermarks()
    vars(store).update(old_state)
    await LabelingQueue(guarded_store).claim("y")
    with pytest.raises(RollbackError):
        await guarded_store.verify_watermarks()
