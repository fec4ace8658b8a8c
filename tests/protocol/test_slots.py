"""Scheduled batches: their slots, the experts' turns, and the weights of the labels."""

import asyncio
import contextlib
import itertools
import math
from collections import Counter
from unittest import mock

import numpy as np
import pytest

from fedlabel.core.accounting import FULL_WEIGHT, MAX_FILLER_WEIGHT
from fedlabel.core.federation import SECONDS_PER_DAY, Shift
from fedlabel.core.mechanisms.draw import DrawQuery
from fedlabel.errors import EarlyClaimError, UnavailableError
from fedlabel.learning import planner, slot_plans
from fedlabel.learning.calendars import get_frame_seconds
from fedlabel.operations.backup.bulk_writes import delete_prefix
from fedlabel.services.site import import_registration
from fedlabel.services.site.queue.picks import cancel_unanswered_picks
from fedlabel.services.site.rounds import request_timer, round_outputs
from fedlabel.services.site.rounds.reports import read_status
from fedlabel.services.site.slot_queue import Slot, Turns, write_slots
from fedlabel.storage.store.archive import ARCHIVED_PREFIX
from tests.support.protocol import (
    MIDNIGHT,
    create_alliance,
    create_member,
    get_label_versions,
    import_units,
    label_queue,
    list_assignments,
    list_contributions,
    upload_frames,
)

ON_CALL = {
    "expert_count": 20,
    "shifts": (Shift(0, 8, 20),),
    "daily_label_capacity": 800,
    "hourly_label_capacity": 240,
}


async def open_batch(is_on_call=False, **settings):
    members = tuple(create_member(name, **ON_CALL if is_on_call else {}) for name in "abc")
    settings = {"daily_label_budget": 660, "frame_count": 3000} | settings
    alliance = create_alliance(members, is_scheduled=True, **settings)
    assert (await alliance.run_next_round()).releases_picks
    return alliance, alliance.sites["a"], alliance.driver.log.state.batch


async def count_slots(site):
    return (await site.participant.get_status()).slot_count


@pytest.mark.parametrize("is_on_call", [False, True])
async def test_each_site_gets_its_public_slots_whatever_its_pool(is_on_call):
    members = tuple(create_member(name, **ON_CALL if is_on_call else {}) for name in "abc")
    alliance = create_alliance(members, 600, is_scheduled=True, daily_label_budget=660)
    upload_frames(alliance.sites["a"], 12_000, seed=7)
    await alliance.run_next_round()
    batch = alliance.driver.log.state.batch
    assert batch.padding == ("blanks" if is_on_call else "fillers")
    for name, site in alliance.sites.items():
        assert await count_slots(site) == batch.sites[name].slot_count


async def test_picks_whose_slots_are_not_written_yet_are_no_spent_allowance(monkeypatch):
    alliance, counts = create_alliance(is_scheduled=True), []
    sites = {site.store: site for site in alliance.sites.values()}

    async def read_status_and_write(store, *arguments):
        site = sites[store]
        state = site.participant.log.state
        status = await read_status(store, site.name, state, MIDNIGHT, None, None)
        counts.append(status.slot_count)
        await write_slots(store, *arguments)

    monkeypatch.setattr(round_outputs, "write_slots", read_status_and_write)
    await alliance.run_next_round()
    assert counts == [0, 0, 0]


async def test_fillers_train_at_their_public_weight_in_a_shuffled_order():
    alliance, site, batch = await open_batch()
    labeled = (await alliance.finish_queues())["a"]
    weights = [item.weight for item in labeled]
    assert set(weights) == {FULL_WEIGHT, MAX_FILLER_WEIGHT} and weights != sorted(weights)[::-1]
    assert len(labeled) == batch.sites["a"].slot_count
    assert (await alliance.run_next_round()).model_version == 2
    accounts = site.participant.log.state.ledger.labels
    units = np.array([item.frame.unit for item in labeled], np.uint64)
    assert accounts.get_values(accounts.weights, units).tolist() == weights
    assert await get_label_versions(site, labeled) == {2}


