"""Runs the nodes that `benchmarks.hosts.layout` has placed on HOST. Each logs to its directory."""

import click

from benchmarks.hosts.layout import directory_argument
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.deployment.processes import NodeLauncher, kill_nodes

main = click.Group(help=__doc__)
site_arguments = click.argument("sites", nargs=-1)


def select_configs(directory, host, sites):
    configs = LocalCluster(directory).configs.values()
    if any(item.host == host and not item.site for item in configs):
        return [item for item in configs if not item.site]  # Its store's host is loopback.
    return [item for item in configs if item.host == host and (item.site in sites or not sites)]


@main.command("start")
@directory_argument
@click.argument("host")
@site_arguments
def start_nodes(directory, host, sites):
    """Start the stopped nodes of SITES, or of all organizations, in the background."""
    launcher = NodeLauncher(use_log_files=True)
    launcher.start_nodes(select_configs(directory, host, sites))
    launcher.detach()


@main.command("kill")
@directory_argument
@click.argument("host")
@site_arguments
def kill_host_nodes(directory, host, sites):
    """Kill the nodes of SITES, or of all organizations."""
    kill_nodes(select_configs(directory, host, sites))


if __name__ == "__main__":
    main()
