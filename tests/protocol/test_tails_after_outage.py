"""Tails that were chosen while a site's workers were down must not select its whole pool."""

import pytest
from msgspec.structs import replace

from fedlabel.storage.pool.interface import PoolView
from fedlabel.storage.pool.memory import MemoryScan
from tests.support.protocol import (
    create_alliance,
    upload_frames,
)

MAX_FETCHED_COUNT = 4000


def hide_pool(monkeypatch, pool):
    scan, empty_view = pool.scan, PoolView(1, 0)
    monkeypatch.setattr(pool, "scan", lambda request: scan(replace(request, view=empty_view)))
    for name in "count_units", "sample_features":
        read = getattr(pool, name)
        monkeypatch.setattr(pool, name, lambda _, *rest, read=read: read(empty_view, *rest))


async def run_until_picks(alliance):
    for _ in range(96):
        await alliance.finish_queues()
        if (await alliance.run_next_round()).releases_picks:
            return
    pytest.fail("no round released picks")


def create_uneven_alliance():
    options = {"max_fetched_count": MAX_FETCHED_COUNT}
    alliance = create_alliance(is_scheduled=True, daily_label_budget=300, learner_options=options)
    upload_frames(alliance.sites["a"], 40_000, seed=10)
    return alliance


async def test_round_after_a_worker_outage_fetches_only_a_sample(monkeypatch):
    alliance, fetched_counts = create_uneven_alliance(), []
    await alliance.run_next_round()
    await alliance.set_time(alliance.time + 86_400)
    upload_frames(alliance.sites["b"], 10, seed=11)
    with monkeypatch.context() as outage:
        hide_pool(outage, alliance.sites["a"].pool)
        await run_until_picks(alliance)
    list_candidates = MemoryScan.list_candidates

    async def count_candidates(*arguments):
        candidates = await list_candidates(*arguments)
        fetched_counts.append(len(candidates.units))
        return candidates

    monkeypatch.setattr(MemoryScan, "list_candidates", count_candidates)
    await run_until_picks(alliance)
    assert MAX_FETCHED_COUNT / 2 < max(fetched_counts) < 2 * MAX_FETCHED_COUNT