async def test_picks_beyond_the_limit_of_their_group_get_the_weight_of_fillers(monkeypatch):
    monkeypatch.setattr(planner, "compute_group_limits", lambda *args: (-100,) * len(args[-1]))
    alliance = create_alliance(is_scheduled=True, frame_count=3000, daily_label_budget=660)
    await alliance.run_next_round()
    log = alliance.sites["a"].participant.log
    records = [record async for record in log.read_records(0, log.record_count)]
    draw = list_contributions(records, DrawQuery)[0].draw
    groups, weights = np.array(draw.pick_groups), draw.weights[: len(draw.pick_groups)]
    assert set(weights[groups == 0]) == {FULL_WEIGHT}
    assert set(weights[groups > 0]) == {MAX_FILLER_WEIGHT}


async def test_early_claim_is_refused_until_frame_seconds_have_passed():
    _, site, _ = await open_batch()
    first = await site.queue.claim("ann", MIDNIGHT)
    assert (await site.queue.claim("ann", MIDNIGHT + 1)).assignment_id == first.assignment_id
    await site.queue.save_label(first.assignment_id, "ann", 0)
    with pytest.raises(EarlyClaimError) as refusal:
        await site.queue.claim("ann", MIDNIGHT + 1)
    assert 0 < refusal.value.turn_seconds < 60
    assert await site.queue.claim("bob", MIDNIGHT + 1)
    assert await site.queue.claim("ann", MIDNIGHT + 1.001 + refusal.value.turn_seconds)


async def test_blank_takes_one_turn_and_no_part_of_the_allowance():
    alliance, site, batch = await open_batch(is_on_call=True)
    time, frame_count = MIDNIGHT, 0
    for remaining_count in range(batch.sites["a"].slot_count, 0, -1):
        assert await count_slots(site) == remaining_count
        with contextlib.suppress(EarlyClaimError):
            if claim := await site.queue.claim("ann", time := time + 60):
                await site.queue.save_label(claim.assignment_id, "ann", 0)
                frame_count += 1
    assert await site.queue.claim("ann", time) is None
    assert 0 < frame_count < batch.sites["a"].slot_count / 2
    assert {item.weight for item in await list_assignments(alliance)} == {FULL_WEIGHT}


async def test_claim_of_an_expert_who_catches_up_takes_only_one_blank():
    _, site, batch = await open_batch(is_on_call=True)
    await cancel_unanswered_picks(site.store)
    for count, seconds in enumerate([0, 200, 200, 200], 1):
        with pytest.raises(EarlyClaimError) as refusal:
            await site.queue.claim("ann", MIDNIGHT + seconds)
        assert refusal.value.is_blank
        assert await count_slots(site) == batch.sites["a"].slot_count - count
    assert refusal.value.turn_seconds == 40


async def test_teams_on_call_get_picks_and_a_model_in_every_common_round():
    alliance, _, _ = await open_batch(is_on_call=True, daily_label_budget=900)
    summaries = []
    for _ in range(17):
        await alliance.finish_queues()
        summaries.append(await alliance.run_next_round())
    assert [item.model_version for item in summaries] == [*range(2, 18), None]
    assert [item.releases_picks for item in summaries] == [True] * 15 + [False] * 2
    assert 240 < len(await list_assignments(alliance)) <= 900


@pytest.mark.parametrize(("is_on_call", "turn_count"), [(False, 1 + 10), (True, 1 + 3)])
@pytest.mark.parametrize("is_late", [False, True])
async def test_last_slot_is_finished_after_its_turn_and_the_slack(is_on_call, turn_count, is_late):
    alliance, site, _ = await open_batch(is_on_call)
    await alliance.finish_queues("bc")
    seconds = get_frame_seconds(alliance.federation.members[0], alliance.federation.timing)
    await label_queue(site, time=alliance.time - turn_count * seconds + is_late)
    if is_late:
        assert (await alliance.run_next_round()).model_version is None
    assert (await alliance.run_next_round()).model_version == 2


