"""Records the commands that act on an organization's directory in its security log."""

import contextlib
import os
import pwd
import socket
from collections.abc import Iterator, Mapping
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import click
from msgspec.structs import replace

from fedlabel.cli.site_servers import find_organization_directory
from fedlabel.operations.deployment.organization import Organization
from fedlabel.storage.store.command_events import FILE_NAME, append_command_event
from fedlabel.storage.store.event_details import select_details, truncate_text
from fedlabel.storage.store.security_log import Event


def _get_user_name() -> str:
    with contextlib.suppress(KeyError):
        return pwd.getpwuid(os.getuid()).pw_name
    return str(os.getuid())


def _write_event(directory: Path, site: str | None, event: Event) -> None:
    """A `directory` without an organization has no log. The command reports that, or creates it."""
    directory = find_organization_directory(directory, site)
    if any(directory.glob("nodes/*/node.toml")):
        with Organization(directory).lock_directory():
            append_command_event(directory / FILE_NAME, event)


@contextlib.contextmanager
def record_command(arguments: Mapping[str, Any]) -> Iterator[None]:
    """Store an event before the block, and its outcome with the printed result after it."""
    context, directory = click.get_current_context(), arguments["directory"]
    details = select_details(arguments)
    if sudo_user := os.environ.get("SUDO_USER"):
        details["sudo_user"] = truncate_text(sudo_user)
    event = Event(
        time=datetime.now(UTC),
        actor=truncate_text(f"unix:{_get_user_name()}"),
        action=context.command_path.removeprefix(context.find_root().command_path).strip(),
        outcome="started",
        details=details,
        node=socket.gethostname(),
    )
    _write_event(directory, arguments.get("site"), event)
    try:
        yield
    except Exception:
        with contextlib.suppress(OSError):  # The command's own error says more.
            _write_event(directory, arguments.get("site"), replace(event, outcome="failed"))
        raise
    details = details | select_details(context.meta.get("result"))
    _write_event(
        directory, arguments.get("site"), replace(event, outcome="succeeded", details=details)
    )
