"""Shifts and time zones as operators type them."""

import pytest

from tests.support.commands import invoke_command, run_command

SITE_OPTIONS = "--host 127.0.0.1 --experts 12"


@pytest.mark.parametrize(
    ("options", "status", "message"),
    [
        ("--shift 6.30,8,12", 2, "write hours and minutes like 06:30"),
        ("--shift 6,7.45,12", 2, "write hours and minutes like 06:30"),
        ("--shift 6,8,40", 1, "has 12 experts, but a shift with 40"),
        ("--time-zone localtime", 1, "use a name such as Europe/Berlin"),
    ],
)
def test_ambiguous_or_impossible_calendar_is_refused(tmp_path, options, status, message):
    line = f"site init --directory {tmp_path}/a --name a {SITE_OPTIONS} {options}"
    assert message in run_command(*line.split(), expected_status=status).stderr
    assert not (tmp_path / "a").exists()


def test_federation_shows_the_declared_shifts(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for name, shift in {"a": "05:45,8,12,mon-wed", "b": "6.5,7:30,3", "c": "22,8,1"}.items():
        calendar = f"--shift {shift} --time-zone Europe/Berlin"
        invoke_command(f"site init --directory {name} --name {name} {SITE_OPTIONS} {calendar}")
    invoke_command("coordinator init --directory hub --host 127.0.0.1")
    invoke_command(
        "federation create federation.toml a/a.member.toml b/b.member.toml c/c.member.toml "
        "--coordinator hub/coordinator.toml --classes normal,hot_spot --feature-count 8"
    )
    text = invoke_command("federation show federation.toml")
    assert "a  05:45 Europe/Berlin for 8 hours, 12 experts, mon tue wed\n" in text
    assert "b  06:30 Europe/Berlin for 7.5 hours, 3 experts" in text
