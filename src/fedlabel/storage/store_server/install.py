"""Find a supported etcd executable, or install Debian's build without root privileges."""

import contextlib
import fcntl
import hashlib
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from fedlabel.errors import FedlabelError, InvalidInputError
from fedlabel.storage.node.cache import prepare_cache_directory
from fedlabel.storage.store_server.versions import SUPPORTED_VERSIONS, read_etcd_version

ETCD_VARIABLE = "FEDLABEL_ETCD"
TOOLS_VARIABLE = "FEDLABEL_TOOLS_DIRECTORY"
_VERSION = "3.5.30"
_PACKAGE = f"etcd-server:amd64={_VERSION}-2"
_PACKAGE_SHA256 = "11a4f7e350c5020b83edff5160a6063d4e56ac9cd014d21ce8916378bf96de79"
_PACKAGE_SOURCES = (
    "http://deb.debian.org/debian forky main",
    "http://snapshot.debian.org/archive/debian/20270109T000000Z forky main",
)
"""Debian deletes a superseded package from the first, and keeps it for good in the second.
`_PACKAGE_SHA256` authenticates the package, so Ubuntu needs no Debian keyring."""


def find_etcd() -> Path:
    """Return `$FEDLABEL_ETCD`, else a supported `etcd` on `PATH`, else the pinned build."""
    if setting := os.environ.get(ETCD_VARIABLE):
        if not (executable := shutil.which(setting)):
            raise InvalidInputError(f"{ETCD_VARIABLE}={setting} is not an executable file")
        read_etcd_version([executable])
        return Path(executable).absolute()
    if executable := shutil.which("etcd"):
        with contextlib.suppress(InvalidInputError):
            read_etcd_version([executable])
            return Path(executable).absolute()
    tools_directory = os.environ.get(TOOLS_VARIABLE) or prepare_cache_directory()
    path = Path(tools_directory, f"etcd-{_VERSION}").absolute()
    try:
        if not _is_installed(path):
            _install_etcd(path)
    except (FedlabelError, OSError) as error:
        raise FedlabelError(
            f"cannot install etcd {_VERSION} ({error}); install one of {SUPPORTED_VERSIONS} "
            f"yourself, and put it on PATH or set {ETCD_VARIABLE}"
        ) from error
    return path


def _install_etcd(path: Path) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.with_name("etcd.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not _is_installed(path):
            print(f"Installing etcd {_VERSION} into {path.parent}", file=sys.stderr)
            failures = []
            for source in _PACKAGE_SOURCES:
                try:
                    with tempfile.TemporaryDirectory(dir=path.parent) as directory:
                        executable = _unpack_package(Path(directory), source)
                        read_etcd_version([executable])
                        with executable.open("rb") as file:
                            os.fsync(file.fileno())
                        executable.rename(path)
                    return
                except FedlabelError as error:
                    failures.append(f"{source.split()[0]}: {error}")
            raise FedlabelError("; ".join(failures))


def _is_installed(path: Path) -> bool:
    try:
        read_etcd_version([path])
    except (InvalidInputError, OSError):
        return False
    return True


def _unpack_package(directory: Path, source: str) -> Path:
    """Keep the package lists in `directory`, so that no system file changes."""
    # The source is an http:// URL, for which apt reads only the lowercase variables.
    aliases = {"http_proxy": ("https_proxy", "HTTPS_PROXY"), "no_proxy": ("NO_PROXY",)}
    environment = {
        name: os.environ[alias]
        for name in aliases
        for alias in aliases[name]
        if alias in os.environ
    }
    environment |= os.environ

    def run_program(*command: str | Path) -> None:
        result = subprocess.run(
            command, capture_output=True, text=True, cwd=directory, env=environment
        )
        if result.returncode:
            raise FedlabelError(result.stderr.strip().rpartition("\n")[2])

    sources_file = directory / "sources.list"
    sources_file.write_text(f"deb [trusted=yes check-valid-until=no] {source}\n")
    settings = {"Etc::sourcelist": sources_file, "Etc::sourceparts": "-"}
    settings |= {"State::lists": directory / "lists", "Cache": directory}
    (directory / "lists").mkdir()
    apt = ["apt-get", *(f"--option=Dir::{name}={value}" for name, value in settings.items())]
    run_program(*apt, "update")
    run_program(*apt, "download", _PACKAGE)
    (archive,) = directory.glob("*.deb")
    if (sha256 := hashlib.sha256(archive.read_bytes()).hexdigest()) != _PACKAGE_SHA256:
        raise FedlabelError(f"{_PACKAGE} has SHA-256 {sha256}, not {_PACKAGE_SHA256}")
    run_program("dpkg-deb", "--extract", archive, "root")
    return directory / "root/usr/bin/etcd"
