"""Measure how absences affect quality, the cadence of models and the use of the budget.

A run is `fedlabel simulate` in process for 15 working days, measured from its output files. The
conditions are no absence, ordinary absences, one frame that stays open for 72 hours, and half of
one team away for two days. DIRECTORY keeps scenarios and results, so an interrupted run resumes.
"""

import functools
import itertools
import json
import multiprocessing
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import click
import numpy as np
import pyarrow.parquet as pq

from benchmarks.quality.dataset import Dataset, read_features
from benchmarks.quality.exported_models import load_model
from benchmarks.quality.scenarios import geometries
from benchmarks.quality.scenarios.layout import LargeScenario, number_rates
from benchmarks.quality.scenarios.staffing import ROUNDS_PER_DAY, Staffing
from benchmarks.quality.simulated import run_simulation
from benchmarks.quality.summarize import format_value, print_table

DAY_COUNT = 19
PROFILES = "rationed", "sittings", "on-call"
CONDITIONS = "none", "ordinary", "forgotten-frame", "half-team"
_INCIDENT_ROUND = ROUNDS_PER_DAY
_COMMON_ROUNDS = range(14, 30)
_create_scenario = functools.partial(
    LargeScenario,
    staffing=Staffing("day_shift", 2.5),
    day_count=DAY_COUNT,
    unit_count=250_000,
    test_unit_count=50_000,
    arrival_interval=ROUNDS_PER_DAY,
)
SCENARIOS = {
    "manifold": _create_scenario(
        seed=301,
        data=geometries.ManifoldGenerator,
        defect_rates=number_rates(5e-3, 4e-3, 3e-3, 2e-3, 1.5e-3, 1e-3),
        pool_ratio=2.5,
    ),
    "clusters": _create_scenario(
        seed=302,
        data=geometries.ClusterGenerator,
        defect_rates=number_rates(8e-3, 5e-3, 3e-3, 2e-3, 1e-3),
        pool_ratio=1,
    ),
    "heating": _create_scenario(
        seed=303,
        data=geometries.HeatingCurveGenerator,
        defect_rates=number_rates(5e-3, 3e-3, 2e-3, 1.5e-3, 1e-3, 7e-4),
    ),
}


class Run(NamedTuple):
    scenario: str
    profile: str
    condition: str
    seed: int

    def get_path(self, directory: Path) -> Path:
        return directory / f"{'.'.join(map(str, self))}.json"


