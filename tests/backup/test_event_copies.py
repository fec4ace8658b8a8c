"""The workers' copy of the label events, on real processes."""

import resource
import shutil
import signal
import time

import pytest

from fedlabel.errors import UnavailableError
from fedlabel.services.worker.event_copy import EventDatabase
from fedlabel.storage.node.config import Role
from tests.support.api import finish_queue, queue_frames
from tests.support.cluster import wait_until
from tests.support.sites import OperatedSite, find_files


def list_labels(site):
    fields = "label", "correction_count", "first_model_version"
    return {item["frame_id"]: [item[name] for name in fields] for item in site.client.list_labels()}


@pytest.mark.parametrize(("name", "has_backup"), [("site_0", True), ("site_2", False)])
def test_loss_of_the_store_loses_no_label_and_repeats_no_frame(
    running_cluster, tmp_path, name, has_backup
):
    site, backup = OperatedSite(running_cluster, name, tmp_path), tmp_path / "backup"
    site.client.upload_frames(site.write_frames(0))
    site.run_command("backup", backup)
    groups = site.run_until_labeled(0) | site.run_until_labeled(0)
    site.client.import_labels(site.write_frames(1, row_count=400, label="normal"), confirm=True)
    site.run_command("labels", "correct", "cold_cell", "--group-id", "1-0")
    site.client.start_erasure(group_id="1-1")
    wait_until(lambda: "erasure" in str(list(site.client.iterate_events())))
    security_events = list(site.client.iterate_events())
    queue_frames(running_cluster, site.name, ["answered", "open"])
    expert = running_cluster.create_site_client(site.name, 0)
    expected, first = list_labels(site), expert.claim_assignment()
    expert.save_label(first["assignment_id"], "hot_spot")
    expected[first["frame_id"]] = ["hot_spot", 0, None]
    second = expert.claim_assignment()

    site.erase_nodes(Role.SITE_STORE)
    site.run_command("restore", backup if has_backup else "--without-backup", "--workers-intact")
    running_cluster.start()
    wait_until(lambda: not site.client.get_status()["protocol"]["is_restored"])
    assert len(expected) == len(groups) + 400
    assert list_labels(site) == expected
    assert list(site.client.iterate_events())[: len(security_events)] == security_events
    states = {item["assignment_id"]: item["state"] for item in site.client.list_assignments()}
    assert states[second["assignment_id"]] == "cancelled"
    assert groups.isdisjoint(site.run_until_labeled(0) | site.run_until_labeled(0))
    for other in running_cluster.federation.site_names:  # A version waits for every site's queue.
        finish_queue(running_cluster, other)
    assert running_cluster.create_coordinator_client().run_round()["model_version"]
    labels = list_labels(site)
    assert [frame_id for frame_id in expected if not labels[frame_id][2]] == []
    assert site.run_command("audit")["violations"] == []


def test_labels_saved_without_workers_reach_an_emptied_one(running_cluster, tmp_path):
    cluster, backup = running_cluster, tmp_path / "backup"
    site = OperatedSite(cluster, "site_1", tmp_path)
    emptied, paused = cluster.find_nodes(Role.WORKER, site.name)
    site.run_command("backup", backup)
    queue_frames(cluster, site.name, [f"frame<{index}>" for index in range(8)])
    cluster.kill([emptied])
    cluster.send_signal(paused, signal.SIGSTOP)
    try:
        groups = site.label_queue()
        assert len(groups) == 8
        wait_until(lambda: "No worker" in str(site.client.get_status()["warnings"]))
    finally:
        cluster.kill([paused])
    shutil.rmtree(directory := cluster.configs[emptied].data_directory)
    cluster.start([emptied])
    wait_until(lambda: all(find_files(directory, [name.encode()]) for name in groups))
    time.sleep(1)  # The rows follow the pages.
    shutil.rmtree(cluster.configs[paused].data_directory)
    cluster.start([paused])
    site.erase_nodes(Role.SITE_STORE)
    site.run_command("restore", backup)
    cluster.start()
    assert set(list_labels(site)) == groups


async def test_late_write_does_not_undo_an_erasure(tmp_path):
    database = EventDatabase(tmp_path)
    await database.write_records({f"{index:04d}": b"<%d>" % index * 20 for index in range(2000)})
    await database.erase_records({"0700": b"", "new": b""})
    await database.write_records({"0700": b"<700>" * 20, "new": b"<new>"})
    assert find_files(tmp_path, [b"<701>"]) and not find_files(tmp_path, [b"<700>", b"<new>"])


