"""`fedlabel defects list`."""

from pathlib import Path

import click

from fedlabel.cli.connection import client_options
from fedlabel.cli.options import OUTPUT_FILE
from fedlabel.cli.output import (
    format_table,
    json_option,
    print_progress,
    print_result,
    warn_about_first_version,
)
from fedlabel.client import Client, JsonObject

_TEXT_COLUMNS = ("group_id", "frame_id", "prediction")


@click.group()
def defects() -> None:
    """List the groups that the model suspects."""


def _write_items(output: Path, items: list[JsonObject]) -> None:
    # Imported on use, because Arrow's import takes longer than the request.
    import pyarrow as pa

    from fedlabel.cli.rows import write_rows

    schema = pa.schema(dict.fromkeys(_TEXT_COLUMNS, pa.string()) | {"probability": pa.float64()})
    write_rows(output, schema, [pa.Table.from_pylist(items, schema)])


@defects.command("list")
@click.option("--output", type=OUTPUT_FILE, help="A .csv or .parquet file, instead of a table.")
@click.option("--top", type=click.IntRange(1), default=100, help="The number of groups.")
@json_option
@client_options()
def list_defects(client: Client, output: Path | None, top: int, as_json: bool) -> None:
    """List the groups in a site's pool that the latest model finds most likely defective."""
    result = client.list_defects(top)
    items = result["items"]
    warn_about_first_version(result["model_version"])
    if result["coverage"] < 1:
        print_progress(f"Warning: only {result['coverage']:.0%} of the pool was reachable.")
    if output is None:
        rows = [[*map(item.get, _TEXT_COLUMNS), f"{item['probability']:.4f}"] for item in items]
        text = format_table([[*_TEXT_COLUMNS, "probability"], *rows])
    else:
        _write_items(output, items)
        text = f"Wrote {len(items):,} groups to {output}, by version {result['model_version']}."
    print_result(result, text, as_json)
