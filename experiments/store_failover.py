"""Compare three etcd client designs while the leader is paused. See journal/store-recovery.md.

Usage: python experiments/store_failover.py
"""

import asyncio
import contextlib
import itertools
import json
import signal
import statistics
import tempfile
import time
from pathlib import Path
from unittest import mock

from fedlabel.errors import UnavailableError
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.cluster.spec import ClusterSpec, create_site_specs
from fedlabel.storage.node.config import Role
from fedlabel.storage.store import gateway
from fedlabel.storage.store.etcd import EtcdStore

WRITER_COUNT = 100
TRIAL_COUNT = 5


class TimeoutGateway(gateway.Gateway):
    """Moves to the next member only after an error or the request timeout."""

    async def call(self, path, request):
        index = self._preferred_index
        try:
            return await self._start_attempt(index, path, request)
        except UnavailableError:
            self._preferred_index = (index + 1) % 3
            raise


class HedgingGateway(gateway.Gateway):
    """Sends every slow request to the next member each 0.2 s."""

    async def call(self, path, request):
        attempts = {}
        for index in itertools.count(self._preferred_index):
            attempts[self._start_attempt(index % 3, path, request)] = index % 3
            await gateway._wait_for_any(attempts, 0.2)
            if answer := gateway._find_answer(attempts):
                self._preferred_index = attempts[answer]
                return answer.result()
        raise AssertionError("unreachable")


async def find_leader(cluster, client, names):
    for name in itertools.cycle(names):
        url = cluster.configs[name].listen_address.url
        status = json.loads(await client.call_member(url, "/v3/maintenance/status", {}))
        if status.get("leader") == status["header"]["member_id"]:
            break
    return name


async def write_key(store, key):
    while True:
        with contextlib.suppress(UnavailableError):
            return await store.commit({}, {key: bytes(256)})


async def run_trial(cluster, names):
    """Return the seconds until every writer has been answered, and the requests sent."""
    async with gateway.open_gateway(cluster.configs[names[0]]) as client:
        store, keys = EtcdStore(client), list(map(str, range(WRITER_COUNT)))
        await asyncio.gather(*(write_key(store, key) for key in keys))
        leader = await find_leader(cluster, client, names)
        cluster.send_signal(leader, signal.SIGSTOP)
        with mock.patch.object(client, "_start_attempt", wraps=client._start_attempt) as send:
            start_time = time.monotonic()
            await asyncio.gather(*(write_key(store, key) for key in keys))
            seconds = time.monotonic() - start_time
        cluster.send_signal(leader, signal.SIGCONT)
    await asyncio.sleep(1.5)
    return seconds, send.call_count


def main():
    results = {design: [] for design in (TimeoutGateway, HedgingGateway, gateway.Gateway)}
    with tempfile.TemporaryDirectory() as directory:
        spec = ClusterSpec(("a", "b"), 1, create_site_specs(3))
        cluster = LocalCluster.create(Path(directory), spec)
        names = cluster.find_nodes(Role.ALLIANCE_STORE)
        try:
            cluster.start(names)
            for _, design in itertools.product(range(TRIAL_COUNT), results):
                with mock.patch.object(gateway, "Gateway", design):
                    results[design].append(asyncio.run(run_trial(cluster, names)))
        finally:
            cluster.stop()
    for design, trials in results.items():
        seconds, counts = zip(*trials, strict=True)
        print(
            f"{design.__name__}: median {statistics.median(seconds):.2f} s, "
            f"max {max(seconds):.2f} s, median {statistics.median(counts)} requests"
        )


if __name__ == "__main__":
    main()
