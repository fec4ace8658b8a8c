"""Staged rounds with a coordinator that reorders or repackages requests, and with site faults."""

import asyncio
from collections import defaultdict

import pytest

from fedlabel.core.entries import Opening
from fedlabel.core.mechanisms.draw import DrawQuery
from fedlabel.core.mechanisms.sums import LabelQuery
from fedlabel.core.messages import SyncRequest
from fedlabel.errors import EarlyClaimError, UnavailableError
from fedlabel.learning.calendars import compute_slack_seconds, get_frame_seconds
from tests.site.test_staged_rounds import TIMING, create_staged_alliance, get_progress, run
from tests.support.protocol import has_query, import_units

__all__ = ["run"]


async def claim_last_slots(alliance, site, site_time):
    """Take all slots of `site` at `site_time` of its clock. Return one assignment, left open."""
    assignments = []
    for index in range(1000):
        try:
            if not (assignment := await site.queue.claim(f"late-{index}", site_time)):
                break
            assignments.append(assignment)
        except EarlyClaimError:  # The slot was a blank.
            continue
    return assignments[-1]


async def check_last_moment_answer(deviate):
    """The barrier counts the slot as finished, so its answer must enter that round's version."""
    alliance = await create_staged_alliance()
    await alliance.run_scheduled_round()
    await alliance.finish_queues(["b", "c"])
    site, tick, (version, _) = alliance.sites["a"], alliance.next_tick, get_progress(alliance)
    frame_seconds = get_frame_seconds(alliance.federation.get_member("a"), TIMING)
    padding = alliance.driver.log.state.batch.padding
    turn_time = tick - frame_seconds - compute_slack_seconds(frame_seconds, TIMING, padding)
    claimed = await claim_last_slots(alliance, site, turn_time)
    await alliance.set_time(tick - TIMING.max_lead_seconds - 15)
    await deviate(alliance, site, tick)
    await alliance.sleep_until(tick - TIMING.lead_seconds)
    round_task = asyncio.create_task(alliance.run_scheduled_round())
    await alliance.sleep_until(tick - 0.5 - site.clock_offset_seconds)
    await site.queue.save_label(claimed.assignment_id, claimed.expert, 1)
    await round_task
    saved = await site.queue.get_assignment(claimed.assignment_id)
    assert saved.first_model_version == get_progress(alliance)[0] == version + 1


def test_label_step_inside_a_sync_request_does_not_advance_the_cutoff(run):
    async def deviate(alliance, site, tick):
        async def intercept(called, request):
            if called is site and has_query(request, LabelQuery):
                proposal = request.proposal
                sync = SyncRequest(request.versions, proposal.digest, [proposal])
                await site.participant.handle(sync)
            return await called.participant.handle(request)

        alliance.intercept = intercept

    run(check_last_moment_answer(deviate))


def test_early_prepare_request_does_not_advance_the_cutoff(run):
    async def deviate(alliance, site, tick):
        state = alliance.driver.log.state
        opening = Opening(state.round_index + 1, is_scheduled=True)
        request = SyncRequest(alliance.driver._get_versions(), state.head_digest, [], opening)
        early_reply = await site.participant.handle(request)

        async def intercept(called, later_request):
            if called is site and isinstance(later_request, SyncRequest) and later_request.opening:
                assert later_request.opening == opening
                return early_reply
            return await called.participant.handle(later_request)

        alliance.intercept = intercept

    run(check_last_moment_answer(deviate))


@pytest.mark.parametrize("offset_seconds", [-6, 6])
def test_clock_skew_does_not_advance_the_cutoff(run, offset_seconds):
    async def deviate(alliance, site, tick):
        site.clock_offset_seconds = offset_seconds

    run(check_last_moment_answer(deviate))


def test_store_error_during_staging_does_not_advance_the_cutoff(run):
    async def deviate(alliance, site, tick):
        get_many = site.store.get_many

        async def fail_once(keys):
            site.store.get_many = get_many
            raise UnavailableError("the store is electing a leader")

        async def intercept(called, request):
            if called is site and has_query(request, LabelQuery) and alliance.intercept:
                site.participant, site.store.get_many = site.create_participant(), fail_once
                alliance.intercept = None
            return await called.participant.handle(request)

        alliance.intercept = intercept

    run(check_last_moment_answer(deviate))


def test_erasure_does_not_show_in_the_hold_of_a_delayed_draw(run):
    async def check_round():
        alliance, seconds = await create_staged_alliance(), {}

        async def intercept(site, request):
            if not has_query(request, DrawQuery):
                return await site.participant.handle(request)
            release = site.participant.release_frames() if site.name == "a" else asyncio.sleep(0)
            task = asyncio.create_task(release)
            await asyncio.sleep(120)
            start_time = alliance.time
            reply = await site.participant.handle(request)
            seconds[site.name] = alliance.time - start_time
            await task
            return reply

        alliance.intercept = intercept
        await alliance.run_scheduled_round()
        assert max(seconds.values()) / min(seconds.values()) < 1.06

    run(check_round())


def test_every_reply_and_its_retries_at_both_servers_are_held_alike(run):
    async def check_round():
        alliance, seconds = await create_staged_alliance(), defaultdict(list)
        standbys = {name: site.create_participant() for name, site in alliance.sites.items()}

        async def intercept(site, request):
            for participant in site.participant, standbys[site.name], site.participant:
                start_time = alliance.time
                reply = await participant.handle(request)
                seconds[site.name].append(alliance.time - start_time)
            return reply

        alliance.intercept = intercept
        await alliance.run_scheduled_round()
        rows = list(zip(*seconds.values(), strict=True))
        assert len(rows) >= 15 and min(map(min, rows)) >= TIMING.step_reply_seconds
        assert max(max(row) / min(row) for row in rows) < 1.06

    run(check_round())


def test_paused_imports_and_erasures_do_not_resume_during_a_round_with_several_label_sums(run):
    """Their load overruns the short holds of that round's draw and commit."""

    async def check_round():
        alliance = await create_staged_alliance()
        site, tick = alliance.sites["a"], alliance.next_tick
        await import_units(alliance.sites["b"], range(1, 501))
        round_task = asyncio.create_task(alliance.run_scheduled_round())
        await asyncio.sleep(0)
        await alliance.sleep_until(tick - 10)
        await site.participant.wait_for_punctual_round()
        resume_seconds = alliance.time - tick
        assert resume_seconds >= await round_task

    run(check_round())
