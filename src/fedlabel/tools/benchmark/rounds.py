"""Runs and times rounds. Uploads, labeling, checks and restarts happen between the timed spans."""

import asyncio
import contextlib
import itertools
import math
import os
import random
import statistics
import time
from collections import Counter
from collections.abc import Callable, Mapping
from typing import NamedTuple

import numpy as np

from fedlabel.client import Client
from fedlabel.errors import FedlabelError
from fedlabel.learning.model.scorer import Scorer
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.services.worker.manifest import Shard
from fedlabel.services.worker.storage import get_segment_path
from fedlabel.storage.node.clock import ClockSetting
from fedlabel.storage.node.config import Role
from fedlabel.storage.pool.cache import CACHE_DIRECTORY_NAME, EncodedCache
from fedlabel.storage.pool.segment import Segment, open_segment
from fedlabel.storage.store.interface import Store
from fedlabel.tools.benchmark import resources
from fedlabel.tools.benchmark.experts import label_queues
from fedlabel.tools.benchmark.loading import load_frames, upload_arrivals
from fedlabel.tools.benchmark.results import BenchmarkResult
from fedlabel.tools.benchmark.setup import BenchmarkSettings, open_cluster, open_stores
from fedlabel.tools.benchmark.steps import measure_step_seconds
from fedlabel.tools.benchmark.verification import RoundCheck, RoundLog, RoundVerifier, SiteVerifier
from fedlabel.tools.benchmark.workload import Workload

_USAGE_SAMPLE_COUNT = 10
_CLIENTS_PER_SITE = 3
_POLL_SECONDS = 100
_POLLING_ROUND_COUNT = 3
"""A scheduled batch closes only after experts have found their queue empty in many time slots."""
_FIRST_POOL_UNITS_PER_FEATURE = 400
"""Enough for a first encoder, but so few that the learner fits another once the pool has grown."""


class _Measurement(NamedTuple):
    seconds: float
    cpu_seconds: dict[Role, float]
    log: RoundLog
    pick_count: int


def run_benchmark(
    workload: Workload, settings: BenchmarkSettings, report_progress: Callable[[str], None]
) -> BenchmarkResult:
    """Start a temporary cluster, load `workload`, and time rounds of the default strategy."""
    report_progress(f"Starting {workload.site_count} sites")
    with open_cluster(workload, settings) as cluster:
        return asyncio.run(measure_cluster(cluster, workload, settings, report_progress))[0]


async def measure_cluster(
    cluster: LocalCluster,
    workload: Workload,
    settings: BenchmarkSettings,
    report_progress: Callable[[str], None],
) -> tuple[BenchmarkResult, Scorer | None]:
    """Return the result for a cluster from `open_cluster`, and the scorer of its last round."""
    async with open_stores(cluster) as stores, contextlib.AsyncExitStack() as stack:
        runner = _RoundRunner(cluster, *stores, stack, settings, report_progress)
        return await runner.measure_rounds(workload), runner.verifier.scorer


def time_round(coordinator: Client, is_scheduled: bool) -> float:
    start_time = time.perf_counter()
    summary = coordinator.run_round(scheduled=is_scheduled, timeout_seconds=3600)
    if summary["state"] != "committed":
        raise FedlabelError(f"round {summary['round_index']} was aborted: {summary['note']}")
    while not summary["is_delivered"]:
        summary = coordinator.get_round(summary["round_index"])
    return time.perf_counter() - start_time


def _create_site_verifier(cluster: LocalCluster, site_name: str, store: Store) -> SiteVerifier:
    workers = cluster.find_nodes(Role.WORKER, site_name)
    directories = {name: cluster.configs[name].data_directory for name in workers}
    caches = {
        name: EncodedCache(directory / CACHE_DIRECTORY_NAME, is_read_only=True)
        for name, directory in directories.items()
    }

    async def read_segment(shard: Shard, name: str) -> Segment:
        path = get_segment_path(directories[shard.replicas[0]], name)
        return await asyncio.to_thread(open_segment, path)

    server = cluster.configs[cluster.find_nodes(Role.SITE_SERVER, site_name)[0]]
    return SiteVerifier(server, store, read_segment, lambda shard: caches[shard.replicas[0]])