def add_incident(document: dict[str, Any], condition: str, seed: int) -> dict[str, Any]:
    """An incident starts on the first Tuesday. Seeds 0 to 4 put it at ever larger teams."""
    sites = [dict(site) for site in document["sites"]]
    site, incident = sites[(-1 - 2 * seed) % len(sites)], {"start_round": _INCIDENT_ROUND}
    if condition == "forgotten-frame":
        site["forgotten_frames"] = [incident | {"round_count": 3 * ROUNDS_PER_DAY}]
    elif condition == "half-team":
        absence = {"round_count": 2 * ROUNDS_PER_DAY, "expert_count": site["expert_count"] // 2}
        site["absences"] = [incident | absence]
    return document | {"sites": sites}


def measure_cadence(
    version_rounds: np.ndarray, pick_rounds: np.ndarray, round_count: int
) -> dict[str, float]:
    """Measure from the second day on. The run starts on a Monday, and its end also ends a gap."""
    days, rounds_of_day = np.divmod(np.arange(round_count), ROUNDS_PER_DAY)
    is_working = days % 7 < 5
    # A version that the weekend's first round publishes is the result of Friday's labels.
    working_times = np.append(0, np.cumsum(is_working)) / ROUNDS_PER_DAY
    bounds = np.concatenate([[0], version_rounds, [round_count]]).astype(int)
    version_days = np.floor(working_times[bounds[1:-1]] - ~is_working[bounds[1:-1]])
    counted_days = np.arange(1, working_times[-1])
    is_counted = bounds[1:] > _INCIDENT_ROUND
    common_rounds = np.flatnonzero(is_working & (days > 0) & np.isin(rounds_of_day, _COMMON_ROUNDS))
    full_rounds = np.intersect1d(version_rounds, pick_rounds)
    return {
        "Working days with a model": np.isin(counted_days, version_days).mean(),
        "Longest gap, working days": np.diff(working_times[bounds])[is_counted].max(),
        "Longest gap, calendar days": np.diff(bounds)[is_counted].max() / ROUNDS_PER_DAY,
        "Common rounds that pick and publish": np.isin(common_rounds, full_rounds).mean(),
    }


def measure_outputs(dataset: Dataset, output_directory: Path) -> dict[str, float]:
    """Counts of labels are means over all working days."""
    versions, assignments, labels = (
        pq.read_table(output_directory / f"{name}.parquet")
        for name in ("versions", "assignments", "labels")
    )
    features = read_features(dataset.directory / "test.parquet")
    probabilities = np.zeros((len(features), dataset.class_count))
    if len(versions):
        path = output_directory / "models" / f"{versions['version'][-1]}.onnx"
        probabilities = load_model(path)(features)
    precisions = dataset.compute_precisions(probabilities)
    day_count = np.sum(np.arange(dataset.scenario["round_count"] // ROUNDS_PER_DAY) % 7 < 5)
    is_defect = dataset.get_labels(labels["frame_id"]) > 0
    measures = {
        "Macro AP": np.mean(precisions),
        "Worst class": min(precisions),
        **measure_cadence(
            versions["round_index"].to_numpy(),
            assignments["round_index"].to_numpy(),
            dataset.scenario["round_count"],
        ),
        "Budget used": len(labels) / day_count / dataset.scenario["daily_label_budget"],
        "Defect labels a day": is_defect.sum() / day_count,
    }
    if "weight" in labels.column_names:
        is_full = labels["weight"].to_numpy() == 1
        measures["Full-weight labels a day"] = is_full.sum() / day_count
        measures["Full-weight defect labels a day"] = (is_full & is_defect).sum() / day_count
    return {name: float(value) for name, value in measures.items()}


def measure_run(directory: Path, executable: Path, run: Run) -> Run:
    staffing = run.profile + "+absences" * (run.condition == "ordinary")
    dataset = Dataset(directory / run.scenario, staffing, run.seed)
    dataset.scenario = add_incident(dataset.scenario, run.condition, run.seed)
    options = ["--engine", "in-process", "--seed", str(run.seed), "--skip-idle-rounds"]
    with run_simulation(dataset, executable, options) as (output_directory, _):
        measures = measure_outputs(dataset, output_directory)
    run.get_path(directory).write_text(json.dumps(measures), "utf-8")
    return run


def print_results(directory: Path, runs: list[Run]) -> None:
    """Print the median over the seeds of each measure, and its range."""
    for name in dict.fromkeys(run.scenario for run in runs):
        results = {}
        for run in sorted(runs, key=lambda run: PROFILES.index(run.profile)):
            if run.scenario == name and (path := run.get_path(directory)).exists():
                results.setdefault(run[1:3], []).append(json.loads(path.read_bytes()))
        titles, rows = list(next(iter(results.values()), [{}])[0]), []
        for (profile, condition), seeds in results.items():
            columns = np.percentile([[seed[t] for t in titles] for seed in seeds], [50, 0, 100], 0)
            cells = ["{} ({} to {})".format(*map(format_value, column)) for column in columns.T]
            rows.append([profile, condition, str(len(seeds)), *cells])
        print_table(name, ["Profile", "Absences", "Seeds", *titles], rows)


def _create_list_option(name: str, values: tuple[str, ...]):
    return click.option(
        f"--{name}", f"{name}s", multiple=True, type=click.Choice(values), default=values
    )


@click.command(help=__doc__)
@click.argument("directory", type=click.Path(path_type=Path))
@_create_list_option("scenario", tuple(SCENARIOS))
@_create_list_option("profile", PROFILES)
@_create_list_option("condition", CONDITIONS)
@click.option("--seeds", "seed_count", default=5)
@click.option("--processes", "process_count", default=4, help="0 only prints the stored results.")
@click.option(
    "--executable",
    type=click.Path(exists=True, path_type=Path),
    default=Path(sys.executable).with_name("fedlabel"),
    help="The `fedlabel` command to measure.",
)
def main(
    directory: Path,
    scenarios: tuple[str, ...],
    profiles: tuple[str, ...],
    conditions: tuple[str, ...],
    seed_count: int,
    process_count: int,
    executable: Path,
) -> None:
    runs = [*map(Run._make, itertools.product(scenarios, profiles, conditions, range(seed_count)))]
    pending = [run for run in runs if process_count and not run.get_path(directory).exists()]
    for name in {run.scenario for run in pending}:
        if not (directory / name / "scenario.json").exists():
            SCENARIOS[name].write_directory(directory, directory / name)
    os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_NUM_THREADS="1")
    with ProcessPoolExecutor(process_count or 1, multiprocessing.get_context("spawn")) as executor:
        measure = functools.partial(measure_run, directory, executable.absolute())
        for number, run in enumerate(executor.map(measure, sorted(pending, key=lambda r: r.seed))):
            click.echo(f"{number + 1}/{len(pending)} {' '.join(map(str, run))}", err=True)
    print_results(directory, runs)


if __name__ == "__main__":
    main()
