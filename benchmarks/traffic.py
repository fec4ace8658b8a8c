"""Bytes and CPU time of a round, by the number of sites.

    python -m benchmarks.traffic --sites 9 --sites 100 --feature-count 64

Both coordinators and their store are real processes. The sites share this process and keep their
data in memory, but each has two servers with real TLS links. They compute one after another and
without holds, so a round's duration says nothing. Bytes are all that the coordinators write, with
TLS, heartbeats, logs and their store. Prints one JSON line for each round, and one for idle time.
"""

import asyncio
import contextlib
import itertools
import json
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import click
import numpy as np
import psutil
import uvloop
from msgspec.structs import replace

from fedlabel.core import masks
from fedlabel.core.federation import SECONDS_PER_DAY, TimingSettings
from fedlabel.core.messages import Reply, Request
from fedlabel.errors import EarlyClaimError
from fedlabel.operations.cluster.local import ClusterSpec, LocalCluster, SiteSpec
from fedlabel.services.protocol.timings import describe_request
from fedlabel.services.site.uplink import Uplink
from fedlabel.storage.node.clock import ClockSetting
from fedlabel.storage.node.config import Role
from fedlabel.storage.node.federation_file import write_federation
from fedlabel.tools.benchmark.schedule import MIDNIGHT, create_calendar
from fedlabel.tools.benchmark.workload import CLASSES, Workload, generate_batch, get_true_class
from fedlabel.tools.simulation.in_process import (
    InProcessAlliance,
    InProcessSite,
    derive_masking_key,
)

_IDLE_SECONDS = 5.0


class Testbed:
    def __init__(self, cluster: LocalCluster, workload: Workload) -> None:
        self._cluster = cluster
        self._alliance = InProcessAlliance(cluster.federation, MIDNIGHT)
        self._coordinators = cluster.find_nodes(Role.COORDINATOR)
        self._lock = asyncio.Lock()
        self._request_names: list[str] = []
        self._site_cpu_seconds = 0.0
        counts = workload.list_site_frame_counts()
        for index, site in enumerate(self._alliance.sites.values()):
            site.pool.ingest(generate_batch(workload, sum(counts[:index]), counts[index]))

    async def measure_rounds(self, round_count: int) -> None:
        uplinks = [self._create_uplink(name) for name in self._cluster.find_nodes(Role.SITE_SERVER)]
        tasks = [asyncio.create_task(uplink.maintain_links()) for uplink in uplinks]
        while not all(all(uplink.get_link_states().values()) for uplink in uplinks):
            await asyncio.sleep(0.5)
        client = self._cluster.create_coordinator_client()
        client.set_rounds_paused(True)
        for index in range(round_count):
            now = MIDNIGHT + index * SECONDS_PER_DAY  # A large alliance draws only once a day.
            self._cluster.set_clock(ClockSetting(fixed_time=now), self._coordinators)
            await self._alliance.set_time(now)
            with self._measure(f"round {index}") as results:
                summary = await asyncio.to_thread(client.run_round, timeout_seconds=3600)
                while not summary["is_delivered"]:
                    summary = await asyncio.to_thread(client.get_round, summary["round_index"], 5)
                results |= {key: summary[key] for key in ("model_version", "releases_picks")}
            for site in self._alliance.sites.values():
                await label_queue(site, now)
                await asyncio.sleep(0.005)
        with self._measure("idle"):
            await asyncio.sleep(_IDLE_SECONDS)
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)

    def _create_uplink(self, server_name: str) -> Uplink:
        config = self._cluster.configs[server_name]
        site = self._alliance.sites[config.site or ""]

        async def handle_request(request: Request) -> Reply:
            async with self._lock:
                await asyncio.sleep(0.002)  # Lets all links answer their heartbeats.
                masks.is_signature_valid.cache_clear()  # Real sites do not share it.
                start_seconds = time.thread_time()
                reply = await site.participant.handle(request)
                self._site_cpu_seconds += time.thread_time() - start_seconds
            self._request_names.append(describe_request(request))
            return reply

        return Uplink(config, site.get_federation, handle_request)

    def _read_counters(self) -> np.ndarray:
        """Return each coordinator's written bytes, read bytes and CPU seconds."""
        processes = [psutil.Process(self._cluster.get_pid(name)) for name in self._coordinators]
        counters = [(item.io_counters(), item.cpu_times()) for item in processes]
        return np.array([(io.write_chars, io.read_chars, sum(cpu[:2])) for io, cpu in counters])

    @contextlib.contextmanager
    def _measure(self, name: str) -> Iterator[dict[str, object]]:
        self._request_names, self._site_cpu_seconds = [], 0.0
        start_counters, start_time = self._read_counters(), time.monotonic()
        site_count = len(self._alliance.sites)
        results: dict[str, object] = {"sites": site_count, "name": name}
        yield results
        written, read, cpu_seconds = (self._read_counters() - start_counters).T
        results |= {
            "seconds": round(time.monotonic() - start_time, 1),
            "sent_mb": np.round(written / 1e6, 1).tolist(),
            "received_mb": np.round(read / 1e6, 1).tolist(),
            "coordinator_cpu_seconds": np.round(cpu_seconds, 2).tolist(),
            "mean_site_cpu_seconds": round(self._site_cpu_seconds / site_count, 3),
            "requests": [
                f"{key} {len(list(group))}" for key, group in itertools.groupby(self._request_names)
            ],
        }
        print(json.dumps(results), flush=True)


async def label_queue(site: InProcessSite, now: float) -> None:
    """Each turn has another simulated expert, so that all fit at one time."""
    for expert in map(str, itertools.count()):
        with contextlib.suppress(EarlyClaimError):
            if not (assignment := await site.queue.claim(expert, now)):
                return
            label = CLASSES.index(get_true_class(assignment.frame.frame_id))
            await site.queue.save_label(assignment.assignment_id, expert, label)


def create_cluster(directory: Path, workload: Workload) -> LocalCluster:
    sites = [
        SiteSpec(f"site_{index}", 2, 8, create_calendar(8)) for index in range(workload.site_count)
    ]
    settings = {
        "timing": TimingSettings(pool_reply_seconds=0, step_reply_seconds=0),
        "daily_label_budget": max(2000, 100 * len(sites)),
    }
    spec = ClusterSpec(CLASSES, workload.feature_count, sites, settings)
    cluster = LocalCluster.create(directory, spec)
    members = tuple(
        replace(member, masking_key=derive_masking_key(member.name).public_key)
        for member in cluster.federation.members
    )
    write_federation(cluster.federation_file, replace(cluster.federation, members=members))
    return cluster


@click.command(help=__doc__)
@click.option("--sites", "site_counts", type=int, multiple=True, default=(9, 32, 100, 128))
@click.option("--feature-count", default=64)
@click.option("--frames", "frame_count", default=1_000_000, help="At all sites, without groups.")
@click.option("--rounds", "round_count", default=6)
def main(
    site_counts: tuple[int, ...], feature_count: int, frame_count: int, round_count: int
) -> None:
    for site_count in site_counts:
        workload = Workload(frame_count, feature_count, site_count, 1, size_exponent=0.5)
        with tempfile.TemporaryDirectory() as directory:
            cluster = create_cluster(Path(directory) / "cluster", workload)
            try:
                cluster.start(name for name, node in cluster.configs.items() if not node.site)
                uvloop.run(Testbed(cluster, workload).measure_rounds(round_count))
            finally:
                cluster.stop()


if __name__ == "__main__":
    main()
