"""Measures the CPU time and the memory of an idle site that `fedlabel serve` runs on one host.

The site belongs to a federation of three, which has finished a round.
"""

import contextlib
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import click
import psutil

from fedlabel.core.federation import TimingSettings
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.cluster.spec import ClusterSpec, create_site_specs
from fedlabel.storage.node.clock import ClockSetting
from fedlabel.tools.benchmark.loading import upload_arrivals
from fedlabel.tools.benchmark.schedule import MIDNIGHT, RoundSchedule
from fedlabel.tools.benchmark.workload import CLASSES, Workload

WORKLOAD = Workload(300_000, site_count=3, size_exponent=0)
SETTLING_SECONDS = 10


def name_processes(cluster, supervisor):
    roles = {cluster.get_pid(name): cluster.configs[name].role for name in cluster.configs}
    names = {supervisor: "serve"}
    for process in supervisor.children(recursive=True):
        parent_role = roles.get(process.ppid())
        names[process] = roles.get(process.pid) or f"child of {parent_role or 'serve'}"
    return names


def read_counters(names):
    counters = Counter()
    for process, name in names.items():
        counters[name, "cores"] += sum(process.cpu_times()[:2])
        for thread in process.threads():
            with contextlib.suppress(psutil.NoSuchProcess):
                counters[name, "wake-ups"] += psutil.Process(thread.id).num_ctx_switches().voluntary
    return counters


def print_usage(names, directory, seconds):
    start = read_counters(names)
    time.sleep(seconds)
    usage = Counter(
        {key: (value - start[key]) / seconds for key, value in read_counters(names).items()}
    )
    file_bytes = Counter()
    for process, name in names.items():
        rollup = Path(f"/proc/{process.pid}/smaps_rollup").read_text()
        usage[name, "MB"] += int(re.search(r"Pss_Anon: +(\d+)", rollup)[1]) * 1024 / 1e6
        maps = process.memory_maps()
        file_bytes |= {
            item.path: item.rss - item.anonymous
            for item in maps
            if not item.path.startswith(directory)
        }
    for (_, column), value in list(usage.items()):
        usage["all", column] += value
    for name in dict.fromkeys([*names.values(), "all"]):
        values = (f"{usage[name, key]:5.0f} {key}" for key in ("wake-ups", "MB"))
        print(f"{name:22} {usage[name, 'cores']:.3f} cores", *values, flush=True)
    print(
        f"MB is anonymous PSS. Mapped programs add {file_bytes.total() / 1e6:.0f} MB, once a host."
    )


@click.command(help=__doc__)
@click.option("--seconds", default=30.0)
def main(seconds):
    timing = TimingSettings(pool_reply_seconds=0, step_reply_seconds=0)
    spec = ClusterSpec(CLASSES, WORKLOAD.feature_count, create_site_specs(3), {"timing": timing})
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        cluster = LocalCluster.create(Path(directory), spec)
        cluster.set_clock(ClockSetting(MIDNIGHT - 100))
        site, organization = cluster.federation.site_names[0], Path(directory) / "site_0"
        (organization / "federation.toml").write_bytes(cluster.federation_file.read_bytes())
        command = [sys.executable, "-m", "fedlabel", "serve", "--directory", str(organization)]
        supervisor = stack.enter_context(psutil.Popen(command, stderr=subprocess.DEVNULL))
        stack.callback(supervisor.terminate)
        stack.callback(cluster.stop)
        cluster.start([name for name, item in cluster.configs.items() if item.site != site])
        while not all(map(cluster.get_pid, cluster.configs)):
            time.sleep(1)
        cluster.wait_until_ready()
        upload_arrivals(cluster, WORKLOAD, 0, WORKLOAD.frame_count)
        schedule = RoundSchedule(cluster, stack)
        cluster.set_clock(ClockSetting(offset_seconds=MIDNIGHT - time.time()))
        schedule.wait_for_delivery(0)
        time.sleep(SETTLING_SECONDS)
        print_usage(name_processes(cluster, supervisor), directory, seconds)


if __name__ == "__main__":
    main()
