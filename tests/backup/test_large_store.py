"""A backup reads a store whose values exceed one response, while it is being written."""

import asyncio

from fedlabel.storage.store.blobs import CHUNK_BYTES
from fedlabel.storage.store.etcd import open_store
from fedlabel.storage.store_server.install import ETCD_VARIABLE
from tests.support.old_etcd import install_old_etcd
from tests.support.store import run_store_members


async def read_during_writes(config, values):
    async with open_store(config) as store:
        for key, value in values.items():
            await store.commit({}, {key: value})
        read = asyncio.create_task(store.read_snapshot())
        while not read.done():
            await store.commit({}, {"a": b"", "z": b""})
        return read.result()


def test_snapshot_is_complete_and_of_one_revision(tmp_path, monkeypatch):
    # Only etcd 3.4 limits the size of a response.
    monkeypatch.setenv(ETCD_VARIABLE, str(install_old_etcd(tmp_path)))
    values = {f"chunks/{index}": bytes([index]) * CHUNK_BYTES for index in range(20)}
    with run_store_members(tmp_path) as (cluster, names):
        items = asyncio.run(read_during_writes(cluster.configs[names[0]], values))
    assert {item.key: item.value for item in items} == values | {"a": b"", "z": b""}
    assert items[0].revision == items[-1].revision
