"""Time simulated cameras that each post one frame a second to one site, and count descriptors.

    python -m benchmarks.latency.cameras

A latency counts from the time at which its frame was due, so a backlog is included.
"""

import argparse
import time
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np

from benchmarks.latency.common import FEATURE_COUNT, list_processes, open_cluster, print_latency
from fedlabel import Client
from fedlabel.core.federation import TimingSettings
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.cluster.spec import create_site_specs
from fedlabel.storage.node.config import Role

SITE = "site_0"
HEADER = ",".join(["frame_id", "group_id", *(f"f{index}" for index in range(FEATURE_COUNT))])
WINDOW_COUNT = 4


def run_camera(client: Client, camera: int, start_time: float, frame_count: int) -> list[float]:
    generator, latencies = np.random.default_rng(camera), []
    start_time += generator.random()
    for index in range(frame_count):
        values = ",".join(map(str, generator.random(FEATURE_COUNT, np.float32)))
        body = f"{HEADER}\ncamera-{camera}-{index},pack-{camera}-{index // 16},{values}\n"
        time.sleep(max(0, start_time + index - time.monotonic()))
        assert client.upload_frames(body.encode())["accepted_count"] == 1
        latencies.append(time.monotonic() - start_time - index)
    return latencies


def measure_cameras(cluster: LocalCluster, options: argparse.Namespace) -> None:
    site = cluster.description.get_site(SITE)
    urls = site.urls if options.both_servers else site.urls[-1:]
    clients = [
        Client(urls[camera % len(urls)], site.operator_token, cluster.ca_file)
        for camera in range(options.cameras)
    ]
    frame_count = clients[0].get_status()["pool"]["frame_count"]
    roles = {role: list_processes(cluster, role, SITE) for role in (Role.SITE_SERVER, Role.WORKER)}
    descriptor_counts: dict[Role, list[int]] = {role: [] for role in roles}
    start_time = time.monotonic() + 0.2
    with ThreadPoolExecutor(options.cameras) as executor:
        futures = [
            executor.submit(run_camera, client, camera, start_time, options.seconds)
            for camera, client in enumerate(clients)
        ]
        while wait(futures, timeout=0.25).not_done:
            for role, processes in roles.items():
                descriptor_counts[role].append(max(process.num_fds() for process in processes))
    latencies = [latency for future in futures for latency in future.result()]
    assert clients[0].get_status()["pool"]["frame_count"] == frame_count + len(latencies)
    peaks = {
        role: [int(window.max()) for window in np.array_split(counts, WINDOW_COUNT)]
        for role, counts in descriptor_counts.items()
    }
    print_latency("camera_post", latencies, peak_descriptors_by_quarter=peaks)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cameras", type=int, default=50)
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--both-servers", action="store_true", help="As behind a load balancer.")
    options = parser.parse_args()
    with open_cluster(
        create_site_specs(3, 2), timing=TimingSettings(manual_rounds=True)
    ) as cluster:
        cluster.create_coordinator_client().run_round()
        measure_cameras(cluster, options)


if __name__ == "__main__":
    main()
