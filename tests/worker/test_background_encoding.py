"""Workers encode every replica between scans."""

import time
from threading import Lock

from msgspec.structs import replace

from fedlabel.services.worker.client.links import WorkerLinks
from fedlabel.services.worker.server.queries import QueryRunner
from fedlabel.services.worker.storage import SegmentStorage
from fedlabel.storage.pool import cache
from tests.support.pools import SALT, create_region_map, create_tails
from tests.support.worker_site import assert_equal_scans, create_batch, wait_until_true


async def wait_for_encodings(site, encoder_count):
    """Return the files, once each replica of each segment has `encoder_count` encodings."""

    def list_encoded(name):
        return sorted(site.get_directory(name).glob("encoded/*.encoded"))

    async def is_encoded():
        shards = (await site.read_manifest()).shards
        digests = [entry.digest.hex() for shard in shards for entry in shard.segments]
        return all(
            [path.name.split(".")[0] for path in list_encoded(name)]
            == sorted(digests * encoder_count)
            for name in site.workers[:2]
        )

    await wait_until_true(is_encoded)
    return {path for name in site.workers[:2] for path in list_encoded(name)}


async def test_next_encoder_is_applied_to_uploads_after_restarts_and_on_new_disks(site):
    site.start_maintenance()
    await site.upload_batch(create_batch(0, 12_000))
    request = await site.create_request()
    scorer = request.scorer
    encoder = replace(scorer.encoder, scales=2 * scorer.encoder.scales)
    await site.pools[0].scan(replace(request, scorer=replace(scorer, next_encoder=encoder)))
    await wait_for_encodings(site, 2)

    site.cluster.kill(site.workers[:2])
    site.erase_disk(site.workers[1])
    for name in site.workers[:2]:
        await site.restart_worker(name)
    await site.upload_batch(create_batch(1, 12_000))
    paths = await wait_for_encodings(site, 2)

    request = replace(await site.create_request(), scorer=replace(scorer, encoder=encoder))
    await assert_equal_scans(await site.pools[0].scan(request), await site.reference.scan(request))
    assert await wait_for_encodings(site, 1) < paths


async def test_workers_sample_the_regions_of_a_new_map_and_of_later_uploads(site):
    site.start_maintenance()
    tails = replace(create_tails(rate=0.0), regions=(1, 6), region_rates=(0.5, 1.0))
    for seed in range(2):
        await site.upload_batch(create_batch(seed, 6000))
        request = await site.create_request()
        region_map = create_region_map(request.scorer.encoder.feature_count, seed)
        request = replace(request, scorer=replace(request.scorer, region_map=region_map))
        scans = [await pool.scan(request) for pool in (site.pools[0], site.reference)]
        actual, expected = [await scan.list_candidates(tails, SALT, False) for scan in scans]
        assert len(expected.units) > 50
        assert actual.units.tolist() == expected.units.tolist()


async def test_scan_that_encodes_past_its_deadline_skips_no_shard(site, monkeypatch):
    def compute_slowly(*arguments):
        with encoding_lock:
            time.sleep(0.2)
            return compute_entry(*arguments)

    async def call_worker(_, worker, path, request, *__):
        return await runners[worker].run_request(request)

    await site.upload_batch(create_batch(0, 12_000))
    request = replace(await site.create_request(), deadline_seconds=1.0)
    expected = await site.reference.scan(request)
    encoded, encoding_lock, compute_entry = cache.EncodedCache(None), Lock(), cache._compute_entry
    runners = {
        name: QueryRunner(SegmentStorage(site.get_directory(name)), encoded)
        for name in site.workers[:2]
    }
    monkeypatch.setattr(cache, "_compute_entry", compute_slowly)
    monkeypatch.setattr(WorkerLinks, "call", call_worker)
    scan = await site.pools[0].scan(request)
    assert scan.coverage == 1
    await assert_equal_scans(scan, expected)
