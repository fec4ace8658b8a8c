"""Reply times under the default holds, on a virtual clock and a store with a cost for each key."""

import asyncio
from collections import defaultdict
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.federation import TimingSettings
from fedlabel.services.site.labels.events import format_assignment_id
from fedlabel.services.site.labels.guards import LAST_ERASURE_KEY
from fedlabel.services.site.labels.pages import PAGE_SUFFIX
from fedlabel.storage.node.resources import CpuMonitor
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.memory import MemoryStore
from fedlabel.tools.faults.schedules.virtual_time import VirtualTimeLoop
from tests.support.pools import draw_features
from tests.support.protocol import FEATURE_COUNT, create_alliance, read_site_records

LABEL_COUNT = 2500
READ_SECONDS = 2.0
WRITE_SECONDS = 3.0
"""Both are for `LABEL_COUNT` records, which stand for a label file of 50,000 rows in etcd."""
RESCAN_SECONDS = 0.8


def count_events(pairs):
    pages = (value for key, value in pairs if value and key.endswith(PAGE_SUFFIX))
    return sum(len(codec.decode(page, list)) for page in pages)


class SlowStore(MemoryStore):
    """Serves one request at a time."""

    read_seconds = READ_SECONDS

    def __init__(self):
        super().__init__()
        self._busy_lock = asyncio.Lock()

    async def delay_request(self, seconds):
        async with self._busy_lock:
            await asyncio.sleep(seconds / LABEL_COUNT)

    async def get_many(self, keys):
        items = await super().get_many(keys)
        await self.delay_request(self.read_seconds * count_events(x[:2] for x in items if x))
        return items

    async def commit(self, expected, writes):
        await self.delay_request(WRITE_SECONDS * (1 + count_events(writes.items())))
        return await super().commit(expected, writes)


@pytest.fixture
def run(monkeypatch):
    monkeypatch.setattr("fedlabel.tools.simulation.in_process.MemoryStore", SlowStore)
    monkeypatch.setattr(CpuMonitor, "read_percent", lambda _: 0)
    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        yield runner.run


def create_held_alliance():
    alliance = create_alliance(frame_count=300, is_scheduled=True, daily_label_budget=200)
    alliance.federation = replace(alliance.federation, timing=TimingSettings())
    return alliance


async def run_training_round(alliance):
    """Return the largest ratio between two sites' reply times to one request."""
    version, seconds = alliance.driver.log.state.lineage.version, defaultdict(list)

    async def measure_reply(site, request):
        start_time = asyncio.get_running_loop().time()
        reply = await site.participant.handle(request)
        seconds[site.name].append(asyncio.get_running_loop().time() - start_time)
        return reply

    alliance.intercept = measure_reply
    while alliance.driver.log.state.lineage.version == version:
        await alliance.run_next_round()
        await alliance.finish_queues()
    return max(max(times) / min(times) for times in zip(*seconds.values(), strict=True))


async def create_alliance_with_import():
    alliance = create_held_alliance()
    await run_training_round(alliance)
    features = draw_features(LABEL_COUNT, FEATURE_COUNT, seed=9)
    rows = [(Frame(unit, str(unit), row), int(row[0] > 1)) for unit, row in enumerate(features, 1)]
    await alliance.sites["a"].queue.importer.import_labels(rows, [])
    return alliance


def test_import_does_not_show_in_reply_times(run):
    assert run(run_training_round(run(create_alliance_with_import()))) < 1.06


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="LEAK-5: a hold covers one full label file, and not five",
)
def test_five_full_imports_do_not_show_in_reply_times(run):
    alliance = run(create_alliance_with_import())
    alliance.sites["a"].store.read_seconds *= 5
    assert run(run_training_round(alliance)) < 1.06


def test_rescan_after_an_erasure_does_not_show_in_reply_times(run, monkeypatch):
    alliance = create_held_alliance()
    run(run_training_round(alliance))
    site = alliance.sites["a"]
    scan_pool = site.pool.scan

    async def scan_slowly(request):
        await asyncio.sleep(RESCAN_SECONDS)
        return await scan_pool(request)

    monkeypatch.setattr(site.pool, "scan", scan_slowly)
    run(site.store.commit({}, {LAST_ERASURE_KEY: b""}))
    assert run(run_training_round(alliance)) < 1.06


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="STALL-17: each step waits for the longest hold"
)
def test_overrunning_site_does_not_lengthen_later_rounds(run):
    async def measure_round():
        start_time = asyncio.get_running_loop().time()
        await run_training_round(alliance)
        return asyncio.get_running_loop().time() - start_time

    alliance = create_held_alliance()
    run(run_training_round(alliance))
    expected_seconds = run(measure_round())
    for round_index in range(1, 6):
        alliance.sites["a"].participant._backoff.record_reply(round_index, "Tail", is_overrun=True)
    assert run(measure_round()) < 1.5 * expected_seconds


def test_standby_repeats_no_held_request_and_replaces_a_dead_coordinator(run):
    alliance, standby_times = create_held_alliance(), []
    alliance.federation = replace(alliance.federation, timing=TimingSettings(step_reply_seconds=4))

    async def call_as_standby(site_name, request):
        standby_times.append(asyncio.get_running_loop().time())
        return await alliance.sites[site_name].participant.handle(request)

    async def run_rounds():
        standby = alliance.create_driver(SimpleNamespace(call=call_as_standby))
        standby_task = asyncio.create_task(standby.serve())
        await run_training_round(alliance)
        primary_task = asyncio.create_task(run_training_round(alliance))
        while not ((current := alliance.driver.log.state.round) and current.has_label_step):
            await asyncio.sleep(0.1)
        await asyncio.sleep(8)
        assert not standby_times
        assert primary_task.cancel()
        await asyncio.sleep(4)
        standby_task.cancel()
        assert standby_times

    run(run_rounds())


def test_restarted_server_records_the_version_of_an_import(run):
    alliance = run(create_alliance_with_import())
    run(run_training_round(alliance))
    site, version = alliance.sites["a"], alliance.driver.log.state.lineage.version
    site.participant = site.create_participant()
    run(run_training_round(alliance))
    ids = map(format_assignment_id, range(1, LABEL_COUNT + 1))
    assert {run(site.queue.get_assignment(key)).first_model_version for key in ids} == {version}
    records = run(read_site_records(site))
    new_labels = [paid.new_labels for item in records for _, paid in item.list_paid_queries()]
    assert sum(1 in labels.units for labels in new_labels if labels) == 1
