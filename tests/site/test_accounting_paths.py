"""Rare paths on which a unit could be used without a charge, or a site's labels be isolated."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedlabel.core.federation import Shift
from fedlabel.core.mechanisms.sums import HistogramQuery
from fedlabel.core.messages import Reply
from fedlabel.errors import ConflictError
from fedlabel.services.site.outbound_log import OutboundLog
from fedlabel.services.site.restore import mark_restored
from fedlabel.storage.pool.interface import Frame
from tests.support.protocol import (
    create_alliance,
    create_member,
    has_query,
    list_assignments,
    read_site_records,
    upload_frames,
)

SHIFT_MEMBERS = tuple(
    create_member(name, shifts=(Shift(8 * index, 8, 4),)) for index, name in enumerate("abc")
)


async def test_replica_that_loses_the_first_step_discards_its_scan():
    alliance = create_alliance(SHIFT_MEMBERS)
    await alliance.run_next_round()
    raced_sites = []

    async def race_replicas(site, request):
        if not (site.name == "a" and has_query(request, HistogramQuery) and request.entry.opening):
            return await site.participant.handle(request)
        raced_sites.append(site.name)
        await site.create_participant().handle(request)
        upload_frames(site, 20_000, seed=9)
        return await site.participant.handle(request)

    alliance.intercept = race_replicas
    while not raced_sites:
        assert (await alliance.run_next_round()).round_index < 10
    frame_ids = [item.frame.frame_id for item in await list_assignments(alliance)]
    assert not any(frame_id.startswith("9-") for frame_id in frame_ids)


async def test_abort_after_training_starts_a_new_training_window():
    alliance = create_alliance(SHIFT_MEMBERS)
    await alliance.run_next_round()
    alliance.time += 86_400
    alliance.cut_off("b", HistogramQuery)
    blocked_round = await alliance.start_blocked_round()
    label_step_index = alliance.driver.log.state.last_label_step_index
    await alliance.rounds.request_abort(1)
    assert (await alliance.driver.get_round(1, wait_seconds=60)).state == "aborted"
    alliance.intercept = None
    await blocked_round
    await alliance.run_next_round()
    assert alliance.driver.log.state.last_label_step_index == label_step_index


async def test_new_schedule_does_not_count_earlier_assignments_again():
    alliance = create_alliance(
        tuple(create_member(name, daily_label_capacity=900) for name in "abc")
    )
    site = alliance.sites["a"]

    async def get_last_capacity_charge():
        return [item.pin for item in await read_site_records(site) if item.pin][
            -1
        ].max_capacity_charge

    for _ in range(3):
        await alliance.run_next_round()
    assert await get_last_capacity_charge() > 0
    timing = replace(alliance.federation.timing, round_seconds=900)
    alliance.federation = replace(alliance.federation, timing=timing)
    await alliance.run_next_round()
    assert await get_last_capacity_charge() == 0


async def test_restored_site_imports_only_labels_of_newer_frames():
    site = create_alliance(frame_count=0).sites["a"]
    await mark_restored(site.store, 0, restore_time=1000.0)
    frame = Frame(1, "1", np.ones(4, np.float32))
    for captured_at in None, 999.0:
        with pytest.raises(ConflictError, match="last restore"):
            await site.queue.import_labels([(replace(frame, captured_at=captured_at), 1)])
    assert await site.queue.import_labels([(replace(frame, captured_at=1001.0), 1)]) == 1


def test_restarted_server_refuses_a_second_vector_for_one_entry(tmp_path):
    reply = Reply("ok", next_index=5, time=0, vector=np.array([1], np.uint64))
    for _ in range(2):
        OutboundLog(tmp_path).append_reply(reply)
    other = replace(reply, vector=np.array([2], np.uint64))
    with pytest.raises(ConflictError, match="entry 4"):
        OutboundLog(tmp_path).append_reply(other)
    OutboundLog(tmp_path).append_reply(replace(other, next_index=6))
