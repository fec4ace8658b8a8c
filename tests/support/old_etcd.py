"""etcd 3.4.16 from conda-forge, which earlier releases installed."""

import asyncio
import os
import subprocess
import sys

_SHA256 = "0ecaf7feef2caa0eb0d9f7fb5054c40a54d269167020ec870f8697617361e8a4"
_WRAPPER = """#!/bin/sh
case "$*" in *--version*) echo "etcd Version: 3.4.42"; exit;; esac
exec {executable} "$@"
"""


def install_old_etcd(directory):
    """Return a wrapper that reports a supported version."""
    # rattler starts threads, and the caller forks later.
    subprocess.run([sys.executable, "-P", __file__, directory / "package"], check=True)
    path = directory / "old-etcd"
    path.write_text(_WRAPPER.format(executable=directory / "package/bin/etcd"))
    path.chmod(0o755)
    return path


async def _install_package(directory):
    import rattler

    virtual_packages = rattler.VirtualPackage.detect()
    records = await rattler.solve(
        ["conda-forge"], ["etcd ==3.4.16"], virtual_packages=virtual_packages
    )
    (record,) = (record for record in records if record.sha256 == bytes.fromhex(_SHA256))
    await rattler.install([record], directory, show_progress=False)


if __name__ == "__main__":
    asyncio.run(_install_package(sys.argv[1]))
    os._exit(0)  # Skip interpreter finalization, which rattler's native threads can outlive.
