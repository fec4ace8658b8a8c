import pytest

from fedlabel.errors import FormatError
from fedlabel.storage.store.log import RETAINED_SNAPSHOT_COUNT, ReplicatedLog
from fedlabel.storage.store.memory import MemoryStore


def open_log(store):
    return ReplicatedLog(store, [], bytes, lambda sizes, record: [*sizes, len(record)], 1000)


async def test_stale_replica_cannot_append():
    store = MemoryStore()
    leader, paused = open_log(store), open_log(store)
    assert await leader.append(leader.state, b"a") == [1]
    assert await paused.append(paused.state, b"bb", writes={"side-effect": b""}) is None
    assert await store.get("side-effect") is None
    assert await paused.append(await paused.refresh(), b"bb") == [1, 2]


async def test_record_above_the_transaction_limit_is_chunked():
    store, record = MemoryStore(), bytes(range(251)) * 20_000
    log = open_log(store)
    await log.append(log.state, record)
    assert await open_log(store).read_record(0) == record


async def test_compaction_bounds_the_store_and_keeps_replicas_correct():
    store = MemoryStore()
    log, paused = open_log(store), open_log(store)
    for size in range(500, 700):
        await log.append(log.state, bytes(size))
        await log.compact()
    assert await store.count_keys("log/") <= 3 * RETAINED_SNAPSHOT_COUNT + 2
    assert await paused.append(paused.state, b"late") is None
    assert await paused.refresh() == list(range(500, 700))
    sizes, records = await open_log(store).read_history()
    assert sizes + [len(record) async for record in records] == log.state


async def test_replica_detects_a_store_that_lost_records():
    store = MemoryStore()
    log = open_log(store)
    await log.append(log.state, b"a")
    await store.delete_range("log/", "log0")
    with pytest.raises(FormatError, match="held 1 before"):
        await log.refresh()
