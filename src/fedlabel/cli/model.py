"""`fedlabel model`."""

from pathlib import Path

import click

from fedlabel.cli.connection import client_options
from fedlabel.cli.options import OUTPUT_FILE
from fedlabel.cli.output import json_option, print_result
from fedlabel.client import Client
from fedlabel.learning.model.onnx_inference import CLASSES_KEY, add_metadata
from fedlabel.storage.node.files import write_file


@click.group()
def model() -> None:
    """Export a published model."""


@model.command("export")
@click.argument("output", type=OUTPUT_FILE)
@click.option("--version", type=click.IntRange(1), show_default="latest", help="The model version.")
@json_option
@client_options()
def export_model(client: Client, output: Path, version: int | None, as_json: bool) -> None:
    """Write a model version to OUTPUT as ONNX: raw features in, class probabilities out."""
    lineage = client.get_model(version)
    classes = client.get_session()["classes"]
    content = client.download_model(lineage["version"])
    write_file(output, add_metadata(content, CLASSES_KEY, classes))
    text = (
        f"Wrote version {lineage['version']} to {output}. "
        f"Rounds included: {len(lineage['rounds'])}. Sites: {', '.join(lineage['sites'])}."
    )
    print_result({"output": output, "classes": classes, **lineage}, text, as_json)
