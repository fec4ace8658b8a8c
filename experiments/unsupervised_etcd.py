"""Show that etcd loses an acknowledged write when a member votes with an old or empty disk.

Runs one trace with plain etcd processes and with the supervisor. See journal/store-recovery.md.
Usage: python experiments/unsupervised_etcd.py
"""

import asyncio
import contextlib
import itertools
import shutil
import tempfile
from collections import Counter
from pathlib import Path

from fedlabel.errors import UnavailableError
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.cluster.spec import ClusterSpec, create_site_specs
from fedlabel.storage.node.config import Role
from fedlabel.storage.store.etcd import open_store
from fedlabel.storage.store_server.process import start_etcd

TRIAL_COUNT = 3


async def read_key(config) -> str:
    async with open_store(config) as store:
        try:
            return "present" if await store.get("key") else "LOST"
        except UnavailableError:
            return "refused"


async def run_trace(cluster: LocalCluster, disk: str, is_supervised: bool) -> str:
    holder, regressed, lagging = names = cluster.find_nodes(Role.ALLIANCE_STORE)
    config = cluster.configs[regressed]
    cluster.start(names)
    cluster.kill([lagging])
    copy_directory = cluster.directory / "copy"
    shutil.copytree(config.data_directory, copy_directory)
    async with open_store(config) as store:
        await store.commit({}, {"key": b"acknowledged"})
    cluster.kill([holder, regressed])
    shutil.rmtree(config.data_directory)
    if disk == "old":
        copy_directory.rename(config.data_directory)
    if is_supervised:
        cluster.start([regressed, lagging], wait=False)
        first_outcome = await read_key(config)
        cluster.start([holder])
        return f"{first_outcome}, then {await read_key(config)}"
    flags = {"initial-cluster-state": "existing", "log-level": "fatal"}
    async with contextlib.AsyncExitStack() as stack:
        for name in (lagging, regressed):
            await stack.enter_async_context(start_etcd(cluster.configs[name], flags))
            await asyncio.sleep(1)
        return await read_key(config)


def main() -> None:
    for is_supervised, disk in itertools.product((False, True), ("old", "empty")):
        outcomes: Counter[str] = Counter()
        for _ in range(TRIAL_COUNT):
            with tempfile.TemporaryDirectory() as directory:
                spec = ClusterSpec(("a", "b"), 1, create_site_specs(3))
                cluster = LocalCluster.create(Path(directory), spec)
                try:
                    outcomes[asyncio.run(run_trace(cluster, disk, is_supervised))] += 1
                finally:
                    cluster.stop()
        print(f"supervised={is_supervised} disk={disk}: {dict(outcomes)}")


if __name__ == "__main__":
    main()
