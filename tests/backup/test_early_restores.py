"""Restores at a site that is in no round, and restores of another federation's backup."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from fedlabel.core.messages import Snapshot, SyncRequest
from fedlabel.errors import ConflictError, InvalidInputError
from fedlabel.learning.settings import get_versions
from fedlabel.operations.backup.store import StagedRestore
from fedlabel.services.site.labels.corrections import Correction, correct_label
from fedlabel.services.site.rounds.snapshots import has_lost_steps
from fedlabel.services.worker.manifest import Manifest
from fedlabel.storage.pool.interface import Frame
from fedlabel.tools.simulation.in_process import InProcessSite
from tests.support.charges import RecordObserver, run_round
from tests.support.protocol import (
    FEATURE_COUNT,
    create_alliance,
    create_member,
    get_label_versions,
    label_queue,
    list_assignments,
    upload_frames,
)
from tests.support.restores import create_backup, restore_backup, start_alliance


async def prepare_join():
    """Return an alliance at version 2, and a site with one label that joins in the next round."""
    alliance = create_alliance()
    for _ in range(2):
        await alliance.run_next_round()
        await alliance.finish_queues()
    alliance.federation = replace(alliance.federation, members=tuple(map(create_member, "abcd")))
    site = alliance.sites["d"] = InProcessSite("d", alliance)
    upload_frames(site, 3000, seed=9)
    await site.queue.import_labels([(Frame(1, "1", np.ones(FEATURE_COUNT, np.float32)), 1)])
    return alliance, site


@pytest.mark.parametrize(("round_count", "has_replica"), [(1, False), (3, False), (3, True)])
async def test_backup_from_before_the_join_gives_its_label_the_right_version(
    round_count, has_replica
):
    alliance, site = await prepare_join()
    backup, observer = await create_backup(site), RecordObserver(alliance)
    await run_round(alliance)
    await observer.run_rounds(round_count - 1)
    await restore_backup(site, backup, replica=observer.replicas["d"] if has_replica else None)
    await alliance.driver.check_site("d")
    (label,), _ = await site.queue.list_labels()
    assert label.first_model_version == 3


async def test_site_that_is_restored_before_it_joins_keeps_its_pool_and_labels():
    alliance, site = await prepare_join()
    await restore_backup(site, await create_backup(site), is_store_lost=False)
    assert (await alliance.run_next_round()).model_version == 3
    (label,), _ = await site.queue.list_labels()
    assert label.first_model_version == 3
    assert site.participant.log.state.ledger.retired_sequence == 0
    assert await label_queue(site)


async def test_former_member_has_lost_steps_in_a_state_from_store_format_1():
    alliance = create_alliance(tuple(map(create_member, "abcd")), frame_count=0)
    await alliance.run_next_round()
    roster = replace(alliance.federation, members=alliance.federation.members[:3])
    state = replace(alliance.driver.log.state, federation=roster, departure_indexes={})
    request = SyncRequest(get_versions(roster), state.head_digest, snapshot=Snapshot(state, {}))
    await restore_backup(alliance.sites["d"], [])
    assert has_lost_steps("d", await alliance.sites["d"].participant.log.refresh(), request)


async def test_first_round_picks_after_all_sites_were_restored():
    alliance = create_alliance()
    for site in alliance.sites.values():
        await restore_backup(
            site, await create_backup(site), is_store_lost=False, accepts_uploads=True
        )
    async with asyncio.timeout(60):
        assert (await alliance.run_next_round()).model_version == 1
    assert all((await alliance.finish_queues()).values())


async def test_pools_are_retired_if_no_site_can_tell_that_no_round_has_run():
    alliance = create_alliance()
    for site in alliance.sites.values():
        await restore_backup(site, await create_backup(site))
    upload_frames(site, 1500, seed=9)
    async with asyncio.timeout(60):
        assert (await alliance.run_next_round()).model_version == 1
    assert {item.frame.frame_id[0] for item in await list_assignments(alliance)} == {"9"}


@pytest.mark.parametrize("is_store_lost", [False, True])
async def test_backup_of_another_federation_is_refused(is_store_lost):
    backups = []
    for names in "xyz", "abc":
        alliance = create_alliance(tuple(map(create_member, names)), frame_count=0)
        await alliance.run_next_round()
        backups.append(await create_backup(alliance.sites[names[0]]))
    restore = StagedRestore(backups[0], [] if is_store_lost else backups[1])
    known_keys = {member.masking_key for member in alliance.federation.members}
    with pytest.raises(InvalidInputError, match="another federation"):
        await restore.check_federation((), known_keys)
    if not is_store_lost:
        with pytest.raises(InvalidInputError, match="another federation"):
            await restore.select_newer_copy(Manifest("0123", ()), {}, {})


RESUMING_FILE_XFAIL = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="WRONG-68: no file records the suspension"
)


@pytest.mark.parametrize(
    "has_resuming_file", [False, pytest.param(True, marks=RESUMING_FILE_XFAIL)]
)
async def test_suspended_site_refuses_corrections_after_restoring_an_earlier_backup(
    has_resuming_file,
):
    alliance, observer, site, (label, *_) = await start_alliance(
        members=tuple(map(create_member, "abcd"))
    )
    backup = await create_backup(site)
    alliance.federation = replace(alliance.federation, suspended_sites=("a",))
    for _ in range(3):
        await alliance.finish_queues(["b", "c", "d"])
        await run_round(alliance)
    if has_resuming_file:
        alliance.federation = replace(alliance.federation, suspended_sites=())
    await restore_backup(site, backup, replica=observer.replicas["a"])
    await alliance.driver.check_site("a")
    correction = Correction(label.assignment_id, 1 - label.label, "operator", 0)
    with pytest.raises(ConflictError):
        await correct_label(site.store, correction)
    alliance.federation = replace(alliance.federation, suspended_sites=())
    await run_round(alliance)
    assert (await correct_label(site.store, correction)).label == correction.label


@pytest.mark.parametrize("lost_round_count", [0, 1])
async def test_site_that_is_restored_before_its_last_round_trains_a_correction(lost_round_count):
    alliance = create_alliance(tuple(map(create_member, "abcd")))
    observer, site = RecordObserver(alliance), alliance.sites["a"]
    await run_round(alliance)
    label, *_ = (await alliance.finish_queues(["a"]))["a"]
    backup = await create_backup(site)
    alliance.federation = replace(alliance.federation, suspended_sites=("a",))
    for _ in range(lost_round_count):  # The other queues keep the batch open.
        assert (await alliance.run_next_round()).model_version is None
        assert alliance.driver.log.state.leaving_sites == ("a",)
    await restore_backup(site, backup, replica=observer.replicas["a"])
    await alliance.driver.check_site("a")
    await correct_label(site.store, Correction(label.assignment_id, 1 - label.label, "operator", 0))
    await alliance.finish_queues(["b", "c", "d"])
    await run_round(alliance)
    assert await get_label_versions(site, [label]) == {2}


@pytest.mark.parametrize(
    "round_count",
    [
        1,
        pytest.param(
            0,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="STALL-54: an empty log has no roster"
            ),
        ),
    ],
)
async def test_restored_site_rejoins_when_it_connects(round_count):
    alliance = create_alliance()
    for _ in range(round_count):
        await alliance.run_next_round()
    site = alliance.sites["a"]
    await restore_backup(site, await create_backup(site), is_store_lost=False, accepts_uploads=True)
    async with asyncio.timeout(60):
        await alliance.driver.check_site("a")
    assert not (await site.participant.log.refresh()).restore
