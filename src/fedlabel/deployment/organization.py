"""The directory of one organization, which is a site or the coordinator.

ca.pem             the organization's certificate authority (public)
federation.toml    the federation file that the organization has accepted (public)
private/           the authority's key and the first operator token; no node reads it
nodes/NAME/        node.toml, identity.pem, data/ and, for a site server, masking.key
"""

import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from cryptography import x509
from msgspec.structs import replace

from fedlabel.deployment.certificates import CertificateAuthority, parse_host
from fedlabel.errors import InvalidInputError
from fedlabel.federation import CoordinatorSettings
from fedlabel.node.config import (
    Address,
    InitialToken,
    NodeConfig,
    Peer,
    Role,
    StoreMember,
    TlsFiles,
    read_node_config,
    write_node_config,
)
from fedlabel.node.files import PRIVATE_MODE, write_file

LOOPBACK_HOST = "127.0.0.1"
SERVER_COUNT = 2
STORE_MEMBER_COUNT = 3
MAX_WORKER_COUNT = 512


def get_listen_address(address: Address, listen_host: str | None = None) -> Address:
    """Return the address to bind for a node that others reach at `address`.

    A node with a host name binds all interfaces: etcd binds only IP addresses, and many systems
    resolve their own name to loopback.
    """
    if address.host in (LOOPBACK_HOST, "localhost"):
        default_host = LOOPBACK_HOST
    else:
        is_name = isinstance(parse_host(address.host), x509.DNSName)
        default_host = "0.0.0.0" if is_name else address.host
    return replace(address, host=listen_host or default_host)


def get_advertised_address(config: NodeConfig) -> Address:
    """Return the address at which the rest of the organization reaches the node."""
    addresses = {peer.name: peer.address for peer in config.servers + config.workers}
    addresses |= {member.name: member.client_address for member in config.store_members}
    return addresses[config.name]


@dataclass(frozen=True)
class Topology:
    """The nodes of a new organization. Replicas are distributed over `hosts` round-robin."""

    node_prefix: str
    site: str | None
    hosts: Sequence[str]
    ports: Iterator[int]
    worker_count: int = 0
    server_listen_host: str | None = None
    """The interface that servers bind, if a NAT or load balancer owns the address in `hosts`."""

    def __post_init__(self) -> None:
        if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9_-]{0,39}", self.node_prefix):
            raise InvalidInputError(
                f"name {self.node_prefix!r} must be 1 to 40 ASCII letters, digits, '_' or '-'"
            )
        if self.site is not None and not 1 <= self.worker_count <= MAX_WORKER_COUNT:
            raise InvalidInputError(
                f"a site needs 1 to {MAX_WORKER_COUNT} workers, not {self.worker_count}"
            )

    def allocate_peers(self, kind: str, count: int) -> tuple[Peer, ...]:
        # On a single host, only the servers need to be reachable from outside.
        hosts = self.hosts if kind == "server" or len(self.hosts) > 1 else [LOOPBACK_HOST]
        return tuple(
            Peer(
                f"{self.node_prefix}-{kind}-{index}",
                Address(hosts[index % len(hosts)], next(self.ports)),
            )
            for index in range(count)
        )

    def allocate_address(self, peer: Peer) -> Address:
        """Return an additional port on the host of `peer`."""
        return Address(peer.address.host, next(self.ports))


