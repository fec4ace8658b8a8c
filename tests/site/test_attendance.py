"""The barrier's outcome follows the experts' attendance, and not the site's share of a defect."""

import collections
import itertools
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.barrier_model import run_week
from fedlabel.core import codec
from fedlabel.core.batches import Batch, Budget, Release
from fedlabel.core.federation import Federation, Member, Shift
from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.core.mechanisms.reservation import Forecast
from fedlabel.core.messages import FIRST_VERSIONS
from fedlabel.core.state import PublicState
from fedlabel.learning.batching import compute_pick_limits
from fedlabel.services.site.api.warnings import list_protocol_warnings
from fedlabel.services.site.assignments import Assignment, create_assignments, format_assignment_id
from fedlabel.services.site.attendance import format_attendance_key
from fedlabel.services.site.labeling import LabelingQueue
from fedlabel.services.site.progress import create_release_writes, read_progress
from fedlabel.services.site.reports import read_status
from fedlabel.services.site.state import SiteState
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.memory import MemoryStore
from tests.support.protocol import MIDNIGHT

HOUR, DAY = 3600, 86_400


@pytest.mark.parametrize(
    "setting",
    [
        "on-call-sick",
        "on-call-17-sick",
        "on-call-sick-6",
        "sittings-sick",
        "rationed-sick",
        "sick-small",
        "false-on-call",
    ],
)
def test_reduced_team_is_late_with_and_without_a_defect_and_then_catches_up(setting):
    for seed in range(3):
        has_differed, test_count, late_count, *_ = run_week(setting, 60, seed)
        assert not has_differed
        assert 0 < late_count < test_count


@pytest.mark.parametrize(
    ("present_count", "unattended_count", "day_count", "is_expected_to_finish"),
    [
        (8, 0, 1, True),
        (6, 0, 1, False),
        (6, 2, 1, False),
        (6, 0, 2, True),
        (2, 0, 1, True),
        (1, 0, 5, True),
    ],
)
async def test_site_waits_while_its_experts_could_finish_only_some_planned_loads(
    present_count, unattended_count, day_count, is_expected_to_finish
):
    """Each of 8 experts has 40 labels a day. The site expects 200 picks, or 240 with a defect.

    After the first day no frame arrives, so all pages are unattended.
    """
    members = tuple(Member(name, name, expert_count=8, shifts=(Shift(0, 8, 8),)) for name in "abc")
    releases = (Release(MIDNIGHT, Forecast(600, 60, 0, 0)),)
    batch = Batch(0, MIDNIGHT, is_timed=True, is_closed=False, releases=releases)
    public, store = (
        PublicState(federation=Federation(("a", "b"), 1, members), batch=batch),
        MemoryStore(),
    )
    await store.commit({}, await create_release_writes(store, public, "a", MIDNIGHT))
    queue = LabelingQueue(store)
    for midnight in range(MIDNIGHT, MIDNIGHT + day_count * 86_400, 86_400):
        for time in range(midnight, midnight + 3600, 100):
            for index in range(present_count + unattended_count):
                await queue.claim(
                    str(index), time, is_unattended=index >= present_count or midnight > MIDNIGHT
                )
    test = BarrierQuery(midnight + 8 * 3600, is_timed=True)
    progress = await read_progress(store, public, "a", test)
    assert test.is_finished(progress, 18) == is_expected_to_finish


def create_public_state(fields, release_time, deadline, forecast=(600, 60)):
    members = tuple(Member(name, name, expert_count=8, **fields) for name in "abc")
    releases = (Release(release_time, Forecast(*forecast, 0, 0)),)
    batch = Batch(0, release_time, deadline, deadline, True, False, releases=releases)
    return PublicState(federation=Federation(("a", "b"), 1, members), batch=batch)


