"""Measure optional sites: 36 very unequal sites in nine time zones, with absences and outages.

Pools differ by a factor of 50, teams have 2 to 30 rationed experts, and three sites hold each
defect. A run is `fedlabel simulate` in process for 20 working days. The seed draws the layout, the
absences and the outages. DIRECTORY keeps scenarios and results, so an interrupted run resumes.
"""

import functools
import itertools
import json
import multiprocessing
import os
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

import click
import msgspec
import numpy as np
import pyarrow.parquet as pq
from msgspec.structs import replace

from benchmarks.absences import measure_outputs
from benchmarks.quality.dataset import Dataset
from benchmarks.quality.scenarios import geometries
from benchmarks.quality.scenarios.staffing import ROUNDS_PER_DAY
from benchmarks.quality.scenarios.units import SITE_COUNT as CAMERA_TYPE_COUNT
from benchmarks.quality.scenarios.units import FeatureGenerator, Units
from benchmarks.quality.simulated import run_simulation
from benchmarks.quality.summarize import format_value, print_table
from fedlabel.tools.simulation.absences import add_ordinary_absences
from fedlabel.tools.simulation.outages import add_outages
from fedlabel.tools.simulation.scenario import LabeledSet, Scenario, ScenarioShift, ScenarioSite
from fedlabel.tools.simulation.scenario_writer import (
    AllianceSettings,
    ScenarioFrames,
    write_scenario,
)

SITE_COUNT = 36
REQUIRED_SITE_COUNT = 4
DAY_COUNT = 26
GENERATORS = {
    "manifold": geometries.ManifoldGenerator,
    "clusters": geometries.ClusterGenerator,
    "heating": geometries.HeatingCurveGenerator,
}
_UNIT_COUNT = 400_000
_TEST_UNIT_COUNT = 60_000
_DEFECT_RATES = 5e-3, 3e-3, 2e-3, 1.5e-3, 1e-3
_HOLDER_COUNT = 3
_MONTHLY_OUTAGE_COUNT = 2
_START_HOURS = 7, 14, 0, 6, 16, 23, 8, 13, 3
_SITE_WEIGHTS = np.geomspace(50, 1, SITE_COUNT)


class Run(NamedTuple):
    """`wait` is a number of hours, or `required`. `required` names the four sites that stay so."""

    generator: str
    wait: str
    required: str
    seed: int

    def get_path(self, directory: Path) -> Path:
        return directory / f"{'.'.join(map(str, self))}.json"

    def get_scenario_directory(self, directory: Path) -> Path:
        return directory / f"{self.generator}-{self.seed}"


