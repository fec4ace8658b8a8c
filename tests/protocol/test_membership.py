"""Sites that join, leave, are evicted, regress or are restored."""

import asyncio
import copy

import numpy as np
import pytest
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.mechanisms.reservation import ReservationQuery
from fedlabel.core.mechanisms.sums import HistogramQuery, LabelQuery
from fedlabel.core.messages import StepRequest
from fedlabel.learning.training import epoch
from fedlabel.services.site.restore import mark_restored
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.memory import MemoryStore
from fedlabel.tools.simulation.in_process import InProcessSite
from tests.support.protocol import (
    create_alliance,
    create_member,
    get_label_versions,
    has_query,
    label_queue,
    list_assignments,
    read_site_records,
    upload_frames,
)


def set_members(alliance, names, **settings):
    members = tuple(map(create_member, names))
    alliance.federation = replace(alliance.federation, members=members, **settings)


def roll_back_store(site, backup):
    vars(site.store).update(vars(backup))
    site.participant = site.create_participant()


async def test_joining_site_contributes_and_appears_in_the_lineage():
    alliance = create_alliance()
    await alliance.run_next_round()
    set_members(alliance, "abcd")
    site = alliance.sites["d"] = InProcessSite("d", alliance)
    upload_frames(site, 3000, seed=9)
    for _ in range(3):
        await alliance.run_next_round()
    assert (await site.models.get_lineage(2)).members == tuple("abcd")
    assert await label_queue(site)


async def test_leaving_site_is_trained_on_and_its_assignments_still_count():
    alliance = create_alliance(tuple(map(create_member, "abcd")), daily_label_budget=600)
    site = alliance.sites["d"]
    upload_frames(site, 20_000, seed=9)
    for _ in range(20):
        await alliance.run_round(is_scheduled=False)
    labeled = await label_queue(site)
    set_members(alliance, "abc")
    final_version = (await alliance.run_round(is_scheduled=False)).model_version
    assert await get_label_versions(site, labeled) == {final_version}
    assert site.participant.log.state.labels.ages.min() > epoch.STEP_COUNT

    alliance.cut_off("d")
    for _ in range(60):
        summary = await alliance.run_round(is_scheduled=False)
    lineage = await alliance.sites["a"].models.get_lineage(summary.model_version)
    assert (lineage.members, lineage.sites) == (tuple("abc"), tuple("abcd"))
    assert 300 < len(await list_assignments(alliance)) <= 600


async def test_evicting_a_dead_site_unblocks_its_round():
    alliance = create_alliance(tuple(map(create_member, "abcd")))
    await alliance.run_next_round()
    alliance.cut_off("d", LabelQuery)
    blocked_round = await alliance.start_blocked_round()
    set_members(alliance, "abc", evicted_sites=("d",))
    assert (await blocked_round).state == "aborted"
    assert (await alliance.run_next_round()).model_version == 2


@pytest.mark.parametrize("is_empty", [False, True])
async def test_site_with_a_regressed_store_refuses_before_drawing_noise(is_empty):
    alliance = create_alliance()
    site = alliance.sites["a"]
    await alliance.run_next_round()
    backup = MemoryStore() if is_empty else copy.deepcopy(site.store)
    await alliance.run_next_round()
    roll_back_store(site, backup)
    record_count = len(await read_site_records(site))
    (await alliance.start_blocked_round()).cancel()
    assert (await alliance.driver.get_status()).waiting_reasons == {"a": "diverged_log"}
    assert len(await read_site_records(site)) == record_count


async def test_sites_refuse_a_regressed_coordinator():
    alliance = create_alliance()
    await alliance.run_next_round()
    backup = copy.deepcopy(alliance.store)
    await alliance.run_next_round()
    vars(alliance.store).update(vars(backup))
    alliance.driver = alliance.create_driver()
    (await alliance.start_blocked_round()).cancel()
    reasons = (await alliance.driver.get_status()).waiting_reasons
    assert reasons == dict.fromkeys("abc", "diverged_log")


async def test_restored_site_never_reuses_a_unit_or_a_label():
    alliance = create_alliance()
    site = alliance.sites["a"]
    await alliance.run_next_round()
    labeled = await label_queue(site)
    backup = copy.deepcopy(site.store)
    await alliance.run_next_round()
    roll_back_store(site, backup)
    await mark_restored(site.store, await site.pool.get_sequence(), alliance.time)
    record_count = len(await read_site_records(site))

    upload_frames(site, 3000, seed=9)
    alliance.time += 86_400
    assert (await alliance.run_next_round()).state == "committed"
    assert await get_label_versions(site, labeled) == {2}
    records = (await read_site_records(site))[record_count + 1 :]
    assert sum(item.contribution.label_charges.sum() for item in records if item.contribution) == 0
    assert {item.frame.frame_id.partition("-")[0] for item in await label_queue(site)} == {"9"}


async def test_restore_of_a_complete_backup_keeps_the_pool_and_cancels_open_assignments():
    alliance = create_alliance()
    site = alliance.sites["a"]
    await alliance.run_next_round()
    await mark_restored(site.store, await site.pool.get_sequence(), alliance.time)
    assert await site.queue.claim("expert") is None
    await alliance.run_next_round()
    assert {item.round_index for item in await label_queue(site)} == {1}


async def back_up_during_round(alliance, site, query_type, before_backup=None):
    """Run a round, and return the site's store as it was after its first step of `query_type`."""
    backups = []

    async def intercept(target, request):
        reply = await target.participant.handle(request)
        if target is site and has_query(request, query_type) and not backups:
            if before_backup:
                await before_backup()
            backups.append(copy.deepcopy(site.store))
        return reply

    alliance.intercept = intercept
    await alliance.run_next_round()
    return backups[0]


