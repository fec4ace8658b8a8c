"""`fedlabel labels`."""

import itertools
from collections.abc import Callable, Iterator
from pathlib import Path

import click
import pyarrow as pa
import pyarrow.compute as pc

from fedlabel.cli.connection import client_options
from fedlabel.cli.options import INPUT_FILE, OUTPUT_FILE
from fedlabel.cli.output import format_table, print_progress, print_result
from fedlabel.cli.rows import print_ignored_columns, warn_about_ungrouped_rows, write_rows
from fedlabel.client import Client, JsonObject
from fedlabel.errors import NotFoundError
from fedlabel.storage.tables.chunk import normalize_name
from fedlabel.storage.tables.texts import ID_COLUMNS

_EXPORT_COLUMNS = {
    "frame_id": pa.string(),
    "label": pa.string(),
    "first_model_version": pa.int64(),
    "group_id": pa.string(),
    "expert": pa.string(),
    "captured_at": pa.string(),
}
_EXPORT_BATCH_ROW_COUNT = 2000

labels = click.Group("labels")


@labels.command("import")
@click.argument("file", type=INPUT_FILE)
@click.option("--replace", is_flag=True, help="Correct the stored answers that differ from FILE.")
@click.option("--confirm", is_flag=True, help="Import FILE even if it contradicts the model.")
@client_options()
def import_labels(client: Client, file: Path, replace: bool, confirm: bool) -> None:
    """Import FILE: frame_id, label and, unless the frames are already ingested, features."""
    result = client.import_labels(file, replace=replace, confirm=confirm)
    print_ignored_columns(result.get("ignored_columns", ()))
    warn_about_ungrouped_rows(result.get("ungrouped_count", 0))
    text = f"Imported {result['imported_count']:,} labels."
    if replace:
        text += f" Replaced {result['replaced_count']:,}."
    if skipped_count := result["duplicate_count"]:
        text += (
            f" Skipped {skipped_count:,} rows, because their frame or group already has its one "
            "label. A directory of images is a group, unless `ingest` had --group-by none."
        )
    if drawn_count := result.get("skipped_count"):
        text += (
            f"\nSkipped {drawn_count:,} groups that a round has drawn and no expert has claimed, "
            f"such as that of frame_id {result['skipped_frame_ids'][0]!r}. Experts will label "
            "those that are queued, and the others have spent their privacy budget."
        )
    if untrainable_count := result.get("untrainable_count"):
        text += (
            f"\nNo model will learn from {untrainable_count:,} of the replaced labels, because "
            "their units have no privacy budget left."
        )
    if result["imported_count"]:
        print_progress(
            "The size and the classes of an import show in the version that includes it. "
            "Its site does not."
        )
    print_result(result, text)


def _list_export_names(session: JsonObject) -> list[str]:
    """Declared names are read in their declared order, also if they are f0, f1, f10, f2."""
    names = [f"f{index}" for index in range(session["feature_count"])]
    declared = list(map(normalize_name, session.get("feature_names", ())))
    return declared if set(declared) == set(names) else names


def _create_export_table(items: list[JsonObject], names: list[str], is_csv: bool) -> pa.Table:
    table = pa.Table.from_pylist(items, pa.schema(_EXPORT_COLUMNS))
    features = pa.array([item["features"] or None for item in items], pa.list_(pa.float32()))
    if not is_csv:
        return table.append_column("features", features)
    return pa.table(
        dict(zip(table.column_names, table.columns, strict=True))
        | {name: pc.list_element(features, index) for index, name in enumerate(names)}
    )


@labels.command("export")
@click.argument("output", type=OUTPUT_FILE)
@client_options()
def export_labels(client: Client, output: Path) -> None:
    """Write the site's labels with their features to OUTPUT, a .csv or .parquet file."""
    layout = _list_export_names(client.get_session()), output.suffix.lower() == ".csv"
    items = client.iterate_items("/v1/labeled-frames")
    row_count = featureless_count = 0

    def create_tables() -> Iterator[pa.Table]:
        nonlocal row_count, featureless_count
        while batch := list(itertools.islice(items, _EXPORT_BATCH_ROW_COUNT)):
            row_count += len(batch)
            featureless_count += sum(not item["features"] for item in batch)
            yield _create_export_table(batch, *layout)

    write_rows(output, _create_export_table([], *layout).schema, create_tables(), ID_COLUMNS)
    if featureless_count:
        print_progress(
            f"{featureless_count:,} rows have no features, because release 0.1.0 deleted them. "
            "Remove these rows before `evaluate` or `labels import`."
        )
    document = {"output": output, "row_count": row_count}
    print_result(document, f"Wrote {row_count:,} labels to {output}.")


@labels.command("review")
@client_options()
def list_reviews(client: Client) -> None:
    """List the frames for which an expert answered "other defect"."""
    items = client.list_reviews()
    rows = [
        [item["frame_id"], item["group_id"], item["expert"], _quote_note(item)] for item in items
    ]
    table = format_table([["frame_id", "group_id", "expert", "note"], *rows])
    print_result({"items": items}, table if items else "No answer awaits review.")


def _quote_note(answer: JsonObject) -> str | None:
    """Escapes line breaks and terminal control characters."""
    return repr(answer["note"]) if answer["note"] else None


def _add_id_options(command: Callable[..., None]) -> Callable[..., None]:
    command = click.option("--group-id", default="", help="The labeled group.")(command)
    return click.option("--frame-id", default="", help="The labeled frame.")(command)


def _find_assignment_id(client: Client, frame_id: str, group_id: str) -> str:
    if not frame_id and not group_id:
        raise click.UsageError("give --frame-id or --group-id")
    item = client.find_label(frame_id=frame_id, group_id=group_id)
    if item is None:
        raise NotFoundError(f"this site has no answer for {frame_id or group_id!r}")
    return str(item["assignment_id"])


@labels.command("show")
@_add_id_options
@client_options()
def show_label(client: Client, frame_id: str, group_id: str) -> None:
    """Show a label and its history."""
    detail = client.get_assignment(_find_assignment_id(client, frame_id, group_id))
    history = detail["history"]
    authors = [
        detail["expert"] or "(import)",
        *(f"{former['replaced_by']} at {former['replaced_at']}" for former in history),
    ]
    rows = [
        [item["label"] or item["state"], author, item["first_model_version"], _quote_note(item)]
        for item, author in zip([*history, detail], authors, strict=True)
    ]
    print_result(detail, format_table([["answer", "by", "first version", "note"], *rows]))


@labels.command("correct")
@click.argument("label")
@_add_id_options
@client_options()
def correct_label(client: Client, label: str, frame_id: str, group_id: str) -> None:
    """Replace the answer for a frame or a group by the class LABEL."""
    result = client.correct_label(_find_assignment_id(client, frame_id, group_id), label)
    text = f"{result['frame_id']} is labeled {result['label']}. {result['message']}"
    print_result(result, text)
