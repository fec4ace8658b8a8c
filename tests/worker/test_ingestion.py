import asyncio
import dataclasses
import signal
from collections.abc import Mapping

import numpy as np
import pyarrow as pa
import pytest

from fedlabel.errors import UnavailableError
from fedlabel.services.worker.client.writes import SegmentWriter
from fedlabel.services.worker.manifest import RECENT_UPLOAD_COUNT
from fedlabel.services.worker.segment_log import get_log_path
from fedlabel.services.worker.transport import CHUNK_BYTES
from fedlabel.storage.pool.interface import PoolView
from fedlabel.storage.tables.frames import IngestResult
from tests.support.worker_site import WorkerSite, create_batch, wait_until_true


async def allow_commit():
    return {}


async def count_files(results):
    return {}, {"file_count": str(len(results)).encode()}


async def test_duplicates_are_found_across_shards_and_servers(site: WorkerSite) -> None:
    batch, other = create_batch(0), create_batch(1)
    await site.upload_batch(batch)
    same_ids = dataclasses.replace(other, frame_ids=batch.frame_ids)
    same_vectors = dataclasses.replace(other, features=batch.features)
    result = await site.pools[1].ingest([batch, same_ids, same_vectors])
    assert (result.accepted_count, result.duplicate_count) == (0, 2 * len(batch))
    assert (result.rejected_count, result.rejections[1].row) == (len(batch), 2)
    assert result.rejections[1].frame_id == batch.frame_ids[1].as_py()
    assert await site.pools[0].get_sequence() == 1


async def test_concurrent_servers_accept_each_frame_once(site: WorkerSite) -> None:
    site.start_maintenance()
    batches = [create_batch(seed, 200) for seed in range(12)]
    results = await asyncio.gather(
        *(site.pools[0].ingest([batch]) for batch in batches),
        *(site.pools[1].ingest([batch]) for batch in batches[:2] + batches[:1:-1]),
    )
    assert sum(result.accepted_count for result in results) == 2400
    assert (await site.pools[0].get_status()).frame_count == 2400


@pytest.mark.parametrize("later_count", [0, RECENT_UPLOAD_COUNT + 1])
async def test_commit_with_a_lost_reply_counts_once(
    site: WorkerSite, monkeypatch: pytest.MonkeyPatch, later_count: int
) -> None:
    commit = site.store.commit

    async def commit_twice(expected: Mapping[str, int], writes: Mapping[str, bytes]) -> int | None:
        monkeypatch.setattr(site.store, "commit", commit)
        await commit(expected, writes)
        for seed in range(1, 1 + later_count):
            await site.pools[1].ingest([create_batch(seed, 5)])
        return await commit(expected, writes)

    await site.pools[0].get_sequence()
    monkeypatch.setattr(site.store, "commit", commit_twice)
    assert await site.pools[0].ingest([create_batch(0)]) == site.reference.ingest(create_batch(0))
    assert await site.pools[0].get_sequence() == 1 + later_count


async def test_paused_writer_cannot_commit_collected_files(
    site: WorkerSite, monkeypatch: pytest.MonkeyPatch
) -> None:
    await site.pools[0].get_sequence()
    commit = site.store.commit

    async def has_no_files() -> bool:
        return not any(map(site.list_files, site.workers))

    async def commit_late(expected: Mapping[str, int], writes: Mapping[str, bytes]) -> int | None:
        monkeypatch.setattr(site.store, "commit", commit)
        assert not await has_no_files()
        site.maintenance_tasks.append(asyncio.create_task(site.pools[0].run_maintenance()))
        await wait_until_true(has_no_files)
        return await commit(expected, writes)

    monkeypatch.setattr(site.store, "commit", commit_late)
    assert await site.pools[1].ingest([create_batch(0)]) == site.reference.ingest(create_batch(0))
    await site.assert_matches_reference()


