"""Bytes and CPU time of rounds that train and pick, by the number of sites.

    python -m benchmarks.traffic --sites 9 --sites 100 --feature-count 64

The sites share this process and keep their data in memory. They compute one after another and
without holds, so a round's duration says nothing. Every message is encoded and decoded. With
--real-coordinators, both coordinators and their store are processes, and each site has two servers
with TLS links to them. Prints one JSON line for each round. See journal/linear-traffic.md.
"""

import asyncio
import contextlib
import functools
import itertools
import json
import tempfile
import time
from collections import Counter
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

import click
import numpy as np
import psutil
import uvloop
from msgspec.structs import replace

from fedlabel.core import codec, masks
from fedlabel.core.federation import SECONDS_PER_DAY, Federation, TimingSettings
from fedlabel.core.messages import Answer, Call, Reply, Request
from fedlabel.errors import EarlyClaimError
from fedlabel.operations.cluster.local import ClusterSpec, LocalCluster, SiteSpec
from fedlabel.services.protocol.timings import describe_request
from fedlabel.services.site.rounds.uplink import Uplink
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

_EXPERT_COUNT = 8
_TIMED_SITE = "site_1"
_IDLE_SECONDS = 10.0


class MeteredAlliance(InProcessAlliance):
    def __init__(self, federation: Federation, workload: Workload) -> None:
        super().__init__(federation, MIDNIGHT)
        self._lock = asyncio.Lock()
        self._totals: dict[str, float] = {}
        self._request_names: list[str] = []
        counts = workload.list_site_frame_counts()
        for index, site in enumerate(self.sites.values()):
            site.pool.ingest(generate_batch(workload, sum(counts[:index]), counts[index]))

    async def call(self, site_name: str, request: Request) -> Reply:
        async with self._lock:
            await asyncio.sleep(0)  # Lets real links answer their heartbeats.
            if site_name == _TIMED_SITE:
                masks.is_signature_valid.cache_clear()  # Real sites do not share it.
            start_seconds, call = time.thread_time(), codec.encode(Call(0, request))
            reply = await super().call(site_name, codec.decode(call, Call).request)
            answer, seconds = codec.encode(Answer(0, reply)), time.thread_time() - start_seconds
        self._totals["request_mb"] += len(call) / 1e6
        self._totals["reply_mb"] += len(answer) / 1e6
        self._totals["one_site_cpu_seconds"] += seconds * (site_name == _TIMED_SITE)
        self._request_names.append(describe_request(request))
        return codec.decode(answer, Answer).reply

    async def measure_rounds(self, round_count: int, round_seconds: int) -> None:
        for index in range(round_count):
            await self.set_time(MIDNIGHT + index * round_seconds)
            with self._measure(f"round {index}") as results:
                results["has_version"], results["has_picks"] = await self._drive_round()
            for site in self.sites.values():
                await label_queue(site, self.time)
                await asyncio.sleep(0)

    async def _drive_round(self) -> tuple[bool, bool]:
        summary = await self.run_round(is_scheduled=False)
        return bool(summary.model_version), summary.releases_picks

    @contextlib.contextmanager
    def _measure(self, name: str) -> Iterator[dict[str, object]]:
        self._totals = dict.fromkeys(("request_mb", "reply_mb", "one_site_cpu_seconds"), 0.0)
        self._request_names = []
        results: dict[str, object] = {"sites": len(self.sites), "name": name}
        yield results
        results |= {key: round(value, 2) for key, value in self._totals.items()}
        print(json.dumps(results | {"requests": Counter(self._request_names)}), flush=True)


