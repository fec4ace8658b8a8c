"""Aborts, planning errors, midnight, wrong clocks and expiry."""

import asyncio

import pytest
from msgspec.structs import replace

from fedlabel.core.federation import PrivacySettings
from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.core.mechanisms.draw import DrawQuery
from fedlabel.core.mechanisms.sums import LabelQuery, SampleQuery
from fedlabel.core.validation import compute_majority_time
from fedlabel.learning import planner
from fedlabel.learning.settings import get_learner, get_versions
from fedlabel.learning.training import encoder_fitting
from fedlabel.services.site.rounds import entry_records
from tests.support.protocol import (
    MIDNIGHT,
    create_alliance,
    create_member,
    get_label_versions,
    has_query,
    includes_query,
    list_assignments,
    read_site_records,
    upload_frames,
)

DAY = 86_400


async def abort_round(alliance, blocked_round):
    round_index = (await alliance.rounds.get_current()).current.summary.round_index
    await alliance.rounds.request_abort(round_index)
    assert (await alliance.driver.get_round(round_index, wait_seconds=60)).state == "aborted"
    alliance.intercept = None
    await blocked_round


async def test_empty_pool_commits_without_a_model_or_picks():
    alliance = create_alliance(frame_count=0)
    summary = await alliance.run_next_round()
    assert (summary.state, summary.model_version) == ("committed", None)
    assert "too few admitted uploads" in summary.note
    assert await list_assignments(alliance) == []


async def test_first_version_follows_the_first_admitted_uploads():
    alliance = create_alliance(frame_count=0, is_scheduled=True)
    alliance.federation = replace(
        alliance.federation, timing=replace(alliance.federation.timing, manual_rounds=False)
    )
    await alliance.run_next_round()
    for index, site in enumerate(alliance.sites.values()):
        upload_frames(site, 1500, seed=index)
    await alliance.set_time(MIDNIGHT + DAY - 1800)
    assert (await alliance.run_next_round()).model_version is None
    summary = await alliance.run_next_round()
    assert (summary.model_version, summary.releases_picks) == (1, True)


@pytest.mark.parametrize("query_type", [None, BarrierQuery, DrawQuery])
async def test_aborted_round_publishes_nothing_and_loses_no_label_or_pick(query_type):
    alliance = create_alliance()
    site = alliance.sites["a"]
    await alliance.run_next_round()
    labeled = (await alliance.finish_queues("a"))["a"]
    assignment_count = len(await list_assignments(alliance))
    alliance.cut_off("b", query_type)
    await abort_round(alliance, await alliance.start_blocked_round())
    assert len(await list_assignments(alliance)) == assignment_count
    assert await site.models.get_latest_version() == 1

    assert all((await alliance.finish_queues("bc")).values())
    await alliance.run_next_round()
    assert await get_label_versions(site, labeled) == {2}
    assert (await alliance.sites["b"].models.get_lineage(2)).rounds == [0, 2]


async def test_round_that_has_started_to_train_ignores_an_abort():
    alliance = create_alliance()
    alliance.cut_off("b", LabelQuery)
    blocked_round = await alliance.start_blocked_round()
    await alliance.rounds.request_abort(0)
    assert (await alliance.driver.get_round(0, wait_seconds=0.7)).state == "running"
    alliance.intercept = None
    assert (await blocked_round).model_version == 1


async def test_abort_during_an_encoder_fit_repeats_no_sum():
    async def request_abort(site, request):
        if has_query(request, SampleQuery) and request.proposal.entry.index == abort_index:
            await alliance.rounds.request_abort(0)
        return await site.participant.handle(request)

    async def list_fit_queries():
        records = await read_site_records(alliance.sites["a"])
        queries = [query for record in records for query, _ in record.list_paid_queries()]
        return [query for query in queries if isinstance(query, SampleQuery)]

    alliance = create_alliance()
    await alliance.run_next_round()
    expected_queries = await list_fit_queries()
    for abort_index in (5, len(expected_queries)):
        alliance = create_alliance()
        alliance.intercept = request_abort
        assert (await alliance.run_next_round()).is_abort_requested, abort_index
        await alliance.run_next_round()
        assert await list_fit_queries() == expected_queries


async def test_step_that_a_former_learner_planned_is_aborted_after_an_upgrade(monkeypatch):
    alliance = create_alliance()
    with monkeypatch.context() as patch:
        patch.setattr(encoder_fitting, "FIT_SHARES", (0.5, 0.5))
        patch.setattr(type(get_learner(alliance.federation)), "version", 0)
        get_versions.cache_clear()
        alliance.cut_off("b", SampleQuery)
        blocked_round = await alliance.start_blocked_round()
    get_versions.cache_clear()
    alliance.intercept = None
    blocked_round.cancel()
    alliance.driver = alliance.create_driver()
    await asyncio.wait_for(alliance.driver.run_round(), 30)
    assert (await alliance.rounds.get_round(0)).state == "aborted"
    assert (await alliance.run_next_round()).model_version == 1


async def test_site_can_leave_before_the_first_version():
    alliance = create_alliance(tuple(map(create_member, "abcd")), frame_count=0)
    await alliance.run_next_round()
    alliance.federation = replace(alliance.federation, members=alliance.federation.members[:3])
    assert (await alliance.run_next_round()).model_version == 1
    await alliance.run_next_round()
    assert alliance.driver.active_federation.site_names == ("a", "b", "c")


