"""`fedlabel model`."""

from pathlib import Path

import click

from fedlabel.cli.connection import client_options
from fedlabel.cli.options import OUTPUT_FILE
from fedlabel.cli.output import json_option, print_result, warn_about_first_version
from fedlabel.client import Client
from fedlabel.learning.model.onnx_inference import OnnxModel
from fedlabel.storage.node.files import write_file


@click.group()
def model() -> None:
    """Export or approve a published model."""


@model.command("export")
@click.argument("output", type=OUTPUT_FILE)
@click.option("--version", type=click.IntRange(1), show_default="latest", help="The model version.")
@click.option("--approved", is_flag=True, help="Export the version that this site has approved.")
@json_option
@client_options()
def export_model(
    client: Client, output: Path, version: int | None, approved: bool, as_json: bool
) -> None:
    """Write a model version to OUTPUT as ONNX: raw features in, class probabilities out."""
    if approved and version:
        raise click.UsageError("give --version or --approved, not both")
    lineage = client.get_approved_model() if approved else client.get_model(version)
    warn_about_first_version(lineage["version"])
    content = client.download_model(lineage["version"])
    classes = OnnxModel(content).classes
    write_file(output, content)
    text = (
        f"Wrote version {lineage['version']} to {output}. "
        f"Rounds included: {len(lineage['rounds'])}. Sites: {', '.join(lineage['sites'])}."
    )
    print_result({"output": output, "classes": classes, **lineage}, text, as_json)


@model.command("approve")
@click.argument("version", type=click.IntRange(1))
@json_option
@client_options()
def approve_model(client: Client, version: int, as_json: bool) -> None:
    """Make VERSION this site's production version. Other sites are not affected."""
    text = f"Approved version {version}. `fedlabel model export --approved` writes it."
    print_result(client.approve_model(version), text, as_json)
