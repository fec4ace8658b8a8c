"""The endpoints that site servers and coordinators both have."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from datetime import datetime
from typing import Annotated

import msgspec

from fedlabel.core.federation import ExtractorSettings, Federation
from fedlabel.services.web.accounts import SESSION_PREFIX, Account, AccountRegistry, TableExchange
from fedlabel.services.web.concurrency import CoalescedRead
from fedlabel.services.web.documents import convert_time
from fedlabel.services.web.endpoints import ANY_ACCOUNT, CAMERA, OPERATOR, PUBLIC, Page, endpoint
from fedlabel.services.web.events import EventRecorder
from fedlabel.services.web.fencing import get_request_fence
from fedlabel.services.web.node_health import NodeHealth, list_node_warnings, probe_nodes
from fedlabel.storage.node.accounts import AccountFile
from fedlabel.storage.node.clock import create_clock
from fedlabel.storage.node.config import NodeConfig, TokenRole
from fedlabel.storage.node.sso_settings import SsoSettingsFile
from fedlabel.storage.store.interface import Store

# The lookahead rejects a trailing newline, which Python's `$` accepts.
AccountName = Annotated[
    str, msgspec.Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9_.@+-]*$(?!\n)", max_length=64)
]
SessionOrAccountName = Annotated[
    str, msgspec.Meta(pattern=rf"^({SESSION_PREFIX})?[\w.@+-]+$(?!\n)", max_length=64)
]


class Health(msgspec.Struct, frozen=True):
    node: str


class NodeReport(msgspec.Struct, frozen=True):
    warnings: list[str]
    nodes: list[NodeHealth]


class Session(msgspec.Struct, frozen=True, omit_defaults=True):
    name: str
    role: TokenRole
    site: str | None
    classes: tuple[str, ...]
    feature_count: int
    extractor: ExtractorSettings | None = None
    image_directory: str | None = None
    """Only for an operator or a camera, whose frame ids are relative to it."""
    feature_names: tuple[str, ...] = ()
    image_buckets: tuple[str, ...] = ()


class AccountItem(msgspec.Struct, frozen=True, omit_defaults=True):
    name: str
    role: TokenRole
    expires_at: datetime | None = None


class AccountRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: AccountName
    role: TokenRole = "expert"
    replace: bool = False
    token: Annotated[str, msgspec.Meta(pattern=r"^fedlabel_[A-Za-z0-9_-]{43}$(?!\n)")] | None = None
    expires_at: Annotated[datetime, msgspec.Meta(tz=True)] | None = None


class IssuedToken(AccountItem, frozen=True, kw_only=True):
    token: str


class CommonApi:
    """`check_dependencies` raises while anything that writes or rounds need is missing."""

    def __init__(
        self,
        config: NodeConfig,
        get_federation: Callable[[], Federation],
        store: Store,
        events: EventRecorder,
        check_dependencies: Callable[[], Awaitable[None]],
        account_copies: Sequence[TableExchange] = (),
    ) -> None:
        copies = [AccountFile(config).exchange_table, *account_copies]
        self.accounts = AccountRegistry(
            store,
            config.initial_tokens,
            copies,
            config.key_id,
            config.name,
            create_clock(config.clock_file),
            SsoSettingsFile(config).get_settings,
        )
        self._config = config
        self._get_federation = get_federation
        self.store = store
        self.events = events
        self._check_dependencies = check_dependencies
        self._nodes = CoalescedRead(lambda: probe_nodes(config))

    async def run_maintenance(self) -> None:
        """Copy the accounts and write the security log, until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.accounts.synchronize_copies())
            tasks.create_task(self.events.run_maintenance())

    @endpoint("GET", "/health", PUBLIC)
    async def check_health(self) -> Health:
        """Succeed if this replica reaches its store, and so can serve clients."""
        await self.store.get("health")
        return Health(self._config.name)

    @endpoint("GET", "/health/ready", PUBLIC)
    async def check_readiness(self) -> Health:
        """Succeed if this replica can write to its store, and has every link and shard."""
        await self._check_dependencies()
        return await self.check_health()

    @endpoint("GET", "/health/nodes", PUBLIC)
    async def check_nodes(self) -> NodeReport:
        """Probe this organization's servers and store members.

        It needs no token, because tokens cannot be verified while the store has no quorum.
        """
        nodes = await self._nodes.read()
        return NodeReport(list(list_node_warnings(nodes)), nodes)

    @endpoint("GET", "/v1/session", ANY_ACCOUNT)
    async def get_session(self, account: Account) -> Session:
        """Describe the caller and the labeling task."""
        federation = self._get_federation()
        site = self._config.site
        directory = self._config.image_directory if account.role in CAMERA else None
        return Session(
            account.name,
            account.role,
            site,
            federation.classes,
            federation.feature_count,
            extractor=federation.extractor,
            image_directory=str(directory) if directory else None,
            feature_names=federation.feature_names,
            image_buckets=self._config.image_buckets if account.role in CAMERA else (),
        )

    @endpoint("GET", "/v1/accounts", OPERATOR)
    async def list_accounts(self) -> Page[AccountItem]:
        """List the accounts whose tokens are not revoked, and the users who are signed in."""
        accounts = await self.accounts.list_users()
        items = [
            AccountItem(item.name, item.role, convert_time(item.expires_at)) for item in accounts
        ]
        return Page(items, None)

    @endpoint("POST", "/v1/accounts", OPERATOR)
    async def add_account(self, body: AccountRequest) -> IssuedToken:
        """Create an account. Its token is returned only this once.

        With `replace`, an existing account gets a new token and the old one is revoked. A caller
        that must survive a lost reply sends its own `token`, made of 256 random bits.
        """
        expires_at = body.expires_at.timestamp() if body.expires_at else None
        token = await self.accounts.add_account(
            body.name, body.role, body.replace, body.token, expires_at
        )
        return IssuedToken(body.name, body.role, body.expires_at, token=token)

    @endpoint("DELETE", "/v1/accounts/{name}", OPERATOR)
    async def remove_account(self, name: SessionOrAccountName) -> None:
        """Revoke an account's token, or all sessions of a user, at every replica. Labels stay."""
        if get_request_fence().is_repeat:
            await self.accounts.propagate_changes(has_revoked=True)
        else:
            await self.accounts.remove_account(name)
