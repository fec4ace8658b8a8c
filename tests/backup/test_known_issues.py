"""Open bugs of restore and rollback. Each test asserts the promised behavior."""

import pytest

from fedlabel.core.mechanisms.reservation import ReservationQuery
from fedlabel.services.protocol.models import ModelRegistry
from tests.support.protocol import MIDNIGHT, create_alliance, upload_frames
from tests.support.restores import create_backup, list_trained_units, restore_backup, start_alliance


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LOSS-15: the labels are retired")
async def test_backed_up_labels_train_after_all_sites_were_restored():
    alliance, observer, _, labels = await start_alliance()
    for site in alliance.sites.values():
        await restore_backup(site, await create_backup(site), replica=observer.replicas[site.name])
        upload_frames(site, 1500, seed=ord(site.name))
    await observer.run_rounds(2)
    assert {item.frame.unit for item in labels} <= list_trained_units(observer.answers["a"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LOSS-16: reserved picks are dropped")
async def test_picks_that_were_reserved_before_midnight_are_released():
    alliance = create_alliance()
    alliance.time = MIDNIGHT - 1800
    alliance.cut_off("b", ReservationQuery)
    blocked_round = await alliance.start_blocked_round()
    alliance.time, alliance.intercept = MIDNIGHT + 3600, None
    assert (await blocked_round).releases_picks


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LOSS-20: only the last is saved")
async def test_restored_site_lists_the_versions_published_after_its_backup():
    alliance, observer, site, _ = await start_alliance()
    backup = await create_backup(site)
    await observer.run_rounds(2)
    await restore_backup(site, backup, replica=observer.replicas["a"])
    await alliance.driver.check_site("a")
    lineages = await ModelRegistry(site.store).list_lineages(limit=10)
    assert [lineage.version for lineage in lineages] == [3, 2, 1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-26: the cap is reported")
async def test_restore_with_an_exact_ledger_reports_the_exact_spend():
    alliance, observer, site, _ = await start_alliance()
    expected = (await site.participant.get_privacy_report()).epsilon_spent
    await restore_backup(site, await create_backup(site), replica=observer.replicas["a"])
    await alliance.driver.check_site("a")
    assert (await site.participant.get_privacy_report()).epsilon_spent == expected