@pytest.mark.parametrize(("slow_seconds", "delay_seconds"), [(1, 0), (660, 0), (661, 601)])
def test_expert_catches_up_after_a_slow_frame_within_the_slack(slow_seconds, delay_seconds):
    turns, slot, time = Turns(), Slot("id", 100, 60, 600), MIDNIGHT
    for seconds in 1, slow_seconds, 1, 1:
        time += turns.compute_wait_seconds("ann", time)
        turns = turns.add_turn("key", slot, "ann", time)
        time += seconds
    assert turns.finished_at == MIDNIGHT + 4 * 60 + 600 + delay_seconds


@pytest.mark.parametrize("is_late", [False, True])
async def test_only_blanks_that_are_unfinished_at_midnight_lower_the_next_days_draws(
    is_late, monkeypatch
):
    monkeypatch.setattr(slot_plans, "count_withheld_slots", lambda *_: 0)
    calendar = ON_CALL | {"shifts": (Shift(0, 24, 20),)}
    members = tuple(create_member(name, **calendar) for name in "abc")
    alliance = create_alliance(members, 3000, is_scheduled=True, daily_label_budget=660)
    await alliance.set_time(MIDNIGHT - 1800)
    assert (await alliance.run_next_round()).releases_picks
    slot_count = await count_slots(alliance.sites["a"])
    if is_late:
        await alliance.run_next_round()
    await alliance.finish_queues()
    assert (await alliance.run_next_round()).releases_picks
    site = alliance.driver.log.state.batch.sites["a"]
    assert site.claim_allowance - site.draw_allowance == is_late * slot_count


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="LOSS-42: the noise's margin exceeds the candidates"
)
async def test_site_with_few_candidates_keeps_them_or_labels_them():
    alliance = create_alliance(frame_count=0, is_scheduled=True)
    for seed, (site, count) in enumerate(
        zip(alliance.sites.values(), (12, 3000, 3000), strict=True)
    ):
        upload_frames(site, count, seed)
    await alliance.run_next_round()
    assert 0 not in alliance.sites["a"].participant.log.state.ledger.reduced_weights.weights


async def test_open_frame_delays_nothing_and_its_answer_enters_the_next_version():
    alliance, site, _ = await open_batch()
    forgotten = await site.queue.claim("absent", MIDNIGHT)
    await alliance.finish_queues()
    assert (await alliance.run_next_round()).model_version == 2
    await site.queue.save_label(forgotten.assignment_id, "absent", 1)
    await alliance.finish_queues()
    assert (await alliance.run_next_round()).model_version == 3
    assert await get_label_versions(site, [forgotten]) == {3}


async def test_cancelled_slots_still_take_their_turns_and_a_late_site_gets_no_more():
    alliance, site, batch = await open_batch()
    await alliance.finish_queues("bc")
    assert await cancel_unanswered_picks(site.store) == batch.sites["a"].slot_count
    await label_queue(site, batch.sites["a"].slot_count - 1)
    summary = await alliance.run_next_round()
    assert (summary.model_version, summary.releases_picks, await count_slots(site)) == (
        None,
        False,
        1,
    )
    assert not await label_queue(site)
    assert (await alliance.run_next_round()).model_version == 2


@pytest.mark.parametrize("budget", [24, 100, 660])
async def test_neither_draws_nor_a_backlog_exceed_the_budget_of_a_day(budget):
    alliance, _, _ = await open_batch(daily_label_budget=budget)
    claim_counts = Counter()
    for day in range(1, 13):
        for index in range(4):
            await alliance.set_time(MIDNIGHT + day * SECONDS_PER_DAY + 1800 * index)
            await alliance.run_next_round()
            for site in alliance.sites.values() if day % 3 else ():
                claim_counts[day] += len(await label_queue(site))
    drawn_counts = Counter(item.budget_day for item in await list_assignments(alliance))
    assert 0.9 * budget < max(claim_counts.values()) <= budget
    assert max(drawn_counts.values()) <= budget and alliance.driver.log.state.lineage.version > 1


