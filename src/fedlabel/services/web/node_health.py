"""Probes the servers and store members of this node's own organization."""

import asyncio
import time
from collections.abc import Iterator

import aiohttp
import msgspec
from prometheus_client.core import Metric

from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.services.web.metrics import create_gauge, create_labeled_gauge
from fedlabel.storage.node.config import Address, NodeConfig, Role
from fedlabel.storage.node.tls import create_internal_client_context, read_expiry_time

_PROBE_TIMEOUT = aiohttp.ClientTimeout(total=1.0)
_CERTIFICATE_WARNING_DAYS = 30


class NodeHealth(msgspec.Struct, frozen=True):
    name: str
    role: Role
    is_healthy: bool


async def _probe_node(
    session: aiohttp.ClientSession, name: str, role: Role, address: Address
) -> NodeHealth:
    try:
        async with session.get(f"{address.url}/health") as response:
            return NodeHealth(name, role, response.ok)
    except (aiohttp.ClientError, OSError):
        return NodeHealth(name, role, is_healthy=False)


async def probe_nodes(config: NodeConfig) -> list[NodeHealth]:
    store_role = Role.ALLIANCE_STORE if config.site is None else Role.SITE_STORE
    targets = [(server.name, config.role, server.address) for server in config.servers]
    targets += [(member.name, store_role, member.client_address) for member in config.store_members]
    connector = aiohttp.TCPConnector(ssl=create_internal_client_context(config.tls))
    async with aiohttp.ClientSession(connector=connector, timeout=_PROBE_TIMEOUT) as session:
        return await asyncio.gather(*(_probe_node(session, *target) for target in targets))


def create_health_gauges(config: NodeConfig, nodes: list[NodeHealth]) -> list[Metric]:
    states = {node.name: node.is_healthy for node in nodes}
    expiry_time = read_expiry_time(config.tls).timestamp()
    return [
        create_labeled_gauge("node_healthy", "1 if the node passes its check.", "node", states),
        create_gauge("certificate_expiry_timestamp_seconds", "Of this replica.", expiry_time),
    ]


def list_health_warnings(config: NodeConfig, nodes: list[NodeHealth]) -> Iterator[str]:
    if names := [node.name for node in nodes if not node.is_healthy]:
        yield f"Nodes that are down or unhealthy: {', '.join(names)}."
    remaining_days = (read_expiry_time(config.tls).timestamp() - time.time()) / SECONDS_PER_DAY
    if remaining_days < _CERTIFICATE_WARNING_DAYS:
        yield (
            f"The certificate of {config.name} expires in {remaining_days:.0f} days. "
            "Run `fedlabel certificates renew`."
        )
