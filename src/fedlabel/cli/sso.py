"""`fedlabel sso`."""

import secrets
from collections.abc import Callable
from pathlib import Path
from typing import Any, TextIO

import click

from fedlabel.cli.options import (
    INPUT_FILE,
    Command,
    FiniteFloatRange,
    organization_option,
    site_option,
)
from fedlabel.cli.output import print_result
from fedlabel.cli.site_servers import find_organization_directory
from fedlabel.errors import InvalidInputError
from fedlabel.operations.deployment.organization import Organization
from fedlabel.operations.deployment.sso import disable_sso, enable_sso, list_redirect_uris
from fedlabel.storage.node.config import TokenRole
from fedlabel.storage.node.sso_settings import SsoSettings

_DEFAULTS = SsoSettings(
    settings_id="", issuer="", client_id="", redirect_uris=(), groups_by_role={}
)

sso = click.Group("sso")


def _create_group_option(role: TokenRole) -> Callable[[Command], Command]:
    text = f"A group whose members may sign in as an {role}. Repeatable."
    return click.option(f"--{role}-group", f"{role}_groups", multiple=True, help=text)


@sso.command("enable")
@click.option("--issuer", required=True, metavar="URL", help="The provider's issuer identifier.")
@click.option("--client-id", required=True, help="As registered at the provider.")
@click.option(
    "--client-secret-file",
    type=click.File(errors="replace"),
    help="A file with the client's secret, or - for standard input. Omit it for a public client.",
)
@_create_group_option("expert")
@_create_group_option("operator")
@_create_group_option("observer")
@click.option(
    "--public-url",
    "public_urls",
    multiple=True,
    help="The address of the pages behind a reverse proxy, with its prefix. Repeatable.",
)
@click.option(
    "--provider-ca-file",
    type=INPUT_FILE,
    show_default="the system's authorities",
    help="The authority of the provider's certificate.",
)
@click.option(
    "--trusted-audience",
    "trusted_audiences",
    multiple=True,
    help="Another audience than the client that an ID token may have. Repeatable.",
)
@click.option("--scope", default=_DEFAULTS.scope, help="`groups` is added if it is supported.")
@click.option("--groups-claim", default=_DEFAULTS.groups_claim, help="It lists a user's groups.")
@click.option(
    "--name-claim",
    default=_DEFAULTS.name_claim,
    help="It names the account. Choose one that is unique, and that users cannot edit.",
)
@click.option(
    "--session-hours",
    type=FiniteFloatRange(0, 24 * 30, min_open=True),
    default=_DEFAULTS.session_hours,
    help="How long a sign-in is valid, whatever happens at the provider.",
)
@organization_option
@site_option
def enable_single_sign_on(
    client_secret_file: TextIO | None,
    expert_groups: tuple[str, ...],
    operator_groups: tuple[str, ...],
    observer_groups: tuple[str, ...],
    public_urls: tuple[str, ...],
    provider_ca_file: Path | None,
    directory: Path,
    site: str | None,
    **fields: Any,
) -> None:
    """Let users sign in to the pages by OpenID Connect.

    It replaces all earlier settings and ends their sessions. No node restarts.
    """
    groups: dict[TokenRole, tuple[str, ...]] = {
        "expert": expert_groups,
        "operator": operator_groups,
        "observer": observer_groups,
    }
    if not any(groups.values()):
        raise click.UsageError("give --expert-group, --operator-group or --observer-group")
    client_secret = client_secret_file.read().strip() if client_secret_file else None
    if client_secret == "":
        raise InvalidInputError("--client-secret-file is empty")
    organization = Organization(find_organization_directory(directory, site))
    settings = SsoSettings(
        settings_id=secrets.token_hex(8),
        client_secret=client_secret,
        redirect_uris=list_redirect_uris(organization, public_urls),
        groups_by_role=groups,
        ca_certificates=provider_ca_file.read_text("ascii", "ignore") if provider_ca_file else None,
        **fields,
    )
    settings = enable_sso(organization, settings)
    document = {
        "issuer": settings.issuer,
        "scope": settings.scope,
        "redirect_uris": settings.redirect_uris,
    }
    lines = ["Single sign-on is on. Register these redirect URIs at the provider:"]
    print_result(document, "\n".join([*lines, *settings.redirect_uris]))


@sso.command("disable")
@organization_option
@site_option
def disable_single_sign_on(directory: Path, site: str | None) -> None:
    """Turn single sign-on off, and end its sessions. Other tokens stay valid."""
    disable_sso(Organization(find_organization_directory(directory, site)))
    print_result({}, "Single sign-on is off.")
