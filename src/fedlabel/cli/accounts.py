"""`fedlabel expert`, `operator` and `observer`: the same three commands for each role."""

import click

from fedlabel.cli.connection import client_options, get_stored_credentials
from fedlabel.cli.output import print_progress, print_result
from fedlabel.client import Client
from fedlabel.errors import ConflictError, NotFoundError
from fedlabel.storage.node.config import TokenRole


def _list_names(client: Client, role: TokenRole) -> list[str]:
    return [account["name"] for account in client.list_accounts() if account["role"] == role]


def _refuse_lockout(client: Client, name: str) -> None:
    """Only a caller who has proved to hold another operator's token may revoke the stored one."""
    credentials = get_stored_credentials()
    if credentials and name == client.get_session()["name"] == credentials.find_account_name():
        raise ConflictError(
            f"{credentials.path} holds the token of {name!r}, so this would lock out --directory; "
            "pass another operator's --token to do it anyway"
        )


def _issue_token(client: Client, name: str, role: TokenRole, replace: bool) -> str:
    """Store the new token if it replaces that of `--directory`, or if that one is revoked."""
    credentials = get_stored_credentials()
    if replace and role != "operator":
        _refuse_lockout(client, name)
    elif replace and credentials and name == (credentials.find_account_name() or "operator"):
        with credentials.replace_token() as token:
            client.add_account(name, role, replace=True, token=token)
        print_progress(f"Stored the new token in {credentials.path}.")
        return token
    return client.add_account(name, role, replace=replace)


def _create_group(role: TokenRole) -> click.Group:
    group = click.Group(role, help=f"Add, remove or list {role}s.")
    connection_options = client_options(is_coordinator=role != "expert")

    @group.command("add", help=f"Create an {role} and print the token.")
    @click.argument("name")
    @click.option("--replace", is_flag=True, help="If NAME exists, revoke and replace its token.")
    @connection_options
    def add_account(client: Client, name: str, replace: bool) -> None:
        token = _issue_token(client, name, role, replace)
        print_progress(f"Added {role} {name}. The token cannot be shown again.")
        print_result({"name": name, "role": role, "token": token}, token)

    @group.command("remove", help=f"Revoke the token of an {role} at every replica.")
    @click.argument("name")
    @connection_options
    def remove_account(client: Client, name: str) -> None:
        if name not in _list_names(client, role):
            raise NotFoundError(f"there is no {role} {name!r}; see `fedlabel {role} list`")
        _refuse_lockout(client, name)
        client.remove_account(name)
        print_result({"name": name, "role": role}, f"Removed {role} {name}.")

    @group.command("list", help=f"List the {role}s.")
    @connection_options
    def list_accounts(client: Client) -> None:
        names = _list_names(client, role)
        print_result(names, "\n".join(names))

    return group


expert = _create_group("expert")
operator = _create_group("operator")
observer = _create_group("observer")
