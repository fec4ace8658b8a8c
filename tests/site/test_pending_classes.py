"""Labels of a class that a site has installed, and that no round has put into force."""

import asyncio
import contextlib
import dataclasses
import itertools
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from fedlabel.errors import ConflictError, InvalidInputError, UnavailableError
from fedlabel.operations.backup.store import restore_store
from fedlabel.operations.deployment import membership
from fedlabel.operations.deployment.organization import Organization
from fedlabel.services.site.api.corrections import CorrectionApi, CorrectionRequest
from fedlabel.services.site.api.labels import LabelApi
from fedlabel.services.site.api.services import SiteServices
from fedlabel.services.site.evaluation.held_out import HeldOutSet, read_held_out, write_held_out
from fedlabel.services.site.labels.corrections import Correction, correct_label
from fedlabel.services.site.labels.events import format_assignment_id
from fedlabel.services.site.pending_classes import (
    guard_label,
    register_class,
    reorder_classes,
)
from fedlabel.services.site.queue.labeling import LabelingQueue
from fedlabel.services.web.endpoints import WritePolicy
from fedlabel.services.web.fencing import FencedStore, WriteRequest, fence_request
from fedlabel.storage.node.federation_file import read_federation, write_federation
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store import interface
from fedlabel.storage.store.interface import ABSENT
from fedlabel.storage.store.memory import MemoryStore
from tests.support.charges import run_round
from tests.support.commands import invoke_command
from tests.support.old_releases import convert_to_old_records
from tests.support.protocol import create_alliance, create_member, get_label_versions
from tests.support.restores import copy_events, create_backup, list_trained_units, restore_backup
from tests.support.store import FailingStore

OPERATOR = SimpleNamespace(name="operator")


def append_classes(federation, *names):
    return replace(federation, classes=(*federation.classes, *names))


def open_request(store):
    accounts = SimpleNamespace(confirm_account=mock.AsyncMock(return_value=ABSENT))
    request = WriteRequest(OPERATOR, "labels", WritePolicy(), lambda: True)
    return fence_request(store, accounts, request)


async def correct_through_api(site, federation, assignment_id, label):
    store, public = FencedStore(site.store), site.participant.log.state.public
    services = SimpleNamespace(
        store=store,
        participant=site.participant,
        clock=lambda: 0.0,
        get_federation=lambda: federation,
        guard_label=lambda *arguments: guard_label(store, public, *arguments),
    )
    async with open_request(store):
        body = CorrectionRequest(label)
        return await CorrectionApi(services).correct_label(OPERATOR, assignment_id, body)


async def create_leaving_site():
    alliance = create_alliance(tuple(map(create_member, "abcd")))
    await alliance.run_next_round()
    item, *_ = (await alliance.finish_queues())["a"]
    alliance.federation = replace(alliance.federation, members=alliance.federation.members[1:])
    return alliance, alliance.sites["a"], item


async def test_leaving_site_refuses_a_class_that_its_open_round_lacks():
    alliance, site, item = await create_leaving_site()
    alliance.cut_off("b", object)
    task = await alliance.start_blocked_round()
    alliance.federation = append_classes(alliance.federation, "swelling")
    with pytest.raises(ConflictError, match="is leaving"):
        await correct_through_api(site, alliance.federation, item.assignment_id, "swelling")
    alliance.intercept = None
    await task
    assert await get_label_versions(site, [item]) == {2}


async def test_leaving_site_waits_for_a_class_that_only_its_other_server_has_installed():
    alliance, site, item = await create_leaving_site()
    extended = append_classes(alliance.federation, "swelling")
    await correct_through_api(site, extended, item.assignment_id, "swelling")
    task = await alliance.start_blocked_round()
    assert alliance.driver.waiting_reasons["a"] == "unapproved_federation"
    alliance.federation = extended
    await task
    assert await get_label_versions(site, [item]) == {2}


