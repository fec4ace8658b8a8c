"""The conversion of the assignment records that the stored fixtures lack."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.errors import FormatError, UnavailableError
from fedlabel.operations.backup.store import restore_store
from fedlabel.operations.migration.assignments import OldAssignment
from fedlabel.operations.migration.stores import migrate_site_store
from fedlabel.services.site.labels.assignments import iterate_assignments
from fedlabel.services.site.labels.events import FormerAnswer, format_assignment_id
from fedlabel.services.site.labels.tombstones import remove_erased_bodies, write_tombstones
from fedlabel.services.site.queue.labeling import LabelingQueue
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.archive import ARCHIVED_PREFIX
from fedlabel.storage.store.blobs import Blob
from fedlabel.storage.store.interface import Item, iterate_items
from fedlabel.storage.store.memory import MemoryStore
from tests.support.labels import read_training_labels

COMMIT_KEY = f"labeling/imports/{7:016x}"


def create_frame(unit, frame_id="frame"):
    return Frame(unit, f"{frame_id}-{unit}", np.full(2, len(frame_id), np.float32))


def create_pick(unit, state="labeled", **fields):
    return OldAssignment(format_assignment_id(unit), create_frame(unit), state, 0, 0, **fields)


def list_old_items(*records, revision=2, **values):
    values |= {ARCHIVED_PREFIX + record.assignment_id: record for record in records}
    return [Item(key, codec.encode(value), revision) for key, value in values.items()]


async def convert_items(items):
    await migrate_site_store(store := MemoryStore(items))
    return store


async def list_answers(store):
    return [
        [(answer.state, answer.label) for answer in item.list_answers()]
        async for item in iterate_assignments(store, "")
    ]


async def test_server_refuses_labels_until_they_are_converted():
    store = MemoryStore(list_old_items(create_pick(1, label=1)))
    with pytest.raises(UnavailableError, match="migrates"):
        await LabelingQueue(store).import_labels([(create_frame(1), 0)])
    await migrate_site_store(store)
    assert await read_training_labels(store) == {1: 1}


async def test_history_keeps_its_frames_versions_and_authors_until_an_erasure():
    former = FormerAnswer("labeled", 0, None, 2, "ann", 5.0, create_frame(1, "first"))
    record = create_pick(1, label=1, expert="x", history=(former,), is_retired=True, weight=9)
    store = await convert_items(list_old_items(record))
    (item,) = [item async for item in iterate_assignments(store, "")]
    assert codec.encode(replace(item.history[0], event_id=0)) == codec.encode(former)
    for name in "frame", "label", "expert", "first_model_version", "is_retired", "weight":
        assert codec.encode(getattr(item, name)) == codec.encode(getattr(record, name))
    await write_tombstones(store, [1])
    await remove_erased_bodies(store)
    values = b"".join([item.value async for item in iterate_items(store, "")])
    assert b"first-1" not in values and b"frame-1" not in values


async def test_uncommitted_import_leaves_its_picks_cancelled_and_can_be_repeated():
    """Revision d8993fb labeled open picks before the commit."""
    former = FormerAnswer("labeled", 0, None, None, "ann", 5.0)
    records = [create_pick(unit, label=1, import_id=7) for unit in (1, 2, 3)]
    records[1:] = replace(records[1], history=(former,)), replace(records[2], round_index=None)
    store = await convert_items(list_old_items(*records))
    assert await list_answers(store) == [[("cancelled", None)], [("labeled", 0)]]
    assert await LabelingQueue(store).import_labels([(create_frame(x), 1) for x in (1, 3)]) == 2
    assert await read_training_labels(store) == {1: 1, 2: 0, 3: 1}


@pytest.mark.parametrize("is_committed", [False, True])
async def test_import_labels_its_picks_if_it_had_committed(is_committed):
    records = create_pick(1, "claimed", expert="x"), create_pick(2, label=0, expert="y")
    values = {
        f"labeling/open_import/picks/7/{item.assignment_id}": (item.frame, 1, [])
        for item in records
    }
    values |= {COMMIT_KEY: b""} if is_committed else {}
    expected = [[("labeled", 1)], [("labeled", 0), ("labeled", 1)]]
    store = await convert_items(list_old_items(*records, **values))
    before = [[("claimed", None)], [("labeled", 0)]]
    assert await list_answers(store) == (expected if is_committed else before)


async def test_interrupted_reordering_is_completed():
    """It moves class 2 to index 3, and has converted only unit 1."""
    records = create_pick(1, label=3), create_pick(2, label=2), create_pick(3, label=1)
    plan = {item.assignment_id: [3] for item in records}  # The expert has replaced the third.
    classes = {
        "names": ("normal", "defect", "leak", "crack"),
        "is_reordering": True,
        "plan": Blob(codec.encode(plan)),
        "test_file_plan": ((0, 1, 3), 0.0),
    }
    items = list_old_items(*records, **{"labeling/pending_classes/record": classes})
    assert await read_training_labels(await convert_items(items)) == {1: 3, 2: 3, 3: 1}


@pytest.mark.parametrize("replaced_at", [0.0, 9.0])
@pytest.mark.parametrize("order", [(0, 1, 2), (2, 1, 0), (1, 0, 1, 2, 0)])
async def test_old_backups_restore_in_any_order(order, replaced_at):
    """Before revision d5d9c2a, a replacement had no `replaced_at`."""
    first, replaced = create_pick(1, label=0), create_pick(1, label=1, replaced_at=replaced_at)
    former = FormerAnswer("labeled", 0, None, None, "ann", 5.0)
    backups = [
        list_old_items(first, create_pick(2, "claimed", expert="x"), revision=2),
        list_old_items(replaced, create_pick(2, label=0), revision=3),
        list_old_items(replaced, create_pick(2, label=2, history=(former,)), revision=4),
    ]
    store = MemoryStore()
    for index in order:
        await restore_store(store, backups[index], pool_sequence=1)
    assert await list_answers(store) == [[("labeled", 1)], [("labeled", 0), ("labeled", 2)]]


async def test_unreadable_old_record_stops_a_restore():
    key = ARCHIVED_PREFIX + format_assignment_id(2)
    store = MemoryStore([*list_old_items(create_pick(1, label=1)), Item(key, b"corrupt", 2)])
    with pytest.raises(FormatError, match=f"{key} .*--skip-unreadable-labels"):
        await restore_store(store, [], pool_sequence=1)
