"""All three store disks of a site are rolled back, with no coordinator to reveal it."""

import asyncio
import re
import shutil
import signal
import time

import pytest

from fedlabel import Client
from fedlabel.errors import ConflictError
from fedlabel.services.site.labels.guards import REGRESSION_KEY
from fedlabel.storage.node.config import Role
from fedlabel.storage.store.etcd import open_store
from fedlabel.tools.faults.frames import create_upload
from fedlabel.tools.faults.history import SentMessage
from fedlabel.tools.faults.layout import read_replies
from tests.support.api import queue_frames
from tests.support.cluster import wait_until
from tests.support.commands import run_command, run_json_command
from tests.support.store import copy_disks

SITE = "site_0"


@pytest.fixture
def cluster(stopped_cluster):
    stopped_cluster.start(stopped_cluster.find_nodes(site=SITE))
    queue_frames(stopped_cluster, SITE, ["queued"])
    yield stopped_cluster
    stopped_cluster.stop()
    for directory in list(stopped_cluster.directory.rglob("etcd")):  # 128 MB each
        shutil.rmtree(directory)


def find_nodes(cluster, *roles):
    return [name for role in roles for name in cluster.find_nodes(role, SITE)]


def wait_for_detection(cluster):
    async def read_marker():
        async with open_store(cluster.configs[find_nodes(cluster, Role.SITE_SERVER)[0]]) as store:
            return await store.get(REGRESSION_KEY)

    wait_until(lambda: asyncio.run(read_marker()))


@pytest.mark.parametrize(
    ("rolled_back_role", "stopped_role"),
    [(Role.WORKER, None), (Role.WORKER, Role.SITE_SERVER), (Role.SITE_SERVER, Role.WORKER)],
    ids=["running_servers", "server_disks", "worker_disks"],
)
def test_any_evidence_prevents_a_second_delivery(cluster, rolled_back_role, stopped_role):
    names = find_nodes(cluster, Role.SITE_STORE, rolled_back_role)
    copy_disks(cluster, names, "data", "copy")
    assert cluster.create_site_client(SITE, 0).claim_assignment()["frame_id"] == "queued"
    if stopped_role:
        cluster.kill(find_nodes(cluster, stopped_role) + names)
        cluster.start(find_nodes(cluster, stopped_role), wait=False)
    copy_disks(cluster, names, "copy", "data")
    cluster.wait_until_ready(cluster.find_nodes(site=SITE))
    with pytest.raises(ConflictError, match="restore"):
        cluster.create_site_client(SITE, 1).claim_assignment()


def test_workers_stop_the_server_that_missed_the_first_claim(cluster):
    site, names = cluster.description.get_site(SITE), find_nodes(cluster, Role.SITE_STORE)
    first, second = find_nodes(cluster, Role.SITE_SERVER)
    copy_disks(cluster, names, "data", "copy")
    cluster.send_signal(second, signal.SIGSTOP)
    assert Client(site.urls[:1], site.expert_tokens[0], cluster.ca_file).claim_assignment()
    cluster.kill([first])
    copy_disks(cluster, names, "copy", "data")
    cluster.send_signal(second, signal.SIGCONT)
    with pytest.raises(ConflictError, match="restore"):
        cluster.create_site_client(SITE, 1).claim_assignment()


def read_sent_messages(cluster):
    return {event for event in read_replies(cluster, SITE) if isinstance(event, SentMessage)}


def test_the_other_server_does_not_answer_a_lost_step_again(cluster):
    names, servers = find_nodes(cluster, Role.SITE_STORE), find_nodes(cluster, Role.SITE_SERVER)
    copy_disks(cluster, names, "data", "copy")
    cluster.start()
    for name in cluster.find_nodes(Role.WORKER, "site_1"):  # The round stays at its first step.
        cluster.send_signal(name, signal.SIGSTOP)
    cluster.create_coordinator_client().start_round()
    sent = wait_until(lambda: read_sent_messages(cluster))
    coordinators = cluster.find_nodes(Role.COORDINATOR)
    cluster.kill(servers + coordinators)
    copy_disks(cluster, names, "copy", "data")
    cluster.start(servers[1:] + coordinators)
    outbound_log = cluster.configs[servers[1]].data_directory / "outbound.jsonl"
    wait_until(
        lambda: outbound_log.exists() and re.search('diverged|"vector"', outbound_log.read_text())
    )
    assert read_sent_messages(cluster) == sent


def test_lost_label_is_detected(cluster):
    expert, names = cluster.create_site_client(SITE, 0), find_nodes(cluster, Role.SITE_STORE)
    assignment_id = expert.claim_assignment()["assignment_id"]
    copy_disks(cluster, names, "data", "copy")
    expert.save_label(assignment_id, "normal")
    copy_disks(cluster, names, "copy", "data")
    with pytest.raises(ConflictError, match="restore"):
        expert.claim_assignment()


def test_lost_upload_survives_on_the_workers_until_a_restore(cluster, tmp_path):
    operator, names = cluster.create_site_client(SITE), find_nodes(cluster, Role.SITE_STORE)
    wait_until(lambda: operator.get_status()["pool"]["unavailable_shard_count"] == 0)
    copy_disks(cluster, names, "data", "copy")
    frame_count = operator.upload_frames(create_upload(0, 0))["accepted_count"]
    time.sleep(4)  # Workers delete a file at once only if an earlier manifest has listed it.
    copy_disks(cluster, names, "copy", "data")
    time.sleep(4)
    wait_for_detection(cluster)
    assert "rolled back" in str(operator.get_status()["warnings"])
    with pytest.raises(ConflictError, match="restore"):
        operator.upload_frames(create_upload(0, 0))

    cluster.stop(find_nodes(cluster, Role.SITE_SERVER))
    arguments = tmp_path / "backup", "--directory", cluster.directory, "--site", SITE
    run_command("backup", *arguments)
    result = run_json_command("restore", *arguments)
    assert result["recovered_frame_count"] == frame_count
    cluster.start(cluster.find_nodes(site=SITE))
    queue_frames(cluster, SITE, ["later"])
    assert cluster.create_site_client(SITE, 0).claim_assignment()["frame_id"] == "later"


def test_server_disks_reveal_an_upload_that_the_store_and_the_workers_lost(cluster):
    operator, servers = cluster.create_site_client(SITE), find_nodes(cluster, Role.SITE_SERVER)
    names = find_nodes(cluster, Role.SITE_STORE, Role.WORKER)
    copy_disks(cluster, names, "data", "copy")
    wait_until(lambda: operator.get_status()["pool"]["unavailable_shard_count"] == 0)
    cluster.kill(servers)
    cluster.start(servers)  # These servers have seen no failure of a worker.
    assert operator.upload_frames(create_upload(0, 0))["accepted_count"]
    cluster.kill(servers)
    copy_disks(cluster, names, "copy", "data")
    cluster.start(servers)
    wait_for_detection(cluster)
    with pytest.raises(ConflictError, match="restore"):
        operator.upload_frames(create_upload(0, 0))


def test_labeling_continues_without_any_worker(cluster):
    killed, paused = find_nodes(cluster, Role.WORKER)
    cluster.kill([killed])
    cluster.send_signal(paused, signal.SIGSTOP)
    expert = cluster.create_site_client(SITE, 0)
    assert expert.save_label(expert.claim_assignment()["assignment_id"], "normal")
    cluster.kill([paused])