async def import_pending_labels(store, federation):
    """Give unit i class i, and correct the last unit to the preceding class."""
    count = len(federation.classes)
    await register_class(store, federation, count - 1)
    frames = [Frame(unit, str(unit), np.full(4, unit, np.float32)) for unit in range(count)]
    await LabelingQueue(store).import_labels([(frame, frame.unit) for frame in frames])
    await correct_label(store, Correction(format_assignment_id(count - 1), count - 2, "name", 0))


async def list_class_names(store, federation):
    labels, _ = await LabelingQueue(store).list_labels()
    return [[federation.classes[answer.label] for answer in (*x.history, x)] for x in labels]


async def test_interrupted_reordering_keeps_the_class_of_every_answer():
    alliance = create_alliance()
    await alliance.run_next_round()
    public = alliance.driver.log.state
    previous = append_classes(alliance.federation, "crack", "leak")
    merged = append_classes(alliance.federation, "leak", "swelling", "crack")
    for failing_index in itertools.count():
        store = MemoryStore()
        await import_pending_labels(store, previous)
        expected, commit = await list_class_names(store, previous), store.commit
        commit_indexes = iter(range(failing_index))

        async def commit_then_fail(*arguments, commit=commit, indexes=commit_indexes):
            revision = await commit(*arguments)
            if next(indexes, None) is None:
                raise UnavailableError("the reply was lost")
            return revision

        is_complete = False
        failing_store = mock.patch.object(store, "commit", commit_then_fail)
        with failing_store, contextlib.suppress(UnavailableError):
            await reorder_classes(store, public, previous, merged)
            is_complete = True
        await reorder_classes(store, public, previous, merged)
        assert await list_class_names(store, merged) == expected
        with pytest.raises(ConflictError, match="--reorder-classes"):
            await register_class(store, previous, 2)
        if is_complete:
            break
    assert failing_index >= 2


async def test_request_that_began_before_a_reordering_stores_no_label():
    alliance = create_alliance()
    await alliance.run_next_round()
    public, store = alliance.driver.log.state, MemoryStore()
    previous = append_classes(alliance.federation, "crack")
    await import_pending_labels(store, previous)
    async with open_request(fenced := FencedStore(store)):
        await guard_label(fenced, public, previous, 2)
        merged = append_classes(alliance.federation, "leak", "crack")
        await reorder_classes(store, public, previous, merged)
        with pytest.raises(UnavailableError, match="changed during the request"):
            await correct_label(fenced, Correction(format_assignment_id(0), 2, "name", 0))


async def test_round_trains_on_reordered_labels_and_waits_until_they_are_converted():
    alliance = create_alliance()
    site, base = alliance.sites["a"], alliance.federation
    await alliance.run_next_round()
    item, *_ = (await alliance.finish_queues())["a"]
    previous = append_classes(base, "crack")
    await correct_through_api(site, previous, item.assignment_id, "crack")
    alliance.federation = append_classes(base, "leak", "crack")
    task, log = await alliance.start_blocked_round(), site.participant.log
    assert alliance.driver.waiting_reasons["a"] == "unapproved_federation"
    await reorder_classes(site.store, log.state.public, previous, alliance.federation)
    assert (await task).model_version == 2
    accounts = log.state.ledger.labels
    assert accounts.labels[accounts.units == item.frame.unit].tolist() == [3]
    assert item.frame.unit in list_trained_units(
        await log.list_retained_records(0, log.record_count)
    )


async def test_restore_of_a_backup_from_before_a_reordering_keeps_the_class_of_its_labels():
    alliance = create_alliance()
    site, base = alliance.sites["a"], alliance.federation
    await alliance.run_next_round()
    item, *_ = (await alliance.finish_queues())["a"]
    previous, merged = append_classes(base, "crack"), append_classes(base, "leak", "crack")
    await correct_through_api(site, previous, item.assignment_id, "crack")
    backup, expected = await create_backup(site), await list_class_names(site.store, previous)
    await reorder_classes(site.store, site.participant.log.state.public, previous, merged)
    alliance.federation = merged
    await alliance.run_next_round()
    await restore_backup(site, backup)
    await alliance.driver.check_site("a")
    state = site.participant.log.state
    assert state.restore is None
    await reorder_classes(site.store, state.public, merged, merged)
    assert await list_class_names(site.store, merged) == expected
    accounts = state.ledger.labels
    assert accounts.labels[accounts.units == item.frame.unit].tolist() == [3]
    with pytest.raises(ConflictError, match="--reorder-classes"):
        await correct_through_api(site, previous, item.assignment_id, "crack")


