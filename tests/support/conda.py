"""Installs a pinned package from conda-forge."""

import asyncio
import os
import subprocess
import sys


def install_conda_package(specification, sha256, directory, with_dependencies=False):
    # rattler starts threads, and the caller forks later.
    arguments = [specification, sha256, directory, "1" * with_dependencies]
    subprocess.run([sys.executable, "-P", __file__, *arguments], check=True)


async def _install_package(specification, sha256, directory, with_dependencies):
    import rattler

    virtual_packages = rattler.VirtualPackage.detect()
    records = await rattler.solve(
        ["conda-forge"], [specification], virtual_packages=virtual_packages
    )
    (record,) = (record for record in records if record.sha256 == bytes.fromhex(sha256))
    await rattler.install(
        records if with_dependencies else [record], directory, show_progress=False
    )


if __name__ == "__main__":
    asyncio.run(_install_package(*sys.argv[1:]))
    os._exit(0)  # Skip interpreter finalization, which rattler's native threads can outlive.
