"""Finds an organization's servers in its directory or in a local cluster."""

from pathlib import Path

import click

from fedlabel.errors import InvalidInputError
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.cluster.spec import get_description_file
from fedlabel.operations.deployment.organization import Organization
from fedlabel.operations.deployment.setup import write_client_file
from fedlabel.operations.deployment.topology import COORDINATOR_PREFIX
from fedlabel.storage.node.config import NodeConfig, Role


def find_site_servers(directory: Path, site: str | None) -> list[NodeConfig]:
    """Return the site servers' configurations, whose certificates open the store and workers."""
    if get_description_file(directory).exists():
        if site is None:
            raise click.UsageError(f"{directory} is a local cluster; give --site")
        cluster = LocalCluster(directory)
        site_name = cluster.description.get_site(site).name
        return [cluster.configs[name] for name in cluster.find_nodes(Role.SITE_SERVER, site_name)]
    configs = [
        config
        for config in Organization(directory).read_configs()
        if config.role == Role.SITE_SERVER and site in (None, config.site)
    ]
    if not configs:
        raise InvalidInputError(f"{directory} holds no server of {site or 'a site'}")
    return configs


def save_operator_token(directory: Path, token: str | None) -> list[str]:
    """Store the token that replaces all of an organization's, if any. Return lines to print."""
    if token is None:
        return []
    path = write_client_file(Organization(directory), token)
    return [f"All tokens were revoked. {path} has a new operator token; add the accounts again."]


def find_coordinators(directory: Path) -> list[NodeConfig]:
    if get_description_file(directory).exists():
        directory /= COORDINATOR_PREFIX
    configs = Organization(directory).read_configs()
    if coordinators := [config for config in configs if config.role == Role.COORDINATOR]:
        return coordinators
    raise InvalidInputError(f"{directory} holds no coordinator")


def find_organization_directory(directory: Path, site: str | None) -> Path:
    """In a local cluster, select `site`, or else the coordinator."""
    if get_description_file(directory).exists():
        return directory / (site or COORDINATOR_PREFIX)
    return directory
