"""Rebuilding the alliance store. tests/faults/test_total_rollback.py runs the commands."""

import asyncio
import itertools

import pytest
from msgspec.structs import replace

from fedlabel.core import codec, sum_proofs
from fedlabel.core.federation import PrivacySettings
from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.errors import ConflictError, InvalidInputError, UnavailableError
from fedlabel.operations.backup.alliance import read_checkpoint, rebuild_alliance_store
from fedlabel.operations.backup.bulk_writes import delete_prefix
from fedlabel.operations.backup.store import restore_store
from fedlabel.services.coordinator.rounds import RoundRegistry
from fedlabel.services.protocol.models import ModelRegistry
from fedlabel.storage.store.interface import iterate_items
from fedlabel.storage.store.memory import MemoryStore
from tests.support.charges import RecordObserver, list_audit_violations
from tests.support.protocol import (
    create_alliance,
    create_member,
    get_label_versions,
)


async def read_checkpoints(alliance):
    return [
        await read_checkpoint(site.store, name, alliance.federation)
        for name, site in alliance.sites.items()
    ]


async def replace_store(alliance, checkpoints):
    await delete_prefix(alliance.store, "")
    await rebuild_alliance_store(alliance.store, alliance.federation, checkpoints)
    alliance.driver = alliance.create_driver()


async def run_until_new_record(alliance):
    """Drive the round until one site appends a record. Return whether the round ended instead."""
    is_appended = asyncio.Event()

    async def intercept(site, request):
        async with lock:
            record_count = site.participant.log.record_count
            reply = await site.participant.handle(request)
            if site.participant.log.record_count > record_count:
                is_appended.set()
                round_task.cancel()
                await asyncio.Future()
            return reply

    lock, alliance.intercept = asyncio.Lock(), intercept
    round_task = asyncio.create_task(alliance.driver.run_round())
    await asyncio.wait([round_task])
    return not is_appended.is_set()


@pytest.mark.parametrize(
    ("record_count", "has_verifiers"), [(3, False), (8, False), (13, False), (1, True)]
)
async def test_loss_at_any_site_record_spends_nothing_twice(
    monkeypatch, record_count, has_verifiers
):
    """With 3, all sites hold each entry. Otherwise some lack a step."""
    alliance = create_alliance(privacy=PrivacySettings(max_colluder_count=2 - has_verifiers))
    monkeypatch.setattr(sum_proofs, "MIN_SAVED_BYTES", 1)
    await alliance.run_next_round()
    labels = await alliance.finish_queues()
    await alliance.rounds.start_round()
    for count in itertools.count(1):
        if await run_until_new_record(alliance):
            break
        if count % record_count == 0:
            await replace_store(alliance, await read_checkpoints(alliance))
    alliance.intercept = None
    assert (await alliance.rounds.get_round(1)).state == "committed"
    await alliance.run_next_round()
    for name, site in alliance.sites.items():
        assert await get_label_versions(site, labels[name]) == {2}
        assert await list_audit_violations(site) == []
    assert len(await ModelRegistry(alliance.store).list_lineages(10)) == 2


async def test_rebuild_and_restore_at_once():
    alliance = create_alliance()
    observer, site = RecordObserver(alliance), alliance.sites["a"]
    await alliance.run_next_round()
    backup = [item async for item in iterate_items(site.store, "")]
    await observer.run_rounds(1)
    await delete_prefix(site.store, "")
    await restore_store(site.store, backup, pool_sequence=1)
    site.participant = site.create_participant()
    await replace_store(alliance, await read_checkpoints(alliance))
    await alliance.driver.run_round()
    await observer.run_rounds(1)
    assert await site.models.get_latest_version() == 3
    await observer.check_spend(site)


async def test_checkpoints_are_equal_at_all_sites():
    alliance = create_alliance()
    await alliance.run_next_round()
    checkpoints = await read_checkpoints(alliance)
    assert len({codec.encode(replace(item, site="")) for item in checkpoints}) == 1


async def test_sites_refuse_a_rebuild_from_old_checkpoints():
    alliance = create_alliance()
    await alliance.run_next_round()
    old_checkpoints = await read_checkpoints(alliance)
    await alliance.run_next_round()
    with pytest.raises(ConflictError, match="out of date"):
        await rebuild_alliance_store(alliance.store, alliance.federation, old_checkpoints)
    await replace_store(alliance, old_checkpoints)
    (await alliance.start_blocked_round()).cancel()
    assert "diverged_log" in (await alliance.driver.get_status()).waiting_reasons.values()
    await replace_store(alliance, await read_checkpoints(alliance))
    assert (await alliance.run_next_round()).round_index == 2


