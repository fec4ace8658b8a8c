"""Rounds that go on without an optional site's servers or team, and the site's return."""

import asyncio
import itertools

import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.entries import Commit, Entry, Opening
from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.core.mechanisms.draw import DrawQuery
from fedlabel.core.mechanisms.sums import LabelQuery, TailQuery
from fedlabel.core.messages import Proposal, StepRequest, SyncRequest
from fedlabel.core.noise import compute_share_std
from fedlabel.core.replies import summarize_reply
from fedlabel.errors import InvalidInputError, UnavailableError
from fedlabel.learning.settings import get_versions
from fedlabel.operations.backup.alliance import read_checkpoint, rebuild_alliance_store
from fedlabel.operations.backup.bulk_writes import delete_prefix
from fedlabel.operations.deployment import federation_edits
from fedlabel.services.coordinator.driver import RoundDriver
from fedlabel.services.site.ledger_replication import create_replica
from fedlabel.services.site.rounds.state import open_site_log
from fedlabel.tools.audit.replay import LogAuditor
from fedlabel.tools.simulation.in_process import InProcessSite, derive_masking_key
from fedlabel.tools.simulation.seeded_noise import SeededNoise
from tests.support.protocol import (
    create_alliance,
    create_member,
    get_label_versions,
    has_query,
    import_units,
    label_queue,
    list_assignments,
    read_site_records,
    upload_frames,
)
from tests.support.restores import create_backup, restore_backup

REQUIRED = tuple("abcd")
WAIT_SECONDS = 2 * 3600


def create_optional_alliance(optional_names="e", hours=2, **settings):
    optional = [create_member(name, max_wait_hours=hours) for name in optional_names]
    members = (*map(create_member, REQUIRED), *optional)
    return create_alliance(members, frame_count=6000, is_scheduled=True, **settings)


async def advance_time(alliance, seconds):
    await alliance.set_time(alliance.time + seconds)


