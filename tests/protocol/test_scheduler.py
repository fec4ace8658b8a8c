"""A pause stops the scheduler's rounds, and no requested round (WRONG-91)."""

import pytest
from msgspec.structs import replace

from fedlabel.services.coordinator.scheduler import Scheduler
from tests.support.protocol import create_alliance


def create_due_scheduler(alliance):
    timing = replace(alliance.federation.timing, manual_rounds=False)
    federation = replace(alliance.federation, timing=timing)
    scheduler = Scheduler(
        lambda: federation, alliance.rounds, lambda: alliance.time, alliance.driver.wake
    )
    alliance.time += timing.round_seconds
    return scheduler


async def test_pause_after_the_schedulers_read_stops_the_due_round(monkeypatch):
    alliance = create_alliance(frame_count=0)
    scheduler, rounds = create_due_scheduler(alliance), alliance.rounds

    async def pause_before_commit(expected, writes):
        monkeypatch.undo()
        await rounds.set_paused(True)
        return await alliance.store.commit(expected, writes)

    monkeypatch.setattr(alliance.store, "commit", pause_before_commit)
    await scheduler.start_due_round()
    assert await rounds.is_paused()
    assert await rounds.get_current() is None
    await rounds.set_paused(False)
    await scheduler.start_due_round()
    assert (await rounds.get_round(0)).is_scheduled


@pytest.mark.parametrize("is_scheduled", [False, True])
async def test_requested_round_starts_during_a_pause(is_scheduled):
    alliance = create_alliance(frame_count=0)
    await alliance.rounds.set_paused(True)
    summary = await create_due_scheduler(alliance).start_round(is_scheduled)
    assert (summary.state, summary.is_scheduled) == ("running", is_scheduled)
