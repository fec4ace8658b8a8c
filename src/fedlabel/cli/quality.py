"""`fedlabel quality`."""

import dataclasses
from pathlib import Path

import click

from fedlabel.cli.connection import client_options
from fedlabel.cli.estimates import format_estimate
from fedlabel.cli.extractor_options import ImageOptions, image_options
from fedlabel.cli.options import INPUT_FILE, create_threshold_option
from fedlabel.cli.output import format_table, print_result, print_warnings
from fedlabel.client import Client, JsonObject
from fedlabel.storage.tables.frames import concatenate_batches
from fedlabel.storage.tables.labeled import read_table

_PRINTED_VERSION_COUNT = 16
_FIGURE_HEADINGS = {
    "test_average_precision": "test AP",
    "local_test_average_precision": "local test AP",
}

quality = click.Group("quality")


def _format_versions(report: JsonObject) -> str:
    rows = [
        [
            f"{item['version']}{' (approved)' * (item['version'] == report['approved_version'])}"
            + " (untrained)" * (not item["is_trained"]),
            *(None if item[key] is None else f"{item[key]:.3f}" for key in _FIGURE_HEADINGS),
        ]
        for item in report["versions"][-_PRINTED_VERSION_COUNT:]
    ]
    return (
        f"{format_table([['version', *_FIGURE_HEADINGS.values()], *rows])}\n"
        "AP is the mean over the defect classes. The local model has only this site's labels."
    )


def _print_report(report: JsonObject) -> None:
    drift = report["drift"]
    lines = [
        *(f"{format_estimate(estimate)}\n" for estimate in report["estimates"]),
        *([_format_versions(report)] if report["test_row_count"] else []),
        f"Test file: {report['test_row_count']:,} rows. Drift distance: "
        + (f"{drift['distance']:.2f}." if drift else "too few uploads to measure."),
        *report["notes"],
        *(f"Warning: {warning}" for warning in report["warnings"]),
    ]
    print_result(report, "\n".join(lines))


@quality.command("show")
@client_options()
def show_quality(client: Client) -> None:
    """Print the estimates for the latest and the approved version, test figures, and drift."""
    _print_report(client.get_quality())


@quality.command("estimate")
@click.option("--version", type=click.IntRange(1), show_default="latest", help="The model version.")
@create_threshold_option("the approved one, or estimated from this site's labels")
@client_options()
def estimate_quality(client: Client, version: int | None, threshold: float | None) -> None:
    """Estimate a version's recall and false alarms, beside those of the site's labels alone."""
    estimate = client.estimate_quality(version, threshold=threshold)
    print_warnings(estimate["warnings"])
    print_result(estimate, format_estimate(estimate))


@quality.command("set-test-file")
@click.argument("file", type=INPUT_FILE)
@image_options(default_root="the directory of FILE")
@client_options()
def set_test_file(client: Client, file: Path, images: ImageOptions | None) -> None:
    """Score versions on FILE too, which has labels, and features or image paths."""
    content = _extract_test_file(file, images, client.get_session()) if images else file
    _print_report(client.set_test_file(content))


def _extract_test_file(file: Path, images: ImageOptions, session: JsonObject) -> bytes:
    rows, labels = read_table(
        file, require_ids=True, require_features=False, class_names=session["classes"]
    )
    root = images.image_root or file.parent
    paths = [root / frame_id for frame_id in rows.frame_ids.to_pylist()]
    batches = list(images.create_site_reader([root], session).read_all(paths))
    batch = concatenate_batches(batches)
    if rows.group_ids is not None and batch.group_ids is not None:
        batch = dataclasses.replace(batch, group_ids=rows.group_ids.fill_null(batch.group_ids))
    return batch.encode_parquet(label=labels)


@quality.command("remove-test-file")
@client_options()
def remove_test_file(client: Client) -> None:
    """Remove the site's test file."""
    client.remove_test_file()
    print_result({}, "Removed the test file.")