async def run_batch(fields, release_hour, test_hour, visits, forecast=(600, 60), legacy_hours=()):
    """Return whether a site of 8 experts with an empty queue passes the test at `test_hour`.

    `visits` maps an hour to the experts who then open the page. Hours count from `MIDNIGHT`.
    """
    release_time, test_time = (int(MIDNIGHT + HOUR * hour) for hour in (release_hour, test_hour))
    public, store = create_public_state(fields, release_time, test_time, forecast), MemoryStore()
    await store.commit({}, await create_release_writes(store, public, "a", release_time))
    for time in (float(MIDNIGHT + HOUR * hour) for hour in legacy_hours):
        keys = [format_attendance_key(time, str(index)) for index in range(8)]
        await store.commit({}, dict.fromkeys(keys, codec.encode(time)))
    queue = LabelingQueue(store)
    for hour, indexes in visits.items():
        for seconds, index in itertools.product(range(0, HOUR // 2, 100), indexes):
            await queue.claim(str(index), MIDNIGHT + HOUR * hour + seconds)
    test = BarrierQuery(test_time, is_timed=True)
    return test.is_finished(await read_progress(store, public, "a", test), 18)


@pytest.mark.parametrize("shift_hour", [0, 8, 20])
@pytest.mark.parametrize("release_offset", [-6, 2, 4, 7.5, 12])
@pytest.mark.parametrize("present_count", [8, 4])
async def test_default_calendar_counts_the_shift_in_which_the_work_is_done(
    shift_hour, release_offset, present_count
):
    """LEAK-6: 4 of 8 experts have capacity for 130 picks, but not for a defect's 100 as well."""
    release_hour = shift_hour + release_offset
    reduced_day = release_offset > 3
    visits = {
        hour: range(present_count if day == reduced_day else 8)
        for day in range(-2, 2)
        for offset in (0, 2.5, 5, 7.5)
        if (hour := 24 * day + shift_hour + offset) < release_hour + 24
    }
    is_finished = await run_batch({}, release_hour, release_hour + 24, visits, (390, 150))
    assert is_finished == (present_count == 8)


@pytest.mark.parametrize("present_count", [8, 6])
@pytest.mark.parametrize("shifts", [(), (Shift(20, 8, 8),)])
async def test_shift_across_midnight_counts_each_expert_once(shifts, present_count):
    """STALL-10: half of the experts sit down before 00:00 UTC, and the others afterwards."""
    visits = {-3: range(4), 2: range(4, 8), 21: range(4), 26: range(4, present_count)}
    assert await run_batch({"shifts": shifts}, 20, 44, visits) == (present_count == 8)


@pytest.mark.parametrize(
    "setting", ["default-calendar-night-20", "default-calendar-night-paced-20"]
)
def test_new_daily_budget_in_mid_shift_makes_no_full_team_late(setting):
    """STALL-51: batches open with the undeclared shift at 20:00, four hours before a new budget."""
    has_differed, test_count, late_count, *_ = run_week(setting, 68, 0)
    assert (has_differed, late_count, test_count) == (False, 0, 7)


@pytest.mark.parametrize(
    ("fields", "pick_count", "day_count", "is_addition_expected"),
    [
        ({}, 240, 1, False),
        ({}, 30, 1, True),
        ({}, 240, 2, True),
        ({"shifts": (Shift(8, 8, 8),)}, 240, 1, True),
    ],
)
def test_small_addition_needs_a_whole_day_of_undeclared_shifts(
    fields, pick_count, day_count, is_addition_expected
):
    """STALL-51: an hour after a release of `pick_count` picks, the budget has room for more."""
    opened_at = MIDNIGHT + 8 * HOUR
    public = create_public_state(fields, opened_at, opened_at + day_count * DAY, (pick_count, 0))
    federation = replace(public.federation, daily_label_budget=450)
    budget = Budget(0, MIDNIGHT // DAY, pick_count, pick_count)
    limits = compute_pick_limits(federation, public.batch, budget, opened_at + HOUR, True)
    assert bool(limits.max_count) == is_addition_expected


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="STALL-51: only arrivals after a release count"
)
async def test_full_team_passes_after_a_second_release_in_mid_shift():
    """A round on request adds picks at 09:00. All 8 experts claim from 08:00 to 16:00."""
    opened_at, store = MIDNIGHT + 8 * HOUR, MemoryStore()
    public = create_public_state({}, opened_at, opened_at + DAY, (150, 20))
    await store.commit({}, await create_release_writes(store, public, "a", opened_at))
    await work_shift(store, opened_at, 40)
    release = Release(opened_at + HOUR, Forecast(30, 0, 150, 0))
    batch = replace(public.batch, releases=(*public.batch.releases, release))
    public = replace(public, batch=batch)
    await store.commit({}, await create_release_writes(store, public, "a", release.time))
    queue = LabelingQueue(store)
    for seconds, index in itertools.product(range(0, 7 * HOUR, 100), range(8)):
        await queue.claim(str(index), release.time + seconds)
    test = BarrierQuery(batch.deadline, is_timed=True)
    assert test.is_finished(await read_progress(store, public, "a", test), 18)


async def test_attendance_stored_by_an_earlier_release_counts():
    fields = {"shifts": (Shift(8, 8, 8),)}
    assert not await run_batch(fields, 8, 20, {9: range(6)})
    assert await run_batch(fields, 8, 20, {9: range(6)}, legacy_hours=[8])


@pytest.mark.parametrize(
    ("setting", "seed", "day_count"),
    [
        ("sick", 18, 2),
        ("sick", 25, 2),
        *[("default-calendar-12", seed, 7) for seed in range(3)],
        pytest.param(
            "on-call-sick-8",
            3,
            4,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="LEAK-7: attendance follows the backlog once the daily total is reached",
            ),
        ),
    ],
)
def test_week_is_the_same_with_and_without_a_defect(setting, seed, day_count):
    """LEAK-7: the measured slot decided `sick`, and a batch that splits a shift the next three."""
    has_differed, *_ = run_week(setting, 68, seed, day_count)
    assert not has_differed


def test_full_team_across_midnight_is_never_late():
    has_differed, test_count, late_count, *_ = run_week("sittings-night", 68, 0)
    assert (has_differed, late_count) == (False, 0) and test_count >= 5


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="LEAK-7: a team that stops early counts as full",
)
async def test_team_that_stops_early_has_the_same_outcome_with_and_without_a_defect():
    """All 8 experts come, and stop after 27 labels each. The site has 200 picks, or 240."""
    public, outcomes = create_public_state({"shifts": (Shift(0, 8, 8),)}, MIDNIGHT, MIDNIGHT), set()
    for pick_count in 200, 240:
        store = await create_queue(public, pick_count)
        await work_shift(store, MIDNIGHT, 27)
        test = BarrierQuery(MIDNIGHT + 8 * HOUR, is_timed=True)
        outcomes.add(test.is_finished(await read_progress(store, public, "a", test), 18))
    assert len(outcomes) == 1


