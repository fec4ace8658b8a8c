"""Output conventions: progress on standard error, and the result on standard output."""

import os
from collections.abc import Iterable, Sequence

import click
import msgspec


def add_json_option(command: click.Command) -> None:
    """Give `command` and its subcommands the option that `print_result` obeys."""

    def store_flag(context: click.Context, _: click.Parameter, value: bool) -> None:
        context.meta["as_json"] = value

    for subcommand in getattr(command, "commands", {}).values():
        add_json_option(subcommand)
    has_option = any("--json" in parameter.opts for parameter in command.params)
    if getattr(command, "invoke_without_command", True) and not has_option:
        text = "Print the result as one JSON document."
        click.option("--json", is_flag=True, expose_value=False, callback=store_flag, help=text)(
            command
        )


def print_progress(message: str) -> None:
    click.echo(message, err=True)


def print_result(document: object, text: str) -> None:
    """Print `document` (builtins, structs and paths) with `--json`, and else `text`."""
    meta = click.get_current_context().meta
    meta["result"] = document  # For the security log.
    if meta.get("as_json"):
        text = msgspec.json.format(msgspec.json.encode(document, enc_hook=os.fspath)).decode()
    click.echo(text)


def format_table(rows: Sequence[Sequence[object]]) -> str:
    """Return `rows` as left-aligned columns, with a dash for `None`."""
    texts = [["-" if cell is None else str(cell) for cell in row] for row in rows]
    widths = [max(map(len, column)) for column in zip(*texts, strict=True)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in texts)


def print_warnings(warnings: Iterable[str]) -> None:
    for warning in warnings:
        print_progress(f"Warning: {warning}")


def format_thresholds(threshold: float | None, class_thresholds: dict[str, float]) -> str:
    exceptions = ", ".join(f"{name}: {value}" for name, value in class_thresholds.items())
    return f"{threshold} ({exceptions})" if exceptions else str(threshold)
