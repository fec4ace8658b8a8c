"""The memory, descriptors and CPU time of a local cluster's processes."""

import contextlib
import time
from collections import Counter
from collections.abc import Iterator

import msgspec
import psutil

from fedlabel.client import Client
from fedlabel.errors import FedlabelError
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.storage.node.config import STORE_ROLES, Role

_STATUS_DELAY_SECONDS = 2.5
"""A site server prefetches within a second, and a later heartbeat reports the backlog."""
_POLL_SECONDS = 0.5
_IDLE_TIMEOUT_SECONDS = 1800.0


class RoleUsage(msgspec.Struct):
    """Totals over the processes of one role, etcd included."""

    resident_bytes: int = 0
    """Includes mapped files, and counts a shared page once for each process."""
    anonymous_bytes: int = 0
    descriptor_count: int = 0
    socket_count: int = 0
    """The TCP sockets among the descriptors."""
    cpu_seconds: float = 0.0
    max_database_bytes: int = 0
    """The largest etcd database file, which is what the store's quota limits."""


def _iterate_processes(cluster: LocalCluster) -> Iterator[tuple[Role, psutil.Process]]:
    roles = {cluster.get_pid(name): config.role for name, config in cluster.configs.items()}
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.NoSuchProcess):
            if role := roles.get(process.pid) or roles.get(process.ppid()):
                yield role, process


def measure_usage(cluster: LocalCluster) -> dict[Role, RoleUsage]:
    usage = {role: RoleUsage() for role in Role}
    socket_counts = Counter(connection.pid for connection in psutil.net_connections("tcp"))
    for role, process in _iterate_processes(cluster):
        memory, cpu_times = process.memory_info(), process.cpu_times()
        usage[role].resident_bytes += memory.rss
        usage[role].anonymous_bytes += memory.rss - memory.shared
        usage[role].descriptor_count += process.num_fds()
        usage[role].socket_count += socket_counts[process.pid]
        usage[role].cpu_seconds += cpu_times.user + cpu_times.system
    for config in cluster.configs.values():
        paths = config.data_directory.glob("**/snap/db") if config.role in STORE_ROLES else ()
        for path in paths:
            role_usage = usage[config.role]
            role_usage.max_database_bytes = max(role_usage.max_database_bytes, path.stat().st_size)
    return usage


def format_usage(usage: dict[Role, RoleUsage]) -> str:
    roles = usage.values()
    return (
        f"{sum(role.anonymous_bytes for role in roles) / 1e6:.0f} MB of anonymous memory, "
        f"{sum(role.descriptor_count for role in roles)} descriptors "
        f"({sum(role.socket_count for role in roles)} sockets), "
        f"alliance store {usage[Role.ALLIANCE_STORE].max_database_bytes / 1e6:.1f} MB, "
        f"largest site store {usage[Role.SITE_STORE].max_database_bytes / 1e6:.1f} MB"
    )


class CpuTimer:
    """Covers the processes that run at its creation."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._totals = dict.fromkeys(_iterate_processes(cluster), 0.0)
        self.read_interval()

    def read_interval(self) -> dict[Role, float]:
        """Return the CPU seconds since the last call."""
        elapsed = dict.fromkeys(Role, 0.0)
        for (role, process), previous in self._totals.items():
            with contextlib.suppress(psutil.NoSuchProcess):
                self._totals[role, process] = sum(process.cpu_times()[:2])
                elapsed[role] += self._totals[role, process] - previous
        return elapsed


def is_pool_idle(operator: Client) -> bool:
    """Return whether every replica of a site's pool is complete, verified and encoded."""
    pool = operator.get_status()["pool"]
    backlog = sum(worker["unencoded_segment_count"] for worker in pool["workers"])
    return not (backlog or pool["under_replicated_shard_count"])


def wait_for_idle_workers(cluster: LocalCluster) -> None:
    deadline = time.monotonic() + _IDLE_TIMEOUT_SECONDS
    time.sleep(_STATUS_DELAY_SECONDS)
    for name in cluster.federation.site_names:
        with cluster.create_site_client(name) as operator:
            while not is_pool_idle(operator):
                if time.monotonic() > deadline:
                    raise FedlabelError(f"{name} is still busy after {_IDLE_TIMEOUT_SECONDS:g} s")
                time.sleep(_POLL_SECONDS)
