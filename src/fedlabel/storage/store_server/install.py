"""Find a suitable etcd executable, or install one."""

import contextlib
import fcntl
import os
import shutil
import sys
import tempfile
from pathlib import Path

import platformdirs

from fedlabel.errors import FedlabelError, InvalidInputError
from fedlabel.storage.store_server.packages import PACKAGES
from fedlabel.storage.store_server.versions import RECOMMENDED_VERSIONS, read_etcd_version

ETCD_VARIABLE = "FEDLABEL_ETCD"
TOOLS_VARIABLE = "FEDLABEL_TOOLS_DIRECTORY"
_ADVICE = f"install etcd ({RECOMMENDED_VERSIONS}), and put it on PATH or set {ETCD_VARIABLE}"


def find_etcd() -> Path:
    """Return `$FEDLABEL_ETCD`, else an `etcd` on `PATH` without known bugs, else a pinned copy."""
    if setting := os.environ.get(ETCD_VARIABLE):
        if not (executable := shutil.which(setting)):
            raise InvalidInputError(f"{ETCD_VARIABLE}={setting} is not an executable file")
        return Path(executable).absolute()
    if executable := shutil.which("etcd"):
        with contextlib.suppress(InvalidInputError):
            if not read_etcd_version([executable]).has_known_bugs:
                return Path(executable).absolute()
    tools_directory = os.environ.get(TOOLS_VARIABLE) or platformdirs.user_cache_dir("fedlabel")
    directory = Path(tools_directory).absolute()
    return _find_installed_etcd(directory) or _install_etcd(directory)


def prepare_etcd() -> None:
    """Install and check etcd in the user's own process, which shows progress and errors."""
    version = read_etcd_version([find_etcd()])
    if version.has_known_bugs:
        print(f"Warning: etcd {version} has known bugs; for production, {_ADVICE}", file=sys.stderr)


def _find_installed_etcd(directory: Path) -> Path | None:
    paths = (directory / f"etcd-{version}" for version in PACKAGES)
    return next(filter(Path.exists, paths), None)


def _install_etcd(directory: Path) -> Path:
    directory.mkdir(parents=True, exist_ok=True)
    with (directory / "etcd.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if path := _find_installed_etcd(directory):
            return path
        for version, unpack_package in PACKAGES.items():
            print(f"Installing etcd {version} into {directory}", file=sys.stderr)
            try:
                with tempfile.TemporaryDirectory(dir=directory) as temporary_directory:
                    executable = unpack_package(Path(temporary_directory))
                    read_etcd_version([executable])
                    return executable.rename(directory / f"etcd-{version}")
            except (FedlabelError, OSError) as error:
                print(f"Cannot install etcd {version}: {error}", file=sys.stderr)
    raise FedlabelError(f"no pinned etcd package can be installed on this machine; {_ADVICE}")
