"""The accounts after a restore or a rebuild. No revoked token may become valid again."""

import functools
import time
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.operations.migration.account_files import migrate_account_file
from fedlabel.storage.node.accounts import (
    ACCOUNTS_KEY,
    FALLBACK_ACCOUNTS_KEY,
    UNREAD_COPIES_PREFIX,
    AccountFile,
    AccountTable,
)
from fedlabel.storage.node.config import InitialToken, NodeConfig, generate_token, hash_token
from fedlabel.storage.store.interface import Store


async def read_account_table(store: Store) -> AccountTable:
    item = await store.get(ACCOUNTS_KEY)
    return codec.decode(item.value, AccountTable) if item else AccountTable()


def _read_account_file(config: NodeConfig) -> AccountTable:
    migrate_account_file(config)  # The node may not have run since an upgrade.
    return AccountFile(config).table


def _merge_worker_copies(
    table: AccountTable, copies: Sequence[AccountTable], initial_tokens: tuple[InitialToken, ...]
) -> AccountTable:
    """A compromised worker can forge its copy, so an account must be valid under each copy."""
    merged = functools.reduce(AccountTable.merge_table, copies, table)
    accounts = set(merged.list_accounts(initial_tokens))
    unconfirmed_hashes = frozenset(
        account.token_hash
        for copy in copies
        for account in accounts.difference(table.merge_table(copy).list_accounts(initial_tokens))
    )
    return merged.merge_table(replace(merged, revoked_hashes=unconfirmed_hashes))


async def recover_accounts(
    config: NodeConfig,
    store: Store,
    copies: Iterable[AccountTable],
    are_copies_current: bool,
    worker_copies: Sequence[AccountTable] = (),
) -> str | None:
    """Merge all copies into `store`. If they may be old, revoke all tokens and return a new one."""
    table = AccountTable(key_id=config.key_id)
    for copy in [await read_account_table(store), *copies, _read_account_file(config)]:
        table = table.merge_table(copy)
    table, token = _merge_worker_copies(table, worker_copies, config.initial_tokens), None
    if not (are_copies_current or config.is_local_cluster):
        token, table = _revoke_tokens(table, "operator")
    await store.commit({}, {ACCOUNTS_KEY: codec.encode(table), FALLBACK_ACCOUNTS_KEY: None})
    return token


async def recover_coordinator_accounts(
    configs: Sequence[NodeConfig], store: Store, are_copies_current: bool
) -> str | None:
    """Like `recover_accounts`. No token is accepted until the copies on other hosts are merged."""
    config, copies = configs[0], {item.name: _read_account_file(item) for item in configs}
    token = await recover_accounts(config, store, copies.values(), are_copies_current)
    names = [name for name, table in copies.items() if table == AccountTable()]
    value = None if token or config.is_local_cluster else codec.encode(names)
    await store.commit({}, {UNREAD_COPIES_PREFIX + config.key_id: value})
    return token


async def add_fallback_operator(store: Store) -> str:
    """Return a new token, which alone stays valid if the copies prove to be old."""
    table = await read_account_table(store)
    token, fallback = _revoke_tokens(table, name := "restore-operator")
    earlier = frozenset(item.token_hash for item in table.added if item.name == name)
    table = table.merge_table(AccountTable(fallback.added, earlier, table.generation, table.key_id))
    writes = {ACCOUNTS_KEY: codec.encode(table), FALLBACK_ACCOUNTS_KEY: codec.encode(fallback)}
    await store.commit({}, writes)
    return token


def _revoke_tokens(table: AccountTable, operator_name: str) -> tuple[str, AccountTable]:
    operator = InitialToken(operator_name, "operator", hash_token(token := generate_token()))
    # The system time also supersedes the generation of a copy that was not read.
    generation = max(table.generation + 1, time.time_ns())
    return token, AccountTable((operator,), generation=generation, key_id=table.key_id)
