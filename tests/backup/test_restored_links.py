"""The links between imported frames and their groups, across a restore."""

import contextlib

import pytest
from pyarrow import csv

from fedlabel.errors import NotFoundError
from fedlabel.storage.node.config import Role
from tests.support.commands import create_labeled_table
from tests.support.sites import OperatedSite


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LEAK-33: only the store has links")
def test_erasure_finds_an_imported_frame_that_got_its_group_after_the_backup(
    running_cluster, tmp_path
):
    site, table = OperatedSite(running_cluster, "site_0", tmp_path), create_labeled_table(1, 0)
    csv.write_csv(table, label_file := tmp_path / "labels.csv")
    csv.write_csv(table.append_column("group_id", [["pack"]]), frame_file := tmp_path / "a.csv")
    site.client.import_labels(label_file)
    site.run_command("backup", tmp_path / "backup")
    site.client.upload_frames(frame_file)
    site.erase_nodes(Role.SITE_STORE)
    site.run_command("restore", tmp_path / "backup", "--workers-intact")
    running_cluster.start()
    with contextlib.suppress(NotFoundError):
        site.client.start_erasure(group_id="pack")
    assert [item["frame_id"] for item in site.client.list_labels()] == []
