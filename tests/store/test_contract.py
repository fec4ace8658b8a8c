"""The behaviour that every `Store` must have."""

import asyncio

import pytest

from fedlabel.errors import InvalidInputError
from fedlabel.storage.store.etcd import open_store
from fedlabel.storage.store.interface import (
    ABSENT,
    MAX_TRANSACTION_BYTES,
    MAX_TRANSACTION_OPERATIONS,
    Item,
    iterate_items,
)
from fedlabel.storage.store.memory import MemoryStore
from tests.support.store import run_store_members


@pytest.fixture(scope="module")
def etcd_config(tmp_path_factory):
    with run_store_members(tmp_path_factory.mktemp("store")) as (cluster, names):
        yield cluster.configs[names[0]]


@pytest.fixture(params=["memory", "etcd"])
async def store(request, etcd_config):
    if request.param == "memory":
        yield MemoryStore()
    else:
        async with open_store(etcd_config) as etcd_store:
            await etcd_store.delete_range("", chr(0x10FFFF))
            yield etcd_store


async def list_keys(store, prefix="", **options):
    return [item.key for item in await store.list_items(prefix, **options)]


async def test_reads_return_the_value_and_revision_of_the_last_write(store):
    first = await store.commit({}, {"a": b"\x00\xff", "empty": b""})
    second = await store.commit({}, {"ü": b"2"})
    assert second > first > ABSENT
    assert await store.get("a") == Item("a", b"\x00\xff", first)
    assert await store.get("missing") is None
    assert await store.get_many([]) == []
    assert await store.get_many(["ü", "missing", "empty"]) == [
        Item("ü", b"2", second),
        None,
        Item("empty", b"", first),
    ]


async def test_commit_applies_all_writes_or_none(store):
    revision = await store.commit({"a": ABSENT}, {"a": b"1"})
    for expected in ({"a": ABSENT}, {"a": revision + 1}, {"a": revision, "b": revision}):
        assert await store.commit(expected, {"a": None, "b": b"2"}) is None
    assert await list_keys(store) == ["a"]
    assert await store.commit({"a": revision}, {})
    assert await store.commit({"a": revision, "b": ABSENT}, {"a": None, "b": b"2"})
    assert await list_keys(store) == ["b"]
    assert await store.commit({"a": ABSENT}, {"a": b"3"})


async def test_ranges_respect_prefix_cursor_and_limit(store):
    await store.commit({}, dict.fromkeys(["p", "p/", "p/1", "p/10", "p/2", "p/漢", "p0"], b"x"))
    assert await list_keys(store, "p/") == ["p/", "p/1", "p/10", "p/2", "p/漢"]
    assert await list_keys(store, "p/", after="p/1", limit=2) == ["p/10", "p/2"]
    assert await list_keys(store, "p/", after="a", limit=1) == ["p/"]
    assert await list_keys(store, "p/", after="z") == []
    assert await list_keys(store, "p/", limit=0) == []
    assert len([item async for item in iterate_items(store, "p/", page_size=2)]) == 5
    assert [await store.count_keys(prefix) for prefix in ("", "p/1", "q")] == [7, 2, 0]
    await store.delete_range("p/1", "p/2")
    await store.delete_range("z", "a")
    assert await list_keys(store) == ["p", "p/", "p/2", "p/漢", "p0"]


async def test_transactions_are_accepted_up_to_the_limits(store):
    keys = [f"{index:03}" for index in range(MAX_TRANSACTION_OPERATIONS)]
    value = bytes(MAX_TRANSACTION_BYTES // len(keys) - 6)
    assert await store.commit(dict.fromkeys(keys, ABSENT), dict.fromkeys(keys, value))
    assert [item.value for item in await store.get_many(keys)] == [value] * len(keys)
    with pytest.raises(InvalidInputError, match="129 operations"):
        await store.commit({}, dict.fromkeys([*keys, "extra"], b""))
    with pytest.raises(InvalidInputError, match="bytes"):
        await store.commit({}, {"a": bytes(MAX_TRANSACTION_BYTES)})


async def test_a_response_may_exceed_the_default_grpc_message_size(store):
    values = {f"large/{index}": bytes([index]) * 1_300_000 for index in range(5)}
    for key, value in values.items():
        await store.commit({}, {key: value})
    for items in (await store.list_items("large/"), await store.get_many(list(values))):
        assert [item.value == values[item.key] for item in items] == [True] * len(values)


async def test_a_large_listing_may_have_more_keys_than_a_transaction(store):
    keys = [f"many/{index:03}" for index in range(300)]
    for start in range(0, len(keys), 50):
        await store.commit({}, dict.fromkeys(keys[start : start + 50], bytes(15_000)))
    assert [item.key for item in await store.list_items("many/")] == keys


async def test_concurrent_increments_are_not_lost(store):
    async def increment_counter():
        while True:
            item = await store.get("counter")
            if await store.commit({"counter": item.revision}, {"counter": item.value + b"1"}):
                return

    await store.commit({}, {"counter": b""})
    await asyncio.gather(*(increment_counter() for _ in range(16)))
    assert len((await store.get("counter")).value) == 16
