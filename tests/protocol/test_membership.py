"""Sites that join, leave, are evicted, regress or are restored."""

import copy

import pytest
from msgspec.structs import replace

from fedlabel.simulation.in_process import InProcessSite
from fedlabel.site.restore import mark_restored
from fedlabel.store.memory import MemoryStore
from fedlabel.training import epoch
from fedlabel.training.interface import LabelQuery
from tests.support.protocol import (
    create_alliance,
    create_member,
    get_label_versions,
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
