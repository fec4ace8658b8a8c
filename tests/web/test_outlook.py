"""The dashboards' forecast, against what scheduled rounds then do."""

import re
from datetime import datetime

import pytest
from msgspec.structs import replace

from fedlabel.core.federation import Shift, TimingSettings
from fedlabel.services.web.documents import describe_schedule
from fedlabel.services.web.outlook import describe_outlook
from tests.support.protocol import (
    SITE_NAMES,
    create_alliance,
    create_member,
    list_assignments,
    upload_frames,
)


def parse_time(sentence):
    return datetime.fromisoformat(re.search(r"\S+Z", sentence)[0]).timestamp()


async def get_outlook(alliance):
    state, now = alliance.driver.log.state, alliance.time - 60
    federation = replace(alliance.federation, timing=TimingSettings())
    schedule = describe_schedule(federation, state, False, now)
    return await describe_outlook(state, federation, schedule, (), now)


@pytest.mark.parametrize("hourly_capacity", [None, 200])
async def test_frames_and_models_come_at_the_announced_times(hourly_capacity):
    calendar = {"shifts": (Shift(6, 8, 2),), "closed_weekdays": ("tue",)}
    capacities = {"daily_label_capacity": 500, "hourly_label_capacity": hourly_capacity}
    members = tuple(create_member(name, **calendar, **capacities) for name in SITE_NAMES)
    alliance, rounds = create_alliance(members, 20_000, is_scheduled=True), []
    for _ in range(3 * 48):
        time, outlook = alliance.time, await get_outlook(alliance)
        rounds.append((time, outlook, await alliance.run_next_round()))
        await alliance.finish_queues()
    release_times = [time for time, _, summary in rounds if summary.releases_picks]
    model_times = [time for time, _, summary in rounds if summary.model_version]
    model_times = [time for time in model_times if time > release_times[0]]
    for name, times in (("frames", release_times), ("model", model_times)):
        sentences = {time: getattr(outlook, name) for time, outlook, _ in rounds}
        due = {time: text for time, text in sentences.items() if parse_time(text) < alliance.time}
        assert len(due) > 100
        for time, text in due.items():
            later_times = [actual for actual in times if actual >= time]
            assert parse_time(text) in later_times[: None if "some earlier" in text else 1]


async def test_an_alliance_that_started_without_frames_is_told_how_to_begin():
    alliance = create_alliance(frame_count=0, is_scheduled=True)
    await alliance.run_next_round()
    assert "fedlabel rounds start" in (await get_outlook(alliance)).advice
    for seed, site in enumerate(alliance.sites.values()):
        upload_frames(site, 1500, seed)
    assert (await alliance.run_round(is_scheduled=False)).releases_picks
    assert (await get_outlook(alliance)).advice is None


def create_day_shift_alliance(frame_count):
    calendar = {"shifts": (Shift(6, 8, 2),), "daily_label_capacity": 500}
    members = tuple(create_member(name, **calendar) for name in SITE_NAMES)
    alliance = create_alliance(members, frame_count, is_scheduled=True)
    alliance.time += 10 * 3600
    return alliance


async def test_first_frames_after_an_empty_first_round_come_at_the_announced_time():
    alliance = create_day_shift_alliance(frame_count=0)
    await alliance.run_next_round()
    sentence = (await get_outlook(alliance)).frames
    for seed, site in enumerate(alliance.sites.values()):
        upload_frames(site, 1500, seed)
    while not (summary := await alliance.run_next_round()).releases_picks:
        pass
    assert parse_time(sentence) == summary.finished_at
    assert not summary.is_pool_used_up


async def test_used_up_pool_is_named_until_new_uploads_give_frames():
    alliance = create_day_shift_alliance(frame_count=50)
    await alliance.run_next_round()
    await alliance.finish_queues()
    assert len(await list_assignments(alliance)) == 150
    summaries = []
    for _ in range(48):
        summaries.append(await alliance.run_next_round())
    assert {item.is_pool_used_up for item in summaries if item.releases_picks} == {True}
    outlook = await get_outlook(alliance)
    assert "few or no frames left" in outlook.frames and "new labels" not in outlook.model
    for seed, site in enumerate(alliance.sites.values()):
        upload_frames(site, 1500, seed + 10)
    while not any((await alliance.finish_queues()).values()):
        summary = await alliance.run_next_round()
    assert parse_time(outlook.frames) == summary.finished_at
    assert "few or no" not in (await get_outlook(alliance)).frames


async def test_manual_round_of_a_late_batch_is_announced_with_frames():
    alliance = create_alliance()
    for _ in range(2):
        await alliance.run_next_round()
    state, federation = alliance.driver.log.state, alliance.federation
    schedule = describe_schedule(federation, state, False, alliance.time)
    outlook = await describe_outlook(state, federation, schedule, (), alliance.time)
    assert state.batch.is_late and "each may add frames" in outlook.frames
    assert (await alliance.run_next_round()).releases_picks
