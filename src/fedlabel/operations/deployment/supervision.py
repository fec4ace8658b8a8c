"""Keeps the nodes of one host running."""

import logging
import time
from collections import defaultdict
from typing import NoReturn

from fedlabel.errors import InvalidInputError
from fedlabel.operations.deployment.organization import Organization
from fedlabel.operations.deployment.processes import NodeLauncher, stop_nodes
from fedlabel.storage.node.backoff import RestartBackoff
from fedlabel.storage.node.cache import prepare_cache_directory
from fedlabel.storage.node.config import NodeConfig, Role
from fedlabel.storage.node.federation_file import read_federation

_RESTART_INTERVAL_SECONDS = 1.0

logger = logging.getLogger(__name__)


def _read_host_configs(organization: Organization, host: str | None) -> list[NodeConfig]:
    configs = organization.read_configs()
    hosts = organization.list_hosts()
    if len(hosts) == 1 and host in (None, *hosts):
        return configs
    if host not in hosts:
        raise InvalidInputError(f"--host must name this machine: one of {', '.join(hosts)}")
    return [config for config in configs if config.host == host]


def supervise_nodes(
    organization: Organization, host: str | None, *, without_servers: bool = False
) -> NoReturn:
    """Start the nodes of `host`, restart those that exit, and follow additions and removals."""
    configs = _read_host_configs(organization, host)
    organization.switch_to_owner()
    prepare_cache_directory(organization.directory / "cache")
    if not organization.federation_file.exists():
        raise InvalidInputError(
            f"{organization.federation_file} is missing; run `fedlabel federation install` first"
        )
    read_federation(organization.federation_file)
    skipped_roles = (Role.SITE_SERVER, Role.COORDINATOR) if without_servers else ()
    launcher = NodeLauncher(use_log_files=False)
    backoffs = defaultdict[str, RestartBackoff](RestartBackoff)
    config_versions = None
    try:
        while True:
            due = [node for node in configs if not backoffs[node.name].get_remaining_seconds()]
            for name in launcher.start_nodes(
                node for node in due if node.role not in skipped_roles
            ):
                backoffs[name].record_start()
            time.sleep(_RESTART_INTERVAL_SECONDS)
            try:
                if (versions := organization.get_config_versions()) == config_versions:
                    continue
                current_configs, config_versions = _read_host_configs(organization, host), versions
            except (InvalidInputError, OSError) as error:
                logger.error("keeping the previous list of nodes: %s", error)
                continue
            names = {config.name for config in current_configs}
            stop_nodes([config for config in configs if config.name not in names])
            configs = current_configs
    finally:
        stop_nodes(configs)
        launcher.close()
