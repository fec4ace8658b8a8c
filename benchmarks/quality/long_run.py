"""Simulate many days with daily arrivals and 30-day expiry, and print a row for each period."""

import tempfile
from pathlib import Path

import click
import numpy as np

from benchmarks.quality.private import (
    RECALL_ROUND_INTERVAL,
    compute_daily_budget_fractions,
    compute_labeled_within_day_fraction,
    run_recorded_simulation,
)
from benchmarks.quality.recall import CentralPool, compute_round_recalls
from fedlabel.tools.simulation.curve import evaluate_version
from fedlabel.tools.simulation.engine import SimulationOptions
from fedlabel.tools.simulation.result import SimulationResult
from fedlabel.tools.simulation.scenario import LabeledSet, load_test_set
from fedlabel.tools.simulation.scenario_writer import AllianceSettings
from fedlabel.tools.simulation.synthetic import SyntheticSettings, generate_scenario

ROUNDS_PER_DAY = 48
PERIOD_DAY_COUNT = 10


def print_periods(
    result: SimulationResult, test_set: LabeledSet, recalls: dict[int, float]
) -> None:
    budget_fractions = compute_daily_budget_fractions(result)
    round_seconds = np.reshape(result.round_seconds, (-1, ROUNDS_PER_DAY))
    click.echo("| Days | Macro AP | Worst class | Top-k recall | Budget assigned | Round time |")
    click.echo("|---|--:|--:|--:|--:|--:|")
    for first_day in range(0, len(budget_fractions), PERIOD_DAY_COUNT):
        days = range(len(budget_fractions))[first_day : first_day + PERIOD_DAY_COUNT]
        points = [evaluate_version(result, (day + 1) * ROUNDS_PER_DAY, test_set) for day in days]
        recall = np.mean([recalls[index] for index in recalls if index // ROUNDS_PER_DAY in days])
        click.echo(
            f"| {days.start + 1}-{days.stop} "
            f"| {np.mean([point.macro_average_precision for point in points]):.3f} "
            f"| {np.mean([point.worst_average_precision for point in points]):.3f} "
            f"| {recall:.3f} | {np.take(budget_fractions, days).mean():.1%} "
            f"| {np.median(round_seconds[days]):.2f} s |"
        )
    click.echo(f"Daily budget: {min(budget_fractions):.1%} to {max(budget_fractions):.1%}")


@click.command(help=__doc__)
@click.option("--days", "day_count", default=60)
@click.option("--daily-units", "daily_unit_count", default=30_000)
@click.option("--seed", default=0)
def main(day_count: int, daily_unit_count: int, seed: int) -> None:
    settings = SyntheticSettings(
        day_count * daily_unit_count, 100_000, feature_count=32, mean_clip_length=1.1, drift=2
    )
    alliance = AllianceSettings(
        round_count=day_count * ROUNDS_PER_DAY,
        initial_fraction=1 / day_count,
        arrival_interval=ROUNDS_PER_DAY,
        seed=seed,
    )
    with tempfile.TemporaryDirectory(prefix="fedlabel-quality-") as name:
        directory, options = Path(name), SimulationOptions("in-process", seed=seed)
        scenario = generate_scenario(directory, settings, alliance)
        result, recorder = run_recorded_simulation(directory, directory / "output", options)
        pool = CentralPool(directory, scenario)
        recalls = compute_round_recalls(pool, result, recorder, RECALL_ROUND_INTERVAL)
        print_periods(result, load_test_set(directory, scenario), recalls)
    frame_ids = [row.frame_id for row in result.assignments]
    click.echo(f"Redundant labels: {pool.count_redundant_frames(frame_ids)} of {len(frame_ids)}")
    click.echo(f"Labeled within 24 h: {compute_labeled_within_day_fraction(result):.2%}")
    click.echo(f"Highest epsilon: {max(site.privacy.epsilon_spent for site in result.sites):.3f}")
    click.echo(
        f"Exhausted units: {sum(site.privacy.exhausted_unit_count for site in result.sites)}"
    )


if __name__ == "__main__":
    main()