async def test_restore_repeats_a_reordering_that_no_round_has_fixed():
    alliance = create_alliance()
    site, base = alliance.sites["a"], alliance.federation
    await alliance.run_next_round()
    item, other, *_ = (await alliance.finish_queues())["a"]
    previous, merged = append_classes(base, "crack"), append_classes(base, "leak", "crack")
    await correct_through_api(site, previous, item.assignment_id, "crack")
    backup = await create_backup(site)
    await reorder_classes(site.store, site.participant.log.state.public, previous, merged)
    alliance.federation = merged
    await correct_through_api(site, merged, other.assignment_id, "leak")
    expected, records = await list_class_names(site.store, merged), await copy_events(site)
    await restore_backup(site, backup, copied_records=records)
    assert await list_class_names(site.store, merged) == expected
    await correct_through_api(site, merged, other.assignment_id, "crack")
    assert (await run_round(alliance)).state == "committed"


UNNAMED_CLASSES_XFAIL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="WRONG-49: a backup of 0.3.0 names no pending class"
)


@pytest.mark.parametrize(
    "has_class_names", [True, pytest.param(False, marks=UNNAMED_CLASSES_XFAIL)]
)
async def test_second_restore_from_before_a_reordering_keeps_the_class_of_its_labels(
    has_class_names,
):
    alliance = create_alliance()
    site, base = alliance.sites["a"], alliance.federation
    await alliance.run_next_round()
    item, *_ = (await alliance.finish_queues())["a"]
    first_backup = await create_backup(site)
    previous, merged = append_classes(base, "crack"), append_classes(base, "leak", "crack")
    await correct_through_api(site, previous, item.assignment_id, "crack")
    backup, expected = await create_backup(site), await list_class_names(site.store, previous)
    backup = backup if has_class_names else await convert_to_old_records(backup)
    await reorder_classes(site.store, site.participant.log.state.public, previous, merged)
    alliance.federation = merged
    await alliance.run_next_round()
    await restore_backup(site, first_backup)
    await alliance.driver.check_site("a")
    await restore_backup(site, backup, is_store_lost=False)
    await alliance.driver.check_site("a")
    assert await list_class_names(site.store, merged) == expected
    await alliance.finish_queues()
    await alliance.run_next_round()
    accounts = site.participant.log.state.ledger.labels
    assert accounts.labels[accounts.units == item.frame.unit].tolist() == [3]


async def write_test_file(store, federation):
    labels = np.arange(len(federation.classes))
    features = np.full((len(labels), 4), 0.5, np.float32)
    await write_held_out(store, HeldOutSet(labels.astype(np.uint64) + 100, features, labels))


async def list_test_file_classes(store, federation):
    return tuple(federation.classes[label] for label in (await read_held_out(store)).labels)


async def test_restored_site_converts_its_test_file_when_it_rejoins():
    alliance = create_alliance()
    site, base = alliance.sites["a"], alliance.federation
    await alliance.run_next_round()
    await alliance.finish_queues()
    store, previous = MemoryStore(await create_backup(site)), append_classes(base, "crack")
    await register_class(store, previous, 2)
    await write_test_file(store, previous)
    alliance.federation = merged = append_classes(base, "leak", "crack")
    await alliance.run_next_round()
    await restore_backup(site, await create_backup(SimpleNamespace(store=store)))
    await alliance.driver.check_site("a")
    assert await list_test_file_classes(site.store, merged) == previous.classes


