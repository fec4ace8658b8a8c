"""An import whose disconnection is hidden must not undo a later write."""

import numpy as np
import pytest

from fedlabel.errors import UnavailableError
from fedlabel.services.site.assignments import format_assignment_id
from fedlabel.services.site.corrections import Correction, correct_label
from fedlabel.services.site.imports import IMPORT_WRITE_POLICY
from fedlabel.services.site.labeling import LabelingQueue
from fedlabel.services.web.accounts import Account, AccountRegistry
from fedlabel.services.web.endpoints import WritePolicy
from fedlabel.services.web.fencing import ALL_RESOURCES, FencedStore, WriteRequest, fence_request
from fedlabel.services.web.problems import get_status_code
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.memory import MemoryStore


@pytest.mark.parametrize(("revision", "refusal_code"), [(0, 412), (None, 503)])
@pytest.mark.parametrize(
    ("unit", "label", "expected"), [(0, 2, [2, 0, 0]), (0, 0, [0, 0, 0]), (2, 2, [1, 1, 2])]
)
async def test_abandoned_import_that_has_its_lock_does_not_undo_a_later_correction(
    monkeypatch, revision, refusal_code, unit, label, expected
):
    """The import changes units 0 and 1 from class 0 to class 1."""
    store, operator = MemoryStore(), Account("operator", "operator", "hash")
    accounts, fenced_store = AccountRegistry(store, [operator]), FencedStore(store)
    queue, commit = LabelingQueue(fenced_store), store.commit
    assignment_ids = list(map(format_assignment_id, range(3)))
    frames = [Frame(index, str(index), np.ones(4, np.float32)) for index in range(3)]
    await queue.import_labels([(frame, 0) for frame in frames])
    await accounts.confirm_account(operator)

    def open_request(policy, revision=None):
        request = WriteRequest(operator, "labels", policy, lambda: True, revision)
        return fence_request(store, accounts, request)

    async def correct_after_lock(comparisons, writes):
        lock_revision = await commit(comparisons, writes)
        if IMPORT_WRITE_POLICY.lock_key in writes:
            monkeypatch.undo()
            async with open_request(WritePolicy()) as fence:
                fence.include_scope("labels", assignment_ids[unit])
                await correct_label(fenced_store, Correction(assignment_ids[unit], label, "", 2))
        return lock_revision

    monkeypatch.setattr(store, "commit", correct_after_lock)
    status_code = 200
    try:
        async with open_request(IMPORT_WRITE_POLICY, revision) as fence:
            fence.include_scope("labels", ALL_RESOURCES)
            fence.limit_conflicts(assignment_ids[:2])
            await queue.import_labels([], [Correction(key, 1, "", 1) for key in assignment_ids[:2]])
    except UnavailableError as error:
        status_code = get_status_code(error)
    assert [(await queue.get_assignment(key)).label for key in assignment_ids] == expected
    assert status_code == (200 if unit == 2 else refusal_code)
    assert await store.get(IMPORT_WRITE_POLICY.lock_key) is None
