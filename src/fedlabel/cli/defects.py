"""`fedlabel defects list`."""

from pathlib import Path

import click

from fedlabel.cli.connection import client_options
from fedlabel.cli.extractor_options import ImageOptions, image_options
from fedlabel.cli.input_files import IMAGE_SUFFIXES, require_files
from fedlabel.cli.options import OUTPUT_FILE, FiniteFloatRange, create_threshold_option
from fedlabel.cli.output import (
    format_table,
    format_thresholds,
    print_progress,
    print_result,
    print_warnings,
)
from fedlabel.client import Client, JsonObject, Source

_MAX_FLOAT32 = 3.4e38
_COLUMNS = ("group_id", "frame_id", "prediction", "probability", "likeliest_defect", "label")
_SIMILAR_COLUMNS = ("group_id", "frame_id", "distance", "label")
_NUMBER_COLUMNS = ("probability", "distance")

defects = click.Group("defects")


def _write_items(output: Path, items: list[JsonObject], columns: tuple[str, ...]) -> None:
    # Imported on use, because Arrow's import takes longer than the request.
    import pyarrow as pa

    from fedlabel.cli.rows import write_rows

    schema = pa.schema(
        {name: pa.float64() if name in _NUMBER_COLUMNS else pa.string() for name in columns}
    )
    write_rows(output, schema, [pa.Table.from_pylist(items, schema)])


def _print_items(result: JsonObject, columns: tuple[str, ...], output: Path | None) -> None:
    print_warnings(result["warnings"])
    items = result["items"]
    if output is None:
        rows = [
            [f"{item[name]:.4f}" if name in _NUMBER_COLUMNS else item[name] for name in columns]
            for item in items
        ]
        print_result(result, format_table([columns, *rows]))
    else:
        _write_items(output, items, columns)
        print_result(result, f"Wrote {len(items):,} groups to {output}.")


_output_option = click.option(
    "--output", type=OUTPUT_FILE, help="A .csv or .parquet file, instead of a table."
)


@defects.command("list")
@_output_option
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
    _print_items(result, _COLUMNS, output)
    suspect_count = result["suspect_count"]
    alarm_count = sum(item["prediction"] == item["likeliest_defect"] for item in result["items"])
    thresholds = format_thresholds(result["threshold"], result["class_thresholds"])
    print_progress(
        f"The list has {alarm_count:,} of {'at least ' * result['has_more_suspects']}"
        f"{suspect_count:,} groups that reach the threshold {thresholds} of version "
        f"{result['model_version']}. `fedlabel quality estimate` says how many are false alarms, "
        "and how many defects may stay below it."
    )


def _encode_vector(vector: str, feature_count: int) -> bytes:
    """Return a CSV file with one row. The site's errors would name that row, not the option."""
    texts = vector.split(",")
    if len(texts) != feature_count:
        raise click.UsageError(f"--vector needs {feature_count} numbers, not {len(texts)}")
    number_type = FiniteFloatRange(-_MAX_FLOAT32, _MAX_FLOAT32)
    try:
        values = [number_type.convert(text, None, None) for text in texts]
    except click.BadParameter as error:
        raise click.UsageError(f"--vector: {error.message}") from error
    header = ",".join(f"f{index}" for index in range(feature_count))
    return f"{header}\n{','.join(map(str, values))}\n".encode()


@defects.command("similar")
@click.argument("path", type=click.Path(exists=True, path_type=Path), required=False)
@click.option("--group-id", default="", help="The example is this group of the pool.")
@click.option("--frame-id", default="", help="The example is this frame of the pool.")
@click.option("--vector", metavar="X,Y,Z", help="The example has these features.")
@_output_option
@click.option("--top", type=click.IntRange(1), default=100, help="The number of groups.")
@image_options(default_root="the site's image directory")
@client_options()
def list_similar(
    client: Client,
    path: Path | None,
    group_id: str,
    frame_id: str,
    vector: str | None,
    output: Path | None,
    top: int,
    images: ImageOptions | None,
) -> None:
    """List the groups in a site's pool that are nearest to an example, such as a field return.

    PATH is a frame file with one pack or, with --extractor, an image or a pack's directory.
    """
    if sum(map(bool, [path, group_id, frame_id, vector])) != 1 or (images and not path):
        raise click.UsageError("give one of PATH, --group-id, --frame-id and --vector")
    source: Source | None = path
    extractor = None
    if vector:
        source = _encode_vector(vector, client.get_session()["feature_count"])
    elif images and path:
        from fedlabel.storage.tables.frames import concatenate_batches  # It loads Arrow.

        reader = images.create_site_reader([path], client.get_session())
        batches = list(reader.read_all(require_files([path], IMAGE_SUFFIXES)))
        source, extractor = concatenate_batches(batches).encode_parquet(), reader.extractor.settings
    result = client.list_similar(
        source, group_id=group_id, frame_id=frame_id, top=top, extractor=extractor
    )
    _print_items(result, _SIMILAR_COLUMNS, output)
    print_progress(f"The distances are from the example's frame {result['example_frame_id']!r}.")
