"""A round that follows a prefetch reads almost nothing, and gives the same result."""

from msgspec.structs import replace

from fedlabel.core.noise import ExactNoise
from fedlabel.services.site.prefetch import RoundPrefetcher
from tests.support.protocol import create_alliance, list_assignments


async def prefetch_round(alliance, site):
    await site.participant.follow_log()
    prefetcher = RoundPrefetcher(
        site.participant, site.pool, ExactNoise(), lambda: alliance.time - 1
    )
    await prefetcher.prefetch_round()


async def create_scheduled_alliance():
    alliance = create_alliance(is_scheduled=True)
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


async def test_prefetch_fills_the_caches_that_replace_those_of_an_erasure():
    alliance = await create_scheduled_alliance()
    site = alliance.sites["a"]
    prefetcher = RoundPrefetcher(site.participant, site.pool, ExactNoise(), lambda: alliance.time)
    await site.participant.release_frames()
    empty_reader = site.participant.builder.pool_reader
    await prefetcher.prefetch_round()
    assert site.participant.builder.pool_reader is not empty_reader
