"""Refuses a URL for a path parameter. `s3://bucket` is also a valid relative path."""

import re
from typing import Any

import click

_REMOTE_LOCATION = re.compile(r"(?P<scheme>[^/]+):/")


class LocalPath(click.Path):
    def __init__(self, path_type: click.Path) -> None:
        vars(self).update(vars(path_type))

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        if isinstance(value, str) and (match := _REMOTE_LOCATION.match(value)):
            self.fail(
                f"{match['scheme']}: locations are not supported. Give a local path, such as a "
                "mount point, and start it with ./ if its first name ends with a colon.",
                param,
                ctx,
            )
        return super().convert(value, param, ctx)


class _Location(click.ParamType[str]):
    name = "location"

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> str:
        if not value:
            self.fail("it is empty", param, ctx)
        if not value.startswith("s3://"):
            LocalPath(click.Path(file_okay=False)).convert(value, param, ctx)
        return str(value)


LOCATION = _Location()
"""A directory or an s3:// URL."""


def require_local_paths(command: click.Command) -> None:
    """Make every `click.Path` parameter of `command` and its subcommands refuse a URL."""
    for subcommand in getattr(command, "commands", {}).values():
        require_local_paths(subcommand)
    for parameter in command.params:
        if type(parameter.type) is click.Path:
            parameter.type = LocalPath(parameter.type)
