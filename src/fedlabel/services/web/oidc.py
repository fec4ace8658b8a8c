"""An OpenID Connect relying party: the authorization code flow with PKCE.

It keeps no state between the two steps, so each may reach another replica. Sections refer to
OpenID Connect Core 1.0. See journal/single-sign-on.md.
"""

import ssl
import time
from collections.abc import Mapping
from typing import Annotated, Any, NamedTuple, TypeVar

import aiohttp
import msgspec
from authlib.oauth2.auth import ClientAuth
from authlib.oauth2.rfc6749.parameters import prepare_grant_uri, prepare_token_request
from authlib.oauth2.rfc7636 import create_s256_code_challenge
from authlib.oidc.core import CodeIDToken
from authlib.oidc.discovery import get_well_known_url
from joserfc import jwt
from joserfc.errors import JoseError
from joserfc.jwk import KeySet
from joserfc.jws import JWSRegistry

from fedlabel.errors import ForbiddenError, InvalidInputError, UnavailableError
from fedlabel.services.web.concurrency import CoalescedRead
from fedlabel.storage.node.proxies import find_proxy
from fedlabel.storage.node.sso_settings import SsoSettings

_REQUEST_TIMEOUT = aiohttp.ClientTimeout(total=5)
_MAX_RESPONSE_BYTES = 1024**2
_METADATA_SECONDS = 10.0
_CLOCK_SKEW_SECONDS = 120
_SIGNATURE_ALGORITHMS = [
    *(f"{family}{bits}" for family in ("RS", "PS", "ES") for bits in (256, 384, 512)),
    *("EdDSA", "Ed25519"),
]
"""Neither `none`, nor an HMAC, whose key could be confused with a public one."""

T = TypeVar("T")
HttpsUrl = Annotated[str, msgspec.Meta(pattern=r"^https://[^\s/?#]+[^\s#]*$(?!\n)")]


class ProviderMetadata(msgspec.Struct, frozen=True):
    issuer: str
    authorization_endpoint: HttpsUrl
    token_endpoint: HttpsUrl
    jwks_uri: HttpsUrl
    userinfo_endpoint: HttpsUrl | None = None
    end_session_endpoint: HttpsUrl | None = None
    scopes_supported: tuple[str, ...] = ()
    token_endpoint_auth_methods_supported: tuple[str, ...] = ("client_secret_basic",)


class _TokenResponse(msgspec.Struct, frozen=True):
    id_token: str
    access_token: Annotated[str, msgspec.Meta(pattern=r"^[\x20-\x7e]+$(?!\n)")]


class Identity(NamedTuple):
    subject: str
    name: str
    groups: frozenset[str]


def _derive_nonce(code_verifier: str) -> str:
    """Bind the ID token to the browser's secret, also at a provider that ignores PKCE (15.5.2)."""
    return create_s256_code_challenge(f"nonce.{code_verifier}")


