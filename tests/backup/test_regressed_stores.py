"""Stores that lost writes, and that no operator has restored."""

import copy

import pytest

from fedlabel.storage.store.memory import MemoryStore
from tests.support.protocol import create_alliance, read_site_records


@pytest.mark.parametrize("is_empty", [False, True])
async def test_site_with_a_regressed_store_refuses_before_drawing_noise(is_empty):
    alliance = create_alliance()
    site = alliance.sites["a"]
    await alliance.run_next_round()
    backup = MemoryStore() if is_empty else copy.deepcopy(site.store)
    await alliance.run_next_round()
    vars(site.store).update(vars(backup))
    site.participant = site.create_participant()
    record_count = len(await read_site_records(site))
    (await alliance.start_blocked_round()).cancel()
    assert (await alliance.driver.get_status()).waiting_reasons == {"a": "diverged_log"}
    assert len(await read_site_records(site)) == record_count
    assert (await site.participant.get_privacy_report()).epsilon_spent == pytest.approx(8)


async def test_sites_refuse_a_regressed_coordinator():
    alliance = create_alliance()
    await alliance.run_next_round()
    backup = copy.deepcopy(alliance.store)
    await alliance.run_next_round()
    vars(alliance.store).update(vars(backup))
    alliance.driver = alliance.create_driver()
    (await alliance.start_blocked_round()).cancel()
    reasons = (await alliance.driver.get_status()).waiting_reasons
    assert reasons == dict.fromkeys("abc", "diverged_log")
