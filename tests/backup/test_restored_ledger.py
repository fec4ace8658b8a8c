"""What a restored site reports, trains on and accepts from the coordinator."""

import asyncio
import contextlib
import itertools
import math

import numpy as np
import pytest
from hypothesis import given, settings, strategies
from msgspec.structs import replace

from fedlabel.core.contribution import OuterProduct
from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.core.mechanisms.draw import FinalQuery
from fedlabel.core.mechanisms.sums import BOUND_SCALE, LabelQuery
from fedlabel.core.messages import Snapshot, StepRequest, SyncRequest
from fedlabel.errors import UnavailableError
from fedlabel.learning.settings import get_versions
from fedlabel.operations.backup.store import restore_store
from fedlabel.services.site.labels.assignments import iterate_assignments
from fedlabel.services.site.labels.corrections import Correction, correct_label
from fedlabel.services.site.labels.guards import REGRESSION_KEY
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.interface import iterate_items
from tests.support.charges import RecordObserver, list_audit_violations, run_round
from tests.support.protocol import (
    create_alliance,
    get_label_versions,
    label_queue,
    list_assignments,
    upload_frames,
)
from tests.support.restores import (
    create_backup,
    list_contributions,
    list_trained_units,
    restore_backup,
    start_alliance,
)
from tests.support.store import FailingStore


async def test_labels_of_lost_rounds_get_no_second_budget():
    _, observer, site, labels = await start_alliance()
    backup = await create_backup(site)
    await observer.run_rounds(3)
    await restore_backup(site, backup)
    await observer.check_spend(site)
    upload_frames(site, 1500, seed=10)
    await observer.run_rounds(3)
    await observer.check_spend(site)
    assert await get_label_versions(site, labels) == {2}
    assignments, _ = await site.queue.list_assignments()
    assert {item.frame.frame_id[:3] for item in assignments if item.round_index} == {"10-"}
    assert await list_audit_violations(site) == []


@pytest.mark.parametrize(
    ("backup_type", "label_step_count"), [(None, 1), (None, 4), (BarrierQuery, 2), (LabelQuery, 3)]
)
async def test_restore_in_a_training_round_leaves_no_label_out(backup_type, label_step_count):
    alliance, observer, site, labels = await start_alliance(learner_options={"step_label_count": 1})
    backups, label_steps = [await create_backup(site)], []

    async def act_on_record(other, record):
        if other is site and backup_type and list_contributions(record, backup_type):
            backups.append(await create_backup(site))
        if other is site and list_contributions(record, LabelQuery):
            label_steps.append(record)
            if len(label_steps) == label_step_count:
                observer.on_record = None
                await restore_backup(site, backups[:2][-1])

    observer.on_record = act_on_record
    assert (await run_round(alliance)).state == "aborted"
    assert await get_label_versions(site, labels) == {None}
    answer_count = len(observer.answers["a"])
    assert (await run_round(alliance)).model_version == 2
    assert await get_label_versions(site, labels) == {2}
    assert list_trained_units(observer.answers["a"][answer_count:]) == {
        item.frame.unit for item in labels
    }
    await observer.run_rounds(2)
    await observer.check_spend(site)
    assert await list_audit_violations(site) == []


async def test_label_after_the_cutoff_of_a_lost_commit_enters_the_next_version():
    alliance = create_alliance()
    observer, site, saved = RecordObserver(alliance), alliance.sites["a"], []
    await run_round(alliance)
    late = await site.queue.claim("late")
    await site.queue.save_label(late.assignment_id, "late", None)

    async def save_late_label(other, record):
        if other is site and list_contributions(record, LabelQuery) and not saved:
            await site.queue.save_label(late.assignment_id, "late", 1, replace=True)
            saved.append(await create_backup(site))

    observer.on_record = save_late_label
    await observer.run_rounds(1)
    await restore_backup(site, saved[0])
    await observer.run_rounds(1)
    assert await get_label_versions(site, [late]) == {3}
    assert late.frame.unit in list_trained_units(observer.answers["a"])


