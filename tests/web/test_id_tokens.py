"""The checks of OpenID Connect Core 3.1.3.7 and 5.3.2 against a mock provider, and the sessions."""

import base64
import json
import ssl
import time
from urllib.parse import parse_qsl, urlsplit

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server
from joserfc import jwt
from joserfc.jwk import ECKey, KeySet, OctKey
from joserfc.jws import JWSRegistry
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.errors import ConflictError, ForbiddenError, UnavailableError
from fedlabel.services.web import accounts
from fedlabel.services.web.oidc import IdentityProvider
from fedlabel.services.web.problems import UnauthorizedError
from fedlabel.storage.node.accounts import ACCOUNTS_KEY, AccountTable
from fedlabel.storage.node.config import InitialToken, hash_token
from fedlabel.storage.node.sso_settings import SsoSettings
from fedlabel.storage.store.memory import MemoryStore
from tests.support.company import CompanyAuthority

KEY = ECKey.generate_key("P-256", {"kid": "first"})
VERIFIER, REDIRECT_URI = "v" * 43, "https://site.example/sso"
SETTINGS = SsoSettings(
    settings_id="first",
    issuer="",
    client_id="client",
    client_secret="a secret:with/delimiters",
    redirect_uris=(),
    groups_by_role={},
)


def sign_claims(claims, algorithm="ES256", key=KEY):
    registry = JWSRegistry(algorithms=[algorithm])
    return jwt.encode({"alg": algorithm, "kid": "first"}, claims, key, registry=registry)


def omit_signature(claims):
    parts = (json.dumps(part).encode() for part in ({"alg": "none", "kid": "first"}, claims))
    return "".join(base64.urlsafe_b64encode(part).decode().rstrip("=") + "." for part in parts)


class MockProvider:
    def __init__(self):
        self.metadata, self.user_info, self.requests = {}, {"sub": "17", "groups": "a"}, {}
        self.id_token = self.settings = None

    async def handle_request(self, request):
        issuer, name = self.settings.issuer, request.path.rpartition("/")[2]
        self.requests[name] = request.headers.get("Authorization"), dict(await request.post())
        names = "authorization_endpoint", "token_endpoint", "jwks_uri", "userinfo_endpoint"
        metadata = {"issuer": issuer} | {name: f"{issuer}/{name}" for name in names}
        documents = {
            "openid-configuration": metadata | self.metadata,
            "token_endpoint": {"id_token": self.id_token, "access_token": "access"},
            "jwks_uri": KeySet([KEY]).as_dict(private=False),
            "userinfo_endpoint": self.user_info,
        }
        return web.json_response(documents[name])

    async def sign_in(self, changes=(), encode=sign_claims):
        client = IdentityProvider(self.settings)
        url = await client.create_authorization_url(REDIRECT_URI, "state", VERIFIER, False)
        query = dict(parse_qsl(urlsplit(url).query))
        assert query["code_challenge_method"] == "S256" and VERIFIER not in url
        claims = {
            "iss": self.settings.issuer,
            "sub": "17",
            "aud": "client",
            "nonce": query["nonce"],
        }
        claims |= {"iat": int(time.time()), "exp": int(time.time()) + 60} | dict(changes)
        self.id_token = encode({name: value for name, value in claims.items() if value is not None})
        return await client.redeem_code("code", VERIFIER, REDIRECT_URI)


@pytest.fixture(scope="module")
def certificates(tmp_path_factory):
    authority = CompanyAuthority(tmp_path_factory.mktemp("provider"))
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(*authority.write_identity("provider", ["127.0.0.1"]))
    return context, authority.root_file.read_text()


@pytest.fixture
async def provider(certificates):
    provider, application = MockProvider(), web.Application()
    application.router.add_route("*", "/{path:.*}", provider.handle_request)
    await (server := Server(application)).start_server(ssl=certificates[0])
    issuer = f"https://127.0.0.1:{server.port}/tenant"
    provider.settings = replace(SETTINGS, issuer=issuer, ca_certificates=certificates[1])
    yield provider
    await server.close()


async def test_claims_come_from_the_id_token_or_else_from_user_info(provider):
    assert await provider.sign_in() == ("17", "17", {"a"})
    provider.requests.clear()
    groups = [f"{index:036}" for index in range(2000)]
    identity = await provider.sign_in({"preferred_username": "alice", "groups": [*groups, {}]})
    assert identity == ("17", "alice", set(groups))
    assert "userinfo_endpoint" not in provider.requests


