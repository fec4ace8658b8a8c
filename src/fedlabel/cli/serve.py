"""`fedlabel serve`. It imports no kernels, because it first chooses their cache directory."""

import contextlib
from pathlib import Path

import click

from fedlabel.cli.options import unrecorded_directory_option
from fedlabel.operations.deployment.organization import Organization
from fedlabel.operations.deployment.supervision import supervise_nodes
from fedlabel.storage.node.logs import configure_logging


@click.command()
@unrecorded_directory_option
@click.option("--host", help="This machine, if the organization has several.")
@click.option("--without-servers", is_flag=True, help="Run no server, for a restore or a rebuild.")
def serve(directory: Path, host: str | None, without_servers: bool) -> None:
    """Run the nodes of this host in the foreground, and restart any that exits."""
    configure_logging("serve")
    with contextlib.suppress(KeyboardInterrupt, SystemExit):  # A requested stop is a success.
        supervise_nodes(Organization(directory), host, without_servers=without_servers)
