"""Memory and request times of a site store, before and after its labels are archived.

Usage: python -m benchmarks.storage.archive DIRECTORY LABEL_COUNT

The members are restarted before each measurement, so that neither holds freed memory.
"""

import asyncio
import os
import secrets
import statistics
import sys
import time
from pathlib import Path

import numpy as np
import psutil

from benchmarks.support.queues import write_label_history
from fedlabel.operations.cluster.local import ClusterSpec, LocalCluster
from fedlabel.operations.cluster.spec import create_site_specs
from fedlabel.services.site.labels import assignments
from fedlabel.services.site.labels.events import Assignment, format_assignment_id
from fedlabel.services.site.labels.log import read_index
from fedlabel.services.site.queue.picks import create_assignments
from fedlabel.storage.node.config import Role
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.archive import ARCHIVED_PREFIX
from fedlabel.storage.store.etcd import EtcdStore, open_store
from fedlabel.storage.store.gateway import open_gateway
from fedlabel.storage.store.purge import purge_history
from fedlabel.storage.store_server.archiver import DEFAULT_THRESHOLD, THRESHOLD_VARIABLE

FEATURES = np.ones(64, np.float32)


def create_pick():
    frame = Frame(secrets.randbits(64), secrets.token_hex(8), FEATURES, secrets.token_hex(6))
    return Assignment(format_assignment_id(frame.unit), frame, "queued", 1, 1)


async def write_labels(config, label_count):
    async with open_store(config) as store:
        await write_label_history(store, label_count, FEATURES)
    await purge_history(config)


async def wait_for_archive(config):
    start_time = time.perf_counter()
    async with open_gateway(config) as gateway:
        while await EtcdStore(gateway).count_keys(ARCHIVED_PREFIX) > DEFAULT_THRESHOLD:
            await asyncio.sleep(2)
    print(f"Archiving took {time.perf_counter() - start_time:.0f} s")
    await purge_history(config)


async def time_requests(config):
    async with open_store(config) as store:
        start_time = time.perf_counter()
        await read_index(store)
        print(f"  load the index: {time.perf_counter() - start_time:.1f} s")
        ids = [item.assignment_id async for item in assignments.iterate_assignments(store, "")]
        print(f"  list {len(ids):,}: {time.perf_counter() - start_time:.1f} s")
        for name, send_request in {
            "read": lambda: assignments.get_assignment(store, secrets.choice(ids)),
            "create": lambda: create_assignments(store, [create_pick()]),
            "count": lambda: assignments.count_states(store),
        }.items():
            seconds = []
            for _ in range(21):
                start_time = time.perf_counter()
                await send_request()
                seconds.append(time.perf_counter() - start_time)
            print(f"  {name}: {1000 * statistics.median(seconds):.1f} ms")


def main(directory, label_count):
    cluster = LocalCluster.create(directory, ClusterSpec(("a", "b"), 64, create_site_specs(3)))
    names = cluster.find_nodes(Role.SITE_STORE, "site_0")
    config = cluster.configs[names[0]]

    def restart_members():
        cluster.stop()
        cluster.start(names)

    def report_state(title):
        restart_members()
        parents = [psutil.Process(cluster.get_pid(name)) for name in names]
        infos = [item.memory_info() for parent in parents for item in [parent, *parent.children()]]
        memory = sum(info.rss - info.shared for info in infos)
        sizes = [
            sum(path.stat().st_size for path in config.data_directory.glob(pattern)) // 10**6
            for pattern in ("etcd/member/snap/db", "archive/*")
        ]
        print(f"{title}: {memory / 1e6:.0f} MB anonymous memory; database and archive {sizes} MB")
        asyncio.run(time_requests(config))

    try:
        os.environ[THRESHOLD_VARIABLE] = str(10**9)
        restart_members()
        asyncio.run(write_labels(config, label_count))
        report_state("In etcd")
        del os.environ[THRESHOLD_VARIABLE]
        restart_members()
        asyncio.run(wait_for_archive(config))
        report_state("Archived")
    finally:
        cluster.stop()


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]))
