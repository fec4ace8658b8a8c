"""`fedlabel defects list`."""

from pathlib import Path

import click

from fedlabel.cli.connection import client_options
from fedlabel.cli.options import OUTPUT_FILE, create_threshold_option
from fedlabel.cli.output import (
    format_table,
    print_progress,
    print_result,
    print_warnings,
)
from fedlabel.client import Client, JsonObject

_COLUMNS = ("group_id", "frame_id", "prediction", "probability", "likeliest_defect", "label")

defects = click.Group("defects")


def _write_items(output: Path, items: list[JsonObject]) -> None:
    # Imported on use, because Arrow's import takes longer than the request.
    import pyarrow as pa

    from fedlabel.cli.rows import write_rows

    schema = pa.schema(dict.fromkeys(_COLUMNS, pa.string()) | {"probability": pa.float64()})
    write_rows(output, schema, [pa.Table.from_pylist(items, schema)])


@defects.command("list")
@click.option("--output", type=OUTPUT_FILE, help="A .csv or .parquet file, instead of a table.")
@click.option("--top", type=click.IntRange(1), default=100, help="The number of groups.")
@create_threshold_option("the approved one, or estimated from this site's labels")
@click.option("--approved", is_flag=True, help="Use the approved version instead of the latest.")
@click.option("--site-model", is_flag=True, help="Refit the version on this site's own labels.")
@client_options()
def list_defects(
    client: Client,
    output: Path | None,
    top: int,
    threshold: float | None,
    approved: bool,
    site_model: bool,
) -> None:
    """List the groups in a site's pool that the model finds most likely defective."""
    version = client.get_approved_model()["version"] if approved else None
    result = client.list_defects(top, threshold=threshold, version=version, site_model=site_model)
    items, suspect_count = result["items"], result["suspect_count"]
    print_warnings(result["warnings"])
    if result["coverage"] < 1:
        print_progress(f"Warning: only {result['coverage']:.0%} of the pool was reachable.")
    if output is None:
        rows = [item | {"probability": f"{item['probability']:.4f}"} for item in items]
        text = format_table([_COLUMNS, *([*map(row.get, _COLUMNS)] for row in rows)])
    else:
        _write_items(output, items)
        text = f"Wrote {len(items):,} groups to {output}, by version {result['model_version']}."
    print_result(result, text)
    print_progress(
        f"The list has {min(top, suspect_count):,} of {'at least ' * result['has_more_suspects']}"
        f"{suspect_count:,} groups that reach the threshold {result['threshold']}. Only labels of "
        "a random sample can show how many defects stay below it: see `fedlabel evaluate`."
    )
