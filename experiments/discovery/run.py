"""Run every missing trial of the ablation, and print the table of RESULT_PATH.

DATA_DIRECTORY holds the suite's input files in `sources/`, and gets the cached pools in `pools/`.
Set OPENBLAS_NUM_THREADS=1. A pool of 22M units needs about 6 GB for each process.
"""

import functools
import itertools
import json
import multiprocessing
from collections import defaultdict
from pathlib import Path
from typing import Any

import click
import numpy as np

from experiments.discovery.harness.pools import load_pool
from experiments.discovery.harness.trial import run_trial
from experiments.discovery.harness.variants import VARIANTS

_KEYS = "scenario", "variant", "day_count", "seed"
_REPORTED_DAYS = 3, 7, 14


def read_results(path: Path) -> list[dict[str, Any]]:
    return list(map(json.loads, path.read_text("utf-8").splitlines())) if path.exists() else []


def run_job(data_directory: Path, job: tuple[str, str, int, int]) -> dict[str, Any]:
    scenario, variant, day_count, seed = job
    result = run_trial(load_pool(scenario, data_directory), VARIANTS[variant], seed, day_count)
    return dict(zip(_KEYS, job, strict=True)) | result


def format_table(results: list[dict[str, Any]]) -> str:
    """Return the APs in percent, as means over seeds. The error is that of the last day's mean."""
    groups = defaultdict(list)
    for result in results:
        groups[result["scenario"], result["variant"], result["day_count"]].append(result["days"])
    lines = [
        "| Scenario | Variant | Seeds | Day 3 | Day 7 | Day 14 | End | Classes | Fall | Peak |",
        "|---|---|--:|--:|--:|--:|--:|---|--:|--:|",
    ]
    for (scenario, variant, day_count), runs in sorted(groups.items()):
        precisions = 100 * np.array([[day["precisions"] for day in days] for days in runs])
        curves = precisions.mean(axis=2)
        curve = curves.mean(axis=0)
        error = f" ± {curves[:, -1].std(ddof=1) / len(runs) ** 0.5:.0f}" if len(runs) > 1 else ""
        cells = [
            *(scenario, variant if day_count == 14 else f"{variant}, {day_count} days", len(runs)),
            *(f"{curve[day - 1]:.0f}" if day <= day_count else "" for day in _REPORTED_DAYS),
            f"{curve[-1]:.0f}{error}",
            " ".join(f"{value:.0f}" for value in precisions[:, -1].mean(axis=0)),
            f"{(np.maximum.accumulate(curve) - curve).max():.0f}",
            max(max(day["pick_counts"][1:]) for days in runs for day in days),
        ]
        lines.append(f"| {' | '.join(map(str, cells))} |")
    return "\n".join(lines)


@click.command(help=__doc__)
@click.argument("data_directory", type=click.Path(exists=True, path_type=Path))
@click.argument("result_path", type=click.Path(path_type=Path))
@click.option("--scenario", "scenarios", multiple=True)
@click.option("--variant", "variants", multiple=True, type=click.Choice(list(VARIANTS)))
@click.option("--seeds", "seed_count", default=3)
@click.option("--days", "day_count", default=14, help="Working days. 22 cover a unit's life.")
@click.option("--processes", "process_count", default=4)
def main(
    data_directory: Path,
    result_path: Path,
    scenarios: tuple[str, ...],
    variants: tuple[str, ...],
    seed_count: int,
    day_count: int,
    process_count: int,
) -> None:
    for scenario in scenarios:
        load_pool(scenario, data_directory)
    finished = {tuple(result[key] for key in _KEYS) for result in read_results(result_path)}
    jobs = itertools.product(scenarios, variants, [day_count], range(seed_count))
    jobs = sorted(set(jobs) - finished, key=lambda job: (job[-1], job))
    with multiprocessing.Pool(process_count, maxtasksperchild=1) as processes:
        for result in processes.imap_unordered(functools.partial(run_job, data_directory), jobs):
            with result_path.open("a", encoding="utf-8") as file:
                file.write(json.dumps(result) + "\n")
    click.echo(format_table(read_results(result_path)))


if __name__ == "__main__":
    main()
