"""The directory of one organization, which is a site or the coordinator.

ca.pem             the organization's certificate authority, constrained to its hosts
company/           the company's own certificate for the API ports, if installed
worker-ca.pem      the authority of a site's workers, which the store does not trust (public)
federation.toml    the federation file that the organization has accepted (public)
client.json        the first operator token, for commands; no node reads it
commands.jsonl     the commands that have run here, for the security log
workers.toml       a site's workers, once they have changed
service.env        the environment of the systemd unit, which may hold passwords
cache/             compiled kernels and etcd, if the account has no writable home
private/           the authority's key; no node reads it
nodes/NAME/        node.toml, identity.pem, data/ and, for a site server, masking.key
"""

import contextlib
import fcntl
import os
import shutil
from collections.abc import Iterator, Sequence
from pathlib import Path

from msgspec.structs import replace

from fedlabel.core.federation import CoordinatorSettings
from fedlabel.core.masks import MaskingKey
from fedlabel.errors import InvalidInputError
from fedlabel.operations.deployment.certificates import LOOPBACK_NAMES, CertificateAuthority
from fedlabel.operations.deployment.topology import (
    LOOPBACK_HOST,
    SERVER_COUNT,
    Topology,
    get_listen_address,
)
from fedlabel.storage.node import ownership
from fedlabel.storage.node.config import (
    Address,
    InitialToken,
    NodeConfig,
    Peer,
    Role,
    StoreMember,
    TlsFiles,
    hash_token,
    read_node_config,
    write_node_config,
)
from fedlabel.storage.node.files import PRIVATE_MODE, FileVersion, get_file_version, write_file
from fedlabel.storage.node.masking_keys import read_masking_keys, write_masking_keys


