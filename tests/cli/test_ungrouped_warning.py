"""Frames without a `group_id` are units of their own, and the commands that add them say so."""

import pytest
from click.testing import CliRunner
from pyarrow import csv

from fedlabel.cli.main import root_command
from tests.support.commands import create_labeled_table


@pytest.mark.parametrize(("seed", "command"), [(0, "ingest"), (2, "labels import --confirm")])
def test_only_rows_without_a_group_get_the_warning(running_cluster, tmp_path, seed, command):
    line = f"{command} {tmp_path}/a.csv --directory {running_cluster.directory} --site site_0"
    for ungrouped_count in 0, 3:
        group_ids = [None] * ungrouped_count + [f"{seed}-{ungrouped_count}"]
        table = create_labeled_table(len(group_ids), seed + ungrouped_count)
        csv.write_csv(table.append_column("group_id", [group_ids]), tmp_path / "a.csv")
        result = CliRunner().invoke(root_command, line, catch_exceptions=False)
        assert result.exit_code == 0
        assert ("no group_id" in result.stderr) == bool(ungrouped_count)
    assert "3 rows have no group_id" in result.stderr