async def start_next_day(alliance):
    await alliance.set_time((alliance.time // SECONDS_PER_DAY + 1) * SECONDS_PER_DAY)


async def run_batch(alliance, site_names=None):
    """Label the open batch, and return the next round that publishes a version."""
    await alliance.finish_queues(site_names)
    for _ in range(12):
        if (summary := await asyncio.wait_for(alliance.run_next_round(), 30)).model_version:
            return summary
    raise AssertionError("no version was published")


async def end_blocked_round(alliance):
    task = await alliance.start_blocked_round()
    await advance_time(alliance, WAIT_SECONDS)
    return await asyncio.wait_for(task, 30)


def get_state(alliance):
    return alliance.driver.log.state


def test_four_sites_must_stay_required():
    members = [create_member(name, max_wait_hours=1) for name in "de"]
    with pytest.raises(InvalidInputError, match=r"at least 4 active sites .* not 3"):
        create_alliance((*map(create_member, "abc"), *members))
    federation = create_optional_alliance().federation
    with pytest.raises(InvalidInputError, match="at least 4 active sites"):
        federation_edits.suspend_member(federation, "a", is_unreachable=True)


@pytest.mark.parametrize("hours", [-1, 721, float("nan")])
def test_invalid_wait_is_refused(hours):
    with pytest.raises(InvalidInputError, match="max_wait_hours"):
        create_member("a", max_wait_hours=hours)


def test_barrier_opens_each_optional_site_and_only_the_sum_of_the_others():
    names = tuple(map(str, range(128)))
    test, source = BarrierQuery(0, True, names), SeededNoise(0)
    finished = [name for name in names if int(name) % 3]
    total = sum(test.compute_vector(name, name in finished, source) for name in names)
    assert total[0] == 0
    total += test.compute_vector("required", False, source)
    assert total[0] != 0
    assert test.list_finished_sites(total) == finished


async def test_round_waits_for_an_unreachable_site_until_its_wait_has_passed():
    alliance = create_optional_alliance()
    await alliance.run_next_round()
    labeled = (await alliance.finish_queues())["e"]
    alliance.cut_off("e")
    task = await alliance.start_blocked_round()
    await advance_time(alliance, WAIT_SECONDS - 1801)
    await asyncio.sleep(0.5)
    assert not task.done()
    await advance_time(alliance, 1)
    assert (await asyncio.wait_for(task, 30)).model_version == 2
    assert (await run_batch(alliance)).model_version == 3
    site = alliance.sites["e"]
    assert await get_label_versions(site, labeled) == {None}

    alliance.intercept = None
    await start_next_day(alliance)
    assert (await run_batch(alliance)).model_version == 4
    assert await get_label_versions(site, labeled) == {4}
    assert set(site.participant.log.state.ledger.labels.versions) == {4}
    lineages = [await alliance.sites["a"].models.get_lineage(version) for version in (2, 4)]
    assert [[item.sites for item in lineage.rosters] for lineage in lineages] == [
        [REQUIRED],
        [(*REQUIRED, "e")],
    ]
    assert await label_queue(site)


async def test_noise_shares_follow_the_roster():
    alliance = create_optional_alliance("efghijkl")

    async def reach_required(site, request):
        if site.name not in REQUIRED:
            raise UnavailableError("cut off")
        return await site.participant.handle(request)

    alliance.intercept = reach_required
    await alliance.run_next_round()
    records = await read_site_records(alliance.sites["a"])
    noise = np.concatenate([record.noise for record in records])
    assert len(noise) > 500
    assert noise.std() == pytest.approx(compute_share_std(2), rel=0.1)


@pytest.mark.parametrize(("name", "status"), [("e", "invalid_time"), ("d", "invalid_plan")])
async def test_site_refuses_an_early_omission_and_that_of_a_required_site(name, status):
    alliance = create_optional_alliance("ef")
    await alliance.run_next_round()
    if name == "d":
        await advance_time(alliance, WAIT_SECONDS)
        members = tuple(replace(site, max_wait_hours=UNSET) for site in alliance.federation.members)
        alliance.federation = replace(alliance.federation, members=members)
        await alliance.run_next_round()
    state = get_state(alliance)
    opening = Opening(state.round_index + 1, True, absent_sites=(name,))
    request = SyncRequest(get_versions(alliance.federation), state.head_digest, opening=opening)
    assert (await alliance.call("a", request)).status == status


async def test_late_team_delays_a_batch_by_its_wait_and_gets_no_further_slots():
    alliance = create_optional_alliance()
    await alliance.run_next_round()
    site, drawn_at = alliance.sites["e"], get_state(alliance).batch.drawn_at
    labeled = await label_queue(site, max_turn_count=5)
    summary = await run_batch(alliance, REQUIRED)
    assert summary.finished_at == drawn_at + WAIT_SECONDS
    assert await get_label_versions(site, labeled) == {2}
    assert tuple(get_state(alliance).batch.sites) == REQUIRED

    start_time = alliance.time
    assert (await run_batch(alliance, REQUIRED)).finished_at == start_time
    await label_queue(site)
    await start_next_day(alliance)
    await run_batch(alliance, REQUIRED)
    assert "e" in get_state(alliance).batch.sites
    assert not get_state(alliance).backlogs


async def test_import_skips_the_backlog_of_a_late_team_during_a_batch_without_slots():
    alliance = create_optional_alliance(daily_label_budget=450)
    await alliance.run_next_round()
    while get_state(alliance).batch.sites:
        await run_batch(alliance, REQUIRED)
    site = alliance.sites["e"]
    assignments, _ = await site.queue.list_assignments(limit=5)
    result = await import_units(site, [item.frame.unit for item in assignments])
    assert (result.imported_count, len(result.skipped_frame_ids)) == (0, 5)


@pytest.mark.parametrize("is_reachable", [False, True])
async def test_slots_of_an_absent_or_late_site_count_against_every_later_day(is_reachable):
    alliance = create_optional_alliance("ef", daily_label_budget=450)
    await alliance.run_next_round()
    if not is_reachable:
        alliance.cut_off("e")
    await advance_time(alliance, WAIT_SECONDS)
    for _ in range(3):
        await run_batch(alliance, "abcdf")
        await start_next_day(alliance)
        await alliance.run_next_round()
    backlog = await label_queue(alliance.sites["e"], time=alliance.time)
    for _ in range(8):
        await alliance.finish_queues("abcdf")
        await alliance.run_next_round()
    midnight = alliance.time // SECONDS_PER_DAY * SECONDS_PER_DAY
    claims = [
        item for item in await list_assignments(alliance) if (item.claimed_at or 0) >= midnight
    ]
    assert len(backlog) > 30
    assert 380 < len(claims) <= 450


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="STALL-201: it waits for every site")
async def test_rebuilt_round_ends_without_an_optional_site_once_its_wait_has_passed():
    alliance = create_optional_alliance()
    await alliance.run_next_round()
    await alliance.finish_queues()
    alliance.cut_off("e", DrawQuery)
    task = await alliance.start_blocked_round()
    while set(alliance.driver.waiting_reasons) != {"e"}:
        await asyncio.sleep(0.001)
    task.cancel()
    checkpoints = [await read_checkpoint(site.store, name) for name, site in alliance.sites.items()]
    await delete_prefix(alliance.store, "")
    await rebuild_alliance_store(alliance.store, alliance.federation, checkpoints)
    alliance.driver = alliance.create_driver()
    await advance_time(alliance, WAIT_SECONDS)
    await asyncio.wait_for(alliance.driver.run_round(), 5)


def has_commit(request):
    return any(isinstance(item.entry.action, Commit) for item in request.proposals)


@pytest.mark.parametrize("is_answered", [False, True])
@pytest.mark.parametrize("query_type", [BarrierQuery, LabelQuery, DrawQuery])
async def test_site_that_fails_in_a_step_returns_with_its_charges(query_type, is_answered):
    alliance = create_optional_alliance()
    await alliance.run_next_round()
    site, labeled = alliance.sites["e"], (await alliance.finish_queues())["e"]

    async def fail_in_step(target, request):
        if target is site and has_query(request, query_type):
            alliance.cut_off("e")
            if is_answered:
                await target.participant.handle(request)
            raise UnavailableError("cut off")
        return await target.participant.handle(request)

    alliance.intercept = fail_in_step
    assert (await end_blocked_round(alliance)).state == "aborted"
    charges = site.participant.log.state.ledger.labels.charges
    assert (await run_batch(alliance, REQUIRED)).model_version == 2
    alliance.intercept = None
    await alliance.run_next_round()
    ledger = site.participant.log.state.ledger
    assert ledger.pending_draw is None
    assert np.array_equal(ledger.labels.charges, charges)
    assert charges.any() == (query_type is DrawQuery or (query_type is LabelQuery and is_answered))
    assert await get_label_versions(site, labeled) == {None}
    assert not await label_queue(site)
    assert (await run_batch(alliance)).model_version == 3
    assert await get_label_versions(site, labeled) == {3}


@pytest.mark.parametrize("query_type", [None, TailQuery, LabelQuery, DrawQuery])
async def test_site_that_is_restored_while_absent_keeps_its_pool_and_its_labels(query_type):
    alliance = create_optional_alliance()
    await alliance.run_next_round()
    site, labeled = alliance.sites["e"], (await alliance.finish_queues())["e"]
    backup = await create_backup(site)
    alliance.cut_off("e", query_type)
    await end_blocked_round(alliance)
    await run_batch(alliance, REQUIRED)
    replica = create_replica(site.participant.log.state)
    await restore_backup(site, backup, replica=replica, accepts_uploads=True)
    alliance.intercept = None
    await start_next_day(alliance)
    version = (await run_batch(alliance, REQUIRED)).model_version
    ledger = site.participant.log.state.ledger
    assert ledger.retired_sequence == 0
    assert (ledger.lost_tail_charge[1] > 0) == (query_type is TailQuery)
    assert await get_label_versions(site, labeled) == {version}
    assert await label_queue(site)


async def test_backup_from_an_absence_reports_the_version_of_the_return():
    alliance = create_optional_alliance()
    await alliance.run_next_round()
    site, labeled = alliance.sites["e"], (await alliance.finish_queues())["e"]
    alliance.cut_off("e")
    assert (await end_blocked_round(alliance)).model_version == 2
    backup, alliance.intercept = await create_backup(site), None
    assert (await run_batch(alliance, REQUIRED)).model_version == 3
    await restore_backup(site, backup)
    await alliance.run_next_round()
    assert await get_label_versions(site, labeled) == {3}


@pytest.mark.parametrize("interruption_count", [0, 1])
async def test_returning_site_applies_the_commit_that_it_missed(interruption_count):
    alliance = create_optional_alliance()
    await alliance.run_next_round()
    site, labeled = alliance.sites["e"], (await alliance.finish_queues())["e"]

    async def drop_commit(target, request):
        if target is site and has_commit(request):
            alliance.cut_off("e")
            raise UnavailableError("cut off")
        return await target.participant.handle(request)

    async def drop_snapshot_reply(target, request):
        reply = await target.participant.handle(request)
        if target is site and reply.status == "ok":
            alliance.cut_off("e")
            raise UnavailableError("cut off")
        return reply

    alliance.intercept = drop_commit
    assert (await end_blocked_round(alliance)).model_version == 2
    slot_count = get_state(alliance).batch.sites["e"].slot_count
    await run_batch(alliance, REQUIRED)
    for _ in range(interruption_count):
        alliance.intercept = drop_snapshot_reply
        await run_batch(alliance, REQUIRED)
        assert get_state(alliance).absent_sites == ("e",)
    alliance.intercept = None
    await alliance.run_next_round()
    assert not get_state(alliance).absent_sites
    assert await get_label_versions(site, labeled) == {2}
    assert (await site.models.get_lineage(2)).members == (*REQUIRED, "e")
    assert len(await label_queue(site)) == slot_count
    await run_batch(alliance)
    state, records = await open_site_log(site.store).read_history()
    replay = LogAuditor(state, [derive_masking_key("e")])
    await replay.check_records(site.store, records)
    assert replay.message_digests
    assert not replay.list_violations()


async def test_site_with_a_commit_that_the_others_aborted_cannot_rejoin():
    alliance = create_optional_alliance()
    await alliance.run_next_round()
    await alliance.finish_queues()
    site, replies = alliance.sites["e"], {}

    async def commit_at_one_site(target, request):
        reply = await target.participant.handle(request)
        if has_query(request, DrawQuery):
            replies[target.name] = reply
            if target is site:
                alliance.cut_off("e")
                raise UnavailableError("withheld")
        return reply

    alliance.intercept = commit_at_one_site
    task = await alliance.start_blocked_round()
    state = get_state(alliance)
    entry = Entry(state.next_index, state.head_digest, state.time, Commit())
    signed = {name: summarize_reply(reply) for name, reply in replies.items()}
    commit = Proposal(codec.encode(entry), signed, {n: r.vector for n, r in replies.items()})
    request = SyncRequest(get_versions(alliance.federation), commit.digest, [commit])
    assert (await site.participant.handle(request)).status == "ok"
    await advance_time(alliance, WAIT_SECONDS)
    assert (await asyncio.wait_for(task, 30)).state == "aborted"
    await run_batch(alliance, REQUIRED)

    alliance.intercept = None
    await run_batch(alliance, REQUIRED)
    assert alliance.driver.omissions.reasons == {"e": "diverged_log"}
    assert site.participant.log.state.public.head_digest == commit.digest


async def test_site_that_fails_every_step_is_invited_ever_more_rarely():
    alliance = create_optional_alliance(hours=0)
    await alliance.run_next_round()

    async def fail_steps(target, request):
        reply = await target.participant.handle(request)
        if target.name == "e" and isinstance(request, StepRequest):
            await advance_time(alliance, 30)
            return replace(reply, status="failed")
        return reply

    alliance.intercept = fail_steps
    states = [(await alliance.run_next_round()).state for _ in range(16)]
    aborts = [index for index, state in enumerate(states) if state == "aborted"]
    assert [later - first for first, later in itertools.pairwise(aborts)] == [2, 4, 8]


async def test_new_class_and_new_site_do_not_need_an_absent_site():
    alliance = create_optional_alliance()
    await alliance.run_next_round()
    site = alliance.sites["e"]
    site.federation = alliance.federation
    federation = federation_edits.add_class(alliance.federation, "crack")
    federation = federation_edits.add_member(federation, create_member("f"))
    alliance.federation = federation_edits.add_member(
        federation, create_member("g", max_wait_hours=2)
    )
    alliance.sites |= {name: InProcessSite(name, alliance) for name in "fg"}
    upload_frames(alliance.sites["f"], 3000, seed=9)
    alliance.cut_off("g")
    await alliance.finish_queues()
    assert (await end_blocked_round(alliance)).model_version == 2
    state = get_state(alliance)
    assert (state.absent_sites, len(state.federation.classes)) == (("e", "g"), 3)
    assert alliance.driver.omissions.reasons == {"e": "unapproved_federation", "g": "unreachable"}

    site.federation, alliance.intercept = None, None
    version = (await run_batch(alliance)).model_version
    assert (await site.models.get_lineage(version)).members == tuple("abcdefg")


async def test_file_that_changes_between_two_prepare_phases_is_noticed():
    alliance = create_optional_alliance(hours=0)
    await alliance.run_next_round()
    changed = federation_edits.add_class(alliance.federation, "crack")

    async def change_file(site, request):
        if site.name == "e":
            alliance.federation = changed
            raise UnavailableError("cut off")
        return await site.participant.handle(request)

    alliance.intercept = change_file
    assert (await asyncio.wait_for(alliance.run_next_round(), 30)).absent_sites == ("e",)
    assert get_state(alliance).federation.classes == changed.classes


async def test_coordinator_whose_clock_is_ahead_omits_no_site_early():
    alliance = create_optional_alliance()
    await alliance.run_next_round()
    alliance.driver = RoundDriver(
        lambda: alliance.federation,
        alliance.store,
        alliance,
        clock=lambda: alliance.time + SECONDS_PER_DAY,
    )
    alliance.cut_off("e")
    task = await alliance.start_blocked_round()
    await asyncio.sleep(0.5)
    assert alliance.driver.waiting_reasons == {"e": "unreachable"}
    alliance.intercept = None
    assert (await asyncio.wait_for(task, 30)).absent_sites == ()


async def test_site_with_a_wrong_clock_is_omitted():
    alliance = create_optional_alliance()
    await alliance.run_next_round()
    alliance.sites["e"].clock_offset_seconds = 3600
    assert (await end_blocked_round(alliance)).state == "committed"
    assert alliance.driver.omissions.reasons == {"e": "invalid_time"}


async def test_standby_coordinator_reports_the_reason_of_an_absence():
    alliance = create_optional_alliance()
    standby, site = alliance.create_driver(), alliance.sites["e"]
    await alliance.run_next_round()
    site.clock_offset_seconds = 3600
    await end_blocked_round(alliance)
    assert (await standby.get_status()).absence_reasons == {"e": "invalid_time"}
    site.clock_offset_seconds = 0
    assert (await alliance.run_next_round()).absent_sites == ()
    assert (await standby.get_status()).absence_reasons == {}


@pytest.mark.parametrize("query_type", [None, LabelQuery])
async def test_required_site_that_is_down_can_be_suspended_and_resumed(query_type):
    alliance = create_alliance(tuple(map(create_member, "abcd")), 6000, is_scheduled=True)
    await alliance.run_next_round()
    site = alliance.sites["d"]
    labeled = await label_queue(site, max_turn_count=None if query_type else 5)
    await alliance.finish_queues("abc")
    alliance.cut_off("d", query_type)
    task = await alliance.start_blocked_round()
    site.federation = alliance.federation
    alliance.federation = federation_edits.suspend_member(site.federation, "d", is_unreachable=True)
    await asyncio.wait_for(task, 30)
    await run_batch(alliance, "abc")
    assert get_state(alliance).published_lineage.members == tuple("abc")
    labeled += await label_queue(site)
    assert await get_label_versions(site, labeled) == {None}

    alliance.federation = federation_edits.resume_member(alliance.federation, "d")
    assert alliance.federation == site.federation
    alliance.intercept = None
    await start_next_day(alliance)
    version = (await run_batch(alliance, "abc")).model_version
    assert await get_label_versions(site, labeled) == {version}
    assert await label_queue(site)
