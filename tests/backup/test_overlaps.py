"""Restores that overlap with imports, rollbacks and other restores, on real processes."""

import asyncio
import json
from unittest import mock

import pytest
from msgspec.structs import replace

from fedlabel.errors import ConflictError, UnavailableError
from fedlabel.operations.backup import restore
from fedlabel.services.worker.segment_log import SegmentLog
from fedlabel.storage.node.config import Role
from tests.support.api import send_request
from tests.support.cluster import create_test_cluster, wait_until
from tests.support.commands import run_command
from tests.support.sites import ROW_COUNT, OperatedSite
from tests.support.store import copy_disks


def restore_site(site, backup, *options):
    result = site.run_command("restore", backup, *options)
    site.cluster.start()
    wait_until(lambda: not site.client.get_status()["protocol"]["is_restored"])
    return result


def publish_version(site):
    with site.cluster.create_coordinator_client() as coordinator:
        wait_until(lambda: [site.label_queue(), coordinator.run_round()][1]["model_version"])
    site.label_queue()


def test_lost_store_costs_neither_the_pool_nor_the_labels_of_a_second_backup(
    running_cluster, tmp_path
):
    site = OperatedSite(running_cluster, "site_0", tmp_path)
    first_backup, second_backup = tmp_path / "first", tmp_path / "second"
    site.client.upload_frames(site.write_frames(0))
    groups = site.run_until_labeled(0)
    site.run_command("backup", first_backup)
    site.client.upload_frames(site.write_frames(1))
    groups |= site.run_until_labeled(1)
    site.client.import_labels(site.write_frames(2, row_count=5, label="normal"))
    site.run_command("backup", second_backup)

    for _ in range(2):  # The second time, the workers hold another pool than the backup.
        site.erase_nodes(Role.SITE_STORE)
        result = restore_site(site, first_backup, "--workers-intact")
        assert (result["frame_count"], result["are_uploads_suspended"]) == (2 * ROW_COUNT, False)
        for seed in (0, 1):
            new_groups = site.run_until_labeled(seed)
            assert new_groups.isdisjoint(groups)
            groups |= new_groups
        wait_until(lambda: len({name.partition("-")[0] for name in site.list_segment_names()}) == 1)
        assert site.client.get_status()["pool"]["frame_count"] == 2 * ROW_COUNT

    running_cluster.stop(site.servers)
    assert restore_site(site, second_backup, "--workers-intact")["is_store_kept"]
    publish_version(site)
    imported = [item for item in site.client.list_labels() if item["frame_id"].startswith("2-")]
    assert [bool(item["first_model_version"]) for item in imported] == [True] * 5
    assert site.run_command("audit")["violations"] == []


def test_retry_of_an_upload_that_the_loss_interrupted_stores_every_frame(stopped_cluster, tmp_path):
    stopped_cluster.start(nodes := stopped_cluster.find_nodes(site="site_0"))
    site, backup = OperatedSite(stopped_cluster, "site_0", tmp_path), tmp_path / "backup"
    site.run_command("backup", backup)
    site.client.upload_frames(frames := site.write_frames(0))
    site.erase_nodes(Role.SITE_STORE)
    for path in stopped_cluster.directory.rglob(min(site.list_segment_names())):
        path.unlink()  # As if the server had stopped before it sent this shard's part.
    site.run_command("restore", backup, "--workers-intact")
    stopped_cluster.start(nodes)
    site.client.upload_frames(frames)
    assert site.client.get_status()["pool"]["frame_count"] == ROW_COUNT


def test_rolled_back_workers_are_detected_although_declared_intact(running_cluster, tmp_path):
    site, backup = OperatedSite(running_cluster, "site_1", tmp_path), tmp_path / "backup"
    nodes = running_cluster.find_nodes(site=site.name)
    site.client.upload_frames(site.write_frames(0))
    site.run_until_labeled(0)
    site.run_command("backup", backup)
    copy_disks(running_cluster, nodes, "data", "copy")
    lost_frames = site.write_frames(1)
    site.client.upload_frames(lost_frames)
    site.run_until_labeled(1)
    copy_disks(running_cluster, nodes, "copy", "data")
    running_cluster.stop(site.servers)

    restore_site(site, backup, "--workers-intact")
    with pytest.raises(ConflictError, match=r"resume-uploads.* since 20"):
        site.client.upload_frames(lost_frames)
    assert "resume-uploads" in str(site.client.get_status()["warnings"])
    site.run_command("resume-uploads", lost_frames)
    site.client.upload_frames(site.write_frames(2, group_seed=1))
    site.client.upload_frames(site.write_frames(3))
    assert {group[0] for group in site.run_until_labeled(3)} == {"3"}
    # Units without a budget keep their frames.
    site.run_command("defects", "list", "--output", tmp_path / "defects.csv", "--top", 10_000)
    assert "0-0/0" in (tmp_path / "defects.csv").read_text()


