"""Summarizes a run of `benchmarks.hosts.rounds`, and checks it against the five promises."""

import asyncio
import time
from collections import defaultdict
from pathlib import Path

import click
import numpy as np

from benchmarks.hosts.layout import directory_argument
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.services.worker.client.pool_client import open_worker_pool
from fedlabel.storage.node.config import Role
from fedlabel.tools.benchmark.results import format_percentiles
from fedlabel.tools.benchmark.setup import open_stores
from fedlabel.tools.benchmark.time_report import format_exchanges
from fedlabel.tools.benchmark.time_table import create_rows, parse_timings
from fedlabel.tools.faults import history as events
from fedlabel.tools.faults.checker import check_promises
from fedlabel.tools.faults.evidence import Evidence, SiteEvidence
from fedlabel.tools.faults.layout import read_replies

main = click.Group(help=__doc__)


@main.command("rounds")
@click.argument("files", nargs=-1, type=click.File())
@click.option("--rounds", "bounds", type=(int, int), default=(1, 1000), help="First and last.")
def report_rounds(files, bounds):
    """Summarize the outputs of `benchmarks.hosts.rounds` on all hosts."""
    lines = defaultdict(list)
    for _, kind, index, *fields in (line.split() for file in files for line in file):
        if bounds[0] <= int(index) <= bounds[1]:
            lines[kind].append((index, *fields))
    full_rounds = [line for line in lines["round"] if line[3] != "None" and line[4] == "True"]
    for name, group in ("rounds", lines["round"]), ("rounds that trained and picked", full_rounds):
        seconds, byte_counts = ([float(line[i]) for line in group] or [0] for i in (2, 5))
        megabytes = f"{np.median(byte_counts) / 1e6:.0f} MB, at most {max(byte_counts) / 1e6:.0f}"
        print(f"{len(group)} {name}: {format_percentiles(seconds)}; median {megabytes}")
    picks, expected = (
        {(index, unit) for index, *units in lines[kind] for unit in units}
        for kind in ("picks", "expected")
    )
    print(f"{len(picks)} picks; a second scan differs in {len(picks ^ expected)}")


@main.command("times")
@directory_argument
@click.argument("rounds_file", type=click.File())
@click.argument("round_index")
@click.argument("log_files", nargs=-1, type=click.File("rb"))
def report_times(directory, rounds_file, round_index, log_files):
    """Print where a round's time went. LOG_FILES have the `timing` lines of all servers' logs."""
    cluster = LocalCluster(directory)
    fields = next(line for line in map(str.split, rounds_file) if line[2] == round_index)
    tick_time, seconds = float(fields[3]), float(fields[4])
    start_time = tick_time - cluster.federation.timing.lead_seconds * (round_index != "0")
    exchanges, replies = parse_timings(cluster, (line for file in log_files for line in file))
    exchanges = [item for item in exchanges if item.start_time < tick_time + seconds]
    rows = create_rows(start_time, tick_time, exchanges, replies)
    for is_early in True, False:
        if part := [row for row in rows if row.is_before_tick == is_early]:
            print("Before the tick" if is_early else f"After the tick: {seconds:.3f} s")
            print(*format_exchanges(part, 0 if is_early else seconds), sep="\n")


@main.command("replies")
@directory_argument
@click.argument("history_file", type=Path)
def export_replies(directory, history_file):
    """Append the outbound logs of this host's site servers to HISTORY_FILE."""
    cluster, history = LocalCluster(directory), events.HistoryFile(history_file)
    for name in cluster.federation.site_names:
        for event in read_replies(cluster, name):
            history.append_event(event)


async def read_site(cluster, name, store):
    """Units that paid for no sum of their own are alike, so one stands for each upload."""
    site, config = SiteEvidence(), cluster.configs[cluster.find_nodes(Role.SITE_SERVER, name)[0]]
    await site.read_store(store)
    paid = [item for record in site.list_entry_records() for _, item in record.list_paid_queries()]
    units = np.unique(np.concatenate([item.units for item in paid]))
    async with open_worker_pool(config, store, cluster.federation.feature_count) as pool:
        sequences = await pool.register_units(units)
        assert sequences.all(), f"{name} has lost units of its pool"
        unit_sequences = {index: index for index in range(1, await pool.get_sequence() + 1)}
    unit_sequences.update(zip(units.tolist(), sequences.tolist(), strict=True))
    site.generations[-1].unit_sequences = unit_sequences
    return site


async def read_evidence(cluster, evidence):
    """It fills `evidence`, because `asyncio.run` would spend minutes on the `repr` of a result."""
    async with open_stores(cluster) as (alliance_store, stores):
        sites = await asyncio.gather(*(read_site(cluster, *item) for item in stores.items()))
        evidence.sites.update(zip(stores, sites, strict=True))
        await evidence.read_alliance_log(alliance_store)


def report_operations(history):
    for kind in (events.Claim, events.LabelSave, events.Upload):
        if operations := events.select_events(history, kind):
            seconds = [item.end_time - item.start_time for item in operations]
            slowest = operations[np.argmax(seconds)]
            clock = time.strftime("%H:%M:%S", time.gmtime(slowest.start_time))
            summary = f"{len(operations)} {kind.__name__}: {format_percentiles(seconds)}"
            print(f"{summary} at {slowest.site}, {clock}", flush=True)


@main.command("promises")
@directory_argument
@click.argument("history_files", nargs=-1, type=Path)
def check_history(directory, history_files):
    """Run the fault checker, on the coordinator's host while the deployment still runs.

    HISTORY_FILES are those of the clients, of `rounds time`, and of `replies` on each host.
    """
    cluster = LocalCluster(directory)
    history = [event for path in history_files for event in events.read_history(path)]
    history.append(events.RosterChange.from_federation(cluster.federation))
    report_operations(history)
    asyncio.run(read_evidence(cluster, evidence := Evidence()))
    print("The stores have been read, and the nodes may stop.", flush=True)
    violations = check_promises(evidence, history)
    message_count = len(events.select_events(history, events.SentMessage))
    print(*violations, sep="\n")
    print(f"{len(violations)} violations in {len(history)} events and {message_count} sent vectors")
    raise SystemExit(bool(violations))


if __name__ == "__main__":
    main()