class IdentityProvider:
    def __init__(self, settings: SsoSettings) -> None:
        self.settings = settings
        try:
            self._tls_context = ssl.create_default_context(cadata=settings.ca_certificates)
        except (ssl.SSLError, TypeError, ValueError) as error:
            raise InvalidInputError(f"the provider's CA certificate is invalid: {error}") from error
        self._metadata: ProviderMetadata | None = None
        self._metadata_expiry_time = 0.0
        self._discovery = CoalescedRead(self._fetch_metadata)

    async def _fetch_json(
        self,
        url: str,
        result_type: type[T],
        headers: Mapping[str, str] | None = None,
        form: str | None = None,
    ) -> T:
        """Send `form` by POST, or else a GET. A redirect must not receive the credentials."""
        proxy, body = find_proxy(url), b""
        try:
            async with (
                aiohttp.ClientSession(timeout=_REQUEST_TIMEOUT) as session,
                session.request(
                    "GET" if form is None else "POST",
                    url,
                    headers={"Accept": "application/json", **(headers or {})},
                    data=form,
                    allow_redirects=False,
                    ssl=self._tls_context,
                    proxy=proxy.url if proxy else None,
                    proxy_headers=proxy.headers if proxy else None,
                ) as response,
            ):
                while len(body) <= _MAX_RESPONSE_BYTES and (
                    part := await response.content.readany()
                ):
                    body += part
        except (aiohttp.ClientError, OSError) as error:
            reason = str(error) or "timeout"
            if isinstance(error, aiohttp.ClientHttpProxyError):
                reason = f"the outbound proxy answered {error.status}"
            raise UnavailableError(f"the identity provider is unreachable: {reason}") from error
        if response.status != 200:
            is_refusal = form is not None and response.status in (400, 401)
            raise (ForbiddenError if is_refusal else UnavailableError)(
                f"{url} answered {response.status}: {body[:200].decode(errors='replace')!r}"
            )
        try:
            return msgspec.json.decode(body, type=result_type)
        except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
            raise UnavailableError(f"the response of {url} is invalid: {error}") from error

    async def _fetch_metadata(self) -> ProviderMetadata:
        issuer = self.settings.issuer
        metadata = await self._fetch_json(get_well_known_url(issuer, True), ProviderMetadata)
        if metadata.issuer != issuer:  # OpenID Connect Discovery 1.0, 4.3.
            raise InvalidInputError(f"the provider's issuer is {metadata.issuer!r}, not {issuer!r}")
        self._metadata, self._metadata_expiry_time = metadata, time.monotonic() + _METADATA_SECONDS
        return metadata

    async def read_metadata(self) -> ProviderMetadata:
        if self._metadata is None or time.monotonic() > self._metadata_expiry_time:
            return await self._discovery.read()
        return self._metadata

    async def create_authorization_url(
        self, redirect_uri: str, state: str, code_verifier: str, forces_login: bool
    ) -> str:
        return prepare_grant_uri(
            (await self.read_metadata()).authorization_endpoint,
            self.settings.client_id,
            "code",
            redirect_uri,
            self.settings.scope,
            state,
            nonce=_derive_nonce(code_verifier),
            code_challenge=create_s256_code_challenge(code_verifier),
            code_challenge_method="S256",
            prompt="login" if forces_login else None,
        )

    async def redeem_code(self, code: str, code_verifier: str, redirect_uri: str) -> Identity:
        """Raise `ForbiddenError` unless the provider vouches for a user of this browser."""
        settings, metadata = self.settings, await self.read_metadata()
        tokens = await self._request_tokens(metadata, code, code_verifier, redirect_uri)
        claims = await self._verify_id_token(metadata, tokens, _derive_nonce(code_verifier))
        # With the code flow, a provider may return these claims only as UserInfo (5.4).
        if metadata.userinfo_endpoint and {settings.groups_claim, settings.name_claim} - {*claims}:
            headers = {"Authorization": f"Bearer {tokens.access_token}"}
            user = await self._fetch_json(metadata.userinfo_endpoint, dict[str, Any], headers)
            if user.get("sub") != claims["sub"]:  # 5.3.2
                raise ForbiddenError("the provider's UserInfo describes another user")
            claims = user | claims
        name, groups = claims.get(settings.name_claim), claims.get(settings.groups_claim)
        groups = groups if isinstance(groups, list) else [groups]
        return Identity(
            claims["sub"],
            name if name and isinstance(name, str) else claims["sub"],
            frozenset(group for group in groups if isinstance(group, str)),
        )

    async def _request_tokens(
        self, metadata: ProviderMetadata, code: str, code_verifier: str, redirect_uri: str
    ) -> _TokenResponse:
        method = "none"
        if self.settings.client_secret is not None:
            has_basic = "client_secret_basic" in metadata.token_endpoint_auth_methods_supported
            method = "client_secret_basic" if has_basic else "client_secret_post"
        form = prepare_token_request(
            "authorization_code", redirect_uri=redirect_uri, code=code, code_verifier=code_verifier
        )
        url, headers, form = ClientAuth(
            self.settings.client_id, self.settings.client_secret, method
        ).prepare(
            "POST",
            metadata.token_endpoint,
            {"Content-Type": "application/x-www-form-urlencoded"},
            form,
        )
        return await self._fetch_json(url, _TokenResponse, headers, form)

    async def _verify_id_token(
        self, metadata: ProviderMetadata, tokens: _TokenResponse, nonce: str
    ) -> dict[str, Any]:
        """Follow 3.1.3.7. The keys are read each time, so that a rotation needs no handling."""
        key_set: Any = await self._fetch_json(metadata.jwks_uri, dict[str, Any])
        registry = JWSRegistry(algorithms=_SIGNATURE_ALGORITHMS, strict_check_header=False)
        expected = {
            "client_id": self.settings.client_id,
            "nonce": nonce,
            "access_token": tokens.access_token,
        }
        try:
            token = jwt.decode(tokens.id_token, KeySet.import_key_set(key_set), registry=registry)
            claims = CodeIDToken(
                token.claims,
                token.header,
                {"iss": {"essential": True, "value": metadata.issuer}, "sub": {"essential": True}},
                expected,
            )
            claims.validate(leeway=_CLOCK_SKEW_SECONDS)
            audiences = claims["aud"] if isinstance(claims["aud"], list) else [claims["aud"]]
            if others := {*audiences} - {self.settings.client_id, *self.settings.trusted_audiences}:
                raise ValueError(f"{sorted(others)} are not among the --trusted-audience values")
        except (JoseError, KeyError, TypeError, ValueError) as error:
            raise ForbiddenError(f"the provider's ID token is invalid: {error}") from error
        return dict(claims)
