"""The accounts of one organization. Only the hashes of their tokens are stored."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence

from fedlabel.core import codec
from fedlabel.errors import ConflictError, InvalidInputError, NotFoundError, UnavailableError
from fedlabel.services.web.concurrency import CoalescedRead, TokenBucket, run_periodically
from fedlabel.services.web.documents import convert_time
from fedlabel.services.web.problems import UnauthorizedError
from fedlabel.storage.node.accounts import ACCOUNTS_KEY, UNREAD_COPIES_PREFIX, AccountTable
from fedlabel.storage.node.clock import Clock
from fedlabel.storage.node.config import InitialToken, TokenRole, generate_token, hash_token
from fedlabel.storage.node.sso_settings import SsoSettings
from fedlabel.storage.store.interface import ABSENT, Store

MAX_ACCOUNT_COUNT = 2000
REQUESTS_PER_SECOND = 1000
"""The sustained rate of each account at each replica. Bursts may be twice as large."""
FAILED_SIGN_INS_PER_SECOND = 100
CACHE_SECONDS = 1.0
_SYNCHRONIZATION_SECONDS = 5.0
_MAX_REVOKED_COUNT = 5000
SESSION_PREFIX = "sso:"
"""Starts the name of each session of single sign-on. One name can have several sessions."""
_MAX_SESSIONS_PER_NAME = 20
_MAX_ENDED_SESSION_COUNT = 100
"""Every upload reads the table, so it must stay small."""

Account = InitialToken
TableExchange = Callable[[AccountTable], Awaitable[AccountTable]]
"""Merges a table into a copy outside the store, and returns the result."""


class AccountRegistry:
    """Authenticates tokens from a cache of the stored table, at most `CACHE_SECONDS` old.

    The table is merged with `copies`, so that a lost or rolled-back store revives no token.
    """

    def __init__(
        self,
        store: Store,
        initial_accounts: Sequence[Account],
        copies: Sequence[TableExchange] = (),
        key_id: str = "",
        node_name: str = "",
        clock: Clock = time.time,
        get_sso_settings: Callable[[], SsoSettings | None] = lambda: None,
    ) -> None:
        self._get_sso_settings = get_sso_settings
        self._clock = clock
        self._node_name = node_name
        self._unread_copies_key = UNREAD_COPIES_PREFIX + key_id
        self._has_unread_copies = True
        self._copies = copies
        self._known_table = AccountTable(key_id=key_id)
        self._known_revision = ABSENT
        self._first_exchange: asyncio.Task[None] | None = None
        self._store = store
        self._initial_accounts = tuple(initial_accounts)
        self._accounts_by_hash: dict[str, Account] = {}
        self._cache_revision = ABSENT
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
        account = self._get_cached_account(token_hash)
        if self._has_session_ended(account):
            raise UnauthorizedError(f"the session of {account.name!r} has ended; sign in again")
        if self._has_expired(account):
            raise UnauthorizedError(
                f"the token of {account.name!r} expired at {convert_time(account.expires_at)}; "
                f"an operator issues a new one with `fedlabel {account.role} add --replace`"
            )
        if account.name not in self._request_buckets:
            self._request_buckets[account.name] = TokenBucket(REQUESTS_PER_SECOND, "requests")
        self._request_buckets[account.name].take_token()
        return account

    def find_cached_account(self, token: str) -> Account | None:
        """Return the account of `token` even if it has expired. It grants no access."""
        return self._accounts_by_hash.get(hash_token(token))

    def _has_expired(self, account: Account) -> bool:
        return account.expires_at is not None and account.expires_at <= self._clock()

    def _has_session_ended(self, account: Account) -> bool:
        if account.subject is None:
            return False
        settings = self._get_sso_settings()
        is_current = settings is not None and settings.settings_id == account.sso_settings_id
        return not is_current or self._has_expired(account)

    async def confirm_account(self, account: Account, allows_cache: bool = False) -> int:
        """Return a revision of `ACCOUNTS_KEY` at which `account` is valid. A write compares it."""
        if not allows_cache:
            await self._refresh.read()
        self._get_cached_account(account.token_hash)
        return self._cache_revision

    def _get_cached_account(self, token_hash: str) -> Account:
        if token_hash not in self._accounts_by_hash:
            raise UnauthorizedError("the token is unknown here or has been revoked")
        return self._accounts_by_hash[token_hash]

    async def list_accounts(self) -> list[Account]:
        table, _ = await self._read_table()
        return table.list_accounts(self._initial_accounts)

    async def add_account(
        self,
        name: str,
        role: TokenRole,
        replace: bool,
        token: str | None = None,
        expires_at: float | None = None,
    ) -> str:
        """Create an account and return its token. `replace` revokes the old token of `name`."""
        token = token or generate_token()
        new_account = Account(name, role, hash_token(token), expires_at)
        if self._has_expired(new_account):
            raise InvalidInputError(f"expires_at {convert_time(expires_at)} is in the past")

        is_repeat = False

        def add(accounts: list[Account]) -> list[Account]:
            nonlocal is_repeat
            is_repeat = new_account in accounts
            others = [account for account in accounts if account.name != name]
            if len(others) < len(accounts) and not replace and not is_repeat:
                raise ConflictError(f"account {name!r} exists; use replace to issue a new token")
            if any(account.token_hash == new_account.token_hash for account in others):
                raise ConflictError("token belongs to another account")
            if not is_repeat and any(
                item.token_hash == new_account.token_hash for item in accounts
            ):
                raise ConflictError("another role or expires_at needs a new token")
            if len(others) >= MAX_ACCOUNT_COUNT:
                raise ConflictError(f"the limit of {MAX_ACCOUNT_COUNT} accounts has been reached")
            return [*others, new_account]

        has_revoked = await self._update_accounts(add)
        # An earlier attempt with the caller's token may have revoked the old one just now.
        await self.propagate_changes(has_revoked or (replace and is_repeat))
        return token

    async def remove_account(self, name: str) -> None:
        """No replica accepts a token of `name` afterwards, also if `NotFoundError` is raised."""
        is_listed = any(account.name == name for account in await self.list_accounts())
        if is_listed:
            await self._update_accounts(
                lambda accounts: [account for account in accounts if account.name != name]
            )
        await self.propagate_changes(has_revoked=True)
        if not is_listed:
            raise NotFoundError(f"account {name!r} does not exist")

    async def list_users(self) -> list[Account]:
        """Like `list_accounts`, with only the last valid session of each name and role."""
        accounts = [
            item for item in await self.list_accounts() if not self._has_session_ended(item)
        ]
        sessions = {(item.name, item.role): item for item in accounts if item.subject is not None}
        return [item for item in accounts if item.subject is None] + list(sessions.values())

    async def add_session(self, session: Account) -> None:
        """Every replica accepts it at once, because an unknown token forces a read."""

        def add(accounts: list[Account]) -> list[Account]:
            ended = set(filter(self._has_session_ended, accounts))
            valid = [item for item in accounts if item not in ended and item != session]
            own = [item for item in valid if item.name == session.name]
            if any(item.subject != session.subject for item in own):
                raise ConflictError(
                    f"another user is signed in as {session.name}; an operator must choose a "
                    "unique --name-claim"
                )
            if len(valid) >= MAX_ACCOUNT_COUNT:
                raise ConflictError(f"the limit of {MAX_ACCOUNT_COUNT} accounts has been reached")
            dropped = {session, *own[: 1 - _MAX_SESSIONS_PER_NAME]}
            if len(ended) >= _MAX_ENDED_SESSION_COUNT:
                dropped |= ended
            return [*(item for item in accounts if item not in dropped), session]

        await self._update_accounts(add, _MAX_ENDED_SESSION_COUNT)

    async def remove_session(self, session: Account) -> None:
        await self._update_accounts(lambda accounts: [item for item in accounts if item != session])
        await self.propagate_changes(has_revoked=True)

    async def propagate_changes(self, has_revoked: bool = False) -> None:
        """Send the stored table to the copies. With `has_revoked`, wait until all caches expire."""
        await self._read_table()
        await self._exchange_copies()
        if has_revoked:
            await asyncio.sleep(CACHE_SECONDS)

    async def synchronize_copies(self) -> None:
        """Deliver the changes that a copy has missed, until cancelled."""
        await run_periodically(
            "copying the accounts", self.synchronize_tables, _SYNCHRONIZATION_SECONDS
        )

    async def synchronize_tables(self) -> None:
        """Also store what only the copies know, since the other replica may not read them."""
        await self.propagate_changes()
        while True:
            names, names_revision = await self._list_unread_copies()
            stored, revision = AccountTable(key_id=self._known_table.key_id), ABSENT
            if item := await self._store.get(ACCOUNTS_KEY):
                stored, revision = codec.decode(item.value, AccountTable), item.revision
            writes = {}
            if (merged := stored.merge_table(self._known_table)) != stored:
                writes[ACCOUNTS_KEY] = codec.encode(merged)
            if self._node_name in names:
                writes[self._unread_copies_key] = codec.encode(sorted(names - {self._node_name}))
            expected = {ACCOUNTS_KEY: revision}
            if names:
                expected[self._unread_copies_key] = names_revision
            if not writes or await self._store.commit(expected, writes):
                return

    async def _list_unread_copies(self) -> tuple[set[str], int]:
        """Also return the list's revision. Only a rebuild adds names, while no replica runs."""
        item = await self._store.get(self._unread_copies_key) if self._has_unread_copies else None
        names = codec.decode(item.value, set[str]) if item else set()
        self._has_unread_copies = bool(names)
        return names, item.revision if item else ABSENT

    async def _exchange_copies(self) -> None:
        for exchange_table in self._copies:
            copy = await exchange_table(self._known_table)
            self._known_table = self._known_table.merge_table(copy)

    async def _update_accounts(
        self, update: Callable[[list[Account]], list[Account]], max_revoked_count: int | None = None
    ) -> bool:
        """Store the result of `update`, and return whether it has revoked a token."""
        has_revoked = False
        while True:
            table, revision = await self._read_table()
            previous = table.list_accounts(self._initial_accounts)
            accounts = update(previous)
            if any(account.token_hash in table.revoked_hashes for account in accounts):
                raise ConflictError("token has been revoked; generate a new one")
            if not any(item.role == "operator" and item.expires_at is None for item in accounts):
                raise ConflictError(
                    "the last operator whose token never expires cannot be removed; "
                    "add another one first"
                )
            has_revoked |= not set(previous) <= set(accounts)
            table = _record_changes(
                table, previous, accounts, max_revoked_count or _MAX_REVOKED_COUNT
            )
            writes = {ACCOUNTS_KEY: codec.encode(table)}
            if await self._store.commit({ACCOUNTS_KEY: revision}, writes):
                break
        self._known_table = table.merge_table(self._known_table)
        return has_revoked

    async def _refresh_cache(self) -> None:
        unread_names, _ = await self._list_unread_copies()
        if names := ", ".join(sorted(unread_names - {self._node_name})):
            raise UnavailableError(
                f"the store was rebuilt, and only {names} may know of revoked tokens; start it, or "
                "repeat `fedlabel alliance rebuild` without --coordinators-intact"
            )
        start_time = time.monotonic()
        accounts = await self.list_accounts()
        self._cache_revision = self._known_revision
        self._accounts_by_hash = {account.token_hash: account for account in accounts}
        self._cache_expiry_time = start_time + CACHE_SECONDS

    async def _read_table(self) -> tuple[AccountTable, int]:
        self._first_exchange = self._first_exchange or asyncio.create_task(self._exchange_copies())
        await asyncio.shield(self._first_exchange)
        item = await self._store.get(ACCOUNTS_KEY)
        stored = codec.decode(item.value, AccountTable) if item else AccountTable()
        self._known_table = self._known_table.merge_table(stored)
        self._known_revision = item.revision if item else ABSENT
        return self._known_table, self._known_revision


def _record_changes(
    table: AccountTable, previous: list[Account], accounts: list[Account], max_revoked_count: int
) -> AccountTable:
    """Return `table` with `accounts` active. A new generation bounds the number of revocations."""
    if len(table.revoked_hashes) >= max_revoked_count:
        return AccountTable(tuple(accounts), generation=table.generation + 1, key_id=table.key_id)
    revoked_hashes = frozenset(item.token_hash for item in set(previous) - set(accounts))
    added = tuple(set(accounts) - set(previous))
    return table.merge_table(AccountTable(added, revoked_hashes, table.generation, table.key_id))
