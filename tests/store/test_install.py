"""The choice of the etcd executable, and a member's reaction to one that cannot run."""

import hashlib
import json
import subprocess
import time

import pytest

from fedlabel.errors import FedlabelError, InvalidInputError, UnavailableError
from fedlabel.operations.deployment.processes import get_log_file
from fedlabel.storage.node.config import Role
from fedlabel.storage.store.etcd import open_store
from fedlabel.storage.store_server import install
from fedlabel.storage.store_server.install import ETCD_VARIABLE, TOOLS_VARIABLE, find_etcd
from tests.support.cluster import wait_until
from tests.support.old_etcd import install_old_etcd
from tests.support.store import retry_call, run_store_members

MOCK_SCRIPT = """#!/bin/sh
case "$*" in
*--{rejected_flag}*) echo "flag provided but not defined: -{rejected_flag}" >&2; exit 2;;
*--version*) echo "etcd Version: {version}";;
*) exit 1;;
esac
"""


def write_mock(path, version, rejected_flag="unknown"):
    path.write_text(MOCK_SCRIPT.format(version=version, rejected_flag=rejected_flag))
    path.chmod(0o755)
    return path


@pytest.fixture
def start_members(stopped_cluster, tmp_path, monkeypatch):
    def start_with_mock(version, rejected_flag="unknown", wait=False):
        monkeypatch.setenv(
            ETCD_VARIABLE, str(write_mock(tmp_path / "etcd", version, rejected_flag))
        )
        stopped_cluster.start(stopped_cluster.find_nodes(Role.ALLIANCE_STORE), wait=wait)

    return start_with_mock


def list_exits(cluster):
    lines = get_log_file(cluster.configs["alliance-store-0"]).read_text().splitlines()
    return [json.loads(line)["message"] for line in lines if "etcd exited with" in line]


@pytest.mark.parametrize(
    ("version", "is_used"),
    [("3.3.27", False), ("3.4.23", False), ("3.5.2", False), ("3.5.28", True), ("4.0.0", False)],
)
def test_path_is_used_only_for_a_supported_version(tmp_path, monkeypatch, version, is_used):
    monkeypatch.delenv(ETCD_VARIABLE, raising=False)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")
    mock = write_mock(tmp_path / "etcd", version)
    assert (find_etcd() == mock) == is_used


def test_the_setting_takes_precedence_over_path(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(write_mock(tmp_path / "etcd", "3.6.9").parent))
    monkeypatch.setenv(ETCD_VARIABLE, str(write_mock(tmp_path / "other", "3.5.30")))
    assert find_etcd() == tmp_path / "other"
    monkeypatch.setenv(ETCD_VARIABLE, str(tmp_path / "missing"))
    with pytest.raises(InvalidInputError, match="missing is not an executable"):
        find_etcd()


@pytest.mark.parametrize("version", ["3.4.16", "3.4.23", "3.5.16"])
def test_the_setting_cannot_select_a_version_with_wrong_answers(tmp_path, monkeypatch, version):
    monkeypatch.setenv(ETCD_VARIABLE, str(write_mock(tmp_path / "etcd", version)))
    with pytest.raises(InvalidInputError, match="can give wrong answers"):
        find_etcd()


def test_a_failed_installation_does_not_fall_back_to_3_4_16(tmp_path, monkeypatch):
    monkeypatch.delenv(ETCD_VARIABLE, raising=False)
    for variable in ("PATH", TOOLS_VARIABLE):
        monkeypatch.setenv(variable, str(tmp_path))
    write_mock(tmp_path / "etcd-3.4.16", "3.4.16")
    with pytest.raises(FedlabelError, match=f"apt-get.*set {ETCD_VARIABLE}"):
        find_etcd()


def test_a_new_version_gets_its_flags_and_restarts_back_off(stopped_cluster, start_members):
    start_members("3.7.4", rejected_flag="experimental-")
    wait_until(lambda: len(list_exits(stopped_cluster)) >= 4)
    time.sleep(2)
    exits = list_exits(stopped_cluster)
    assert set(exits) == {"etcd exited with status 1"} and len(exits) <= 6


