"""Parameter types that several commands share."""

from pathlib import Path

import click

DIRECTORY = click.Path(file_okay=False, path_type=Path)
INPUT_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
OUTPUT_FILE = click.Path(dir_okay=False, path_type=Path)


def parse_class_names(text: str) -> tuple[str, ...]:
    return tuple(name.strip() for name in text.split(","))


organization_option = click.option(
    "--directory",
    type=DIRECTORY,
    required=True,
    envvar="FEDLABEL_DIRECTORY",
    show_envvar=True,
    help="The organization's directory.",
)
