"""`fedlabel scenario`: create the input of a simulation."""

from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import click

from fedlabel.cli.options import FiniteFloatRange, feature_names_option
from fedlabel.cli.output import print_progress, print_result
from fedlabel.cli.rows import print_ignored_columns
from fedlabel.core.federation import (
    MAX_CLASS_COUNT,
    MAX_FEATURE_COUNT,
    MAX_SITE_COUNT,
    MIN_SITE_COUNT,
)
from fedlabel.tools.simulation.from_table import (
    DEFAULT_TEST_FRACTION,
    load_labeled_table,
    split_table,
)
from fedlabel.tools.simulation.profiles import PROFILES
from fedlabel.tools.simulation.scenario import Scenario
from fedlabel.tools.simulation.scenario_writer import AllianceSettings
from fedlabel.tools.simulation.synthetic import SyntheticSettings, generate_scenario

Command = TypeVar("Command", bound=Callable[..., None])

_POSITIVE = click.IntRange(1)
_FRACTION = FiniteFloatRange(0, 1)
_OPEN_FRACTION = FiniteFloatRange(0, 1, min_open=True, max_open=True)
_UNIT_COUNT = click.IntRange(100, 10_000_000)

# Option name -> (settings field, type, help).
_OptionTable = dict[str, tuple[str, Any, str]]
_ALLIANCE_OPTIONS: _OptionTable = {
    "--sites": ("site_count", click.IntRange(MIN_SITE_COUNT, MAX_SITE_COUNT), "Number of sites."),
    "--experts": ("expert_count", click.IntRange(1, 10_000), "Simulated experts at all sites."),
    "--min-site-experts": ("min_site_expert_count", _POSITIVE, "Experts at the smallest site."),
    "--rounds": ("round_count", _POSITIVE, "Number of 30-minute rounds."),
    "--daily-label-budget": ("daily_label_budget", _POSITIVE, "Assignments a day at all sites."),
    "--expert-capacity": ("max_labels_per_expert_per_day", _POSITIVE, "Daily labels per expert."),
    "--label-error-rate": ("label_error_rate", _FRACTION, "Probability of a wrong label."),
    "--time-zones": ("time_zones", bool, "Give each site one shift, at different hours."),
    "--profile": ("profile", click.Choice(list(PROFILES)), "Sets teams, shifts and daily limits."),
    "--seed": ("seed", click.IntRange(0), "Random seed."),
}
_SYNTHETIC_OPTIONS: _OptionTable = {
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

_output_argument = click.argument("output", type=click.Path(file_okay=False, path_type=Path))


def _add_options(options: _OptionTable, defaults: object) -> Callable[[Command], Command]:
    def decorate_command(command: Command) -> Command:
        for name, (field, value_type, help_text) in reversed(options.items()):
            command = click.option(
                name,
                field,
                type=value_type,
                is_flag=value_type is bool or None,
                default=getattr(defaults, field),
                help=help_text,
            )(command)
        return command

    return decorate_command


scenario = click.Group("scenario")


@scenario.command("generate")
@_output_argument
@_add_options(_ALLIANCE_OPTIONS, AllianceSettings())
@_add_options(_SYNTHETIC_OPTIONS, SyntheticSettings())
def create_synthetic(output: Path, **values: Any) -> None:
    """Write a synthetic scenario with rare defects and uneven sites to the directory OUTPUT."""
    alliance = {field: values.pop(field) for field, _, _ in _ALLIANCE_OPTIONS.values()}
    result = generate_scenario(output, SyntheticSettings(**values), AllianceSettings(**alliance))
    _print_summary(output, result)


@scenario.command("from-table")
@click.argument("file", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@_output_argument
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
@_add_options(_ALLIANCE_OPTIONS, AllianceSettings())
def create_from_table(
    file: Path,
    output: Path,
    label_column: str,
    normal_class: str | None,
    feature_names: tuple[str, ...] | None,
    test_fraction: float,
    **values: Any,
) -> None:
    """Split the labeled CSV or Parquet FILE unevenly over sites, into the directory OUTPUT."""
    table = load_labeled_table(file, label_column, normal_class, feature_names or ())
    print_ignored_columns(table.ignored_columns)
    for index, name in enumerate(table.classes):
        print_progress(f"  class {name!r}: {(table.labels == index).sum():,} rows")
    result = split_table(output, table, AllianceSettings(**values), test_fraction)
    _print_summary(output, result)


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
