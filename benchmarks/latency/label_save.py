"""Time label saves by simulated experts at a site that also runs rounds and receives an upload.

    python -m benchmarks.latency.label_save

All experts work at that one site. Each phase adds its loads: `rounds` runs rounds back to back,
`upload` sends files at full speed, and `same_server` sends them to the server that the experts use,
as when the other one is down. `flood` sends unknown tokens to that server, 2,000 a second.
"""

import argparse
import functools
import itertools
import multiprocessing
import time
import uuid
from concurrent.futures import Executor, Future, ProcessPoolExecutor, ThreadPoolExecutor, wait
from pathlib import Path
from typing import NamedTuple

import numpy as np
import urllib3

from benchmarks.latency.common import (
    SITE_FRAME_COUNT,
    open_cluster,
    print_latency,
    write_frame_file,
)
from benchmarks.latency.label_probes import SITE_NAME, Samples, run_experts, run_probes
from benchmarks.support.queues import queue_frames
from fedlabel import Client
from fedlabel.core.federation import TimingSettings
from fedlabel.operations.cluster.local import LocalCluster, SiteSpec

FILE_ROW_COUNT = 1_000_000
MIN_QUEUED_COUNT = 1000
"""Half of the default daily budget of all sites together."""
REFILL_INTERVAL_SECONDS = 0.25
FLOOD_CONNECTION_COUNT = 8
FLOOD_REQUESTS_PER_SECOND = 2000
WARM_UP_SECONDS = 4.0
PHASES = (
    "idle",
    "flood",
    "rounds",
    "upload",
    "upload+same_server",
    "rounds+upload",
    "rounds+upload+same_server",
)


class PhaseResult(NamedTuple):
    start_time: float
    end_time: float
    details: dict[str, object]


@functools.cache
def create_connections(ca_file: Path, token: str) -> urllib3.PoolManager:
    return urllib3.PoolManager(headers={"Authorization": f"Bearer {token}"}, ca_certs=str(ca_file))


def refill_queue(cluster: LocalCluster, frame_count: int) -> None:
    site = cluster.description.get_site(SITE_NAME)
    connections = create_connections(cluster.ca_file, site.operator_token)
    queue = connections.request("GET", f"{site.urls[0]}/v1/queue").json()
    if queue["queued_count"] < MIN_QUEUED_COUNT:
        queue_frames(cluster, SITE_NAME, [uuid.uuid4().hex for _ in range(frame_count)])


def write_upload_files(
    processes: Executor, directory: Path, file_count: int, clip_length: int
) -> list[Path]:
    paths = [directory / f"upload-{index}.parquet" for index in range(file_count)]
    first_frames = itertools.count(100 * SITE_FRAME_COUNT, FILE_ROW_COUNT)
    write_file = functools.partial(
        write_frame_file, row_count=FILE_ROW_COUNT, clip_length=clip_length
    )
    return list(processes.map(write_file, paths, first_frames))


def upload_files(cluster: LocalCluster, paths: list[Path], uses_first_server: bool) -> None:
    site = cluster.description.get_site(SITE_NAME)
    urls = site.urls[:1] if uses_first_server else site.urls
    with Client(urls, site.operator_token, cluster.ca_file) as client:
        for path in paths:
            assert client.upload_frames(path)["accepted_count"] == FILE_ROW_COUNT


def send_unknown_tokens(url: str, ca_file: Path, seconds: float) -> int:
    """Return the number of refused requests on one connection."""
    connections, start_time, count = create_connections(ca_file, "unknown"), time.monotonic(), 0
    while (elapsed := time.monotonic() - start_time) < seconds:
        time.sleep(max(0, count * FLOOD_CONNECTION_COUNT / FLOOD_REQUESTS_PER_SECOND - elapsed))
        headers = {"Authorization": "Bearer unknown", "X-Forwarded-For": uuid.uuid4().hex}
        response = connections.request("GET", f"{url}/v1/labels", headers=headers, retries=False)
        assert response.status in (401, 429)
        count += 1
    return count


def flood_server(cluster: LocalCluster, seconds: float) -> int:
    arguments = cluster.description.get_site(SITE_NAME).urls[0], cluster.ca_file, seconds
    with multiprocessing.get_context("spawn").Pool(FLOOD_CONNECTION_COUNT) as pool:
        return sum(pool.starmap(send_unknown_tokens, [arguments] * FLOOD_CONNECTION_COUNT, 1))


