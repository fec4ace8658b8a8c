"""Measure every missing combination of scenario, method, staffing and seed.

DATA_DIRECTORY holds the input files in `sources/`, and gets the scenarios in `scenarios/`.
"""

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

from benchmarks.quality.breakdown import measure_exact_stages
from benchmarks.quality.central import Baselines, measure_full_supervision
from benchmarks.quality.dataset import Dataset
from benchmarks.quality.jobs import METHOD_STAFFINGS, has_breakdown, list_jobs
from benchmarks.quality.measurement import Job, Measurement
from benchmarks.quality.results import CLUSTER_DAY_COUNT
from benchmarks.quality.scenarios.catalog import SCENARIOS, prepare_scenario
from benchmarks.quality.scenarios.staffing import ROUNDS_PER_DAY, STAFFINGS
from benchmarks.quality.simulated import measure_simulation
from fedlabel.storage.node.resources import read_usable_memory_bytes

BASELINES = {
    "random": Baselines.measure_random,
    "alone": Baselines.measure_sites_alone,
}
SIMULATION_OPTIONS = {
    "default": "--engine in-process",
    "quota": "--engine in-process --allocation site-quota",
    "no-index": "--engine in-process --learner-option region_test_share 0",
    "cluster": f"--engine cluster --rounds {CLUSTER_DAY_COUNT * ROUNDS_PER_DAY}",
}
_STAFFING_ORDER = "any", *STAFFINGS


def prepare_inputs(name: str, data_directory: Path, has_baselines: bool) -> float:
    """Write what the scenario's jobs read, and return the GB that its pool takes in memory."""
    dataset = Dataset(prepare_scenario(name, data_directory))
    if has_baselines:
        dataset.write_standardized_features()
    return dataset.frame_count * (150 + 6 * dataset.scenario["feature_count"]) / 1e9


def estimate_gigabytes(job: Job, pool_gigabytes: float) -> float:
    """Baselines share one mapped copy of the pool."""
    if job.method not in SIMULATION_OPTIONS:
        return 0.7 + 0.4 * pool_gigabytes
    return (12 if job.method == "cluster" else 0.8) + 1.3 * pool_gigabytes


def rank_job(job: Job, pool_gigabytes: float) -> tuple[int, int, float]:
    """Complete one seed and one staffing after another, and start their longest jobs first."""
    relative_duration = (1 + pool_gigabytes) * SCENARIOS[job.scenario].day_count
    return job.seed, _STAFFING_ORDER.index(job.staffing), -relative_duration


def run_job(job: Job, data_directory: Path, result_directory: Path, executable: Path) -> str:
    """Store the job's measurement, and return its duration and peak memory as text."""
    start_time = time.perf_counter()
    dataset = Dataset(prepare_scenario(job.scenario, data_directory), job.staffing, job.seed)
    if job.method in BASELINES:
        measurement = BASELINES[job.method](Baselines(dataset, job.seed))
    elif job.method == "full":
        measurement = measure_full_supervision(dataset)
    elif job.method == "features":
        measurement = Measurement(dataset.compute_digest(), stages=measure_exact_stages(dataset))
    else:
        options = [*SIMULATION_OPTIONS[job.method].split(), "--seed", str(job.seed)]
        measurement = measure_simulation(dataset, executable, options, has_breakdown(job))
    partial_path = job.get_path(result_directory).with_suffix(".partial")
    partial_path.write_bytes(msgspec.json.encode(measurement))
    partial_path.rename(job.get_path(result_directory))
    usages = [*map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))]
    seconds = " + ".join(f"{usage.ru_utime + usage.ru_stime:.0f}" for usage in usages)
    memory = " + ".join(f"{usage.ru_maxrss / 1e6:.1f}" for usage in usages)
    return f"{time.perf_counter() - start_time:.0f} s, CPU {seconds} s, {memory} GB"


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


@click.command(help=__doc__)
@click.argument("data_directory", type=click.Path(exists=True, path_type=Path))
@click.argument("result_directory", type=click.Path(path_type=Path))
@click.option("--scenario", "names", multiple=True, type=click.Choice(list(SCENARIOS)))
@click.option(
    "--method",
    "methods",
    multiple=True,
    type=click.Choice(list(METHOD_STAFFINGS)),
    default=["default", "quota", "features", "full", *BASELINES],
)
@click.option(
    "--staffing", "staffings", multiple=True, type=click.Choice(STAFFINGS), default=STAFFINGS
)
@click.option(
    "--executable",
    type=click.Path(exists=True, path_type=Path),
    default=Path(sys.executable).with_name("fedlabel"),
    help="The `fedlabel` command to measure.",
)
@click.option("--unseen", "includes_unseen", is_flag=True, help="Include the unseen scenarios.")
@click.option("--seeds", "seed_count", default=3)
@click.option("--processes", "process_count", default=4)
@click.option(
    "--memory",
    "max_gigabytes",
    default=0.9 * read_usable_memory_bytes() / 1e9,
    help="Limit for the estimated memory of the running jobs, in GB.",
)
def main(
    data_directory: Path,
    result_directory: Path,
    names: tuple[str, ...],
    methods: tuple[str, ...],
    staffings: tuple[str, ...],
    executable: Path,
    includes_unseen: bool,
    seed_count: int,
    process_count: int,
    max_gigabytes: float,
) -> None:
    allowed_names = [name for name in SCENARIOS if includes_unseen or not SCENARIOS[name].is_unseen]
    if unseen_names := sorted(set(names) - set(allowed_names)):
        raise click.UsageError(f"the scenarios {unseen_names} need --unseen")
    result_directory.mkdir(parents=True, exist_ok=True)
    jobs = [
        job
        for job in list_jobs(names or allowed_names, methods, seed_count)
        if job.staffing in (*staffings, "any") and not job.get_path(result_directory).exists()
    ]

    def submit_job(job: Job) -> Future:
        return executor.submit(run_job, job, data_directory, result_directory, executable)

    os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_NUM_THREADS="1")
    context, failure_count = multiprocessing.get_context("spawn"), 0
    with ProcessPoolExecutor(process_count, context, max_tasks_per_child=1) as executor:
        baseline_names = {job.scenario for job in jobs if job.method in BASELINES}
        preparations = {
            name: executor.submit(prepare_inputs, name, data_directory, name in baseline_names)
            for name in dict.fromkeys(job.scenario for job in jobs)
        }
        sizes = {name: future.result() for name, future in preparations.items()}
        jobs.sort(key=lambda job: rank_job(job, sizes[job.scenario]))
        job_gigabytes = {job: estimate_gigabytes(job, sizes[job.scenario]) for job in jobs}
        finished_jobs = schedule_jobs(job_gigabytes, submit_job, process_count, max_gigabytes)
        for number, (job, future) in enumerate(finished_jobs, 1):
            failure_count += future.exception() is not None
            outcome = repr(future.exception()) if future.exception() else future.result()
            click.echo(f"{number}/{len(jobs)} {' '.join(map(str, job))}: {outcome}", err=True)
    if failure_count:
        raise click.ClickException(f"{failure_count} of {len(jobs)} jobs failed")


if __name__ == "__main__":
    main()