async def restore_store(alliance, site, backup):
    roll_back_store(site, backup)
    await mark_restored(site.store, await site.pool.get_sequence(), alliance.time)


async def restore_during_round(alliance, site, query_type):
    """Restore the site while a round waits for its step of `query_type`. The round must abort."""
    backup = copy.deepcopy(site.store)
    alliance.cut_off(site.name, query_type)
    blocked_round = await alliance.start_blocked_round()
    await restore_store(alliance, site, backup)
    alliance.intercept = None
    assert (await blocked_round).state == "aborted"


async def import_label(alliance, site):
    frame = Frame(1, "imported", np.ones(4, np.float32), captured_at=alliance.time + 1)
    assert await site.queue.import_labels([(frame, 1)]) == 1


async def test_picks_that_were_released_after_the_backup_are_not_queued_again():
    alliance = create_alliance()
    site = alliance.sites["a"]
    backup = await back_up_during_round(alliance, site, ReservationQuery)
    labeled = {item.assignment_id for item in await label_queue(site)}
    await restore_store(alliance, site, backup)
    await alliance.run_next_round()
    assert labeled and labeled.isdisjoint(item.assignment_id for item in await label_queue(site))


async def test_label_imported_after_a_restore_is_trained_on():
    alliance = create_alliance()
    site = alliance.sites["a"]
    backup = copy.deepcopy(site.store)
    await alliance.run_next_round()
    await restore_store(alliance, site, backup)
    await import_label(alliance, site)
    await alliance.run_next_round()
    assert [item.first_model_version for item in (await site.queue.list_labels())[0]] == [2]


async def test_restored_label_does_not_report_a_version_that_preceded_its_use():
    alliance = create_alliance()
    site = alliance.sites["a"]
    backup = await back_up_during_round(
        alliance, site, ReservationQuery, lambda: import_label(alliance, site)
    )
    await alliance.run_next_round()
    await restore_store(alliance, site, backup)
    await alliance.run_next_round()
    assert [item.first_model_version for item in (await site.queue.list_labels())[0]] == [2]


async def test_federation_file_may_change_between_the_roll_call_and_the_first_step():
    alliance = create_alliance()

    async def intercept(site, request):
        if isinstance(request, StepRequest):
            alliance.federation = replace(alliance.federation, daily_label_budget=3000)
        return await site.create_participant().handle(request)

    alliance.intercept = intercept
    async with asyncio.timeout(30):
        assert (await alliance.run_next_round()).state == "committed"


async def test_labels_of_an_abandoned_sum_enter_the_next_version():
    alliance = create_alliance(tuple(map(create_member, "abcd")))
    site = alliance.sites["a"]
    await alliance.run_next_round()
    labeled = await label_queue(site)
    alliance.cut_off("d", LabelQuery)
    blocked_round = await alliance.start_blocked_round()
    set_members(alliance, "abc", evicted_sites=("d",))
    await blocked_round
    record_count = len(await read_site_records(site))
    await alliance.run_next_round()
    steps = [item.contribution for item in (await read_site_records(site))[record_count:]]
    assert max(np.count_nonzero(step.label_charges) for step in steps if step) == len(labeled) > 0


async def test_restore_that_skips_a_commit_reports_its_version():
    alliance = create_alliance()
    site = alliance.sites["a"]
    await import_label(alliance, site)
    await restore_store(alliance, site, await back_up_during_round(alliance, site, HistogramQuery))
    await alliance.run_next_round()
    assert [item.first_model_version for item in (await site.queue.list_labels())[0]] == [1]


async def test_restored_label_reports_no_version_before_it_is_published():
    alliance = create_alliance()
    site = alliance.sites["a"]
    await import_label(alliance, site)
    await restore_during_round(alliance, site, HistogramQuery)
    labels, _ = await site.queue.list_labels()
    assert await get_label_versions(site, labels) == {None}
    await alliance.run_next_round()
    assert await get_label_versions(site, labels) == {1}
    assert len(site.participant.log.state.labels.units) == 0


async def test_restored_label_of_an_abandoned_sum_reports_no_version():
    alliance = create_alliance()
    site = alliance.sites["a"]
    await import_label(alliance, site)
    await restore_during_round(alliance, site, LabelQuery)
    assert (await alliance.run_next_round()).model_version == 1
    (label,), _ = await site.queue.list_labels()
    assert (label.first_model_version, label.is_retired) == (None, True)
    assert len(site.participant.log.state.labels.units) == 0


@pytest.mark.parametrize("site_name", ["a", "d"], ids=["restored", "joining"])
async def test_adopting_site_stores_the_published_model_and_not_an_aborted_one(site_name):
    alliance = create_alliance()
    backup = copy.deepcopy(alliance.sites["a"].store)
    await alliance.run_next_round()
    await label_queue(alliance.sites["b"])
    alliance.cut_off("b", HistogramQuery)
    blocked_round = await alliance.start_blocked_round()
    await alliance.rounds.request_abort(1)
    assert (await alliance.driver.get_round(1, wait_seconds=60)).state == "aborted"
    alliance.intercept = None
    await blocked_round
    if site_name == "a":
        await restore_store(alliance, alliance.sites["a"], backup)
    else:
        set_members(alliance, "abcd")
        alliance.sites["d"] = InProcessSite("d", alliance)
    await alliance.run_next_round()
    models, expected = alliance.sites[site_name].models, alliance.sites["b"].models
    assert await models.get_lineage(1) == await expected.get_lineage(1)
    classifiers = await models.get_classifier(1), await expected.get_classifier(1)
    assert len(set(map(codec.compute_digest, classifiers))) == 1
