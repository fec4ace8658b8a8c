import gc
import os
import resource
import shutil
import signal
from collections import Counter
from pathlib import Path

import pytest

from fedlabel.services.worker.client.pool_client import open_worker_links
from fedlabel.services.worker.manifest import KEY_PREFIX
from fedlabel.services.worker.messages import HEARTBEAT_PATH, Assignment, Heartbeat, WorkerReport
from fedlabel.storage.pool.merge import MIN_MERGE_COUNT
from tests.support.worker_site import WorkerSite, assert_equal_scans, create_batch, wait_until_true


def corrupt_file(path: Path) -> None:
    with path.open("r+b") as file:
        file.seek(path.stat().st_size // 2)
        file.write(b"\x55" * 4096)


async def assert_repaired(site: WorkerSite) -> None:
    """Check that the first worker regains all data, by killing the second."""
    site.start_maintenance()
    await site.wait_until_replicated(site.workers[:2])
    site.cluster.kill([site.workers[1]])
    await site.assert_matches_reference()


@pytest.mark.parametrize("row_count", [2000, 100], ids=["files", "log"])
@pytest.mark.parametrize("is_empty", [True, False])
async def test_stale_disk_never_answers_and_is_repaired(
    site: WorkerSite, tmp_path: Path, is_empty: bool, row_count: int
) -> None:
    worker = site.workers[0]
    await site.upload_batch(create_batch(0, row_count))
    shutil.copytree(site.get_directory(worker), tmp_path / "old")
    await site.upload_batch(create_batch(1, row_count))
    site.cluster.kill([worker])
    site.erase_disk(worker)
    if not is_empty:
        shutil.copytree(tmp_path / "old", site.get_directory(worker))
    await site.restart_worker(worker)
    await site.upload_batch(create_batch(1, row_count))
    await site.assert_matches_reference()
    await assert_repaired(site)


async def test_files_corrupted_during_a_round_are_repaired(site: WorkerSite) -> None:
    await site.upload_batch(create_batch(0))
    request = await site.create_request()
    scan = await site.pools[0].scan(request)
    truncated, *overwritten = site.list_files(site.workers[0])
    os.truncate(truncated, 10)
    for path in overwritten:
        corrupt_file(path)
    await assert_equal_scans(scan, await site.reference.scan(request))
    await assert_repaired(site)


@pytest.mark.parametrize("row_count", [2000, 500], ids=["files", "log"])
async def test_merge_detects_corruption_with_unchanged_metadata(
    site: WorkerSite, row_count: int
) -> None:
    for seed in range(MIN_MERGE_COUNT):
        await site.upload_batch(create_batch(seed, row_count))
    for path in site.get_directory(site.workers[0]).glob("segments/*"):
        status = path.stat()
        corrupt_file(path)
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    site.start_maintenance()

    async def is_compacted() -> bool:
        return (await site.pools[0].get_status()).segment_count == 8

    await wait_until_true(is_compacted)
    await site.stop_maintenance()
    await assert_repaired(site)


@pytest.mark.parametrize("row_count", [2000, 100], ids=["files", "log"])
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
async def test_upload_to_one_worker_survives_the_loss_of_its_disk(
    site: WorkerSite, signal_number: int, row_count: int
) -> None:
    await site.upload_batch(create_batch(0))
    site.cluster.send_signal(site.workers[0], signal_number)
    for seed in 1, 2:
        await site.upload_batch(create_batch(seed, row_count))
    site.cluster.kill(site.workers[:2])
    site.erase_disk(site.workers[1])
    for name in site.workers[:2]:
        await site.restart_worker(name)
    site.start_maintenance()

    async def has_no_hints() -> bool:
        return not site.list_files(site.servers[0])

    await wait_until_true(has_no_hints)
    await site.assert_matches_reference()


async def test_shards_leave_a_worker_that_cannot_write(site: WorkerSite) -> None:
    site.configure_workers(site.workers[:3])
    await site.upload_batch(create_batch(0))
    pid = site.cluster.get_pid(site.workers[0])
    assert pid is not None
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (1000, 1000))
    try:
        await site.upload_batch(create_batch(1))
        await site.assert_matches_reference()
        site.start_maintenance()
        await site.wait_until_replicated(site.workers[1:3])
    finally:
        site.cluster.kill(site.workers[:2])
    await site.assert_matches_reference()