def run_rounds(cluster: LocalCluster, load: Future[None]) -> list[float]:
    """Run rounds until `load` is done, and return the seconds of each."""
    durations = []
    with cluster.create_coordinator_client() as coordinator:
        while not load.done():
            start_time = time.monotonic()
            assert coordinator.run_round()["state"] == "committed"
            durations.append(time.monotonic() - start_time)
    return durations


def run_phase(
    cluster: LocalCluster, phase: str, paths: list[Path], options: argparse.Namespace
) -> PhaseResult:
    start_time = time.monotonic()
    with ThreadPoolExecutor(2) as executor:
        if paths:
            load = executor.submit(upload_files, cluster, paths, "same_server" in phase)
        elif phase == "flood":
            load = executor.submit(flood_server, cluster, options.seconds)
        else:
            load = executor.submit(time.sleep, options.seconds)
        rounds = executor.submit(run_rounds, cluster, load) if "rounds" in phase else None
        end_times: list[float] = []
        load.add_done_callback(lambda _: end_times.append(time.monotonic()))
        while wait([rounds or load], timeout=REFILL_INTERVAL_SECONDS).not_done:
            refill_queue(cluster, options.refill_frames)
    load.result()
    details: dict[str, object] = {}
    if paths:
        seconds = end_times[0] - start_time
        details["frames_per_second"] = round(len(paths) * FILE_ROW_COUNT / seconds)
    if phase == "flood":
        details["refused_per_second"] = round(load.result() / options.seconds)
    if rounds:
        details["round_count"] = len(rounds.result())
        details["round_p50_max_s"] = np.percentile(rounds.result(), [50, 100]).round(2).tolist()
    return PhaseResult(start_time, end_times[0], details)


def print_phase(phase: str, result: PhaseResult, samples: Samples) -> None:
    durations = {
        name: [seconds for start, seconds in timings if result.start_time < start < result.end_time]
        for name, timings in samples.items()
    }
    saves = durations.pop("label_save")
    probes = {name: round(1e3 * np.percentile(values, 99), 1) for name, values in durations.items()}
    print_latency(phase, saves, **result.details, probe_p99_ms=probes)


def measure_saves(cluster: LocalCluster, options: argparse.Namespace) -> None:
    stop_file = cluster.directory / "stop"
    file_counts = [options.files if "upload" in phase else 0 for phase in options.phases]
    with ProcessPoolExecutor(8, multiprocessing.get_context("spawn")) as processes:
        paths = iter(
            write_upload_files(processes, cluster.directory, sum(file_counts), options.clip_length)
        )
        experts = processes.submit(run_experts, cluster.directory, stop_file)
        probes = processes.submit(run_probes, cluster.directory, stop_file)
        try:
            time.sleep(WARM_UP_SECONDS)
            results = [
                run_phase(cluster, phase, list(itertools.islice(paths, file_count)), options)
                for phase, file_count in zip(options.phases, file_counts, strict=True)
            ]
        finally:
            stop_file.touch()
    samples, labels = experts.result()
    stored = cluster.create_site_client(SITE_NAME).list_labels()
    assert sorted(labels) == sorted((item["frame_id"], item["label"]) for item in stored)
    for phase, result in zip(options.phases, results, strict=True):
        print_phase(phase, result, samples | probes.result())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=9)
    parser.add_argument("--experts", type=int, default=120)
    parser.add_argument("--phases", nargs="+", choices=PHASES, default=["rounds", "rounds+upload"])
    parser.add_argument("--files", type=int, default=16, help="Million-frame files in an upload.")
    parser.add_argument("--seconds", type=float, default=15, help="Of a phase without an upload.")
    parser.add_argument(
        "--refill-frames",
        type=int,
        default=42,
        help="Frames queued at once. The default is one round's budget for all sites.",
    )
    parser.add_argument(
        "--clip-length",
        type=int,
        default=1000,
        help="Of uploaded frames. With 16, the new units make a round learn a new encoder.",
    )
    options = parser.parse_args()
    sites = [SiteSpec(SITE_NAME, worker_count=4, expert_count=options.experts)]
    sites += [SiteSpec(f"site_{index}") for index in range(1, options.sites)]
    with open_cluster(sites, timing=TimingSettings(manual_rounds=True)) as cluster:
        cluster.create_coordinator_client().run_round()
        refill_queue(cluster, MIN_QUEUED_COUNT)
        measure_saves(cluster, options)


if __name__ == "__main__":
    main()
