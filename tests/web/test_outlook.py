"""The dashboards' forecast, against what scheduled rounds then do."""

import bisect
import re
from datetime import datetime

import pytest
from msgspec.structs import replace

from fedlabel.core.federation import Shift, TimingSettings
from fedlabel.learning.batching import forecast_end_time
from fedlabel.services.protocol.batch_status import is_batch_late
from fedlabel.services.web.documents import describe_schedule
from fedlabel.services.web.outlook import describe_outlook
from tests.support.protocol import (
    MIDNIGHT,
    SITE_NAMES,
    create_alliance,
    create_member,
    list_assignments,
    upload_frames,
)


def parse_time(sentence):
    return datetime.fromisoformat(re.search(r"\S+Z", sentence)[0]).timestamp()


async def get_outlook(alliance, now=None):
    state, now = alliance.driver.log.state, now or alliance.time - 60
    federation = replace(alliance.federation, timing=TimingSettings())
    schedule = describe_schedule(federation, state, False, now)
    return await describe_outlook(state, federation, schedule, {}, now)


def create_shift_alliance(frame_count=20_000, **calendar):
    calendar = {"shifts": (Shift(6, 8, 2),), "daily_label_capacity": 150} | calendar
    members = tuple(create_member(name, **calendar) for name in SITE_NAMES)
    return create_alliance(members, frame_count, is_scheduled=True)


@pytest.mark.parametrize("hourly_capacity", [None, 240])
async def test_frames_and_models_come_at_the_announced_times_also_while_a_round_runs(
    hourly_capacity,
):
    """The teams finish each batch exactly when their calendars say."""
    capacities = {"daily_label_capacity": 300, "hourly_label_capacity": hourly_capacity}
    alliance = create_shift_alliance(closed_weekdays=("tue",), **capacities)
    outlooks, summaries = [], {}

    async def intercept(site, request):
        if site.name == "a" and alliance.driver.log.state.round:
            outlooks.append((alliance.time, await get_outlook(alliance, alliance.time + 1)))
        return await site.participant.handle(request)

    alliance.intercept = intercept
    for _ in range(3 * 48):
        time, batch = alliance.time, alliance.driver.log.state.batch
        if batch.sites and time >= forecast_end_time(alliance.federation, batch):
            await alliance.finish_queues()
        outlooks.append((time, await get_outlook(alliance)))
        summaries[time] = await alliance.run_next_round()
    release_times = [time for time, item in summaries.items() if item.releases_picks]
    model_times = [time for time, item in summaries.items() if item.model_version]
    model_times = [time for time in model_times if time > release_times[0]]
    for name, times in (("frames", release_times), ("model", model_times)):
        forecasts = [(time, parse_time(getattr(item, name))) for time, item in outlooks]
        due = [(time, forecast) for time, forecast in forecasts if time <= times[-1]]
        assert len(due) > 200
        assert due == [(time, times[bisect.bisect_left(times, time)]) for time, _ in due]


async def test_an_overdue_model_is_not_announced_for_a_time_at_which_nobody_works():
    alliance = create_shift_alliance()
    for _ in range(40):
        await alliance.run_next_round()
    outlook = await get_outlook(alliance)
    assert "at the earliest" in outlook.model and "at the earliest" in outlook.frames
    assert parse_time(outlook.model) == MIDNIGHT + 30.5 * 3600


async def test_an_alliance_that_started_without_frames_is_told_how_to_begin():
    alliance = create_alliance(frame_count=0, is_scheduled=True)
    await alliance.run_next_round()
    assert "fedlabel rounds start" in (await get_outlook(alliance)).advice
    for seed, site in enumerate(alliance.sites.values()):
        upload_frames(site, 1500, seed)
    assert (await alliance.run_round(is_scheduled=False)).releases_picks
    assert (await get_outlook(alliance)).advice is None


def create_day_shift_alliance(frame_count):
    alliance = create_shift_alliance(frame_count)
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
    alliance = create_day_shift_alliance(frame_count=150)
    await alliance.run_next_round()
    await alliance.finish_queues()
    assert await list_assignments(alliance)
    for _ in range(48):
        await alliance.run_next_round()
        await alliance.finish_queues()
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
    outlook = await describe_outlook(state, federation, schedule, {}, alliance.time)
    assert is_batch_late(state) and "each may add frames" in outlook.frames
    assert (await alliance.run_next_round()).releases_picks
