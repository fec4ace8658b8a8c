"""When a standby coordinator drives a round, on a virtual clock."""

import asyncio
from types import SimpleNamespace

import pytest

from fedlabel.core.mechanisms.sums import LabelQuery
from fedlabel.errors import UnavailableError
from fedlabel.services.coordinator.driver import RoundDriver
from fedlabel.services.coordinator.takeover import RoundWatcher, send_heartbeats
from fedlabel.storage.store.memory import MemoryStore
from fedlabel.tools.faults.schedules.virtual_time import VirtualTimeLoop
from tests.support.protocol import create_alliance, has_query

SLOW_SECONDS = 8


def run_with_standby(call_site, refine_reasons=dict, plan_seconds=0, is_killed=False):
    """Return the delays of the standby's requests after the primary has sent the label step."""
    alliance, standby_times, start_times = create_alliance(frame_count=300), [], []

    async def call_as_primary(site_name, request):
        if has_query(request, LabelQuery):
            start_times.append(asyncio.get_running_loop().time())
            await call_site(site_name)
        return await alliance.call(site_name, request)

    async def call_as_standby(site_name, request):
        standby_times.append(asyncio.get_running_loop().time())
        return await alliance.call(site_name, request)

    async def plan_slowly(create_proposal):
        await asyncio.sleep(plan_seconds)
        return create_proposal()

    async def run_round():
        standby = alliance.create_driver(SimpleNamespace(call=call_as_standby))
        link = SimpleNamespace(call=call_as_primary)
        primary = RoundDriver(
            lambda: alliance.federation, alliance.store, link, refine_reasons, plan_slowly
        )
        await alliance.rounds.start_round()
        tasks = [asyncio.create_task(primary.run_round()), asyncio.create_task(standby.serve())]
        while not (await alliance.rounds.get_round(0)).is_delivered:
            if is_killed and start_times:
                tasks[0].cancel()
            await asyncio.sleep(0.05)
        await asyncio.sleep(1)
        assert standby.log.state.digest == alliance.sites["a"].participant.log.state.public.digest
        assert standby.log.state.lineage.version == 1
        for task in tasks:
            task.cancel()

    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        runner.run(asyncio.wait_for(run_round(), 3600))
    return [time - start_times[0] for time in standby_times]


async def reply_slowly(_):
    await asyncio.sleep(SLOW_SECONDS)


async def lose_site(site_name):
    if site_name == "b":
        raise UnavailableError("b is not connected")


async def hang_site(site_name):
    await asyncio.sleep(3600 * (site_name == "b"))


def test_standby_sends_nothing_during_slow_replies_and_plans():
    assert run_with_standby(reply_slowly, plan_seconds=SLOW_SECONDS) == []


@pytest.mark.parametrize(
    "arguments",
    [
        {"call_site": reply_slowly, "is_killed": True},
        {"call_site": lose_site},
        {
            "call_site": hang_site,
            "refine_reasons": lambda sites: dict.fromkeys(sites, "unreachable"),
        },
    ],
    ids=["killed", "disconnected site", "silent site"],
)
def test_standby_takes_over_within_two_seconds(arguments):
    assert 0 < run_with_standby(**arguments)[0] < 2


def test_standby_takes_over_after_the_reply_timeout():
    assert SLOW_SECONDS < run_with_standby(hang_site)[0] < 75


def test_standby_prefers_the_servers_that_the_primary_calls():
    async def follow_heartbeats():
        store, servers = MemoryStore(), {"a": "a-server-0"}
        heartbeats = asyncio.create_task(send_heartbeats(store, lambda: True, {"a": "a-server-1"}))
        await asyncio.sleep(1)
        heartbeats.cancel()
        await (watcher := RoundWatcher(store, servers)).detect_stall()
        assert servers == {"a": "a-server-1"}
        servers["a"] = "a-server-0"  # A failover after the takeover.
        await watcher.detect_stall()
        assert servers == {"a": "a-server-0"}

    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        runner.run(follow_heartbeats())
