"""Store size and round time with ten years of records.

    python -m benchmarks.endurance.aged_stores

A cluster runs real rounds. The records that are never deleted are then copied under older keys,
in the alliance store and in the largest site's store, and rounds are timed again.
"""

import asyncio
import contextlib
import itertools
import secrets
import statistics
import time
from collections.abc import Callable

import click

from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.services.protocol import models
from fedlabel.services.site.assignments import ASSIGNMENT_PREFIX
from fedlabel.storage.store import log
from fedlabel.storage.store.interface import (
    MAX_TRANSACTION_BYTES,
    MAX_TRANSACTION_OPERATIONS,
    Store,
    format_descending_key,
)
from fedlabel.tools.benchmark.resources import format_usage, measure_usage
from fedlabel.tools.benchmark.rounds import RoundRunner
from fedlabel.tools.benchmark.setup import BenchmarkSettings, open_cluster, open_stores
from fedlabel.tools.benchmark.workload import Workload

ROUNDS_PER_YEAR = 17_520
LABELS_PER_YEAR = 365 * 2000
MAX_LOG_BYTES = (log.RETAINED_SNAPSHOT_COUNT + 1) * log.SNAPSHOT_INTERVAL_BYTES
MAX_ARRAY_BYTES = (models.RETAINED_GENERATION_COUNT + 1) * models.GENERATION_BYTES


async def copy_records(
    store: Store,
    prefix: str,
    format_key: Callable[[int], str],
    count: int = 0,
    byte_count: int = 0,
) -> None:
    """Repeat the values under `prefix` until they number `count`, or else fill `byte_count`."""
    values = [item.value for item in await store.list_items(prefix, limit=100)]
    mean_bytes = statistics.fmean(map(len, values))
    count = count or int(byte_count / mean_bytes)
    print(f"{prefix} {count:,} records of {mean_bytes + len(format_key(0)):.0f} bytes")
    records = zip(map(format_key, range(count)), itertools.cycle(values))
    max_record_bytes = max(map(len, values)) + len(format_key(count))
    batch_size = min(MAX_TRANSACTION_OPERATIONS, MAX_TRANSACTION_BYTES // max_record_bytes)
    while batch := dict(itertools.islice(records, batch_size)):
        await store.commit({}, batch)


async def age_stores(alliance: Store, site: Store, years: float, label_share: float) -> None:
    async def add_rounds(store: Store, prefix: str) -> None:
        oldest_key = format_descending_key(prefix, 0)
        await copy_records(store, prefix, f"{oldest_key}{{}}".format, int(years * ROUNDS_PER_YEAR))

    async def fill_retention(store: Store, prefix: str, max_bytes: int) -> None:
        byte_count = int(max_bytes * min(years, 1))
        await copy_records(store, prefix, f"copies/{prefix}{{}}".format, byte_count=byte_count)

    label_count = int(years * LABELS_PER_YEAR * label_share)
    await asyncio.gather(
        add_rounds(alliance, "rounds/history/"),
        add_rounds(alliance, "models/lineage/"),
        fill_retention(alliance, "log/records/", MAX_LOG_BYTES),
        add_rounds(site, "models/lineage/"),
        add_rounds(site, "models/classifiers/"),
        fill_retention(site, "log/records/", MAX_LOG_BYTES),
        fill_retention(site, "models/arrays/", MAX_ARRAY_BYTES),
        copy_records(
            site, ASSIGNMENT_PREFIX, lambda _: ASSIGNMENT_PREFIX + secrets.token_hex(8), label_count
        ),
    )


async def report_rounds(cluster: LocalCluster, runner: RoundRunner, round_count: int) -> None:
    seconds = [await runner.run_round() for _ in range(round_count)]
    print(f"Rounds: median {statistics.median(seconds):.3f} s, slowest {max(seconds):.3f} s")
    site_name = cluster.federation.site_names[0]
    for name, client in (
        ("alliance", cluster.create_coordinator_client()),
        ("site", cluster.create_site_client(site_name)),
    ):
        with client:
            start_time = time.perf_counter()
            client.get_status()
            print(f"Status of the {name}: {time.perf_counter() - start_time:.3f} s")
    print(format_usage(measure_usage(cluster)))


@click.command()
@click.option("--years", default=10.0)
@click.option("--label-share", default=0.5, help="The largest site's share of all labels.")
@click.option("--rounds", "round_count", default=48, help="Timed rounds, before and after.")
def main(years: float, label_share: float, round_count: int) -> None:
    workload = Workload(1_000_000, site_count=3)
    settings = BenchmarkSettings(round_count, has_reply_delays=False)

    async def measure_cluster(cluster: LocalCluster) -> None:
        async with open_stores(cluster) as (alliance, sites), contextlib.AsyncExitStack() as stack:
            runner = RoundRunner(cluster, alliance, sites, stack, settings, lambda _: None)
            await runner.measure_rounds(workload)
            await report_rounds(cluster, runner, round_count)
            await age_stores(alliance, next(iter(sites.values())), years, label_share)
            await report_rounds(cluster, runner, round_count)

    with open_cluster(workload, settings) as cluster:
        asyncio.run(measure_cluster(cluster))


if __name__ == "__main__":
    main()
