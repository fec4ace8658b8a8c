"""Time label saves by simulated experts at a site that also runs rounds and receives an upload.

    python -m benchmarks.latency.label_save

All experts work at that one site. Rounds run back to back, and the upload runs at full speed.
"""

import argparse
import multiprocessing
import random
import time
import uuid
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor, wait
from pathlib import Path
from threading import Event

from benchmarks.latency.common import (
    SITE_FRAME_COUNT,
    open_cluster,
    print_latency,
    write_frame_file,
)
from fedlabel import Client
from fedlabel.cluster.local import LocalCluster, SiteSpec
from fedlabel.federation import TimingSettings
from tests.support.api import queue_frames, send_request

SITE_NAME = "site_0"
FILE_ROW_COUNT = 1_000_000
REFILL_FRAME_COUNT = 1000
"""The queue stays below twice this, which is the default daily budget of all sites together."""
MEAN_THINK_SECONDS = 1.0


def label_frames(client: Client, stop_event: Event) -> list[tuple[str, str, float, float]]:
    """Return the frame id, the label, and the start and end time of each save."""
    saves = []
    while not stop_event.wait(random.expovariate(1 / MEAN_THINK_SECONDS)):
        claim = client.claim_assignment()
        assert claim is not None, "the queue was not refilled in time"
        # A save right after its claim would never arrive while the server is stalled.
        time.sleep(random.uniform(0, 0.2))
        label, start_time = random.choice(claim["classes"]), time.monotonic()
        client.save_label(claim["assignment_id"], label)
        saves.append((claim["frame_id"], label, start_time, time.monotonic()))
    return saves


def refill_queue(cluster: LocalCluster) -> None:
    site = cluster.description.get_site(SITE_NAME)
    queue = send_request(cluster, "GET", f"{site.urls[0]}/v1/queue", site.operator_token).json()
    if queue["queued_count"] < REFILL_FRAME_COUNT:
        queue_frames(cluster, SITE_NAME, [uuid.uuid4().hex for _ in range(REFILL_FRAME_COUNT)])


def run_load(directory: Path, paths: list[Path]) -> tuple[float, float, int]:
    """Upload `paths` during rounds. Return the start and end time, and the round count."""
    cluster = LocalCluster(directory)
    operator, coordinator = (
        cluster.create_site_client(SITE_NAME),
        cluster.create_coordinator_client(),
    )

    def upload_files() -> float:
        for path in paths:
            assert operator.upload_frames(path)["accepted_count"] == FILE_ROW_COUNT
        return time.monotonic()

    def run_rounds() -> int:
        round_count = 0
        while not upload.done():
            assert coordinator.run_round()["state"] == "committed"
            round_count += 1
        return round_count

    start_time = time.monotonic()
    with ThreadPoolExecutor(2) as executor:
        upload = executor.submit(upload_files)
        rounds = executor.submit(run_rounds)
        while wait([rounds], timeout=0.5).not_done:
            refill_queue(cluster)
    return start_time, upload.result(), rounds.result()


def measure_saves(cluster: LocalCluster, expert_count: int, file_count: int) -> None:
    paths = [cluster.directory / f"upload-{index}.parquet" for index in range(file_count)]
    first_frames = [100 * SITE_FRAME_COUNT + index * FILE_ROW_COUNT for index in range(file_count)]
    clients = [cluster.create_site_client(SITE_NAME, index) for index in range(expert_count)]
    stop_event = Event()
    with (
        ProcessPoolExecutor(4, multiprocessing.get_context("spawn")) as processes,
        ThreadPoolExecutor(expert_count) as threads,
    ):
        list(processes.map(write_frame_file, paths, first_frames, [FILE_ROW_COUNT] * file_count))
        experts = [threads.submit(label_frames, client, stop_event) for client in clients]
        try:
            time.sleep(4 * MEAN_THINK_SECONDS)
            load_start, load_end, round_count = processes.submit(
                run_load, cluster.directory, paths
            ).result()
        finally:
            stop_event.set()
    saves = [save for expert in experts for save in expert.result()]
    stored = cluster.create_site_client(SITE_NAME).list_labels()
    assert sorted(save[:2] for save in saves) == sorted(
        (item["frame_id"], item["label"]) for item in stored
    )
    print_latency(
        "label_save",
        [end - start for *_, start, end in saves if load_start <= start <= load_end],
        round_count=round_count,
        upload_frames_per_second=round(file_count * FILE_ROW_COUNT / (load_end - load_start)),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=9)
    parser.add_argument("--experts", type=int, default=120)
    parser.add_argument("--files", type=int, default=8, help="Files of a million frames each.")
    options = parser.parse_args()
    sites = [SiteSpec(SITE_NAME, worker_count=4, expert_count=options.experts)]
    sites += [SiteSpec(f"site_{index}") for index in range(1, options.sites)]
    timing = TimingSettings(manual_rounds=True)
    with open_cluster(sites, timing=timing) as cluster:
        cluster.create_coordinator_client().run_round()
        refill_queue(cluster)
        measure_saves(cluster, options.experts, options.files)


if __name__ == "__main__":
    main()