class LinkedAlliance(MeteredAlliance):
    """Adds each coordinator's CPU time and all that it writes: TLS, heartbeats, logs and store."""

    def __init__(self, cluster: LocalCluster, workload: Workload) -> None:
        super().__init__(cluster.federation, workload)
        self._cluster = cluster
        self._client = cluster.create_coordinator_client()
        self._coordinators = cluster.find_nodes(Role.COORDINATOR)

    async def measure_rounds(self, round_count: int, round_seconds: int) -> None:
        self._client.set_rounds_paused(True)
        async with self._connect_sites():
            await super().measure_rounds(round_count, round_seconds)
            with self._measure("idle"):
                await asyncio.sleep(_IDLE_SECONDS)

    @contextlib.asynccontextmanager
    async def _connect_sites(self) -> AsyncIterator[None]:
        configs = [
            self._cluster.configs[name] for name in self._cluster.find_nodes(Role.SITE_SERVER)
        ]
        uplinks = [
            Uplink(config, lambda: self.federation, functools.partial(self.call, config.site or ""))
            for config in configs
        ]
        tasks = [asyncio.create_task(uplink.maintain_links()) for uplink in uplinks]
        while not all(all(uplink.get_link_states().values()) for uplink in uplinks):
            await asyncio.sleep(0.5)
        yield
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)

    async def _drive_round(self) -> tuple[bool, bool]:
        self._cluster.set_clock(ClockSetting(fixed_time=self.time), self._coordinators)
        summary = await asyncio.to_thread(self._client.run_round, timeout_seconds=3600)
        while not summary["is_delivered"]:
            summary = await asyncio.to_thread(self._client.get_round, summary["round_index"], 5)
        return bool(summary["model_version"]), summary["releases_picks"]

    def _read_counters(self) -> np.ndarray:
        processes = [psutil.Process(self._cluster.get_pid(name)) for name in self._coordinators]
        return np.array(
            [
                (item.io_counters().write_chars / 1e6, sum(item.cpu_times()[:2]))
                for item in processes
            ]
        )

    @contextlib.contextmanager
    def _measure(self, name: str) -> Iterator[dict[str, object]]:
        start_counters, start_time = self._read_counters(), time.monotonic()
        with super()._measure(name) as results:
            yield results
            counters = np.round(self._read_counters() - start_counters, 2).T.tolist()
            results["coordinator_mb"], results["coordinator_cpu_seconds"] = counters
            results["seconds"] = round(time.monotonic() - start_time, 1)


async def label_queue(site: InProcessSite, now: float) -> None:
    """Each turn has another simulated expert, so that all fit at one time."""
    for expert in map(str, itertools.count()):
        with contextlib.suppress(EarlyClaimError):
            if not (assignment := await site.queue.claim(expert, now)):
                return
            label = CLASSES.index(get_true_class(assignment.frame.frame_id))
            await site.queue.save_label(assignment.assignment_id, expert, label)


@contextlib.contextmanager
def open_alliance(
    workload: Workload, is_manual: bool, has_real_coordinators: bool
) -> Iterator[MeteredAlliance]:
    calendar = create_calendar(_EXPERT_COUNT)
    sites = [SiteSpec(f"site_{i}", 2, _EXPERT_COUNT, calendar) for i in range(workload.site_count)]
    timing = TimingSettings(manual_rounds=is_manual, pool_reply_seconds=0, step_reply_seconds=0)
    settings = {"timing": timing, "daily_label_budget": max(2000, 100 * len(sites))}
    with tempfile.TemporaryDirectory() as directory:
        spec = ClusterSpec(CLASSES, workload.feature_count, sites, settings)
        cluster = LocalCluster.create(Path(directory) / "cluster", spec)
        members = tuple(
            replace(member, masking_key=derive_masking_key(member.name).public_key)
            for member in cluster.federation.members
        )
        write_federation(cluster.federation_file, replace(cluster.federation, members=members))
        if not has_real_coordinators:
            yield MeteredAlliance(cluster.federation, workload)
            return
        try:
            cluster.start(name for name, node in cluster.configs.items() if not node.site)
            yield LinkedAlliance(cluster, workload)
        finally:
            cluster.stop()


@click.command(help=__doc__)
@click.option("--sites", "site_counts", type=int, multiple=True, default=(9, 32, 100, 128))
@click.option("--feature-count", default=64)
@click.option("--frames", "frame_count", default=300_000, help="At all sites, without groups.")
@click.option("--rounds", "round_count", default=6)
@click.option("--daily", is_flag=True, help="Padded batches a day apart, not manual rounds.")
@click.option("--real-coordinators", is_flag=True)
def main(
    site_counts: tuple[int, ...],
    feature_count: int,
    frame_count: int,
    round_count: int,
    daily: bool,
    real_coordinators: bool,
) -> None:
    round_seconds = SECONDS_PER_DAY if daily else TimingSettings().round_seconds
    for site_count in site_counts:
        workload = Workload(frame_count, feature_count, site_count, 1, size_exponent=0.5)
        with open_alliance(workload, not daily, real_coordinators) as alliance:
            uvloop.run(alliance.measure_rounds(round_count, round_seconds))


if __name__ == "__main__":
    main()
