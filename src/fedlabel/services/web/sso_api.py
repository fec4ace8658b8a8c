"""Single sign-on for the pages. A session is an expiring token, which needs no provider later."""

import re
import secrets
from datetime import datetime
from typing import Annotated, Literal

import msgspec

from fedlabel.errors import ForbiddenError, InvalidInputError, NotFoundError
from fedlabel.services.web.accounts import SESSION_PREFIX, Account, AccountRegistry
from fedlabel.services.web.concurrency import TokenBucket
from fedlabel.services.web.documents import convert_time
from fedlabel.services.web.endpoints import PUBLIC, STAFF, endpoint
from fedlabel.services.web.events import SIGN_IN, Caller, EventRecorder
from fedlabel.services.web.oidc import Identity, IdentityProvider
from fedlabel.storage.node.clock import create_clock
from fedlabel.storage.node.config import NodeConfig, TokenRole, generate_token, hash_token
from fedlabel.storage.node.sso_settings import SsoSettingsFile
from fedlabel.storage.store.event_details import select_details

CODES_PER_SECOND = 20
"""Anyone can make a replica send a code to the provider."""
_MAX_NAME_LENGTH = 60
_MISSING_GROUPS_HINT = "; an operator checks --scope and --groups-claim of `fedlabel sso enable`"

RedirectUri = Annotated[str, msgspec.Meta(max_length=2000)]
PageRole = Literal["expert", "operator", "observer"]


class SsoDescription(msgspec.Struct, frozen=True):
    logout_url: str | None
    """Where a user ends their session at the provider."""


class AuthorizationRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    redirect_uri: RedirectUri
    force_login: bool = False


class Authorization(msgspec.Struct, frozen=True):
    """Open `url`. Accept only a redirect with this `state`, and keep `code_verifier` secret."""

    url: str
    state: str
    code_verifier: str


class SessionRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The session gets the first of `roles` that the user's groups grant."""

    redirect_uri: RedirectUri
    code: Annotated[str, msgspec.Meta(pattern=r"^[\x20-\x7e]+$(?!\n)")]
    code_verifier: Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9._~-]{43,128}$(?!\n)")]
    roles: Annotated[list[PageRole], msgspec.Meta(min_length=1, max_length=3)]


class IssuedSession(msgspec.Struct, frozen=True):
    name: str
    role: TokenRole
    token: str
    expires_at: datetime | None


class SignOut(msgspec.Struct, frozen=True):
    is_revoked: bool


def _format_account_name(identity: Identity) -> str:
    """No token's account can have this name, and it is safe in a URL, a key and a spreadsheet."""
    return SESSION_PREFIX + re.sub(r"[^\w.@+-]", "_", identity.name)[:_MAX_NAME_LENGTH]


class SsoApi:
    def __init__(
        self, config: NodeConfig, accounts: AccountRegistry, events: EventRecorder
    ) -> None:
        self._settings_file = SsoSettingsFile(config)
        self._clock = create_clock(config.clock_file)
        self._accounts = accounts
        self._events = events
        self._provider: IdentityProvider | None = None
        self._code_bucket = TokenBucket(CODES_PER_SECOND, "sign-ins")

    def _get_provider(self, redirect_uri: str) -> IdentityProvider:
        if (settings := self._settings_file.get_settings()) is None:
            raise NotFoundError("single sign-on is off; see `fedlabel sso enable --help`")
        if redirect_uri not in settings.redirect_uris:
            raise InvalidInputError(
                f"redirect_uri {redirect_uri!r} is not allowed; an operator adds the address of "
                "these pages with `fedlabel sso enable --public-url`"
            )
        if self._provider is None or self._provider.settings != settings:
            self._provider = IdentityProvider(settings)
        return self._provider

    @endpoint("GET", "/v1/sso", PUBLIC)
    async def get_sso(self) -> SsoDescription | None:
        """Describe single sign-on, or give 204 if it is off."""
        settings = self._settings_file.get_settings()
        return SsoDescription(settings.logout_url) if settings else None

    @endpoint("POST", "/v1/sso/authorizations", PUBLIC, write_policy=None)
    async def create_authorization(self, body: AuthorizationRequest) -> Authorization:
        """Start a sign-in at the identity provider. Nothing is stored."""
        state, code_verifier = secrets.token_urlsafe(32), secrets.token_urlsafe(32)
        url = await self._get_provider(body.redirect_uri).create_authorization_url(
            body.redirect_uri, state, code_verifier, body.force_login
        )
        return Authorization(url, state, code_verifier)

    @endpoint("POST", "/v1/sso/sessions", PUBLIC, write_policy=None)
    async def create_session(self, caller: Caller, body: SessionRequest) -> IssuedSession:
        """Exchange the provider's authorization code for a token. A code works only once."""
        provider = self._get_provider(body.redirect_uri)
        settings, token, details = provider.settings, generate_token(), {}
        self._code_bucket.take_token()
        try:
            identity = await provider.redeem_code(body.code, body.code_verifier, body.redirect_uri)
            name, details = (
                _format_account_name(identity),
                select_details({"subject": identity.subject}),
            )
            caller = caller._replace(actor=name)
            groups = settings.groups_by_role
            roles = [role for role in body.roles if identity.groups & {*groups.get(role, ())}]
            if not roles:
                raise ForbiddenError(
                    f"{name} is in no group with the role {' or '.join(body.roles)}; the "
                    f"provider's claim {settings.groups_claim!r} has {len(identity.groups)} groups"
                    + ("" if identity.groups else _MISSING_GROUPS_HINT)
                )
        except ForbiddenError as error:
            self._events.record_refusal(caller, SIGN_IN, error, details)
            raise
        expires_at = self._clock() + settings.session_hours * 3600
        session = Account(
            name, roles[0], hash_token(token), expires_at, identity.subject, settings.settings_id
        )
        async with self._events.record_change(
            caller._replace(role=session.role), "create_session", details
        ):
            await self._accounts.add_session(session)
        return IssuedSession(name, session.role, token, convert_time(expires_at))

    @endpoint("POST", "/v1/sign-out", STAFF, write_policy=None)
    async def sign_out(self, account: Account) -> SignOut:
        """Revoke the caller's token at every replica, if single sign-on has issued it."""
        if account.subject is not None:
            await self._accounts.remove_session(account)
        return SignOut(account.subject is not None)
