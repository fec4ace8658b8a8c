"""systemd units that run `fedlabel serve`: one for each host of an organization."""

import os
import re
import shutil
import sys
from pathlib import Path

from fedlabel.operations.deployment.organization import Organization
from fedlabel.storage.node.files import PRIVATE_MODE, write_file
from fedlabel.storage.node.proxies import PROXY_VARIABLES
from fedlabel.storage.store_server.install import ETCD_VARIABLE, TOOLS_VARIABLE

_UNIT_TEMPLATE = """\
[Unit]
Description=fedlabel nodes of {name}
Wants=network-online.target
After=network-online.target

[Service]
User={user_id}
EnvironmentFile=-{environment_file}
{environment}ExecStart={command}
Restart=always
RestartSec=2
KillMode=mixed
LimitNOFILE=65536
NoNewPrivileges=yes
ProtectSystem=full

[Install]
WantedBy=multi-user.target
"""
_ESCAPES = str.maketrans({"\\": "\\\\", '"': '\\"', "\n": "\\n", "%": "%%"})
_CLIENT_VARIABLES = {"FEDLABEL_TOKEN", "FEDLABEL_URL", "FEDLABEL_CA_FILE", "FEDLABEL_DIRECTORY"}
"""No node reads these, and a unit is readable by every user."""
_ENVIRONMENT_FILE_NAME = "service.env"


def _quote_word(word: str) -> str:
    return f'"{word.translate(_ESCAPES)}"'


def _format_environment(directory: Path) -> str:
    """Return the settings of the existing units, overridden by those of this process."""
    settings = {
        name: value
        for name, value in os.environ.items()
        if name.startswith("FEDLABEL_") and name not in _CLIENT_VARIABLES and value
    }
    for name in settings.keys() & {ETCD_VARIABLE, TOOLS_VARIABLE}:
        # A unit has another working directory and another PATH.
        settings[name] = str(Path(shutil.which(settings[name]) or settings[name]).absolute())
    lines = [
        line
        for path in sorted(directory.glob("fedlabel-*.service"))
        for line in path.read_text().splitlines()
        if line.startswith("Environment=")
    ]
    lines += [f"Environment={_quote_word(f'{name}={value}')}" for name, value in settings.items()]
    lines_by_variable = {line.split("=")[1].lstrip('"'): line for line in lines}
    return "".join(f"{line}\n" for line in lines_by_variable.values())


def _format_path_pattern(path: Path) -> str:
    """EnvironmentFile= takes a glob pattern, which cannot be quoted."""
    return re.sub(r"[\n\\*\[{]", "?", str(path)).replace("%", "%%")


def write_environment_file(organization: Organization) -> None:
    """Save this process's proxy settings, which may hold a password, for the units."""
    settings = {name: os.environ[name] for name in PROXY_VARIABLES if name in os.environ}
    # In double quotes, systemd and a shell both unescape these characters.
    escaped = {name: re.sub(r'(["\\`$])', r"\\\1", value) for name, value in settings.items()}
    content = "".join(f'{name}="{value}"\n' for name, value in escaped.items())
    write_file(organization.directory / _ENVIRONMENT_FILE_NAME, content.encode(), PRIVATE_MODE)


def _write_unit(directory: Path, name: str, options: list[str]) -> None:
    arguments = [sys.executable, "-m", "fedlabel", "serve", "--directory", str(directory), *options]
    unit = _UNIT_TEMPLATE.format(
        name=name,
        user_id=os.geteuid(),
        environment=_format_environment(directory),
        environment_file=_format_path_pattern(directory / _ENVIRONMENT_FILE_NAME),
        command=" ".join(map(_quote_word, arguments)).replace("$", "$$"),
    )
    write_file(directory / f"fedlabel-{name}.service", unit.encode())


def write_units(organization: Organization) -> None:
    configs = organization.read_configs()
    name = configs[0].site or "coordinator"
    hosts = organization.list_hosts()
    if len(hosts) == 1:
        _write_unit(organization.directory, name, [])
        return
    for host in hosts:
        _write_unit(organization.directory, f"{name}-{host.replace(':', '_')}", ["--host", host])
