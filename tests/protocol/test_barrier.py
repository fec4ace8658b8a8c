"""When a batch closes, and when uploads and imports take effect."""

import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.core.mechanisms.sums import LabelQuery
from fedlabel.services.site.labels.corrections import Correction, correct_label
from fedlabel.services.site.queue.picks import cancel_unanswered_picks
from fedlabel.storage.pool.interface import Frame
from tests.support.protocol import (
    MIDNIGHT,
    create_alliance,
    create_member,
    get_label_versions,
    includes_query,
    label_queue,
    list_assignments,
    read_site_records,
    upload_frames,
)

SLOW_MEMBERS = tuple(create_member(name, daily_label_capacity=600) for name in "abc")


async def list_entries(alliance):
    return [record.proposal.entry for record in await read_site_records(alliance.sites["a"])]


async def count_queries(alliance, query_type):
    actions = [entry.action for entry in await list_entries(alliance)]
    return sum(includes_query(getattr(action, "query", None), query_type) for action in actions)


@pytest.mark.parametrize("is_scheduled", [False, True])
async def test_no_label_is_read_until_every_site_has_finished(is_scheduled):
    alliance = create_alliance(is_scheduled=is_scheduled)
    await alliance.run_next_round()
    label_query_count = await count_queries(alliance, LabelQuery)
    labeled = (await alliance.finish_queues("ab"))["a"]
    alliance.time += 3 * 3600  # The batch is then overdue.
    summary = await alliance.run_next_round()
    assert (summary.state, summary.model_version, summary.waiting_for) == ("committed", None, ())
    assert "not every site has finished" in summary.note
    assert await count_queries(alliance, LabelQuery) == label_query_count
    assert (await alliance.sites["c"].participant.get_status()).is_blocking_batch
    assert not (
        is_scheduled and (await alliance.sites["a"].participant.get_status()).is_blocking_batch
    )
    await alliance.finish_queues()
    assert not (await alliance.sites["c"].participant.get_status()).is_blocking_batch
    assert (await alliance.run_next_round()).model_version == 2
    assert await get_label_versions(alliance.sites["a"], labeled) == {2}


async def test_failed_tests_open_fresh_uniform_values():
    alliance = create_alliance(is_scheduled=True)
    for _ in range(9):
        await alliance.run_next_round()
    entries = await list_entries(alliance)
    totals = [
        opened.total.item()
        for planned, opened in itertools.pairwise(entries)
        if isinstance(getattr(planned.action, "query", None), BarrierQuery)
    ]
    assert len(set(totals)) == len(totals) == 8
    assert min(map(abs, totals)) > 2**48


async def test_late_batch_closes_in_the_first_round_after_a_long_outage():
    alliance = create_alliance(is_scheduled=True)
    await alliance.run_next_round()
    alliance.time += 20 * 86_400
    await alliance.finish_queues()
    await alliance.set_time(alliance.time + 345 * 86_400)
    assert [(await alliance.run_next_round()).model_version for _ in range(2)] == [2, None]


async def test_delayed_test_is_answered_as_of_its_public_time():
    alliance = create_alliance(is_scheduled=True)
    await alliance.run_next_round()
    await alliance.finish_queues("ab")
    alliance.cut_off("c", BarrierQuery)
    blocked_round = await alliance.start_blocked_round()
    alliance.time += 3600
    await label_queue(alliance.sites["c"], time=alliance.time)
    alliance.intercept = None
    assert (await blocked_round).model_version is None


async def test_delayed_label_step_leaves_out_a_later_import():
    alliance = create_alliance(is_scheduled=True)
    site = alliance.sites["c"]
    alliance.cut_off("c", LabelQuery)
    blocked_round = await alliance.start_blocked_round()
    await site.queue.import_labels([(Frame(1, "imported", np.ones(4, np.float32)), 1)])
    imported, _ = await site.queue.list_labels()
    alliance.intercept = None
    await blocked_round
    await alliance.finish_queues()
    await alliance.run_next_round()
    assert await get_label_versions(site, imported) == {2}


async def test_delayed_label_step_leaves_out_a_later_correction():
    alliance = create_alliance(is_scheduled=True)
    site = alliance.sites["c"]
    await alliance.run_next_round()
    label, *_ = (await alliance.finish_queues())["c"]
    alliance.cut_off("c", LabelQuery)
    blocked_round = await alliance.start_blocked_round()
    correction = Correction(label.assignment_id, 1 - label.label, "operator", alliance.time)
    await correct_label(site.store, correction)
    alliance.intercept = None
    await blocked_round
    await alliance.finish_queues()
    await alliance.run_next_round()
    stored = await site.queue.get_assignment(label.assignment_id)
    assert (stored.history[0].first_model_version, stored.first_model_version) == (2, 3)


async def test_cancelled_picks_let_a_manual_batch_close_and_are_never_assigned_again():
    alliance = create_alliance(frame_count=300)
    site = alliance.sites["c"]
    await alliance.run_next_round()
    queued, _ = await site.queue.list_assignments()
    assert await cancel_unanswered_picks(site.store) == len(queued) > 0
    await alliance.finish_queues("ab")
    assert (await alliance.run_next_round()).model_version == 2
    later = {item.assignment_id for item in await label_queue(site)}
    assert later and later.isdisjoint(item.assignment_id for item in queued)


async def test_uploads_enter_the_pool_at_the_next_midnight():
    alliance = create_alliance(is_scheduled=True)
    site = alliance.sites["a"]
    await alliance.set_time(MIDNIGHT - 3600)
    await alliance.run_next_round()
    upload_frames(site, 10, seed=8)
    await alliance.run_next_round()
    assert site.participant.log.state.ledger.pins.get_last_sequence() == 1
    upload_frames(site, 10, seed=9)
    alliance.time += 7200
    await alliance.run_next_round()
    assert site.participant.log.state.ledger.pins.get_last_sequence() == 2


async def test_round_on_request_picks_from_a_first_upload_that_follows_empty_rounds():
    alliance = create_alliance(SLOW_MEMBERS, frame_count=0, is_scheduled=True)
    timing = replace(alliance.federation.timing, manual_rounds=False)
    alliance.federation = replace(alliance.federation, timing=timing)
    for _ in range(12):
        assert not (await alliance.run_next_round()).releases_picks
    for seed, site in enumerate(alliance.sites.values()):
        upload_frames(site, 1500, seed)
    alliance.time -= 900
    await alliance.run_round(is_scheduled=False)
    assert len(await list_assignments(alliance)) > 10


async def test_site_without_experts_changes_no_sum():
    totals = []
    for frame_count in 0, 3000:
        members = (*map(create_member, "abc"), create_member("d", expert_count=0))
        alliance = create_alliance(members, is_scheduled=True)
        upload_frames(alliance.sites["d"], frame_count, seed=9)
        await alliance.run_next_round()
        await alliance.finish_queues("abc")
        assert (await alliance.run_next_round()).model_version == 2
        totals.append([entry.total.tolist() for entry in await list_entries(alliance)])
    assert totals[0] == totals[1]


async def test_a_round_that_fills_an_empty_batch_reports_no_unfinished_site():
    alliance = create_alliance(frame_count=3000, is_scheduled=True)
    alliance.time += (20 * 3600 - alliance.time) % 86_400
    while (await alliance.run_next_round()).releases_picks:
        await alliance.finish_queues("abc")
        alliance.time += 600
    alliance.time += -alliance.time % 86_400
    summary = await alliance.run_next_round()
    assert (summary.releases_picks, summary.model_version) == (True, None)
    assert summary.note == "No model was published, because none was due."
