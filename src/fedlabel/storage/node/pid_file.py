"""A locked pid file. The kernel releases the lock at exit, so a reused pid is never reported."""

import os
from pathlib import Path

from fedlabel.errors import ConflictError


def _get_pid_file(config_file: Path) -> Path:
    return config_file.with_name("node.pid")


def lock_pid_file(config_file: Path) -> None:
    """Record this process as the only one that runs the node, until it exits."""
    descriptor = os.open(_get_pid_file(config_file), os.O_RDWR | os.O_CREAT, 0o644)
    try:
        os.lockf(descriptor, os.F_TLOCK, 0)
    except (BlockingIOError, PermissionError) as error:
        os.close(descriptor)
        raise ConflictError(f"the node of {config_file} is already running") from error
    os.ftruncate(descriptor, 0)
    os.write(descriptor, str(os.getpid()).encode())


def find_pid(config_file: Path) -> int | None:
    """Return the pid of the node, or `None` if it is not running. Call it from another process."""
    try:
        file = _get_pid_file(config_file).open()
    except FileNotFoundError:
        return None
    with file:
        try:
            os.lockf(file.fileno(), os.F_TEST, 0)
        except (BlockingIOError, PermissionError):
            content = file.read()
            return int(content) if content else None
    return None
