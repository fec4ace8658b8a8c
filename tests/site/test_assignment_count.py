from unittest import mock

import numpy as np
import pytest

from fedlabel.services.site import assignments
from fedlabel.storage.store.memory import MemoryStore


async def test_long_history_is_estimated_from_a_bounded_number_of_ranges(monkeypatch):
    store = MemoryStore()
    for unit in np.random.default_rng(0).integers(2**64, size=40_000, dtype=np.uint64).tolist():
        key = assignments.ASSIGNMENT_PREFIX + assignments.format_assignment_id(unit)
        await store.commit({}, {key: b"1"})
    with mock.patch.object(store, "count_keys", wraps=store.count_keys) as count_keys:
        assert await assignments.count_assignments(store) == 40_000
        exact_call_count = count_keys.call_count
        count_keys.reset_mock()
        monkeypatch.setattr(assignments, "MAX_EXACT_COUNT", 8000)
        assert await assignments.count_assignments(store) == pytest.approx(40_000, rel=0.04)
        assert count_keys.call_count < exact_call_count / 2
