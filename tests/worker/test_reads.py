import signal

import numpy as np
import pytest
from msgspec.structs import replace

from fedlabel.services.site.evaluation.quality import QualityMonitor
from fedlabel.storage.pool.hashing import get_shards
from fedlabel.storage.pool.interface import PoolView
from tests.support.cluster import FEATURE_COUNT
from tests.support.worker_site import WorkerSite, assert_equal_scans, create_batch, list_units

LARGE_BATCH = create_batch(0, 30_000, group_count=50_000)


async def test_empty_pool_has_full_coverage(site: WorkerSite) -> None:
    scan = await site.pools[0].scan(await site.create_request())
    assert scan.coverage == 1
    assert len(await list_units(scan)) == 0
    assert (await site.pools[0].sample_features(PoolView(0, 0), 1.0, 0)).shape == (0, FEATURE_COUNT)


async def test_reads_match_the_single_process_pool(site: WorkerSite) -> None:
    site.configure_workers(site.workers)
    for batch in LARGE_BATCH, create_batch(1), create_batch(2):
        await site.upload_batch(batch)
    request = replace(await site.create_request(), view=PoolView(0, 2))
    units = await list_units(await site.reference.scan(request))
    request = replace(request, excluded_units=units[::7].copy())
    await assert_equal_scans(await site.pools[1].scan(request), await site.reference.scan(request))
    np.testing.assert_array_equal(
        await site.pools[1].sample_features(request.view, 0.1, 3),
        await site.reference.sample_features(request.view, 0.1, 3),
    )


async def test_a_round_can_use_more_scorers_than_workers_cache(site: WorkerSite) -> None:
    await site.upload_batch(LARGE_BATCH)
    base = await site.create_request()
    requests = [
        replace(base, scorer=replace(base.scorer, weights=np.roll(base.scorer.weights, shift)))
        for shift in range(4)
    ]
    scans = [await site.pools[0].scan(request) for request in requests]
    for scan, request in zip(scans, requests, strict=True):
        await assert_equal_scans(scan, await site.reference.scan(request))


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
async def test_replica_takes_over_between_steps(site: WorkerSite, signal_number: int) -> None:
    await site.upload_batch(LARGE_BATCH)
    request = await site.create_request()
    scan = await site.pools[0].scan(request)
    site.cluster.send_signal(site.workers[0], signal_number)
    await assert_equal_scans(scan, await site.reference.scan(request))
    await site.assert_matches_reference()


async def test_scan_survives_a_restart_of_all_workers(site: WorkerSite) -> None:
    await site.upload_batch(LARGE_BATCH)
    request = await site.create_request()
    scan = await site.pools[0].scan(request)
    for name in site.workers[:2]:
        site.cluster.kill([name])
        await site.restart_worker(name)
    await assert_equal_scans(scan, await site.reference.scan(request))


async def test_deadline_fixes_the_set_of_scored_shards(site: WorkerSite) -> None:
    site.configure_workers(site.workers[:3])
    await site.upload_batch(LARGE_BATCH)
    await site.assert_matches_reference()
    request = replace(await site.create_request(), deadline_seconds=3.0)
    for name in site.workers[:2]:
        site.cluster.send_signal(name, signal.SIGSTOP)
    scan = await site.pools[0].scan(request)
    for name in site.workers[:2]:
        site.cluster.send_signal(name, signal.SIGCONT)
    shards = (await site.read_manifest()).shards
    is_scored = np.array([site.workers[2] in shard.replicas for shard in shards])
    assert scan.coverage == is_scored.mean() == 8 / 12
    units = await list_units(await site.reference.scan(request))
    expected_units = units[is_scored[get_shards(units, len(shards))]]
    np.testing.assert_array_equal(await list_units(scan), expected_units)


async def test_an_outage_does_not_erase_drift(site: WorkerSite) -> None:
    await site.upload_batch(create_batch(0, group_count=10**9))
    await site.upload_batch(recent := create_batch(1, group_count=10**9))
    monitor = QualityMonitor(site.store, site.pools[0])
    expected = (await monitor.refresh_report()).drift
    assert expected.recent_unit_count == len(recent)
    await site.upload_batch(create_batch(2, 100, group_count=10**9))
    site.cluster.kill(site.workers[:2])
    assert (await monitor.refresh_report()).drift == expected
    for name in site.workers[:2]:
        await site.restart_worker(name)
    assert (await monitor.refresh_report()).drift.recent_unit_count == len(recent) + 100
