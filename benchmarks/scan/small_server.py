"""Round time with all nodes of one large site confined to a few cores and little memory.

    python -m benchmarks.scan.small_server

This process allocates all other memory, so the limit includes the page cache. The machine must have
no swap. Two tiny sites, the coordinator and the simulated experts run outside the limits.
"""

import functools
import math
import os
from concurrent.futures import ThreadPoolExecutor

import click
import numpy as np
import psutil

from fedlabel.cli.output import print_progress
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.tools.benchmark.results import format_result
from fedlabel.tools.benchmark.rounds import run_benchmark
from fedlabel.tools.benchmark.setup import BenchmarkSettings
from fedlabel.tools.benchmark.workload import Workload

BLOCK_BYTES = 2**27
SIZE_EXPONENT = 8
"""The first of three sites then has 99.6% of the frames."""


def confine_site(
    core_count: int, memory_bytes: float, allocations: list[np.ndarray], cluster: LocalCluster
) -> None:
    cores = sorted(os.sched_getaffinity(0))[-core_count:]
    for name in cluster.find_nodes(site="site_0"):
        node = psutil.Process(cluster.get_pid(name))
        for process in [node, *node.children(recursive=True)]:
            memory_bytes -= process.memory_info().rss - process.memory_info().shared
            for thread in process.threads():
                os.sched_setaffinity(thread.id, cores)
    block_count = math.ceil((psutil.virtual_memory().available - memory_bytes) / BLOCK_BYTES)
    with ThreadPoolExecutor(8) as executor:
        allocations += executor.map(lambda _: np.ones(BLOCK_BYTES, np.uint8), range(block_count))
    print(f"{psutil.virtual_memory().available / 1e9:.1f} GB are left for the page cache")


@click.command(help=__doc__)
@click.option("--gigabytes", default=8.0)
@click.option("--cores", default=2)
@click.option("--frames", default=40_000_000, help="At the confined site.")
@click.option("--feature-count", default=64)
@click.option("--rounds", default=100)
def main(gigabytes: float, cores: int, frames: int, feature_count: int, rounds: int) -> None:
    frame_count = round(frames * sum(rank**-SIZE_EXPONENT for rank in (1, 2, 3)))
    workload = Workload(
        frame_count, feature_count, 3, has_float_features=True, size_exponent=SIZE_EXPONENT
    )
    settings = BenchmarkSettings(
        rounds,
        warmup_round_count=1,
        workers_per_site=2,
        gap_seconds=3,
        defers_checks=True,
        restrict_cluster=functools.partial(confine_site, cores, gigabytes * 1e9, []),
    )
    print(format_result(run_benchmark(workload, settings, print_progress)))


if __name__ == "__main__":
    main()
