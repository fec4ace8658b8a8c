"""Measure every missing combination of scenario, method and seed. Existing results are kept.

DATA_DIRECTORY holds the input files in `sources/`, and gets the scenarios in `scenarios/`.
"""

import itertools
import multiprocessing
import os
import resource
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ProcessPoolExecutor, wait
from pathlib import Path

import click
import msgspec
import psutil

from benchmarks.quality.central import Baselines
from benchmarks.quality.dataset import Dataset
from benchmarks.quality.measurement import Job
from benchmarks.quality.scenarios.catalog import SCENARIOS, prepare_scenario
from benchmarks.quality.simulated import measure_simulation

CLUSTER_ROUND_COUNT = 145
BASELINES = {
    "random": Baselines.measure_random,
    "margin": Baselines.measure_margin,
    "full": Baselines.measure_full_supervision,
    "alone": Baselines.measure_sites_alone,
}
SIMULATION_OPTIONS = {
    "default": "--engine in-process",
    "quota": "--engine in-process --allocation site-quota",
    "release": "--engine in-process",
    "cluster": f"--engine cluster --rounds {CLUSTER_ROUND_COUNT}",
}


def prepare_inputs(name: str, data_directory: Path, has_baselines: bool) -> float:
    """Write what the scenario's jobs read, and return a simulation's estimated memory in GB."""
    dataset = Dataset(prepare_scenario(name, data_directory))
    if has_baselines:
        dataset.write_standardized_features()
    return 1.4 + len(dataset.labels) * (150 + 10 * dataset.scenario["feature_count"]) / 1e9


def run_job(job: Job, data_directory: Path, result_directory: Path, executable: Path) -> str:
    """Store the job's measurement, and return its duration and peak memory as text."""
    start_time = time.perf_counter()
    dataset = Dataset(prepare_scenario(job.scenario, data_directory))
    if job.method in BASELINES:
        measurement = BASELINES[job.method](Baselines(dataset, job.seed))
    else:
        options = [*SIMULATION_OPTIONS[job.method].split(), "--seed", str(job.seed)]
        late_defect = SCENARIOS[job.scenario].late_defect
        late_label = late_defect.label if late_defect else None
        measurement = measure_simulation(dataset, executable, options, late_label)
    partial_path = job.get_path(result_directory).with_suffix(".partial")
    partial_path.write_bytes(msgspec.json.encode(measurement))
    partial_path.rename(job.get_path(result_directory))
    usages = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
    memory = " + ".join(f"{usage.ru_maxrss / 1e6:.1f}" for usage in usages)
    return f"{time.perf_counter() - start_time:.0f} s, {memory} GB"


def schedule_jobs(
    job_gigabytes: dict[Job, float],
    submit_job: Callable[[Job], Future],
    process_count: int,
    max_gigabytes: float,
) -> Iterator[tuple[Job, Future]]:
    """Start the jobs in order as they fit both limits, and yield each when it has finished."""
    pending, running = list(job_gigabytes), {}
    while pending or running:
        for job in list(pending):
            gigabytes = sum(job_gigabytes[other] for other in (job, *running.values()))
            if not running or (len(running) < process_count and gigabytes <= max_gigabytes):
                pending.remove(job)
                running[submit_job(job)] = job
        for future in wait(running, return_when=FIRST_COMPLETED).done:
            yield running.pop(future), future


def is_required(job: Job) -> bool:
    """Return whether the summary uses the job's result."""
    scenario = SCENARIOS[job.scenario]
    if job.method == "quota":
        return scenario.is_concentrated
    if job.method in ("full", "cluster") and job.seed > 0:
        return False
    return scenario.tier != "long" or job.method not in BASELINES


@click.command(help=__doc__)
@click.argument("data_directory", type=click.Path(exists=True, path_type=Path))
@click.argument("result_directory", type=click.Path(path_type=Path))
@click.option("--scenario", "names", multiple=True, type=click.Choice(list(SCENARIOS)))
@click.option(
    "--method",
    "methods",
    multiple=True,
    type=click.Choice([*SIMULATION_OPTIONS, *BASELINES]),
    default=["default", "quota", *BASELINES],
    help="`release` is `default` under another name, for the `--executable` of an earlier release.",
)
@click.option(
    "--executable",
    type=click.Path(exists=True, path_type=Path),
    help="The `fedlabel` command to measure, if not this environment's.",
)
@click.option("--unseen", "includes_unseen", is_flag=True, help="Include the unseen scenarios.")
@click.option("--seeds", "seed_count", default=3)
@click.option("--processes", "process_count", default=4)
@click.option(
    "--memory",
    "max_gigabytes",
    default=0.9 * psutil.virtual_memory().available / 1e9,
    help="Limit for the estimated memory of the running jobs, in GB.",
)
def main(
    data_directory: Path,
    result_directory: Path,
    names: tuple[str, ...],
    methods: tuple[str, ...],
    executable: Path | None,
    includes_unseen: bool,
    seed_count: int,
    process_count: int,
    max_gigabytes: float,
) -> None:
    allowed_names = [name for name in SCENARIOS if includes_unseen or not SCENARIOS[name].is_unseen]
    if unseen_names := sorted(set(names) - set(allowed_names)):
        raise click.UsageError(f"the scenarios {unseen_names} need --unseen")
    if "release" in methods and not executable:
        raise click.UsageError("--method release needs --executable")
    executable = executable or Path(sys.executable).with_name("fedlabel")
    result_directory.mkdir(parents=True, exist_ok=True)
    combinations = itertools.product(names or allowed_names, methods, range(seed_count))
    jobs = filter(is_required, itertools.starmap(Job, combinations))
    jobs = [job for job in jobs if not job.get_path(result_directory).exists()]
    os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_NUM_THREADS="1")
    context, failure_count = multiprocessing.get_context("spawn"), 0
    with ProcessPoolExecutor(process_count, context, max_tasks_per_child=1) as executor:
        has_baselines = any(job.method in BASELINES for job in jobs)
        preparations = {
            name: executor.submit(prepare_inputs, name, data_directory, has_baselines)
            for name in dict.fromkeys(job.scenario for job in jobs)
        }
        # Baselines share one mapped copy of the pool.
        job_gigabytes = {
            job: preparations[job.scenario].result() / (2.5 if job.method in BASELINES else 1)
            for job in jobs
        }
        finished_jobs = schedule_jobs(
            job_gigabytes,
            lambda job: executor.submit(run_job, job, data_directory, result_directory, executable),
            process_count,
            max_gigabytes,
        )
        for number, (job, future) in enumerate(finished_jobs, 1):
            failure_count += future.exception() is not None
            outcome = repr(future.exception()) if future.exception() else future.result()
            click.echo(f"{number}/{len(jobs)} {' '.join(map(str, job))}: {outcome}", err=True)
    if failure_count:
        raise click.ClickException(f"{failure_count} of {len(jobs)} jobs failed")


if __name__ == "__main__":
    main()