async def test_lost_commit_keeps_the_pool_and_cancels_its_picks():
    alliance, observer, site, labels = await start_alliance()
    backups = []

    async def back_up_final_step(other, record):
        if other is site and list_contributions(record, FinalQuery):
            backups.append(await create_backup(site))

    observer.on_record = back_up_final_step
    await run_round(alliance)
    delivered = await label_queue(site)
    await restore_backup(site, backups[0])
    await observer.run_rounds(1)
    assert await get_label_versions(site, labels) == {2}
    queued_ids = {item.assignment_id for item in await label_queue(site)}
    assert delivered and queued_ids
    assert queued_ids.isdisjoint(item.assignment_id for item in delivered)


async def test_two_restored_sites_rejoin_and_pick_within_the_daily_budget():
    alliance, observer, _, _ = await start_alliance(daily_label_budget=1000)
    sites = [alliance.sites[name] for name in "ab"]
    backups = [await create_backup(site) for site in sites]
    while alliance.driver.log.state.budget.drawn.count < 600:
        await observer.run_rounds(1)
    earlier_ids = {item.assignment_id for item in await list_assignments(alliance)}
    for site, backup in zip(sites, backups, strict=True):
        await restore_backup(site, backup)
    await observer.run_rounds(3)
    later_ids = {item.assignment_id for item in await list_assignments(alliance)}
    assert len(earlier_ids) < len(earlier_ids | later_ids) <= 1000
    for site in sites:
        await observer.check_spend(site)


async def test_sites_that_were_all_restored_assume_that_every_budget_is_spent():
    alliance, observer, site, labels = await start_alliance()
    for other in alliance.sites.values():
        await restore_backup(other, await create_backup(other))
        upload_frames(other, 1500, seed=ord(other.name))
    await observer.run_rounds(2)
    assert alliance.driver.log.state.lineage.version == 3
    assert await get_label_versions(site, labels) == {None}
    assert {
        item.participant.log.state.ledger.retired_sequence for item in alliance.sites.values()
    } == {1}


async def test_answer_that_a_lost_correction_may_have_spent_is_not_trained_on():
    alliance = create_alliance()
    observer, site = RecordObserver(alliance), alliance.sites["a"]
    await run_round(alliance)
    claim = await site.queue.claim("expert")
    await site.queue.save_label(claim.assignment_id, "expert", None)
    backup = await create_backup(site)
    for _ in range(2):
        await correct_label(site.store, Correction(claim.assignment_id, 1, "operator", 0))
        answer_count = len(observer.answers["a"])
        await observer.run_rounds(2)
        await restore_backup(site, backup)
    assert claim.frame.unit in list_trained_units(observer.answers["a"][:answer_count])
    assert claim.frame.unit not in list_trained_units(observer.answers["a"][answer_count:])


async def test_restore_keeps_the_labels_that_the_store_still_holds():
    alliance, observer, site, _ = await start_alliance()
    backup = await create_backup(site)
    await run_round(alliance)
    later_labels = await label_queue(site)
    await restore_backup(site, backup, is_store_lost=False)
    await observer.run_rounds(1)
    assert await get_label_versions(site, later_labels) == {3}


async def test_killed_restore_blocks_the_site_and_can_be_repeated():
    alliance, observer, site, _ = await start_alliance()
    backup = await create_backup(site)
    await run_round(alliance)
    later_labels = await label_queue(site)
    store = FailingStore(await create_backup(site))
    for write_count in itertools.count(1):
        store.write_count = write_count
        with contextlib.suppress(UnavailableError):
            await restore_store(store, backup, pool_sequence=1)
            break
        assert await store.get(REGRESSION_KEY)
    assert write_count > 2
    await restore_backup(site, [item async for item in iterate_items(store, "")])
    await observer.run_rounds(1)
    assert await get_label_versions(site, later_labels) == {3}
    await observer.check_spend(site)