async def test_corrupt_record_is_skipped_and_corrupt_file_is_replaced(tmp_path):
    await EventDatabase(tmp_path).erase_records({"a": b"first value", "b": b"second value"})
    path = tmp_path / "events/events.sqlite"
    shutil.copytree(path.parent, tmp_path / "copy/events")
    path = tmp_path / "copy/events/events.sqlite"
    path.write_bytes(content := path.read_bytes().replace(b"first", b"wrong"))
    assert await EventDatabase(tmp_path / "copy").read_records("") == {"b": b"second value"}
    (tmp_path / "other/events").mkdir(parents=True)
    (tmp_path / "other/events/events.sqlite").write_bytes(content[100:])
    with pytest.raises(UnavailableError):
        await (database := EventDatabase(tmp_path / "other")).find_missing(["a"])
    assert await database.find_missing(["a"]) == ["a"]


def test_save_is_acknowledged_only_after_a_worker_has_it(running_cluster):
    cluster, name = running_cluster, "site_1"
    queue_frames(cluster, name, ["delayed"])
    expert, workers = cluster.create_site_client(name, 0), cluster.find_nodes(Role.WORKER, name)
    assignment_id = expert.claim_assignment()["assignment_id"]
    for worker in workers:
        cluster.send_signal(worker, signal.SIGSTOP)
    try:
        start_time = time.monotonic()
        assert expert.save_label(assignment_id, "normal")["state"] == "labeled"
        assert time.monotonic() - start_time >= 1
    finally:
        for worker in workers:
            cluster.send_signal(worker, signal.SIGCONT)


def test_erasure_keeps_a_copy_of_the_labels_while_all_workers_are_full(running_cluster, tmp_path):
    cluster, site = running_cluster, OperatedSite(running_cluster, "site_0", tmp_path)
    site.client.import_labels(site.write_frames(7, row_count=400, label="normal"), confirm=True)
    expected, workers = (
        set(list_labels(site)) - {"7-123/7"},
        cluster.find_nodes(Role.WORKER, "site_0"),
    )

    def limit_file_size(worker, byte_count):
        limits = byte_count, resource.RLIM_INFINITY
        resource.prlimit(cluster.get_pid(worker), resource.RLIMIT_FSIZE, limits)

    def has_frame(worker, frame_id):
        return find_files(cluster.configs[worker].data_directory / "events", [frame_id])

    wait_until(lambda: all(has_frame(worker, b"7-399/7") for worker in workers))
    for worker in workers:
        limit_file_size(worker, 16_384)
    erasure_id = site.client.start_erasure(group_id="7-123")["erasure_id"]
    wait_until(lambda: "free space" in str(site.client.get_erasure(erasure_id)), 600)
    assert all(has_frame(worker, b"7-399/7") for worker in workers)
    limit_file_size(workers[1], resource.RLIM_INFINITY)
    wait_until(lambda: site.client.get_erasure(erasure_id)["stage"] == "done", 600)
    assert not any(has_frame(worker, b"7-123/7") for worker in workers)
    cluster.kill(site.servers)
    limit_file_size(workers[0], resource.RLIM_INFINITY)
    site.erase_nodes(Role.SITE_STORE)
    site.run_command("restore", "--without-backup", "--workers-intact")
    cluster.start()
    assert set(list_labels(site)) == expected


@pytest.mark.xfail(strict=True, raises=KeyError, reason="LOSS-145: only the store has the label")
def test_label_saved_without_workers_survives_the_loss_of_the_store(running_cluster, tmp_path):
    cluster, site = running_cluster, OperatedSite(running_cluster, "site_1", tmp_path)
    workers, expert = (
        cluster.find_nodes(Role.WORKER, site.name),
        cluster.create_site_client(site.name, 0),
    )
    queue_frames(cluster, site.name, ["uncopied"])
    assignment_id = expert.claim_assignment()["assignment_id"]
    cluster.kill(workers)
    expert.save_label(assignment_id, "hot_spot")
    site.erase_nodes(Role.SITE_STORE)
    cluster.start(workers)
    site.run_command("restore", "--without-backup", "--workers-intact")
    cluster.start()
    assert list_labels(site)["uncopied"][0] == "hot_spot"
