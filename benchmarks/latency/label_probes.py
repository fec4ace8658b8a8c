"""Simulated experts, and probes that each time one component of a label save."""

import os
import random
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import urllib3

from fedlabel import Client
from fedlabel.operations.cluster.local import LocalCluster

SITE_NAME = "site_0"
MEAN_THINK_SECONDS = 1.0
MEAN_PROBE_INTERVAL_SECONDS = 0.04

Samples = dict[str, list[tuple[float, float]]]
"""The monotonic start time and the duration of each operation, by name."""


def _sleep_unless_stopped(mean_seconds: float, stop_file: Path) -> bool:
    """Sleep for an exponential time. Return false as soon as `stop_file` exists."""
    deadline = time.monotonic() + random.expovariate(1 / mean_seconds)
    while not stop_file.exists():
        if (remaining_seconds := deadline - time.monotonic()) <= 0:
            return True
        time.sleep(min(remaining_seconds, 1.0))
    return False


def run_experts(directory: Path, stop_file: Path) -> tuple[Samples, list[tuple[str, str]]]:
    """Return the timings and each saved (frame id, label).

    `generator_lag` is how late a thread of this process resumes after a sleep.
    """
    cluster = LocalCluster(directory)
    samples: Samples = defaultdict(list)
    labels = []

    def label_frames(client: Client) -> None:
        client.get_session()
        while _sleep_unless_stopped(MEAN_THINK_SECONDS, stop_file):
            claim = client.claim_assignment()
            assert claim is not None, "the queue was not refilled in time"
            # A save right after its claim would never arrive while the server is stalled.
            delay_seconds = random.uniform(0, 0.2)
            due_time = time.monotonic() + delay_seconds
            time.sleep(delay_seconds)
            label, start_time = random.choice(claim["classes"]), time.monotonic()
            client.save_label(claim["assignment_id"], label)
            samples["label_save"].append((start_time, time.monotonic() - start_time))
            samples["generator_lag"].append((start_time, start_time - due_time))
            labels.append((claim["frame_id"], label))

    expert_count = len(cluster.description.get_site(SITE_NAME).expert_tokens)
    clients = [cluster.create_site_client(SITE_NAME, index) for index in range(expert_count)]
    with ThreadPoolExecutor(expert_count) as executor:
        list(executor.map(label_frames, clients))
    return samples, labels


def run_probes(directory: Path, stop_file: Path) -> Samples:
    """Time a static page (the server's event loop), a store read, and an fsync of 4 KiB."""
    cluster = LocalCluster(directory)
    url = cluster.description.get_site(SITE_NAME).urls[0]
    connections = urllib3.PoolManager(maxsize=2, ca_certs=str(cluster.ca_file))

    def repeat_probe(probe: Callable[[], object]) -> list[tuple[float, float]]:
        timings = []
        while _sleep_unless_stopped(MEAN_PROBE_INTERVAL_SECONDS, stop_file):
            start_time = time.monotonic()
            probe()
            timings.append((start_time, time.monotonic() - start_time))
        return timings

    with (directory / "fsync-probe").open("wb") as file, ThreadPoolExecutor(3) as executor:

        def sync_block() -> None:
            os.pwrite(file.fileno(), bytes(4096), 0)
            os.fdatasync(file.fileno())

        probes = {
            "event_loop": lambda: connections.request("GET", f"{url}/settings.js"),
            "store_read": lambda: connections.request("GET", f"{url}/health"),
            "fsync": sync_block,
        }
        return dict(zip(probes, executor.map(repeat_probe, probes.values()), strict=True))
