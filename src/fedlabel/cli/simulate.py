"""`fedlabel simulate`: run a scenario and write its outputs."""

import sys
from collections.abc import Callable
from contextlib import AbstractContextManager, ExitStack
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import get_args

import click
import msgspec
from tqdm import tqdm

from fedlabel.cli.cadence import describe_cadence
from fedlabel.cli.options import COUNT, OptionTable, settings_options
from fedlabel.cli.output import print_progress, print_result
from fedlabel.core.federation import DEFAULT_PRIVACY, Allocation
from fedlabel.learning.cadence import forecast_cadence
from fedlabel.learning.settings import validate_settings
from fedlabel.tools.simulation.baseline import Baselines, start_baselines
from fedlabel.tools.simulation.cluster_engine import open_cluster_engine
from fedlabel.tools.simulation.driver import Simulation
from fedlabel.tools.simulation.engine import Engine, SimulationOptions
from fedlabel.tools.simulation.in_process_engine import create_federation, open_in_process_engine
from fedlabel.tools.simulation.report import Summary, describe_quality, write_report
from fedlabel.tools.simulation.scenario import Scenario, load_test_set

_EngineOpener = Callable[[Scenario, SimulationOptions, Path], AbstractContextManager[Engine]]
_ENGINES: dict[str, _EngineOpener] = {
    "cluster": open_cluster_engine,
    "in-process": open_in_process_engine,
}
_LOGGED_ROUND_INTERVAL = 4
_OPTIONS: OptionTable = {
    "--engine": (
        "engine",
        click.Choice(list(_ENGINES)),
        "Real processes, sockets and disks, or the same protocol code in one process.",
    ),
    "--rounds": ("round_count", COUNT, "Number of rounds, if not the scenario's."),
    "--seed": ("seed", int, "Seed of the experts' errors and of in-process noise."),
    "--strategy": ("strategy", str, "default, margin, random or a plugin's name."),
    "--skip-idle-rounds/--no-skip-idle-rounds": (
        "skips_idle_rounds",
        bool,
        "Omit the rounds that can neither draw nor publish. Refits of the encoder then come later.",
    ),
    "--allocation": (
        "allocation",
        click.Choice(get_args(Allocation)),
        "One threshold for all sites, or a quota for each site by its expert count.",
    ),
}


@click.command()
@click.argument("scenario", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.option(
    "--output",
    required=True,
    type=click.Path(file_okay=False, path_type=Path),
    help="Directory for the report, models, assignments, labels and transcript.",
)
@settings_options("options", SimulationOptions(), _OPTIONS)
@click.option("--epsilon", default=DEFAULT_PRIVACY.epsilon, help="Privacy cap of each unit.")
@click.option(
    "--learner-option",
    "learner_options",
    type=(str, float),
    multiple=True,
    help="A name and a value, as in the federation file's learner_options.",
)
@click.option(
    "--baseline/--no-baseline",
    default=True,
    help="Compare with methods that have no privacy, if the scenario has a test set.",
)
def simulate(
    scenario: Path,
    output: Path,
    options: SimulationOptions,
    epsilon: float,
    learner_options: tuple[tuple[str, float], ...],
    baseline: bool,
) -> None:
    """Run the scenario in the directory SCENARIO with simulated experts on a simulated clock."""
    privacy = msgspec.structs.replace(DEFAULT_PRIVACY, epsilon=epsilon)
    options = replace(options, privacy=privacy, learner_options=learner_options)
    print_summary(run_simulation(scenario, output, options, baseline))


def run_simulation(
    scenario_directory: Path,
    output_directory: Path,
    options: SimulationOptions,
    has_baseline: bool = True,
) -> Summary:
    """Validate all inputs before the engine starts, and then run it with progress output."""
    simulation = Simulation(scenario_directory, options)
    scenario = simulation.scenario
    federation = create_federation(scenario, options)
    validate_settings(federation)
    test_set = load_test_set(scenario_directory, scenario)
    output_directory.mkdir(parents=True, exist_ok=True)
    cadence = forecast_cadence(federation, int(scenario.get_round_time(0)))
    print_progress(f"The sites' calendars allow {describe_cadence(cadence)}")
    print_progress(f"Starting {len(scenario.sites)} sites on the {options.engine} engine")
    transcript_path = output_directory / "transcript.jsonl"
    with ExitStack() as stack:
        get_baselines = None
        if has_baseline and test_set:
            create = partial(Baselines, scenario_directory, scenario, test_set, options.seed)
            get_baselines = stack.enter_context(start_baselines(create, simulation.round_count))
        with _ENGINES[options.engine](scenario, options, transcript_path) as engine:
            _run_rounds(simulation, engine)
            result = simulation.save_result(engine, output_directory)
        baselines = {}
        if get_baselines and result.labels:
            print_progress("Fitting the report's baselines, without privacy")
            baselines = get_baselines()
    print_progress("Writing the report")
    return write_report(result, test_set, baselines)


def _run_rounds(simulation: Simulation, engine: Engine) -> None:
    with tqdm(total=simulation.round_count, unit="round", disable=None) as progress_bar:

        def report_round(round_index: int) -> None:
            labels = f"{simulation.label_count:,} labels"
            progress_bar.set_postfix_str(labels, refresh=False)
            progress_bar.update()
            if not sys.stderr.isatty() and (round_index + 1) % _LOGGED_ROUND_INTERVAL == 0:
                print_progress(f"Round {round_index + 1}/{simulation.round_count}: {labels}")

        simulation.run_rounds(engine, report_round)


def print_summary(summary: Summary) -> None:
    lines = [
        f"{summary.round_count:,} rounds over {summary.frame_count:,} frames: "
        f"model version {summary.model_version}, epsilon spent {summary.epsilon_spent:.2f}",
        f"{summary.assignment_count:,} assigned ({summary.budget_share:.0%} of the budget), "
        f"{summary.label_count:,} labeled, {summary.full_weight_label_count:,} at full weight",
        *describe_quality(summary),
    ]
    if summary.waiting_round_count:
        lines.append(f"{summary.waiting_round_count:,} rounds were lost to waits for outages")
    if not summary.trained_label_count:
        lines.append("The run ended during its first batch: a trained model needs more --rounds")
    print_result(summary, "\n".join([*lines, f"Report: {summary.report}"]))
