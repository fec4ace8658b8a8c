"""`fedlabel alerts`."""

from importlib import resources
from pathlib import Path

import click

from fedlabel.cli.options import OUTPUT_FILE
from fedlabel.cli.output import print_result
from fedlabel.storage.node.files import write_file


@click.command()
@click.argument("output", type=OUTPUT_FILE)
def export_alerts(output: Path) -> None:
    """Write the Prometheus alert rules of this release, for a site or the coordinator."""
    write_file(output, resources.files("fedlabel.operations").joinpath("alerts.yml").read_bytes())
    print_result({"output": output}, f"Wrote {output}. Add it to rule_files in prometheus.yml.")
