"""`fedlabel faults`: inject faults and check the recorded history."""

import itertools
import math
import pickle
import shutil
import sys
import tempfile
from pathlib import Path
from typing import Any

import click

from fedlabel.cli.options import SITE_COUNT, FiniteFloatRange, processes_option
from fedlabel.cli.output import print_progress, print_result
from fedlabel.core.federation import TimingSettings
from fedlabel.tools.audit.statistics import run_trials
from fedlabel.tools.faults.catalog import ABSENCE_PROCEDURES, FAULT_NAMES, plan_faults
from fedlabel.tools.faults.history import HistoryFile, read_history
from fedlabel.tools.faults.layout import open_cluster
from fedlabel.tools.faults.report import create_report, format_report
from fedlabel.tools.faults.runner import FaultRunner
from fedlabel.tools.faults.schedules.runner import generate_schedules, run_schedule
from fedlabel.tools.faults.schedules.variants import VARIANTS
from fedlabel.tools.faults.testbed import Testbed


@click.group()
def faults() -> None:
    """Inject faults and check the recorded history against the five promises."""


@faults.command("run")
@click.option("--faults", "fault_count", type=click.IntRange(0), help="Default: every kind once.")
@click.option("--minutes", type=FiniteFloatRange(0), help="Start no fault after this time.")
@click.option("--manual-rounds", is_flag=True, help="Start rounds on request, not on a schedule.")
@click.option("--on-call", "is_on_call", is_flag=True, help="Pad draws with blanks, not fillers.")
@click.option(
    "--max-hold-factor",
    default=TimingSettings().max_hold_factor,
    help="As in the federation file. With 0, rounds are several times as fast.",
)
@click.option("--sites", "site_count", type=SITE_COUNT, default=3)
@click.option(
    "--optional-sites",
    "optional_site_count",
    type=click.IntRange(0, 32),
    default=0,
    help="Further sites, which the kinds named absence need.",
)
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
def run_faults(
    fault_count: int | None,
    minutes: float | None,
    kinds: tuple[str, ...],
    seed: int,
    directory: Path | None,
    history_path: Path | None,
    **cluster_options: Any,
) -> None:
    """Inject faults into a local cluster under load. Exits with status 1 after a violation."""
    if not cluster_options["optional_site_count"]:
        if names := ", ".join(sorted(ABSENCE_PROCEDURES.keys() & kinds)):
            raise click.UsageError(f"--kind {names} needs --optional-sites")
        kinds = kinds or tuple(name for name in FAULT_NAMES if name not in ABSENCE_PROCEDURES)
    cluster_directory = directory or Path(tempfile.mkdtemp(prefix="fedlabel-faults-"))
    print_progress(f"Starting the cluster in {cluster_directory}")
    cluster = open_cluster(cluster_directory, **cluster_options)
    history = HistoryFile(history_path or cluster_directory / "history.jsonl")
    runner = FaultRunner(Testbed(cluster, history, seed), print_progress)
    plan = plan_faults(kinds or FAULT_NAMES, fault_count, seed)
    evidence = runner.run_faults(plan, math.inf if minutes is None else 60 * minutes)
    (cluster_directory / "evidence.pickle").write_bytes(pickle.dumps(evidence))
    report = create_report(evidence, read_history(history.path))
    print_result(report, format_report(report))
    if report.violations:
        print_progress(f"The history is {history.path}; node logs are under {cluster_directory}")
        sys.exit(1)
    if directory is None:
        shutil.rmtree(cluster_directory)


@faults.command("simulate")
@click.option(
    "--schedules", "schedule_count", type=click.IntRange(1), default=200, help="Schedules to run."
)
@click.option(
    "--workload", type=click.Choice(list(VARIANTS)), default="basic", help="See docs/faults.md."
)
@click.option("--seed", type=click.IntRange(0), default=0, help="Equal seeds give equal runs.")
@processes_option
def simulate_schedules(
    schedule_count: int, workload: str, seed: int, process_count: int | None
) -> None:
    """Crash or pause simulated nodes before and after every durable write and every send."""
    schedules = list(itertools.islice(generate_schedules(seed, workload), schedule_count))
    results = run_trials(run_schedule, schedules, process_count)
    fault_count = sum(result.fault_count for result in results)
    violations = [f"{result.schedule}: {text}" for result in results for text in result.violations]
    document = {
        "schedule_count": schedule_count,
        "fault_count": fault_count,
        "violations": violations,
    }
    summary = f"{schedule_count} schedules, {fault_count} faults, {len(violations)} violations"
    print_result(document, "\n".join([*violations, summary]))
    if violations:
        raise SystemExit(1)
