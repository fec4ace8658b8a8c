"""The memory, descriptors and CPU time of a local cluster's processes."""

import contextlib
import time
from collections.abc import Iterator

import psutil

from fedlabel.client import Client
from fedlabel.errors import FedlabelError
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.storage.node.config import Role

_STATUS_DELAY_SECONDS = 2.5
"""A site server prefetches within a second, and a later heartbeat reports the backlog."""
_POLL_SECONDS = 0.5
_IDLE_CPU_PERCENT = 25
_IDLE_TIMEOUT_SECONDS = 1800.0


def _iterate_processes(cluster: LocalCluster) -> Iterator[tuple[Role, psutil.Process]]:
    roles = {cluster.get_pid(name): config.role for name, config in cluster.configs.items()}
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.NoSuchProcess):
            if role := roles.get(process.pid) or roles.get(process.ppid()):
                yield role, process


def describe_usage(cluster: LocalCluster) -> str:
    processes = [process for _, process in _iterate_processes(cluster)]
    memories = [process.memory_info() for process in processes]
    database_bytes = max(path.stat().st_size for path in cluster.directory.glob("**/snap/db"))
    return (
        f"{sum(item.rss - item.shared for item in memories) / 1e6:.0f} MB of anonymous memory, "
        f"{sum(process.num_fds() for process in processes)} descriptors, "
        f"largest store {database_bytes / 1e6:.1f} MB"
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


def wait_for_prefetches(cluster: LocalCluster) -> None:
    """Return once no site server or worker is computing, as after a real period between rounds."""
    deadline, roles = time.monotonic() + _IDLE_TIMEOUT_SECONDS, (Role.SITE_SERVER, Role.WORKER)
    processes = [process for role, process in _iterate_processes(cluster) if role in roles]
    time.sleep(_STATUS_DELAY_SECONDS)
    while time.monotonic() < deadline:
        with contextlib.suppress(psutil.NoSuchProcess):
            for process in processes:
                process.cpu_percent()
            time.sleep(_POLL_SECONDS)
            if max(process.cpu_percent() for process in processes) < _IDLE_CPU_PERCENT:
                return
        processes = [process for process in processes if process.is_running()]
    raise FedlabelError(f"the sites are still busy after {_IDLE_TIMEOUT_SECONDS:g} s")
