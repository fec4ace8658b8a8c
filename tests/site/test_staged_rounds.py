"""Rounds that start before their tick, with the default holds and a virtual clock that runs."""

import asyncio
from collections import defaultdict
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.federation import SECONDS_PER_DAY, Shift, TimingSettings
from fedlabel.core.mechanisms.draw import DrawQuery
from fedlabel.core.mechanisms.sums import HistogramQuery, LabelQuery, TailQuery
from fedlabel.errors import UnavailableError
from fedlabel.services.coordinator.scheduler import Scheduler
from fedlabel.services.site.evaluation.schedule import wait_for_round_end
from fedlabel.services.site.labels.events import format_assignment_id
from fedlabel.services.site.labels.tombstones import write_tombstones
from fedlabel.services.site.rounds import label_sums
from fedlabel.storage.node.resources import CpuMonitor
from fedlabel.tools.faults.schedules.virtual_time import VirtualTimeLoop
from tests.support.protocol import (
    MIDNIGHT,
    SITE_NAMES,
    InterceptedAlliance,
    create_alliance,
    create_member,
    has_query,
    import_units,
    label_queue,
    list_assignments,
    list_contributions,
    read_site_records,
)

TIMING = TimingSettings()
MAX_ROUND_SECONDS = 1.35
"""From the tick, on links without latency."""


