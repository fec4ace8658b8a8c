"""Measures the CPU use of an idle three-site cluster. See journal/idle-store.md.

Usage: python experiments/idle_store.py [ETCD_FLAG ...]
"""

import os
import shlex
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import psutil

from fedlabel.core.federation import TimingSettings
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.cluster.spec import ClusterSpec, create_site_specs
from fedlabel.storage.node.config import Role
from fedlabel.storage.store_server.install import find_etcd

MEASUREMENT_SECONDS = 15


def read_cpu_seconds(cluster: LocalCluster) -> Counter[str]:
    seconds: Counter[str] = Counter()
    for name, config in cluster.configs.items():
        if pid := cluster.get_pid(name):
            process = psutil.Process(pid)
            seconds[config.role] += sum(process.cpu_times()[:2])
            for child in process.children():
                seconds[f"etcd of {config.role}"] += sum(child.cpu_times()[:2])
    return seconds


def print_core_counts(title: str, cluster: LocalCluster) -> None:
    time.sleep(5)
    before = read_cpu_seconds(cluster)
    time.sleep(MEASUREMENT_SECONDS)
    used = read_cpu_seconds(cluster) - before
    columns = [f"{name} {value / MEASUREMENT_SECONDS:.3f}" for name, value in sorted(used.items())]
    print(f"{title}: {', '.join(columns)}", flush=True)


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        wrapper = Path(directory, "etcd")
        wrapper.write_text(f'#!/bin/sh\nexec {find_etcd()} "$@" {shlex.join(sys.argv[1:])}\n')
        wrapper.chmod(0o755)
        os.environ["FEDLABEL_ETCD"] = str(wrapper)
        overrides = {"timing": TimingSettings(manual_rounds=True)}
        spec = ClusterSpec(("normal", "defect"), 8, create_site_specs(3), overrides)
        with LocalCluster.create(Path(directory, "cluster"), spec) as cluster:
            print_core_counts("all nodes", cluster)
            for role in (Role.COORDINATOR, Role.SITE_SERVER, Role.WORKER):
                cluster.stop(cluster.find_nodes(role))
            print_core_counts("no clients", cluster)


if __name__ == "__main__":
    main()
