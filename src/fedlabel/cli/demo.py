"""`fedlabel demo`: one working week on a nine-site cluster, with rationed and absent experts."""

import shutil
import tempfile
from pathlib import Path

import click
from msgspec.structs import replace

from fedlabel.cli.options import COUNT, SITE_COUNT, OptionTable, settings_options
from fedlabel.cli.output import print_progress
from fedlabel.cli.simulate import print_summary, run_simulation
from fedlabel.tools.simulation.engine import SimulationOptions
from fedlabel.tools.simulation.report import REPORT_FILE_NAME
from fedlabel.tools.simulation.scenario_writer import AllianceSettings
from fedlabel.tools.simulation.synthetic import SyntheticSettings, generate_scenario

_ROUNDS_PER_DAY = 48
_DEFAULT_SETTINGS = AllianceSettings(
    round_count=5 * _ROUNDS_PER_DAY,
    profile="rationed",
    has_absences=True,
    arrival_interval=_ROUNDS_PER_DAY,
)
_OPTIONS: OptionTable = {
    "--rounds": ("round_count", COUNT, "Number of 30-minute rounds."),
    "--sites": ("site_count", SITE_COUNT, "Number of sites. Each runs seven nodes."),
}


@click.command()
@settings_options("alliance", _DEFAULT_SETTINGS, _OPTIONS)
def demo(alliance: AllianceSettings) -> None:
    """Run a local cluster on synthetic frames with simulated experts, and write ./report.html."""
    report_path = Path(REPORT_FILE_NAME).resolve()
    with tempfile.TemporaryDirectory(prefix="fedlabel-demo-") as directory:
        print_progress("Generating synthetic frames")
        scenario_directory = Path(directory, "scenario")
        generate_scenario(scenario_directory, SyntheticSettings(), alliance)
        options = SimulationOptions(skips_idle_rounds=True)
        summary = run_simulation(scenario_directory, Path(directory, "output"), options)
        shutil.copyfile(summary.report, report_path)
    print_summary(replace(summary, report=report_path))
