import copy
from types import SimpleNamespace

import numpy as np
import pytest

from fedlabel.pool.interface import Frame
from fedlabel.site.assignments import Assignment, create_assignments, format_assignment_id
from fedlabel.site.labeling import LabelingQueue
from fedlabel.site.rollback import GuardedStore, RollbackError
from fedlabel.store.memory import MemoryStore


async def test_rollback_of_a_claim_that_another_replica_committed_is_detected(tmp_path):
    store, frame = MemoryStore(), Frame(1, "frame", np.ones(1, np.float32))
    await create_assignments(store, [Assignment(format_assignment_id(1), frame, "queued", 0, 0)])
    old_state = copy.deepcopy(vars(store))
    await LabelingQueue(store).claim("x")
    config = SimpleNamespace(name="server", data_directory=tmp_path)
    guarded_store = GuardedStore(store, config, SimpleNamespace(list_worker_names=list))
    await LabelingQueue(guarded_store).claim("x")
    await guarded_store.verify_watermarks()
    vars(store).update(old_state)
    await LabelingQueue(guarded_store).claim("y")
    with pytest.raises(RollbackError):
        await guarded_store.verify_watermarks()
