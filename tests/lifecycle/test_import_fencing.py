"""An import whose disconnection is hidden must not undo a later write."""

import itertools
from functools import partial

import numpy as np
import pytest

from fedlabel.errors import UnavailableError
from fedlabel.services.site.labels.corrections import Correction, correct_label
from fedlabel.services.site.labels.events import format_assignment_id
from fedlabel.services.site.labels.imports import IMPORT_WRITE_POLICY
from fedlabel.services.site.queue.labeling import LabelingQueue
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


async def test_import_commits_between_corrections_at_a_site_with_many_earlier_ones(monkeypatch):
    """An unrelated correction commits after every 10 reads of the import."""
    store, operator = MemoryStore(), Account("operator", "operator", "hash")
    accounts, read_counts = AccountRegistry(store, [operator]), itertools.count(1)

    async def correct_resources(resources):
        keys = [
            "requests/scopes/labels",
            *(f"requests/resources/labels/{key}" for key in resources),
        ]
        await store.commit({}, dict.fromkeys(keys, b""))

    async def read_with_contention(read, *arguments, **options):
        read_count = next(read_counts)
        assert read_count < 1000
        if read_count % 10 == 0:
            await correct_resources([0])
        return await read(*arguments, **options)

    await accounts.confirm_account(operator)
    for start in range(0, 20_000, 100):
        await correct_resources(range(start, start + 100))
    for name in "get_many", "list_items", "count_keys":
        monkeypatch.setattr(store, name, partial(read_with_contention, getattr(store, name)))
    request = WriteRequest(operator, "labels", IMPORT_WRITE_POLICY, lambda: True)
    async with fence_request(store, accounts, request) as fence:
        fence.limit_conflicts([], unchanged=["1"])
        await correct_resources([0])
        rows = [(Frame(0, "new", np.ones(4, np.float32)), 0)]
        assert await LabelingQueue(FencedStore(store)).import_labels(rows) == 1