async def create_queue(public, pick_count):
    store = MemoryStore()
    frames = [Frame(unit, str(unit), np.ones(1, np.float32)) for unit in range(pick_count)]
    picks = [Assignment(format_assignment_id(item.unit), item, "queued", 0, 0) for item in frames]
    await create_assignments(store, picks)
    await store.commit({}, await create_release_writes(store, public, "a", public.batch.opened_at))
    return store


async def work_shift(store, start_time, max_label_count):
    """Let each of 8 experts claim every 30 seconds, for an hour or until `max_label_count`."""
    queue, label_counts = LabelingQueue(store), collections.Counter()
    for time, expert in itertools.product(range(start_time, start_time + HOUR, 30), "01234567"):
        if label_counts[expert] < max_label_count and (claim := await queue.claim(expert, time)):
            await queue.save_label(claim.assignment_id, expert, 0, now=time + 29)
            label_counts[expert] += 1


async def create_day_off():
    """Return the store and state after a missed day, and a morning that has emptied the queue."""
    opened_at = MIDNIGHT + 8 * HOUR
    public = create_public_state({}, opened_at, opened_at + DAY)
    store = await create_queue(public, 380)
    release = Release(opened_at + DAY, Forecast(540, 0, 0, 0))
    batch = replace(
        public.batch,
        is_late=True,
        next_test_time=opened_at + 2 * DAY,
        releases=(*public.batch.releases, release),
    )
    public = replace(
        public, batch=batch, round_index=48, lineage=replace(public.lineage, version=1)
    )
    await store.commit({}, await create_release_writes(store, public, "a", release.time))
    await work_shift(store, release.time, 100)
    return store, public


@pytest.mark.parametrize("hour", [33.5, 36, 44, 55])
async def test_warning_after_a_day_off_predicts_the_next_test(hour):
    """STALL-18: the warning must not clear while the next test would still fail."""
    store, public = await create_day_off()
    test = BarrierQuery(public.batch.next_test_time, is_timed=True)
    is_late = not test.is_finished(await read_progress(store, public, "a", test), 18)
    state = SiteState(public=public)
    status = await read_status(store, "a", state, MIDNIGHT + HOUR * hour, FIRST_VERSIONS, None)
    assert status.is_blocking_batch == is_late
    (warning,) = list_protocol_warnings(status, Mock(queued_count=0, claimed_count=0))
    assert "even with an empty queue" in warning and "cancel" not in warning


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="STALL-18: the declared capacity has to catch up"
)
async def test_team_that_empties_its_queue_after_a_day_off_passes_the_next_test():
    store, public = await create_day_off()
    test = BarrierQuery(public.batch.next_test_time, is_timed=True)
    assert test.is_finished(await read_progress(store, public, "a", test), 18)