async def wait_for_calls(alliance, site_name, absent_name=""):
    """Return once the driver has called `site_name` 3 times after logging the round's abort."""
    call_count, is_complete = itertools.count(1), asyncio.Event()

    async def intercept(site, request):
        if site.name == site_name and not alliance.driver.log.state.round and next(call_count) == 3:
            is_complete.set()
        if site.name == absent_name:
            raise UnavailableError(f"{site.name} is cut off")
        return await site.participant.handle(request)

    alliance.intercept = intercept
    await asyncio.wait_for(is_complete.wait(), 60)


@pytest.mark.parametrize("is_evicted", [False, True])
async def test_restarted_coordinator_delivers_its_abort_after_a_return_or_eviction(is_evicted):
    alliance = create_alliance(tuple(map(create_member, "abcd")))
    await alliance.run_next_round()
    alliance.cut_off("d", BarrierQuery)
    (await alliance.start_blocked_round()).cancel()
    await abort_after_restart(alliance, "d")
    if is_evicted:
        members = alliance.federation.members[:3]
        alliance.federation = replace(alliance.federation, members=members, evicted_sites=("d",))
    else:
        alliance.intercept = None
    assert (await alliance.run_next_round()).state == "committed"


async def abort_after_restart(alliance, absent_name):
    alliance.driver = alliance.create_driver()
    alliance.cut_off(absent_name)
    blocked_round = await alliance.start_blocked_round()
    await alliance.rounds.request_abort(alliance.driver.log.state.round_index)
    await wait_for_calls(alliance, absent_name, absent_name)
    blocked_round.cancel()


async def test_rolled_back_coordinator_that_aborts_can_be_rebuilt():
    alliance, copies = create_alliance(), []

    async def intercept(site, request):
        entry_count = alliance.driver.log.record_count
        if entry_count == 1:
            copies.append(MemoryStore(await alliance.store.list_items("")))
        if entry_count == 2 and site.name != "a":
            raise UnavailableError(f"{site.name} is cut off")
        return await site.participant.handle(request)

    alliance.intercept = intercept
    (await alliance.start_blocked_round()).cancel()
    alliance.store, alliance.rounds = copies[0], RoundRegistry(copies[0])
    await abort_after_restart(alliance, "a")
    calls = alliance.run_next_round(), alliance.driver.check_site("b")
    tasks = list(map(asyncio.create_task, calls))
    await wait_for_calls(alliance, "a")
    assert alliance.driver.waiting_reasons["a"] == "diverged_log"
    assert all(site.participant.log.state.public.round for site in alliance.sites.values())
    for task in tasks:
        task.cancel()
    await replace_store(alliance, await read_checkpoints(alliance))
    assert (await alliance.run_next_round()).model_version == 1


async def test_incomplete_foreign_or_forked_checkpoints_are_refused():
    alliance = create_alliance()
    await alliance.run_next_round()
    federation, (*others, last) = alliance.federation, await read_checkpoints(alliance)
    with pytest.raises(InvalidInputError, match="of c are missing"):
        await rebuild_alliance_store(MemoryStore(), federation, others)
    foreign = replace(federation, members=tuple(map(create_member, "xyz")))
    with pytest.raises(InvalidInputError, match="another federation"):
        await rebuild_alliance_store(MemoryStore(), foreign, [*others, last])
    forked = replace(last, state=replace(last.state, head_digest=b"fork"))
    with pytest.raises(ConflictError, match="of c differs"):
        await rebuild_alliance_store(MemoryStore(), federation, [*others, forked])


async def test_checkpoints_are_accepted_after_all_sites_rotate_their_keys():
    alliance = create_alliance()
    await alliance.run_next_round()
    members = [replace(create_member(name * 2), name=name) for name in alliance.sites]
    alliance.federation = replace(alliance.federation, members=tuple(members))
    checkpoints = await read_checkpoints(alliance)
    state = await rebuild_alliance_store(MemoryStore(), alliance.federation, checkpoints)
    assert state.head_digest == checkpoints[0].state.head_digest
