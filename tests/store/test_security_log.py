"""The order, the bounds and the retention of security events, without servers."""

import asyncio
import random
import time
from datetime import UTC, datetime, timedelta

import pytest
from msgspec.structs import replace

from fedlabel.services.web import concurrency, event_counters
from fedlabel.storage.store import security_log
from fedlabel.storage.store.command_events import append_command_event, read_command_events
from fedlabel.storage.store.event_details import select_details
from fedlabel.storage.store.memory import MemoryStore
from fedlabel.storage.store.security_log import RETENTION, Event, SecurityLog

NOW = datetime(2027, 3, 1, tzinfo=UTC)


def create_event(**fields):
    defaults = {"time": NOW, "actor": None, "action": "act", "outcome": "succeeded", "node": "n"}
    return Event(**defaults | fields)


class InterleavingStore(MemoryStore):
    """Lets other tasks run before and after each commit."""

    def __init__(self, generator):
        super().__init__()
        self._generator = generator

    async def yield_randomly(self):
        for _ in range(self._generator.randrange(5)):
            await asyncio.sleep(0)

    async def commit(self, expected, writes):
        await self.yield_randomly()
        revision = await super().commit(expected, writes)
        await self.yield_randomly()
        return revision


@pytest.mark.parametrize("seed", range(5))
async def test_follower_gets_each_event_of_two_servers_once(seed, monkeypatch):
    generator = random.Random(seed)
    monkeypatch.setattr(time, "time_ns", lambda: generator.randrange(10**6))  # Unequal clocks.
    store, received = InterleavingStore(generator), []
    events = [create_event() for _ in range(200)]

    async def follow_log():
        after = received[-1].sequence if received else 0
        received.extend(await SecurityLog(store).list_events(after, 1000))

    async def serve_requests(own_events):
        log = SecurityLog(store)
        for event in own_events:
            await log.add_events(event)
            await log.sequence_events()
            await follow_log()

    await asyncio.gather(serve_requests(events[::2]), serve_requests(events[1::2]))
    assert sorted(item.id for item in received) == sorted(item.id for item in events)


async def test_started_event_appears_only_if_its_outcome_is_late(monkeypatch):
    log = SecurityLog(MemoryStore())
    quick, slow = create_event(outcome="started"), create_event(outcome="started")
    await log.add_events(quick, slow)
    await log.sequence_events()
    await log.add_events(replace(quick, outcome="succeeded"))
    monkeypatch.setattr(security_log, "_START_DELAY_SECONDS", 0)
    await log.sequence_events()
    await log.add_events(replace(slow, outcome="failed"))
    await log.sequence_events()
    outcomes = [(item.id, item.outcome) for item in await log.list_events(0, 10)]
    assert outcomes == [(slow.id, "started"), (quick.id, "succeeded"), (slow.id, "failed")]


async def test_command_is_imported_once_by_all_servers():
    store = InterleavingStore(random.Random(0))
    events = [create_event(), create_event(time=NOW - RETENTION)]
    for _ in range(2):
        await asyncio.gather(*(SecurityLog(store).import_events(events, NOW) for _ in range(2)))
        await SecurityLog(store).sequence_events()
    assert [item.id for item in await SecurityLog(store).list_events(0, 10)] == [events[0].id]


async def test_events_expire_and_a_wrong_clock_deletes_few():
    log = SecurityLog(MemoryStore())
    await log.add_events(*(create_event(time=NOW + timedelta(hours=hour)) for hour in range(100)))
    await log.sequence_events()
    await log.delete_expired(NOW + RETENTION)
    assert len(await log.list_events(0, 1000)) == 100
    for hour in range(1, 11):
        await log.delete_expired(NOW + RETENTION + timedelta(hours=hour))
    assert len(await log.list_events(0, 1000)) == 90
    await log.delete_expired(NOW + 100 * RETENTION)
    assert len(await log.list_events(0, 1000)) == 88


def test_flood_from_many_addresses_is_bounded_and_fully_counted(monkeypatch):
    times = [0.0]
    monkeypatch.setattr(concurrency.time, "monotonic", lambda: times[-1])
    counters, written = event_counters.EventCounters(), []
    for index in range(20_000):
        times.append(index * 86_400 / 20_000)
        counters.count_event(create_event(outcome="denied", address=f"address-{index}"))
        written += counters.take_due_events(times[-1])
    remaining = counters.list_remaining_events()
    assert len(written) <= event_counters.BURST_EVENT_COUNT + event_counters.EVENTS_PER_DAY
    assert len(remaining) <= event_counters.MAX_SOURCE_COUNT + 1
    assert sum(item.count for item in written + remaining) == 20_000
    assert any(item.action == "other" for item in written)


def test_repeats_become_one_event_with_their_totals():
    counters = event_counters.EventCounters()
    counters.count_event(create_event())
    assert len(list(counters.take_due_events(0))) == 1
    for version in 1, 2:
        counters.count_event(create_event(details={"item_count": 5, "version": version, "a": "b"}))
    assert not list(counters.take_due_events(event_counters.REPEAT_SECONDS - 1))
    (event,) = counters.take_due_events(event_counters.REPEAT_SECONDS)
    assert (event.count, event.details) == (2, {"item_count": 10, "a": "b"})


def test_details_omit_secrets_frames_and_unknown_fields():
    fields = {"token": "t", "group_id": "g", "frame_id": "f", "label": "l", "draw_score": 0.5}
    fields |= {"assignment_id": "pack-17"}
    recorded = {
        "erasure_id": "0123456789abcdef",
        "name": "a",
        "replace": True,
        "frame_count": 3,
        "threshold": 0.5,
    }
    assert select_details(fields, None, recorded | {"confirm": False}) == recorded


def test_command_file_survives_a_torn_line_and_drops_expired_events(tmp_path):
    path = tmp_path / "commands.jsonl"
    old, first, second = create_event(time=NOW - RETENTION / 2), create_event(), create_event()
    append_command_event(path, old)
    append_command_event(path, replace(first, outcome="started"))
    path.write_bytes(path.read_bytes() + b'{"id": "torn')
    append_command_event(path, first)
    assert read_command_events(path) == [old, first]
    append_command_event(path, second := replace(second, time=NOW + RETENTION * 0.75))
    assert read_command_events(path) == [first, second]
