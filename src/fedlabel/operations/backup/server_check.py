"""Verifies that no server runs while a command replaces or exports its store."""

import contextlib
import socket

from fedlabel.errors import ConflictError
from fedlabel.storage.node.config import NodeConfig

_CONNECT_TIMEOUT_SECONDS = 2.0


def check_servers_stopped(config: NodeConfig) -> None:
    for server in config.servers:
        address = server.address.host, server.address.port
        with (
            contextlib.suppress(OSError),
            socket.create_connection(address, _CONNECT_TIMEOUT_SECONDS),
        ):
            raise ConflictError(f"server {server.name} is running; stop it first")
