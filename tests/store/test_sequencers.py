"""The private keys that make a commit apply at most once."""

import asyncio
import json

import pytest

from fedlabel.errors import UnavailableError
from fedlabel.storage.store import etcd
from fedlabel.storage.store.gateway import open_gateway
from tests.support.store import retry_call, run_store_members


class RecordingGateway:
    def __init__(self, gateway):
        self.gateway = gateway
        self.last_request = None

    async def call(self, path, request):
        return await self.call_and_decode(path, request, bytes)

    async def call_and_decode(self, path, request, decode):
        self.last_request = path, request
        return await self.gateway.call_and_decode(path, request, decode)


async def count_sequencers(gateway):
    request = {"key": etcd.RESERVED_PREFIX, "range_end": b"\0", "count_only": True}
    return int(json.loads(await gateway.call("/v3/kv/range", request)).get("count", 0))


@pytest.fixture
def config(tmp_path):
    with run_store_members(tmp_path) as (cluster, names):
        yield cluster.configs[names[0]]


async def test_sequencers_expire_and_a_delayed_commit_still_cannot_apply(config, monkeypatch):
    monkeypatch.setattr(etcd, "SEQUENCER_LEASE_SECONDS", 4)
    async with open_gateway(config) as gateway, asyncio.timeout(60):
        recorder = RecordingGateway(gateway)
        store = etcd.EtcdStore(recorder)
        await retry_call(store.commit, {}, {"key": b"old"})
        delayed_request = recorder.last_request
        assert await count_sequencers(gateway)
        while await count_sequencers(gateway):
            await asyncio.sleep(0.2)
        assert await store.commit({}, {"key": b"new"})
        with pytest.raises(UnavailableError, match="lease not found"):
            await gateway.call_member(config.store_members[0].client_address.url, *delayed_request)
        assert (await store.get("key")).value == b"new"
