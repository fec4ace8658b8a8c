"""Sites that join, leave, are suspended or are evicted, and other changes of the federation."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from fedlabel.core.mechanisms.sums import LabelQuery
from fedlabel.core.messages import StepRequest
from fedlabel.errors import ConflictError
from fedlabel.services.site.slot_queue import cancel_batch
from fedlabel.storage.pool.interface import Frame
from fedlabel.tools.simulation.in_process import InProcessSite
from tests.support.protocol import (
    create_alliance,
    create_member,
    get_label_versions,
    has_query,
    label_queue,
    list_assignments,
    list_contributions,
    read_site_records,
    upload_frames,
)

IMPORT = [(Frame(1, "imported", np.ones(4, np.float32)), 1)]


def create_sites(names, **settings):
    return create_alliance(tuple(map(create_member, names)), **settings)


def set_members(alliance, names, **settings):
    members = tuple(map(create_member, names))
    alliance.federation = replace(alliance.federation, members=members, **settings)


async def test_joining_site_contributes_and_appears_in_the_lineage():
    alliance = create_alliance()
    await alliance.run_next_round()
    await alliance.finish_queues()
    set_members(alliance, "abcd")
    site = alliance.sites["d"] = InProcessSite("d", alliance)
    upload_frames(site, 3000, seed=9)
    await alliance.run_next_round()
    assert (await site.models.get_lineage(1)).members == tuple("abc")
    assert (await site.models.get_lineage(2)).members == tuple("abcd")
    assert await label_queue(site)


async def test_leaving_site_is_trained_on_and_its_assignments_still_count():
    alliance = create_sites("abcd", daily_label_budget=600)
    site = alliance.sites["d"]
    upload_frames(site, 10_000, seed=9)
    for _ in range(8):
        await alliance.run_round(is_scheduled=False)
    set_members(alliance, "abc")
    assert not (await alliance.run_round(is_scheduled=False)).releases_picks
    labeled = (await alliance.finish_queues())["d"]
    final_version = (await alliance.run_round(is_scheduled=False)).model_version
    assert await get_label_versions(site, labeled) == {final_version}

    alliance.cut_off("d")
    version = (await alliance.run_round(is_scheduled=False)).model_version
    for _ in range(20):
        await alliance.run_round(is_scheduled=False)
    lineage = await alliance.sites["a"].models.get_lineage(version)
    assert (lineage.members, lineage.sites) == (tuple("abc"), tuple("abcd"))
    assert 200 < len(await list_assignments(alliance)) <= 600


async def test_leaving_site_acknowledges_nothing_after_its_last_cutoff():
    alliance = create_sites("abcd")
    queue = alliance.sites["d"].queue
    await alliance.run_next_round()
    claim = await queue.claim("absent")
    await queue.save_label(claim.assignment_id, "absent", None)
    await alliance.finish_queues()
    set_members(alliance, "abc")
    assert (await alliance.run_next_round()).model_version == 2
    with pytest.raises(ConflictError, match="has left"):
        await queue.save_label(claim.assignment_id, "absent", 1, replace=True)
    with pytest.raises(ConflictError, match="has left"):
        await queue.import_labels(IMPORT)

    set_members(alliance, "abcd")
    await alliance.run_next_round()
    assert (await queue.save_label(claim.assignment_id, "absent", 1, replace=True)).label == 1


@pytest.mark.parametrize("is_refreshed", [False, True])
async def test_paused_replica_does_not_stop_labeling_at_a_resumed_site(is_refreshed):
    alliance = create_sites("abcd")
    site, is_paused, is_resumed, tasks = alliance.sites["d"], asyncio.Event(), asyncio.Event(), []
    replica = site.create_participant()
    compute_sum = replica.builder.label_reader.compute_sum

    async def pause_sum(state, query):
        is_paused.set()
        await is_resumed.wait()
        return await compute_sum(state, query)

    async def intercept(target, request):
        if target is site and has_query(request, LabelQuery) and not tasks:
            tasks.append(asyncio.create_task(replica.handle(request)))
            await is_paused.wait()
        return await target.participant.handle(request)

    await alliance.run_next_round()
    await alliance.finish_queues()
    replica.builder.label_reader.compute_sum, alliance.intercept = pause_sum, intercept
    for names in "abc", "abcd":
        set_members(alliance, names)
        await alliance.run_next_round()
    if is_refreshed:
        await replica.log.refresh()
    is_resumed.set()
    await tasks[0]
    assert await site.queue.import_labels(IMPORT) == 1


async def test_removed_site_gets_its_last_round_when_another_is_evicted():
    alliance = create_sites("abcde")
    await alliance.run_next_round()
    labeled = (await alliance.finish_queues("abcd"))["d"]
    alliance.cut_off("e")
    set_members(alliance, "abc", evicted_sites=("e",))
    for _ in range(2):
        await alliance.run_next_round()
    assert await get_label_versions(alliance.sites["d"], labeled) == {2}
    assert alliance.driver.log.state.federation.site_names == tuple("abc")


async def test_suspended_site_resumes_with_its_pool_and_its_ledger():
    alliance = create_sites("abcd")
    site = alliance.sites["d"]
    await alliance.run_next_round()
    labeled = (await alliance.finish_queues())["d"]
    set_members(alliance, "abcd", suspended_sites=("d",))
    await alliance.run_next_round()
    assert await get_label_versions(site, labeled) == {2}
    before = site.participant.log.state.ledger.units
    alliance.cut_off("d")
    for _ in range(2):
        await alliance.run_next_round()
        await alliance.finish_queues()

    alliance.intercept = None
    set_members(alliance, "abcd", suspended_sites=())
    await alliance.run_next_round()
    after = site.participant.log.state.ledger.units
    assert np.all(after.get_values(after.charges, before.units) >= before.charges)
    assert after.is_assigned.sum() == len(labeled) + len(await label_queue(site)) > len(labeled)


async def test_evicting_a_dead_site_unblocks_training_and_loses_no_other_label():
    alliance = create_sites("abcd")
    site = alliance.sites["a"]
    await alliance.run_next_round()
    labeled = (await alliance.finish_queues())["a"]
    alliance.cut_off("d", LabelQuery)
    blocked_round = await alliance.start_blocked_round()
    set_members(alliance, "abc", evicted_sites=("d",))
    assert (await blocked_round).state == "aborted"
    record_count = len(await read_site_records(site))
    assert (await alliance.run_next_round()).model_version == 2
    records = (await read_site_records(site))[record_count:]
    charged_counts = [len(paid.units) for paid in list_contributions(records, LabelQuery)]
    assert max(charged_counts) == len(labeled) > 0


async def test_federation_file_may_change_between_the_prepare_phase_and_the_first_step():
    alliance = create_alliance()

    async def intercept(site, request):
        if isinstance(request, StepRequest):
            alliance.federation = replace(alliance.federation, daily_label_budget=3000)
        return await site.create_participant().handle(request)

    alliance.intercept = intercept
    async with asyncio.timeout(60):
        assert (await alliance.run_next_round()).state == "committed"


async def test_added_and_renamed_classes_keep_the_ledger():
    alliance = create_alliance()
    site = alliance.sites["a"]
    await alliance.run_next_round()
    spent = (await site.participant.get_privacy_report()).epsilon_spent
    await alliance.finish_queues()
    changes = {"classes": ("normal", "crack", "leak"), "former_class_names": {"defect": "crack"}}
    alliance.federation = replace(alliance.federation, **changes)
    version = (await alliance.run_next_round()).model_version
    assert (await site.models.get_classifier(version)).class_count == 3
    assert (await site.participant.get_privacy_report()).epsilon_spent > spent
    swapped = replace(alliance.federation, classes=("normal", "leak", "crack"))
    assert not swapped.can_replace(alliance.federation)


async def test_round_waits_for_a_site_with_other_versions_while_labeling_continues():
    alliance = create_alliance()
    await alliance.run_next_round()

    async def intercept(site, request):
        if site.name == "b":
            request = replace(request, versions=replace(request.versions, learner=-1))
        return await site.participant.handle(request)

    alliance.intercept = intercept
    blocked_round = await alliance.start_blocked_round()
    assert alliance.driver.waiting_reasons["b"] == "version_mismatch"
    assert all((await alliance.finish_queues()).values())
    alliance.intercept = None
    assert (await blocked_round).model_version == 2


async def test_closed_site_that_is_suspended_ends_the_batch_by_cancelling_its_frames():
    alliance = create_alliance(tuple(map(create_member, "abcd")), is_scheduled=True)
    await alliance.run_next_round()
    await alliance.finish_queues("abc")
    store = alliance.sites["d"].store
    assert await cancel_batch(store, alliance.driver.log.state, "d")
    alliance.federation = replace(alliance.federation, suspended_sites=("d",))
    assert (await alliance.run_next_round()).model_version is None
    await cancel_batch(store, alliance.driver.log.state, "d")
    assert (await alliance.run_next_round()).model_version == 2
