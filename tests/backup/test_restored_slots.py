"""A restore keeps the weights and discards of padded draws, and the day's claim allowance."""

import numpy as np
import pytest

from fedlabel.core.accounting import FULL_WEIGHT
from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.services.site.import_registration import list_blocked_units
from fedlabel.storage.pool.interface import Frame
from tests.support.charges import RecordObserver, run_round
from tests.support.protocol import MIDNIGHT, create_alliance, label_queue
from tests.support.restores import create_backup, restore_backup


async def start_scheduled_alliance():
    """Return an alliance that has run no round, its observer, and site a."""
    alliance = create_alliance(is_scheduled=True, daily_label_budget=660)
    return alliance, RecordObserver(alliance), alliance.sites["a"]


def get_ledger(site):
    return site.participant.log.state.ledger


def get_reduced_weights(site):
    table = get_ledger(site).reduced_weights
    return dict(zip(table.units.tolist(), table.weights.tolist(), strict=True))


def get_account_weights(site, units):
    accounts = get_ledger(site).labels
    return accounts.get_values(accounts.weights, np.array(units, np.uint64)).tolist()


async def restore_and_rejoin(alliance, site, backup, replica):
    await restore_backup(site, backup, replica=replica)
    await alliance.driver.check_site(site.name)
    assert site.participant.log.state.restore is None


@pytest.mark.parametrize("source", ["store", "replica"])
async def test_restore_keeps_the_weights_of_fillers_and_the_discards(source):
    alliance, observer, site = await start_scheduled_alliance()
    backup = await create_backup(site)
    await run_round(alliance)
    expected = get_reduced_weights(site)
    discarded = {unit for unit, weight in expected.items() if not weight}
    fillers = sorted(expected.keys() - discarded)
    assert discarded and fillers
    if source == "store":
        await restore_and_rejoin(alliance, site, await create_backup(site), None)
    else:
        await restore_and_rejoin(alliance, site, backup, observer.replicas["a"])
    assert get_ledger(site).retired_sequence == 0
    assert get_reduced_weights(site) == expected
    assert set((await list_blocked_units(site.store, site.participant)).tolist()) == discarded

    frames = [Frame(unit, str(unit), np.ones(4, np.float32)) for unit in fillers]
    assert await site.queue.import_labels([(frame, 0) for frame in frames]) == len(fillers)
    await observer.run_rounds(2)
    assert get_account_weights(site, fillers) == [expected[unit] for unit in fillers]
    await alliance.set_time(MIDNIGHT + SECONDS_PER_DAY)
    await observer.run_rounds(2)
    picks, _ = await site.queue.list_assignments()
    new_units = {pick.frame.unit for pick in picks if pick.round_index > 0}
    assert new_units and new_units.isdisjoint(expected)


@pytest.mark.parametrize("has_replica", [False, True])
@pytest.mark.parametrize("lost_round_count", [0, 1])
async def test_labels_of_a_backup_keep_their_weights(has_replica, lost_round_count):
    alliance, observer, site = await start_scheduled_alliance()
    await run_round(alliance)
    labels = await label_queue(site)
    units, expected = [item.frame.unit for item in labels], [item.weight for item in labels]
    assert min(expected) < FULL_WEIGHT == max(expected)
    backup = await create_backup(site)
    await observer.run_rounds(lost_round_count)
    await restore_and_rejoin(
        alliance, site, backup, observer.replicas["a"] if has_replica else None
    )
    await observer.run_rounds(2)
    assert get_account_weights(site, units) == expected
    await observer.check_spend(site)


async def count_claims_of_a_day(alliance, site):
    """Take all slots of four rounds, which is more than a day's draws."""
    claim_count = 0
    for _ in range(4):
        await run_round(alliance)
        claim_count += len((await alliance.finish_queues())[site.name])
    return claim_count


@pytest.mark.parametrize("has_replica", [False, True])
@pytest.mark.parametrize("lost_claims", ["batch", "backlog", "backlog before the first round"])
async def test_restored_site_cannot_exceed_the_allowance_of_the_day(lost_claims, has_replica):
    alliance, observer, site = await start_scheduled_alliance()
    await run_round(alliance)
    allowance = alliance.driver.log.state.batch.sites["a"].claim_allowance
    backup = await create_backup(site)
    if lost_claims != "batch":
        await alliance.set_time(MIDNIGHT + SECONDS_PER_DAY)
    if lost_claims == "backlog":
        await run_round(alliance)
    lost_count = len(await label_queue(site, time=alliance.time))
    await restore_and_rejoin(
        alliance, site, backup, observer.replicas["a"] if has_replica else None
    )
    later_count = await count_claims_of_a_day(alliance, site)
    assert 0 < lost_count <= allowance - later_count
    assert later_count or get_ledger(site).retired_sequence


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="STALL-145: the slots are dropped")
async def test_experts_get_the_unclaimed_frames_after_a_restore():
    """The last claims may be lost, so a kept slot could show its frame a second time."""
    alliance, _, site = await start_scheduled_alliance()
    await run_round(alliance)
    queued, _ = await site.queue.list_assignments()
    if not queued:
        pytest.fail("the round has queued no frame")
    await restore_and_rejoin(alliance, site, await create_backup(site), None)
    assert await label_queue(site)
