"""The deployment commands that need no running node."""

import shutil
import subprocess
from pathlib import Path

import pytest
from msgspec.structs import replace

from fedlabel.core.federation import Shift, TimingSettings
from fedlabel.errors import InvalidInputError
from fedlabel.operations.deployment.organization import Organization
from fedlabel.storage.node.config import Role
from fedlabel.storage.node.federation_file import read_federation, write_federation
from tests.support.commands import invoke_command

FEDERATION_FILE = Path("federation.toml")


def edit_federation(original, replacement):
    FEDERATION_FILE.write_text(FEDERATION_FILE.read_text().replace(original, replacement))


@pytest.fixture(autouse=True)
def create_federation(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    invoke_command("coordinator init --directory alliance --host coordinator.example")
    for name in "abc":
        invoke_command(
            f"site init --directory {name} --name {name} --host {name}.example --experts 3 "
            "--shift 22.5,8,3 --daily-label-capacity 90"
        )
    invoke_command(
        "federation create federation.toml a/a.member.toml b/b.member.toml c/c.member.toml "
        "--coordinator alliance/coordinator.toml --classes 'normal, hot spot' --feature-count 8"
    )
    invoke_command("federation install federation.toml --directory a")


def test_new_federation_has_declared_values_and_deployment_delays():
    federation = read_federation(FEDERATION_FILE)
    assert federation.classes == ("normal", "hot spot")
    assert federation.members[0].shifts == (Shift(None, 8, 3, start_hour=22.5),)
    assert federation.members[0].daily_label_capacity == 90
    assert federation.coordinator.urls[0] == "https://coordinator.example:8442"
    assert federation.timing == TimingSettings()
    assert "a.example" not in FEDERATION_FILE.read_text()


def test_single_host_site_exposes_only_its_servers():
    configs = Organization(Path("a")).read_configs()
    roles = {config.role for config in configs if config.listen_address.host != "127.0.0.1"}
    assert roles == {Role.SITE_SERVER}


@pytest.mark.parametrize(
    ("line", "expected_message"),
    [
        ("site init --directory a --name a --host a.example --experts 1", "already holds"),
        ("site init --directory d --name ../d --host d.example --experts 1", "ASCII letters"),
        ("site init --directory d --name d --host d.example:443 --experts 1", "without a scheme"),
        ("site init --directory d --name d --host 0.0.0.0 --experts 1", "reachable"),
        ("site init --directory d --name d --host d.example --experts 1 --port 65530", "65535"),
        ("federation add-site federation.toml a/a.member.toml", "already has"),
        ("federation remove-site federation.toml a", "number of sites"),
        ("federation remove-site federation.toml z", "not a member"),
        ("federation remove-site federation.toml z --evict", "not a member"),
        (
            "federation create small.toml a/a.member.toml b/b.member.toml c/c.member.toml "
            "--coordinator alliance/coordinator.toml --classes normal,defect --feature-count 8 "
            "--daily-label-budget 2",
            r"daily_label_budget must be at least 3, one label for each site with experts, not 2",
        ),
        ("serve --directory b", "federation install"),
        ("serve --directory d", "site init"),
        ("worker remove a-worker-0 --directory a", "replication needs 2"),
        ("worker add --directory alliance", "only sites"),
    ],
)
def test_mistake_is_refused_and_changes_no_file(line, expected_message):
    def read_files():
        paths = set(Path().rglob("*.*")) - set(Path().glob("*/commands.jsonl"))  # It logs failures.
        return {path: path.read_bytes() for path in paths}

    expected_files = read_files()
    with pytest.raises(InvalidInputError, match=expected_message):
        invoke_command(line)
    assert read_files() == expected_files


def test_site_that_the_file_no_longer_lists_can_be_evicted():
    invoke_command("federation remove-site federation.toml z --evict --already-removed")
    assert read_federation(Path("federation.toml")).evicted_sites == ("z",)


def test_install_refuses_other_keys_under_the_own_name():
    invoke_command("site init --directory other --name a --host a.example --experts 3")
    with pytest.raises(InvalidInputError, match="pins other keys for a"):
        invoke_command("federation install federation.toml --directory other")


def test_install_lists_changes_and_refuses_a_new_cap_after_the_first_start():
    Path("a/nodes/a-store-0/data").mkdir()
    edit_federation("pool_reply_seconds = 0.5", "pool_reply_seconds = 0")
    output = invoke_command("federation install federation.toml --directory a")
    assert "timing.pool_reply_seconds changes from 0.5 to 0.0" in output
    edit_federation("epsilon = 8.0", "epsilon = 80")
    with pytest.raises(InvalidInputError, match=r"privacy.epsilon changes from 8.0 to 80.0"):
        invoke_command("federation install federation.toml --directory a")


def test_install_refuses_a_budget_that_cannot_assign_frames():
    edit_federation("daily_label_budget = 2000", "daily_label_budget = 2")
    with pytest.raises(InvalidInputError, match="daily_label_budget must be at least"):
        invoke_command("federation install federation.toml --directory a")


def test_site_quota_is_refused_by_install_and_by_serve():
    edit_federation('"global"', '"site-quota"')
    shutil.copy(FEDERATION_FILE, "b")
    for line in ("federation install federation.toml --directory a", "serve --directory b"):
        with pytest.raises(InvalidInputError, match="only for simulations"):
            invoke_command(line)


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="systemd is not installed")
def test_systemd_accepts_the_units_of_a_directory_with_special_characters():
    invoke_command(
        "site init --directory '100% \"d\" $HOME' --name d --experts 1 "
        "--host d.example --host 192.0.2.1 --host 2001:db8::1"
    )
    units = [shutil.copy(path, ".") for path in Path().glob("100*/*.service")]
    assert len(units) == 3
    result = subprocess.run(["systemd-analyze", "verify", *units], capture_output=True, text=True)
    assert result.returncode == 0 and "fedlabel" not in result.stderr, result.stderr


