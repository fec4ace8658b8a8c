"""One pick changes the count of the barrier by at most a slot, on the real queue."""

import asyncio
import heapq

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from fedlabel.core.batches import Batch, Release
from fedlabel.core.federation import Federation, Member, Shift
from fedlabel.core.mechanisms.barrier import BarrierQuery, compute_wait_moments
from fedlabel.core.mechanisms.reservation import Forecast
from fedlabel.core.state import PublicState
from fedlabel.services.site.assignments import Assignment, create_assignments, format_assignment_id
from fedlabel.services.site.labeling import LabelingQueue
from fedlabel.services.site.progress import create_release_writes, read_progress
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.memory import MemoryStore
from tests.support.protocol import MIDNIGHT

MAX_WAIT = 42
RELEASES = (Release(MIDNIGHT, Forecast(45, 4, 0, 0)),)
BATCH = Batch(0, MIDNIGHT, MIDNIGHT, MIDNIGHT, is_timed=True, is_closed=False, releases=RELEASES)


def create_public_state(fields):
    members = tuple(Member(name, name, shifts=(Shift(0, 8, 13),), **fields) for name in "abc")
    return PublicState(federation=Federation(("a", "b"), 1, members), batch=BATCH)


async def create_queue(public, units):
    """All 13 experts have answered an earlier release of the day, so the site is fully staffed."""
    store = MemoryStore()
    await store.commit({}, await create_release_writes(store, public, "a", MIDNIGHT))
    for index in range(13):
        await LabelingQueue(store).claim(f"expert_{index}", MIDNIGHT)
    await release_picks(store, public, units, MIDNIGHT)
    return store


async def release_picks(store, public, units, time):
    frames = [Frame(unit, str(unit), np.ones(1, np.float32)) for unit in units]
    fields = "queued", public.batch.release_id, 0
    picks = [Assignment(format_assignment_id(item.unit), item, *fields) for item in frames]
    await create_assignments(store, picks)
    await store.commit({}, await create_release_writes(store, public, "a", time))


async def trace_counts(
    fields,
    answer_seconds,
    start_seconds,
    poll_seconds,
    test_seconds,
    rests=False,
    release_seconds=(),
):
    """Return the count at each test. An expert who `rests` saves at once, and pauses afterwards."""
    store = await create_queue(public := create_public_state(fields), answer_seconds)
    queue, counts = LabelingQueue(store), []
    events = [
        (MIDNIGHT + start, f"expert_{index}", "") for index, start in enumerate(start_seconds)
    ]
    events += [(MIDNIGHT + seconds, "release", "") for seconds in release_seconds]
    events = sorted(events + [(MIDNIGHT + seconds, "test", "") for seconds in test_seconds])
    while len(counts) < len(test_seconds):
        time, name, open_id = heapq.heappop(events)
        if name == "release":
            releases = (*public.batch.releases, Release(time, RELEASES[0].forecast))
            public = replace(public, batch=replace(BATCH, releases=releases))
            answer_seconds = answer_seconds | (units := dict.fromkeys(range(time, time + 10), 30))
            await release_picks(store, public, units, time)
            continue
        if name == "test":
            open_count, count = await read_progress(store, public, "a", BarrierQuery(time, True))
            counts.append(0 if open_count else count)
            continue
        if open_id:
            await queue.save_label(open_id, name, 0, now=time)
        claim = await queue.claim(name, time)
        delay = answer_seconds[claim.frame.unit] if claim else poll_seconds
        open_id = claim.assignment_id if claim else ""
        if open_id and rests:
            await queue.save_label(open_id, name, 0, now=time)
        heapq.heappush(events, (time + delay, name, open_id))
    # No wait is shorter than a slot or longer than MAX_WAIT, except with probability delta.
    return np.clip(counts, 1, MAX_WAIT)


def check_removal(fields, answer_seconds, *schedule):
    present, absent = (
        asyncio.run(trace_counts(fields, dict(list(enumerate(answer_seconds))[start:]), *schedule))
        for start in (0, 1)
    )
    assert (present[0], present[-1]) == (1, MAX_WAIT)
    assert np.abs(absent - present).max() <= 1.001


