"""The package works outside the checkout, with only its declared dependencies."""

import shutil
import subprocess
import sys

import pytest

from tests.support.commands import REPOSITORY, run_command

pytestmark = pytest.mark.skipif(not shutil.which("uv"), reason="needs uv; use ./run test")


def run_uv(*arguments):
    subprocess.run(["uv", "--quiet", *arguments], cwd=REPOSITORY, check=True)


def list_package_files(directory):
    return {
        path.relative_to(directory)
        for path in directory.rglob("*.*")
        if "__pycache__" not in path.parts
    }


def install_package(requirement, directory):
    """Install into a new environment at the locked versions, and return its command."""
    environment, constraints = directory / "environment", directory / "constraints.txt"
    run_uv("export", "--frozen", "--no-emit-project", "--no-hashes", "--output-file", constraints)
    run_uv("venv", "--python", sys.executable, environment)
    run_uv("pip", "install", "--python", environment, "--constraint", constraints, requirement)
    return environment / "bin/fedlabel"


def check_demo(executable, directory):
    run_command("demo", "--sites", 3, "--rounds", 2, program=[executable], cwd=directory)
    assert "<svg" in (directory / "report.html").read_text()


def test_demo_runs_from_a_wheel(tmp_path):
    run_uv("build", "--wheel", "--out-dir", tmp_path)
    executable = install_package(next(tmp_path.glob("*.whl")), tmp_path)
    installed_files = list_package_files(next(tmp_path.glob("*/lib/*/site-packages/fedlabel")))
    assert installed_files == list_package_files(REPOSITORY / "src/fedlabel")
    check_demo(executable, tmp_path)


@pytest.mark.skipif(not (REPOSITORY / ".git").exists(), reason="this is not a git checkout")
def test_demo_runs_from_a_git_url(tmp_path):
    check_demo(install_package(f"git+{REPOSITORY.as_uri()}", tmp_path), tmp_path)
