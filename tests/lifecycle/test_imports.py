"""Imports and corrections on a store that fails or stalls at a chosen commit."""

import contextlib
import math

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from benchmarks.support.queues import queue_assignments
from fedlabel.core.accounts import LabelAccounts
from fedlabel.errors import ConflictError, UnavailableError
from fedlabel.services.site.labels import imports
from fedlabel.services.site.labels.assignments import (
    read_assignments,
)
from fedlabel.services.site.labels.corrections import Correction, classify_training, correct_label
from fedlabel.services.site.labels.events import Assignment, format_assignment_id
from fedlabel.services.site.labels.features import read_features
from fedlabel.services.site.labels.log import read_index
from fedlabel.services.site.labels.training import publish_labels
from fedlabel.services.site.queue.labeling import LabelingQueue
from fedlabel.storage.pool.frame_index import EMPTY_INDEX
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.archive import ARCHIVED_PREFIX
from fedlabel.storage.store.memory import MemoryStore
from tests.support.labels import cut_off_labels, publish_version, read_training_labels


@pytest.fixture(autouse=True, scope="module")
def shorten_timeouts():
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(imports, "LOCK_TIMEOUT_SECONDS", 0)
        yield


class InterruptedStore(MemoryStore):
    """Awaits `interrupt` before each commit that follows `remaining_commit_count` others."""

    remaining_commit_count = math.inf

    async def interrupt(self):
        raise UnavailableError("the store is full")

    async def commit(self, expected, writes):
        self.remaining_commit_count -= 1
        if self.remaining_commit_count < 0:
            await self.interrupt()
        return await super().commit(expected, writes)


def create_frame(unit):
    return Frame(unit, f"frame-{unit}", np.full(2, unit, np.float32))


def create_correction(unit, label):
    return Correction(format_assignment_id(unit), label, "operator", 5.0)


async def create_site():
    """Units 0 to 19 have published labels, and units 20 to 39 unpublished ones."""
    store = InterruptedStore()
    queue = LabelingQueue(store)
    await queue.import_labels([(create_frame(unit), 0) for unit in range(20)])
    await publish_version(store, 1)
    await queue.import_labels([(create_frame(unit), 0) for unit in range(20, 40)])
    return store, queue


async def run_import(queue, new_count=100):
    rows = [(create_frame(unit), 1) for unit in range(40, 40 + new_count)]
    return await queue.import_labels(rows, [create_correction(unit, 2) for unit in range(10, 30)])


async def classify_picks(queue):
    picks, _ = await queue.list_assignments()
    return [classify_training(pick, LabelAccounts()) for pick in picks]


def list_former_answers(assignment):
    """Event ids differ between stores."""
    return [replace(item, event_id=0) for item in assignment.history]


async def observe_site(store, queue):
    labels, _ = await queue.list_labels()
    rows = [
        (item.frame.unit, item.label, item.first_model_version, list_former_answers(item))
        for item in labels
    ]
    return rows, await queue.get_counts(), await read_training_labels(store)


@settings(derandomize=True, deadline=None, max_examples=40)
@given(new_count=st.integers(0, 150), commit_count=st.integers(0, 8))
async def test_failed_import_changes_nothing_and_its_retry_everything(new_count, commit_count):
    reference = await create_site()
    before = await observe_site(*reference)
    await run_import(reference[1], new_count)
    after = await observe_site(*reference)
    assert len(after[2]) == 30 + new_count

    store, queue = await create_site()
    store.remaining_commit_count, expected = commit_count, before
    with contextlib.suppress(UnavailableError):
        await run_import(queue, new_count)
        expected = after
    store.remaining_commit_count = math.inf
    assert await observe_site(store, queue) == expected
    await queue.importer.wait_until_idle()
    assert await observe_site(store, queue) == expected
    await run_import(queue, new_count)
    assert await observe_site(store, queue) == after


@pytest.mark.parametrize("commit_count", range(1, 4))
async def test_paused_importer_writes_nothing_after_its_rollback(commit_count):
    store, queue = await create_site()
    before = await observe_site(store, queue)

    async def roll_back_elsewhere():
        store.remaining_commit_count = math.inf
        await LabelingQueue(store).importer.wait_until_idle()

    store.interrupt, store.remaining_commit_count = roll_back_elsewhere, commit_count
    with pytest.raises(UnavailableError):
        await run_import(queue)
    assert await observe_site(store, queue) == before


async def test_round_during_an_import_trains_on_none_of_it_and_the_next_on_all():
    store, queue = await create_site()

    async def run_round():
        store.remaining_commit_count = math.inf
        assert await read_training_labels(store) == dict.fromkeys(range(20, 40), 0)
        await publish_version(store, 2)

    store.interrupt, store.remaining_commit_count = run_round, 3
    await run_import(queue)
    expected = dict.fromkeys(range(10, 30), 2) | dict.fromkeys(range(40, 140), 1)
    assert await read_training_labels(store) == expected


async def test_correction_after_the_cutoff_stays_unpublished():
    store, queue = await create_site()
    labels = await cut_off_labels(store, 2)
    await correct_label(store, create_correction(25, 1))
    await publish_labels(store, labels, 2)
    assert await read_training_labels(store) == {25: 1}
    (former,) = (await queue.get_assignment(format_assignment_id(25))).history
    assert (former.label, former.first_model_version, former.replaced_by) == (0, 2, "operator")


