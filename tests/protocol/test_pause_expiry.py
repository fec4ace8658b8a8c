"""The lifetime of units across a period without rounds (WRONG-67)."""

import pytest
from msgspec.structs import replace

from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.core.mechanisms.sums import CountQuery
from tests.support.protocol import create_alliance, create_member, list_assignments, upload_frames


async def run_round_after(alliance, day_count, upload_seed):
    alliance.time += day_count * SECONDS_PER_DAY
    for site in alliance.sites.values():
        upload_frames(site, 1000, upload_seed)
    await alliance.run_next_round()
    await alliance.finish_queues()
    return alliance.sites["a"].participant.log.state


def get_sequence_range(ledger, public):
    return ledger.get_sequence_range(public, "a", CountQuery("count", 1e-9))


async def test_units_expire_during_a_pause():
    alliance = create_alliance()
    await alliance.run_next_round()
    await alliance.finish_queues()
    alliance.time += 45 * SECONDS_PER_DAY
    await alliance.run_next_round()
    assert {item.round_index for item in await list_assignments(alliance)} == {0}
    await run_round_after(alliance, 0, upload_seed=7)
    picks = [item.frame for item in await list_assignments(alliance) if item.round_index]
    assert {frame.frame_id.partition("-")[0] for frame in picks} == {"7"}


@pytest.mark.parametrize(
    ("day_counts", "first_sequence"),
    [([29], 1), ([20, 20], 2), ([45, -45], 1), ([-45, 45], 1)],
)
async def test_only_cohorts_beyond_their_lifetime_are_excluded(day_counts, first_sequence):
    alliance = create_alliance(frame_count=0)
    for seed, day_count in enumerate([0, *day_counts]):
        state = await run_round_after(alliance, day_count, seed)
    assert get_sequence_range(state.ledger, state.public) == (first_sequence, len(day_counts) + 1)


async def test_ledger_that_lacks_an_admission_does_not_exclude_it_early():
    """A restore or an upgrade leaves such a ledger."""
    alliance = create_alliance(frame_count=0)
    backup = await run_round_after(alliance, 0, upload_seed=0)
    await run_round_after(alliance, 45, upload_seed=1)
    state = await run_round_after(alliance, 0, upload_seed=2)
    for clock_offsets, first_sequence in (backup.ledger.clock_offsets, 2), ((), 1):
        ledger = replace(state.ledger, clock_offsets=clock_offsets)
        assert get_sequence_range(ledger, state.public) == (first_sequence, 3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-67: deletion follows the age")
async def test_units_that_expired_during_a_pause_are_deleted():
    alliance = create_alliance(frame_count=0)
    for seed, day_count in enumerate([0, 45, 1, 1]):
        state = await run_round_after(alliance, day_count, seed)
    assert state.ledger.pins.sequences[0] > 0  # Workers delete the units up to this sequence.


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="WRONG-67: the lifetime starts at the admission"
)
async def test_units_that_were_uploaded_during_a_pause_expire():
    alliance = create_alliance(frame_count=0)
    await run_round_after(alliance, 0, upload_seed=0)
    for site in alliance.sites.values():
        upload_frames(site, 1000, seed=1)
    alliance.time += 45 * SECONDS_PER_DAY
    await alliance.run_next_round()
    assert {item.round_index for item in await list_assignments(alliance)} == {0}


@pytest.mark.parametrize("day_count", [1, 2])
async def test_rounds_with_clocks_ahead_spend_no_budget_on_an_excluded_pool(day_count):
    alliance = create_alliance()
    await alliance.run_next_round()
    await alliance.finish_queues()
    true_time = alliance.time + SECONDS_PER_DAY
    for day in range(45, 45 + day_count):
        alliance.time = true_time + day * SECONDS_PER_DAY
        for _ in range(4):
            await alliance.run_next_round()
    alliance.time = true_time
    summary = await alliance.run_next_round()
    assert alliance.sites["a"].participant.log.state.public.budget.drawn.carried_count == 0
    assert summary.releases_picks


async def test_note_names_the_gap_until_new_uploads_are_picked():
    alliance = create_alliance(frame_count=500)
    await run_round_after(alliance, 0, upload_seed=7)
    alliance.time += 45 * SECONDS_PER_DAY
    summaries = [await alliance.run_next_round() for _ in range(4)]
    assert not any(summary.releases_picks for summary in summaries)
    assert all("45 days" in summary.note for summary in summaries)
    for site in alliance.sites.values():
        upload_frames(site, 40, seed=8)
    summary = await alliance.run_next_round()
    assert summary.releases_picks and summary.note is None


async def test_corrected_day_gets_a_full_batch_after_scheduled_rounds_with_clocks_ahead():
    team = {"shifts": (), "daily_label_capacity": 150}
    members = tuple(create_member(name, **team) for name in "abc")
    alliance = create_alliance(members, is_scheduled=True, daily_label_budget=500)
    true_time = alliance.time + SECONDS_PER_DAY
    await alliance.run_next_round()
    first_day_count = sum(map(len, (await alliance.finish_queues()).values()))
    for hour_count in 0, 6:
        alliance.time = true_time + 42 * SECONDS_PER_DAY + hour_count * 3600
        await alliance.run_next_round()
    alliance.time = true_time
    for _ in range(2):
        await alliance.run_next_round()
    assert len(await list_assignments(alliance)) - first_day_count > 0.8 * first_day_count > 0


async def test_round_that_waited_beyond_the_lifetime_picks_no_expired_unit():
    alliance = create_alliance(frame_count=0)
    await run_round_after(alliance, 0, upload_seed=0)
    alliance.cut_off("b", BarrierQuery)
    blocked_round = await alliance.start_blocked_round()
    alliance.time, alliance.intercept = alliance.time + 45 * SECONDS_PER_DAY, None
    assert (await blocked_round).model_version == 2
    assert {item.round_index for item in await list_assignments(alliance)} == {0}