class RunningClockAlliance(InterceptedAlliance):
    @property
    def time(self):
        return self._offset_seconds + asyncio.get_running_loop().time()

    @time.setter
    def time(self, time):
        self._offset_seconds = time - asyncio.get_running_loop().time()

    @property
    def next_tick(self):
        return (self.driver.log.state.time // TIMING.round_seconds + 1) * TIMING.round_seconds

    async def sleep_until(self, time):
        await asyncio.sleep(time - self.time)

    async def run_scheduled_round(self):
        """Return the seconds from the next tick to the end of its round."""
        tick = self.next_tick
        await self.set_time(tick - TIMING.lead_seconds)
        scheduler = Scheduler(lambda: self.federation, self.rounds, lambda: self.time, id)
        await scheduler.start_due_round()
        await self.driver.run_round()
        return self.time - tick


@pytest.fixture
def run(monkeypatch):
    monkeypatch.setattr("tests.support.protocol.InterceptedAlliance", RunningClockAlliance)
    monkeypatch.setattr(CpuMonitor, "read_percent", lambda _: 0)
    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        yield runner.run


async def create_staged_alliance():
    """Return an alliance whose next round trains and draws, with all slots taken."""
    team = {"shifts": (Shift(0, 24, 2),), "hourly_label_capacity": 400}
    alliance = create_alliance(tuple(create_member(name, **team) for name in SITE_NAMES), 3000)
    alliance.federation = replace(alliance.federation, timing=TIMING)
    await alliance.run_round()
    for _ in range(2):
        await alliance.finish_queues()
        await alliance.run_scheduled_round()
    await alliance.finish_queues()
    return alliance


def get_progress(alliance):
    state = alliance.driver.log.state
    return state.lineage.version, state.batch.draw_round_index


def test_round_trains_and_draws_just_after_its_tick(run):
    async def check_round():
        alliance = await create_staged_alliance()
        tick, (version, draw_round_index) = alliance.next_tick, get_progress(alliance)
        assert 0 < await alliance.run_scheduled_round() < MAX_ROUND_SECONDS
        assert get_progress(alliance) == (version + 1, draw_round_index + 1)
        assert tick <= alliance.driver.log.state.time <= tick + 1

    run(check_round())


def test_round_that_waits_for_experts_ends_before_its_tick_and_runs_once(run):
    async def check_round():
        alliance = await create_staged_alliance()
        await alliance.run_scheduled_round()
        assert await alliance.run_scheduled_round() < -10
        scheduler = Scheduler(
            lambda: alliance.federation, alliance.rounds, lambda: alliance.time, id
        )
        current = await alliance.rounds.get_current()
        for _ in range(20):
            await asyncio.sleep(1)
            await scheduler.start_due_round()
        assert await alliance.rounds.get_current() == current

    run(check_round())


def test_answer_just_before_the_tick_enters_that_version(run):
    async def check_round():
        alliance = await create_staged_alliance()
        await alliance.run_scheduled_round()
        site, tick = alliance.sites["a"], alliance.next_tick
        claimed = None
        for index in range(1000):
            if not claimed:
                (claimed,) = await claim_frames(site, f"slow-{index}", alliance.time) or [None]
        await alliance.finish_queues()
        round_task = asyncio.create_task(alliance.run_scheduled_round())
        await asyncio.sleep(0)
        await alliance.sleep_until(tick - 0.01)
        await site.queue.save_label(claimed.assignment_id, claimed.expert, 0)
        assert await round_task < MAX_ROUND_SECONDS
        saved = await site.queue.get_assignment(claimed.assignment_id)
        assert saved.first_model_version == get_progress(alliance)[0]

    async def claim_frames(site, expert, time):
        try:
            return [await site.queue.claim(expert, time)]
        except UnavailableError:  # The slot was a blank.
            return []

    run(check_round())


@pytest.mark.parametrize(
    ("seconds_before_tick", "is_included"), [(15.1, True), (14, False), (0.1, False)]
)
def test_import_is_acknowledged_before_the_tick_only_if_that_version_includes_it(
    run, seconds_before_tick, is_included
):
    async def import_label(alliance, tick):
        await alliance.sleep_until(tick - seconds_before_tick)
        await alliance.sites["a"].participant.wait_for_punctual_round()
        await import_units(alliance.sites["a"], [7])
        return alliance.time - tick

    async def check_round():
        alliance = await create_staged_alliance()
        tick = alliance.next_tick
        await alliance.set_time(tick - 20)
        import_task = asyncio.create_task(import_label(alliance, tick))
        await alliance.sleep_until(tick - TIMING.lead_seconds)
        await alliance.run_scheduled_round()
        assert (await import_task < 0) == is_included and await import_task < 3.5
        stored = await alliance.sites["a"].queue.get_assignment(format_assignment_id(7))
        assert (stored.first_model_version is not None) == is_included

    run(check_round())


@pytest.mark.parametrize(
    ("start_seconds", "delay_seconds", "expected_range"),
    [
        (-10, 0, (5, 5.1)),
        (-10, 20, (20, 25)),
        (10, 20, (20, 25)),
        (-10, 9000, (37.5, 38)),
        (100, 9000, (100, 100.1)),
    ],
)
def test_evaluation_waits_for_a_long_round_but_not_for_a_stalled_one(
    run, start_seconds, delay_seconds, expected_range
):
    async def measure_wait():
        alliance = await create_staged_alliance()
        tick = alliance.next_tick

        async def intercept(site, request):
            await asyncio.sleep(delay_seconds * has_query(request, DrawQuery))
            return await site.participant.handle(request)

        alliance.intercept = intercept
        round_task = asyncio.create_task(alliance.run_scheduled_round())
        await asyncio.sleep(0)
        await alliance.sleep_until(tick + start_seconds)
        await wait_for_round_end(TIMING, lambda: alliance.time, alliance.sites["a"].participant)
        round_task.cancel()
        return alliance.time - tick

    assert expected_range[0] - 0.001 <= run(measure_wait()) <= expected_range[1]


def test_correction_waits_only_until_the_tick(run):
    async def measure_wait():
        alliance = await create_staged_alliance()
        tick, round_task = alliance.next_tick, asyncio.create_task(alliance.run_scheduled_round())
        await asyncio.sleep(5)
        await alliance.sites["a"].participant.wait_for_punctual_round(until_tick=True)
        round_task.cancel()
        return alliance.time - tick

    assert 0 <= run(measure_wait()) < 0.25


@pytest.mark.parametrize("failure_seconds", [-8, -0.05, 0.1, 0.3, 0.6, 0.9])
def test_other_server_takes_over_within_five_seconds(run, failure_seconds):
    async def check_round():
        alliance = await create_staged_alliance()
        site, failure_time = alliance.sites["a"], alliance.next_tick + failure_seconds
        version, standby = get_progress(alliance)[0], site.create_participant()

        async def intercept(called, request):
            if called is site and site.participant is not standby:
                try:
                    async with asyncio.timeout(failure_time - alliance.time):
                        return await site.participant.handle(request)
                except TimeoutError:
                    site.participant = standby
            return await called.participant.handle(request)

        alliance.intercept = intercept
        assert await alliance.run_scheduled_round() < 5
        assert site.participant is standby and get_progress(alliance)[0] == version + 1

    run(check_round())


@pytest.mark.parametrize("query_type", [LabelQuery, DrawQuery])
def test_server_that_must_catch_up_hides_how_long_that_takes(run, query_type):
    """A coordinator may call any server, and the other's records grow with an import."""

    async def check_round():
        alliance, seconds = await create_staged_alliance(), defaultdict(list)
        slow_store = alliance.sites["a"].store
        list_items = slow_store.list_items

        async def list_slowly(prefix, **options):
            await asyncio.sleep(0.05 * prefix.startswith("log/records"))
            return await list_items(prefix, **options)

        standbys = {name: site.create_participant() for name, site in alliance.sites.items()}
        for standby in standbys.values():
            await standby.follow_log()
        slow_store.list_items = list_slowly

        async def intercept(site, request):
            is_moved, start_time = has_query(request, query_type), alliance.time
            reply = await (standbys[site.name] if is_moved else site.participant).handle(request)
            seconds[site.name].append(alliance.time - start_time)
            return reply

        alliance.intercept = intercept
        await alliance.run_scheduled_round()
        assert max(max(row) / min(row) for row in zip(*seconds.values(), strict=True)) < 1.06

    run(check_round())


@pytest.mark.parametrize("is_erased", [False, True])
def test_only_changed_labels_are_summed_after_the_tick(run, monkeypatch, is_erased):
    """An erasure just before the tick removes its label from the staged sum."""
    late_counts, sum_labels = [], label_sums.sum_labels

    async def run_round(is_staged):
        alliance = await create_staged_alliance()
        site, tick = alliance.sites["a"], alliance.next_tick
        await import_units(site, range(1, 5001))

        def count_labels(public, query, labels, features):
            late_counts.extend([len(features)] * (alliance.time >= tick))
            return sum_labels(public, query, labels, features)

        monkeypatch.setattr(label_sums, "sum_labels", count_labels)
        if not is_staged:
            monkeypatch.setattr(
                label_sums.LabelReader, "stage_sum", mock.AsyncMock(return_value=None)
            )
        round_task = asyncio.create_task(alliance.run_scheduled_round())
        await asyncio.sleep(0)
        await alliance.sleep_until(tick - 0.01)
        await write_tombstones(site.store, [7] * is_erased)
        await round_task
        contributions = list_contributions(await read_site_records(site), LabelQuery)
        return [paid for paid in contributions if paid.new_labels][-1]

    staged = run(run_round(True))
    assert sorted(late_counts[:3]) == [0, 0, is_erased * 1023]  # An import adds further steps.
    expected = run(run_round(False))
    assert (7 in staged.units) != is_erased and staged.units.tolist() == expected.units.tolist()
    assert staged.charges == pytest.approx(expected.charges, rel=0.01)


def test_large_import_adds_few_bytes_to_the_writes_after_the_tick(run):
    async def check_round():
        alliance, byte_counts = await create_staged_alliance(), []
        site, tick, commit = (
            alliance.sites["a"],
            alliance.next_tick,
            alliance.sites["a"].store.commit,
        )
        await import_units(site, np.random.default_rng(0).integers(1, 2**63, 10_000).tolist())

        async def count_bytes(expected, writes):
            is_first_step = tick <= alliance.time < tick + 0.4
            byte_counts.extend(len(value) for value in writes.values() if value and is_first_step)
            return await commit(expected, writes)

        site.store.commit = count_bytes
        await alliance.run_scheduled_round()
        assert 0 < sum(byte_counts) < 30_000
        replayed = await site.create_participant().log.refresh()
        assert len(replayed.ledger.imported_units) == 10_000
        assert codec.encode(replayed) == codec.encode(site.participant.log.state)

    run(check_round())


def test_unit_that_is_erased_after_the_scan_pays_for_no_later_sum(run):
    async def list_paying_units(erased_units):
        alliance = await create_staged_alliance()
        site = alliance.sites["a"]
        await alliance.set_time(MIDNIGHT + SECONDS_PER_DAY)  # An admission needs a histogram.

        async def intercept(called, request):
            reply = await called.participant.handle(request)
            if called is site and has_query(request, HistogramQuery):
                await write_tombstones(site.store, erased_units)
                site.pool.scan = None
            return reply

        alliance.intercept = intercept
        assert (await alliance.run_round()).releases_picks and site.pool.scan is None
        return set(list_contributions(await read_site_records(site), TailQuery)[-1].units.tolist())

    unit = min(run(list_paying_units([])))
    assert (units := run(list_paying_units([unit]))) and unit not in units


def test_draw_omits_a_unit_that_was_imported_after_the_tails_were_listed(run):
    async def draw_units(imported_units):
        alliance = await create_staged_alliance()
        site = alliance.sites["a"]

        async def intercept(called, request):
            if called is site and has_query(request, LabelQuery):
                await import_units(site, imported_units)
            return await called.participant.handle(request)

        alliance.intercept = intercept
        assert await alliance.run_scheduled_round() < MAX_ROUND_SECONDS
        labeled = await label_queue(site)
        assert len(await list_assignments(alliance)) > len(labeled)
        return {item.frame.unit for item in labeled}

    unit = min(units := run(draw_units([])))
    assert run(draw_units([unit])) & units == units - {unit}


@pytest.mark.parametrize(
    ("seconds", "expected"), [(-21, -21), (-20, 0), (-0.5, 0), (0, 0), (3.5, 3)]
)
def test_only_a_time_just_before_a_tick_counts_as_that_tick(seconds, expected):
    assert TIMING.get_round_time(MIDNIGHT + seconds) == MIDNIGHT + expected
    unheld = replace(TIMING, step_reply_seconds=0)
    assert unheld.get_round_time(MIDNIGHT + seconds) == int(MIDNIGHT + seconds)
