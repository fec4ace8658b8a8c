"""Runs and times rounds. Uploads, labeling, checks and restarts happen between the timed spans."""

import asyncio
import contextlib
import itertools
import random
import time
from collections import Counter
from collections.abc import Callable, Mapping

import numpy as np

from fedlabel.errors import FedlabelError
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.services.site.rounds.prefetch import REFRESH_LEAD_SECONDS
from fedlabel.storage.node.clock import ClockSetting
from fedlabel.storage.node.config import Role
from fedlabel.storage.node.resources import count_usable_cpus
from fedlabel.storage.store.interface import Store
from fedlabel.tools.benchmark import resources
from fedlabel.tools.benchmark.loading import load_frames, upload_arrivals
from fedlabel.tools.benchmark.results import BenchmarkResult, RoundResult
from fedlabel.tools.benchmark.schedule import RoundSchedule
from fedlabel.tools.benchmark.setup import BenchmarkSettings, open_cluster, open_stores
from fedlabel.tools.benchmark.time_table import TimingReader, compute_limit, measure_sync_seconds
from fedlabel.tools.benchmark.verification import RoundCheck, RoundLog, RoundVerifier, SiteVerifier
from fedlabel.tools.benchmark.workload import ARRIVAL_SHARE, Workload, get_true_class

_FIRST_POOL_UNITS_PER_FEATURE = 400
"""Enough for a first encoder, but so few that the learner fits another once the pool has grown."""


def run_benchmark(
    workload: Workload, settings: BenchmarkSettings, report_progress: Callable[[str], None]
) -> BenchmarkResult:
    """Start a temporary cluster, load `workload`, and time rounds of the default strategy."""

    async def measure_rounds() -> BenchmarkResult:
        async with open_stores(cluster) as (_, stores):
            schedule = RoundSchedule(cluster, stack)
            runner = _RoundRunner(cluster, stores, schedule, settings, report_progress)
            return await runner.measure_rounds(workload)

    report_progress(f"Starting {workload.site_count} sites")
    with open_cluster(workload, settings) as cluster, contextlib.ExitStack() as stack:
        return asyncio.run(measure_rounds())


