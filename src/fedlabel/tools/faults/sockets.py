"""Finds the process that owns a loopback TCP connection, on Linux.

psutil parses every socket of the machine for this, which takes 0.5 s during a fault run and stalls
the proxies. One `sock_diag(7)` request looks up a single socket.
"""

import contextlib
import socket
import struct
from collections.abc import Iterable
from pathlib import Path

from fedlabel.operations.deployment.topology import LOOPBACK_HOST

_NETLINK_SOCK_DIAG = 4
_SOCK_DIAG_BY_FAMILY = 20
_NLM_F_REQUEST = 1
_ALL_BITS = 0xFFFF_FFFF
_NETLINK_HEADER = struct.Struct("=IHHII")
_INODE_OFFSET = _NETLINK_HEADER.size + 68
"""Of `inet_diag_msg.idiag_inode` in a response."""


def find_socket_inode(local_port: int, remote_port: int) -> int | None:
    """Return the inode of a connected socket, or `None` if it no longer exists."""
    address = socket.inet_aton(LOOPBACK_HOST)
    request = (
        struct.pack("=BBxxI", socket.AF_INET, socket.IPPROTO_TCP, _ALL_BITS)  # Any state.
        + struct.pack("!HH16s16s", local_port, remote_port, address, address)
        + struct.pack("=III", 0, _ALL_BITS, _ALL_BITS)  # Any interface and cookie.
    )
    size = _NETLINK_HEADER.size + len(request)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as kernel:
        kernel.send(
            _NETLINK_HEADER.pack(size, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST, 0, 0) + request
        )
        response = kernel.recv(4096)
    if _NETLINK_HEADER.unpack_from(response)[1] != _SOCK_DIAG_BY_FAMILY:
        return None
    return int(struct.unpack_from("=I", response, _INODE_OFFSET)[0])


def is_socket_owner(pids: Iterable[int], inode: int | None) -> bool:
    """Return whether any of `pids` has the socket open."""
    for pid in pids:
        with contextlib.suppress(OSError):  # The process has exited.
            for descriptor in Path(f"/proc/{pid}/fd").iterdir():
                with contextlib.suppress(FileNotFoundError):
                    if descriptor.readlink().name == f"socket:[{inode}]":
                        return True
    return False
