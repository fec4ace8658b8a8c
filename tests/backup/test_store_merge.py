"""A restore merges both copies of the store, also if it is interrupted and repeated."""

import contextlib
import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.mechanisms.sums import LabelQuery
from fedlabel.errors import UnavailableError
from fedlabel.operations.backup.store import restore_store
from fedlabel.services.protocol.models import Approval, ModelRegistry
from fedlabel.services.site.evaluation.held_out import HeldOutSet, read_held_out, write_held_out
from fedlabel.services.site.labels import imports
from fedlabel.services.site.labels.assignments import iterate_assignments, list_recent_labels
from fedlabel.services.site.labels.corrections import Correction, correct_label
from fedlabel.services.site.labels.guards import GENERATION_KEY
from fedlabel.services.site.labels.pages import PAGE_SUFFIX
from fedlabel.services.site.queue.labeling import LabelingQueue
from fedlabel.services.site.rounds.state import open_site_log
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store import interface
from fedlabel.storage.store.interface import iterate_items
from fedlabel.storage.store.memory import MemoryStore
from tests.support.charges import RecordObserver, run_round
from tests.support.protocol import create_alliance, has_query
from tests.support.restores import (
    create_backup,
    list_trained_units,
    restore_backup,
    start_alliance,
)
from tests.support.store import FailingStore


async def read_restored_content(store):
    state = await open_site_log(store).refresh()
    values = {item.key: item.value async for item in iterate_items(store, "labeling/")}
    values = {key: value for key, value in values.items() if not key.endswith(PAGE_SUFFIX)}
    del values[GENERATION_KEY]
    # Each attempt gives its cancellations new ids.
    items = [replace(item, event_id=0, revision=0) async for item in iterate_assignments(store, "")]
    return values, codec.encode(items), state.restore.labels, codec.encode(state.ledger)


async def test_restore_that_is_killed_at_any_write_and_repeated_gives_the_same_store(monkeypatch):
    _, observer, site, _ = await start_alliance()
    first_backup = await create_backup(site)
    await site.queue.import_labels([(Frame(7, "imported", np.ones(4, np.float32)), 1)], [])
    second_backup = await create_backup(site)
    await observer.run_rounds(1)
    await restore_backup(site, first_backup, replica=observer.replicas["a"])
    await observer.run_rounds(1)
    assert await site.queue.claim("expert")
    monkeypatch.setattr(interface, "_MAX_PART_SIZE", 1)
    items, contents = await create_backup(site), []
    for write_count in itertools.count():
        store = FailingStore(items)
        store.write_count = write_count
        with contextlib.suppress(UnavailableError):
            await restore_store(store, second_backup, pool_sequence=1)
            break
        store.write_count = FailingStore.write_count
        await restore_store(store, second_backup, pool_sequence=1)
        contents.append(await read_restored_content(store))
    expected = await read_restored_content(store)
    assert write_count > 6
    assert [index for index, content in enumerate(contents) if content != expected] == []


@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
async def test_backup_during_an_import_merges_with_one_after_its_commit(order, monkeypatch):
    queue, backups = LabelingQueue(source := MemoryStore()), []
    commit_import = queue.importer._commit_import

    async def back_up_and_commit(*arguments):
        backups.append([item async for item in iterate_items(source, "")])
        return await commit_import(*arguments)

    monkeypatch.setattr(queue.importer, "_commit_import", back_up_and_commit)
    monkeypatch.setattr(imports, "LOCK_TIMEOUT_SECONDS", 0)
    monkeypatch.setattr(interface, "_MAX_PART_SIZE", 1)
    await queue.import_labels([(Frame(7, "imported", np.ones(4, np.float32)), 1)])
    backups.append([item async for item in iterate_items(source, "")])
    for write_count in range(16):
        store = FailingStore(backups[order[0]])
        for store.write_count in write_count, FailingStore.write_count:
            with contextlib.suppress(UnavailableError):
                await restore_store(store, backups[order[1]], pool_sequence=1)
        await LabelingQueue(store).importer.wait_until_idle()
        assert [item.label for item in await list_recent_labels(store, 10)] == [1]


async def write_test_file(store, row_count, **options):
    features = np.ones((row_count, 4), np.float32)
    units, labels = np.arange(row_count, dtype=np.uint64), np.zeros(row_count, np.int64)
    await write_held_out(store, HeldOutSet(units, features, labels), **options)


async def test_newer_backup_over_an_older_one_restores_answers_models_and_approval():
    _, observer, site, (label, *_) = await start_alliance()
    models, new_class = ModelRegistry(site.store), 1 - label.label
    await models.save_approval(Approval(1, "operator", 1.0, 0.5))
    await write_test_file(site.store, row_count=1)
    old_backup = await create_backup(site)
    await site.queue.save_label(label.assignment_id, "expert", new_class, replace=True)
    await observer.run_rounds(3)
    await models.save_approval(approval := Approval(3, "operator", 2.0, 0.1))
    await write_test_file(site.store, row_count=2)
    new_backup, classifier = await create_backup(site), await models.get_classifier(3)
    label_count = len(await list_recent_labels(site.store, 1000))
    assignment_count = (await site.queue.get_counts()).assignment_count

    await restore_backup(site, old_backup)
    await observer.run_rounds(1)
    for backup in new_backup, old_backup:
        await restore_backup(site, backup, is_store_lost=False)
        await observer.run_rounds(1)
        assert (await site.queue.get_assignment(label.assignment_id)).label == new_class
        accounts = site.participant.log.state.ledger.labels
        assert accounts.labels[accounts.units == label.frame.unit].tolist() == [new_class]
        assert await models.get_approval() == approval
        assert codec.encode(await models.get_classifier(3)) == codec.encode(classifier)
        assert len((await read_held_out(site.store)).units) == 2
        assert len(await list_recent_labels(site.store, 1000)) == label_count
        assert (await site.queue.get_counts()).assignment_count == assignment_count
    await observer.check_spend(site)