@pytest.mark.parametrize(
    "changes",
    [
        {"iss": "https://other.example"},
        {"aud": "other"},
        {"aud": ["client", "other"]},
        {"aud": []},
        {"azp": "other"},
        {"nonce": "other"},
        {"nonce": None},
        {"exp": 1},
        {"exp": None},
        {"exp": "never"},
        {"sub": None},
        {"sub": ""},
        {"sub": 17},
        {"at_hash": "other"},
    ],
    ids=str,
)
async def test_id_token_with_a_wrong_claim_is_refused(provider, changes):
    with pytest.raises(ForbiddenError, match="ID token is invalid"):
        await provider.sign_in(changes)


@pytest.mark.parametrize(
    "encode",
    [
        omit_signature,
        lambda claims: sign_claims(claims, key=ECKey.generate_key("P-256")),
        lambda claims: sign_claims(claims, "HS256", OctKey.import_key(SETTINGS.client_secret)),
        lambda claims: "not a token",
    ],
)
async def test_id_token_without_the_providers_signature_is_refused(provider, encode):
    with pytest.raises(ForbiddenError, match="ID token is invalid"):
        await provider.sign_in(encode=encode)


async def test_further_audience_must_be_trusted(provider):
    changes = {"aud": ["client", "project"], "azp": "client"}
    with pytest.raises(ForbiddenError, match="--trusted-audience"):
        await provider.sign_in(changes)
    provider.settings = replace(provider.settings, trusted_audiences=("project",))
    assert (await provider.sign_in(changes)).subject == "17"


@pytest.mark.parametrize("changes", [{"aud": "project"}, {"aud": ["project"], "azp": "client"}])
async def test_trusted_audience_does_not_replace_the_client_id(provider, changes):
    provider.settings = replace(provider.settings, trusted_audiences=("project",))
    with pytest.raises(ForbiddenError, match="ID token is invalid"):
        await provider.sign_in(changes)


async def test_user_info_of_another_subject_is_refused(provider):
    provider.user_info["sub"] = "18"
    with pytest.raises(ForbiddenError, match="another user"):
        await provider.sign_in()


async def test_no_secret_goes_to_an_endpoint_without_verified_tls(provider):
    provider.metadata = {"token_endpoint": provider.settings.issuer.replace("https", "http")}
    with pytest.raises(UnavailableError, match="token_endpoint"):
        await provider.sign_in()
    provider.metadata, provider.settings = {}, replace(provider.settings, ca_certificates=None)
    with pytest.raises(UnavailableError, match="CERTIFICATE_VERIFY_FAILED"):
        await provider.sign_in()
    assert "token_endpoint" not in provider.requests


async def test_client_authenticates_as_the_provider_supports(provider):
    await provider.sign_in()
    header, form = provider.requests["token_endpoint"]
    assert base64.b64decode(header.split()[1]) == b"client:a%20secret%3Awith%2Fdelimiters"
    assert form["code_verifier"] == VERIFIER and "client_secret" not in form
    provider.metadata = {"token_endpoint_auth_methods_supported": ["client_secret_post"]}
    for secret in SETTINGS.client_secret, None:
        provider.settings = replace(provider.settings, client_secret=secret)
        await provider.sign_in()
        header, form = provider.requests["token_endpoint"]
        assert (header, form["client_id"], form.get("client_secret")) == (None, "client", secret)


def create_session(token, name, subject, expires_at):
    return InitialToken(name, "expert", hash_token(token), expires_at, subject, "first")


async def test_sessions_keep_the_account_table_small_and_their_names_unique(monkeypatch):
    monkeypatch.setattr(accounts, "CACHE_SECONDS", 0)
    store, times, operator = MemoryStore(), [0], InitialToken("a", "operator", hash_token("a"))
    registry = accounts.AccountRegistry(
        store, [operator], clock=lambda: times[-1], get_sso_settings=lambda: SETTINGS
    )
    for index in range(1000):
        times.append(index)
        await registry.add_session(create_session(str(index), "sso:alice", "17", index + 5))
        table = codec.decode((await store.get(ACCOUNTS_KEY)).value, AccountTable)
        assert len(table.added) + len(table.revoked_hashes) < 250
    assert await registry.authenticate_token("a") == operator
    assert (await registry.authenticate_token("995")).name == "sso:alice"
    with pytest.raises(UnauthorizedError):
        await registry.authenticate_token("994")
    with pytest.raises(ConflictError, match="another user is signed in"):
        await registry.add_session(create_session("other", "sso:alice", "18", 2000))
    for index in range(30):
        await registry.add_session(create_session(f"tab-{index}", "sso:bob", "19", 2000))
    assert sum(item.name == "sso:bob" for item in await registry.list_accounts()) == 20
    assert [item.name for item in await registry.list_users()] == ["a", "sso:alice", "sso:bob"]
