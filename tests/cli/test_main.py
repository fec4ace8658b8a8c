import json

import pytest
from click.testing import CliRunner

from fedlabel.cli.main import COMMANDS, root_command
from tests.support.commands import invoke_command, run_command


@pytest.mark.parametrize("name", COMMANDS)
def test_command_loads_and_has_help(name):
    result = CliRunner().invoke(root_command, [name, "--help"], catch_exceptions=False)
    assert result.exit_code == 0 and "Usage:" in result.stdout


def test_operating_system_error_is_one_line(tmp_path):
    (tmp_path / "file").touch()
    arguments = ["coordinator", "init", "--host", "localhost", "--directory", tmp_path / "file/a"]
    (line,) = run_command(*arguments, expected_status=1).stderr.splitlines()
    assert line.startswith(f"Error: {tmp_path}") and line.endswith("Not a directory")


def test_nan_option_is_a_usage_error(tmp_path):
    arguments = ["scenario", "generate", str(tmp_path), "--clip-length", "nan"]
    result = CliRunner().invoke(root_command, arguments, catch_exceptions=False)
    assert result.exit_code == 2 and "nan is not a finite number" in result.stderr


def test_json_option_reaches_subcommands_and_does_not_persist(tmp_path):
    line = f"coordinator init --host localhost --directory {tmp_path}"
    assert "fingerprint" in json.loads(invoke_command(f"{line}/a --json"))
    assert invoke_command(f"{line}/b").startswith("Public file:")