NO_VECTOR_XFAIL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="LOSS-10: nothing orders the inherited records"
)


@pytest.mark.parametrize("is_restore_old", [False, pytest.param(True, marks=NO_VECTOR_XFAIL)])
async def test_older_backup_over_a_restored_store_keeps_the_newer_test_file(is_restore_old):
    """Release 0.3.0 stored no write time of a test file, and its restore left it without one."""
    (_, observer, site, _), backups = await start_alliance(), []
    for row_count in 1, 2:
        await write_test_file(site.store, row_count, written_at=0.0)
        backups.append(await create_backup(site))
    await restore_backup(site, backups[1])
    await observer.run_rounds(1)
    if is_restore_old:
        await write_test_file(site.store, 2, written_at=0.0)
        await site.store.commit({}, {GENERATION_KEY: codec.encode(1)})
    await restore_backup(site, backups[0], is_store_lost=False)
    assert len((await read_held_out(site.store)).units) == 2


@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
async def test_undated_test_files_restore_in_any_order(order):
    (_, _, site, _), backups = await start_alliance(), []
    for row_count in 1, 2:
        await write_test_file(site.store, row_count, written_at=0.0)
        backups.append(await create_backup(site))
    for index in order:
        await restore_backup(site, backups[index], is_store_lost=index == order[0])
    assert len((await read_held_out(site.store)).units) == 2


async def test_changes_after_a_wrong_restore_supersede_the_second_backup():
    alliance, observer, site, (label, *_) = await start_alliance()
    models, old_backup = ModelRegistry(site.store), await create_backup(site)
    for time, index in enumerate([1 - label.label, label.label]):
        await correct_label(site.store, Correction(label.assignment_id, index, "operator", time))
    await models.save_approval(Approval(1, "operator", 1.0, 0.5))
    new_backup = await create_backup(site)
    await restore_backup(site, old_backup)
    await alliance.driver.check_site("a")
    await correct_label(site.store, Correction(label.assignment_id, 1 - label.label, "operator", 9))
    await models.save_approval(approval := Approval(1, "operator", 9.0, 0.3))
    await restore_backup(site, new_backup, is_store_lost=False)
    assert (await site.queue.get_assignment(label.assignment_id)).label == 1 - label.label
    assert await models.get_approval() == approval
    await run_round(alliance)
    assert label.frame.unit in list_trained_units(observer.answers["a"])


async def test_restore_of_an_intact_store_in_a_training_round_keeps_reviews_trainable():
    alliance = create_alliance()
    observer, site = RecordObserver(alliance), alliance.sites["a"]
    await run_round(alliance)
    claim, handle_request = await site.queue.claim("expert"), alliance.intercept
    await site.queue.save_other_defect(claim.assignment_id, "expert", "crack")
    backup = await create_backup(site)

    async def restore_before_label_step(other, request):
        if other is site and has_query(request, LabelQuery):
            alliance.intercept = handle_request
            await restore_backup(site, backup, is_store_lost=False, replica=observer.replicas["a"])
        return await handle_request(other, request)

    alliance.intercept = restore_before_label_step
    await alliance.finish_queues()
    assert (await run_round(alliance)).state == "aborted"
    await observer.run_rounds(1)
    await correct_label(site.store, Correction(claim.assignment_id, 1, "operator", 0))
    await observer.run_rounds(1)
    assert claim.frame.unit in list_trained_units(observer.answers["a"])
    await observer.check_spend(site)


@pytest.mark.parametrize("idle_write_count", [0, 200])
@pytest.mark.parametrize("is_changed_later", [False, True])
async def test_restore_over_a_rolled_back_store_keeps_the_latest_approval_and_test_file(
    idle_write_count, is_changed_later
):
    async def write_settings(store, number):
        await ModelRegistry(store).save_approval(Approval(1, "operator", number, number / 10))
        await write_test_file(store, row_count=number)

    async def write_heartbeats(store, count):
        for _ in range(count):
            await store.commit({}, {"heartbeat": b""})

    _, _, site, _ = await start_alliance()
    await write_settings(site.store, 1)
    store = MemoryStore(await create_backup(site))
    await write_heartbeats(site.store, 50)
    await write_settings(site.store, 2)
    if is_changed_later:
        await write_settings(store, 3)
    await write_heartbeats(store, idle_write_count)
    await restore_store(store, await create_backup(site), pool_sequence=1)
    models, expected = ModelRegistry(store), 3 if is_changed_later else 2
    assert (await models.get_approval()).threshold == expected / 10
    assert (await models.get_version_approval(1)).threshold == expected / 10
    assert len((await read_held_out(store)).units) == expected