class Organization:
    def __init__(self, directory: Path) -> None:
        self.directory = directory.resolve()
        self.ca_file = self.directory / "ca.pem"
        self.federation_file = self.directory / "federation.toml"
        self.private_directory = self.directory / "private"
        self._ca_key_file = self.private_directory / "ca-key.pem"

    def read_configs(self) -> list[NodeConfig]:
        paths = sorted(self.directory.glob("nodes/*/node.toml"))
        if not paths:
            raise InvalidInputError(
                f"{self.directory} has no nodes; create them with `fedlabel site init` or "
                "`fedlabel coordinator init`"
            )
        return [read_node_config(path) for path in paths]

    def plan_node(self, peer: Peer, role: Role) -> NodeConfig:
        """Return the fields of a node's configuration that do not depend on the other nodes."""
        node_directory = self.directory / "nodes" / peer.name
        return NodeConfig(
            name=peer.name,
            role=role,
            config_file=node_directory / "node.toml",
            data_directory=node_directory / "data",
            tls=TlsFiles(self.ca_file, node_directory / "identity.pem"),
            federation_file=self.federation_file,
            listen_address=get_listen_address(peer.address),
            masking_key_file=node_directory / "masking.key" if role == Role.SITE_SERVER else None,
        )

    def _plan_server(self, peer: Peer, topology: Topology) -> NodeConfig:
        config = replace(
            self.plan_node(peer, Role.COORDINATOR if topology.site is None else Role.SITE_SERVER),
            listen_address=get_listen_address(peer.address, topology.server_listen_host),
        )
        if config.role == Role.SITE_SERVER:
            return config
        uplink_address = replace(config.listen_address, port=next(topology.ports))
        return replace(config, peer_listen_address=uplink_address)

    def _plan_store_member(self, member: StoreMember, topology: Topology) -> NodeConfig:
        role = Role.ALLIANCE_STORE if topology.site is None else Role.SITE_STORE
        return replace(
            self.plan_node(Peer(member.name, member.client_address), role),
            peer_listen_address=get_listen_address(member.peer_address),
            control_listen_address=get_listen_address(member.control_address),
        )

    def plan_nodes(self, topology: Topology, tokens: Sequence[InitialToken]) -> list[NodeConfig]:
        """Return the configurations of a new organization without writing anything."""
        allocate = topology.allocate_address
        servers = topology.allocate_peers("server", SERVER_COUNT)
        configs = [
            replace(self._plan_server(peer, topology), initial_tokens=tuple(tokens))
            for peer in servers
        ]
        members = tuple(
            StoreMember(peer.name, peer.address, allocate(peer), allocate(peer))
            for peer in topology.allocate_peers("store", STORE_MEMBER_COUNT)
        )
        configs += [self._plan_store_member(member, topology) for member in members]
        workers = topology.allocate_peers("worker", topology.worker_count)
        configs += [self.plan_node(peer, Role.WORKER) for peer in workers]
        return [
            replace(
                config, site=topology.site, servers=servers, store_members=members, workers=workers
            )
            for config in configs
        ]

    def create_authority(self, organization_name: str) -> None:
        if self.ca_file.exists():
            raise InvalidInputError(
                f"{self.directory} already holds an organization's keys; choose a new directory"
            )
        self.private_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        authority = CertificateAuthority.generate(organization_name)
        write_file(self._ca_key_file, authority.encode_key(), PRIVATE_MODE)
        write_file(self.ca_file, authority.encode_certificate())

    def issue_identities(self, configs: Sequence[NodeConfig]) -> None:
        """Give each node a new key and certificate. A running node uses them without a restart."""
        authority = CertificateAuthority.load(self.ca_file, self._ca_key_file)
        for config in configs:
            host = get_advertised_address(config).host
            is_local = host in (LOOPBACK_HOST, "localhost")
            hosts = [LOOPBACK_HOST, "localhost"] if is_local else [host]
            identity = authority.issue_identity(config.name, config.role, hosts)
            write_file(config.tls.identity_file, identity, PRIVATE_MODE)

    def create_nodes(self, configs: Sequence[NodeConfig]) -> None:
        self.issue_identities(configs)
        for config in configs:
            write_node_config(config)


def create_masking_key(configs: Sequence[NodeConfig]) -> str:
    """Give the site servers in `configs` one new masking key, and return its public key."""
    from fedlabel.secagg.masks import MaskingKey

    masking_key = MaskingKey.generate()
    for config in configs:
        if config.masking_key_file is not None:
            write_file(config.masking_key_file, masking_key.to_bytes(), PRIVATE_MODE)
    return masking_key.public_key


def get_server_urls(configs: Sequence[NodeConfig]) -> list[str]:
    """Return the URLs at which token clients reach the organization."""
    return [peer.address.url for peer in configs[0].servers]


def describe_coordinator(configs: Sequence[NodeConfig]) -> CoordinatorSettings:
    """Return the coordinating organization's section of the federation file."""
    urls = tuple(
        Address(get_advertised_address(config).host, config.peer_listen_address.port).url
        for config in configs
        if config.role == Role.COORDINATOR and config.peer_listen_address is not None
    )
    return CoordinatorSettings(urls, configs[0].tls.ca_file.read_text())
