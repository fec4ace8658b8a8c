"""`fedlabel labels`."""

from pathlib import Path

import click
import pyarrow as pa

from fedlabel.cli.connection import client_options
from fedlabel.cli.options import INPUT_FILE, OUTPUT_FILE
from fedlabel.cli.output import json_option, print_result
from fedlabel.cli.rows import write_rows
from fedlabel.client import Client

_EXPORT_SCHEMA = pa.schema(
    {"frame_id": pa.string(), "label": pa.string(), "first_model_version": pa.int64()}
)


@click.group()
def labels() -> None:
    """Import or export a site's labels."""


@labels.command("import")
@click.argument("file", type=INPUT_FILE)
@json_option
@client_options()
def import_labels(client: Client, file: Path, as_json: bool) -> None:
    """Import FILE: frame_id, label and, unless the frames are already ingested, features."""
    result = client.import_labels(file)
    text = (
        f"Imported {result['imported_count']:,} labels. Skipped {result['duplicate_count']:,} "
        "whose frame or group is already assigned or labeled."
    )
    print_result(result, text, as_json)


@labels.command("export")
@click.argument("output", type=OUTPUT_FILE)
@json_option
@client_options()
def export_labels(client: Client, output: Path, as_json: bool) -> None:
    """Write the site's labels to OUTPUT, a .csv or .parquet file."""
    table = pa.Table.from_pylist(client.list_labels(), _EXPORT_SCHEMA)
    write_rows(output, _EXPORT_SCHEMA, [table])
    document = {"output": output, "row_count": len(table)}
    print_result(document, f"Wrote {len(table):,} labels to {output}.", as_json)
