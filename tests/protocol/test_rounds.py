"""Aborts, midnight, shifts and expiry."""

import asyncio

import pytest

from fedlabel.core.federation import PrivacySettings, Shift
from fedlabel.core.mechanisms.reservation import ReservationQuery
from fedlabel.core.mechanisms.sums import HistogramQuery, LabelQuery
from fedlabel.core.validation import compute_majority_time
from tests.support.protocol import (
    MIDNIGHT,
    create_alliance,
    create_member,
    get_label_versions,
    label_queue,
    list_assignments,
    upload_frames,
)


async def test_empty_pool_commits_a_model_without_picks():
    alliance = create_alliance(frame_count=0)
    summary = await alliance.run_next_round()
    assert (summary.state, summary.model_version) == ("committed", 1)
    assert await list_assignments(alliance) == []


@pytest.mark.parametrize("query_type", [None, HistogramQuery, ReservationQuery])
async def test_aborted_round_publishes_nothing_and_loses_no_label(query_type):
    alliance = create_alliance()
    site = alliance.sites["a"]
    await alliance.run_next_round()
    labeled = await label_queue(site)
    assignment_count = len(await list_assignments(alliance))
    alliance.cut_off("b", query_type)
    blocked_round = await alliance.start_blocked_round()
    await alliance.rounds.request_abort(1)
    assert (await alliance.driver.get_round(1, wait_seconds=60)).state == "aborted"
    alliance.intercept = None
    await blocked_round
    assert len(await list_assignments(alliance)) == assignment_count
    assert await site.models.get_latest_version() == 1

    await alliance.run_next_round()
    assert await get_label_versions(site, labeled) == {2}
    assert (await alliance.sites["b"].models.get_lineage(2)).rounds == [0, 2]


async def test_abort_waits_for_a_started_training_sum():
    alliance = create_alliance()
    await alliance.run_next_round()
    alliance.cut_off("b", LabelQuery)
    blocked_round = await alliance.start_blocked_round()
    step_index = alliance.driver.log.state.next_index
    await alliance.rounds.request_abort(1)
    assert (await alliance.driver.get_round(1, wait_seconds=0.7)).state == "running"
    alliance.intercept = None
    await blocked_round
    assert len((await alliance.driver.log.read_record(step_index)).total) > 0


async def test_picks_reserved_before_midnight_are_dropped_after_it():
    alliance = create_alliance()
    alliance.time = MIDNIGHT - 1800
    alliance.cut_off("b", ReservationQuery)
    blocked_round = await alliance.start_blocked_round()
    blocked_round.cancel()
    await asyncio.wait([blocked_round])
    alliance.time, alliance.intercept = MIDNIGHT + 5, None
    summary = await alliance.run_next_round()
    assert (summary.round_index, summary.state, summary.releases_picks) == (0, "committed", False)
    await alliance.run_next_round()
    assert {item.budget_day for item in await list_assignments(alliance)} == {MIDNIGHT // 86_400}


async def test_reservation_that_waits_past_midnight_releases_nothing():
    alliance = create_alliance()
    alliance.time = MIDNIGHT - 1800
    alliance.cut_off("b", ReservationQuery)
    blocked_round = await alliance.start_blocked_round()
    alliance.time, alliance.intercept = MIDNIGHT + 3600, None
    assert not (await blocked_round).releases_picks


@pytest.mark.parametrize(
    ("times", "expected"),
    [([5, 6, 90_000], 6), ([-90_000, 5, 6], 5), ([5, 6, 90_000, 90_000], 6)],
)
def test_minority_of_clocks_cannot_advance_time(times, expected):
    assert compute_majority_time(times) == expected


@pytest.mark.parametrize(
    ("start_hours", "expected"), [((0, 8, 16), [0, 47]), ((5, 5, 5), range(50))]
)
async def test_different_shifts_train_once_a_day(start_hours, expected):
    members = [
        create_member(f"site_{index}", shifts=(Shift(hour, 8, 4),))
        for index, hour in enumerate(start_hours)
    ]
    alliance = create_alliance(tuple(members), frame_count=200)
    summaries = [await alliance.run_next_round() for _ in range(50)]
    assert [item.round_index for item in summaries if item.model_version] == list(expected)


async def test_expired_units_are_not_picked_even_if_uploaded_again():
    alliance = create_alliance(privacy=PrivacySettings(unit_lifetime_days=1))
    await alliance.run_next_round()
    alliance.time += 86_400
    for index, site in enumerate(alliance.sites.values()):
        upload_frames(site, 1500, seed=index)
        upload_frames(site, 500, seed=10 + index)
    for _ in range(4):
        await alliance.run_next_round()
    picks = [item for item in await list_assignments(alliance) if item.round_index > 0]
    assert picks
    assert {item.frame.frame_id.partition("-")[0] for item in picks} <= {"10", "11", "12"}
