"""Unpack a pinned etcd package without root privileges. Each function returns the executable."""

import asyncio
import hashlib
import os
import platform
import subprocess
import sys
from pathlib import Path

from fedlabel.errors import FedlabelError

_DEBIAN_PACKAGE = "etcd-server=3.5.30-2"
_DEBIAN_SUITE = "sid"
_DEBIAN_SHA256 = "11a4f7e350c5020b83edff5160a6063d4e56ac9cd014d21ce8916378bf96de79"
_DEBIAN_KEYRING = "/usr/share/keyrings/debian-archive-keyring.gpg"
_CONDA_PACKAGE = "etcd ==3.4.16"
_CONDA_SHA256 = "0ecaf7feef2caa0eb0d9f7fb5054c40a54d269167020ec870f8697617361e8a4"
"""Both checksums are those of the builds for Linux on x86-64."""


def _run_program(directory: Path, *command: str | Path) -> str:
    result = subprocess.run(command, capture_output=True, text=True, cwd=directory)
    if result.returncode:
        raise FedlabelError(result.stderr.strip().rpartition("\n")[2])
    return result.stdout


def _verify_checksum(package: str, digest: bytes, expected_sha256: str) -> None:
    if digest.hex() != expected_sha256:
        raise FedlabelError(f"{package} has SHA-256 {digest.hex()}, not {expected_sha256}")


def unpack_debian_package(directory: Path) -> Path:
    """Use the machine's mirror, with package lists in `directory`, and change no system file."""
    release = platform.freedesktop_os_release()
    if release["ID"] != "debian":
        raise FedlabelError(f"its package needs Debian, not {release['ID']}")
    query = ["--no-release-info", "--format=$(REPO_URI)", f"Release: {release['VERSION_CODENAME']}"]
    mirror = _run_program(directory, "apt-get", "indextargets", *query).partition("\n")[0]
    sources_file = directory / "sources.list"
    sources_file.write_text(f"deb [signed-by={_DEBIAN_KEYRING}] {mirror} {_DEBIAN_SUITE} main\n")
    settings = {"Etc::sourcelist": sources_file, "Etc::sourceparts": "-"}
    settings |= {"State::lists": directory / "lists", "Cache": directory}
    (directory / "lists").mkdir()
    apt = ["apt-get", *(f"--option=Dir::{name}={value}" for name, value in settings.items())]
    _run_program(directory, *apt, "update")
    _run_program(directory, *apt, "download", _DEBIAN_PACKAGE)
    (archive,) = directory.glob("*.deb")
    _verify_checksum(_DEBIAN_PACKAGE, hashlib.sha256(archive.read_bytes()).digest(), _DEBIAN_SHA256)
    _run_program(directory, "dpkg-deb", "--extract", archive, "root")
    return directory / "root/usr/bin/etcd"


def unpack_conda_package(directory: Path) -> Path:
    """Use a subprocess: rattler starts threads, and the caller may fork later."""
    _run_program(directory, sys.executable, "-m", __name__)
    return directory / "bin/etcd"


async def _install_conda_package() -> None:
    import rattler

    records = await rattler.solve(
        ["conda-forge"], [_CONDA_PACKAGE], virtual_packages=rattler.VirtualPackage.detect()
    )
    (record,) = (record for record in records if record.name.normalized == "etcd")
    _verify_checksum(_CONDA_PACKAGE, record.sha256 or b"", _CONDA_SHA256)
    await rattler.install([record], Path.cwd(), show_progress=False)  # Verifies `record.sha256`.


PACKAGES = {"3.5.30": unpack_debian_package, "3.4.16": unpack_conda_package}
"""By etcd version, best first."""

if __name__ == "__main__":
    asyncio.run(_install_conda_package())
    os._exit(0)  # Skip interpreter finalization, which rattler's native threads can outlive.
