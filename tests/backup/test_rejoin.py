"""What restored sites may conclude from their ledger replicas when they rejoin."""

import pytest
from msgspec.structs import replace

from fedlabel.core.messages import Snapshot, SyncRequest
from fedlabel.learning.settings import get_versions
from tests.support.protocol import get_label_versions
from tests.support.restores import create_backup, list_trained_units, restore_backup, start_alliance


async def restore_all_sites(alliance, replicas):
    for site in alliance.sites.values():
        await restore_backup(site, await create_backup(site), replica=replicas[site.name])


async def test_backed_up_labels_train_after_all_sites_were_restored():
    alliance, observer, site, labels = await start_alliance()
    await restore_all_sites(alliance, observer.replicas)
    await alliance.driver.check_site("a")
    units, ledger = {item.frame.unit for item in labels}, site.participant.log.state.ledger
    has_full_budget = (ledger.labels.charges == 0) & (ledger.labels.limits > 0)
    assert units <= set(ledger.labels.units[has_full_budget].tolist())
    assert ledger.retired_sequence == 0
    await observer.run_rounds(1)
    assert units <= list_trained_units(observer.answers["a"])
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
