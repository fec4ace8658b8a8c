"""The links between imported frames and their groups, across a restore."""

import asyncio
import contextlib

from pyarrow import csv

from fedlabel.errors import NotFoundError
from fedlabel.services.worker.client.pool_client import open_worker_pool
from fedlabel.storage.node.config import Role
from fedlabel.storage.pool.hashing import hash_unit
from fedlabel.storage.store.etcd import open_store
from tests.support.cluster import FEATURE_COUNT
from tests.support.commands import create_labeled_table
from tests.support.sites import OperatedSite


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


async def find_unit(cluster, site_name, frame_id):
    config = cluster.configs[cluster.find_nodes(Role.SITE_SERVER, site_name)[0]]
    async with open_store(config) as store, open_worker_pool(config, store, FEATURE_COUNT) as pool:
        (frame,) = await pool.find_frames([frame_id])
    return frame.unit


def test_frame_of_a_lost_import_keeps_its_unit(running_cluster, tmp_path):
    site, table = OperatedSite(running_cluster, "site_1", tmp_path), create_labeled_table(1, 0)
    csv.write_csv(table, label_file := tmp_path / "a.csv")
    csv.write_csv(table.append_column("group_id", [["pack"]]), frame_file := tmp_path / "b.csv")
    site.run_command("backup", tmp_path / "backup")
    site.client.import_labels(label_file, confirm=True)
    site.erase_nodes(Role.SITE_STORE)
    site.run_command("restore", tmp_path / "backup", "--workers-intact")
    running_cluster.start()
    site.client.upload_frames(frame_file)
    frame_id = table["frame_id"][0].as_py()
    unit = asyncio.run(find_unit(running_cluster, site.name, frame_id))
    assert unit == hash_unit(frame_id, None)
