"""Round time with all nodes of one large site confined to a few cores and little memory.

    python -m benchmarks.scan.small_server --cgroup DIRECTORY

DIRECTORY is an empty control group whose memory limit you have set. It counts the page cache too.
Two tiny sites, the coordinator and the simulated experts use the machine's other cores.
"""

import asyncio
import os
from pathlib import Path

import click
import psutil

from fedlabel.cli.output import print_progress
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.tools.benchmark.results import format_result
from fedlabel.tools.benchmark.rounds import measure_cluster
from fedlabel.tools.benchmark.setup import BenchmarkSettings, open_cluster
from fedlabel.tools.benchmark.workload import Workload

SIZE_EXPONENT = 8
"""The first of three sites then has 99.6% of the frames."""


def confine_site(cluster: LocalCluster, cgroup: Path, core_count: int) -> None:
    cores = sorted(os.sched_getaffinity(0))[-core_count:]
    for name in cluster.find_nodes(site="site_0"):
        node = psutil.Process(cluster.get_pid(name))
        for process in [node, *node.children(recursive=True)]:
            (cgroup / "cgroup.procs").write_text(str(process.pid))
            for thread in process.threads():
                os.sched_setaffinity(thread.id, cores)


@click.command(help=__doc__)
@click.option("--cgroup", required=True, type=click.Path(exists=True, path_type=Path))
@click.option("--cores", default=2)
@click.option("--frames", default=40_000_000, help="At the confined site.")
@click.option("--feature-count", default=64)
@click.option("--rounds", default=100)
def main(cgroup: Path, cores: int, frames: int, feature_count: int, rounds: int) -> None:
    frame_count = round(frames * sum(rank**-SIZE_EXPONENT for rank in (1, 2, 3)))
    workload = Workload(
        frame_count, feature_count, 3, has_float_features=True, size_exponent=SIZE_EXPONENT
    )
    settings = BenchmarkSettings(
        rounds,
        warmup_round_count=1,
        workers_per_site=2,
        has_reply_delays=False,
        has_arrivals=True,
        isolates_page_cache=True,
    )
    with open_cluster(workload, settings) as cluster:
        confine_site(cluster, cgroup, cores)
        result, _ = asyncio.run(measure_cluster(cluster, workload, settings, print_progress))
    print(format_result(result))


if __name__ == "__main__":
    main()
