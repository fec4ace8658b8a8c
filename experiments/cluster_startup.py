"""Start-up time and memory of a local cluster: forked nodes against one interpreter for each node.

Usage: python experiments/cluster_startup.py fork|exec SITES WORKERS_PER_SITE
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

from fedlabel.core.federation import TimingSettings
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.cluster.spec import ClusterSpec, create_site_specs
from fedlabel.operations.deployment.processes import get_log_file

IDLE_SECONDS = 5
NODE_SCRIPT = """
import pathlib, sys
from fedlabel.operations.deployment.runner import run_node
from fedlabel.storage.node.config import read_node_config
from fedlabel.storage.node.pid_file import lock_pid_file
lock_pid_file(pathlib.Path(sys.argv[1]))
run_node(read_node_config(pathlib.Path(sys.argv[1])))
"""


def start_interpreters(cluster):
    processes = {}
    for name, config in cluster.configs.items():
        with get_log_file(config).open("a") as log:
            command = [sys.executable, "-c", NODE_SCRIPT, config.config_file]
            processes[name] = subprocess.Popen(command, stderr=log)
    for name, process in processes.items():
        while cluster.get_pid(name) is None and process.poll() is None:
            time.sleep(0.05)
    cluster.wait_until_ready()


def sum_cpu_seconds(processes):
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def measure_cluster(cluster, mode):
    start_time = time.monotonic()
    {"fork": LocalCluster.start, "exec": start_interpreters}[mode](cluster)
    ready_seconds = time.monotonic() - start_time
    processes = psutil.Process().children(recursive=True)
    cpu_seconds = sum_cpu_seconds(processes)
    time.sleep(IDLE_SECONDS)
    return {
        "mode": mode,
        "node_count": len(cluster.configs),
        "ready_seconds": round(ready_seconds, 1),
        "cpu_seconds": round(cpu_seconds, 1),
        "idle_cores": round((sum_cpu_seconds(processes) - cpu_seconds) / IDLE_SECONDS, 2),
        "pss_mib": sum(process.memory_full_info().pss for process in processes) >> 20,
        "load_average": round(os.getloadavg()[0]),
    }


def main(mode, site_count, worker_count):
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    sites = create_site_specs(int(site_count), int(worker_count))
    overrides = {"timing": TimingSettings(manual_rounds=True)}
    spec = ClusterSpec(["normal", "defect"], 64, sites, overrides)
    with tempfile.TemporaryDirectory() as directory:
        cluster = LocalCluster.create(Path(directory), spec)
        try:
            print(json.dumps(measure_cluster(cluster, mode)))
        finally:
            cluster.stop()


if __name__ == "__main__":
    main(*sys.argv[1:])
