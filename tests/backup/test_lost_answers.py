"""A restore or an eviction must not lose answers. The expected failures are open bugs."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedlabel.core.mechanisms.sums import LabelQuery
from fedlabel.services.site.corrections import Correction, correct_label
from tests.support.charges import RecordObserver, list_audit_violations, run_round
from tests.support.protocol import create_alliance, create_member, get_label_versions, has_query
from tests.support.restores import create_backup, list_trained_units, restore_backup, start_alliance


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


@pytest.mark.parametrize("has_lost_correction", [False, True])
async def test_review_stays_trainable_if_the_store_is_lost_during_a_label_step(has_lost_correction):
    alliance = create_alliance()
    observer, site = RecordObserver(alliance), alliance.sites["a"]
    await run_round(alliance)
    claim, handle_request = await site.queue.claim("expert"), alliance.intercept
    await site.queue.save_other_defect(claim.assignment_id, "expert", "crack")
    await alliance.finish_queues()
    backup, correction = await create_backup(site), Correction(claim.assignment_id, 1, "name", 0)
    if has_lost_correction:
        await correct_label(site.store, correction)

    async def restore_before_label_step(other, request):
        if other is site and has_query(request, LabelQuery):
            alliance.intercept = handle_request
            replica = observer.replicas["a"]
            if has_lost_correction:  # The reply has left the site, but no worker has its charges.
                await handle_request(other, request)
                assert claim.frame.unit in list_trained_units(observer.answers["a"])
            await restore_backup(site, backup, replica=replica)
        return await handle_request(other, request)

    alliance.intercept = restore_before_label_step
    await observer.run_rounds(2)
    await correct_label(site.store, correction)
    answer_count = len(observer.answers["a"])
    await observer.run_rounds(1)
    assert claim.frame.unit in list_trained_units(observer.answers["a"][answer_count:])
    await observer.check_spend(site)
    ledger, units = site.participant.log.state.ledger, np.array([claim.frame.unit], np.uint64)
    print(ledger.labels.get_values(ledger.labels.limits, units) / ledger.labels.limits.max())
    assert await list_audit_violations(site) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LOSS-17: only the store has labels")
async def test_label_saved_after_the_backup_survives_the_loss_of_the_store():
    alliance = create_alliance()
    observer, site = RecordObserver(alliance), alliance.sites["a"]
    await run_round(alliance)
    backup, claim = await create_backup(site), await site.queue.claim("expert")
    await site.queue.save_label(claim.assignment_id, "expert", 1)
    await restore_backup(site, backup, replica=observer.replicas["a"])
    await alliance.driver.check_site("a")
    assert (await site.queue.get_assignment(claim.assignment_id)).label == 1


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
