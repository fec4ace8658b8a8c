"""`fedlabel scenario`: create the input of a simulation."""

from pathlib import Path

import click

from fedlabel.cli.options import (
    COUNT,
    DIRECTORY,
    SEED,
    SITE_COUNT,
    FiniteFloatRange,
    OptionTable,
    feature_names_option,
    settings_options,
)
from fedlabel.cli.output import print_progress, print_result
from fedlabel.cli.rows import print_ignored_columns
from fedlabel.core.federation import MAX_CLASS_COUNT, MAX_FEATURE_COUNT, MAX_WAIT_HOURS
from fedlabel.tools.simulation.from_table import (
    DEFAULT_TEST_FRACTION,
    load_labeled_table,
    split_table,
)
from fedlabel.tools.simulation.profiles import PROFILES
from fedlabel.tools.simulation.scenario import Scenario
from fedlabel.tools.simulation.scenario_writer import AllianceSettings
from fedlabel.tools.simulation.synthetic import SyntheticSettings, generate_scenario

_FRACTION = FiniteFloatRange(0, 1)
_OPEN_FRACTION = FiniteFloatRange(0, 1, min_open=True, max_open=True)
_UNIT_COUNT = click.IntRange(100, 10_000_000)
_WAIT_HOURS = FiniteFloatRange(0, MAX_WAIT_HOURS)
_REQUIRED_COUNT = click.IntRange(AllianceSettings.required_site_count)

_ALLIANCE_OPTIONS: OptionTable = {
    "--sites": ("site_count", SITE_COUNT, "Number of sites."),
    "--experts": ("expert_count", click.IntRange(1, 10_000), "Simulated experts at all sites."),
    "--min-site-experts": ("min_site_expert_count", COUNT, "Experts at the smallest site."),
    "--rounds": ("round_count", COUNT, "Number of 30-minute rounds."),
    "--daily-label-budget": ("daily_label_budget", COUNT, "Assignments a day at all sites."),
    "--expert-capacity": ("max_labels_per_expert_per_day", COUNT, "Daily labels per expert."),
    "--label-error-rate": ("label_error_rate", _FRACTION, "Probability of a wrong label."),
    "--time-zones": ("time_zones", bool, "Give each site one shift, at different hours."),
    "--profile": ("profile", click.Choice(list(PROFILES)), "Sets teams, shifts and daily limits."),
    "--absences": ("has_absences", bool, "Add sickness, leave, holidays and forgotten frames."),
    "--monthly-outages": ("monthly_outage_count", FiniteFloatRange(0, 100), "Mean of each site."),
    "--max-wait-hours": ("max_wait_hours", _WAIT_HOURS, "Make the smaller sites optional."),
    "--required-sites": ("required_site_count", _REQUIRED_COUNT, "The sites that stay required."),
    "--seed": ("seed", SEED, "Random seed."),
}
_SYNTHETIC_OPTIONS: OptionTable = {
    "--units": ("unit_count", _UNIT_COUNT, "Number of clips at all sites."),
    "--test-units": ("test_unit_count", _UNIT_COUNT, "Number of test frames."),
    "--feature-count": ("feature_count", click.IntRange(1, MAX_FEATURE_COUNT), "Features a frame."),
    "--class-count": ("class_count", click.IntRange(2, MAX_CLASS_COUNT), "Classes, with normal."),
    "--max-defect-rate": ("max_defect_rate", _OPEN_FRACTION, "Share of the commonest defect."),
    "--min-defect-rate": ("min_defect_rate", _OPEN_FRACTION, "Share of the rarest defect."),
    "--clip-length": ("mean_clip_length", FiniteFloatRange(1, 100), "Mean frames in a clip."),
    "--exclusive-classes": ("exclusive_class_count", click.IntRange(0), "Single-site defects."),
    "--late-defect-round": ("late_defect_round", click.IntRange(0), "Onset of the rarest defect."),
    "--glitch-rate": ("glitch_rate", _FRACTION, "Share of normal clips with a sensor glitch."),
    "--drift": ("drift", FiniteFloatRange(0, 100), "Camera drift in standard deviations."),
    "--nonlinear": ("nonlinear", bool, "Make the defects inseparable for a linear model."),
    "--unscaled": ("unscaled", bool, "Give features very different scales and offsets."),
}


scenario = click.Group("scenario")


@scenario.command("generate")
@click.argument("output", type=DIRECTORY)
@settings_options("alliance", AllianceSettings(), _ALLIANCE_OPTIONS)
@settings_options("settings", SyntheticSettings(), _SYNTHETIC_OPTIONS)
def create_synthetic(output: Path, alliance: AllianceSettings, settings: SyntheticSettings) -> None:
    """Write a synthetic scenario with rare defects and uneven sites to the directory OUTPUT."""
    _print_summary(output, generate_scenario(output, settings, alliance))


@scenario.command("from-table")
@click.argument("file", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.argument("output", type=DIRECTORY)
@click.option("--label-column", default="label", help="The column that holds the class.")
@click.option(
    "--normal-class",
    metavar="NAME",
    show_default="normal, ok, good, no_defect or healthy, or else the most frequent class",
    help="The class without a defect.",
)
@feature_names_option
@click.option(
    "--test-fraction",
    type=_OPEN_FRACTION,
    default=DEFAULT_TEST_FRACTION,
    help="Share of each class that is held out.",
)
@settings_options("alliance", AllianceSettings(), _ALLIANCE_OPTIONS)
def create_from_table(
    file: Path,
    output: Path,
    label_column: str,
    normal_class: str | None,
    feature_names: tuple[str, ...],
    test_fraction: float,
    alliance: AllianceSettings,
) -> None:
    """Split the labeled CSV or Parquet FILE unevenly over sites, into the directory OUTPUT."""
    table = load_labeled_table(file, label_column, normal_class, feature_names)
    print_ignored_columns(table.ignored_columns)
    for index, name in enumerate(table.classes):
        print_progress(f"  class {name!r}: {(table.labels == index).sum():,} rows")
    _print_summary(output, split_table(output, table, alliance, test_fraction))


def _print_summary(directory: Path, result: Scenario) -> None:
    document = {
        "directory": directory,
        "classes": result.classes,
        "feature_count": result.feature_count,
        "site_count": len(result.sites),
        "round_count": result.round_count,
    }
    text = (
        f"Wrote {directory}: {len(result.sites)} sites, {len(result.classes)} classes "
        f"(normal: {result.classes[0]}), {result.feature_count} features, "
        f"{result.round_count} rounds."
    )
    print_result(document, text)
