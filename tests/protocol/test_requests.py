"""Operators' requests: their reserved slots, their quota, and what the other sites can see."""

import pytest
from msgspec.structs import replace

from fedlabel.core.accounting import FULL_WEIGHT
from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.core.mechanisms.draw import DrawQuery
from fedlabel.errors import InvalidInputError
from fedlabel.learning.settings import validate_settings
from fedlabel.services.site.evaluation.labels import select_drawn_labels
from fedlabel.services.site.ledger_replication import create_replica
from fedlabel.services.site.queue.requests import (
    LabelRequest,
    add_requests,
    delete_requests,
    list_requests,
)
from fedlabel.services.site.slot_queue import TURNS_KEY, decode_turns
from fedlabel.storage.pool.hashing import hash_unit
from fedlabel.storage.store.memory import MemoryStore
from tests.protocol.test_slots import ON_CALL
from tests.support.charges import RecordObserver, list_audit_violations
from tests.support.protocol import (
    MIDNIGHT,
    InterceptedAlliance,
    create_alliance,
    create_member,
    get_label_versions,
    has_query,
    label_queue,
    list_contributions,
    read_site_records,
    upload_frames,
)
from tests.support.restores import create_backup, restore_backup

QUOTA = 16
FRAME_IDS = [f"0-{row}" for row in range(QUOTA)]
PADDINGS = pytest.mark.parametrize("team", [{}, ON_CALL], ids=["fillers", "blanks"])


def create_scheduled_alliance(team):
    members = tuple(create_member(name, **team) for name in "abc")
    manual = create_alliance(members, 0, daily_label_budget=660).federation
    timing = replace(manual.timing, manual_rounds=False)
    federation = replace(manual, timing=timing, daily_request_quota=QUOTA)
    alliance = InterceptedAlliance(federation, MIDNIGHT)
    alliance.is_scheduled = True
    for index, site in enumerate(alliance.sites.values()):
        upload_frames(site, 6000, seed=index)
    return alliance


async def request_frames(store, frame_ids, now=MIDNIGHT):
    units = [hash_unit(frame_id, None) for frame_id in frame_ids]
    requests = [LabelRequest(unit, 0, 1, "ann", now, row) for row, unit in enumerate(units)]
    return await add_requests(store, requests, QUOTA, now)


async def run_day(alliance):
    labels = {name: [] for name in alliance.sites}
    for _ in range(17):
        await alliance.run_next_round()
        for name, items in (await alliance.finish_queues()).items():
            labels[name] += items
    return labels


@PADDINGS
async def test_requests_do_not_count_as_a_sample_of_the_picks(team):
    alliance = create_scheduled_alliance(team)
    site = alliance.sites["a"]
    await request_frames(site.store, FRAME_IDS)
    for _ in range(3):
        await alliance.run_next_round()
        await alliance.finish_queues()
    labels = site.participant.log.state.ledger.labels
    requested_units = {hash_unit(frame_id, None) for frame_id in FRAME_IDS}
    is_requested = [unit in requested_units for unit in labels.units.tolist()]
    assert any(is_requested) and (~labels.is_drawn).tolist() == is_requested


@PADDINGS
async def test_a_day_queues_the_quota_at_full_weight_within_the_budget(team):
    alliance = create_scheduled_alliance(team)
    observer, site = RecordObserver(alliance), alliance.sites["a"]
    await request_frames(site.store, FRAME_IDS)
    labels = await run_day(alliance)
    requested = [item for item in labels["a"] if item.frame.frame_id in FRAME_IDS]
    assert sorted(item.frame.frame_id for item in requested) == sorted(FRAME_IDS)
    assert {item.weight for item in requested} == {FULL_WEIGHT}
    assert None not in await get_label_versions(site, requested)
    assert not select_drawn_labels(requested)
    assert sum(map(len, labels.values())) <= 660
    await observer.check_spend(site)
    assert not await list_audit_violations(site)


@PADDINGS
async def test_turns_and_allowance_do_not_depend_on_whether_the_quota_is_used(team):
    results = []
    for frame_ids in [], FRAME_IDS:
        alliance = create_scheduled_alliance(team)
        site = alliance.sites["a"]
        await request_frames(site.store, frame_ids)
        await alliance.run_next_round()
        slot_count = (await site.participant.get_status()).slot_count
        labeled = await label_queue(site)
        turns = decode_turns(await site.store.get(TURNS_KEY))
        (paid,) = list_contributions(await read_site_records(site), DrawQuery)
        reserved_count = sum(item.frame.frame_id in frame_ids for item in labeled)
        assert bool(reserved_count) == bool(frame_ids)
        others = [item for item in labeled if item.frame.frame_id not in FRAME_IDS]
        full_ids = {item.frame.frame_id for item in others if item.weight == FULL_WEIGHT}
        frame_count = len(labeled) - reserved_count * bool(team)
        results.append((slot_count, frame_count, turns, paid.draw.day_counts, full_ids))
    assert results[0] == results[1]


async def test_a_request_after_the_prepare_phase_waits_for_the_next_draw():
    alliance = create_scheduled_alliance({})
    site = alliance.sites["a"]

    async def request_before_draw(receiver, request):
        if receiver is site and has_query(request, DrawQuery):
            await request_frames(site.store, FRAME_IDS[:1])
        return await receiver.participant.handle(request)

    alliance.intercept = request_before_draw
    for is_queued in False, True:
        await alliance.run_next_round()
        labeled = (await alliance.finish_queues())["a"]
        assert (FRAME_IDS[0] in [item.frame.frame_id for item in labeled]) == is_queued


async def test_a_restored_request_does_not_repeat_its_frame():
    alliance = create_alliance()
    site = alliance.sites["a"]
    await alliance.run_next_round()
    shown_ids = {item.frame.frame_id for item in (await alliance.finish_queues())["a"]}
    frame_ids = set(FRAME_IDS) - shown_ids
    await request_frames(site.store, frame_ids)
    backup = await create_backup(site)
    await alliance.run_next_round()
    assert frame_ids <= {item.frame.frame_id for item in (await alliance.finish_queues())["a"]}
    replica = create_replica(site.participant.log.state)
    await restore_backup(site, backup, replica=replica, accepts_uploads=True)
    assert len(await list_requests(site.store)) == len(frame_ids)
    labeled = []
    for _ in range(3):
        await alliance.run_next_round()
        labeled += (await alliance.finish_queues())["a"]
    assert labeled and frame_ids.isdisjoint(item.frame.frame_id for item in labeled)


async def test_the_quota_limits_a_day_and_the_waiting_requests():
    store, frame_ids = MemoryStore(), [str(index) for index in range(3 * QUOTA)]
    for _ in range(2):
        assert (await request_frames(store, frame_ids[:3] * 2)).remaining_count == QUOTA - 3
    units = (await request_frames(store, frame_ids)).waiting_units
    assert units == {hash_unit(frame_id, None) for frame_id in frame_ids[:QUOTA]}
    tomorrow = MIDNIGHT + SECONDS_PER_DAY
    assert (await request_frames(store, frame_ids, tomorrow)).waiting_units == units
    await delete_requests(store, units)
    assert len((await request_frames(store, frame_ids, tomorrow)).waiting_units) == QUOTA
    await delete_requests(store, units)
    assert not (await request_frames(store, frame_ids, tomorrow)).waiting_units


def test_a_quota_above_a_quarter_of_a_site_day_is_refused():
    federation = create_scheduled_alliance({}).federation
    validate_settings(replace(federation, daily_request_quota=55))
    with pytest.raises(InvalidInputError, match="at most 55"):
        validate_settings(replace(federation, daily_request_quota=56))
