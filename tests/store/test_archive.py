"""The archive on three real members, against the in-memory store and against lost disks."""

import asyncio
import random
import shutil

import pytest

from fedlabel.storage.store.archive import ARCHIVED_PREFIX
from fedlabel.storage.store.etcd import EtcdStore
from fedlabel.storage.store.gateway import open_gateway
from fedlabel.storage.store.interface import ABSENT
from fedlabel.storage.store.memory import MemoryStore
from fedlabel.storage.store.tiered import TieredStore
from fedlabel.storage.store_server.archiver import Archiver
from tests.support.store import retry_call, run_store_members

BUCKETS = ["0a", "0b", "f0"]
KEYS = [
    "a",
    "z",
    *(f"{ARCHIVED_PREFIX}{bucket}{index}" for bucket in BUCKETS for index in range(4)),
]
PREFIXES = ["", "labeling/", *(ARCHIVED_PREFIX + suffix for suffix in ("", "0", "0a", "0a1"))]


@pytest.fixture(scope="module")
def members(tmp_path_factory):
    with run_store_members(tmp_path_factory.mktemp("archive")) as (cluster, names):
        yield cluster, [cluster.configs[name] for name in names]


@pytest.fixture
async def gateway(members):
    async with open_gateway(members[1][0]) as gateway:
        yield gateway


def get_revision(item):
    return item.revision if item else ABSENT


def drop_revisions(items):
    return [item and item[:2] for item in items]


async def test_archiving_changes_no_answer(members, gateway):
    config, generator = members[1][0], random.Random(0)
    archiver, reference = Archiver(config, gateway), MemoryStore()
    for step in range(100):
        store = TieredStore(config, gateway)
        keys = generator.sample(KEYS, 3)
        items, expected_items = await store.get_many(keys), await reference.get_many(keys)
        assert drop_revisions(items) == drop_revisions(expected_items)
        if is_stale := generator.random() < 0.3:
            for target in (store, reference):
                await target.commit({}, {keys[0]: b"concurrent"})
        if is_archived := generator.random() < 0.3:
            assert await archiver.archive_bucket(generator.choice(BUCKETS))
        writes = {key: generator.choice([None, b"%d" % step, b"%d" % step]) for key in keys[-2:]}
        if await TieredStore(config, gateway).commit({keys[0]: get_revision(items[0])}, writes):
            assert not is_stale
            await reference.commit({}, writes)
        else:
            assert is_stale or is_archived
        prefix = generator.choice(PREFIXES)
        page = {"after": generator.choice(["", *KEYS]), "limit": generator.randint(1, 8)}
        listings = [await target.list_items(prefix, **page) for target in (store, reference)]
        assert drop_revisions(listings[0]) == drop_revisions(listings[1])
        assert await store.count_keys(prefix) == await reference.count_keys(prefix)
    expected_items = await reference.list_items("")
    assert drop_revisions(await store.read_snapshot()) == drop_revisions(expected_items)
    await store.delete_range("", "zz")
    assert await store.list_items("") == []


async def test_no_increment_is_lost_to_a_concurrent_archiver(members, gateway):
    store, archiver = TieredStore(members[1][0], gateway), Archiver(members[1][0], gateway)
    key, generator = f"{ARCHIVED_PREFIX}11", random.Random(0)

    async def append_bytes():
        for _ in range(12):
            await asyncio.sleep(generator.uniform(0, 0.25))
            while True:
                item = await store.get(key)
                value = (item.value if item else b"") + b"x"
                if await store.commit({key: get_revision(item)}, {key: value}):
                    break

    writers, outcomes = asyncio.gather(append_bytes(), append_bytes()), set()
    while not writers.done():
        outcomes.add(await archiver.archive_bucket("11"))
    assert False in outcomes
    assert len((await store.get(key)).value) == 24


async def test_archive_survives_corruption_and_the_loss_of_every_disk_in_turn(members, gateway):
    cluster, configs = members
    store, key = TieredStore(configs[0], gateway), f"{ARCHIVED_PREFIX}22"
    await store.commit({}, {key: b"saved label"})
    assert await Archiver(configs[0], gateway).archive_bucket("22")
    assert await EtcdStore(gateway).get(key) is None
    for config in configs:
        cluster.kill([config.name])
        shutil.rmtree(config.data_directory)
        assert (await retry_call(store.get, key)).value == b"saved label"
        cluster.start([config.name])
        # A learner refuses this read, so the member votes before the next disk is lost.
        await retry_call(
            gateway.call_member, config.listen_address.url, "/v3/kv/range", {"key": b"a"}
        )
    for config in configs[:2]:
        (path,) = config.data_directory.glob("archive/22-*")
        path.write_bytes(path.read_bytes().replace(b"saved label", b"wrong label"))
    store = TieredStore(configs[0], gateway)
    assert (await retry_call(store.get, key)).value == b"saved label"
    assert await retry_call(store.commit, {key: ABSENT}, {key: b"second assignment"}) is None
