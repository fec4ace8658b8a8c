"""Find the etcd executable, or install it from conda-forge without root privileges."""

import asyncio
import fcntl
import os
import shutil
import subprocess
import sys
from pathlib import Path

import platformdirs

from fedlabel.errors import FedlabelError, InvalidInputError

ETCD_VARIABLE = "FEDLABEL_ETCD"
TOOLS_VARIABLE = "FEDLABEL_TOOLS_DIRECTORY"
_PACKAGE_SPECIFICATION = "etcd >=3.4.16,<3.5"


def find_etcd() -> Path:
    """Return `$FEDLABEL_ETCD`, else `etcd` from `PATH`, else an automatically installed copy."""
    setting = os.environ.get(ETCD_VARIABLE)
    if executable := shutil.which(setting or "etcd"):
        return Path(executable).absolute()
    if setting:
        raise InvalidInputError(f"{ETCD_VARIABLE}={setting} is not an executable file")
    tools_directory = os.environ.get(TOOLS_VARIABLE) or platformdirs.user_cache_dir("fedlabel")
    return _install_once(Path(tools_directory).absolute())


def _install_once(tools_directory: Path) -> Path:
    prefix = tools_directory / "etcd"
    marker_path = prefix / "installed"
    if not marker_path.exists():
        tools_directory.mkdir(parents=True, exist_ok=True)
        with (tools_directory / "etcd.lock").open("w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            if not marker_path.exists():
                _run_installer(prefix)
                marker_path.touch()
    return prefix / "bin" / "etcd"


def _run_installer(prefix: Path) -> None:
    """Install in a subprocess: rattler starts threads, and the caller may fork later."""
    print(f"Installing etcd into {prefix}", file=sys.stderr)
    shutil.rmtree(prefix, ignore_errors=True)
    command = [sys.executable, "-m", "fedlabel.storage.store_server.install", str(prefix)]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode:
        reason = result.stderr.strip().rpartition("\n")[2]
        raise FedlabelError(
            f"cannot install etcd from conda-forge ({reason}); "
            f"install etcd 3.4 or later, and put it on PATH or set {ETCD_VARIABLE}"
        )


async def _install_package(prefix: Path) -> None:
    import rattler

    records = await rattler.solve(
        ["conda-forge"], [_PACKAGE_SPECIFICATION], virtual_packages=rattler.VirtualPackage.detect()
    )
    await rattler.install(records, prefix, show_progress=False)


if __name__ == "__main__":
    asyncio.run(_install_package(Path(sys.argv[1])))
    os._exit(0)  # Skip interpreter finalization, which rattler's native threads can outlive.
