"""The CPUs and memory that this process may use, under its affinity mask and cgroup limits."""

import math
import os
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import psutil

_MEMBERSHIP_FILE = Path("/proc/self/cgroup")
_CGROUP_ROOT = Path("/sys/fs/cgroup")


def _iterate_cgroups(controller: str) -> Iterator[Path]:
    """Yield the process's cgroup and its ancestors, in version 2 and in version 1 of cgroups."""
    for line in _read_lines(_MEMBERSHIP_FILE):
        _, controllers, name = line.split(":", 2)
        if not controllers or controller in controllers.split(","):
            path = Path(name.lstrip("/"))
            yield from (_CGROUP_ROOT / controllers / group for group in (path, *path.parents))


def _read_lines(path: Path) -> list[str]:
    """A cgroup has no file for a disabled controller, and a container sees no ancestors."""
    return path.read_text().splitlines() if os.access(path, os.R_OK) else []


def _read_values(group: Path, *file_names: str) -> list[str]:
    return [
        word for name in file_names for line in _read_lines(group / name) for word in line.split()
    ]


def _read_cpu_quotas() -> dict[Path, tuple[int, int]]:
    """Return the quota and its period in microseconds, for each cgroup that limits the process."""
    quotas = {}
    for group in _iterate_cgroups("cpu"):
        values = _read_values(group, "cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us")
        if values and values[0].isdigit():  # No limit is "max" or -1.
            quotas[group] = int(values[0]), int(values[1])
    return quotas


def list_allowed_cpus() -> list[int]:
    """Return the CPU numbers of the affinity mask."""
    if sys.platform == "linux":
        return sorted(os.sched_getaffinity(0))
    return list(range(os.cpu_count() or 1))  # noqa: TID251


def count_usable_cpus() -> int:
    """Return how many threads can run in parallel. A fractional quota is rounded up."""
    limits = [math.ceil(quota / period) for quota, period in _read_cpu_quotas().values()]
    return min([len(list_allowed_cpus()), *limits])


def read_usable_memory_bytes() -> int:
    """Return the host's available memory, or the lowest cgroup limit if that is less."""
    limits = [
        int(value)
        for group in _iterate_cgroups("memory")
        for value in _read_values(group, "memory.max", "memory.limit_in_bytes")
        if value.isdigit()
    ]
    return min([psutil.virtual_memory().available, *limits])


def _read_throttled_seconds() -> dict[Path, float]:
    """Return the total length of the periods in which each cgroup used up its quota."""
    return {
        group: int(line.split()[1]) * period / 1e6
        for group, (_, period) in _read_cpu_quotas().items()
        for line in _read_lines(group / "cpu.stat")
        if line.startswith("nr_throttled ")
    }


class CpuMonitor:
    """Measures how fully all processes together use the CPU time that is open to this one."""

    def __init__(self) -> None:
        self._time, self._throttled_seconds = time.monotonic(), _read_throttled_seconds()

    def read_percent(self) -> float:
        """Return the larger of two shares of the time since the previous call.

        They are the utilization of the allowed CPUs, and the time in which a quota was used up.
        """
        start_time, previous = self._time, self._throttled_seconds
        self._time, self._throttled_seconds = time.monotonic(), _read_throttled_seconds()
        throttled_percents = [
            100 * (seconds - previous.get(group, seconds)) / (self._time - start_time)
            for group, seconds in self._throttled_seconds.items()
        ]
        host_percents, cpus = psutil.cpu_percent(percpu=True), list_allowed_cpus()
        if len(cpus) < len(host_percents):  # Otherwise /proc/stat may omit and renumber CPUs.
            host_percents = [value for cpu, value in enumerate(host_percents) if cpu in cpus]
        return max([sum(host_percents) / max(1, len(host_percents)), *throttled_percents])
