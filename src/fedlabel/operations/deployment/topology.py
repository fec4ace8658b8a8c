"""The placement of an organization's nodes on hosts and ports."""

import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from cryptography import x509
from msgspec.structs import replace

from fedlabel.errors import InvalidInputError
from fedlabel.operations.deployment.certificates import LOOPBACK_NAMES, parse_host
from fedlabel.storage.node.config import ALL_INTERFACES, Address, Peer, StoreMember

LOOPBACK_HOST = "127.0.0.1"
COORDINATOR_PREFIX = "alliance"
SERVER_COUNT = 2
STORE_MEMBER_COUNT = 3
MAX_WORKER_COUNT = 512


def get_listen_address(address: Address, listen_host: str | None = None) -> Address:
    """Return the address to bind for a node that others reach at `address`.

    A node with a host name binds all interfaces: etcd binds only IP addresses, and many systems
    resolve their own name to loopback.
    """
    if address.host in LOOPBACK_NAMES:
        default_host = LOOPBACK_HOST
    else:
        is_name = isinstance(parse_host(address.host), x509.DNSName)
        default_host = ALL_INTERFACES if is_name else address.host
    return replace(address, host=listen_host or default_host)


def check_worker_count(worker_count: int) -> None:
    if not 1 <= worker_count <= MAX_WORKER_COUNT:
        raise InvalidInputError(f"a site needs 1 to {MAX_WORKER_COUNT} workers, not {worker_count}")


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
        if self.site is not None:
            check_worker_count(self.worker_count)
        for host in self.hosts:
            parse_host(host)

    def allocate_peers(self, kind: str, count: int) -> tuple[Peer, ...]:
        # On a single host, only the servers need to be reachable from outside.
        hosts = self.hosts if kind == "server" or len(set(self.hosts)) > 1 else [LOOPBACK_HOST]
        return tuple(
            Peer(
                f"{self.node_prefix}-{kind}-{index}",
                Address(hosts[index % len(hosts)], next(self.ports)),
            )
            for index in range(count)
        )

    def _allocate_address(self, peer: Peer) -> Address:
        """Return an additional port on the host of `peer`."""
        return Address(peer.address.host, next(self.ports))

    def allocate_store_members(self) -> tuple[StoreMember, ...]:
        return tuple(
            StoreMember(
                peer.name, peer.address, self._allocate_address(peer), self._allocate_address(peer)
            )
            for peer in self.allocate_peers("store", STORE_MEMBER_COUNT)
        )