class _RoundRunner:
    def __init__(
        self,
        cluster: LocalCluster,
        stores: Mapping[str, Store],
        schedule: RoundSchedule,
        settings: BenchmarkSettings,
        report_progress: Callable[[str], None],
    ) -> None:
        self._cluster = cluster
        self._stores = stores
        self._schedule = schedule
        self._settings = settings
        self._report_progress = report_progress
        self._verifier = RoundVerifier([SiteVerifier(cluster, *item) for item in stores.items()])
        self._cpu_timer = resources.CpuTimer(cluster)
        self._timing_reader = TimingReader(cluster)
        self._round_trip_seconds = settings.round_trip_ms / 1000
        self._sync_seconds = measure_sync_seconds(cluster.directory)
        self._rounds: list[RoundResult] = []
        self._unchecked_logs: list[RoundLog] = []
        self._checks: list[RoundCheck] = []
        self._kill_turns: Counter[Role] = Counter()

    async def measure_rounds(self, workload: Workload) -> BenchmarkResult:
        cluster, settings = self._cluster, self._settings
        await self._warm_up(workload)
        first_usage = resources.describe_usage(cluster)
        kill_roles = itertools.cycle(settings.kill_roles)
        for count in range(1, settings.round_count + 1):
            frame_count = workload.frame_count * ARRIVAL_SHARE
            await asyncio.to_thread(upload_arrivals, cluster, workload, count, frame_count)
            await self._run_round(
                None if count % settings.kill_interval else next(kill_roles, None)
            )
        await self._check_picks()
        timed = self._rounds[settings.warmup_round_count :]
        if not (seconds := [item.seconds for item in timed if item.pick_count]):
            raise FedlabelError("no timed round picked a frame; increase --frames or --rounds")
        p50_seconds, p99_seconds = np.quantile(seconds, [0.5, 0.99])
        return BenchmarkResult(
            frame_count=workload.frame_count,
            node_count=len(cluster.configs),
            core_count=count_usable_cpus(),
            warmup_rounds=self._rounds[: settings.warmup_round_count],
            rounds=timed,
            p50_seconds=float(p50_seconds),
            p99_seconds=float(p99_seconds),
            checks=self._checks,
            first_usage=first_usage,
            last_usage=resources.describe_usage(cluster),
            round_trip_seconds=self._round_trip_seconds,
            sync_seconds=self._sync_seconds,
        )

    async def _warm_up(self, workload: Workload) -> None:
        cluster, settings = self._cluster, self._settings
        if settings.changes_encoder:
            unit_count = _FIRST_POOL_UNITS_PER_FEATURE * min(workload.feature_count, 64)
            frame_count = unit_count * workload.mean_clip_length
            await asyncio.to_thread(upload_arrivals, cluster, workload, 0, frame_count)
            await self._run_round(None)
        await load_frames(cluster, self._stores, workload, self._report_progress)
        await asyncio.to_thread(resources.wait_for_idle_workers, cluster)
        if settings.restrict_cluster:
            settings.restrict_cluster(cluster)
        while len(self._rounds) < settings.warmup_round_count:
            await self._run_round(None)
        await asyncio.to_thread(resources.wait_for_idle_workers, cluster)
        self._cpu_timer = resources.CpuTimer(cluster)

    async def _run_round(self, kill_role: Role | None) -> None:
        """Time a round, and label and check its picks."""
        index, schedule, settings = len(self._rounds), self._schedule, self._settings
        tick_time = settings.get_round_time(index)
        if index and settings.has_reply_delays:
            self._cluster.set_clock(ClockSetting(tick_time - REFRESH_LEAD_SECONDS))
            await asyncio.to_thread(resources.wait_for_prefetches, self._cluster)
        start_time = schedule.approach_tick(tick_time, settings.gap_seconds)
        await asyncio.sleep(start_time - time.time())
        background_cpu_seconds = self._cpu_timer.read_interval()
        delivery = asyncio.create_task(asyncio.to_thread(schedule.wait_for_delivery, index))
        killed_role = (
            kill_role if kill_role and await self._kill_node(kill_role, delivery) else None
        )
        seconds, cpu_seconds = await delivery - start_time, self._cpu_timer.read_interval()
        if kill_role:
            await asyncio.to_thread(self._cluster.start)
            self._cpu_timer = resources.CpuTimer(self._cluster)
        frame_ids = await asyncio.to_thread(schedule.label_queues, get_true_class)
        log = await self._verifier.read_round(frame_ids)
        outcome = log.kind, log.exchange_count, len(frame_ids), log.has_new_scorer, killed_role
        lead_seconds = self._cluster.federation.timing.lead_seconds if index else 0
        exchanges = self._timing_reader.read_round(start_time - lead_seconds, start_time)
        limit = compute_limit(exchanges, self._round_trip_seconds, self._sync_seconds)
        self._rounds.append(
            RoundResult(seconds, *outcome, cpu_seconds, background_cpu_seconds, limit, exchanges)
        )
        self._report_progress(
            f"Round {index} ({log.kind}{f', {kill_role} killed' if killed_role else ''}): "
            f"{seconds:.3f} s, {log.exchange_count} exchanges "
            f"({sum(row.is_before_tick for row in exchanges)} before the tick), "
            f"{len(frame_ids)} picks"
        )
        if log.site_draws:
            self._unchecked_logs.append(log)
        if not settings.defers_checks:
            await self._check_picks()
        if kill_role or (self._verifier.scorer and self._verifier.scorer.next_encoder):
            await asyncio.to_thread(resources.wait_for_idle_workers, self._cluster)

    async def _check_picks(self) -> None:
        while self._unchecked_logs:
            self._checks.append(await self._verifier.check_picks(self._unchecked_logs.pop(0)))

    async def _kill_node(self, role: Role, delivery: asyncio.Task[float]) -> bool:
        """Kill a node of the largest site or of the alliance. Return whether the round still runs.

        Nodes take turns, so that the replica that took over in one round is killed in the next.
        """
        cluster, rng = self._cluster, random.Random(len(self._rounds))
        names = cluster.find_nodes(role, next(iter(self._stores))) or cluster.find_nodes(role)
        name = names[self._kill_turns[role] % len(names)]
        self._kill_turns[role] += 1
        await asyncio.sleep(
            rng.uniform(0.05, 0.9) * min(item.seconds for item in self._rounds[-4:])
        )
        is_running = not delivery.done()
        await asyncio.to_thread(cluster.kill, [name])
        return is_running
