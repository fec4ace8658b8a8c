"""Output conventions: progress on standard error, and the result on standard output."""

import os
from collections.abc import Sequence

import click
import msgspec

json_option = click.option(
    "--json", "as_json", is_flag=True, help="Print the result as one JSON document."
)


def print_progress(message: str) -> None:
    click.echo(message, err=True)


def print_result(document: object, text: str, as_json: bool) -> None:
    """Print `document` (builtins, structs and paths) if `as_json` is set, and else `text`."""
    if as_json:
        text = msgspec.json.format(msgspec.json.encode(document, enc_hook=os.fspath)).decode()
    click.echo(text)


def format_table(rows: Sequence[Sequence[object]]) -> str:
    """Return `rows` as left-aligned columns, with a dash for `None`."""
    texts = [["-" if cell is None else str(cell) for cell in row] for row in rows]
    widths = [max(map(len, column)) for column in zip(*texts, strict=True)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in texts)


def warn_about_first_version(version: int) -> None:
    if version == 1:
        print_progress(
            "Warning: version 1 precedes every expert's label. Unless labels were imported before "
            "the first round, it is untrained."
        )
