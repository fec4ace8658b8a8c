"""systemd units that run `fedlabel serve`: one for each host of an organization."""

import os
import sys
from pathlib import Path

from fedlabel.operations.deployment.organization import Organization
from fedlabel.storage.node.files import write_file

_UNIT_TEMPLATE = """\
[Unit]
Description=fedlabel nodes of {name}
Wants=network-online.target
After=network-online.target

[Service]
User={user_id}
ExecStart={command}
Restart=always
RestartSec=2
KillMode=mixed
LimitNOFILE=65536
NoNewPrivileges=yes
ProtectSystem=full

[Install]
WantedBy=multi-user.target
"""
_ESCAPES = str.maketrans({"\\": "\\\\", '"': '\\"', "\n": "\\n", "%": "%%", "$": "$$"})


def _write_unit(directory: Path, name: str, options: list[str]) -> None:
    arguments = [sys.executable, "-m", "fedlabel", "serve", "--directory", str(directory), *options]
    command = " ".join(f'"{argument.translate(_ESCAPES)}"' for argument in arguments)
    unit = _UNIT_TEMPLATE.format(name=name, user_id=os.getuid(), command=command)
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