@pytest.mark.parametrize("rests", [False, True])
@pytest.mark.parametrize("frame_seconds", [30, 160, 720, 1700])
def test_one_of_13_experts_works_at_any_constant_pace(frame_seconds, rests):
    test_seconds = range(0, 50 * frame_seconds + 120 * max(120, frame_seconds), frame_seconds // 2)
    poll_seconds = frame_seconds // 30
    check_removal(
        {"expert_count": 13}, [frame_seconds] * 40, [0], poll_seconds, test_seconds, rests
    )


@pytest.mark.parametrize("frame_seconds", [44, 88])
def test_experts_on_call_pause_after_each_answer(frame_seconds):
    fields = {"expert_count": 13, "hourly_label_capacity": 240}
    check_removal(fields, [frame_seconds] * 40, [0, 100], 4, range(0, 6000, 40), True)


@pytest.mark.parametrize("release_seconds", [600, 1185, 1500])
async def test_pick_changes_the_counts_of_two_releases_by_one_slot_in_all(release_seconds):
    """A pick pays for one wait. The first queue lasts 1,200 s, and each wait has its own noise."""
    test_seconds = np.arange(7, 9000, 30)
    schedule = [0], 5, test_seconds.tolist(), False, [release_seconds]
    present, absent = [
        await trace_counts({"expert_count": 13}, dict.fromkeys(range(start, 40), 30), *schedule)
        for start in (0, 1)
    ]
    first, second = np.split(np.abs(absent - present), [np.sum(test_seconds < release_seconds)])
    assert (present[0], present[-1]) == (1, MAX_WAIT)
    assert np.hypot(first.max(), second.max()) <= 1.001


async def test_frame_that_was_open_at_the_tests_time_counts_if_the_request_comes_later():
    store = await create_queue(public := create_public_state({"expert_count": 13}), [1])
    queue = LabelingQueue(store)
    claim = await queue.claim("absent", MIDNIGHT)
    for seconds in range(0, 9000, 60):
        await queue.claim("present", MIDNIGHT + seconds)
    await queue.save_label(claim.assignment_id, "absent", 0, now=MIDNIGHT + 9100)
    tests = [BarrierQuery(MIDNIGHT + seconds, True) for seconds in (9000, 9200)]
    assert [(await read_progress(store, public, "a", test)).open_count for test in tests] == [1, 0]


@settings(derandomize=True, deadline=None, max_examples=30)
@given(
    st.floats(0.01, 1),
    st.lists(st.integers(1, 40), min_size=8, max_size=20),
    st.lists(st.integers(30, 60), max_size=2),
    st.lists(st.integers(0, 600), min_size=1, max_size=13),
)
def test_experts_on_call_take_long_for_some_frames(share, usual, long, start_seconds):
    # The allowance also has to cover the other experts' idle time during the longest frame.
    removed = round(share * (60 + 700 / len(start_seconds)))
    fields = {"expert_count": 13, "hourly_label_capacity": 240}
    check_removal(fields, [removed, *usual, *long], start_seconds, 5, range(0, 4800, 40))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="LEAK-8: an open page serves the wait during a break"
)
async def test_expert_takes_a_break_before_the_last_pick():
    """The expert answers 40 frames and leaves the page open. A 41st pick waits on it."""
    public, counts = create_public_state({"expert_count": 13}), []
    for pick_count in 41, 40:
        queue = LabelingQueue(store := await create_queue(public, range(pick_count)))
        for time in range(MIDNIGHT, MIDNIGHT + 40 * 30, 30):
            claim = await queue.claim("expert_0", time)
            await queue.save_label(claim.assignment_id, "expert_0", 0, now=time + 30)
        for time in range(MIDNIGHT + 1200, MIDNIGHT + 9000, 60):
            await queue.claim("expert_0", time, is_unattended=True)
        open_count, count = await read_progress(store, public, "a", BarrierQuery(time, True))
        counts.append(np.clip(0 if open_count else count, 1, MAX_WAIT))
    assert abs(counts[0] - counts[1]) <= 1.001


def test_few_picks_at_a_slow_pace_keep_the_bound():
    """A fix of STALL-40 must keep this."""
    check_removal({"expert_count": 13}, [2700] * 3, [0], 110, range(0, 250_000, 900), True)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="STALL-40: the wait grows with the experts' pace"
)
async def test_one_page_serves_the_wait_within_a_shift_after_few_picks_at_a_slow_pace():
    fields, answer_seconds = {"expert_count": 13}, dict.fromkeys(range(3), 2700)
    (count,) = await trace_counts(fields, answer_seconds, [0], 110, [8 * 3600], True)
    assert count >= compute_wait_moments(create_public_state(fields).federation.privacy)[0]