@settings(derandomize=True, deadline=None)
@given(
    rho=strategies.floats(1e-6, 1),
    max_share=strategies.floats(1e-3, 0.99) | strategies.just(1.0),
    remaining_charge=strategies.integers(0, 2**50),
)
def test_public_bound_covers_any_label_charge(rho, max_share, remaining_charge):
    query = LabelQuery("test", rho, length=1, max_share=max_share)
    blocks = [OuterProduct(np.full((1, 1), 100.0), np.ones((1, 1)))]
    _, (charge,) = query.compute_vector(blocks, np.array([remaining_charge]))
    charge_bound, decay_bound = query.compute_bounds()
    min_remaining = remaining_charge * math.exp(-decay_bound / BOUND_SCALE)
    assert remaining_charge - charge >= min_remaining - charge_bound * BOUND_SCALE


async def test_replayed_attestation_and_replayed_opening_are_refused():
    alliance, observer, site, _ = await start_alliance()
    state, versions = alliance.driver.log.state, get_versions(alliance.federation)
    request, backup = SyncRequest(versions, state.head_digest), await create_backup(site)
    await restore_backup(site, backup)
    restore_id = (await site.participant.handle(request)).restore_id
    attestation = await alliance.call("b", replace(request, restore_id=restore_id))
    request = replace(request, snapshot=Snapshot(state, {"b": attestation}))
    assert (await site.participant.handle(request)).status == "ok"

    async def stop_round(*_):
        task.cancel()
        alliance.cut_off("b")
        await asyncio.Future()

    observer.on_record, task = stop_round, asyncio.create_task(alliance.run_next_round())
    with contextlib.suppress(asyncio.CancelledError):
        await task
    alliance.intercept = None
    await restore_backup(site, backup)
    reply = await site.participant.handle(request)
    assert reply.status == "restored"

    # Site b has not seen the opening that site a answered, and so attests the state before it.
    attestation = await alliance.call("b", replace(request, restore_id=reply.restore_id))
    request = replace(request, snapshot=Snapshot(state, {"b": attestation}))
    assert (await site.participant.handle(request)).status == "ok"
    opening = await alliance.driver.log.read_record(state.next_index)
    assert (await site.participant.handle(StepRequest(versions, opening))).status == "restored"


@pytest.mark.parametrize("is_store_lost", [False, True])
async def test_restored_label_is_in_no_version_that_was_trained_without_it(is_store_lost):
    _, observer, site, labels = await start_alliance()
    old_backup = await create_backup(site)
    unit = 7
    features = np.ones_like(labels[0].frame.features)
    await site.queue.import_labels([(Frame(unit, "imported", features), 1)])
    new_backup = await create_backup(site)
    await restore_backup(site, old_backup, True, observer.replicas["a"], accepts_uploads=True)
    await observer.run_rounds(1)
    assert unit not in list_trained_units(observer.answers["a"])
    await restore_backup(
        site, new_backup, is_store_lost, observer.replicas["a"], accepts_uploads=True
    )
    await observer.run_rounds(1)
    records = [item async for item in iterate_assignments(site.store, "")]
    assert [item.first_model_version for item in records if item.frame.unit == unit] == [3]


async def test_restored_correction_is_trained_on_if_the_ledger_has_its_former_label():
    _, observer, site, (label, *_) = await start_alliance()
    await observer.run_rounds(1)
    old_backup, new_class = await create_backup(site), 1 - label.label
    await correct_label(site.store, Correction(label.assignment_id, new_class, "operator", 0))
    for backup in old_backup, await create_backup(site):
        await restore_backup(site, backup, True, observer.replicas["a"], accepts_uploads=True)
        await observer.run_rounds(1)
    accounts = site.participant.log.state.ledger.labels
    assert accounts.labels[accounts.units == label.frame.unit].tolist() == [new_class]
    assert await get_label_versions(site, [label]) == {4}
    await observer.check_spend(site)
