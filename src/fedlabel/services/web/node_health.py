"""Probes the servers and store members of this node's own organization."""

import asyncio
import shutil
import ssl
import time
from collections.abc import Iterator
from datetime import datetime
from http import HTTPStatus

import aiohttp
import msgspec
from prometheus_client.core import Metric

from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.services.web.metrics import create_gauge, create_labeled_gauge, create_time_gauge
from fedlabel.storage.node.config import STORE_ROLES, Address, NodeConfig, Role
from fedlabel.storage.node.tls import (
    can_workers_open_store,
    create_api_client_context,
    create_internal_client_context,
    find_api_files,
    read_expiry_time,
)
from fedlabel.storage.store.gateway import StoreFullError, open_gateway

_PROBE_TIMEOUT = aiohttp.ClientTimeout(total=1.0)
_CERTIFICATE_WARNING_DAYS = 30
_COMPANY_CERTIFICATE_WARNING_DAYS = 7
"""An ACME client renews a certificate when a few weeks are left."""
_QUORUM_LOSS_EFFECTS = {
    Role.SITE_STORE: (
        "Labeling and uploads are stopped at this site, and rounds wait. Saved labels are kept, "
        "and other sites keep labeling."
    ),
    Role.ALLIANCE_STORE: "Rounds wait. Labeling and uploads continue at the sites.",
}
_MEMBER_LOSS_EFFECT = "The store works while a majority of its members does."
_NODE_LOSS_EFFECTS = {
    Role.SITE_STORE: _MEMBER_LOSS_EFFECT,
    Role.ALLIANCE_STORE: _MEMBER_LOSS_EFFECT,
    Role.SITE_SERVER: "Clients and rounds fail over to another site server.",
    Role.COORDINATOR: "Clients and rounds fail over to another coordinator.",
    Role.WORKER: "Labeling continues, and rounds use the shards that running workers hold.",
}


class NodeHealth(msgspec.Struct, frozen=True):
    """A node that runs is unhealthy while it lacks its store's quorum or a writable disk."""

    name: str
    role: Role
    is_healthy: bool
    is_running: bool
    is_full: bool = False
    """A store member that answers reads, but refuses writes because of the quota."""


async def _fetch_status_code(session: aiohttp.ClientSession, url: str) -> int | None:
    try:
        async with session.get(url) as response:
            return response.status
    except (aiohttp.ClientError, OSError):
        return None


async def _probe_node(
    session: aiohttp.ClientSession, name: str, role: Role, address: Address
) -> NodeHealth:
    status_code = await _fetch_status_code(session, f"{address.url}/health")
    if status_code == HTTPStatus.SERVICE_UNAVAILABLE and role in STORE_ROLES:
        url = f"{address.url}/health?exclude=NOSPACE"
        if await _fetch_status_code(session, url) == HTTPStatus.OK:
            return NodeHealth(name, role, is_healthy=True, is_running=True, is_full=True)
    # Without a quorum /health times out, whereas /version is answered or refused at once.
    is_running = bool(status_code or await _fetch_status_code(session, f"{address.url}/version"))
    return NodeHealth(name, role, status_code == HTTPStatus.OK, is_running)


def _create_session(context: ssl.SSLContext) -> aiohttp.ClientSession:
    connector = aiohttp.TCPConnector(ssl=context)
    return aiohttp.ClientSession(connector=connector, timeout=_PROBE_TIMEOUT)


def _read_company_expiry_time(config: NodeConfig) -> datetime | None:
    files = find_api_files(config.tls)
    return None if files == config.tls else read_expiry_time(files)


async def probe_nodes(config: NodeConfig) -> list[NodeHealth]:
    store_role = Role.ALLIANCE_STORE if config.site is None else Role.SITE_STORE
    async with (
        _create_session(create_api_client_context(config.tls)) as api_session,
        _create_session(create_internal_client_context(config.tls)) as store_session,
    ):
        targets = [(api_session, peer.name, config.role, peer.address) for peer in config.servers]
        targets += [
            (store_session, member.name, store_role, member.client_address)
            for member in config.store_members
        ]
        return await asyncio.gather(*(_probe_node(*target) for target in targets))


async def _read_store_term(config: NodeConfig) -> int:
    """Each election raises Raft's term."""
    async with open_gateway(config) as gateway:
        body = await gateway.call("/v3/kv/range", {"key": b"probe", "serializable": True})
    return int(msgspec.json.decode(body)["header"]["raft_term"])


async def create_health_gauges(config: NodeConfig, nodes: list[NodeHealth]) -> list[Metric]:
    states = {node.name: node.is_healthy for node in nodes}
    expiry_time = read_expiry_time(config.tls).timestamp()
    disk = await asyncio.to_thread(shutil.disk_usage, config.data_directory)
    return [
        create_gauge("disk_free_ratio", "Of this replica's disk.", disk.free / max(1, disk.total)),
        create_gauge("store_term", "Rises with each election.", await _read_store_term(config)),
        create_labeled_gauge("node_healthy", "1 if the node passes its check.", "node", states),
        create_gauge("store_full", "1 at the quota.", any(node.is_full for node in nodes)),
        create_gauge("certificate_expiry_timestamp_seconds", "Of this replica.", expiry_time),
        create_time_gauge(
            "company_certificate_expiry", "If installed.", _read_company_expiry_time(config)
        ),
    ]


def list_node_warnings(nodes: list[NodeHealth]) -> Iterator[str]:
    """Yield the cause of each failure, what still works, and the remedy."""
    members = [node for node in nodes if node.role in _QUORUM_LOSS_EFFECTS]
    stopped_names = [node.name for node in members if not node.is_running]
    if any(node.is_full for node in members):
        yield f"Nothing can be saved, and rounds wait: {StoreFullError()}."
    if not any(node.is_healthy for node in members):
        cause = f"{', '.join(stopped_names)} down" if stopped_names else "every member runs"
        yield (
            f"The store has no quorum ({cause}). {_QUORUM_LOSS_EFFECTS[members[0].role]} "
            "Start all store members, and check their disks and the network between them."
        )
        nodes = [node for node in nodes if node not in members and not node.is_running]
    for role, effect in _NODE_LOSS_EFFECTS.items():
        if names := [node.name for node in nodes if node.role == role and not node.is_healthy]:
            yield (
                f"Down or unhealthy: {', '.join(names)}. {effect} "
                "Check the log and the free disk space of each node, and restart it."
            )


def list_health_warnings(config: NodeConfig, nodes: list[NodeHealth]) -> Iterator[str]:
    yield from list_node_warnings(nodes)
    remaining_days = (read_expiry_time(config.tls).timestamp() - time.time()) / SECONDS_PER_DAY
    if remaining_days < _CERTIFICATE_WARNING_DAYS:
        yield (
            f"The certificate of {config.name} expires in {remaining_days:.0f} days, and its "
            "connections will then fail. "
            "Run `fedlabel certificates renew`."
        )
    expiry_time = _read_company_expiry_time(config)
    warning_seconds = _COMPANY_CERTIFICATE_WARNING_DAYS * SECONDS_PER_DAY
    if expiry_time and expiry_time.timestamp() - time.time() < warning_seconds:
        yield (
            f"The company's certificate expires on {expiry_time:%Y-%m-%d}, and browsers and "
            "cameras will then fail. Install its successor with `fedlabel certificates install`."
        )
    if can_workers_open_store(config.tls):
        yield (
            "A worker's certificate from an earlier release opens the store. "
            "Run `fedlabel certificates renew`."
        )
