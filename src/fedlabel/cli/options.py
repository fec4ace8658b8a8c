"""Parameter types that several commands share."""

import math
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import click

DIRECTORY = click.Path(file_okay=False, path_type=Path)
INPUT_DIRECTORY = click.Path(exists=True, file_okay=False, resolve_path=True, path_type=Path)
INPUT_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
OUTPUT_FILE = click.Path(dir_okay=False, path_type=Path)

Command = TypeVar("Command", bound=Callable[..., Any])


class FiniteFloatRange(click.FloatRange):
    """Also rejects NaN, which passes the bound checks of `click.FloatRange`."""

    def convert(
        self, value: Any, param: click.Parameter | None, ctx: click.Context | None
    ) -> float:
        number: float = super().convert(value, param, ctx)
        if not math.isfinite(number):
            self.fail(f"{number} is not a finite number.", param, ctx)
        return number


def create_threshold_option(default: str) -> Callable[[Command], Command]:
    return click.option(
        "--threshold",
        type=FiniteFloatRange(0, 1),
        metavar="P",
        show_default=default,
        help="The probability of any defect from which a frame counts as defective.",
    )


def parse_names(text: str) -> tuple[str, ...]:
    return tuple(name.strip() for name in text.split(","))


feature_names_option = click.option(
    "--feature-names",
    type=parse_names,
    metavar="A,B,C",
    help="The feature columns, in the order of the model's input. Files may have any order.",
)

organization_option = click.option(
    "--directory",
    type=DIRECTORY,
    required=True,
    envvar="FEDLABEL_DIRECTORY",
    show_envvar=True,
    help="The organization's directory.",
)

image_directory_option = click.option(
    "--image-directory",
    type=INPUT_DIRECTORY,
    help="The only directory from which the labeling page shows images.",
)
