"""Parameter types that several commands share."""

from pathlib import Path

import click

DIRECTORY = click.Path(file_okay=False, path_type=Path)
EXISTING_DIRECTORY = click.Path(exists=True, file_okay=False, path_type=Path)
INPUT_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
OUTPUT_FILE = click.Path(dir_okay=False, path_type=Path)


def parse_class_names(text: str) -> tuple[str, ...]:
    return tuple(name.strip() for name in text.split(","))