def draw_units(
    generator: FeatureGenerator, holders: np.ndarray, count: int, rng: np.random.Generator
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return features, labels and sites. `holders` has the sites of each defect."""
    labels = rng.choice(len(holders) + 1, count, p=[1 - sum(_DEFECT_RATES), *_DEFECT_RATES])
    sites = rng.choice(SITE_COUNT, count, p=_SITE_WEIGHTS / _SITE_WEIGHTS.sum())
    for label, row in enumerate(holders, 1):
        weights = _SITE_WEIGHTS[row]
        sites[labels == label] = rng.choice(row, np.sum(labels == label), p=weights / weights.sum())
    order = np.argsort(sites, kind="stable")
    labels, sites = labels[order], sites[order]
    parts = [
        generator.draw_features(Units(labels[sites == site], site % CAMERA_TYPE_COUNT, False), rng)
        for site in range(SITE_COUNT)
    ]
    return np.concatenate(parts).astype(np.float32), labels, sites


def create_sites(rng: np.random.Generator) -> tuple[ScenarioSite, ...]:
    """A larger pool tends to have a larger team."""
    ranks = np.argsort(np.argsort(np.arange(SITE_COUNT) + rng.normal(0, 8, SITE_COUNT)))
    team_sizes = np.rint(np.geomspace(30, 2, SITE_COUNT)).astype(int)[ranks].tolist()
    hours = rng.choice(_START_HOURS, SITE_COUNT).tolist()
    return tuple(
        ScenarioSite(site, f"site_{site}", size, (ScenarioShift(hour, 8, size),), ("sat", "sun"))
        for site, (size, hour) in enumerate(zip(team_sizes, hours, strict=True))
    )


def write_directory(directory: Path, generator_name: str, seed: int) -> None:
    rng = np.random.default_rng([380, seed])
    generator = GENERATORS[generator_name](rng)
    holders = np.array([rng.choice(SITE_COUNT, _HOLDER_COUNT, False) for _ in _DEFECT_RATES])
    settings = AllianceSettings(
        SITE_COUNT,
        round_count=DAY_COUNT * ROUNDS_PER_DAY,
        max_labels_per_expert_per_day=17,
        initial_fraction=0.5,
        arrival_interval=ROUNDS_PER_DAY,
    )
    features, labels, sites = draw_units(generator, holders, _UNIT_COUNT, rng)
    round_indices = settings.draw_arrival_rounds(_UNIT_COUNT, rng)
    frames = ScenarioFrames(features, labels, np.arange(_UNIT_COUNT), sites, round_indices)
    test_set = LabeledSet(*draw_units(generator, holders, _TEST_UNIT_COUNT, rng)[:2])
    classes = ["normal", *(f"defect_{number + 1}" for number in range(len(holders)))]
    scenario = write_scenario(directory, classes, frames, test_set, settings)
    scenario = add_ordinary_absences(replace(scenario, sites=create_sites(rng)), seed)
    scenario = add_outages(scenario, _MONTHLY_OUTAGE_COUNT, seed)
    (directory / "scenario.json").write_bytes(msgspec.json.encode(scenario))


def declare_waits(scenario: Scenario, run: Run) -> Scenario:
    if run.wait == "required":
        return scenario
    order = list(range(SITE_COUNT))
    if run.required == "random":
        order = np.random.default_rng([381, run.seed]).permutation(SITE_COUNT).tolist()
    required_sites, hours = order[:REQUIRED_SITE_COUNT], float(run.wait)
    sites = (
        site if site.site in required_sites else replace(site, max_wait_hours=hours)
        for site in scenario.sites
    )
    return replace(scenario, sites=tuple(sites))


def measure_run(directory: Path, executable: Path, run: Run) -> Run:
    dataset = Dataset(run.get_scenario_directory(directory))
    scenario = declare_waits(msgspec.convert(dataset.scenario, Scenario), run)
    dataset.scenario, start_time = msgspec.to_builtins(scenario), time.monotonic()
    options = ["--engine", "in-process", "--seed", str(run.seed), "--skip-idle-rounds"]
    with run_simulation(dataset, executable, options) as (output_directory, summary):
        measures = measure_outputs(dataset, output_directory)
        label_sites = pq.read_table(output_directory / "labels.parquet")["site"].to_numpy()
    del measures["Common rounds that pick and publish"]
    optional_sites = [site.site for site in scenario.sites if site.max_wait_hours is not None]
    measures |= {
        "Versions": summary["model_version"],
        "Days lost to outages": summary["waiting_round_count"] / ROUNDS_PER_DAY,
        "Labels at optional sites": np.isin(label_sites, optional_sites).mean(),
        "Seconds": time.monotonic() - start_time,
    }
    run.get_path(directory).write_text(json.dumps(measures), "utf-8")
    return run


def print_results(directory: Path, runs: list[Run]) -> None:
    """Print the median over the generators and seeds of each measure, and its range."""
    results = {}
    for run in runs:
        if (path := run.get_path(directory)).exists():
            results.setdefault(run.wait, []).append(json.loads(path.read_bytes()))
    rows = [["Runs", *(str(len(items)) for items in results.values())]]
    for title in next(iter(results.values()), [{}])[0]:
        columns = [[item[title] for item in items] for items in results.values()]
        percentiles = (map(format_value, np.percentile(item, [50, 0, 100])) for item in columns)
        rows.append([title, *("{} ({} to {})".format(*values) for values in percentiles)])
    print_table("Optional sites", ["max_wait_hours", *results], rows)


@click.command(help=__doc__)
@click.argument("directory", type=click.Path(path_type=Path))
@click.option(
    "--generator",
    "generators",
    multiple=True,
    type=click.Choice(list(GENERATORS)),
    default=list(GENERATORS),
)
@click.option("--wait", "waits", multiple=True, default=["1", "6", "24", "required"])
@click.option("--required", type=click.Choice(["largest", "random"]), default="largest")
@click.option("--seeds", "seed_count", default=3)
@click.option("--processes", "process_count", default=4, help="0 only prints the stored results.")
def main(
    directory: Path,
    generators: tuple[str, ...],
    waits: tuple[str, ...],
    required: str,
    seed_count: int,
    process_count: int,
) -> None:
    runs = [
        Run(generator, wait, required, seed)
        for seed, generator, wait in itertools.product(range(seed_count), generators, waits)
    ]
    pending = [run for run in runs if process_count and not run.get_path(directory).exists()]
    for run in pending:
        if not (run.get_scenario_directory(directory) / "scenario.json").exists():
            write_directory(run.get_scenario_directory(directory), run.generator, run.seed)
    os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_NUM_THREADS="1")
    with ProcessPoolExecutor(process_count or 1, multiprocessing.get_context("spawn")) as executor:
        executable = Path(sys.executable).with_name("fedlabel")
        measure = functools.partial(measure_run, directory, executable)
        for number, run in enumerate(executor.map(measure, pending), 1):
            click.echo(f"{number}/{len(pending)} {' '.join(map(str, run))}", err=True)
    print_results(directory, runs)


if __name__ == "__main__":
    main()
