"""A restore or an eviction must not lose answers. The expected failures are open bugs."""

import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from fedlabel.core.mechanisms.sums import LabelQuery
from fedlabel.learning.training import optimizer
from fedlabel.services.site.labels.corrections import Correction, correct_label
from fedlabel.storage.pool.interface import Frame
from tests.support.charges import RecordObserver, run_round
from tests.support.protocol import create_alliance, create_member, get_label_versions, has_query
from tests.support.restores import (
    copy_events,
    create_backup,
    list_trained_units,
    restore_backup,
    start_alliance,
)


async def test_restore_of_a_newer_answer_without_a_class_ends_training_on_the_old_class():
    _, observer, site, (label, *_) = await start_alliance()
    old_backup = await create_backup(site)
    await site.queue.save_label(label.assignment_id, "expert", None, replace=True)
    await observer.run_rounds(1)
    for backup, is_store_lost in (old_backup, True), (await create_backup(site), False):
        await restore_backup(site, backup, is_store_lost, observer.replicas["a"])
        observer.answers.clear()
        await observer.run_rounds(2)
    assert label.frame.unit not in list_trained_units(observer.answers["a"])
    await correct_label(site.store, Correction(label.assignment_id, 1 - label.label, "name", 0))
    await observer.run_rounds(1)
    assert label.frame.unit in list_trained_units(observer.answers["a"])


FIRST_STEP_XFAIL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="LOSS-12: the review is retired"
)


@pytest.mark.parametrize("step_index", [pytest.param(0, marks=FIRST_STEP_XFAIL), 1])
async def test_review_stays_trainable_if_the_store_is_lost_during_a_label_step(step_index):
    alliance = create_alliance()
    observer, site, reviews = RecordObserver(alliance), alliance.sites["a"], []
    await run_round(alliance)
    for _ in range(2):
        claim = await site.queue.claim("expert")
        reviews.append(await site.queue.save_other_defect(claim.assignment_id, "expert", "crack"))
    await alliance.finish_queues()
    features = np.random.default_rng(0).normal(-4, 0.5, (200, 4)).astype(np.float32)
    defects = [(Frame(unit, str(unit), row), 1) for unit, row in enumerate(features)]
    await alliance.sites["b"].queue.import_labels(defects)  # They need several label steps.
    backup, handle_request = await create_backup(site), alliance.intercept
    step_indexes = itertools.count()
    corrections = [Correction(item.assignment_id, 1, "operator", 0) for item in reviews]
    await correct_label(site.store, corrections[0])  # The restore loses it, but not its charges.

    async def restore_before_label_step(other, request):
        if other is site and has_query(request, LabelQuery) and next(step_indexes) == step_index:
            alliance.intercept = handle_request
            await restore_backup(site, backup, replica=observer.replicas["a"])
        return await handle_request(other, request)

    alliance.intercept = restore_before_label_step
    assert (await run_round(alliance)).state == "aborted"
    await observer.run_rounds(1)
    for correction in corrections:
        await correct_label(site.store, correction)
    await observer.run_rounds(1)
    await observer.check_spend(site)
    assert reviews[1].frame.unit in list_trained_units(observer.answers["a"])


async def test_label_saved_after_the_backup_survives_the_loss_of_the_store():
    alliance = create_alliance()
    observer, site = RecordObserver(alliance), alliance.sites["a"]
    await run_round(alliance)
    backup, claim = await create_backup(site), await site.queue.claim("expert")
    await site.queue.save_label(claim.assignment_id, "expert", 1)
    records = await copy_events(site)
    await restore_backup(site, backup, replica=observer.replicas["a"], copied_records=records)
    await alliance.driver.check_site("a")
    assert (await site.queue.get_assignment(claim.assignment_id)).label == 1
    await observer.run_rounds(1)
    assert claim.frame.unit in list_trained_units(observer.answers["a"])


@pytest.mark.parametrize("has_replica", [True, False])
@pytest.mark.parametrize("is_copy_behind", [True, False])
async def test_copied_labels_get_no_second_budget(has_replica, is_copy_behind):
    """A copy that is behind has labels without the publications of the lost rounds."""
    alliance, observer, site, _ = await start_alliance()
    backup = await create_backup(site)
    await observer.run_rounds(3)
    await alliance.finish_queues()
    records, (expected, _) = await copy_events(site), await site.queue.list_labels()
    await observer.run_rounds(3)
    if not is_copy_behind:
        records, (expected, _) = await copy_events(site), await site.queue.list_labels()
    replica = observer.replicas["a"] if has_replica else None
    await restore_backup(site, backup, replica=replica, copied_records=records)
    await observer.run_rounds(3)
    for item in expected:
        saved = await site.queue.get_assignment(item.assignment_id)
        assert (saved.label, saved.history) == (item.label, ())
        assert item.first_model_version in (None, saved.first_model_version)
        assert saved.first_model_version or not has_replica
        await correct_label(site.store, Correction(item.assignment_id, 1 - item.label, "name", 0))
    await observer.run_rounds(3)
    await observer.check_spend(site)


@pytest.mark.parametrize("is_copy_behind", [True, False])
async def test_copy_keeps_new_labels_trainable_after_older_accounts_have_expired(
    is_copy_behind, monkeypatch
):
    monkeypatch.setattr(optimizer, "MAX_RETAINED_VERSIONS", 2)
    alliance, observer, site, _ = await start_alliance()
    backup = await create_backup(site)
    await observer.run_rounds(1)
    old_labels, records = (await alliance.finish_queues())["a"], await copy_events(site)
    version = site.participant.log.state.public.lineage.version
    while site.participant.log.state.ledger.first_retained_version <= version + 1:
        await observer.run_rounds(1)
    new_labels = (await alliance.finish_queues())["a"]
    records = records if is_copy_behind else await copy_events(site)
    await restore_backup(site, backup, replica=observer.replicas["a"], copied_records=records)
    await observer.run_rounds(3)
    assert old_labels and new_labels
    assert is_copy_behind or None not in await get_label_versions(site, new_labels)
    await observer.check_spend(site)


async def test_labels_that_an_earlier_restore_missed_get_no_second_budget():
    alliance, observer, site, _ = await start_alliance()
    backup = await create_backup(site)
    await observer.run_rounds(1)
    labels, records = (await alliance.finish_queues())["a"], await copy_events(site)
    await observer.run_rounds(3)
    await restore_backup(site, backup)
    await observer.run_rounds(1)
    replica, backup = observer.replicas["a"], await create_backup(site)
    await restore_backup(site, backup, replica=replica, copied_records=records)
    await observer.run_rounds(3)
    assert (await site.queue.get_assignment(labels[0].assignment_id)).label == labels[0].label
    await observer.check_spend(site)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LOSS-17: it is in no later sum")
async def test_labels_of_an_evicted_site_enter_a_version():
    members = tuple(map(create_member, "abcd"))
    alliance = create_alliance(members)
    await run_round(alliance)
    labels = (await alliance.finish_queues())["d"]
    alliance.federation = replace(alliance.federation, members=members[:3], evicted_sites=("d",))
    await run_round(alliance)
    assert await get_label_versions(alliance.sites["d"], labels) == {2}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LOSS-15: the spend has no bound")
async def test_labels_keep_a_budget_if_all_sites_are_restored_without_ledger_replicas():
    alliance, _, site, _ = await start_alliance()
    for other in alliance.sites.values():
        await restore_backup(other, await create_backup(other))
    await alliance.driver.check_site("a")
    accounts = site.participant.log.state.ledger.labels
    assert (accounts.charges < accounts.limits).any()
