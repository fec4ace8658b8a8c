"""`fedlabel faults simulate`."""

import itertools
import multiprocessing

import click
from tqdm import tqdm

from fedlabel.cli.output import json_option, print_result
from fedlabel.tools.faults.schedules.runner import generate_schedules, run_schedule
from fedlabel.tools.faults.schedules.variants import VARIANTS


@click.command("simulate")
@click.option(
    "--schedules", "schedule_count", type=click.IntRange(1), default=200, help="Schedules to run."
)
@click.option(
    "--workload", type=click.Choice(list(VARIANTS)), default="basic", help="See docs/faults.md."
)
@click.option("--seed", type=click.IntRange(0), default=0, help="Equal seeds give equal runs.")
@click.option(
    "--processes", "process_count", type=click.IntRange(1), help="Default: one for each core."
)
@json_option
def simulate_schedules(
    schedule_count: int, workload: str, seed: int, process_count: int | None, as_json: bool
) -> None:
    """Crash or pause simulated nodes before and after every durable write and every send."""
    schedules = list(itertools.islice(generate_schedules(seed, workload), schedule_count))
    with multiprocessing.get_context("spawn").Pool(process_count) as pool:
        results = list(tqdm(pool.imap(run_schedule, schedules), total=schedule_count, disable=None))
    fault_count = sum(result.fault_count for result in results)
    violations = [f"{result.schedule}: {text}" for result in results for text in result.violations]
    document = {
        "schedule_count": schedule_count,
        "fault_count": fault_count,
        "violations": violations,
    }
    summary = f"{schedule_count} schedules, {fault_count} faults, {len(violations)} violations"
    print_result(document, "\n".join([*violations, summary]), as_json)
    if violations:
        raise SystemExit(1)
