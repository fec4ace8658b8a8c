"""A round that follows a prefetch reads almost nothing, and gives the same result."""

from unittest import mock

from msgspec.structs import replace

from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.core.noise import ExactNoise
from fedlabel.services.site.rounds.prefetch import RoundPrefetcher
from tests.support.protocol import create_alliance, list_assignments


async def prefetch_round(alliance, site):
    await site.participant.follow_log()
    prefetcher = RoundPrefetcher(
        site.participant, site.pool, ExactNoise(), lambda: alliance.time - 1
    )
    await prefetcher.prefetch_round()


async def create_scheduled_alliance(**settings):
    alliance = create_alliance(is_scheduled=True, **settings)
    timing = replace(alliance.federation.timing, manual_rounds=False)
    alliance.federation = replace(alliance.federation, timing=timing)
    await alliance.run_next_round()
    return alliance


async def test_prefetch_changes_no_entry_and_no_pick():
    results = []
    for prefetches in False, True:
        alliance = await create_scheduled_alliance()
        for _ in range(8):
            await alliance.finish_queues()
            for site in alliance.sites.values() if prefetches else ():
                await prefetch_round(alliance, site)
            await alliance.run_next_round()
        units = sorted(item.frame.unit for item in await list_assignments(alliance))
        results.append((alliance.driver.log.state.head_digest, units))
    assert results[0] == results[1] and results[0][1]


async def test_prefetch_is_repeated_after_an_erasure_and_not_otherwise(monkeypatch):
    alliance = await create_scheduled_alliance(daily_label_budget=200)
    site = alliance.sites["a"]
    # While the first batches grow, a round reads the pool only after its label sum.
    for _ in range(3):
        await alliance.finish_queues()
        alliance.time += SECONDS_PER_DAY  # The day's budget is used up.
        await alliance.run_next_round()
    await alliance.finish_queues()
    alliance.time += SECONDS_PER_DAY
    monkeypatch.setattr(site.pool, "scan", scan := mock.AsyncMock(wraps=site.pool.scan))
    prefetcher = RoundPrefetcher(site.participant, site.pool, ExactNoise(), lambda: alliance.time)
    for _ in range(2):
        await prefetcher.prefetch_round()
    assert scan.call_count == 1
    await site.participant.release_frames()
    await prefetcher.prefetch_round()
    assert scan.call_count == 2
