"""`fedlabel faults`: inject faults and check the recorded history."""

import shutil
import sys
import tempfile
from pathlib import Path

import click

from fedlabel.cli.fault_schedules import simulate_schedules
from fedlabel.cli.output import json_option, print_progress, print_result
from fedlabel.tools.faults.catalog import FAULT_NAMES, plan_faults
from fedlabel.tools.faults.history import HistoryFile, read_history
from fedlabel.tools.faults.layout import open_cluster
from fedlabel.tools.faults.report import create_report, format_report
from fedlabel.tools.faults.runner import FaultRunner


@click.group()
def faults() -> None:
    """Inject faults and check the recorded history against the five promises."""


@faults.command("run")
@click.option("--faults", "fault_count", type=click.IntRange(0), default=len(FAULT_NAMES))
@click.option("--sites", "site_count", type=click.IntRange(3, 32), default=3)
@click.option("--experts", "expert_count", type=click.IntRange(1, 1000), default=120)
@click.option("--workers", "worker_count", type=click.IntRange(2), default=2, help="At each site.")
@click.option(
    "--kind",
    "kinds",
    type=click.Choice(FAULT_NAMES),
    multiple=True,
    help="Inject only this kind of fault. May be repeated.",
)
@click.option("--seed", type=int, default=0, help="Seeds the order and the targets of the faults.")
@click.option(
    "--directory",
    type=click.Path(file_okay=False, path_type=Path),
    help="Keep the cluster here, or resume the run that is here.",
)
@click.option(
    "--history",
    "history_path",
    type=click.Path(dir_okay=False, path_type=Path),
    help="Append the history to this file instead of DIRECTORY/history.jsonl.",
)
@json_option
def run_faults(
    fault_count: int,
    site_count: int,
    expert_count: int,
    worker_count: int,
    kinds: tuple[str, ...],
    seed: int,
    directory: Path | None,
    history_path: Path | None,
    as_json: bool,
) -> None:
    """Inject faults into a local cluster under load. Exits with status 1 after a violation."""
    cluster_directory = directory or Path(tempfile.mkdtemp(prefix="fedlabel-faults-"))
    print_progress(f"Starting the cluster in {cluster_directory}")
    cluster = open_cluster(cluster_directory, site_count, expert_count, worker_count)
    history = HistoryFile(history_path or cluster_directory / "history.jsonl")
    runner = FaultRunner(cluster, history, seed, print_progress)
    evidence = runner.run_faults(plan_faults(kinds or FAULT_NAMES, fault_count, seed))
    report = create_report(evidence, read_history(history.path))
    print_result(report, format_report(report), as_json)
    if report.violations:
        print_progress(f"The history is {history.path}; node logs are under {cluster_directory}")
        sys.exit(1)
    if directory is None:
        shutil.rmtree(cluster_directory)


faults.add_command(simulate_schedules)
