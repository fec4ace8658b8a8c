"""Random faults and membership changes while both site servers upload."""

import asyncio
import contextlib
import itertools
import os
import random
import signal

from fedlabel.errors import UnavailableError
from fedlabel.storage.pool.interface import PoolView
from tests.support.worker_site import (
    WorkerSite,
    assert_equal_scans,
    create_batch,
    create_scan_request,
    wait_until_true,
)

FAULT_COUNT = int(os.environ.get("FEDLABEL_POOL_FAULT_COUNT", "6"))


async def wait_for_two_copies(site: WorkerSite) -> None:
    """Wait until every file is on two nodes, so that the loss of one disk is survivable."""

    async def has_two_copies() -> bool:
        nodes = site.workers + site.servers
        names = [name for node in nodes for name in site.list_segment_names(node)]
        return all(names.count(name) >= 2 for name in (await site.read_manifest()).locate_files())

    await wait_until_true(has_two_copies)


async def inject_fault(site: WorkerSite, generator: random.Random) -> None:
    worker = generator.choice(generator.choice((await site.read_manifest()).shards).replicas)
    kind = generator.choice(["kill", "erase", "pause", "reconfigure"])
    if kind == "reconfigure":
        site.configure_workers(generator.sample(site.workers, generator.randint(2, 5)))
    elif kind == "pause":
        site.cluster.send_signal(worker, signal.SIGSTOP)
    else:
        await asyncio.to_thread(site.cluster.kill, [worker])
    await asyncio.sleep(generator.uniform(0, 2))
    if kind == "erase":
        site.erase_disk(worker)
    site.cluster.send_signal(worker, signal.SIGCONT)
    await site.restart_worker(worker)
    await wait_for_two_copies(site)


async def test_no_acknowledged_frame_is_lost_or_duplicated(site: WorkerSite) -> None:
    await site.upload_batch(create_batch(0))
    site.start_maintenance()
    seeds, is_finished = itertools.count(1), asyncio.Event()

    async def upload_batches(server_index: int) -> None:
        while not is_finished.is_set():
            batch, result = create_batch(next(seeds), 30), None
            while result is None:
                await asyncio.sleep(0.05)
                with contextlib.suppress(UnavailableError):
                    result = await site.pools[server_index].ingest([batch])
            assert result == site.reference.ingest(batch)

    async with asyncio.TaskGroup() as tasks:
        for server_index in (0, 1):
            tasks.create_task(upload_batches(server_index))
        generator = random.Random(0)
        for _ in range(FAULT_COUNT):
            await inject_fault(site, generator)
        is_finished.set()

    request = create_scan_request(PoolView(0, await site.reference.get_sequence()))

    async def has_full_coverage() -> bool:
        return (await site.pools[0].scan(request)).coverage == 1

    await wait_until_true(has_full_coverage)
    await assert_equal_scans(await site.pools[0].scan(request), await site.reference.scan(request))
    expected_count = sum(segment.row_count for segment in site.reference.segments)
    assert (await site.read_manifest()).count_frames() == expected_count
