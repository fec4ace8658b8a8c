"""Backup and restore through the command line, on a real three-site cluster."""

import shutil
import time
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet
import pytest

from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.storage.node.clock import ClockSetting
from fedlabel.storage.node.config import Role
from tests.support.cluster import wait_until
from tests.support.commands import create_labeled_table, run_command, run_json_command

SITE = "site_0"
ROW_COUNT = 3000


class BackupScenario:
    def __init__(self, cluster: LocalCluster, directory: Path) -> None:
        self.cluster = cluster
        self.directory = directory
        self.arguments = directory / "backup", "--directory", cluster.directory, "--site", SITE
        self.servers = cluster.find_nodes(Role.SITE_SERVER, SITE)
        self.client = cluster.create_site_client(SITE)

    def upload_frames(self, seed: int, captured_at: float | None = None) -> dict:
        table = create_labeled_table(ROW_COUNT, seed).drop_columns("label")
        if captured_at is not None:
            times = pa.array([int(captured_at)] * ROW_COUNT, pa.timestamp("s", "UTC"))
            table = table.append_column("captured_at", times)
        pyarrow.parquet.write_table(table, self.directory / "frames.parquet")
        return self.client.upload_frames(self.directory / "frames.parquet")

    def list_assigned(self) -> set[str]:
        return {item["frame_id"] for item in self.client.list_assignments()}

    def run_until_assigned(self, seed: int) -> set[str]:
        """Run rounds until they pick a frame of upload `seed`, and return all their picks."""
        before = self.list_assigned()
        with self.cluster.create_coordinator_client() as coordinator:
            for _ in range(20):
                assert coordinator.run_round()["state"] == "committed"
                picks = self.list_assigned() - before
                if any(frame_id.startswith(f"frame-{seed}-") for frame_id in picks):
                    return picks
        raise AssertionError(f"20 rounds picked no frame of upload {seed}")

    def erase_nodes(self, role: Role | None) -> None:
        """Stop the site servers, and restart the nodes of `role` with empty disks."""
        names = self.cluster.find_nodes(role, SITE)
        self.cluster.kill(self.servers + names)
        for name in names:
            shutil.rmtree(self.cluster.configs[name].data_directory)
        self.cluster.start(set(names) - set(self.servers))

    def start_next_day(self) -> None:
        """A restored site cannot know how much of the current day's label budget it has used."""
        self.cluster.set_clock(ClockSetting(offset_seconds=SECONDS_PER_DAY))
        self.cluster.start()

    def list_pool_ids(self) -> set[str]:
        paths = (self.cluster.directory / SITE).glob("nodes/*/data/segments/*.segment")
        return {path.name.partition("-")[0] for path in paths}


@pytest.fixture
def scenario(stopped_cluster: LocalCluster, tmp_path: Path) -> BackupScenario:
    stopped_cluster.start()
    scenario = BackupScenario(stopped_cluster, tmp_path)
    scenario.upload_frames(0)
    return scenario


def test_site_that_lost_all_disks_reuses_no_unit(scenario: BackupScenario) -> None:
    scenario.run_until_assigned(0)
    expert = scenario.cluster.create_site_client(SITE, expert_index=0)
    labeled = expert.claim_assignment()
    expert.save_label(labeled["assignment_id"], "hot_spot")
    assert run_json_command("backup", *scenario.arguments)["frame_count"] == ROW_COUNT
    scenario.upload_frames(1, captured_at := time.time())
    scenario.run_until_assigned(1)
    version = scenario.client.get_model()["version"]

    scenario.erase_nodes(None)
    assert "was erased" in run_command("backup", *scenario.arguments, expected_status=1).stderr
    refusal = run_command("restore", *scenario.arguments, "--workers-intact", expected_status=1)
    assert "are empty" in refusal.stderr
    assert run_json_command("restore", *scenario.arguments)["frame_count"] == ROW_COUNT
    scenario.start_next_day()

    assert [item["frame_id"] for item in scenario.client.list_labels()] == [labeled["frame_id"]]
    assert expert.claim_assignment() is None
    for result in scenario.upload_frames(1, captured_at), scenario.upload_frames(1):
        assert result["rejected_count"] == ROW_COUNT
        assert "when the site was restored" in result["rejections"][0]["reason"]
    assert scenario.upload_frames(2, time.time() + 1)["accepted_count"] == ROW_COUNT
    assert all(frame_id.startswith("frame-2-") for frame_id in scenario.run_until_assigned(2))
    assert scenario.client.get_model()["version"] > version


def test_units_that_survive_on_workers_are_retired(scenario: BackupScenario) -> None:
    run_command("backup", *scenario.arguments)
    scenario.upload_frames(1)
    scenario.run_until_assigned(1)
    assert "is running" in run_command("restore", *scenario.arguments, expected_status=1).stderr

    scenario.erase_nodes(Role.SITE_STORE)
    result = run_json_command("restore", *scenario.arguments, "--workers-intact")
    assert result["recovered_frame_count"] == ROW_COUNT
    scenario.start_next_day()

    assert scenario.upload_frames(1)["duplicate_count"] == ROW_COUNT
    assert scenario.upload_frames(2)["accepted_count"] == ROW_COUNT
    assert all(frame_id.startswith("frame-2-") for frame_id in scenario.run_until_assigned(2))
    wait_until(lambda: len(scenario.list_pool_ids()) == 1)
    wait_until(lambda: scenario.client.get_status()["pool"]["frame_count"] == ROW_COUNT)

    # Only the hashes of upload 1 are left, and a second restore must keep them.
    scenario.cluster.stop(scenario.servers)
    run_command("restore", *scenario.arguments, "--workers-intact")
    scenario.cluster.start()
    assert scenario.upload_frames(1)["duplicate_count"] == ROW_COUNT


def test_restore_after_a_lost_shard_keeps_the_other_candidates(scenario: BackupScenario) -> None:
    scenario.run_until_assigned(0)
    run_command("backup", *scenario.arguments)
    scenario.cluster.stop(scenario.servers)
    lost_name = next(scenario.directory.glob("backup/segments/*")).name
    for path in list(scenario.directory.rglob(lost_name)):
        path.unlink()
        path.write_bytes(b"corrupt")
    assert "corrupt" in run_command("restore", *scenario.arguments, expected_status=1).stderr

    assert "1 shards" in run_command("backup", *scenario.arguments, expected_status=1).stderr
    run_command("backup", *scenario.arguments, "--skip-lost-shards")
    assert 0 < run_json_command("restore", *scenario.arguments)["frame_count"] < ROW_COUNT
    scenario.cluster.start()
    assert scenario.upload_frames(1, time.time() + 1)["accepted_count"] == ROW_COUNT
    assert scenario.run_until_assigned(0)
