"""The options with which a command reaches a running site or coordinator."""

import functools
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click

from fedlabel.cli.options import Command, site_option
from fedlabel.client import Client
from fedlabel.operations.deployment.credentials import RETRY_SECONDS, StoredCredentials


def get_stored_credentials() -> StoredCredentials | None:
    """Return the credentials of the running command's `--directory`, if it has one."""
    return click.get_current_context().find_object(StoredCredentials)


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
    site_option,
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
                credentials = StoredCredentials(directory, site, is_coordinator)
                credentials.urls = url or credentials.urls
                credentials.ca_file = ca_file or credentials.ca_file
                click.get_current_context().obj = credentials
                client = credentials.create_client(token)
            elif url and token:
                client = Client(url, token, ca_file, retry_seconds=RETRY_SECONDS)
            else:
                raise click.UsageError("give --directory, or --url and --token")
            with client:
                command(client=client, **arguments)

        for add_option in reversed(_OPTIONS):
            add_option(run_command)
        return run_command

    return decorate_command
