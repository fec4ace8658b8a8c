"""`fedlabel model`."""

from pathlib import Path

import click

from fedlabel.cli.connection import client_options
from fedlabel.cli.options import OUTPUT_FILE, create_threshold_option
from fedlabel.cli.output import format_thresholds, print_progress, print_result, print_warnings
from fedlabel.client import Client
from fedlabel.learning.model.decisions import Thresholds
from fedlabel.learning.model.onnx_inference import OnnxModel
from fedlabel.storage.node.files import write_file

model = click.Group("model")


@model.command("export")
@click.argument("output", type=OUTPUT_FILE)
@click.option("--version", type=click.IntRange(1), show_default="latest", help="The model version.")
@click.option("--approved", is_flag=True, help="Export the version that this site has approved.")
@click.option("--site-model", is_flag=True, help="Refit the version on this site's own labels.")
@click.option(
    "--with-pool-summary",
    is_flag=True,
    help="Let predictions report frames unlike the pool. The file must then stay at the site.",
)
@client_options()
def export_model(
    client: Client,
    output: Path,
    version: int | None,
    approved: bool,
    site_model: bool,
    with_pool_summary: bool,
) -> None:
    """Write a model version to OUTPUT as ONNX: raw features in, class probabilities out."""
    if approved and version:
        raise click.UsageError("give --version or --approved, not both")
    lineage = client.get_approved_model() if approved else client.get_model(version)
    version = lineage["version"]
    if site_model:
        content = client.download_site_model(version)
        print_progress("The site model reveals this site's labeled frames. Keep it at the site.")
    elif with_pool_summary:
        content = client.download_model(version, with_pool_summary=True)
        print_progress("The pool summary reveals this site's frames. Keep the file at the site.")
    else:
        content = client.download_model(version, with_threshold=True)
    exported = OnnxModel(content).metadata
    warnings = [warning] if (warning := exported.describe_training()) else exported.warnings
    print_warnings(warnings)
    write_file(output, content)
    thresholds = Thresholds(exported.threshold or 0, exported.class_thresholds)
    exceptions = thresholds.name_exceptions(exported.classes)
    text = (
        f"Wrote {'the site model of ' * site_model}version {version} to {output}. "
        f"Alarm threshold: {format_thresholds(exported.threshold, exceptions)}. "
        f"Rounds included: {len(lineage['rounds'])}. Sites: {', '.join(lineage['sites'])}."
    )
    document = {"output": output, "classes": exported.classes, "threshold": exported.threshold}
    print_result(lineage | document | {"class_thresholds": exceptions, "warnings": warnings}, text)


@model.command("approve")
@click.argument("version", type=click.IntRange(1))
@create_threshold_option("estimated from this site's labels")
@client_options()
def approve_model(client: Client, version: int, threshold: float | None) -> None:
    """Make VERSION this site's production version. Other sites are not affected."""
    approval = client.approve_model(version, threshold)
    print_warnings(approval["warnings"])
    thresholds = format_thresholds(approval["threshold"], approval["class_thresholds"])
    text = (
        f"Approved version {version} with the alarm threshold {thresholds}. "
        "Predictions now use both, and `fedlabel model export --approved` writes them."
    )
    print_result(approval, text)
