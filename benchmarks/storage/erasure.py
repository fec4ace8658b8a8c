"""Time the erasure of one large group, and the slowest status request meanwhile.

python -m benchmarks.storage.erasure --frames 1000000
"""

import argparse
import json
import time
from concurrent.futures import ThreadPoolExecutor, wait

from benchmarks.latency.common import open_cluster
from benchmarks.storage.ingestion import SITE, write_frames
from fedlabel import Client
from fedlabel.core.federation import TimingSettings
from fedlabel.operations.cluster.spec import create_site_specs


def erase_group(client: Client, group_id: str) -> dict:
    start_time = time.monotonic()
    erasure = client.start_erasure(group_id=group_id)
    seconds = {"request": round(time.monotonic() - start_time, 1)}
    while erasure["stage"] != "done":
        time.sleep(0.5)
        erasure = client.get_erasure(erasure["erasure_id"])
        seconds.setdefault(erasure["stage"], round(time.monotonic() - start_time, 1))
    return {"frame_count": erasure["frame_count"], "seconds_until": seconds}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--frames", type=int, default=1_000_000)
    frame_count = parser.parse_args().frames
    timing = TimingSettings(manual_rounds=True)
    with open_cluster(create_site_specs(3, 2), timing=timing) as cluster:
        cluster.kill([name for name, config in cluster.configs.items() if config.site != SITE])
        client, latencies = cluster.create_site_client(SITE), []
        other_count = client.get_status()["pool"]["frame_count"]
        frames = range(frame_count, 2 * frame_count)
        client.upload_frames(write_frames(cluster.directory, frames, "list", frame_count))
        with ThreadPoolExecutor(1) as executor:
            result = executor.submit(erase_group, cluster.create_site_client(SITE), "clip-1")
            while wait([result], timeout=0.2).not_done:
                start_time = time.monotonic()
                client.get_status()
                latencies.append(time.monotonic() - start_time)
        assert client.get_status()["pool"]["frame_count"] == other_count
        print(json.dumps(result.result() | {"slowest_status_seconds": round(max(latencies), 2)}))


if __name__ == "__main__":
    main()
