"""The accounts of coordinators whose copies differ after `alliance rebuild`."""

import asyncio

import pytest
from msgspec.structs import replace

from fedlabel.errors import UnavailableError
from fedlabel.operations.backup.accounts import recover_coordinator_accounts
from fedlabel.services.web.accounts import AccountRegistry
from fedlabel.services.web.problems import UnauthorizedError
from fedlabel.storage.node.accounts import AccountFile
from fedlabel.storage.node.config import Role
from fedlabel.storage.store.memory import MemoryStore


def create_registry(store, config):
    copies = [AccountFile(config).exchange_table]
    return AccountRegistry(store, config.initial_tokens, copies, config.key_id, config.name)


async def list_added_names(registry):
    return {account.name for account in await registry.list_accounts()} & {"old", "new"}


@pytest.fixture
def configs(stopped_cluster):
    return [
        replace(stopped_cluster.configs[name], is_local_cluster=False)
        for name in stopped_cluster.find_nodes(Role.COORDINATOR)
    ]


async def write_diverged_copies(configs):
    """Only the second coordinator's copy has the addition of "new" and the removal of "old"."""
    lost_store = MemoryStore()
    first, second = (create_registry(lost_store, config) for config in configs)
    await first.add_account("old", "operator", replace=False, token="old-token")
    await second.add_account("new", "operator", replace=False, token="new-token")
    await second.remove_account("old")


@pytest.fixture
async def registries(configs, tmp_path):
    """The first coordinator has missed two changes, and the rebuild has read only its copy."""
    await write_diverged_copies(configs)
    store = MemoryStore()
    remote = replace(configs[1], data_directory=tmp_path / "absent")
    await recover_coordinator_accounts([configs[0], remote], store, are_copies_current=True)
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


async def test_coordinator_that_starts_alone_accepts_no_revoked_token(registries):
    await registries[0].synchronize_tables()
    with pytest.raises(UnavailableError, match="may know of revoked tokens"):
        await registries[0].authenticate_token("old-token")
    await registries[1].synchronize_tables()
    for registry in registries:
        assert (await registry.authenticate_token("new-token")).name == "new"
        with pytest.raises(UnauthorizedError):
            await registry.authenticate_token("old-token")


@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
async def test_rebuild_merges_every_copy_on_its_host(configs, order):
    await write_diverged_copies(configs)
    store, ordered_configs = MemoryStore(), [configs[index] for index in order]
    await recover_coordinator_accounts(ordered_configs, store, are_copies_current=True)
    registry = create_registry(store, configs[0])
    with pytest.raises(UnauthorizedError):
        await registry.authenticate_token("old-token")
    assert (await registry.authenticate_token("new-token")).name == "new"


async def test_rebuild_that_revokes_all_tokens_needs_only_one_coordinator(configs):
    store = MemoryStore()
    for are_copies_current in True, False:
        token = await recover_coordinator_accounts(configs, store, are_copies_current)
    assert (await create_registry(store, configs[0]).authenticate_token(token)).role == "operator"


async def test_revocation_reaches_the_other_coordinator_through_a_store_without_accounts(configs):
    (initial, *_), store = configs[0].initial_tokens, MemoryStore()
    await create_registry(MemoryStore(), configs[1]).add_account(initial.name, "operator", True)
    first, second = (create_registry(store, config) for config in configs)
    await second.synchronize_tables()
    assert initial not in await first.list_accounts()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="LEAK-27: a table with another key_id is kept"
)
async def test_revocation_reaches_the_other_coordinator_after_a_rollback_across_a_rotation(configs):
    (initial, *_), store = configs[0].initial_tokens, MemoryStore()
    await create_registry(store, configs[0]).add_account("old", "operator", replace=False)
    configs = [replace(config, key_id="rotated") for config in configs]
    await create_registry(MemoryStore(), configs[1]).add_account(initial.name, "operator", True)
    first, second = (create_registry(store, config) for config in configs)
    await second.synchronize_tables()
    assert initial not in await first.list_accounts()
