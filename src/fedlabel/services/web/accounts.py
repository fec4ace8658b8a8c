"""The accounts of one organization. Only the hashes of their tokens are stored."""

import asyncio
import time
from collections.abc import Callable, Sequence

import msgspec

from fedlabel.core import codec
from fedlabel.errors import ConflictError, NotFoundError
from fedlabel.services.web.concurrency import CoalescedRead, TokenBucket
from fedlabel.services.web.problems import UnauthorizedError
from fedlabel.storage.node.config import InitialToken, TokenRole, generate_token, hash_token
from fedlabel.storage.store.interface import ABSENT, Store

MAX_ACCOUNT_COUNT = 2000
REQUESTS_PER_SECOND = 1000
"""The sustained rate of each account at each replica. Bursts may be twice as large."""
FAILED_SIGN_INS_PER_SECOND = 100
CACHE_SECONDS = 1.0
_TABLE_KEY = "accounts"

Account = InitialToken


class _AccountTable(msgspec.Struct, frozen=True):
    """The changes relative to the initial tokens in the node configuration."""

    added: tuple[Account, ...] = ()
    revoked_initial_hashes: frozenset[str] = frozenset()


class AccountRegistry:
    """Authenticates tokens from a cache of the stored table, at most `CACHE_SECONDS` old."""

    def __init__(self, store: Store, initial_accounts: Sequence[Account]) -> None:
        self._store = store
        self._initial_accounts = tuple(initial_accounts)
        self._accounts_by_hash: dict[str, Account] = {}
        self._cache_expiry_time = 0.0
        self._refresh = CoalescedRead(self._refresh_cache)
        self._request_buckets: dict[str, TokenBucket] = {}
        self._failure_bucket = TokenBucket(FAILED_SIGN_INS_PER_SECOND, "unknown tokens")

    async def authenticate_token(self, token: str) -> Account:
        """Return the account of `token`, and count the request against its rate limit."""
        token_hash = hash_token(token)
        remaining_seconds = self._cache_expiry_time - time.monotonic()
        if remaining_seconds <= 0:
            await self._refresh.read()
        elif token_hash not in self._accounts_by_hash:
            self._failure_bucket.take_token()
            await self._refresh.read()
        elif remaining_seconds < CACHE_SECONDS / 2:
            # Under steady traffic the cache never expires, so no request waits for the store.
            self._refresh.start_read()
        account = self._accounts_by_hash.get(token_hash)
        if account is None:
            raise UnauthorizedError("the token is unknown here or has been revoked")
        if account.name not in self._request_buckets:
            self._request_buckets[account.name] = TokenBucket(REQUESTS_PER_SECOND, "requests")
        self._request_buckets[account.name].take_token()
        return account

    async def list_accounts(self) -> list[Account]:
        table, _ = await self._read_table()
        return self._get_active_accounts(table)

    async def add_account(
        self, name: str, role: TokenRole, replace: bool, token: str | None = None
    ) -> str:
        """Create an account and return its token. `replace` revokes the old token of `name`."""
        token = token or generate_token()
        new_account = Account(name, role, hash_token(token))

        def add(accounts: list[Account]) -> list[Account]:
            others = [account for account in accounts if account.name != name]
            if len(others) < len(accounts) and not replace and new_account not in accounts:
                raise ConflictError(f"account {name!r} exists; use replace to issue a new token")
            if any(account.token_hash == new_account.token_hash for account in others):
                raise ConflictError("token belongs to another account")
            if len(others) >= MAX_ACCOUNT_COUNT:
                raise ConflictError(f"the limit of {MAX_ACCOUNT_COUNT} accounts has been reached")
            return [*others, new_account]

        await self._update_accounts(add)
        return token

    async def remove_account(self, name: str) -> None:
        if all(account.name != name for account in await self.list_accounts()):
            raise NotFoundError(f"account {name!r} does not exist")
        await self._update_accounts(
            lambda accounts: [account for account in accounts if account.name != name]
        )

    async def _update_accounts(self, update: Callable[[list[Account]], list[Account]]) -> None:
        """Store the result of `update`, and wait until no replica's cache holds a revoked token."""
        has_revoked = False
        while True:
            table, revision = await self._read_table()
            previous = self._get_active_accounts(table)
            accounts = update(previous)
            if any(account.token_hash in table.revoked_initial_hashes for account in accounts):
                raise ConflictError("token has been revoked; generate a new one")
            if not any(account.role == "operator" for account in accounts):
                raise ConflictError("the last operator cannot be removed; add another one first")
            has_revoked |= not set(previous) <= set(accounts)
            initial = self._initial_accounts
            table = _AccountTable(
                tuple(account for account in accounts if account not in initial),
                table.revoked_initial_hashes
                | {account.token_hash for account in initial if account not in accounts},
            )
            if await self._store.commit({_TABLE_KEY: revision}, {_TABLE_KEY: codec.encode(table)}):
                break
        if has_revoked:
            await asyncio.sleep(CACHE_SECONDS)

    async def _refresh_cache(self) -> None:
        start_time = time.monotonic()
        accounts = await self.list_accounts()
        self._accounts_by_hash = {account.token_hash: account for account in accounts}
        self._cache_expiry_time = start_time + CACHE_SECONDS

    async def _read_table(self) -> tuple[_AccountTable, int]:
        item = await self._store.get(_TABLE_KEY)
        if item is None:
            return _AccountTable(), ABSENT
        return codec.decode(item.value, _AccountTable), item.revision

    def _get_active_accounts(self, table: _AccountTable) -> list[Account]:
        accounts = [*self._initial_accounts, *table.added]
        return [item for item in accounts if item.token_hash not in table.revoked_initial_hashes]
