"""The accounts of coordinators whose copies differ after `alliance rebuild`."""

import asyncio

import pytest

from fedlabel.operations.backup.accounts import recover_accounts
from fedlabel.services.web.accounts import AccountRegistry
from fedlabel.storage.node.accounts import AccountFile
from fedlabel.storage.node.config import Role
from fedlabel.storage.store.memory import MemoryStore


def create_registry(store, config):
    copies = [AccountFile(config).exchange_table]
    return AccountRegistry(store, config.initial_tokens, copies, config.key_id)


async def list_added_names(registry):
    return {account.name for account in await registry.list_accounts()} & {"old", "new"}


@pytest.fixture
async def registries(stopped_cluster):
    """The first coordinator has missed two changes, and the rebuild has read only its copy."""
    configs = [
        stopped_cluster.configs[name] for name in stopped_cluster.find_nodes(Role.COORDINATOR)
    ]
    lost_store, store = MemoryStore(), MemoryStore()
    first, second = (create_registry(lost_store, config) for config in configs)
    await first.add_account("old", "operator", replace=False)
    await second.add_account("new", "operator", replace=False)
    await second.remove_account("old")
    await recover_accounts(configs[0], store, [], are_copies_current=True)
    return [create_registry(store, config) for config in configs]


async def test_newer_copy_reaches_the_other_coordinator(registries):
    synchronization = asyncio.create_task(registries[1].synchronize_copies())
    try:
        for _ in range(1000):
            if (names := await list_added_names(registries[0])) != {"old"}:
                break
            await asyncio.sleep(0.01)
    finally:
        synchronization.cancel()
    assert names == {"new"}


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="LEAK-24: an old copy applies until the other host starts",
)
async def test_coordinator_that_starts_alone_accepts_no_revoked_token(registries):
    assert "old" not in await list_added_names(registries[0])