def test_units_carry_the_settings_of_init_but_no_token(monkeypatch):
    with monkeypatch.context() as environment:
        environment.setenv("FEDLABEL_STORE_QUOTA_BYTES", "17000000000")
        environment.setenv("FEDLABEL_ETCD", "100% $tools/etcd")
        environment.setenv("FEDLABEL_TOKEN", "fedlabel_secret")
        invoke_command("site init --directory d --name d --host d.example --experts 1")
    invoke_command("worker add --directory d")
    unit = Path("d/fedlabel-d.service").read_text()
    assert 'Environment="FEDLABEL_STORE_QUOTA_BYTES=17000000000"\n' in unit
    assert f'Environment="FEDLABEL_ETCD={Path.cwd()}/100%% $tools/etcd"\n' in unit
    assert "fedlabel_secret" not in unit


def test_install_for_several_hosts_refuses_swapped_classes_without_local_data():
    hosts = " ".join(f"--host d{index}.example" for index in range(3))
    invoke_command(f"site init --directory d --name d {hosts} --experts 3")
    invoke_command("federation add-site federation.toml d/d.member.toml")
    invoke_command("federation install federation.toml --directory d")
    federation = read_federation(FEDERATION_FILE)
    write_federation(FEDERATION_FILE, replace(federation, classes=federation.classes[::-1]))
    with pytest.raises(InvalidInputError, match="classes can only be appended or renamed"):
        invoke_command("federation install federation.toml --directory d")
    Path("d/federation.toml").unlink()
    invoke_command("federation install federation.toml --directory d")


def test_install_for_one_host_refuses_swapped_classes_without_local_data():
    invoke_command("site init --directory d --name d --host d.example --experts 3")
    invoke_command("federation add-site federation.toml d/d.member.toml")
    invoke_command("federation install federation.toml --directory d")
    federation = read_federation(FEDERATION_FILE)
    write_federation(FEDERATION_FILE, replace(federation, classes=federation.classes[::-1]))
    with pytest.raises(InvalidInputError, match=r"appended or renamed.*delete .*d/federation.toml"):
        invoke_command("federation install federation.toml --directory d")
    Path("d/federation.toml").unlink()
    invoke_command("federation install federation.toml --directory d")