async def test_shards_of_a_dead_worker_are_replicated_again(site: WorkerSite) -> None:
    site.configure_workers(site.workers[:3])
    await site.upload_batch(create_batch(0))
    site.cluster.kill([site.workers[2]])
    await assert_repaired(site)


async def test_workers_join_and_leave_during_uploads_and_scans(site: WorkerSite) -> None:
    await site.upload_batch(create_batch(0, 30_000, group_count=50_000))
    request = await site.create_request()
    first_scan = await site.pools[0].scan(request)
    site.start_maintenance()

    async def is_balanced() -> bool:
        await site.upload_batch(create_batch(await site.reference.get_sequence(), 20))
        await site.assert_matches_reference()
        shards = (await site.read_manifest()).shards
        loads = Counter(name for shard in shards for name in shard.replicas)
        return len(shards) == 16 and sorted(loads.values()) == expected_loads

    site.configure_workers(site.workers)
    expected_loads = [6, 6, 6, 7, 7]
    await wait_until_true(is_balanced)
    site.configure_workers(site.workers[2:])
    expected_loads = [10, 11, 11]
    await wait_until_true(is_balanced)
    site.cluster.kill(site.workers[:3])
    await site.assert_matches_reference()
    await assert_equal_scans(first_scan, await site.reference.scan(request))


async def test_emptied_store_deletes_no_file(site: WorkerSite) -> None:
    await site.upload_batch(create_batch(0))
    files = site.list_files(site.workers[0])
    await site.store.delete_range(KEY_PREFIX, KEY_PREFIX + "~")
    site.start_maintenance()

    async def has_fenced_old_files() -> bool:
        await site.pools[0].get_sequence()
        return (await site.read_manifest()).epoch >= 4

    await wait_until_true(has_fenced_old_files)
    assert site.list_files(site.workers[0]) == files


async def test_delayed_heartbeat_is_not_adopted(site: WorkerSite) -> None:
    async with open_worker_links(site.cluster.configs[site.servers[0]]) as links:

        async def send_heartbeat(epoch: int, token: int | None) -> int:
            heartbeat = Heartbeat(site.servers[0], Assignment("00", epoch, []), token)
            report = await links.call(site.workers[0], HEARTBEAT_PATH, heartbeat, WorkerReport, 60)
            return report.fencing_token

        old_token = await send_heartbeat(2, None)
        new_token = await send_heartbeat(2, old_token)
        assert new_token != old_token
        assert await send_heartbeat(1, old_token) == new_token


async def test_a_removed_worker_counts_as_no_replica(site: WorkerSite) -> None:
    site.configure_workers(site.workers[:3])
    await site.upload_batch(create_batch(0))
    site.start_maintenance()
    await site.wait_until_replicated(site.workers[:3])
    site.configure_workers(site.workers[:2])
    await site.wait_until_replicated(site.workers[:2])
    site.cluster.kill(site.workers[:2])

    async def has_no_reachable_worker() -> bool:
        return not any(item.is_reachable for item in (await site.pools[0].get_status()).workers)

    await wait_until_true(has_no_reachable_worker)
    status = await site.pools[0].get_status()
    assert status.unavailable_shard_count == status.shard_count


async def test_the_writer_of_a_hint_does_not_keep_it_open(site: WorkerSite) -> None:
    site.cluster.kill(site.workers[:1])
    await site.upload_batch(create_batch(0))
    hints = site.list_files(site.servers[0])
    assert hints
    gc.collect()
    assert str(hints[0].parent) not in Path("/proc/self/maps").read_text()
