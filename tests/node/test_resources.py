import os
import sys
from types import SimpleNamespace

import psutil
import pytest

from fedlabel.services.site.rounds.reply_delay import HoldBackoff
from fedlabel.storage.node import resources

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="cgroups and affinity need Linux")

SERVICE = "0::/site.slice/server.service"
VERSION_1 = "4:memory:/docker/a1\n2:cpu,cpuacct:/docker/a1\n0::/"


@pytest.fixture
def write_cgroups(tmp_path, monkeypatch):
    """Mock a host with 16 CPUs, of which the affinity mask allows 4 to 11."""
    monkeypatch.setattr(resources, "_MEMBERSHIP_FILE", tmp_path / "cgroup")
    monkeypatch.setattr(resources, "_CGROUP_ROOT", tmp_path)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(4, 12)))
    monkeypatch.setattr(psutil, "cpu_percent", lambda percpu: [0] * 16)

    def write_files(membership, files):
        for name, text in {"cgroup": membership, **files}.items():
            (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / name).write_text(f"{text}\n")

    return write_files


def create_version_1_quota(quota):
    return {"cpu,cpuacct/cpu.cfs_quota_us": quota, "cpu,cpuacct/cpu.cfs_period_us": 100_000}


@pytest.mark.parametrize(
    ("membership", "files", "expected_count"),
    [
        (SERVICE, {}, 8),
        (SERVICE, {"site.slice/server.service/cpu.max": "max 100000"}, 8),
        (SERVICE, {"site.slice/server.service/cpu.max": "1200000 100000"}, 8),
        (SERVICE, {"site.slice/server.service/cpu.max": "50000 100000"}, 1),
        (SERVICE, {"site.slice/cpu.max": "25000 10000", "other/cpu.max": "1000 100000"}, 3),
        ("0::/", {"cpu.max": "200000 100000"}, 2),
        (VERSION_1, create_version_1_quota(300_000), 3),
        (VERSION_1, create_version_1_quota(-1), 8),
    ],
)
def test_cpu_count_is_the_lowest_limit(write_cgroups, membership, files, expected_count):
    write_cgroups(membership, files)
    assert resources.count_usable_cpus() == expected_count


@pytest.mark.parametrize(
    ("membership", "files", "expected_bytes"),
    [
        (SERVICE, {"site.slice/server.service/memory.max": "max"}, 9000),
        (SERVICE, {"site.slice/memory.max": 4096}, 4096),
        (VERSION_1, {"memory/docker/a1/memory.limit_in_bytes": 8192}, 8192),
        (VERSION_1, {"memory/memory.limit_in_bytes": 2**63 - 4096}, 9000),
    ],
)
def test_memory_is_the_lowest_limit(write_cgroups, monkeypatch, membership, files, expected_bytes):
    write_cgroups(membership, files)
    monkeypatch.setattr(psutil, "virtual_memory", lambda: SimpleNamespace(available=9000))
    assert resources.read_usable_memory_bytes() == expected_bytes


@pytest.mark.parametrize(
    ("busy_cpus", "expected_factor"),
    [(range(4, 12), 4), (range(4, 11), 1), ([*range(4), *range(12, 16)], 1)],
)
def test_only_the_allowed_cpus_saturate_a_server(
    write_cgroups, monkeypatch, busy_cpus, expected_factor
):
    write_cgroups(SERVICE, {})
    percents = [100 * (cpu in busy_cpus) for cpu in range(16)]
    monkeypatch.setattr(psutil, "cpu_percent", lambda percpu: percents)
    backoff = HoldBackoff()
    backoff.record_reply(1, "Draw", is_overrun=False)
    assert backoff.get_factor() == expected_factor


@pytest.mark.parametrize(("throttled_count", "expected_factor"), [(600, 4), (300, 1)])
def test_used_up_quota_saturates_a_server_on_an_idle_host(
    write_cgroups, monkeypatch, throttled_count, expected_factor
):
    def write_statistics(count):
        statistics = f"usage_usec 1\nnr_periods {count}\nnr_throttled {count}"
        write_cgroups("0::/", {"cpu.max": "50000 100000", "cpu.stat": statistics})

    monkeypatch.setattr(resources, "time", SimpleNamespace(monotonic=iter([0, 60]).__next__))
    write_statistics(5000)
    backoff = HoldBackoff()
    write_statistics(5000 + throttled_count)
    backoff.record_reply(1, "Draw", is_overrun=False)
    assert backoff.get_factor() == expected_factor