async def test_expired_unit_never_returns(site: WorkerSite) -> None:
    expired = create_batch(0, group_count=50)
    await site.upload_batch(expired)
    await site.upload_batch(dataclasses.replace(create_batch(1), group_ids=None))
    await site.pools[0].expire_units(2)
    await site.reference.expire_units(2)
    site.start_maintenance()

    async def is_deleted() -> bool:
        return (await site.pools[0].get_status()).frame_count == 2000

    await wait_until_true(is_deleted)
    await site.upload_batch(expired)
    await site.upload_batch(create_batch(2, group_count=50))
    assert await site.pools[0].count_units(PoolView(2, 3)) == 2000
    await site.assert_matches_reference(min_sequence=2)


async def test_new_frames_of_expired_units_count_as_duplicates(site: WorkerSite) -> None:
    await site.pools[0].ingest([create_batch(0, 10, group_count=1)])
    await site.pools[0].expire_units(2)
    batch = create_batch(1, 20, group_count=2)
    result = await site.pools[0].ingest([batch])
    assert result.duplicate_count == batch.group_ids.to_pylist().count("group-0") > 0
    assert result.accepted_count == batch.group_ids.to_pylist().count("group-1") > 0


async def test_upload_is_refused_if_deduplication_could_miss(site: WorkerSite) -> None:
    await site.upload_batch(create_batch(0))
    site.cluster.kill(site.workers[:1])
    site.list_files(site.workers[1])[0].unlink()
    with pytest.raises(UnavailableError, match="1 of 8 shards"):
        await site.pools[0].ingest([create_batch(0)])


async def test_find_frames_returns_the_uploaded_columns(site: WorkerSite) -> None:
    image_uris = pa.array(["a.png", "b.png", None])
    batch = dataclasses.replace(create_batch(0, 3), image_uris=image_uris)
    await site.upload_batch(batch)
    (frame,) = await site.pools[1].find_frames(["frame-0-1", "unknown"])
    assert (frame.frame_id, frame.image_uri) == ("frame-0-1", "b.png")
    np.testing.assert_array_equal(frame.features, batch.features[1])


async def test_pipelined_batches_equal_sequential_ones(site: WorkerSite) -> None:
    batches = [create_batch(seed) for seed in (0, 0, 1, 2, 1, 3)]
    expected = sum(map(site.reference.ingest, batches), IngestResult())
    assert await site.pools[0].ingest(batches) == expected
    await site.assert_matches_reference(min_sequence=2)


async def test_batch_is_no_duplicate_of_a_failed_one(
    site: WorkerSite, monkeypatch: pytest.MonkeyPatch
) -> None:
    await site.pools[0].get_sequence()
    commit = site.store.commit

    async def fail_once(*_: object) -> None:
        monkeypatch.setattr(site.store, "commit", commit)
        await asyncio.sleep(0.5)
        raise UnavailableError("the store is down")

    monkeypatch.setattr(site.store, "commit", fail_once)
    uploads = [site.pools[0].ingest([create_batch(0)]) for _ in range(2)]
    results = await asyncio.gather(*uploads, return_exceptions=True)
    assert results.count(site.reference.ingest(create_batch(0))) == 1
    await site.assert_matches_reference()


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
async def test_large_segments_are_stored_with_one_worker_down(
    site: WorkerSite, signal_number: int
) -> None:
    site.cluster.send_signal(site.workers[0], signal_number)
    await site.upload_batch(create_batch(0, 200_000))
    assert site.list_files(site.workers[1])[0].stat().st_size > CHUNK_BYTES
    await site.assert_matches_reference()


async def test_pipelines_of_both_servers_accept_each_frame_once(site: WorkerSite) -> None:
    batches = [create_batch(seed, 200) for seed in range(16)]
    results = await asyncio.gather(
        site.pools[0].ingest(batches), site.pools[1].ingest(batches[::-1])
    )
    assert sum(result.accepted_count for result in results) == 3200
    assert (await site.pools[0].get_status()).frame_count == 3200


