"""Bugs of the pinned etcd that later releases fix. See journal/etcd-version.md."""

import asyncio
import re
import shutil
import signal
import time

import pytest
import urllib3

from fedlabel.storage.node.tls import create_store_client_context
from fedlabel.storage.store.etcd import open_store
from fedlabel.storage.store.gateway import open_gateway
from fedlabel.storage.store_server.process import get_etcd_directory
from tests.support.cluster import wait_until
from tests.support.store import retry_call, run_store_members

SNAPSHOT_ENTRY_COUNT = 1000
STREAM_TIMEOUT_SECONDS = 5


async def test_member_is_replaced_if_a_power_loss_drops_its_snapshot_database(tmp_path):
    """The log names a snapshot, but the database is older, and no `*.snap.db` file exists."""
    with run_store_members(tmp_path) as (cluster, names):
        config = cluster.configs[names[0]]
        database = get_etcd_directory(config) / "member/snap/db"
        cluster.kill(names[:1])
        shutil.copy(database, tmp_path / "old.db")
        cluster.start(names[:1])
        async with open_store(config) as store:
            for batch_index in range(1 + SNAPSHOT_ENTRY_COUNT // 50):
                writes = [{f"key/{batch_index}/{index}": b"value"} for index in range(50)]
                await asyncio.gather(*(retry_call(store.commit, {}, write) for write in writes))
        wait_until(lambda: list(database.parent.glob("*.snap")))
        cluster.kill(names[:1])
        shutil.copy(tmp_path / "old.db", database)
        cluster.start(names[:1])
        async with open_gateway(config) as gateway:
            url, request = config.listen_address.url, {"key": b"key/0/0"}
            assert b'"kvs"' in await retry_call(gateway.call_member, url, "/v3/kv/range", request)
        assert "caught up and became" in config.config_file.with_name("node.log").read_text()


def count_active_peers(config):
    with urllib3.PoolManager(ssl_context=create_store_client_context(config.tls)) as pool:
        text = pool.request("GET", f"{config.listen_address.url}/metrics").data.decode()
    return len(re.findall(r"^etcd_network_active_peers\S+ 1$", text, re.MULTILINE))


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="STALL-57: streams have no timeout")
def test_stream_to_a_silent_peer_is_closed(tmp_path):
    with run_store_members(tmp_path) as (cluster, names):
        config = cluster.configs[names[0]]
        wait_until(lambda: count_active_peers(config) == 2)
        cluster.send_signal(names[1], signal.SIGSTOP)
        deadline = time.monotonic() + 3 * STREAM_TIMEOUT_SECONDS
        while count_active_peers(config) == 2:
            if time.monotonic() > deadline:
                raise TimeoutError("the paused member still counts as an active peer")
            time.sleep(0.5)
