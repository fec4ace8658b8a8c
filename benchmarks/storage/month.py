"""Count the bytes that a month of uploads makes one replica write, for each byte that it keeps.

    python -m benchmarks.storage.month policy
    python -m benchmarks.storage.month site --frames 40000000

`policy` applies the merge policy to the segment sizes of one shard, with a commit for each pack.
`site` sends the packs to a real site as fast as it accepts them, and reports five times. Its
bytes include the cache of encoded frames. Concurrent packs share a commit there, and start larger.
"""

import argparse
import asyncio
import json
import time
from collections.abc import Iterator

import numpy as np
import uvloop

from benchmarks.latency.common import list_processes, open_cluster, print_latency
from benchmarks.storage.small_uploads import SITE, Uploader, generate_files
from fedlabel.core.federation import TimingSettings
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.cluster.spec import create_site_specs
from fedlabel.storage.node.config import Role
from fedlabel.storage.pool.merge import MIN_MERGE_COUNT, select_merge

DAY_COUNT = 30
REPORT_COUNT = 5
PACK_FRAME_COUNT = 96
SHARD_COUNT = 8
HEADER_BYTES = 1000
"""Of a segment, with its record in the log."""
FINGERPRINT_BYTES = 16
TEXT_BYTES = 18


def simulate_policy(pack_count: int, feature_count: int) -> None:
    """A pack's rows belong to one shard, and its fingerprints to all."""
    has_rows = np.random.default_rng(0).integers(SHARD_COUNT, size=pack_count) == 0
    row_bytes = PACK_FRAME_COUNT * (4 * feature_count + TEXT_BYTES)
    contents = has_rows * row_bytes + PACK_FRAME_COUNT * FINGERPRINT_BYTES // SHARD_COUNT
    sizes, written_bytes, max_count = [], 0, 0
    for content_bytes in contents.tolist():
        sizes.append(content_bytes + HEADER_BYTES)
        written_bytes, max_count = written_bytes + sizes[-1], max(max_count, len(sizes))
        while len(sizes) >= MIN_MERGE_COUNT and (indices := select_merge(sizes)):
            merged_bytes = sum(sizes.pop(index) - HEADER_BYTES for index in reversed(indices))
            sizes.append(merged_bytes + HEADER_BYTES)
            written_bytes += sizes[-1]
    ratio = round(written_bytes / int(contents.sum()), 2)
    print(json.dumps({"written_bytes_per_byte": ratio, "max_segments_per_shard": max_count}))


async def upload_month(
    cluster: LocalCluster, files: Iterator[bytes], pack_count: int, camera_count: int, days: int
) -> None:
    uploader = Uploader(cluster, cluster.description.get_site(SITE).urls[-1])
    client, worker = cluster.create_site_client(SITE), list_processes(cluster, Role.WORKER, SITE)[0]
    first_pool, first_bytes = client.get_status()["pool"], worker.io_counters().write_bytes

    async def run_camera(indices: Iterator[int], latencies: list[float]) -> None:
        for _ in indices:
            body, start_time = next(files), time.monotonic()
            while (status := (await uploader.post_file(body))[0]) != 200:
                assert status in (0, 429, 503), status
                await asyncio.sleep(0.1)
            latencies.append(time.monotonic() - start_time)

    for index in range(1, REPORT_COUNT + 1):
        indices, latencies = iter(range(pack_count * days // DAY_COUNT // REPORT_COUNT)), []
        start_time = time.monotonic()
        await asyncio.gather(*(run_camera(indices, latencies) for _ in range(camera_count)))
        rate, pool = len(latencies) / (time.monotonic() - start_time), client.get_status()["pool"]
        frame_count = pool["frame_count"] - first_pool["frame_count"]
        assert frame_count == index * len(latencies) * PACK_FRAME_COUNT
        written_bytes = worker.io_counters().write_bytes - first_bytes
        stored_bytes = pool["byte_count"] - first_pool["byte_count"]
        print_latency(
            f"day {index * days // REPORT_COUNT}",
            latencies,
            uploads_per_second=round(rate),
            segment_count=pool["segment_count"],
            written_bytes_per_byte=round(written_bytes / stored_bytes, 2),
        )
    uploader.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=["policy", "site"])
    parser.add_argument("--frames", type=int, default=40_000_000, help="In the whole month.")
    parser.add_argument("--days", type=int, default=DAY_COUNT, help="For `site`: stop after these.")
    parser.add_argument("--feature-count", type=int, default=64, help="For `policy`.")
    parser.add_argument("--cameras", type=int, default=32, help="For `site`.")
    options = parser.parse_args()
    pack_count = options.frames // PACK_FRAME_COUNT
    if options.mode == "policy":
        simulate_policy(pack_count, options.feature_count)
        return
    timing, files = TimingSettings(manual_rounds=True), generate_files(PACK_FRAME_COUNT, "parquet")
    with open_cluster(create_site_specs(3, 2), timing=timing) as cluster:
        cluster.create_coordinator_client().run_round()
        cluster.kill([name for name, config in cluster.configs.items() if config.site != SITE])
        uvloop.run(upload_month(cluster, files, pack_count, options.cameras, options.days))


if __name__ == "__main__":
    main()