@pytest.mark.parametrize(
    ("version", "recorded_version", "rejected_flag", "expected_message"),
    [
        ("3.5.30", None, "pre-vote", "flag provided but not defined"),
        ("3.6.9", None, "unknown", "which etcd 3.4.16 wrote; use etcd 3.4 or 3.5"),
        ("3.4.45", "3.5.32", "unknown", "which etcd 3.5.32 wrote; use etcd 3.5 or 3.6"),
        ("3.6.11", "3.5.30", "unknown", r"use etcd 3.5.32\+ first"),
        ("3.7.0", "3.6.9", "unknown", r"use etcd 3.6.11\+ first"),
    ],
)
@pytest.mark.timeout(60)
def test_an_unsuitable_executable_is_refused_and_the_data_is_kept(
    stopped_cluster, start_members, version, recorded_version, rejected_flag, expected_message
):
    directory = stopped_cluster.configs["alliance-store-0"].data_directory
    (directory / "etcd").mkdir(parents=True)
    if recorded_version:
        (directory / "etcd-version").write_text(recorded_version)
    with pytest.raises(UnavailableError, match=expected_message):
        start_members(version, rejected_flag, wait=True)
    assert (directory / "etcd").exists()


async def test_data_of_etcd_3_4_16_opens_with_the_default_executable(tmp_path, monkeypatch):
    monkeypatch.setenv(ETCD_VARIABLE, str(install_old_etcd(tmp_path)))
    with run_store_members(tmp_path) as (cluster, names):
        async with open_store(cluster.configs[names[0]]) as store:
            revision = await retry_call(store.commit, {}, {"key": b"value"})
            cluster.stop()
            for name in names:
                (cluster.configs[name].data_directory / "etcd-version").unlink()
            monkeypatch.undo()
            cluster.start(names)
            assert await retry_call(store.get, "key") == ("key", b"value", revision)


def create_repository(directory, version):
    """Return the apt source and the SHA-256 hash of a package with a mock of etcd."""
    for name in ("root/DEBIAN", "root/usr/bin"):
        (directory / name).mkdir(0o755, parents=True)
    write_mock(directory / "root/usr/bin/etcd", version)
    control = f"Package: etcd-server\nVersion: {version}\nArchitecture: amd64\n"
    (directory / "root/DEBIAN/control").write_text(control)
    subprocess.run(["dpkg-deb", "--build", "root", "etcd.deb"], cwd=directory, check=True)
    package = (directory / "etcd.deb").read_bytes()
    sha256 = hashlib.sha256(package).hexdigest()
    index = f"{control}Filename: ./etcd.deb\nSize: {len(package)}\nSHA256: {sha256}\n"
    (directory / "Packages").write_text(index)
    return f"copy:{directory} ./", sha256


@pytest.fixture
def superseded_package(tmp_path, monkeypatch):
    """Only the second source still has the pinned package."""
    current_source, _ = create_repository(tmp_path / "current", "3.6.9-1")
    archive_source, sha256 = create_repository(tmp_path / "archive", "3.5.30-2")
    monkeypatch.setattr(install, "_PACKAGE_SOURCES", (current_source, archive_source))
    monkeypatch.setattr(install, "_PACKAGE_SHA256", sha256)
    monkeypatch.delenv(ETCD_VARIABLE, raising=False)
    monkeypatch.setenv("PATH", str(write_mock(tmp_path / "etcd", "3.4.23").parent), prepend=":")
    monkeypatch.setenv(TOOLS_VARIABLE, str(tmp_path))


def test_a_superseded_package_comes_from_the_archive(superseded_package, monkeypatch):
    path = find_etcd()
    assert "3.5.30-2" in path.read_text()
    path.unlink()
    monkeypatch.setattr(install, "_PACKAGE_SHA256", "0" * 64)
    with pytest.raises(FedlabelError, match="has SHA-256"):
        find_etcd()


def test_an_empty_cached_executable_is_replaced(superseded_package, tmp_path):
    (tmp_path / "etcd-3.5.30").touch(0o755)
    assert "3.5.30-2" in find_etcd().read_text()
