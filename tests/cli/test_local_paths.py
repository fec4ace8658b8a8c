"""No command takes a URL for a path."""

import click
import pytest
from click.testing import CliRunner

from fedlabel.cli.main import COMMANDS, root_command


def list_path_parameters(command):
    yield from (item for item in command.params if isinstance(item.type, click.Path))
    for subcommand in getattr(command, "commands", {}).values():
        yield from list_path_parameters(subcommand)


@pytest.mark.parametrize(
    "url", ["s3://bucket/a.csv", "dbfs:/a", "file:///a", "cache::gs://a", "user@host:/backups"]
)
def test_every_path_parameter_refuses_a_url(url):
    commands = [root_command.get_command(click.Context(root_command), name) for name in COMMANDS]
    parameters = [item for command in commands for item in list_path_parameters(command)]
    assert len(parameters) > 50
    for parameter in parameters:
        with pytest.raises(click.BadParameter, match="locations are not supported"):
            parameter.type.convert(url, parameter, None)


def test_backup_to_another_url_writes_nothing_and_a_colon_is_allowed_elsewhere(
    tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    result = CliRunner().invoke(root_command, "backup gs://bucket/path --directory north")
    assert result.exit_code == 2 and "gs: locations are not supported" in result.stderr
    assert list(tmp_path.iterdir()) == []
    for name in "./s3:/a", "12:30/a":
        line = f"coordinator init --host localhost --directory {name}"
        assert CliRunner().invoke(root_command, line).exit_code == 0
        assert (tmp_path / name).is_dir()
