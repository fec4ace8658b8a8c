"""Inputs that no member's tag covers: the migrated state, and the time at which a request runs."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from fedlabel.core.batches import Budget, SiteBudget
from fedlabel.core.day_counter import DayCounter
from fedlabel.core.entries import Opening
from fedlabel.core.mechanisms.draw import SiteSlots
from fedlabel.core.messages import SyncRequest
from fedlabel.core.refusals import RefusalError
from fedlabel.core.snapshots import verify_upgrade
from fedlabel.core.state import PublicState
from fedlabel.learning.settings import get_versions
from tests.support.protocol import MIDNIGHT, create_alliance


async def run_timed_round():
    alliance = create_alliance(is_scheduled=True)
    timing = replace(alliance.federation.timing, manual_rounds=False)
    alliance.federation = replace(alliance.federation, timing=timing)
    await alliance.run_next_round()
    return alliance


@pytest.mark.parametrize(
    ("field", "changes"),
    [
        ("batch", {"is_timed": False}),
        ("batch", {"is_closed": True}),
        ("batch", {"sites": {}}),
        ("batch", {"sites": {"a": SiteSlots(9000, 9000, 0)}}),
        ("budget", {"drawn": DayCounter(MIDNIGHT // 86_400, 99, 99)}),
        ("budget", {"drawn": DayCounter(MIDNIGHT // 86_400, 100, 0)}),
        ("budget", {"sites": {"x": SiteBudget(claim_count=-1000)}}),
    ],
)
async def test_upgrade_keeps_the_barrier_and_the_count(field, changes):
    alliance = await run_timed_round()
    own = replace(
        alliance.driver.log.state, budget=Budget(1, DayCounter(MIDNIGHT // 86_400, 100, 100))
    )
    verify_upgrade(own, own, alliance.federation)
    forged = replace(own, **{field: replace(getattr(own, field), **changes)})
    with pytest.raises(RefusalError, match="lacks the barrier"):
        verify_upgrade(own, forged, alliance.federation)


async def test_site_without_entries_accepts_no_migrated_model():
    alliance = await run_timed_round()
    cohorts = alliance.driver.log.state.cohorts
    state = PublicState(
        next_index=1, federation=alliance.federation, round_index=0, cohorts=cohorts
    )
    verify_upgrade(PublicState(), state, alliance.federation)
    forged = replace(state, learner={"weights": np.ones(3)})
    with pytest.raises(RefusalError, match="a model without sums"):
        verify_upgrade(PublicState(), forged, alliance.federation)


async def test_request_that_waits_across_midnight_is_not_prepared():
    alliance = await run_timed_round()
    await alliance.set_time(MIDNIGHT + 86_399)
    participant, head_digest = (
        alliance.sites["a"].participant,
        alliance.driver.log.state.head_digest,
    )
    request = SyncRequest(get_versions(alliance.federation), head_digest, opening=Opening(1, True))
    async with participant._lock:
        task = asyncio.create_task(participant.handle(request))
        await asyncio.sleep(0)
        await alliance.set_time(MIDNIGHT + 86_400)
    assert (await task).status == "unavailable"
    assert (await participant.handle(request)).status == "ok"
