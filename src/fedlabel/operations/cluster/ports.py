"""Loopback ports for local clusters.

Ports are below the system's ephemeral range, so no outbound connection takes the port of a node
that is down. A cursor shared by the user's processes hands out blocks in rotation, so concurrent
clusters get different ports before either has bound any, and a stopped cluster keeps its ports
until the cursor wraps around.
"""

import fcntl
import secrets
import socket
from collections.abc import Iterator
from pathlib import Path

from fedlabel.errors import UnavailableError
from fedlabel.operations.deployment.topology import LOOPBACK_HOST
from fedlabel.storage.node.cache import prepare_cache_directory

FIRST_PORT = 10_240
_MIN_PORT_LIMIT = 12_288
_MAX_PORT_LIMIT = 32_768
_BLOCK_SIZE = 32


def _read_port_limit() -> int:
    """Return the start of Linux's ephemeral range, unless that leaves too few ports."""
    path = Path("/proc/sys/net/ipv4/ip_local_port_range")
    limit = int(path.read_text().split()[0]) if path.exists() else _MAX_PORT_LIMIT
    return limit if _MIN_PORT_LIMIT <= limit < _MAX_PORT_LIMIT else _MAX_PORT_LIMIT


PORT_LIMIT = _read_port_limit()
_BLOCK_COUNT = (PORT_LIMIT - FIRST_PORT) // _BLOCK_SIZE


def _advance_cursor() -> int:
    path = prepare_cache_directory() / "port-cursor"
    path.touch()
    with path.open("r+b") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        block_index = (int.from_bytes(file.read() or secrets.token_bytes(2)) + 1) % _BLOCK_COUNT
        file.seek(0)
        file.write(block_index.to_bytes(2))
    return block_index


def _is_free(port: int) -> bool:
    with socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            probe.bind((LOOPBACK_HOST, port))
        except OSError:
            return False
    return True


def _allocate_block() -> range:
    for _ in range(_BLOCK_COUNT):
        first_port = FIRST_PORT + _advance_cursor() * _BLOCK_SIZE
        block = range(first_port, first_port + _BLOCK_SIZE)
        if all(map(_is_free, block)):
            return block
    raise UnavailableError(
        f"no {_BLOCK_SIZE} consecutive ports are free from {FIRST_PORT} to {PORT_LIMIT - 1}; "
        "stop another local cluster"
    )


def allocate_ports() -> Iterator[int]:
    """Yield any number of free ports."""
    while True:
        yield from _allocate_block()
