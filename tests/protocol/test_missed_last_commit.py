"""A suspended site resumes although the commit of its last round never reached it."""

import asyncio

import pytest
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.entries import Commit
from fedlabel.errors import UnavailableError
from tests.support.labels import seed_event_ids
from tests.support.protocol import create_alliance, create_member, get_label_versions, label_queue


async def suspend_and_resume(misses_commit, absent_round_count):
    """Return the encoded ledger of the resumed site."""
    alliance = create_alliance(tuple(map(create_member, "abcd")))
    site = alliance.sites["d"]
    await alliance.run_next_round()
    labeled = (await alliance.finish_queues())["d"]
    alliance.federation = replace(alliance.federation, suspended_sites=("d",))

    async def drop_commit(target, request):
        has_commit = any(isinstance(item.entry.action, Commit) for item in request.proposals)
        if target is site and has_commit:
            if not misses_commit:
                await target.participant.handle(request)
            raise UnavailableError("d is disconnected")
        return await target.participant.handle(request)

    alliance.intercept = drop_commit
    blocked_round = await alliance.start_blocked_round()
    blocked_round.cancel()
    await asyncio.wait([blocked_round])
    assert bool(site.participant.log.state.public.round) == misses_commit
    alliance.cut_off("d")
    for _ in range(absent_round_count):
        await alliance.run_next_round()
        await alliance.finish_queues()

    alliance.intercept = None
    alliance.federation = replace(alliance.federation, suspended_sites=())
    assert (await asyncio.wait_for(alliance.run_next_round(), 20)).state == "committed"
    assert await get_label_versions(site, labeled) == {2}
    assert await label_queue(site)
    return codec.encode(site.participant.log.state.ledger)


@pytest.mark.parametrize("absent_round_count", [1, 2])
async def test_a_site_that_missed_its_last_commit_resumes_with_the_same_ledger(absent_round_count):
    with seed_event_ids():
        expected = await suspend_and_resume(False, absent_round_count)
    with seed_event_ids():
        assert await suspend_and_resume(True, absent_round_count) == expected
