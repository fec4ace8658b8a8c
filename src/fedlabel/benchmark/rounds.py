"""Runs and times rounds. Labeling, verification and restarts happen between the timed spans."""

import asyncio
import contextlib
import itertools
import math
import os
import random
import statistics
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.benchmark.loading import load_frames
from fedlabel.benchmark.resources import (
    RoleUsage,
    format_usage,
    measure_usage,
    wait_for_idle_workers,
)
from fedlabel.benchmark.steps import measure_step_seconds
from fedlabel.benchmark.verification import RoundCheck, RoundVerifier
from fedlabel.benchmark.workload import CLASSES, Workload, get_true_class
from fedlabel.client import Client
from fedlabel.clock import SECONDS_PER_DAY, ClockSetting
from fedlabel.cluster.local import ClusterSpec, LocalCluster, SiteSpec
from fedlabel.errors import FedlabelError
from fedlabel.faults.network import Network, move_listeners
from fedlabel.faults.proxy import Rule
from fedlabel.federation import PrivacySettings, TimingSettings
from fedlabel.node.config import Role
from fedlabel.pool.cache import CACHE_DIRECTORY_NAME
from fedlabel.store.etcd import open_store
from fedlabel.store.interface import Store

_START_TIME = 20_000 * SECONDS_PER_DAY
_FRAMES_PER_WORKER = 11_000_000
_EXPERTS_PER_SITE = 3
_USAGE_SAMPLE_COUNT = 10


@dataclass(frozen=True)
class BenchmarkSettings:
    round_count: int = 10
    warmup_round_count: int = 4
    """The first rounds learn the encoder and encode the pool. They are reported separately."""
    kill_roles: tuple[Role, ...] = ()
    """Each timed round loses a node of the next of these roles."""
    kill_fraction: float | None = None
    """Of all nodes of `kill_role`, drawn anew in each round. By default one node is killed."""
    workers_per_site: int | None = None
    has_reply_delays: bool = True
    round_trip_ms: float = 0.0
    """Added between the sites and the coordinators."""
    directory: Path | None = None
    cache_directory: Path | None = None


class BenchmarkResult(msgspec.Struct, frozen=True):
    frame_count: int
    feature_count: int
    node_count: int
    core_count: int | None
    load_seconds: float
    warmup_round_seconds: list[float]
    round_seconds: list[float]
    """From the request that starts a round until every site has stored its picks and model."""
    scanning_round_count: int
    """The percentiles cover only these rounds. Pacing can skip the selection of the others."""
    p50_seconds: float
    p99_seconds: float
    frames_per_core_second: float
    """Frames scanned for each second of CPU time, while all cores scan."""
    top_k_recall: float
    min_top_k_recall: float
    max_score_error: float
    pick_counts: list[int]
    step_counts: list[int]
    """The number of private sums in each timed round."""
    step_seconds: dict[str, float]
    mid_round_kill_count: int
    usage: dict[int, dict[Role, RoleUsage]]
    """Samples by the number of completed timed rounds."""


def run_benchmark(
    workload: Workload, settings: BenchmarkSettings, report_progress: Callable[[str], None]
) -> BenchmarkResult:
    """Start a temporary cluster, load `workload`, and time rounds of the default strategy."""

    async def measure_cluster(cluster: LocalCluster) -> BenchmarkResult:
        async with contextlib.AsyncExitStack() as stack:
            stores: dict[str, Store] = {}
            for name in cluster.federation.site_names:
                config = cluster.configs[cluster.find_nodes(Role.SITE_SERVER, name)[0]]
                stores[name] = await stack.enter_async_context(open_store(config))
            runner = _RoundRunner(cluster, stores, stack, report_progress)
            return await runner.measure_rounds(workload, settings)

    report_progress(f"Starting {workload.site_count} sites")
    with _open_cluster(workload, settings) as cluster:
        return asyncio.run(measure_cluster(cluster))


