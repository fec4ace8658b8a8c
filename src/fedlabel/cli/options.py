"""Parameter types and options that several commands share."""

import dataclasses
import functools
import math
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click
import msgspec

from fedlabel.core.federation import MAX_SITE_COUNT, MIN_SITE_COUNT

DIRECTORY = click.Path(file_okay=False, path_type=Path)
INPUT_DIRECTORY = click.Path(exists=True, file_okay=False, resolve_path=True, path_type=Path)
INPUT_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
OUTPUT_FILE = click.Path(dir_okay=False, path_type=Path)
COUNT = click.IntRange(1)
SEED = click.IntRange(0)
SITE_COUNT = click.IntRange(MIN_SITE_COUNT, MAX_SITE_COUNT)

Command = Callable[..., None]
OptionTable = dict[str, tuple[str, Any, str | None]]
"""For each option: the field that it sets, its type and its help text."""


class FiniteFloatRange(click.FloatRange):
    """Also rejects NaN, which passes the bound checks of `click.FloatRange`."""

    def convert(
        self, value: Any, param: click.Parameter | None, ctx: click.Context | None
    ) -> float:
        number: float = super().convert(value, param, ctx)
        if not math.isfinite(number):
            self.fail(f"{number} is not a finite number.", param, ctx)
        return number


def settings_options(
    parameter_name: str, defaults: Any, options: OptionTable
) -> Callable[[Command], Command]:
    """Pass the command a copy of the dataclass `defaults`, with the fields that `options` set."""

    def decorate_command(command: Command) -> Command:
        @functools.wraps(command)
        def run_command(**arguments: Any) -> None:
            fields = {field: arguments.pop(field) for field, _, _ in options.values()}
            command(**{parameter_name: dataclasses.replace(defaults, **fields)}, **arguments)

        for name, (field, value_type, text) in reversed(options.items()):
            attributes = {"type": value_type, "default": getattr(defaults, field), "help": text}
            click.option(name, field, is_flag=value_type is bool or None, **attributes)(run_command)
        return run_command

    return decorate_command


def create_threshold_option(default: str) -> Callable[[Command], Command]:
    return click.option(
        "--threshold",
        type=FiniteFloatRange(0, 1),
        metavar="P",
        show_default=default,
        help="The probability of any defect from which a frame counts as defective.",
    )


def parse_bucket_option(url: str) -> str:
    from fedlabel.storage.objects import parse_bucket_url  # It loads obstore.

    parse_bucket_url(url)
    return url.rstrip("/")


def parse_names(text: str) -> tuple[str, ...]:
    return tuple(name.strip() for name in text.split(","))


request_quota_option = click.option(
    "--daily-request-quota",
    type=int,
    callback=lambda _, __, value: msgspec.UNSET if value is None else value,
    help="Each site's packs a day for `queue add`. The default is 0, or 20 with manual rounds.",
)
feature_names_option = click.option(
    "--feature-names",
    type=parse_names,
    metavar="A,B,C",
    callback=lambda _context, _parameter, names: names or (),
    help="The feature columns, in the order of the model's input. Files may have any order.",
)

unrecorded_directory_option = click.option(
    "--directory",
    type=DIRECTORY,
    required=True,
    envvar="FEDLABEL_DIRECTORY",
    show_envvar=True,
    help="The organization's directory.",
)


def organization_option(command: Command) -> Command:
    """Add `--directory`, and record each run of `command` in that organization's security log."""

    @functools.wraps(command)
    def run_command(**arguments: Any) -> None:
        from fedlabel.cli.command_events import record_command  # It loads the certificate code.

        with record_command(arguments):
            command(**arguments)

    return unrecorded_directory_option(run_command)


image_directory_option = click.option(
    "--image-directory",
    type=INPUT_DIRECTORY,
    help="The only local directory from which the labeling page shows images.",
)
image_bucket_option = click.option(
    "--image-bucket",
    "image_buckets",
    type=parse_bucket_option,
    multiple=True,
    metavar="s3://BUCKET/PREFIX",
    help="The labeling page also shows the images below this URL. Repeatable.",
)
site_option = click.option(
    "--site", metavar="NAME", help="The site, if --directory is a local cluster."
)
processes_option = click.option(
    "--processes", "process_count", type=COUNT, help="Default: one for each core."
)