async def test_batch_without_valid_rows_does_not_end_the_upload(site: WorkerSite) -> None:
    rejected = dataclasses.replace(create_batch(0).take_rows(np.arange(0)), rejected_count=7)
    assert await site.pools[0].ingest([rejected, create_batch(1)]) == IngestResult(2000, 0, 7)


async def test_small_uploads_of_one_group_share_a_commit(site: WorkerSite) -> None:
    batches = [create_batch(seed, 1 + seed % 3) for seed in range(30)]
    batches[::2] = [dataclasses.replace(batch, group_ids=None) for batch in batches[::2]]
    results, is_attached = await site.pools[0].ingest_group(2 * batches, allow_commit, count_files)
    assert is_attached and (await site.store.get("file_count")).value == b"60"
    for batch, first, repeat in zip(batches, results[:30], results[30:], strict=True):
        ungrouped_count = len(batch) * (batch.group_ids is None)
        assert {first, repeat} == {
            IngestResult(*counts, ungrouped_count=ungrouped_count)
            for counts in [(len(batch), 0), (0, len(batch))]
        }
        (frame,) = await site.pools[1].find_frames([batch.frame_ids[0].as_py()])
        np.testing.assert_array_equal(frame.features, batch.features[0])
        assert frame.group_id == (batch.group_ids and batch.group_ids[0].as_py())
    assert await site.pools[0].get_sequence() == 1
    assert not any(map(site.list_files, site.workers))
    assert not (await site.pools[0].ingest_group(batches, allow_commit, count_files)).is_attached


async def test_groups_of_both_servers_do_not_conflict(site, monkeypatch):
    await site.upload_batch(create_batch(100, 5))
    append_segments, write_counts = SegmentWriter.append_segments, []

    async def count_and_append(*arguments):
        write_counts.append(1)
        return await append_segments(*arguments)

    async def upload_groups(pool, seeds):
        for seed in seeds:
            await pool.ingest_group([create_batch(seed, 5)], allow_commit, count_files)

    monkeypatch.setattr(SegmentWriter, "append_segments", count_and_append)
    await asyncio.gather(*map(upload_groups, site.pools, [range(20), range(20, 40)]))
    assert await site.pools[0].get_sequence() == 41
    assert len(write_counts) < 50  # A lease can expire on a slow machine.


@pytest.mark.parametrize("crash_point", ["one_append", "both_appends", "commit"])
async def test_small_upload_is_atomic_if_all_processes_crash(site, monkeypatch, crash_point):
    await site.upload_batch(create_batch(0, 100))
    batch, workers, commit = create_batch(1, 100), site.workers[:2], site.store.commit

    async def crash(expected, writes):
        if crash_point == "commit":
            await commit(expected, writes)
        site.cluster.kill(workers)
        raise UnavailableError("the server has crashed")

    if crash_point == "one_append":
        site.cluster.kill(workers[:1])
    with monkeypatch.context() as patch, pytest.raises(UnavailableError, match="crashed"):
        patch.setattr(site.store, "commit", crash)
        await site.pools[0].ingest([batch])
    for worker in workers:
        with get_log_path(site.get_directory(worker)).open("ab") as file:
            file.write(b"FLOG torn")
        await site.restart_worker(worker)
    if crash_point == "commit":
        site.reference.ingest(batch)
    await site.assert_matches_reference()
    assert await site.pools[1].ingest([batch]) == site.reference.ingest(batch)
    site.start_maintenance()
    await site.wait_until_replicated(workers)
    for worker in workers:
        site.cluster.kill([worker])
        await site.assert_matches_reference()
        await site.restart_worker(worker)


async def test_upload_waits_for_a_repaired_replica_instead_of_a_lost_host(site: WorkerSite) -> None:
    await site.upload_batch(create_batch(0))
    survivor, lost = site.workers[:2]
    site.cluster.send_signal(lost, signal.SIGSTOP)
    path = site.list_files(survivor)[0]
    moved_path = path.rename(path.with_suffix(".moved"))
    asyncio.get_running_loop().call_later(2, moved_path.rename, path)
    async with asyncio.timeout(30):
        await site.upload_batch(create_batch(1))
