"""etcd 3.4.16 from conda-forge, which earlier releases installed."""

from tests.support.conda import install_conda_package

_SHA256 = "0ecaf7feef2caa0eb0d9f7fb5054c40a54d269167020ec870f8697617361e8a4"
_WRAPPER = """#!/bin/sh
case "$*" in *--version*) echo "etcd Version: 3.4.42"; exit;; esac
exec {executable} "$@"
"""


def install_old_etcd(directory):
    """Return a wrapper that reports a supported version."""
    install_conda_package("etcd ==3.4.16", _SHA256, directory / "package")
    path = directory / "old-etcd"
    path.write_text(_WRAPPER.format(executable=directory / "package/bin/etcd"))
    path.chmod(0o755)
    return path
