"""A site that has skipped model versions receives them from the other members."""

import pytest
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.messages import Reply, SyncRequest, VersionTransfer
from fedlabel.errors import NotFoundError, UnavailableError
from fedlabel.learning.settings import get_versions
from fedlabel.operations.backup.bulk_writes import delete_prefix
from fedlabel.services.coordinator import version_relay
from fedlabel.services.protocol.models import Approval, ModelRegistry
from tests.support.restores import create_backup, restore_backup, start_alliance


async def list_versions(site):
    return [item.version for item in await ModelRegistry(site.store).list_lineages(limit=10)]


async def restore_site_without_version_2():
    alliance, observer, site, _ = await start_alliance()
    backup = await create_backup(site)
    await observer.run_rounds(2)
    await restore_backup(site, backup, replica=observer.replicas["a"])
    await alliance.driver.check_site("a")
    assert await list_versions(site) == [3, 1]
    return alliance, site


async def test_restored_site_lists_the_versions_published_after_its_backup():
    alliance, site = await restore_site_without_version_2()
    await delete_prefix(alliance.sites["b"].store, "models/")
    await alliance.driver.transfer_versions()
    models, expected = ModelRegistry(site.store), ModelRegistry(alliance.sites["c"].store)
    assert await models.list_lineages(limit=10) == await expected.list_lineages(limit=10)
    for version in 1, 2, 3:
        classifier = await models.get_classifier(version)
        assert codec.encode(classifier) == codec.encode(await expected.get_classifier(version))


@pytest.mark.parametrize("failing_names", ["a", "bc"])
@pytest.mark.parametrize("is_reachable", [False, True])
async def test_failed_transfer_is_retried_without_a_round(monkeypatch, failing_names, is_reachable):
    async def fail_request(other, request):
        if other.name not in failing_names:
            return await handle_request(other, request)
        if is_reachable:
            return Reply("unavailable", 0, 0, versions=request.versions)
        raise UnavailableError("the site is not connected")

    monkeypatch.setattr(version_relay, "_RETRY_SECONDS", 0)
    alliance, site = await restore_site_without_version_2()
    handle_request, alliance.intercept = alliance.intercept, fail_request
    await alliance.driver.transfer_versions()
    assert await list_versions(site) == [3, 1]
    alliance.intercept = handle_request
    await alliance.driver.transfer_versions()
    assert await list_versions(site) == [3, 2, 1]


async def test_site_refuses_a_version_that_the_coordinator_has_replaced():
    alliance, site = await restore_site_without_version_2()

    async def send_transfer(site_name, *fields):
        versions = get_versions(alliance.federation)
        return await alliance.call(
            site_name, SyncRequest(versions, b"", transfer=VersionTransfer(*fields))
        )

    second, third = await send_transfer("b", 2), await send_transfer("b", 3)
    for source in third, replace(second, model=third.model):
        assert (await send_transfer("a", 2, source)).status == "invalid_plan"
    assert await list_versions(site) == [3, 1]


async def test_expired_weights_are_not_sent_even_if_an_approval_retains_them():
    alliance, site = await restore_site_without_version_2()
    for store in alliance.sites["b"].store, alliance.sites["c"].store:
        await ModelRegistry(store).save_approval(Approval(2, "operator", 1.0))
        await delete_prefix(store, "models/arrays/")
    await alliance.driver.transfer_versions()
    assert await list_versions(site) == [3, 2, 1]
    with pytest.raises(NotFoundError):
        await ModelRegistry(site.store).get_classifier(2)
