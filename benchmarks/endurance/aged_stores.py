"""Store size and round time with ten years of records.

    python -m benchmarks.endurance.aged_stores

A cluster runs real rounds. The records that are never deleted are then copied under older keys,
in the alliance store and in the largest site's store, and rounds are timed again.
"""

import asyncio
import itertools
import statistics
import time
from collections.abc import Callable

import click

from benchmarks.latency.common import open_cluster, run_labeled_rounds
from benchmarks.support.queues import write_label_history
from fedlabel.core.federation import TimingSettings
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.cluster.spec import create_site_specs
from fedlabel.services.protocol import models
from fedlabel.services.site.labels.assignments import list_recent_labels
from fedlabel.storage.store import log
from fedlabel.storage.store.interface import (
    MAX_TRANSACTION_BYTES,
    MAX_TRANSACTION_OPERATIONS,
    Store,
    format_descending_key,
)
from fedlabel.tools.benchmark.resources import describe_usage
from fedlabel.tools.benchmark.setup import open_stores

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
        write_label_history(
            site, label_count, (await list_recent_labels(site, 1))[0].frame.features
        ),
    )


def report_rounds(cluster: LocalCluster, round_count: int) -> None:
    seconds = run_labeled_rounds(cluster, round_count)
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
    print(describe_usage(cluster))


@click.command()
@click.option("--years", default=10.0)
@click.option("--label-share", default=0.5, help="The largest site's share of all labels.")
@click.option("--rounds", "round_count", default=20, help="Timed rounds, before and after.")
def main(years: float, label_share: float, round_count: int) -> None:
    async def age_cluster(cluster: LocalCluster) -> None:
        async with open_stores(cluster) as (alliance, sites):
            await age_stores(alliance, next(iter(sites.values())), years, label_share)

    timing = TimingSettings(manual_rounds=True, pool_reply_seconds=0, step_reply_seconds=0)
    with open_cluster(create_site_specs(3), timing=timing) as cluster:
        report_rounds(cluster, round_count)
        asyncio.run(age_cluster(cluster))
        report_rounds(cluster, round_count)


if __name__ == "__main__":
    main()
