"""`fedlabel expert`, `operator`, `observer` and `camera`: the same three commands for each role."""

from datetime import UTC, datetime, timedelta

import click

from fedlabel.cli.connection import client_options, get_stored_credentials
from fedlabel.cli.options import FiniteFloatRange
from fedlabel.cli.output import format_table, print_progress, print_result
from fedlabel.client import Client
from fedlabel.errors import ConflictError, NotFoundError
from fedlabel.storage.node.config import TokenRole


def _read_expiry_times(client: Client, role: TokenRole) -> dict[str, str | None]:
    """Return the `expires_at` of each account with `role`, by name."""
    accounts = (account for account in client.list_accounts() if account["role"] == role)
    return {account["name"]: account.get("expires_at") for account in accounts}


def _refuse_lockout(client: Client, name: str) -> None:
    """Only a caller who has proved to hold another operator's token may revoke the stored one."""
    credentials = get_stored_credentials()
    if credentials and name == client.get_session()["name"] == credentials.find_account_name():
        raise ConflictError(
            f"{credentials.path} holds the token of {name!r}, so this would lock out --directory; "
            "pass another operator's --token to do it anyway"
        )


def _issue_token(
    client: Client, name: str, role: TokenRole, replace: bool, expires_at: datetime | None
) -> str:
    """Store the new token if it replaces that of `--directory`, or if that one is revoked."""
    credentials = get_stored_credentials()
    if replace and (role != "operator" or expires_at):
        _refuse_lockout(client, name)
    elif replace and credentials and name == (credentials.find_account_name() or "operator"):
        with credentials.replace_token() as token:
            client.add_account(name, role, replace=True, token=token)
        print_progress(f"Stored the new token in {credentials.path}.")
        return token
    return client.add_account(name, role, replace=replace, expires_at=expires_at)


def _create_group(role: TokenRole) -> click.Group:
    group = click.Group(role, help=f"Add, remove or list {role}s.")
    connection_options = client_options(is_coordinator=role in ("operator", "observer"))

    @group.command("add", help=f"Create the {role} NAME and print the token.")
    @click.argument("name")
    @click.option("--replace", is_flag=True, help="If NAME exists, revoke and replace its token.")
    @click.option(
        "--expires-in-days",
        type=FiniteFloatRange(0, 36_500, min_open=True),
        show_default="never",
        help="When the token becomes invalid.",
    )
    @connection_options
    def add_account(
        client: Client, name: str, replace: bool, expires_in_days: float | None
    ) -> None:
        expires_at = datetime.now(UTC) + timedelta(expires_in_days) if expires_in_days else None
        token = _issue_token(client, name, role, replace, expires_at)
        print_progress(f"Added {role} {name}. The token cannot be shown again.")
        document = {"name": name, "role": role, "token": token}
        print_result(
            document | ({"expires_at": expires_at.isoformat()} if expires_at else {}), token
        )

    @group.command("remove", help=f"Revoke the token of the {role} NAME at every replica.")
    @click.argument("name")
    @connection_options
    def remove_account(client: Client, name: str) -> None:
        if name not in _read_expiry_times(client, role):
            raise NotFoundError(f"there is no {role} {name!r}; see `fedlabel {role} list`")
        _refuse_lockout(client, name)
        client.remove_account(name)
        print_result({"name": name, "role": role}, f"Removed {role} {name}.")

    @group.command("list", help=f"List the {role}s.")
    @connection_options
    def list_accounts(client: Client) -> None:
        times = _read_expiry_times(client, role)
        rows = [(name, f"until {time}" if time else "") for name, time in times.items()]
        print_result(list(times), format_table(rows))

    return group


expert = _create_group("expert")
operator = _create_group("operator")
observer = _create_group("observer")
camera = _create_group("camera")
