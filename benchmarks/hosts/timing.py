"""Times a running deployment from `benchmarks.hosts.layout`."""

import asyncio
import contextlib
import functools
import statistics
import time
from pathlib import Path

import click
import numpy as np
import uvloop

from benchmarks.hosts.layout import open_deployment
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.services.worker.client.pool_client import open_worker_links, open_worker_pool
from fedlabel.storage.node.config import Role
from fedlabel.storage.pool.cache import EncodedCache
from fedlabel.storage.pool.interface import PoolView
from fedlabel.storage.pool.segment import Segment
from fedlabel.storage.store.etcd import open_store
from fedlabel.tools.benchmark.experts import label_queues
from fedlabel.tools.benchmark.loading import upload_frames
from fedlabel.tools.benchmark.results import format_percentiles
from fedlabel.tools.benchmark.rounds import time_round
from fedlabel.tools.benchmark.setup import open_stores
from fedlabel.tools.benchmark.verification import RoundVerifier, SiteVerifier
from fedlabel.tools.benchmark.workload import Workload

UPLOAD_ROWS = 1_000_000
directory_argument = click.argument("directory", type=click.Path(exists=True, path_type=Path))
main = click.Group(help=__doc__)


def get_server(cluster, site):
    return cluster.configs[cluster.find_nodes(Role.SITE_SERVER, site)[0]]


@main.command("load")
@directory_argument
@click.argument("site")
@click.option("--frames", default=36_000_000, help="At all sites.")
def load_site(directory: Path, site: str, frames: int) -> None:
    """Upload the frames of SITE."""
    cluster = LocalCluster(directory)
    names = cluster.federation.site_names
    workload = Workload(frames, site_count=len(names), size_exponent=0.5)
    start, end = np.cumsum([0, *workload.list_site_frame_counts()])[names.index(site) :][:2]
    with cluster.create_site_client(site) as operator:
        for first_frame in range(start, end, UPLOAD_ROWS):
            upload_frames(operator, workload, first_frame, min(UPLOAD_ROWS, end - first_frame))


async def download_segment(links, shard, name):
    return Segment(await links.get_segment(shard.replicas, name))


async def measure_rounds(cluster: LocalCluster, round_count: int) -> None:
    async with open_stores(cluster) as (_, stores), contextlib.AsyncExitStack() as stack:
        sites = []
        for name, store in stores.items():
            server, cache = get_server(cluster, name), EncodedCache(None)
            links = await stack.enter_async_context(open_worker_links(server))
            download = functools.partial(download_segment, links)
            sites.append(SiteVerifier(server, store, download, lambda _, cache=cache: cache))
        verifier, logs, seconds = RoundVerifier(sites), [], []
        await verifier.skip_past_rounds()
        coordinator = cluster.create_coordinator_client()
        experts = [cluster.create_site_client(name, 0) for name in stores]
        for index in range(1 + round_count):
            seconds.append(time_round(coordinator, is_scheduled=False))
            logs.append(log := await verifier.read_round(label_queues(experts)))
            print(f"Round {index} ({log.kind}): {seconds[-1]:.3f} s, {log.step_count} sums")
        print(f"After the first round: {format_percentiles(seconds[1:])}")
        checks = [await verifier.check_picks(log) for log in logs if log.reservations]
    print(
        f"{len(checks)} rounds with picks: "
        f"minimum top-k recall {min(check.top_k_recall for check in checks):.3f}, "
        f"mean float32 recall {statistics.fmean(check.float_recall for check in checks):.3f}"
    )


@main.command("rounds")
@directory_argument
@click.option("--rounds", default=100)
def time_rounds(directory: Path, rounds: int) -> None:
    """Time rounds that all train and pick, and then check their picks."""
    asyncio.run(measure_rounds(open_deployment(directory), rounds))


async def measure_fan_out(cluster: LocalCluster, site: str) -> None:
    server, samples = get_server(cluster, site), []
    async with (
        open_store(server) as store,
        open_worker_pool(server, store, cluster.federation.feature_count) as pool,
    ):
        view = PoolView(0, await pool.get_sequence())
        for _ in range(50):
            start_time, start_cpu_time = time.perf_counter(), time.process_time()
            await pool.count_units(view)
            samples.append((time.perf_counter() - start_time, time.process_time() - start_cpu_time))
    elapsed, busy = 1000 * np.median(samples, axis=0)
    print(f"{len(server.workers)} workers: {elapsed:.1f} ms, {busy:.1f} ms of the sender's CPU")


@main.command("fan-out")
@directory_argument
@click.argument("site")
def time_fan_out(directory: Path, site: str) -> None:
    """Time one empty request to each worker of SITE, sent as by its site server."""
    uvloop.run(measure_fan_out(LocalCluster(directory), site))


if __name__ == "__main__":
    main()
