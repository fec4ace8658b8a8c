"""No loss, rollback or restore of a store makes a revoked token valid again."""

import functools
import json

import pytest
from hypothesis import given, settings, strategies
from msgspec.structs import replace

from fedlabel.operations.backup.accounts import (
    add_fallback_operator,
    read_account_table,
    recover_accounts,
)
from fedlabel.services.web import accounts
from fedlabel.storage.node.accounts import AccountTable
from fedlabel.storage.node.config import InitialToken, Role, hash_token
from fedlabel.storage.store.memory import MemoryStore
from tests.support.api import send_request
from tests.support.commands import run_json_command
from tests.support.restores import create_backup, restore_backup, start_alliance
from tests.support.sites import OperatedSite

ACCOUNTS = [InitialToken(name, "operator", name) for name in "abcde"]
TABLES = strategies.builds(
    AccountTable,
    strategies.lists(strategies.sampled_from(ACCOUNTS[1:]), unique=True).map(tuple),
    strategies.frozensets(strategies.sampled_from("abcde")),
    strategies.just(0),
)


@settings(derandomize=True, deadline=None)
@given(strategies.lists(TABLES, min_size=1))
def test_merged_copies_hold_all_accounts_that_none_has_revoked(tables):
    merged = functools.reduce(AccountTable.merge_table, tables)
    added = {"a"}.union(*({item.name for item in table.added} for table in tables))
    expected = added.difference(*(table.revoked_hashes for table in tables))
    assert sorted(item.name for item in merged.list_accounts((ACCOUNTS[0],))) == sorted(expected)


async def test_dropping_old_revocations_revives_no_token(monkeypatch):
    monkeypatch.setattr(accounts, "_MAX_REVOKED_COUNT", 3)
    monkeypatch.setattr(accounts, "CACHE_SECONDS", 0.01)
    copies = []

    async def return_oldest_copy(table):
        copies.append(table)
        return copies[min(1, len(copies) - 1)]

    registry = accounts.AccountRegistry(MemoryStore(), ACCOUNTS[:2], [return_oldest_copy])
    tokens = [await registry.add_account("a", "operator", replace=True) for _ in range(10)]
    assert max(len(table.revoked_hashes) for table in copies) == 3
    last_account = await registry.authenticate_token(tokens[-1])
    assert await registry.list_accounts() == [ACCOUNTS[1], last_account]


@pytest.mark.parametrize("generation", [0, 1])
@pytest.mark.parametrize("forged_index", [0, 1])
async def test_restore_accepts_no_account_that_one_worker_has_forged(
    stopped_cluster, generation, forged_index
):
    """`a` is an initial token, `b` was added after the backup, and `c` was revoked after it."""
    config = stopped_cluster.configs[stopped_cluster.find_nodes(Role.SITE_SERVER)[0]]
    config, store = replace(config, initial_tokens=(ACCOUNTS[0],)), MemoryStore()
    backup = AccountTable((ACCOUNTS[2],), key_id=config.key_id)
    copies = [AccountTable((ACCOUNTS[1],), frozenset("c"), key_id=config.key_id)]
    forged = AccountTable(tuple(ACCOUNTS), generation=generation, key_id=config.key_id)
    copies.insert(forged_index, forged)
    assert await recover_accounts(config, store, [backup], True, copies) is None
    valid_accounts = (await read_account_table(store)).list_accounts(config.initial_tokens)
    assert set(valid_accounts) == set(ACCOUNTS[:2])


@pytest.mark.parametrize("is_restored_again", [False, True])
async def test_rollback_with_suspended_uploads_keeps_only_the_last_restores_token(
    stopped_cluster, is_restored_again
):
    """The first restore has `--workers-intact`, and the second one does not."""
    config = stopped_cluster.configs[stopped_cluster.find_nodes(Role.SITE_SERVER)[0]]
    alliance, observer, site, _ = await start_alliance()
    backup = await create_backup(site)
    await observer.run_rounds(2)
    await restore_backup(site, backup)
    token = await add_fallback_operator(site.store)
    if is_restored_again:
        config = replace(config, is_local_cluster=False)
        token = await recover_accounts(config, site.store, [], are_copies_current=False)
    await alliance.driver.check_site(site.name)
    valid_accounts = (await read_account_table(site.store)).list_accounts(config.initial_tokens)
    assert [item.token_hash for item in valid_accounts] == [hash_token(token)]


@pytest.mark.parametrize("is_local_cluster", [True, False], ids=["local_cluster", "deployment"])
def test_restore_revives_no_token(stopped_cluster, tmp_path, is_local_cluster):
    cluster, backup = stopped_cluster, tmp_path / "backup"
    site, description = OperatedSite(cluster, "site_0", tmp_path), cluster.description.sites[0]
    for name in cluster.find_nodes(site=site.name):
        cluster.update_config(replace(cluster.configs[name], is_local_cluster=is_local_cluster))
    directory = cluster.directory / site.name
    options = site.options if is_local_cluster else ("--directory", directory)

    def list_statuses(*tokens):
        cluster.start(site.servers)
        url = description.urls[1] + "/v1/session"
        return [send_request(cluster, "GET", url, token).status for token in tokens]

    cluster.start(cluster.find_nodes(site=site.name))
    revoked_tokens = description.expert_tokens[0], site.client.add_account("early", "expert")
    site.run_command("backup", backup)
    site.client.remove_account("expert_0")
    later_token = site.client.add_account("early", "expert", replace=True)

    site.erase_nodes(Role.SITE_SERVER)
    site.erase_nodes(Role.SITE_STORE)
    run_json_command("restore", backup, "--workers-intact", *options)
    assert list_statuses(*revoked_tokens, later_token) == [401, 401, 200]
    site.erase_nodes(Role.SITE_STORE)
    assert list_statuses(*revoked_tokens, later_token) == [401, 401, 200]

    site.erase_nodes()
    run_json_command("restore", backup, *options)
    assert list_statuses(*revoked_tokens) == [401, 401]
    if not is_local_cluster:
        new_token = json.loads((directory / "client.json").read_text())["operator_token"]
        assert list_statuses(description.operator_token, new_token) == [401, 200]
        site.erase_nodes()
        run_json_command("restore", backup, "--keep-tokens", *options)
        assert list_statuses(description.expert_tokens[1], later_token) == [200, 401]