@pytest.mark.parametrize("is_backup_newer", [False, True])
async def test_interrupted_merge_of_two_class_orders_keeps_every_class(
    monkeypatch, is_backup_newer
):
    alliance = create_alliance()
    site, base = alliance.sites["a"], alliance.federation
    await alliance.run_next_round()
    await alliance.finish_queues()
    store, previous = MemoryStore(await create_backup(site)), append_classes(base, "crack", "leak")
    await import_pending_labels(store, previous)
    await write_test_file(store, previous)
    expected = await list_class_names(store, previous)
    alliance.federation = merged = append_classes(base, "leak", "crack")
    await alliance.run_next_round()
    copies = [await create_backup(SimpleNamespace(store=store)), await create_backup(site)]
    current, backup = copies if is_backup_newer else reversed(copies)
    monkeypatch.setattr(interface, "_MAX_PART_SIZE", 3)
    for write_count in itertools.count():
        store, is_complete = FailingStore(current), False
        store.write_count = write_count
        with contextlib.suppress(UnavailableError):
            await restore_store(store, backup, pool_sequence=1)
            is_complete = True
        store.write_count = FailingStore.write_count
        await restore_store(store, backup, pool_sequence=1)
        assert await list_class_names(store, merged) == expected
        assert await list_test_file_classes(store, merged) == previous.classes
        if is_complete:
            break
    assert write_count > 3


async def test_reordering_refuses_labels_whose_index_a_round_has_given_another_class():
    alliance, store = create_alliance(), MemoryStore()
    await import_pending_labels(store, append_classes(alliance.federation, "crack"))
    alliance.federation = merged = append_classes(alliance.federation, "leak", "crack")
    await alliance.run_next_round()
    with pytest.raises(ConflictError, match="cannot be converted"):
        await reorder_classes(store, alliance.driver.log.state, merged, merged)


def test_install_reorders_classes_only_on_request(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    invoke_command("coordinator init --directory alliance --host coordinator.example")
    for name in "abc":
        invoke_command(f"site init --directory {name} --name {name} --host a.example --experts 3")
    invoke_command(
        "federation create file.toml a/a.member.toml b/b.member.toml c/c.member.toml "
        "--coordinator alliance/coordinator.toml --classes normal,crack --feature-count 4"
    )
    install, organization = "federation install file.toml --directory a", Organization(Path("a"))
    invoke_command(install)
    organization.read_configs()[0].data_directory.mkdir(parents=True, exist_ok=True)
    previous, store = read_federation(Path("file.toml")), MemoryStore()
    monkeypatch.setattr(membership, "open_store", lambda _: contextlib.nullcontext(store))
    asyncio.run(import_pending_labels(store, previous))
    expected = asyncio.run(list_class_names(store, previous))
    for classes, options, message in [
        (("normal", "leak", "crack"), "", "--reorder-classes"),
        (("crack", "normal"), " --reorder-classes", "must keep their order"),
        (("normal", "leak"), " --reorder-classes", "'crack' is not one of"),
    ]:
        write_federation(Path("file.toml"), replace(previous, classes=classes))
        with pytest.raises(InvalidInputError, match=message):
            invoke_command(install + options)
    write_federation(Path("file.toml"), replace(previous, classes=("normal", "leak", "crack")))
    invoke_command(install + " --reorder-classes")
    installed = read_federation(organization.federation_file)
    assert installed.classes == ("normal", "leak", "crack")
    assert asyncio.run(list_class_names(store, installed)) == expected


async def test_listings_refuse_a_federation_file_with_swapped_classes():
    alliance = create_alliance()
    site, previous = alliance.sites["a"], append_classes(alliance.federation, "crack", "leak")
    await import_pending_labels(site.store, previous)
    services = SiteServices(
        **{field.name: mock.Mock() for field in dataclasses.fields(SiteServices)}
        | {"store": site.store, "participant": site.participant, "queue": LabelingQueue(site.store)}
    )
    for list_items in LabelApi(services).list_labels, CorrectionApi(services).list_labeled_frames:
        services.get_federation.return_value = previous
        assert (await list_items()).items[-1].label == "crack"
        services.get_federation.return_value = append_classes(alliance.federation, "leak", "crack")
        with pytest.raises(ConflictError, match="differ from those of its federation file"):
            await list_items()
        services.get_federation.return_value = alliance.federation
        with pytest.raises(ConflictError, match="federation file"):
            await list_items()
