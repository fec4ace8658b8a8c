"""The configuration of one node process, stored as `node.toml`."""

import hashlib
import secrets
from enum import StrEnum
from pathlib import Path
from typing import Literal

import msgspec

from fedlabel.errors import InvalidInputError
from fedlabel.storage.node.files import read_toml, write_toml

TokenRole = Literal["operator", "expert", "observer", "camera"]
ALL_INTERFACES = "::"
"""As a listen address, it stands for both IPv4 and IPv6, as far as the host has them."""


class Role(StrEnum):
    COORDINATOR = "coordinator"
    ALLIANCE_STORE = "alliance-store"
    SITE_SERVER = "site-server"
    SITE_STORE = "site-store"
    WORKER = "worker"


STORE_ROLES = (Role.ALLIANCE_STORE, Role.SITE_STORE)


class _Config(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    pass


class Address(_Config, frozen=True):
    host: str
    port: int

    def __post_init__(self) -> None:
        if not 0 <= self.port <= 65_535:
            raise InvalidInputError(f"port must be between 0 and 65535, not {self.port}")

    @property
    def url(self) -> str:
        host = f"[{self.host}]" if ":" in self.host else self.host
        return f"https://{host}:{self.port}"


class Peer(_Config, frozen=True):
    """Another node, and the address at which this node reaches it."""

    name: str
    address: Address


class StoreMember(_Config, frozen=True):
    """An etcd member, and the addresses at which this node reaches its three listeners."""

    name: str
    client_address: Address
    peer_address: Address
    control_address: Address


class TlsFiles(_Config, frozen=True):
    ca_file: Path
    """The certificate authority of this node's own organization."""
    identity_file: Path
    """The private key and the certificate in one PEM file, so that renewal is one rename."""

    @property
    def worker_ca_file(self) -> Path:
        """The authority of a site's workers. A site from release 0.3.0 gets it at a renewal."""
        return self.ca_file.with_name("worker-ca.pem")


class InitialToken(_Config, frozen=True, omit_defaults=True):
    """A client credential that exists from the first start."""

    name: str
    role: TokenRole
    token_hash: str
    expires_at: float | None = None
    """In Unix time."""
    subject: str | None = None
    """For a session of single sign-on: the user's id at the identity provider."""
    sso_settings_id: str | None = None


class NodeConfig(_Config, frozen=True):
    """Listen addresses are separate from peer addresses, so that proxies can sit in between."""

    name: str
    role: Role
    host: str
    """The name or IP address in the node's certificate."""
    config_file: Path
    data_directory: Path
    """Holds only the node's own state. Erasing it simulates a replaced disk."""
    tls: TlsFiles
    federation_file: Path
    listen_address: Address
    """The token API of a site server or coordinator, a worker's API, or etcd's client port."""
    peer_listen_address: Address | None = None
    """A coordinator's mutual TLS port for sites, or etcd's peer port."""
    control_listen_address: Address | None = None
    """The port of a store member's supervisor."""
    site: str | None = None
    """`None` for the nodes of the coordinating organization."""
    store_members: tuple[StoreMember, ...] = ()
    servers: tuple[Peer, ...] = ()
    """The organization's site servers or coordinators, including this node."""
    workers: tuple[Peer, ...] = ()
    """A site server's initial workers. `worker_list.watch_workers` follows later changes."""
    coordinator_urls: tuple[str, ...] = ()
    """If set, a site server uses these instead of the URLs in the federation file."""
    masking_key_file: Path | None = None
    image_directory: Path | None = None
    """The only directory from which a site server serves frame images."""
    image_buckets: tuple[str, ...] = ()
    """The only `s3://BUCKET/PREFIX` URLs below which it serves them."""
    initial_tokens: tuple[InitialToken, ...] = ()
    key_id: str = ""
    """Random. `keys rotate` replaces it, which invalidates every stored account."""
    clock_file: Path | None = None
    feature_order_file: Path | None = None
    """Shared by the sites of a local cluster, where it substitutes for `feature_names`."""
    transcript_file: Path | None = None
    """If set, a coordinator appends every message that it sees to this file."""
    is_local_cluster: bool = False
    """Permits the settings that exist only for simulations."""
    format_version: Literal[1] = 1


def read_node_config(path: Path) -> NodeConfig:
    return read_toml(path, NodeConfig)


def write_node_config(config: NodeConfig) -> None:
    write_toml(config.config_file, config)


def generate_token() -> str:
    return f"fedlabel_{secrets.token_urlsafe(32)}"


def hash_token(token: str) -> str:
    """Return the stored form of `token`. With 256 random bits, it needs no salt or stretching."""
    return hashlib.sha256(token.encode(errors="replace")).hexdigest()
