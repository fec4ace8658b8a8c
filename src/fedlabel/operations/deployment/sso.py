"""Turns an organization's single sign-on on or off. Running servers apply it at once."""

import asyncio
from collections.abc import Sequence

from authlib.common.urls import add_params_to_uri
from msgspec.structs import replace
from yarl import URL

from fedlabel.errors import InvalidInputError
from fedlabel.operations.deployment.organization import Organization, get_server_urls
from fedlabel.services.web.oidc import IdentityProvider
from fedlabel.storage.node.config import NodeConfig, Role
from fedlabel.storage.node.files import sync_directory, write_private_json
from fedlabel.storage.node.sso_settings import SsoSettings, get_sso_file


def _list_servers(organization: Organization) -> list[NodeConfig]:
    roles = Role.SITE_SERVER, Role.COORDINATOR
    if servers := [config for config in organization.read_configs() if config.role in roles]:
        return servers
    raise InvalidInputError(f"{organization.directory} holds no site server or coordinator")


def _parse_url(name: str, text: str) -> URL:
    try:
        url = URL(text)
        if url.scheme == "https" and url.host and not (url.user or {"?", "#", " "} & {*text}):
            return url
    except ValueError:
        pass
    raise InvalidInputError(f"{name} {text!r} must be an https:// URL without a query or a user")


def list_redirect_uris(organization: Organization, public_urls: Sequence[str]) -> tuple[str, ...]:
    """Return the address of the page `sso`, as a browser writes it, at each server and proxy."""
    texts = [*get_server_urls(_list_servers(organization)), *public_urls]
    return tuple(f"{str(_parse_url('--public-url', text)).rstrip('/')}/sso" for text in texts)


def enable_sso(organization: Organization, settings: SsoSettings) -> SsoSettings:
    """Check the provider's metadata, and return `settings` with what follows from it."""
    _parse_url("--issuer", settings.issuer)
    metadata = asyncio.run(IdentityProvider(settings).read_metadata())
    scopes = settings.scope.split()
    if "groups" in metadata.scopes_supported:  # Other providers refuse an unknown scope.
        scopes.append("groups")
    logout_url = metadata.end_session_endpoint
    settings = replace(
        settings,
        scope=" ".join(dict.fromkeys(["openid", *scopes])),
        logout_url=logout_url and add_params_to_uri(logout_url, {"client_id": settings.client_id}),
    )
    with organization.lock_directory():
        for config in _list_servers(organization):
            write_private_json(get_sso_file(config), settings)
    return settings


def disable_sso(organization: Organization) -> None:
    with organization.lock_directory():
        for config in _list_servers(organization):
            get_sso_file(config).unlink(missing_ok=True)
            sync_directory(config.config_file.parent)
