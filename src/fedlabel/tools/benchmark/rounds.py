"""Runs and times rounds. Labeling, verification and restarts happen between the timed spans."""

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

import msgspec
import numpy as np

from fedlabel.client import Client
from fedlabel.core.federation import SECONDS_PER_DAY, TimingSettings
from fedlabel.errors import FedlabelError
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.storage.node.clock import ClockSetting
from fedlabel.storage.node.config import Role
from fedlabel.storage.store.interface import Store
from fedlabel.tools.benchmark.loading import load_frames, upload_arrivals
from fedlabel.tools.benchmark.resources import (
    KeyUsage,
    RoleUsage,
    format_usage,
    measure_store_contents,
    measure_usage,
    wait_for_idle_workers,
)
from fedlabel.tools.benchmark.setup import (
    EXPERTS_PER_SITE,
    START_TIME,
    BenchmarkSettings,
    open_cluster,
    open_stores,
)
from fedlabel.tools.benchmark.steps import measure_step_seconds
from fedlabel.tools.benchmark.verification import RoundCheck, RoundVerifier
from fedlabel.tools.benchmark.workload import Workload, get_true_class

_USAGE_SAMPLE_COUNT = 10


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
    alliance_store_contents: dict[str, KeyUsage]
    site_store_contents: dict[str, KeyUsage]
    """Of the largest site after the last round, by key prefix."""


def run_benchmark(
    workload: Workload, settings: BenchmarkSettings, report_progress: Callable[[str], None]
) -> BenchmarkResult:
    """Start a temporary cluster, load `workload`, and time rounds of the default strategy."""

    async def measure_cluster(cluster: LocalCluster) -> BenchmarkResult:
        async with open_stores(cluster) as stores, contextlib.AsyncExitStack() as stack:
            runner = RoundRunner(cluster, *stores, stack, settings, report_progress)
            return await runner.measure_rounds(workload)

    report_progress(f"Starting {workload.site_count} sites")
    with open_cluster(workload, settings) as cluster:
        return asyncio.run(measure_cluster(cluster))


def _label_queue(expert: Client) -> list[str]:
    """Label as a simulated expert until the site's queue is empty. Return the frame ids."""
    frame_ids = []
    while assignment := expert.claim_assignment():
        frame_ids.append(assignment["frame_id"])
        expert.save_label(assignment["assignment_id"], get_true_class(assignment["frame_id"]))
    return frame_ids


class RoundRunner:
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
            for name in stores
            for index in range(EXPERTS_PER_SITE)
        ]
        self._verifier = RoundVerifier(cluster, stores, shares_caches=not settings.has_arrivals)
        self._seconds: list[float] = []
        self._pick_counts: list[int] = []
        self._checks: list[RoundCheck | None] = []
        self._kill_count = 0
        self._kill_turns: Counter[Role] = Counter()

    async def measure_rounds(self, workload: Workload) -> BenchmarkResult:
        start_time = time.perf_counter()
        await load_frames(self._cluster, self._stores, workload, self._report_progress)
        load_seconds = time.perf_counter() - start_time
        for _ in range(self._settings.warmup_round_count):
            await self.run_round()
        await asyncio.to_thread(wait_for_idle_workers, self._cluster)
        usage = await self._run_timed_rounds(workload)
        return await self._create_result(workload, load_seconds, usage)

    async def _run_timed_rounds(self, workload: Workload) -> dict[int, dict[Role, RoleUsage]]:
        """Return `BenchmarkResult.usage`."""
        cluster, settings = self._cluster, self._settings
        usage = {0: measure_usage(cluster)}
        kill_roles = itertools.cycle(settings.kill_roles)
        for count in range(1, settings.round_count + 1):
            day, seconds = divmod(count * TimingSettings().round_seconds, SECONDS_PER_DAY)
            if settings.has_arrivals and not seconds:
                await asyncio.to_thread(upload_arrivals, cluster, workload, day)
            await self.run_round(next(kill_roles, None))
            if count * _USAGE_SAMPLE_COUNT >= len(usage) * settings.round_count:
                median_seconds = statistics.median(self._seconds[max(usage) - count :])
                usage[count] = measure_usage(cluster)
                self._report_progress(
                    f"Up to timed round {count}: median {median_seconds:.3f} s, "
                    f"{format_usage(usage[count])}"
                )
        return usage

    async def _create_result(
        self, workload: Workload, load_seconds: float, usage: dict[int, dict[Role, RoleUsage]]
    ) -> BenchmarkResult:
        first = self._settings.warmup_round_count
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
            alliance_store_contents=await measure_store_contents(self._alliance_store),
            site_store_contents=await measure_store_contents(next(iter(self._stores.values()))),
        )

    async def run_round(self, kill_role: Role | None = None) -> float:
        """Run a round, label and check its picks, and return its duration in seconds."""
        index = len(self._seconds)
        round_time = START_TIME + index * TimingSettings().round_seconds
        self._cluster.set_clock(ClockSetting(fixed_time=round_time))
        timed_round = asyncio.create_task(asyncio.to_thread(self._time_round))
        if kill_role is not None:
            await self._kill_nodes(kill_role, self._settings.kill_fraction, timed_round)
        self._seconds.append(await timed_round)
        labeling = asyncio.create_task(self._label_picks())
        check, frame_ids = await self._verifier.check_round(labeling), await labeling
        self._pick_counts.append(len(frame_ids))
        self._checks.append(check)
        recall = f", top-k recall {check.top_k_recall:.2f}" if check else ""
        self._report_progress(
            f"Round {index}: {self._seconds[-1]:.3f} s, "
            f"{self._verifier.step_counts[-1]} private sums, {len(frame_ids)} picks{recall}"
        )
        return self._seconds[-1]

    async def _label_picks(self) -> list[str]:
        queues = await asyncio.gather(
            *(asyncio.to_thread(_label_queue, expert) for expert in self._experts)
        )
        return [frame_id for queue in queues for frame_id in queue]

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
