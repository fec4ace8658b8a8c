"""What restored sites may conclude from their ledger replicas when they rejoin."""

import asyncio
import dataclasses
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from fedlabel.core.mechanisms.sums import LabelQuery
from fedlabel.core.messages import Snapshot, SyncRequest
from fedlabel.errors import UnavailableError
from fedlabel.learning.settings import get_versions
from fedlabel.services.site.api.models import ModelApi
from fedlabel.services.site.api.services import SiteServices
from fedlabel.services.site.api.status import StatusApi
from fedlabel.services.site.labels.corrections import Correction, correct_label
from tests.support.charges import run_round
from tests.support.protocol import create_member, get_label_versions, has_query
from tests.support.restores import create_backup, list_trained_units, restore_backup, start_alliance


async def restore_all_sites(alliance, replicas):
    for site in alliance.sites.values():
        await restore_backup(site, await create_backup(site), replica=replicas[site.name])


async def test_backed_up_labels_train_after_all_sites_were_restored():
    alliance, observer, site, labels = await start_alliance()
    await restore_all_sites(alliance, observer.replicas)
    await alliance.driver.check_site("a")
    units, ledger = {item.frame.unit for item in labels}, site.participant.log.state.ledger
    assert ledger.retired_sequence == 0
    await observer.run_rounds(1)
    assert units <= list_trained_units(observer.answers["a"])
    assert await get_label_versions(site, labels) == {2}
    await observer.check_spend(site)


UNDELIVERED_STEP_XFAIL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="LOSS-15: no replica has the last step"
)


@pytest.mark.parametrize(
    "answering_names", ["abc", "bc", pytest.param("", marks=UNDELIVERED_STEP_XFAIL)]
)
async def test_labels_train_after_all_sites_were_restored_inside_a_round(answering_names):
    alliance, observer, site, labels = await start_alliance()
    backups = {name: await create_backup(other) for name, other in alliance.sites.items()}
    handle_request, stopped_names = alliance.intercept, set()

    async def stop_at_label_step(other, request):
        if not has_query(request, LabelQuery):
            return await handle_request(other, request)
        if other.name in answering_names:
            await handle_request(other, request)
        stopped_names.add(other.name)
        if stopped_names == backups.keys():
            for name, backup in backups.items():
                await restore_backup(alliance.sites[name], backup, replica=observer.replicas[name])
            alliance.intercept = handle_request
            restored_event.set()
        await restored_event.wait()
        raise UnavailableError("the site was stopped")

    alliance.intercept, restored_event = stop_at_label_step, asyncio.Event()
    assert (await run_round(alliance)).state == "aborted"
    assert site.participant.log.state.ledger.retired_sequence == 0
    answer_count = len(observer.answers["a"])
    await observer.run_rounds(1)
    trained_units = list_trained_units(observer.answers["a"][answer_count:])
    assert {item.frame.unit for item in labels} <= trained_units
    assert await get_label_versions(site, labels) == {2}
    await observer.check_spend(site)


@pytest.mark.parametrize("fault", ["older_head", "changed_state", "changed_digest"])
async def test_restored_sites_trust_no_snapshot_that_differs_from_one_replica(fault):
    alliance, observer, site, _ = await start_alliance()
    state, backup, replicas = (
        alliance.driver.log.state,
        await create_backup(site),
        dict(observer.replicas),
    )
    if fault == "changed_state":
        state = replace(state, assigned_estimate=state.assigned_estimate + 1)
    else:
        await observer.run_rounds(1)
    await restore_all_sites(alliance, replicas | {"c": observer.replicas["c"]})
    await restore_backup(site, backup, replica=replicas["a"])
    request = SyncRequest(get_versions(alliance.federation), state.head_digest)
    restore_id = (await site.participant.handle(request)).restore_id
    replies = {
        name: await alliance.call(name, replace(request, restore_id=restore_id)) for name in "bc"
    }
    if fault == "changed_digest":
        replies["c"] = replace(replies["c"], replica_digest=state.digest)
    reply = await site.participant.handle(replace(request, snapshot=Snapshot(state, replies)))
    if fault == "changed_digest":
        assert reply.status == "restored"
    else:
        ledger = site.participant.log.state.ledger
        assert ledger.retired_sequence == 1
        assert (ledger.labels.charges == ledger.labels.limits).all()


async def get_reported_epsilon(site):
    api = StatusApi(SimpleNamespace(participant=site.participant, queue=site.queue))
    return (await api.get_privacy()).epsilon_spent


async def test_restore_reports_the_exact_spend_unless_charges_were_lost():
    alliance, observer, site, _ = await start_alliance()
    old_backup, cap = await create_backup(site), alliance.federation.privacy.epsilon
    await observer.run_rounds(1)
    new_backup, spent = await create_backup(site), await get_reported_epsilon(site)
    assert spent < cap - 0.01
    for backup, has_replica, expected in [
        (new_backup, True, spent),
        (old_backup, True, spent),
        (old_backup, False, pytest.approx(cap)),
        (new_backup, True, pytest.approx(cap)),  # A reported spend never falls.
    ]:
        await restore_backup(site, backup, replica=observer.replicas["a"] if has_replica else None)
        with pytest.raises(UnavailableError):
            await get_reported_epsilon(site)
        await alliance.driver.check_site("a")
        assert await get_reported_epsilon(site) == expected


async def test_resumed_site_saves_labels_after_restoring_a_backup_from_its_suspension():
    alliance, observer, site, (label, *_) = await start_alliance(
        members=tuple(map(create_member, "abcd"))
    )
    alliance.federation = replace(alliance.federation, suspended_sites=("a",))
    for _ in range(3):
        await alliance.finish_queues(["b", "c", "d"])
        await run_round(alliance)
    assert "a" not in alliance.driver.log.state.federation.site_names
    backup = await create_backup(site)
    alliance.federation = replace(alliance.federation, suspended_sites=())
    await run_round(alliance)
    await restore_backup(site, backup, replica=observer.replicas["a"])
    await alliance.driver.check_site("a")
    correction = Correction(label.assignment_id, 1 - label.label, "operator", 0)
    assert (await correct_label(site.store, correction)).label == correction.label


async def test_suspended_site_names_its_suspension_instead_of_announcing_a_model():
    alliance, observer, site, _ = await start_alliance(members=tuple(map(create_member, "abcd")))
    alliance.federation = replace(alliance.federation, suspended_sites=("a",))
    await observer.run_rounds(1)
    uplink = Mock(get_stalled_sites=dict, get_link_states=lambda: {"coordinator": True})
    uplink.are_rounds_paused, uplink.confirm_latest_version = False, AsyncMock(return_value=3)
    fields = {
        item.name: vars(site).get(item.name)
        for item in dataclasses.fields(SiteServices)
        if item.init
    }
    fields |= {
        "uplink": uplink,
        "get_federation": site.get_federation,
        "clock": lambda: alliance.time,
    }
    services = SiteServices(**fields)
    assert "suspended" in (await services.get_outlook()).model
    with pytest.raises(UnavailableError, match=r"suspended.*--version 2"):
        await ModelApi(services).get_latest_model()


async def test_backup_after_a_commit_keeps_the_first_version():
    alliance, observer, site, labels = await start_alliance()
    await observer.run_rounds(1)
    backup = await create_backup(site)
    await observer.run_rounds(1)
    assert await get_label_versions(site, labels) == {2}
    await restore_backup(site, backup, replica=observer.replicas["a"])
    await alliance.driver.check_site("a")
    assert await get_label_versions(site, labels) == {2}