def _create_spec(workload: Workload, settings: BenchmarkSettings) -> ClusterSpec:
    frames_per_worker = _FRAMES_PER_WORKER * 64 / max(64, workload.feature_count)
    sites = [
        SiteSpec(
            f"site_{index}",
            worker_count=settings.workers_per_site
            or max(2, round(frame_count / frames_per_worker)),
            expert_count=_EXPERTS_PER_SITE,
        )
        for index, frame_count in enumerate(workload.list_site_frame_counts())
    ]
    # A generous deadline makes a slow scan show as time, not as partial coverage.
    timing = TimingSettings(manual_rounds=True, scoring_deadline_seconds=500)
    if not settings.has_reply_delays:
        timing = replace(timing, pool_reply_seconds=0, step_reply_seconds=0)
    # No frames arrive during the run, so the pool must not expire before its end.
    round_count = settings.warmup_round_count + settings.round_count
    run_days = round_count * timing.round_seconds / SECONDS_PER_DAY
    privacy = PrivacySettings(
        unit_lifetime_days=max(PrivacySettings().unit_lifetime_days, run_days)
    )
    return ClusterSpec(
        CLASSES,
        workload.feature_count,
        sites,
        {"timing": timing, "privacy": privacy},
        record_transcript=not settings.kill_roles,
    )


@contextlib.contextmanager
def _delay_site_links(cluster: LocalCluster, one_way_seconds: float) -> Iterator[None]:
    coordinators = [cluster.configs[name] for name in cluster.find_nodes(Role.COORDINATOR)]
    addresses = [config.peer_listen_address for config in coordinators]
    ports = frozenset(address.port for address in addresses if address)
    move_listeners(cluster)
    network = Network(cluster)
    with network.run_proxies(), network.apply_rules(Rule(ports, delay_seconds=one_way_seconds)):
        yield


@contextlib.contextmanager
def _open_cluster(workload: Workload, settings: BenchmarkSettings) -> Iterator[LocalCluster]:
    with contextlib.ExitStack() as stack:

        def create_directory(parent: Path | None) -> Path:
            temporary = tempfile.TemporaryDirectory(prefix="fedlabel-", dir=parent)
            return Path(stack.enter_context(temporary)).resolve()

        spec = _create_spec(workload, settings)
        cluster = LocalCluster.create(create_directory(settings.directory), spec)
        for name in cluster.find_nodes(Role.WORKER) if settings.cache_directory else ():
            link = cluster.configs[name].data_directory / CACHE_DIRECTORY_NAME
            link.parent.mkdir(parents=True, exist_ok=True)
            link.symlink_to(create_directory(settings.cache_directory))
        if settings.round_trip_ms:
            stack.enter_context(_delay_site_links(cluster, settings.round_trip_ms / 2000))
        cluster.set_clock(ClockSetting(fixed_time=_START_TIME))
        yield stack.enter_context(cluster)


def _label_queue(expert: Client) -> list[str]:
    """Label as a simulated expert until the site's queue is empty. Return the frame ids."""
    frame_ids = []
    while assignment := expert.claim_assignment():
        frame_ids.append(assignment["frame_id"])
        expert.save_label(assignment["assignment_id"], get_true_class(assignment["frame_id"]))
    return frame_ids