async def test_import_skips_discarded_and_queued_units_and_labels_an_open_frame():
    alliance, site, _ = await open_batch()
    reduced = site.participant.log.state.ledger.reduced_weights
    discarded = reduced.units[reduced.weights == 0].tolist()
    claimed = await site.queue.claim("absent", MIDNIGHT)
    assignments, _ = await site.queue.list_assignments()
    queued = next(item.frame.unit for item in assignments if item.state == "queued")
    result = await import_units(site, [discarded[0], queued, claimed.frame.unit, 1])
    assert result == (2, sorted(map(str, [discarded[0], queued])))
    await alliance.finish_queues()
    await alliance.run_next_round()
    accounts = site.participant.log.state.ledger.labels
    units = np.array([discarded[0], claimed.frame.unit, 1], np.uint64)
    assert accounts.get_values(accounts.weights, units).tolist() == [0, claimed.weight, FULL_WEIGHT]
    for _ in range(2):
        await alliance.finish_queues()
        await alliance.run_next_round()
    assert {item.frame.unit for item in await list_assignments(alliance)}.isdisjoint(discarded)


@pytest.mark.parametrize("is_aborted", [False, True])
async def test_import_waits_for_the_outcome_of_a_pending_draw(is_aborted, monkeypatch):
    alliance, site, _ = await open_batch()
    await alliance.finish_queues()
    await alliance.run_next_round()
    await alliance.finish_queues()
    await alliance.run_next_round()
    await alliance.set_time(MIDNIGHT + SECONDS_PER_DAY - 1800)
    await alliance.run_next_round()
    alliance.cut_off("b", DrawQuery)
    blocked_round = await alliance.start_blocked_round()
    units = site.participant.log.state.ledger.pending_draw.units.tolist()
    monkeypatch.setattr(import_registration, "_DRAW_TIMEOUT_SECONDS", 0)
    with pytest.raises(UnavailableError, match="neither committed nor aborted"):
        await import_units(site, [1])
    monkeypatch.setattr(import_registration, "_DRAW_TIMEOUT_SECONDS", math.inf)
    waiting_import = asyncio.create_task(import_units(site, units))
    if is_aborted:
        await alliance.rounds.request_abort(site.participant.log.state.public.round_index)
        while alliance.driver.log.state.round:
            await asyncio.sleep(0.01)
    alliance.intercept = None
    assert (await blocked_round).releases_picks != is_aborted
    assert (await waiting_import).imported_count == is_aborted * len(units)


async def test_continuous_imports_never_make_a_site_repeat_its_draw(monkeypatch):
    alliance = create_alliance(is_scheduled=True, frame_count=3000, daily_label_budget=660)
    site = alliance.sites["a"]
    reader = site.participant.builder.pool_reader

    async def import_until_second_draw():
        for unit in itertools.takewhile(lambda _: draw_slots.call_count < 2, itertools.count(1)):
            await import_units(site, [unit])
            await asyncio.sleep(0.001)

    monkeypatch.setattr(reader, "draw_slots", draw_slots := mock.AsyncMock(wraps=reader.draw_slots))
    monkeypatch.setattr(request_timer, "wait_for_interval", lambda *_: asyncio.sleep(0.01))
    task = asyncio.create_task(import_until_second_draw())
    assert (await alliance.run_next_round()).releases_picks
    task.cancel()
    assert draw_slots.call_count == 1


async def test_import_states_the_weight_of_a_filler_whose_assignment_was_lost():
    _, site, _ = await open_batch()
    filler = next(item for item in await label_queue(site) if item.weight < FULL_WEIGHT)
    for prefix in "labels/", ARCHIVED_PREFIX:
        await delete_prefix(site.store, prefix)
    assert await import_units(site, [filler.frame.unit]) == (1, [])
    assert (await site.queue.get_assignment(filler.assignment_id)).weight == filler.weight