async def test_unknown_strategy_aborts_the_round_and_a_corrected_file_works():
    alliance = create_alliance(strategy="margins")
    summary = await alliance.run_next_round()
    assert summary.state == "aborted"
    assert "margins" in summary.note
    alliance.federation = replace(alliance.federation, strategy="margin")
    assert (await alliance.run_next_round()).model_version == 1


async def test_planning_error_in_selection_aborts_the_round(monkeypatch):
    alliance = create_alliance()
    await alliance.run_next_round()
    with monkeypatch.context() as patch:
        patch.setattr(type(get_learner(alliance.federation)), "plan_picks", lambda *_: 1 / 0)
        summary = await alliance.run_next_round()
    assert summary.state == "aborted"
    assert "ZeroDivisionError" in summary.note
    assert (await alliance.run_next_round()).releases_picks


async def test_planning_error_in_training_waits_for_an_abort(monkeypatch):
    alliance = create_alliance()
    with monkeypatch.context() as patch:
        patch.setattr(type(get_learner(alliance.federation)), "plan_picks", lambda *_: 1 / 0)
        blocked_round = asyncio.create_task(alliance.run_next_round())
        await asyncio.sleep(0)
        while not (summary := await alliance.driver.get_round(0, wait_seconds=0.3)).note:
            pass
        assert summary.state == "running"
        await abort_round(alliance, blocked_round)
    assert (await alliance.run_next_round()).model_version == 1


async def test_step_that_the_sites_cannot_reproduce_can_be_aborted(monkeypatch):
    def verify_other_plan(previous, current, entry):
        if includes_query(previous.pending_query, LabelQuery):
            entry = replace(entry, learner_changes={"other": entry.total})
        planner.verify_plan(previous, current, entry)

    alliance = create_alliance()
    with monkeypatch.context() as patch:
        patch.setattr(entry_records, "verify_plan", verify_other_plan)
        blocked_round = await alliance.start_blocked_round()
        assert "invalid_model" in alliance.driver.waiting_reasons.values()
        await abort_round(alliance, blocked_round)
    assert (await alliance.run_next_round()).model_version == 1


@pytest.mark.parametrize(
    ("times", "expected"),
    [([5, 6, 90_000], 6), ([-90_000, 5, 6], 5), ([5, 6, 90_000, 90_000], 6)],
)
def test_minority_of_clocks_cannot_advance_time(times, expected):
    assert compute_majority_time(times) == expected


async def test_round_names_a_site_with_a_wrong_clock_and_waits_for_it():
    alliance = create_alliance(frame_count=0)
    alliance.sites["b"].clock_offset_seconds = DAY
    blocked_round = await alliance.start_blocked_round()
    assert alliance.driver.waiting_reasons == {"b": "invalid_time"}
    alliance.sites["b"].clock_offset_seconds = 0
    assert (await blocked_round).finished_at == MIDNIGHT


@pytest.mark.parametrize("is_scheduled", [False, True])
async def test_alliance_recovers_from_a_round_with_all_clocks_30_days_ahead(is_scheduled):
    # The first day would use up a smaller pool, and the second day's draw would wait for uploads.
    alliance = create_alliance(frame_count=5000, is_scheduled=is_scheduled, daily_label_budget=2000)

    async def run_rounds(count):
        summaries = []
        for _ in range(count):
            summaries.append(await alliance.run_next_round())
            await alliance.finish_queues()
        return summaries

    await run_rounds(1)
    alliance.time += 30 * DAY
    await run_rounds(1)
    assert (await alliance.driver.get_status()).batch.clock_jump_seconds > 29 * DAY
    alliance.time -= 30 * DAY
    summaries = await run_rounds(30)
    assert {summary.budget_day for summary in summaries} == {MIDNIGHT // DAY}
    assert any(summary.releases_picks for summary in summaries)
    assert any(summary.model_version for summary in summaries)
    first_day_count = len(await list_assignments(alliance))
    assert first_day_count <= 2000
    alliance.time = MIDNIGHT + DAY
    await run_rounds(5)
    assert len(await list_assignments(alliance)) > first_day_count


async def test_expired_units_are_not_picked_even_if_uploaded_again():
    alliance = create_alliance(privacy=PrivacySettings(unit_lifetime_days=1))
    await alliance.run_next_round()
    alliance.time += DAY
    for index, site in enumerate(alliance.sites.values()):
        upload_frames(site, 1500, seed=index)
        upload_frames(site, 500, seed=10 + index)
    for _ in range(4):
        await alliance.run_next_round()
    picks = [item for item in await list_assignments(alliance) if item.round_index > 0]
    assert picks
    assert {item.frame.frame_id.partition("-")[0] for item in picks} <= {"10", "11", "12"}


@pytest.mark.parametrize("is_scheduled", [False, True])
async def test_draw_that_waits_past_midnight_is_queued_for_the_day_of_its_plan(is_scheduled):
    alliance = create_alliance(is_scheduled=is_scheduled)
    alliance.time = MIDNIGHT - 1800
    alliance.cut_off("b", DrawQuery)
    blocked_round = await alliance.start_blocked_round()
    alliance.time, alliance.intercept = MIDNIGHT + 3600, None
    assert (await blocked_round).releases_picks
    assert {item.budget_day for item in await list_assignments(alliance)} == {MIDNIGHT // DAY - 1}
    await alliance.run_next_round()
    assert alliance.driver.log.state.budget.get_site("a").backlog_count > 0
