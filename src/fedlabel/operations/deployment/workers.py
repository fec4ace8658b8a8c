"""Changes a site's list of workers. Running site servers reload it and move shards.

The write of that list commits a change. A node is created before it and deleted after it, and a
repeated command completes whatever a killed one has left.
"""

import secrets
import shutil

from msgspec.structs import replace

from fedlabel.errors import InvalidInputError
from fedlabel.operations.deployment.organization import Organization
from fedlabel.operations.deployment.processes import stop_nodes
from fedlabel.operations.deployment.systemd import write_units
from fedlabel.operations.deployment.topology import LOOPBACK_HOST, check_worker_count
from fedlabel.services.site.ledger_replication import transfer_replica
from fedlabel.services.worker.client.pool_client import open_worker_links
from fedlabel.storage.node.config import Address, NodeConfig, Peer, Role
from fedlabel.storage.node.files import write_toml
from fedlabel.storage.node.worker_list import WorkerList, get_worker_list_file, watch_workers

MIN_REPLICATED_WORKER_COUNT = 2


def _read_server(organization: Organization) -> NodeConfig:
    for config in organization.read_configs():
        if config.role == Role.SITE_SERVER:
            return config
    raise InvalidInputError(f"{organization.directory} is not a site; only sites have workers")


def _create_worker(organization: Organization, host: str, port: int | None) -> NodeConfig:
    server, configs = _read_server(organization), organization.read_configs()
    ports = [(node.control_listen_address or node.listen_address).port for node in configs]
    # A random suffix keeps a new, empty worker from taking the name of a removed one.
    name = f"{server.name.removesuffix('-server-0')}-worker-{secrets.token_hex(3)}"
    config = replace(
        organization.plan_node(Peer(name, Address(host, port or max(ports) + 1)), Role.WORKER),
        site=server.site,
        federation_file=server.federation_file,
    )
    organization.create_nodes([config])
    return config


def add_worker(organization: Organization, host: str | None, port: int | None = None) -> NodeConfig:
    """Create a worker on `host`. The default `port` is the one after the highest in use."""
    with organization.lock_directory():
        server, hosts = _read_server(organization), organization.list_hosts()
        current = watch_workers(server)()
        check_worker_count(len(current.workers) + 1)
        if host is None and len(hosts) > 1:
            raise InvalidInputError(f"pass --host with a new host or one of {', '.join(hosts)}")
        if host is not None and len(hosts) == 1:
            raise InvalidInputError("omit --host: a single-host site's workers bind to loopback")
        host = host or LOOPBACK_HOST
        _delete_unconfigured_workers(organization)
        configs = {node.name: node for node in organization.read_configs()}
        for peer in current.workers + current.removed_workers + server.servers:
            if (peer.address.host, peer.address.port) == (host, port):
                if peer in current.workers:  # The command is being repeated.
                    return configs[peer.name]
                raise InvalidInputError(f"{peer.name} already uses port {port} on {host}")
        listed_names = {peer.name for peer in current.workers + current.removed_workers}
        unlisted = [
            node
            for node in configs.values()
            if node.role == Role.WORKER and node.name not in listed_names
            if node.host == host and port in (None, node.listen_address.port)
        ]
        config = unlisted[0] if unlisted else _create_worker(organization, host, port)
        write_units(organization)
        peer = Peer(config.name, Address(config.host, config.listen_address.port))
        workers = (*current.workers, peer)
        write_toml(get_worker_list_file(server), replace(current, workers=workers))
        return config


def drain_worker(organization: Organization, name: str) -> None:
    """Make the site servers move all shards off the worker `name`, which keeps running."""
    with organization.lock_directory():
        server = _read_server(organization)
        current = watch_workers(server)()
        removed = current.removed_workers + tuple(p for p in current.workers if p.name == name)
        remaining = tuple(peer for peer in current.workers if peer.name != name)
        names = [path.name for path in organization.list_worker_directories()]
        if name not in names + [peer.name for peer in removed]:
            raise InvalidInputError(f"{name!r} is not a worker; choose one of {', '.join(names)}")
        if len(remaining) < MIN_REPLICATED_WORKER_COUNT:
            raise InvalidInputError(
                f"replication needs {MIN_REPLICATED_WORKER_COUNT} workers; "
                f"run `fedlabel worker add` before removing {name}"
            )
        write_toml(get_worker_list_file(server), WorkerList(remaining, removed))


async def transfer_ledger(organization: Organization, name: str) -> None:
    """Keep the ledger replica of the worker `name`. Servers write one only during a round."""
    async with open_worker_links(_read_server(organization)) as links:
        await transfer_replica(links, name, _plan_worker(organization, name).data_directory)


def delete_worker(organization: Organization, name: str) -> None:
    """Stop a drained worker, and delete its key and data."""
    with organization.lock_directory():
        # First, so that `fedlabel serve` does not restart it.
        _plan_worker(organization, name).config_file.unlink(missing_ok=True)
        _delete_unconfigured_workers(organization)


def _plan_worker(organization: Organization, name: str) -> NodeConfig:
    """Return a configuration with the paths of the worker `name`, and no valid address."""
    return organization.plan_node(Peer(name, Address(LOOPBACK_HOST, 0)), Role.WORKER)


def _delete_unconfigured_workers(organization: Organization) -> None:
    """An unlisted worker without `node.toml` was drained, or has never been started."""
    listed_names = {peer.name for peer in watch_workers(_read_server(organization))().workers}
    for directory in organization.list_worker_directories():
        config = _plan_worker(organization, directory.name)
        if config.name not in listed_names and not config.config_file.exists():
            stop_nodes([config])
            shutil.rmtree(directory)
