"""Rebuilding the alliance store. tests/faults/test_total_rollback.py runs the commands."""

import asyncio
import itertools

import pytest
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.errors import ConflictError, InvalidInputError
from fedlabel.operations.backup.alliance import read_checkpoint, rebuild_alliance_store
from fedlabel.operations.backup.bulk_writes import delete_prefix
from fedlabel.services.protocol.models import ModelRegistry
from fedlabel.storage.store.memory import MemoryStore
from tests.support.protocol import create_alliance, create_member, label_queue, read_site_records


async def read_checkpoints(alliance):
    return [await read_checkpoint(site.store, name) for name, site in alliance.sites.items()]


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


async def test_loss_after_every_site_record_changes_no_record():
    expected, actual = create_alliance(), create_alliance()
    rebuild_count = 0
    for _ in range(3):
        await expected.run_round(is_scheduled=False)
        await actual.rounds.start_round()
        while not await run_until_new_record(actual):
            await replace_store(actual, await read_checkpoints(actual))
            rebuild_count += 1
        for site in itertools.chain(expected.sites.values(), actual.sites.values()):
            await label_queue(site)
    assert rebuild_count == 3 * expected.driver.log.record_count
    for name, site in actual.sites.items():
        records = await read_site_records(site), await read_site_records(expected.sites[name])
        assert codec.compute_digest(records[0]) == codec.compute_digest(records[1])
    assert [item.model_version for item in (await actual.rounds.list_rounds())[0]] == [3, 2, 1]
    assert len(await ModelRegistry(actual.store).list_lineages(10)) == 3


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
    assert (await alliance.run_next_round()).model_version == 3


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
