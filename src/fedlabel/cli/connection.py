"""The options with which a command reaches a running site or coordinator."""

import functools
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import click
import msgspec

from fedlabel.client import Client
from fedlabel.errors import InvalidInputError

Command = Callable[..., None]
T = TypeVar("T")


class _Service(msgspec.Struct):
    """The content of client.json, or one organization's part of cluster.json."""

    urls: list[str]
    operator_token: str
    name: str = ""
    ca_file: str = ""


class _Cluster(msgspec.Struct):
    ca_file: str
    coordinator: _Service
    sites: list[_Service]


def _read_json(path: Path, value_type: type[T]) -> T:
    try:
        return msgspec.json.decode(path.read_bytes(), type=value_type)
    except msgspec.DecodeError as error:
        raise InvalidInputError(f"{path} is invalid: {error}") from error


def _read_service(directory: Path, site_name: str | None, is_coordinator: bool) -> _Service:
    if (directory / "client.json").exists():
        return _read_json(directory / "client.json", _Service)
    if not (directory / "cluster.json").exists():
        raise InvalidInputError(f"--directory {directory} holds no cluster.json or client.json")
    cluster = _read_json(directory / "cluster.json", _Cluster)
    sites = {site.name: site for site in cluster.sites}
    service = (
        cluster.coordinator if is_coordinator and not site_name else sites.get(site_name or "")
    )
    if service is None:
        raise InvalidInputError(f"--site must be one of {', '.join(sites)}")
    return msgspec.structs.replace(service, ca_file=cluster.ca_file)


def create_organization_client(directory: Path) -> Client:
    """Return an operator's client for the site or coordinator that `directory` holds."""
    service = _read_json(directory / "client.json", _Service)
    return Client(service.urls, service.operator_token, directory / service.ca_file)


_OPTIONS = [
    click.option(
        "--directory",
        type=click.Path(exists=True, file_okay=False, path_type=Path),
        envvar="FEDLABEL_DIRECTORY",
        show_envvar=True,
        help="A local cluster's or an organization's directory, instead of the next 3 options.",
    ),
    click.option(
        "--url",
        multiple=True,
        envvar="FEDLABEL_URL",
        show_envvar=True,
        help="The URL of a replica. Repeat it for failover.",
    ),
    click.option("--token", envvar="FEDLABEL_TOKEN", show_envvar=True, help="An account's token."),
    click.option(
        "--ca-file",
        type=click.Path(exists=True, dir_okay=False, path_type=Path),
        envvar="FEDLABEL_CA_FILE",
        show_envvar=True,
        help="The organization's certificate authority.",
    ),
    click.option("--site", metavar="NAME", help="The site, if --directory is a local cluster."),
]


def client_options(*, is_coordinator: bool = False) -> Callable[[Command], Command]:
    """Add the connection options to a command, and pass it the resulting `client`.

    `is_coordinator` selects a local cluster's coordinator when `--site` is absent.
    """

    def decorate_command(command: Command) -> Command:
        @functools.wraps(command)
        def run_command(
            directory: Path | None,
            url: tuple[str, ...],
            token: str | None,
            ca_file: Path | None,
            site: str | None,
            **arguments: Any,
        ) -> None:
            if directory is not None:
                service = _read_service(directory, site, is_coordinator)
                url = url or tuple(service.urls)
                token = token or service.operator_token
                ca_file = ca_file or directory / service.ca_file
            if not url or not token:
                raise click.UsageError("give --directory, or --url and --token")
            with Client(url, token, ca_file, retry_seconds=10) as client:
                command(client=client, **arguments)

        decorated: Command = run_command
        for add_option in reversed(_OPTIONS):
            decorated = add_option(decorated)
        return decorated

    return decorate_command
