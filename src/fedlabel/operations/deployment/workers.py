"""Changes a site's list of workers. Running site servers reload it and move shards."""

import secrets
import shutil

from msgspec.structs import replace

from fedlabel.errors import InvalidInputError
from fedlabel.operations.deployment.organization import Organization
from fedlabel.operations.deployment.processes import stop_nodes
from fedlabel.operations.deployment.systemd import write_units
from fedlabel.operations.deployment.topology import LOOPBACK_HOST, check_worker_count
from fedlabel.storage.node.config import Address, NodeConfig, Peer, Role, write_node_config

MIN_REPLICATED_WORKER_COUNT = 2


def _read_servers(organization: Organization) -> list[NodeConfig]:
    servers = [config for config in organization.read_configs() if config.role == Role.SITE_SERVER]
    if not servers:
        raise InvalidInputError(f"{organization.directory} is not a site; only sites have workers")
    return servers


def _write_workers(servers: list[NodeConfig], workers: tuple[Peer, ...]) -> None:
    for server in servers:
        write_node_config(replace(server, workers=workers))


def add_worker(organization: Organization, host: str | None) -> NodeConfig:
    """Create a worker on `host`, on the port after the highest one in use."""
    servers = _read_servers(organization)
    server = servers[0]
    check_worker_count(len(server.workers) + 1)
    hosts = organization.list_hosts()
    if host is None and len(hosts) > 1:
        raise InvalidInputError(f"pass --host with a new host or one of {', '.join(hosts)}")
    if host is not None and len(hosts) == 1:
        raise InvalidInputError("omit --host: the workers of a single-host site bind to loopback")
    configs = organization.read_configs()
    port = 1 + max((node.control_listen_address or node.listen_address).port for node in configs)
    # A random suffix keeps a new, empty worker from taking the name of a removed one.
    name = f"{server.name.removesuffix('-server-0')}-worker-{secrets.token_hex(3)}"
    peer = Peer(name, Address(host or LOOPBACK_HOST, port))
    config = replace(
        organization.plan_node(peer, Role.WORKER),
        site=server.site,
        federation_file=server.federation_file,
    )
    organization.create_nodes([config])
    _write_workers(servers, (*server.workers, peer))
    write_units(organization)
    return config


def drain_worker(organization: Organization, name: str) -> NodeConfig:
    """Make the site servers move all shards off the worker `name`, which keeps running."""
    servers = _read_servers(organization)
    workers = {node.name: node for node in organization.read_configs() if node.role == Role.WORKER}
    if name not in workers:
        raise InvalidInputError(f"{name!r} is not a worker; choose one of {', '.join(workers)}")
    remaining = tuple(peer for peer in servers[0].workers if peer.name != name)
    if len(remaining) < MIN_REPLICATED_WORKER_COUNT:
        raise InvalidInputError(
            f"replication needs {MIN_REPLICATED_WORKER_COUNT} workers; "
            f"run `fedlabel worker add` before removing {name}"
        )
    _write_workers(servers, remaining)
    return workers[name]


def delete_worker(config: NodeConfig) -> None:
    """Stop a drained worker, and delete its key and data."""
    config.config_file.unlink()  # First, so that `fedlabel serve` does not restart it.
    stop_nodes([config])
    shutil.rmtree(config.config_file.parent)
