"""Promises at the limits of the design. Each test asserts the promised behavior."""

import asyncio
import contextlib

import pytest

from fedlabel.core.federation import Shift
from fedlabel.errors import ConflictError
from fedlabel.storage.pool.memory import MemoryScan
from tests.support.protocol import (
    SITE_NAMES,
    create_alliance,
    create_member,
    label_queue,
    list_assignments,
)
from tests.support.restores import create_backup, restore_backup


def mark_known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@mark_known_issue("DESIGN-1: a round continues without unscored shards")
async def test_round_with_unscored_shards_releases_no_picks(monkeypatch):
    alliance = create_alliance()
    monkeypatch.setattr(MemoryScan, "coverage", 0.5)
    assert not (await alliance.run_next_round()).releases_picks


@mark_known_issue("DESIGN-2: a restore cancels the assigned frames")
async def test_claimed_frame_can_be_labeled_after_a_restore_of_an_intact_store():
    alliance = create_alliance()
    site = alliance.sites["a"]
    await alliance.run_next_round()
    assignment_id = (await site.queue.claim("expert")).assignment_id
    await restore_backup(site, await create_backup(site), is_store_lost=False)
    await alliance.driver.check_site("a")
    with contextlib.suppress(ConflictError):
        await site.queue.save_label(assignment_id, "expert", 1)
    assert (await site.queue.get_assignment(assignment_id)).state == "labeled"


@mark_known_issue("DESIGN-3: a pool below the noise of its count gets no picks")
async def test_pool_of_30_frames_gets_picks():
    alliance = create_alliance(frame_count=10)
    for _ in range(3):
        await alliance.run_next_round()
    assert await list_assignments(alliance)


async def test_finished_queues_are_trained_on_in_the_next_scheduled_round():
    members = tuple(create_member(name, shifts=(), daily_label_capacity=500) for name in SITE_NAMES)
    alliance = create_alliance(members, is_scheduled=True)
    await alliance.run_next_round()
    await alliance.finish_queues()
    assert (await alliance.run_next_round()).model_version == 2


@mark_known_issue("DESIGN-4: without experts on call, a batch holds a day's work")
async def test_rationed_teams_get_a_model_in_the_round_after_their_first_labels():
    team = {"shifts": (Shift(0, 8, 12),), "expert_count": 12, "daily_label_capacity": 12 * 17}
    members = tuple(create_member(name, **team) for name in SITE_NAMES)
    alliance = create_alliance(members, is_scheduled=True)
    await alliance.run_next_round()
    for site in alliance.sites.values():
        await label_queue(site, max_turn_count=24)  # An hour's work.
    assert (await alliance.run_next_round()).model_version == 2


@mark_known_issue("DESIGN-5: the noise of the counts takes a part of the budget")
async def test_day_uses_95_percent_of_its_label_budget():
    """The share depends on the noise: seeds 0 to 4 give 70 to 97%."""
    alliance = create_alliance(frame_count=5000, daily_label_budget=200, seed=3)
    for _ in range(48):
        await alliance.run_next_round()
        await alliance.finish_queues()
    assert len(await list_assignments(alliance)) >= 190


async def test_one_open_frame_does_not_delay_the_model_of_all_other_labels():
    alliance = create_alliance()
    await alliance.run_next_round()
    await alliance.sites["a"].queue.claim("absent")
    versions = []
    for _ in range(3):
        await alliance.finish_queues()
        versions.append((await alliance.run_next_round()).model_version)
    assert any(versions)


@mark_known_issue("DESIGN-6: every sum needs every site")
async def test_round_ends_while_one_of_four_sites_is_unreachable():
    alliance = create_alliance(tuple(map(create_member, "abcd")))
    alliance.cut_off("d")
    task = asyncio.create_task(alliance.run_next_round())
    done, _ = await asyncio.wait([task], timeout=2)
    alliance.intercept = None
    await task
    assert done


@mark_known_issue("STALL-58: a batch waits for the experts of every required site")
async def test_sites_get_new_frames_while_the_experts_of_another_are_late():
    alliance = create_alliance(is_scheduled=True)
    await alliance.run_next_round()
    await alliance.finish_queues("ab")
    for _ in range(3):
        await alliance.run_next_round()
    assert any((await alliance.finish_queues("ab")).values())
