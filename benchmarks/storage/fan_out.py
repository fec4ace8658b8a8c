"""Times the pool reads of one site by worker count, without the protocol around them.

Usage, from the repository root: python -m benchmarks.storage.fan_out --workers 110
"""

import asyncio
import json
import signal
import statistics
import tempfile
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from unittest import mock

import click
import numpy as np
import psutil
import uvloop

from fedlabel.services.worker.client import reads, remote_scan
from tests.support.cluster import create_test_cluster
from tests.support.worker_site import WorkerSite, create_batch

IDLE_SECONDS = 10


async def measure_milliseconds(operation: Callable[[], Awaitable], repeat_count: int = 21) -> float:
    durations = []
    for _ in range(repeat_count):
        start_time = time.perf_counter()
        await operation()
        durations.append(time.perf_counter() - start_time)
    return round(1000 * statistics.median(durations), 1)


async def measure_steps(site: WorkerSite) -> dict[str, float]:
    pool, request = site.pools[0], await site.create_request()
    results = {"scan_ms": await measure_milliseconds(lambda: pool.scan(request))}
    scan = await pool.scan(request)
    broad_edges = np.array([0, 2**63], np.uint64)
    narrow_edges = (await scan.list_candidates(0, 500)).keys[::-50]
    results["broad_histogram_ms"] = await measure_milliseconds(lambda: scan.count_bins(broad_edges))
    results["narrow_histogram_ms"] = await measure_milliseconds(
        lambda: scan.count_bins(narrow_edges)
    )
    return results


async def measure_failover(site: WorkerSite, signal_number: int) -> float:
    """Return the time of the first scan after one worker has received the signal."""
    request = await site.create_request()

    async def scan_all_shards() -> None:
        assert (await site.pools[0].scan(request)).coverage == 1

    await asyncio.sleep(5)  # A heartbeat clears the suspicion that the previous fault has left.
    site.cluster.send_signal(site.workers[0], signal_number)
    milliseconds = await measure_milliseconds(scan_all_shards, repeat_count=1)
    site.cluster.send_signal(site.workers[0], signal.SIGCONT)
    return milliseconds


async def measure_idle_workers(site: WorkerSite) -> dict[str, float]:
    processes = [psutil.Process(site.cluster.get_pid(name)) for name in site.workers]

    def get_cpu_seconds() -> float:
        return statistics.fmean(sum(process.cpu_times()[:2]) for process in processes)

    start_seconds = get_cpu_seconds()
    await asyncio.sleep(IDLE_SECONDS)
    cpu_percent = 100 * (get_cpu_seconds() - start_seconds) / IDLE_SECONDS
    private_bytes = statistics.fmean(process.memory_full_info().uss for process in processes)
    return {"cpu_percent": round(cpu_percent, 2), "private_megabytes": round(private_bytes / 1e6)}


async def measure_site(site: WorkerSite) -> dict[str, object]:
    async with site.open_pools():
        site.configure_workers(site.workers)
        await site.upload_batch(create_batch(0, 200_000, group_count=10**9))
        site.start_maintenance()
        results: dict[str, object] = {"steps": await measure_steps(site)}
        with mock.patch.multiple(remote_scan, SITE_TAIL_LENGTH=1, MIN_SHARD_TAIL_LENGTH=1):
            results["steps_with_a_tail_of_1"] = await measure_steps(site)
        results["idle_worker"] = await measure_idle_workers(site)
        results["frozen_worker_ms"] = await measure_failover(site, signal.SIGSTOP)
        with mock.patch.object(reads, "MIN_HEDGE_DELAY_SECONDS", 60):
            results["frozen_worker_without_hedging_ms"] = await measure_failover(
                site, signal.SIGSTOP
            )
        results["killed_worker_ms"] = await measure_failover(site, signal.SIGKILL)
        return results


@click.command(context_settings={"show_default": True})
@click.option("--workers", "worker_count", default=22)
def main(worker_count: int) -> None:
    with tempfile.TemporaryDirectory(prefix="fedlabel-fan-out-") as directory:
        cluster = create_test_cluster(Path(directory), worker_count=worker_count)
        try:
            print(json.dumps(uvloop.run(measure_site(WorkerSite(cluster)))))
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
