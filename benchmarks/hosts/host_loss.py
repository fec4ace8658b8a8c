"""Runs the fault workload on a deployment from `layout --for-host-loss`, and checks the promises.

Start `record` on the coordinator's host, and destroy site hosts while it runs. Then copy each site
server's outbound log to its path under DIRECTORY, and run `check`.
"""

import pickle
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import click

from benchmarks.hosts.layout import open_deployment
from fedlabel.client import Client
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.tools.benchmark.results import format_percentiles
from fedlabel.tools.faults import history as events
from fedlabel.tools.faults.checker import check_promises
from fedlabel.tools.faults.clients import Clients
from fedlabel.tools.faults.collector import Collector
from fedlabel.tools.faults.layout import read_replies
from fedlabel.tools.faults.site_workload import SiteWorkload

LABELING_SECONDS = 2.0
main = click.Group(help=__doc__)


def format_time(unix_time: float) -> str:
    return time.strftime("%H:%M:%S", time.gmtime(unix_time))


def run_round(coordinator: Clients, history: events.HistoryFile, seconds: list[float]) -> None:
    start_time, request, state = time.time(), Client.start_round, "running"
    while state == "running":
        *times, summary = coordinator.call(request)
        index, state = summary["round_index"], summary["state"]
        history.append_event(events.RoundRead(*times, index, state))
        request = partial(Client.get_round, round_index=index, wait_seconds=0.2)
    seconds.append(time.time() - start_time)
    print(f"{format_time(start_time)} round {index}: {state} after {seconds[-1]:.1f} s")


def finish_site(site: SiteWorkload) -> None:
    """Repeat every upload, which the site accepts only if it has lost frames."""
    site.clients.join_loops()
    for batch_id in list(site.upload_end_times):
        site.upload_batch(batch_id)
    site.read_privacy(is_final=True)


def report_operations(history: list[events.Event], site: str) -> None:
    parts = []
    for kind in (events.Claim, events.LabelSave, events.Upload):
        operations = [item for item in events.select_events(history, kind) if item.site == site]
        spans = [(item.end_time - item.start_time, item.start_time) for item in operations]
        seconds, start = max(spans, default=(0, 0))
        parts.append(f"{len(spans)} {kind.__name__}, {seconds:.2f} s at {format_time(start)}")
    print(f"{site}: {'; '.join(parts)}")


@main.command("record")
@click.argument("directory", type=click.Path(exists=True, path_type=Path))
@click.option("--seconds", default=180.0)
def record_history(directory: Path, seconds: float) -> None:
    cluster, history = open_deployment(directory), events.HistoryFile(directory / "history.jsonl")
    names, round_seconds = cluster.federation.site_names, []
    history.append_event(events.RosterChange(names))
    sites = [SiteWorkload(cluster, history, name, 0, time.time) for name in names]
    coordinator = Clients(cluster, history, None)
    with ThreadPoolExecutor(len(sites)) as executor:
        list(executor.map(SiteWorkload.start_clients, sites))
        run_next_round = partial(run_round, coordinator, history, round_seconds)
        coordinator.start_loop(run_next_round, LABELING_SECONDS)
        time.sleep(seconds)
        coordinator.join_loops()
        list(executor.map(finish_site, sites))
    print(f"{len(round_seconds)} rounds. After the first: {format_percentiles(round_seconds[1:])}")
    recorded = events.read_history(history.path)
    for name in names:
        report_operations(recorded, name)
    collector = Collector(cluster, lambda _, read: read())
    collector.read_logs()
    for name in names:
        collector.read_site_store(name)
    (directory / "evidence.pickle").write_bytes(pickle.dumps(collector.evidence))


@main.command("check")
@click.argument("directory", type=click.Path(exists=True, path_type=Path))
def check_history(directory: Path) -> None:
    cluster, history = LocalCluster(directory), events.read_history(directory / "history.jsonl")
    for name in cluster.federation.site_names:
        history += read_replies(cluster, name)
    violations = check_promises(pickle.loads((directory / "evidence.pickle").read_bytes()), history)
    print(*violations, f"{len(violations)} violations", sep="\n")
    raise SystemExit(bool(violations))


if __name__ == "__main__":
    main()