async def test_other_defect_is_trained_on_only_after_its_review():
    store, assignment_id = MemoryStore(), format_assignment_id(7)
    queue = LabelingQueue(store)
    await queue_assignments(store, [Assignment(assignment_id, create_frame(7), "queued", 0, 0)])
    with pytest.raises(ConflictError, match="no answer"):
        await correct_label(store, create_correction(7, 1))
    await queue.claim("x")
    await queue.save_other_defect(assignment_id, "x", "swollen cell")
    assert [item.note for item in (await queue.list_reviews())[0]] == ["swollen cell"]
    assert await read_training_labels(store) == {}

    for _ in range(2):
        assert len((await correct_label(store, create_correction(7, 1))).history) == 1
    assert await queue.list_reviews() == ([], None)
    await queue.save_other_defect(assignment_id, "x", "swollen cell")
    with pytest.raises(ConflictError, match="operator has corrected"):
        await queue.save_label(assignment_id, "x", 0, replace=True)
    assert await read_training_labels(store) == {7: 1}


@pytest.mark.parametrize("commit_count", range(1, 10))
async def test_interrupted_import_labels_all_of_its_picks_or_changes_none(commit_count):
    store = InterruptedStore()
    queue, frames = LabelingQueue(store), list(map(create_frame, range(3)))
    picks = [Assignment(format_assignment_id(item.unit), item, "queued", 0, 0) for item in frames]
    await queue_assignments(store, picks)
    await queue.save_label((await queue.claim("expert")).assignment_id, "expert", 1)
    await queue.claim("expert")
    rows = [(frame, 1) for frame in [*frames, create_frame(3)]]
    store.remaining_commit_count = commit_count
    with contextlib.suppress(UnavailableError):
        await queue.import_labels(rows)
        assert len((await queue.list_labels())[0]) == 4
    store.remaining_commit_count = math.inf
    is_committed = await read_assignments(store, [format_assignment_id(3)])
    await queue.importer.wait_until_idle()
    expected = ["labeled"] * 3 if is_committed else ["labeled", "claimed", "queued"]
    assert [item.state for item in (await queue.list_assignments())[0]] == expected
    assert await classify_picks(queue) == ["full"] * 3
    assert await queue.import_labels(rows) == (0 if is_committed else 3)
    assert (await queue.get_counts()).unpublished_count == 4


async def test_import_does_not_overwrite_a_concurrent_import_of_a_pick():
    store, frame = MemoryStore(), create_frame(0)
    queue, pick = LabelingQueue(store), Assignment(format_assignment_id(0), frame, "queued", 0, 0)
    await queue_assignments(store, [pick])
    await queue.import_labels([(frame, 1)])
    with pytest.raises(ConflictError, match="another answer"):
        await queue.import_labels([(frame, 2)])
    assert (await queue.get_assignment(pick.assignment_id)).label == 1


def test_normal_row_of_any_frame_contradicts_cannot_label():
    stored = Assignment(format_assignment_id(0), create_frame(0), "unlabelable", 0, 0)
    assert imports.is_contradicted(stored, 0, {"another-frame"})


async def test_correction_to_normal_replaces_an_answer_between_staging_and_commit():
    store, picked = InterruptedStore(), create_frame(0)
    queue, pick_id = LabelingQueue(store), format_assignment_id(0)
    await queue_assignments(store, [Assignment(pick_id, picked, "queued", 0, 0)])
    await queue.claim("expert")
    first = Frame(0, "first", np.ones(2, np.float32))
    source = imports.ImportSource({"first", picked.frame_id}, EMPTY_INDEX, None)

    page_count = await store.count_keys(ARCHIVED_PREFIX)

    async def answer_after_staging():
        if await store.count_keys(ARCHIVED_PREFIX) > page_count:
            store.remaining_commit_count = math.inf
            await queue.save_label(pick_id, "expert", 1)

    store.interrupt, store.remaining_commit_count = answer_after_staging, 0
    await queue.importer.import_labels([(first, 0)], [], source)
    stored = await queue.get_assignment(pick_id)
    assert (stored.label, [former.label for former in stored.history]) == (0, [1])


async def test_import_that_races_with_the_experts_answer_cancels_nothing():
    store, frame = InterruptedStore(), create_frame(0)
    queue = LabelingQueue(store)
    pick = Assignment(format_assignment_id(frame.unit), frame, "queued", 0, 0)
    await queue_assignments(store, [pick])
    await queue.save_label((await queue.claim("expert")).assignment_id, "expert", 0)
    assert await queue.import_labels([(frame, 1)]) == 1
    stored = await queue.get_assignment(pick.assignment_id)
    assert (stored.label, [item.label for item in stored.history]) == (1, [0])
    assert await classify_picks(queue) == ["full"]


async def test_correction_by_another_frame_changes_only_the_features_of_its_class():
    store, queue = await create_site()
    sibling = Frame(25, "sibling", np.full(2, 9, np.float32))
    normal = await cut_off_labels(store)
    cached = await read_features(store, await read_index(store), normal)
    correction = create_correction(25, 1)._replace(frame=sibling)
    store.remaining_commit_count = 3
    with pytest.raises(UnavailableError):
        await queue.import_labels([], [correction])
    assert (await queue.get_assignment(correction.assignment_id)).frame.frame_id == "frame-25"
    store.remaining_commit_count = math.inf
    await queue.import_labels([], [correction])
    for labels, cache, expected in (await cut_off_labels(store), [cached], 9), (normal, [], 25):
        features = await read_features(store, await read_index(store), labels, *cache)
        assert [row.tolist() for row in features.rows[features.units == 25]] == [[expected] * 2]
