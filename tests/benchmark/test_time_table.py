import asyncio
from types import SimpleNamespace

import pytest

from fedlabel.services.protocol.timings import ExchangeTiming, ReplyTiming
from fedlabel.storage.node import timeline
from fedlabel.tools.benchmark.time_report import format_exchanges
from fedlabel.tools.benchmark.time_table import LastSite, Quantiles, create_rows
from fedlabel.tools.faults.schedules.virtual_time import VirtualTimeLoop

SITES = [f"site_{index}" for index in range(10)]


def test_timeline_counts_each_instant_once_and_ignores_other_tasks(monkeypatch):
    async def sleep_as(activity, seconds):
        await timeline.record_calls(activity)(asyncio.sleep)(seconds)

    async def hold_lock(lock):
        async with lock:
            await sleep_as("disk", 1)
        await sleep_as("disk", 100)

    async def measure_activities():
        loop, lock = asyncio.get_running_loop(), asyncio.Lock()
        monkeypatch.setattr(timeline, "time", SimpleNamespace(monotonic=loop.time))
        other_task = asyncio.create_task(hold_lock(lock))
        await asyncio.sleep(0)
        timeline.start_timeline()
        async with timeline.acquire_lock(lock):
            await asyncio.gather(sleep_as("store", 2), sleep_as("store", 1), sleep_as("workers", 5))
        await asyncio.sleep(4)
        assert not (lock.locked() or other_task.done())
        return timeline.take_activity_seconds()

    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        seconds = runner.run(measure_activities())
    assert seconds == pytest.approx({"lock": 1, "store": 2, "workers": 3, "computing": 4})


def create_timings():
    """Site 9 overruns its hold of 4 s. Each transfer takes 0.5 s."""
    seconds = {site: {"computing": 1, "workers": 0, "hold": 3} for site in SITES}
    seconds["site_9"] = {"computing": 1, "workers": 4, "hold": 3}
    replies = {site: [ReplyTiming("Tail", 102.5, seconds[site])] for site in SITES}
    reply_times = {site: 103 + sum(seconds[site].values()) for site in SITES}
    return ExchangeTiming("Tail", 7, 102, reply_times, {"store": 0.5}), replies


def test_row_separates_work_holds_and_the_tail():
    exchange, replies = create_timings()
    [row] = create_rows(100, 100, [exchange], replies)
    assert (row.ready, row.replied) == (Quantiles(1.5, 1.5, 5.5), Quantiles(5, 5, 9))
    assert row.seconds == {"computing": 1, "hold": 3, "other_sites": 0, "sending": 1, "workers": 0}
    assert row.coordinator_seconds == {"computing": 1.5, "store": 0.5}
    assert row.last_ready == row.last_replied == LastSite("site_9", "workers", 4)
    assert format_exchanges([row], 11.25)[-1].endswith(
        "0.250 s. The same exchanges without their holds: 8.000 s."
    )


def test_repeated_and_earlier_requests_change_no_row():
    exchange, replies = create_timings()
    expected = create_rows(100, 100, [exchange], replies)
    replies["site_0"] += [ReplyTiming("Tail", 90, {"store": 1}), ReplyTiming("Sync", 103, {})]
    replies["site_1"] += [ReplyTiming("Tail", 104, {"lock": 1, "hold": 3})]
    repeated = ExchangeTiming("Tail", 7, 103.5, dict.fromkeys(SITES, 120), {})
    earlier = ExchangeTiming("Commit", 6, 80, dict.fromkeys(SITES, 81), {})
    assert create_rows(100, 100, [repeated, earlier, exchange], replies) == expected


def test_site_without_a_log_line_is_reported_as_unknown():
    exchange, replies = create_timings()
    [row] = create_rows(100, 100, [exchange], replies | {"site_9": []})
    assert row.last_replied == LastSite("site_9", "unknown", 9)