class Organization:
    def __init__(self, directory: Path) -> None:
        self.directory = directory.resolve()
        self.ca_file = self.directory / "ca.pem"
        self.federation_file = self.directory / "federation.toml"
        self.private_directory = self.directory / "private"
        self.ca_key_file = self.private_directory / "ca-key.pem"
        self._creation_marker = self.private_directory / "incomplete"

    def get_public_file(self, site: str | None) -> Path:
        return self.directory / ("coordinator.toml" if site is None else f"{site}.member.toml")

    def _find_service_directory(self) -> Path:
        """Return a directory that belongs to the account that runs the nodes."""
        self.read_configs()
        return next(self.directory.glob("nodes/*/data"), self.directory / "nodes")

    def act_as_owner(self) -> contextlib.AbstractContextManager[None]:
        """Inside the block, a command that runs as root writes files that the nodes can read."""
        return ownership.act_as_owner(self._find_service_directory())

    def switch_to_owner(self) -> None:
        ownership.switch_to_owner(self._find_service_directory())

    @contextlib.contextmanager
    def lock_directory(self) -> Iterator[None]:
        """Exclude other commands that change the files of this existing organization."""
        self.read_configs()
        descriptor = os.open(self.directory, os.O_RDONLY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            with self.act_as_owner():
                yield
        finally:
            os.close(descriptor)

    def _list_config_files(self) -> list[Path]:
        return sorted(self.directory.glob("nodes/*/node.toml"))

    def get_config_versions(self) -> dict[Path, FileVersion]:
        return {path: get_file_version(path) for path in self._list_config_files()}

    def read_configs(self) -> list[NodeConfig]:
        paths = self._list_config_files()
        if not paths:
            raise InvalidInputError(
                f"{self.directory} has no nodes; create them with `fedlabel site init` or "
                "`fedlabel coordinator init`"
            )
        return [read_node_config(path) for path in paths]

    def list_worker_directories(self) -> list[Path]:
        """Include those without a configuration, which a killed command has left."""
        paths = sorted(self.directory.glob("nodes/*-worker-*"))
        return [path for path in paths if path.name.split("-")[-2] == "worker"]

    def list_hosts(self) -> list[str]:
        hosts = {config.host for config in self.read_configs()}
        return sorted(hosts - {LOOPBACK_HOST} or hosts)

    def plan_node(self, peer: Peer, role: Role) -> NodeConfig:
        """Return the fields of a node's configuration that do not depend on the other nodes."""
        node_directory = self.directory / "nodes" / peer.name
        return NodeConfig(
            name=peer.name,
            role=role,
            host=peer.address.host,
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

    def plan_nodes(
        self, topology: Topology, operator_token: str, expert_tokens: Sequence[str] = ()
    ) -> list[NodeConfig]:
        """Return the configurations of a new organization, servers first, and write nothing."""
        tokens = [InitialToken("operator", "operator", hash_token(operator_token))]
        tokens += [
            InitialToken(f"expert_{index}", "expert", hash_token(token))
            for index, token in enumerate(expert_tokens)
        ]
        servers = topology.allocate_peers("server", SERVER_COUNT)
        server_configs = [self._plan_server(peer, topology) for peer in servers]
        members = topology.allocate_store_members()
        workers = topology.allocate_peers("worker", topology.worker_count)
        configs = [
            replace(config, initial_tokens=tuple(tokens), workers=workers)
            for config in server_configs
        ]
        configs += [self._plan_store_member(member, topology) for member in members]
        configs = [replace(config, servers=servers, store_members=members) for config in configs]
        configs += [self.plan_node(peer, Role.WORKER) for peer in workers]
        return [replace(config, site=topology.site) for config in configs]

    def create_authority(self, organization_name: str) -> None:
        """Start the creation of the organization, or restart one that was interrupted."""
        if self._creation_marker.exists() and not any(self.directory.glob("nodes/*/data")):
            shutil.rmtree(self.directory / "nodes", ignore_errors=True)
        elif self.ca_file.exists():
            raise InvalidInputError(
                f"{self.directory} already holds an organization's keys; choose a new directory"
            )
        self.private_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        write_file(self._creation_marker, b"")
        authority = CertificateAuthority.generate(organization_name)
        write_file(self.ca_key_file, authority.encode_key(), PRIVATE_MODE)
        write_file(self.ca_file, authority.encode_certificate())

    def complete_creation(self) -> None:
        self._creation_marker.unlink()

    def load_authority(self) -> CertificateAuthority:
        return CertificateAuthority.load(self.ca_file, self.ca_key_file)

    def issue_identities(
        self, configs: Sequence[NodeConfig], authority: CertificateAuthority | None = None
    ) -> None:
        """Give each node a new key and certificate. A running node uses them without a restart.

        `ca_file` is written last, because a new key in it makes every node restart.
        """
        authority = authority or self.load_authority()
        worker_authority = authority.create_worker_authority()
        if workers := [config for config in configs if config.role == Role.WORKER]:
            write_file(workers[0].tls.worker_ca_file, worker_authority.encode_certificate())
        for config in configs:
            issuer = worker_authority if config.role == Role.WORKER else authority
            hosts = LOOPBACK_NAMES if config.host in LOOPBACK_NAMES else [config.host]
            identity = issuer.issue_identity(config.name, config.role, hosts)
            write_file(config.tls.identity_file, identity, PRIVATE_MODE)
        nodes = [*configs, *map(read_node_config, self._list_config_files())]
        root = authority.constrain_names(node.host for node in nodes).encode_certificate()
        if root != self.ca_file.read_bytes():
            write_file(self.ca_file, root)

    def create_nodes(self, configs: Sequence[NodeConfig]) -> None:
        self.issue_identities(configs)
        for config in configs:
            write_node_config(config)


def create_masking_key(configs: Sequence[NodeConfig]) -> str:
    """Give the site servers in `configs` one new masking key, and return its public key."""
    paths = [config.masking_key_file for config in configs if config.masking_key_file]
    replaced_keys = [key for path in paths if path.exists() for key in read_masking_keys(path)]
    masking_key = MaskingKey.generate()
    for path in paths:
        write_masking_keys(path, [masking_key, *replaced_keys])
    return masking_key.public_key


def get_server_urls(configs: Sequence[NodeConfig]) -> list[str]:
    """Return the URLs at which token clients reach the organization."""
    return [peer.address.url for peer in configs[0].servers]


def describe_coordinator(configs: Sequence[NodeConfig]) -> CoordinatorSettings:
    """Return the coordinating organization's section of the federation file."""
    urls = tuple(
        Address(config.host, config.peer_listen_address.port).url
        for config in configs
        if config.role == Role.COORDINATOR and config.peer_listen_address is not None
    )
    return CoordinatorSettings(urls, configs[0].tls.ca_file.read_text())
