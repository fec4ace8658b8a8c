"""A turn that a server dates wrongly neither stops a batch nor renews the day's allowance."""

import pytest

from fedlabel.core.day_counter import DayCounter
from fedlabel.core.mechanisms.barrier import BarrierQuery
from tests.support.protocol import create_alliance, label_queue

YEAR_SECONDS = 365 * 86_400


@pytest.mark.parametrize("offset_seconds", [-YEAR_SECONDS, 3600, YEAR_SECONDS])
async def test_batch_closes_after_turns_under_a_wrong_clock(offset_seconds):
    alliance = create_alliance(is_scheduled=True)
    await alliance.run_next_round()
    await alliance.finish_queues("bc")
    await label_queue(alliance.sites["a"], time=alliance.time + offset_seconds)
    assert (await alliance.run_next_round()).model_version == 2
    assert await label_queue(alliance.sites["a"], max_turn_count=1)


async def test_delayed_request_does_not_count_turns_after_the_prepare_phase():
    alliance = create_alliance(is_scheduled=True)
    await alliance.run_next_round()
    await alliance.finish_queues("bc")
    alliance.cut_off("a", BarrierQuery)
    blocked_round = await alliance.start_blocked_round()
    await label_queue(alliance.sites["a"], time=alliance.time + YEAR_SECONDS)
    alliance.intercept = None
    assert (await blocked_round).model_version is None


@pytest.mark.parametrize("wrong_days", [[97], [97, 98], [99], [101], [130], [97, 90], [130, 97]])
def test_counts_under_a_wrong_clock_count_against_the_true_day(wrong_days):
    counter = DayCounter().move_to_day(100, True, 400).add_count(5)
    for day in wrong_days:
        counter = counter.move_to_day(day, True, 400).add_count(1)
    counter = counter.move_to_day(100, True, 400)
    assert counter.count >= 5 + len(wrong_days)


def test_a_second_step_back_keeps_the_count_of_the_true_day():
    counter = DayCounter(100).add_count(5).move_to_day(99, False, 400)
    assert counter.move_to_day(97, False, 400).count == 5


def test_days_after_a_correction_start_from_their_own_count():
    counter = DayCounter(100).add_count(5).move_to_day(102, True, 400).add_count(1)
    counts = []
    for day in 100, 101, 102, 103:
        counter = counter.move_to_day(day, False, 400)
        counts.append(counter.count)
        counter = counter.add_count(10)
    assert counts == [6, 0, 1, 0]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="WRONG-105: a jump of all clocks looks like a pause"
)
async def test_true_day_keeps_its_budget_if_all_clocks_jump_ahead():
    alliance, label_count = create_alliance(is_scheduled=True, daily_label_budget=200), 0
    for offset_seconds in 0, 0, 86_400, 86_400:
        for site in alliance.sites.values():
            site.clock_offset_seconds = offset_seconds
        await alliance.run_next_round()
        label_count += sum(map(len, (await alliance.finish_queues()).values()))
    assert label_count <= 200


@pytest.mark.parametrize(
    "offset_seconds",
    [
        0,
        pytest.param(
            -3 * 86_400,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="STALL-59: the used allowance remains"
            ),
        ),
    ],
)
async def test_experts_get_frames_on_the_day_after_a_used_allowance(offset_seconds):
    alliance = create_alliance(is_scheduled=True, daily_label_budget=200)
    for _ in range(4):
        await alliance.run_next_round()
        await alliance.finish_queues()
    for site in alliance.sites.values():
        site.clock_offset_seconds = offset_seconds
    labels = []
    for day_count in 0, 1:
        await alliance.set_time(alliance.time + day_count * 86_400)
        for _ in range(2):
            await alliance.run_next_round()
            labels += (await alliance.finish_queues()).values()
    assert any(labels)
