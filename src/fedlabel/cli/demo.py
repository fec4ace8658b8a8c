"""`fedlabel demo`: one simulated day on a nine-site cluster, with experts on call."""

import shutil
import tempfile
from pathlib import Path

import click
from msgspec.structs import replace

from fedlabel.cli.output import print_progress
from fedlabel.cli.simulate import print_summary, run_simulation
from fedlabel.core.federation import MAX_SITE_COUNT, MIN_SITE_COUNT
from fedlabel.tools.simulation.engine import SimulationOptions
from fedlabel.tools.simulation.report import REPORT_FILE_NAME
from fedlabel.tools.simulation.scenario_writer import AllianceSettings
from fedlabel.tools.simulation.synthetic import SyntheticSettings, generate_scenario


@click.command()
@click.option(
    "--rounds",
    type=click.IntRange(1),
    default=AllianceSettings.round_count,
    help="Number of 30-minute rounds.",
)
@click.option(
    "--sites",
    type=click.IntRange(MIN_SITE_COUNT, MAX_SITE_COUNT),
    default=AllianceSettings.site_count,
    help="Number of sites. Each runs seven nodes.",
)
def demo(rounds: int, sites: int) -> None:
    """Run a local cluster on synthetic frames with simulated experts, and write ./report.html."""
    report_path = Path(REPORT_FILE_NAME).resolve()
    with tempfile.TemporaryDirectory(prefix="fedlabel-demo-") as directory:
        print_progress("Generating synthetic frames")
        scenario_directory = Path(directory, "scenario")
        alliance = AllianceSettings(site_count=sites, round_count=rounds, profile="on-call")
        generate_scenario(scenario_directory, SyntheticSettings(), alliance)
        summary = run_simulation(scenario_directory, Path(directory, "output"), SimulationOptions())
        shutil.copyfile(summary.report, report_path)
    print_summary(replace(summary, report=report_path))