def test_backup_of_a_rolled_back_store_holds_every_earlier_upload(running_cluster, tmp_path):
    site, backup = OperatedSite(running_cluster, "site_2", tmp_path), tmp_path / "backup"
    members, frames = running_cluster.find_nodes(Role.SITE_STORE, site.name), site.write_frames(0)
    copy_disks(running_cluster, members, "data", "copy")
    site.client.upload_frames(frames)
    site.run_until_labeled(0)
    running_cluster.stop(site.servers)
    copy_disks(running_cluster, members, "copy", "data")
    site.run_command("backup", backup)

    site.erase_nodes()
    result = restore_site(site, backup)
    site.run_command("resume-uploads", "--no-files")
    assert site.client.upload_frames(frames)["duplicate_count"] == ROW_COUNT
    assert result["frame_count"] == ROW_COUNT


def test_current_ledger_replica_does_not_hide_a_rollback_of_workers(tmp_path):
    with create_test_cluster(tmp_path, worker_count=3) as cluster:
        for name, rollback_count in ("site_0", 2), ("site_1", 3):
            site, backup = OperatedSite(cluster, name, tmp_path), tmp_path / name
            workers = cluster.find_nodes(Role.WORKER, name)[:rollback_count]
            site.client.upload_frames(site.write_frames(0))
            site.run_command("backup", backup)
            copy_disks(cluster, workers, "data", "copy")
            site.client.upload_frames(site.write_frames(1))
            cluster.create_coordinator_client().run_round()
            copy_disks(cluster, workers, "copy", "data")
            cluster.create_coordinator_client().run_round()
            site.erase_nodes(Role.SITE_STORE)
            assert restore_site(site, backup, "--workers-intact")["are_uploads_suspended"]


def test_loss_of_a_one_frame_upload_is_detected_behind_a_later_upload(stopped_cluster, tmp_path):
    stopped_cluster.start()
    site, backup = OperatedSite(stopped_cluster, "site_0", tmp_path), tmp_path / "backup"
    site.run_command("backup", backup)
    site.client.upload_frames(site.write_frames(0, row_count=1))
    lost_names = site.list_segment_names()
    site.client.upload_frames(site.write_frames(1, row_count=1))
    stopped_cluster.create_coordinator_client().run_round()
    site.erase_nodes(Role.SITE_STORE)
    assert lost_names
    for name in stopped_cluster.find_nodes(Role.WORKER, site.name):
        SegmentLog(stopped_cluster.configs[name].data_directory).delete_segments(
            lost_names, is_purge_due=False
        )
    assert restore_site(site, backup, "--workers-intact")["are_uploads_suspended"]


def test_false_claim_of_intact_workers_revives_no_token(stopped_cluster, tmp_path):
    cluster, backup = stopped_cluster, tmp_path / "backup"
    site, description = OperatedSite(cluster, "site_0", tmp_path), cluster.description.sites[0]
    directory, url = cluster.directory / site.name, description.urls[1] + "/v1/session"
    for name in (nodes := cluster.find_nodes(site=site.name)):
        cluster.update_config(replace(cluster.configs[name], is_local_cluster=False))
    cluster.start()
    site.run_command("backup", backup)
    copy_disks(cluster, nodes, "data", "copy")
    site.client.remove_account("expert_0")
    cluster.create_coordinator_client().run_round()
    copy_disks(cluster, nodes, "copy", "data")
    cluster.stop(site.servers)
    with (
        mock.patch.object(restore.StagedRestore, "write_store", side_effect=UnavailableError("x")),
        pytest.raises(UnavailableError, match=r"^x$"),
    ):
        config = cluster.configs[site.servers[0]]
        asyncio.run(restore.restore_site(config, backup, are_workers_intact=True))
    # The store lacks the token of a failed restore, so client.json must not be written.
    assert not (directory / "client.json").exists()
    run_command("restore", backup, "--workers-intact", "--directory", directory)
    cluster.start()
    revoked_token = description.expert_tokens[0]
    wait_until(lambda: send_request(cluster, "GET", url, revoked_token).status == 401, 20)
    token = json.loads((directory / "client.json").read_text())["operator_token"]
    assert send_request(cluster, "GET", url, token).status == 200
