"""The three store members of one organization, without the other nodes."""

import asyncio
import contextlib
import shutil

from fedlabel.errors import UnavailableError
from fedlabel.storage.node.config import Role
from fedlabel.storage.store.memory import MemoryStore
from tests.support.cluster import create_test_cluster


@contextlib.contextmanager
def run_store_members(directory):
    """Yield a cluster and the names of its running members."""
    cluster = create_test_cluster(directory)
    names = cluster.find_nodes(Role.ALLIANCE_STORE)
    try:
        cluster.start(names)
        yield cluster, names
    finally:
        cluster.stop()
        for name in names:  # etcd preallocates 128 MB for each member.
            shutil.rmtree(cluster.configs[name].data_directory, ignore_errors=True)


async def retry_call(function, *arguments):
    """Call `function` until the store is available."""
    async with asyncio.timeout(90):
        while True:
            with contextlib.suppress(UnavailableError):
                return await function(*arguments)


def copy_disks(cluster, names, source_name, target_name):
    """Kill the nodes `names`, copy one subdirectory of each over another, and restart them."""
    cluster.kill(names)
    for name in names:
        directory = cluster.configs[name].data_directory.parent
        shutil.rmtree(directory / target_name, ignore_errors=True)
        ignore = shutil.ignore_patterns("*.tmp")
        shutil.copytree(directory / source_name, directory / target_name, ignore=ignore)
    cluster.start(names)


class FailingStore(MemoryStore):
    """Fails after `write_count` writes, and lets other tasks run before each one."""

    write_count = 10**6

    async def _count_write(self):
        await asyncio.sleep(0)
        self.write_count -= 1
        if self.write_count < 0:
            raise UnavailableError("the server was killed")

    async def commit(self, expected, writes):
        await self._count_write()
        return await super().commit(expected, writes)

    async def delete_range(self, start, end):
        await self._count_write()
        await super().delete_range(start, end)
