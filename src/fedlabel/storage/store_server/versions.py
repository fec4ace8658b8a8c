"""Which etcd releases may run a store member. journal/etcd-version.md has the sources."""

import logging
import math
import re
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from fedlabel.errors import InvalidInputError
from fedlabel.storage.node.files import write_file

VERSION_FILE_NAME = "etcd-version"
_MIN_FIXED_PATCHES = {(3, 4): 42, (3, 5): 28, (3, 6): 9, (3, 7): 0}
"""By series: the first release without stale reads after a process pause, a falling revision after
a crash, and corruption by a defragmentation that overlaps a snapshot installation."""
_MIN_UPGRADE_PATCHES = {(3, 5): 32, (3, 6): 11}
"""By series: the first release from which etcd's guides allow an upgrade to the next series."""
SUPPORTED_VERSIONS = ", ".join(
    f"{major}.{minor}.{patch}+" for (major, minor), patch in _MIN_FIXED_PATCHES.items()
)

logger = logging.getLogger(__name__)


class EtcdVersion(NamedTuple):
    major: int
    minor: int
    patch: int

    def __str__(self) -> str:
        return ".".join(map(str, self))


def _parse_version(text: str, source: object) -> EtcdVersion:
    match = re.search(r"(\d+)\.(\d+)\.(\d+)", text)
    if match is None:
        raise InvalidInputError(f"{source} gives no etcd version")
    return EtcdVersion(*map(int, match.groups()))


def read_etcd_version(command: Sequence[str | Path]) -> EtcdVersion:
    """Return the version of the executable in `command`, which also parses the flags after it."""
    result = subprocess.run([*command, "--version"], capture_output=True, text=True)
    if result.returncode:
        reason = result.stderr.strip().partition("\n")[0]
        raise InvalidInputError(f"{command[0]} exited with status {result.returncode}: {reason}")
    version = _parse_version(result.stdout, command[0])
    if version.patch < _MIN_FIXED_PATCHES.get(version[:2], math.inf):
        raise InvalidInputError(
            f"{command[0]} is etcd {version}, which is unknown or can give wrong answers; "
            f"use {SUPPORTED_VERSIONS}"
        )
    return version


def record_etcd_version(etcd_directory: Path, version: EtcdVersion) -> None:
    """Raise unless `version` may open `etcd_directory`: etcd upgrades one series at a time."""
    path = etcd_directory.with_name(VERSION_FILE_NAME)
    try:
        recorded = _parse_version(path.read_text(), path) if path.exists() else None
    except (InvalidInputError, OSError, UnicodeDecodeError) as error:
        logger.error("replacing the damaged %s: %s", path, error)
        write_file(path, f"{version}\n".encode())
        return
    previous = recorded or EtcdVersion(3, 4, 16)  # fedlabel 0.1 ran it, and recorded none.
    min_patch = _MIN_UPGRADE_PATCHES.get(previous[:2], 0)
    can_upgrade = previous.patch >= min_patch
    if etcd_directory.exists() and not 0 <= version.minor - previous.minor <= can_upgrade:
        choice = f" or 3.{previous.minor + 1}" if can_upgrade else f".{min_patch}+ first"
        raise InvalidInputError(
            f"etcd {version} cannot open {etcd_directory}, which etcd {previous} wrote; use etcd "
            f"3.{previous.minor}{choice}, or correct the version in {path}"
        )
    if recorded != version:
        write_file(path, f"{version}\n".encode())