class _RoundRunner:
    def __init__(
        self,
        cluster: LocalCluster,
        alliance_store: Store,
        stores: Mapping[str, Store],
        stack: contextlib.AsyncExitStack,
        settings: BenchmarkSettings,
        report_progress: Callable[[str], None],
    ) -> None:
        self._cluster = cluster
        self._alliance_store = alliance_store
        self._stores = stores
        self._settings = settings
        self._report_progress = report_progress
        self._coordinator = stack.enter_context(cluster.create_coordinator_client())
        self._experts = [
            stack.enter_context(cluster.create_site_client(name, index))
            for index in range(_CLIENTS_PER_SITE)
            for name in stores
        ]
        sites = [_create_site_verifier(cluster, *item) for item in stores.items()]
        self.verifier = RoundVerifier(sites)
        self._rounds: list[_Measurement] = []
        self._unchecked_logs: list[RoundLog] = []
        self._checks: list[RoundCheck] = []
        self._killed_round_seconds: list[float] = []
        self._kill_turns: Counter[Role] = Counter()
        self._encoding_seconds = 0.0

    async def measure_rounds(self, workload: Workload) -> BenchmarkResult:
        settings = self._settings
        if settings.changes_encoder:
            unit_count = _FIRST_POOL_UNITS_PER_FEATURE * min(workload.feature_count, 64)
            frame_count = unit_count * workload.mean_clip_length
            await asyncio.to_thread(upload_arrivals, self._cluster, workload, 0, frame_count)
            await self._run_warmup_rounds()
        start_time = time.perf_counter()
        await load_frames(self._cluster, self._stores, workload, self._report_progress)
        load_seconds = time.perf_counter() - start_time
        if settings.restrict_cluster:
            settings.restrict_cluster(self._cluster)
        if not settings.changes_encoder:
            await self._run_warmup_rounds()
        await asyncio.to_thread(resources.wait_for_idle_workers, self._cluster)
        usage = await self._run_timed_rounds(workload)
        await self._check_picks()
        return await self._create_result(workload, load_seconds, usage)

    async def _run_warmup_rounds(self) -> None:
        for _ in range(self._settings.warmup_round_count):
            await self._run_round(None)

    async def _run_timed_rounds(
        self, workload: Workload
    ) -> dict[int, dict[Role, resources.RoleUsage]]:
        """Return `BenchmarkResult.usage`."""
        cluster, settings = self._cluster, self._settings
        usage = {0: resources.measure_usage(cluster)}
        kill_roles = itertools.cycle(settings.kill_roles)
        for count in range(1, settings.round_count + 1):
            if settings.has_arrivals:
                frame_count = workload.frame_count / settings.lifetime_round_count
                await asyncio.to_thread(upload_arrivals, cluster, workload, count, frame_count)
            await self._run_round(
                None if count % settings.kill_interval else next(kill_roles, None)
            )
            if count * _USAGE_SAMPLE_COUNT >= len(usage) * settings.round_count:
                seconds = [item.seconds for item in self._rounds[max(usage) - count :]]
                usage[count] = resources.measure_usage(cluster)
                self._report_progress(
                    f"Up to timed round {count}: median {statistics.median(seconds):.3f} s, "
                    f"{resources.format_usage(usage[count])}"
                )
        return usage

    async def _create_result(
        self,
        workload: Workload,
        load_seconds: float,
        usage: dict[int, dict[Role, resources.RoleUsage]],
    ) -> BenchmarkResult:
        first, checks = self._settings.warmup_round_count, self._checks
        if not any(item.pick_count for item in self._rounds):
            raise FedlabelError("no round picked a frame; increase --frames or --rounds")
        timed, site_store = self._rounds[first:], next(iter(self._stores.values()))
        seconds = [item.seconds for item in timed]
        return BenchmarkResult(
            frame_count=workload.frame_count,
            feature_count=workload.feature_count,
            node_count=len(self._cluster.configs),
            core_count=os.cpu_count(),
            load_seconds=load_seconds,
            warmup_round_seconds=[item.seconds for item in self._rounds[:first]],
            round_seconds=seconds,
            round_cpu_seconds=[sum(item.cpu_seconds.values()) for item in timed],
            mean_cpu_seconds={
                role: statistics.fmean(item.cpu_seconds[role] for item in timed) for role in Role
            },
            round_kinds=[item.log.kind for item in timed],
            scanning_round_count=sum(item.log.kind != "idle" for item in timed),
            p50_seconds=statistics.median(seconds),
            p99_seconds=float(np.quantile(seconds, 0.99)),
            frames_per_core_second=statistics.median(
                check.frames_per_core_second for check in checks[-len(timed) :]
            ),
            top_k_recall=statistics.fmean(check.top_k_recall for check in checks),
            min_top_k_recall=min(check.top_k_recall for check in checks),
            float_recall=statistics.fmean(check.float_recall for check in checks),
            max_score_error=max(check.max_score_error for check in checks),
            pick_counts=[item.pick_count for item in timed],
            step_counts=[item.log.step_count for item in timed],
            step_seconds=measure_step_seconds(self._cluster),
            mid_round_kill_count=len(self._killed_round_seconds),
            killed_round_seconds=self._killed_round_seconds,
            background_encoding_seconds=self._encoding_seconds,
            usage=usage,
            alliance_store_contents=await resources.measure_store_contents(self._alliance_store),
            site_store_contents=await resources.measure_store_contents(site_store),
        )

    async def _run_round(self, kill_role: Role | None) -> None:
        """Run a round, and label and check its picks."""
        index = len(self._rounds)
        self._cluster.set_clock(ClockSetting(fixed_time=self._settings.get_round_time(index)))
        read_cpu_seconds = resources.start_cpu_timer(self._cluster)
        timed_round = asyncio.create_task(
            asyncio.to_thread(time_round, self._coordinator, self._settings.is_scheduled)
        )
        is_hit = kill_role and await self._kill_nodes(kill_role, timed_round)
        seconds, cpu_seconds = await timed_round, read_cpu_seconds()
        if is_hit:
            self._killed_round_seconds.append(seconds)
        if kill_role:
            await asyncio.to_thread(self._cluster.start)
            await asyncio.to_thread(resources.wait_for_idle_workers, self._cluster)
        frame_ids = await asyncio.to_thread(label_queues, self._experts)
        log = await self.verifier.read_round(frame_ids)
        summary = log._replace(reservations=[])
        self._rounds.append(_Measurement(seconds, cpu_seconds, summary, len(frame_ids)))
        self._report_progress(
            f"Round {index} ({log.kind}{f', {kill_role} killed' if is_hit else ''}): "
            f"{seconds:.3f} s, {log.step_count} private sums, {len(frame_ids)} picks"
        )
        if log.reservations:
            self._unchecked_logs.append(log)
        if not self._settings.defers_checks:
            await self._check_picks()
        await asyncio.to_thread(self._simulate_interval, index)

    async def _check_picks(self) -> None:
        while self._unchecked_logs:
            self._checks.append(await self.verifier.check_picks(self._unchecked_logs.pop(0)))

    def _simulate_interval(self, index: int) -> None:
        """Do what workers and idle experts would do in the 30 minutes after round `index`."""
        cluster, settings = self._cluster, self._settings
        if self.verifier.scorer and self.verifier.scorer.next_encoder:
            start_time = time.perf_counter()
            resources.wait_for_idle_workers(cluster)
            self._encoding_seconds += time.perf_counter() - start_time
        recent_rounds = self._rounds[-_POLLING_ROUND_COUNT:]
        if settings.is_scheduled and any(item.pick_count for item in recent_rounds):
            start, end = map(settings.get_round_time, (index, index + 1))
            for poll_time in range(start, end, _POLL_SECONDS):
                cluster.set_clock(ClockSetting(poll_time), cluster.find_nodes(Role.SITE_SERVER))
                label_queues(self._experts[: len(self._stores)])

    async def _kill_nodes(self, role: Role, timed_round: asyncio.Task[float]) -> bool:
        """Kill a node of the largest site or of the alliance. Return whether the round still runs.

        Nodes take turns, so that the replica that took over in one round is killed in the next.
        """
        cluster, rng = self._cluster, random.Random(len(self._rounds))
        names = cluster.find_nodes(role, next(iter(self._stores))) or cluster.find_nodes(role)
        killed = [names[self._kill_turns[role] % len(names)]]
        self._kill_turns[role] += 1
        if fraction := self._settings.kill_fraction:
            names = cluster.find_nodes(role)
            killed = rng.sample(names, math.ceil(fraction * len(names)))
        await asyncio.sleep(
            rng.uniform(0.05, 0.9) * min(item.seconds for item in self._rounds[-4:])
        )
        is_running = not timed_round.done()
        await asyncio.to_thread(cluster.kill, killed)
        return is_running
