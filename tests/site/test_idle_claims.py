"""The claim with which an unattended labeling page counts as idle."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np

from fedlabel.services.site.api import claims
from fedlabel.services.site.assignments import Assignment, create_assignments, format_assignment_id
from fedlabel.services.site.labeling import LabelingQueue
from fedlabel.services.web.accounts import Account
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.memory import MemoryStore


async def test_idle_only_claim_records_idle_time_only_for_an_empty_queue(monkeypatch):
    store, account = MemoryStore(), Account("expert_0", "expert", "hash")
    monkeypatch.setattr(claims, "record_idle_claim", record_idle_claim := AsyncMock())
    api = claims.ClaimApi(SimpleNamespace(store=store, queue=LabelingQueue(store), clock=lambda: 5))
    assert await api.claim_assignment(account, unattended=True, idle_only=True) is None
    frame = Frame(1, "frame", np.ones(4, np.float32))
    await create_assignments(store, [Assignment(format_assignment_id(1), frame, "queued", 0, 1)])
    assert await api.claim_assignment(account, unattended=True, idle_only=True) is None
    record_idle_claim.assert_awaited_once_with(store, "expert_0", 5, True)
