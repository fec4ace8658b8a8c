"""Backup and restore through the command line. Each test has one site of a shared cluster."""

from datetime import UTC, datetime, timedelta

import pytest

from fedlabel.errors import ConflictError
from fedlabel.storage.node.config import Role
from fedlabel.storage.pool.merge import MIN_MERGE_COUNT
from tests.support.cluster import wait_until
from tests.support.sites import ROW_COUNT, OperatedSite, get_group_id
from tests.support.store import copy_disks


def list_group_seeds(groups):
    return {int(group.partition("-")[0]) for group in groups}


def test_site_that_lost_all_disks_reuses_no_unit(running_cluster, tmp_path):
    site, backup = OperatedSite(running_cluster, "site_0", tmp_path), tmp_path / "backup"
    site.client.upload_frames(site.write_frames(0))
    saved_groups = site.run_until_labeled(0)
    assert site.run_command("backup", backup)["frame_count"] == ROW_COUNT
    local_time = (datetime.now(UTC) + timedelta(hours=9)).strftime("%Y-%m-%d %H:%M:%S")
    lost_frames = site.write_frames(1, captured_at=local_time)
    lost_labels = site.write_frames(2, row_count=5, label="normal", captured_at=local_time)
    site.client.upload_frames(lost_frames)
    site.client.import_labels(lost_labels)
    site.run_until_labeled(1)

    site.erase_nodes()
    assert "was erased" in site.run_failing_command("backup", backup)
    assert "are empty" in site.run_failing_command("restore", backup, "--workers-intact")
    assert site.run_command("restore", backup)["frame_count"] == ROW_COUNT
    running_cluster.start()
    assert {get_group_id(item["frame_id"]) for item in site.client.list_labels()} == saved_groups
    with pytest.raises(ConflictError, match="resume-uploads"):
        site.client.upload_frames(lost_frames)
    with pytest.raises(ConflictError, match="resume-uploads"):
        site.client.import_labels(lost_labels)

    assert "--no-files" in site.run_failing_command("resume-uploads")
    site.run_command("resume-uploads", lost_frames, "--labels", lost_labels)
    assert "not suspended" in site.run_failing_command("resume-uploads", "--no-files")
    assert site.client.upload_frames(lost_frames)["duplicate_count"] == ROW_COUNT
    with pytest.raises(ConflictError, match="privacy budget"):
        site.client.import_labels(lost_labels)
    site.client.upload_frames(site.write_frames(3, group_seed=1))
    site.client.upload_frames(site.write_frames(4))
    assert list_group_seeds(site.run_until_labeled(4)) == {4}
    new_labels = site.write_frames(5, row_count=5, label="normal")
    assert site.client.import_labels(new_labels)["imported_count"] == 5


def test_rolled_back_store_recovers_every_unit_from_the_workers(running_cluster, tmp_path):
    site, backup = OperatedSite(running_cluster, "site_1", tmp_path), tmp_path / "backup"
    members = running_cluster.find_nodes(Role.SITE_STORE, site.name)
    site.client.upload_frames(site.write_frames(0))
    first_segments = site.list_segment_names()
    copy_disks(running_cluster, members, "data", "copy")
    for seed in (1, 2, 3):
        site.client.upload_frames(site.write_frames(seed))
    lost_groups = site.run_until_labeled(1)
    for seed in range(20, 20 + MIN_MERGE_COUNT):
        site.client.upload_frames(site.write_frames(seed))
    wait_until(lambda: first_segments.isdisjoint(site.list_segment_names()))  # They are merged.
    running_cluster.stop(site.servers)
    copy_disks(running_cluster, members, "copy", "data")

    assert "--skip-lost-shards" in site.run_failing_command("backup", backup)
    site.run_command("backup", backup, "--skip-lost-shards")
    result = site.run_command("restore", backup, "--workers-intact")
    running_cluster.start()
    for seed in range(5):
        site.client.upload_frames(site.write_frames(10 + seed, seed, captured_at="2099-01-01"))
    assert lost_groups.isdisjoint(site.run_until_labeled(4) | site.run_until_labeled(1))
    assert result["recovered_frame_count"] == (4 + MIN_MERGE_COUNT) * ROW_COUNT
    assert site.run_command("audit")["violations"] == []
    assert "is running" in site.run_failing_command("restore", backup)

    # A second restore finds the frames only in the files of the first one's pool.
    wait_until(lambda: len({name.partition("-")[0] for name in site.list_segment_names()}) == 1)
    site.erase_nodes(Role.SITE_STORE)
    site.run_command("restore", backup, "--workers-intact")
    running_cluster.start()
    assert site.client.upload_frames(site.write_frames(1))["duplicate_count"] == ROW_COUNT


def test_restore_after_a_lost_shard_keeps_the_other_candidates(running_cluster, tmp_path):
    site, backup = OperatedSite(running_cluster, "site_2", tmp_path), tmp_path / "backup"
    frames = site.write_frames(0)
    site.client.upload_frames(frames)
    labeled_groups = site.run_until_labeled(0)
    site.run_command("backup", backup)
    running_cluster.stop(site.servers)
    lost_path = next(backup.glob("segments/*"))
    for path in [lost_path, *running_cluster.directory.rglob(f"{lost_path.stem}.segment")]:
        path.unlink()
        path.write_bytes(b"corrupt")
    assert "corrupt" in site.run_failing_command("restore", backup)

    assert "1 shards" in site.run_failing_command("backup", backup)
    site.run_command("backup", backup, "--skip-lost-shards")
    result = site.run_command("restore", backup, "--workers-intact")
    assert 0 < result["frame_count"] < ROW_COUNT
    assert result["are_uploads_suspended"]
    running_cluster.start()
    site.run_command("resume-uploads", frames)
    assert site.client.upload_frames(frames)["duplicate_count"] == ROW_COUNT
    assert site.run_until_labeled(0).isdisjoint(labeled_groups)
