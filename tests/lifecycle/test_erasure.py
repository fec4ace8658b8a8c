"""An erasure that overlaps with failures, uploads and restores. Each test has one site."""

import signal

import numpy as np
import pyarrow as pa
import pytest

from fedlabel.core.mechanisms.draw import DrawQuery
from fedlabel.errors import ConflictError
from fedlabel.services.site.api.services import SiteServices
from fedlabel.services.site.erasure import redact_frames
from fedlabel.services.site.labels.tombstones import write_tombstones
from fedlabel.storage.node.config import Role
from fedlabel.storage.store.interface import iterate_items
from fedlabel.storage.tables.frames import FrameBatch
from tests.support.cluster import FEATURE_COUNT, wait_until
from tests.support.protocol import create_alliance
from tests.support.sites import ROW_COUNT, OperatedSite, find_files

GROUP_ID = "0-2999"


def count_frames(site):
    return site.client.get_status()["pool"]["frame_count"]


def encode_imported_frames(group_id=None):
    features = np.random.default_rng(9000).standard_normal((2, FEATURE_COUNT), np.float32)
    group_ids = pa.array([group_id] * 2) if group_id else None
    batch = FrameBatch(pa.array(["imported-0", "imported-1"]), features, group_ids)
    return batch.encode_parquet(label=pa.array(["normal"] * 2))


def test_erasure_starts_without_a_worker_and_excludes_later_uploads(running_cluster, tmp_path):
    site = OperatedSite(running_cluster, "site_0", tmp_path)
    worker = running_cluster.find_nodes(Role.WORKER, site.name)[0]
    site.client.upload_frames(site.write_frames(0))
    running_cluster.kill([worker])
    assert "holds no frame" in site.run_failing_command("frames", "erase", "--group-id", "typo")
    erasure_id = site.client.start_erasure(group_id=GROUP_ID)["erasure_id"]
    assert site.client.upload_frames(site.write_frames(1, group_seed=0))["duplicate_count"] == 1
    wait_until(lambda: worker in str(site.client.get_erasure(erasure_id)["last_error"]))
    assert count_frames(site) == 2 * ROW_COUNT - 2
    running_cluster.start()
    wait_until(lambda: site.client.get_erasure(erasure_id)["stage"] != "workers", 120)
    assert "segments" not in find_files(running_cluster.directory / site.name, [GROUP_ID.encode()])


@pytest.mark.parametrize(("name", "lost_role"), [("site_1", Role.SITE_STORE), ("site_2", None)])
def test_older_backup_does_not_restore_an_erased_group(running_cluster, tmp_path, name, lost_role):
    site, backup = OperatedSite(running_cluster, name, tmp_path), tmp_path / "backup"
    site.client.upload_frames(site.write_frames(0))
    (tmp_path / "labels.csv").write_text(f"frame_id,label\n{GROUP_ID}/0,normal\n0-1/0,normal\n")
    site.client.import_labels(tmp_path / "labels.csv")
    site.client.set_test_file(encode_imported_frames())
    site.run_command("backup", backup)
    site.client.import_labels(encode_imported_frames("after-backup"))
    site.client.start_erasure(group_id="after-backup")
    erasure_id = site.client.start_erasure(group_id=GROUP_ID)["erasure_id"]
    site.erase_nodes(lost_role)
    assert site.run_command("restore", backup)["frame_count"] == ROW_COUNT - 1
    running_cluster.start()
    assert [item["frame_id"] for item in site.client.list_labels()] == ["0-1/0"]
    assert site.client.get_erasure(erasure_id)["requested_by"] == "restore"
    site.run_command("resume-uploads", "--no-files")
    assert site.client.get_quality()["test_row_count"] == 0
    assert site.client.upload_frames(encode_imported_frames())["accepted_count"] == 0
    assert site.client.import_labels(encode_imported_frames())["imported_count"] == 0
    assert site.client.upload_frames(site.write_frames(1, group_seed=0))["duplicate_count"] == 1


def test_deleted_lists_of_erased_groups_are_written_again(running_cluster, tmp_path):
    site = OperatedSite(running_cluster, "site_0", tmp_path)
    site.client.upload_frames(site.write_frames(5, row_count=10))
    site.run_command("frames", "erase", "--group-id", "5-0", "--timeout-seconds", 200)
    paths = list((running_cluster.directory / site.name).glob("nodes/*/erased-*.bin"))
    expected = [path.read_bytes() for path in paths]
    assert len(paths) == 8
    for path in paths:
        path.unlink()
    wait_until(lambda: all(path.exists() for path in paths))
    assert [path.read_bytes() for path in paths] == expected


async def test_open_round_stores_no_redacted_pick_again():
    alliance = create_alliance()
    site = alliance.sites["a"]
    alliance.cut_off("b", DrawQuery)
    (await alliance.start_blocked_round()).cancel()
    frame = site.participant.log.state.picks[0]
    await redact_frames(site.store, {frame.unit})
    site.participant.log._snapshot_interval_bytes = 1
    await site.participant.follow_log()
    async for item in iterate_items(site.store, ""):
        assert frame.features.tobytes() not in item.value


async def test_queue_sends_no_erased_frame_to_the_store(monkeypatch):
    """etcd also logs a transaction whose comparison fails."""
    alliance = create_alliance()
    await alliance.run_next_round()
    site, commit, sent_values = alliance.sites["a"], alliance.sites["a"].store.commit, []
    claim = await site.queue.claim("first")
    assignments, _ = await site.queue.list_assignments()
    await write_tombstones(site.store, [item.frame.unit for item in assignments])
    await SiteServices.release_frames(site)

    async def record_commit(expected, writes):
        sent_values.extend(filter(None, writes.values()))
        return await commit(expected, writes)

    monkeypatch.setattr(site.store, "commit", record_commit)
    assert await site.queue.claim("second") is None
    with pytest.raises(ConflictError, match="erased"):
        await site.queue.save_label(claim.assignment_id, "first", 0)
    assert len(assignments) > 1
    assert not [
        item for item in assignments if item.frame.features.tobytes() in b"".join(sent_values)
    ]


def test_erasure_ends_while_a_round_waits_for_another_site(stopped_cluster, tmp_path):
    cluster = stopped_cluster
    cluster.start(cluster.find_nodes(site="site_0"))
    site = OperatedSite(cluster, "site_0", tmp_path)
    site.client.upload_frames(site.write_frames(0))
    cluster.start()
    for name in cluster.find_nodes(Role.WORKER, "site_1"):
        cluster.send_signal(name, signal.SIGSTOP)
    cluster.create_coordinator_client().start_round()
    wait_until(lambda: site.client.get_status()["protocol"]["is_round_open"])
    cluster.kill(set(cluster.configs) - set(cluster.find_nodes(site="site_0")))
    site.run_command("frames", "erase", "--group-id", GROUP_ID, "--timeout-seconds", 200)
    assert site.client.get_status()["protocol"]["is_round_open"]
    assert find_files(cluster.directory / site.name, [GROUP_ID.encode()]) == set()
