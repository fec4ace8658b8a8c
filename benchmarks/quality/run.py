"""Measure every missing combination of scenario, method and seed. Existing results are kept."""

import itertools
import multiprocessing
import os
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

import click
import msgspec

from benchmarks.quality.central import CentralMethod
from benchmarks.quality.measurement import Job
from benchmarks.quality.private import ClusterMethod, PrivateMethod, TunedBaseline
from benchmarks.quality.suite import SCENARIOS, write_benchmark_scenario

METHODS = {
    "default": PrivateMethod(measures_operations=True),
    "small_team": PrivateMethod(),
    "default_quota": PrivateMethod(allocation="site-quota"),
    "margin_quota": TunedBaseline(PrivateMethod("margin", "site-quota")),
    "random": TunedBaseline(PrivateMethod("random")),
    "epsilon_2": PrivateMethod(epsilon=2),
    "epsilon_4": PrivateMethod(epsilon=4),
    "central_random": CentralMethod(uses_margin=False, uses_kernel=False),
    "central_margin": CentralMethod(uses_margin=True, uses_kernel=False),
    "kernel_random": CentralMethod(uses_margin=False, uses_kernel=True),
    "kernel_margin": CentralMethod(uses_margin=True, uses_kernel=True),
    "cluster": ClusterMethod(),
}
DEFAULT_METHODS = [name for name in METHODS if name != "cluster"]


def run_job(job: Job, data_directory: Path, result_directory: Path) -> float:
    """Store the job's measurement, and return its duration in seconds."""
    start_time = time.perf_counter()
    with tempfile.TemporaryDirectory(prefix="fedlabel-quality-") as directory:
        has_small_team = job.method == "small_team"
        write_benchmark_scenario(
            job.scenario, job.seed, data_directory, Path(directory), has_small_team
        )
        measurement = METHODS[job.method].measure_quality(Path(directory), job.seed)
    job.get_path(result_directory).write_bytes(msgspec.json.encode(measurement))
    return time.perf_counter() - start_time


@click.command(help=__doc__)
@click.argument("data_directory", type=click.Path(exists=True, path_type=Path))
@click.argument("result_directory", type=click.Path(path_type=Path))
@click.option("--scenario", "scenarios", multiple=True, type=click.Choice(list(SCENARIOS)))
@click.option(
    "--method", "methods", multiple=True, type=click.Choice(list(METHODS)), default=DEFAULT_METHODS
)
@click.option("--held-out", is_flag=True, help="Include the held-out scenarios.")
@click.option("--seeds", "seed_count", default=5)
@click.option("--processes", "process_count", default=4, help="Each needs up to 3 GB of memory.")
def main(
    data_directory: Path,
    result_directory: Path,
    scenarios: tuple[str, ...],
    methods: tuple[str, ...],
    held_out: bool,
    seed_count: int,
    process_count: int,
) -> None:
    result_directory.mkdir(parents=True, exist_ok=True)
    names = [name for name in scenarios or SCENARIOS if held_out or not SCENARIOS[name].is_held_out]
    jobs = itertools.starmap(Job, itertools.product(names, methods, range(seed_count)))
    os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_NUM_THREADS="1")
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(process_count, context, max_tasks_per_child=1) as executor:
        futures = {
            executor.submit(run_job, job, data_directory, result_directory): job
            for job in jobs
            if not job.get_path(result_directory).exists()
        }
        for number, future in enumerate(as_completed(futures), 1):
            outcome = repr(future.exception()) if future.exception() else f"{future.result():.0f} s"
            click.echo(f"{number}/{len(futures)} {futures[future]}: {outcome}", err=True)
    for future in futures:
        future.result()


if __name__ == "__main__":
    main()
