"""Which etcd releases may run a store member. journal/etcd-version.md has the sources."""

import re
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from fedlabel.errors import InvalidInputError
from fedlabel.storage.node.files import write_file

VERSION_FILE_NAME = "etcd-version"
_MIN_FIXED_PATCHES = {(3, 4): 42, (3, 5): 28, (3, 6): 9, (3, 7): 0}
"""By supported series: the first release with neither stale reads after a process pause nor
corruption by a defragmentation that overlaps a snapshot installation."""


class EtcdVersion(NamedTuple):
    major: int
    minor: int
    patch: int

    def __str__(self) -> str:
        return ".".join(map(str, self))

    @property
    def has_known_bugs(self) -> bool:
        return self.patch < _MIN_FIXED_PATCHES[self.major, self.minor]


MIN_VERSION = EtcdVersion(3, 4, 16)
RECOMMENDED_VERSIONS = ", ".join(
    f"{major}.{minor}.{patch}+" for (major, minor), patch in _MIN_FIXED_PATCHES.items()
)


def _parse_version(text: str, source: object) -> EtcdVersion:
    match = re.search(r"(\d+)\.(\d+)\.(\d+)", text)
    if match is None:
        raise InvalidInputError(f"{source} gives no etcd version")
    version = EtcdVersion(*map(int, match.groups()))
    if version < MIN_VERSION or version[:2] not in _MIN_FIXED_PATCHES:
        raise InvalidInputError(
            f"{source} is etcd {version}, which is unsupported; use {RECOMMENDED_VERSIONS}"
        )
    return version


def read_etcd_version(command: Sequence[str | Path]) -> EtcdVersion:
    """Return the version of the executable in `command`, which also parses the flags after it."""
    result = subprocess.run([*command, "--version"], capture_output=True, text=True)
    if result.returncode:
        reason = result.stderr.strip().partition("\n")[0]
        raise InvalidInputError(f"{command[0]} exited with status {result.returncode}: {reason}")
    return _parse_version(result.stdout, command[0])


def record_etcd_version(etcd_directory: Path, version: EtcdVersion) -> None:
    """Raise unless `version` may open `etcd_directory`: etcd upgrades one series at a time."""
    path = etcd_directory.with_name(VERSION_FILE_NAME)
    recorded = _parse_version(path.read_text(), path) if path.exists() else None
    previous = recorded or MIN_VERSION  # fedlabel 0.1 installed this version, and recorded none.
    if etcd_directory.exists() and version.minor - previous.minor not in (0, 1):
        raise InvalidInputError(
            f"etcd {version} cannot open {etcd_directory}, which etcd {previous} wrote; use etcd "
            f"3.{previous.minor} or 3.{previous.minor + 1}, or correct the version in {path}"
        )
    if recorded != version:
        write_file(path, f"{version}\n".encode())
