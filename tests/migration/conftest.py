import os
import sys

import pytest

from tests.support.commands import FEDLABEL, REPOSITORY, run_command

RELEASE_COMMITS = {"0.1.0": "3739adc", "0.2.0": "d2093cb", "0.3.0": "d5d9c2a"}
OLD_RELEASE = os.environ.get("FEDLABEL_OLD_RELEASE", "0.3.0")
COMPILE_SCRIPT = """
import importlib, pkgutil, fedlabel
for module in pkgutil.walk_packages(fedlabel.__path__, "fedlabel."):
    if ".pool." in module.name:
        importlib.import_module(module.name)
"""
"""Fills Numba's cache. Otherwise every site compiles for longer than a command waits for it."""


def install_old_program(directory, commit, release):
    """Return the command of the source at `commit`, which runs with the current dependencies."""
    archive = "archive", "--output", directory / "source.tar", commit, "src"
    run_command(*archive, program=["git"], cwd=REPOSITORY)
    run_command("-xf", "source.tar", program=["tar"], cwd=directory)
    metadata_directory = directory / f"src/fedlabel-{release}.dist-info"
    metadata_directory.mkdir()
    (metadata_directory / "METADATA").write_text(f"Name: fedlabel\nVersion: {release}\n")
    prefix = "env", f"PYTHONPATH={directory / 'src'}"
    run_command("-c", COMPILE_SCRIPT, program=[*prefix, sys.executable])
    return *prefix, *FEDLABEL


@pytest.fixture(scope="module")
def old_program(tmp_path_factory):
    directory = tmp_path_factory.mktemp("old_release")
    return install_old_program(directory, RELEASE_COMMITS[OLD_RELEASE], OLD_RELEASE)