class _RoundRunner:
    def __init__(
        self,
        cluster: LocalCluster,
        stores: Mapping[str, Store],
        stack: contextlib.AsyncExitStack,
        report_progress: Callable[[str], None],
    ) -> None:
        self._cluster = cluster
        self._stores = stores
        self._report_progress = report_progress
        self._coordinator = stack.enter_context(cluster.create_coordinator_client())
        self._experts = [
            stack.enter_context(cluster.create_site_client(name, index))
            for name in stores
            for index in range(_EXPERTS_PER_SITE)
        ]
        self._verifier = RoundVerifier(cluster, stores)
        self._seconds: list[float] = []
        self._pick_counts: list[int] = []
        self._checks: list[RoundCheck | None] = []
        self._kill_count = 0
        self._kill_turns: Counter[Role] = Counter()

    async def measure_rounds(
        self, workload: Workload, settings: BenchmarkSettings
    ) -> BenchmarkResult:
        start_time = time.perf_counter()
        await load_frames(self._cluster, self._stores, workload, self._report_progress)
        load_seconds = time.perf_counter() - start_time
        for _ in range(settings.warmup_round_count):
            await self._run_round(kill_role=None)
        await asyncio.to_thread(wait_for_idle_workers, self._cluster)
        usage = {0: measure_usage(self._cluster)}
        kill_roles = itertools.cycle(settings.kill_roles)
        for count in range(1, settings.round_count + 1):
            await self._run_round(next(kill_roles, None), settings.kill_fraction)
            if count * _USAGE_SAMPLE_COUNT >= len(usage) * settings.round_count:
                usage[count] = measure_usage(self._cluster)
                self._report_progress(format_usage(usage[count]))

        first = settings.warmup_round_count
        checks = [check for check in self._checks[first:] if check]
        if not checks:
            raise FedlabelError("no timed round picked a frame; increase --frames or --rounds")
        scanning_seconds = [
            self._seconds[index] for index in self._verifier.scanning_rounds if index >= first
        ]
        return BenchmarkResult(
            frame_count=workload.frame_count,
            feature_count=workload.feature_count,
            node_count=len(self._cluster.configs),
            core_count=os.cpu_count(),
            load_seconds=load_seconds,
            warmup_round_seconds=self._seconds[:first],
            round_seconds=self._seconds[first:],
            scanning_round_count=len(scanning_seconds),
            p50_seconds=statistics.median(scanning_seconds),
            p99_seconds=float(np.quantile(scanning_seconds, 0.99)),
            frames_per_core_second=statistics.median(
                check.frames_per_core_second for check in checks
            ),
            top_k_recall=statistics.fmean(check.top_k_recall for check in checks),
            min_top_k_recall=min(check.top_k_recall for check in checks),
            max_score_error=max(check.max_score_error for check in checks),
            pick_counts=self._pick_counts[first:],
            step_counts=self._verifier.step_counts[first:],
            step_seconds=measure_step_seconds(self._cluster),
            mid_round_kill_count=self._kill_count,
            usage=usage,
        )

    async def _run_round(self, kill_role: Role | None, kill_fraction: float | None = None) -> None:
        index = len(self._seconds)
        round_time = _START_TIME + index * TimingSettings().round_seconds
        self._cluster.set_clock(ClockSetting(fixed_time=round_time))
        timed_round = asyncio.create_task(asyncio.to_thread(self._time_round))
        if kill_role is not None:
            await self._kill_nodes(kill_role, kill_fraction, timed_round)
        self._seconds.append(await timed_round)
        queues = await asyncio.gather(
            *(asyncio.to_thread(_label_queue, expert) for expert in self._experts)
        )
        frame_ids = [frame_id for queue in queues for frame_id in queue]
        check = await self._verifier.check_round(frame_ids)
        self._pick_counts.append(len(frame_ids))
        self._checks.append(check)
        recall = f", top-k recall {check.top_k_recall:.2f}" if check else ""
        self._report_progress(
            f"Round {index}: {self._seconds[-1]:.3f} s, "
            f"{self._verifier.step_counts[-1]} private sums, {len(frame_ids)} picks{recall}"
        )

    def _time_round(self) -> float:
        start_time = time.perf_counter()
        summary = self._coordinator.run_round(scheduled=True, timeout_seconds=3600)
        if summary["state"] != "committed":
            raise FedlabelError(f"round {summary['round_index']} was {summary['state']}")
        return time.perf_counter() - start_time

    async def _kill_nodes(
        self, role: Role, fraction: float | None, timed_round: asyncio.Task[float]
    ) -> None:
        """Kill a node of the largest site or of the alliance, and restart it after the round.

        Nodes take turns, so that the replica that took over in one round is killed in the next.
        """
        cluster, index = self._cluster, len(self._seconds)
        names = cluster.find_nodes(role, next(iter(self._stores))) or cluster.find_nodes(role)
        killed = [names[self._kill_turns[role] % len(names)]]
        self._kill_turns[role] += 1
        if fraction is not None:
            names = cluster.find_nodes(role)
            killed = random.Random(index).sample(names, math.ceil(fraction * len(names)))
        await asyncio.sleep(random.Random(index).uniform(0.05, 0.9) * min(self._seconds))
        await asyncio.to_thread(cluster.kill, killed)
        self._kill_count += not timed_round.done()
        await timed_round
        await asyncio.to_thread(cluster.start)
        await asyncio.to_thread(wait_for_idle_workers, cluster)
