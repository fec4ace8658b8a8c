"""Installs the programs of a company's network into the tools directory, without root."""

import contextlib
import fcntl
import os
import subprocess
import tempfile
from pathlib import Path

from tests.support.commands import REPOSITORY
from tests.support.conda import install_conda_package

_NGINX_VERSION = "1.31.1"
_NGINX_SHA256 = "532dc641bd368ab07e7fe0335020646c00165b9e680c4b0a9c9fa354504362a8"


@contextlib.contextmanager
def _lock_installation(name):
    directory = Path(os.environ.get("FEDLABEL_TOOLS_DIRECTORY") or REPOSITORY / ".tools")
    directory.mkdir(exist_ok=True)
    with (directory / f"{name}.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        yield directory / name


def install_nginx():
    """Return conda-forge's nginx. Debian's is too old to be a forward proxy."""
    with _lock_installation(f"nginx-{_NGINX_VERSION}") as directory:
        if not (directory / "complete").exists():
            install_conda_package(
                f"nginx =={_NGINX_VERSION}", _NGINX_SHA256, directory, with_dependencies=True
            )
            (directory / "complete").touch()
    return directory / "sbin/nginx"


def install_prometheus():
    """Return the directory of `prometheus` and `promtool`, which only Debian packages."""
    with _lock_installation("prometheus") as directory:
        if not directory.exists():
            with tempfile.TemporaryDirectory(dir=directory.parent) as name:
                subprocess.run(["apt-get", "download", "prometheus"], cwd=name, check=True)
                (package,) = Path(name).glob("*.deb")
                subprocess.run(["dpkg-deb", "--extract", package, name], check=True)
                Path(name, "usr/bin").rename(directory)
    return directory
