"""`fedlabel expert`, `operator` and `observer`: the same three commands for each role."""

import click

from fedlabel.cli.connection import client_options
from fedlabel.cli.output import json_option, print_progress, print_result
from fedlabel.client import Client
from fedlabel.errors import NotFoundError
from fedlabel.storage.node.config import TokenRole


def _list_names(client: Client, role: TokenRole) -> list[str]:
    return [account["name"] for account in client.list_accounts() if account["role"] == role]


def _create_group(role: TokenRole) -> click.Group:
    group = click.Group(role, help=f"Add, remove or list {role}s.")
    connection_options = client_options(is_coordinator=role != "expert")

    @group.command("add", help=f"Create an {role} and print the token.")
    @click.argument("name")
    @click.option("--replace", is_flag=True, help="If NAME exists, revoke and replace its token.")
    @connection_options
    @json_option
    def add_account(client: Client, name: str, replace: bool, as_json: bool) -> None:
        token = client.add_account(name, role, replace=replace)
        print_progress(f"Added {role} {name}. The token cannot be shown again.")
        print_result({"name": name, "role": role, "token": token}, token, as_json)

    @group.command("remove", help=f"Revoke the token of an {role} at every replica.")
    @click.argument("name")
    @connection_options
    @json_option
    def remove_account(client: Client, name: str, as_json: bool) -> None:
        if name not in _list_names(client, role):
            raise NotFoundError(f"there is no {role} {name!r}; see `fedlabel {role} list`")
        client.remove_account(name)
        print_result({"name": name, "role": role}, f"Removed {role} {name}.", as_json)

    @group.command("list", help=f"List the {role}s.")
    @connection_options
    @json_option
    def list_accounts(client: Client, as_json: bool) -> None:
        names = _list_names(client, role)
        print_result(names, "\n".join(names), as_json)

    return group


expert = _create_group("expert")
operator = _create_group("operator")
observer = _create_group("observer")
