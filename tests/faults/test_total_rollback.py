"""Every disk of one store is rolled back, which that store cannot detect by itself."""

import pytest

from fedlabel.client import Client
from fedlabel.errors import FedlabelError, UnavailableError
from fedlabel.storage.node.config import Role
from fedlabel.tools.faults.frames import create_upload
from tests.support.cluster import wait_until
from tests.support.commands import run_command, run_json_command
from tests.support.sites import OperatedSite
from tests.support.store import copy_disks


def restart_with_disk_copy(cluster, role, site, source_name, target_name):
    cluster.kill()
    copy_disks(cluster, cluster.find_nodes(role, site), source_name, target_name)
    cluster.start(wait=False)


def run_delivered_round(cluster):
    coordinator = cluster.create_coordinator_client()
    round_index = coordinator.run_round()["round_index"]
    wait_until(lambda: coordinator.get_round(round_index)["is_delivered"])


def roll_back_store(cluster, role, site):
    """Undo one batch and its version, and return an expert's client that does not retry."""
    cluster.start()
    for batch_id in range(5):
        cluster.create_site_client("site_0").upload_frames(create_upload(0, batch_id))
    operator = cluster.create_site_client("site_0")
    wait_until(lambda: run_delivered_round(cluster) or operator.list_assignments(), 300)
    restart_with_disk_copy(cluster, role, site, "data", "copy")
    cluster.wait_until_ready()
    OperatedSite(cluster, "site_0", cluster.directory).label_queue()
    run_delivered_round(cluster)
    restart_with_disk_copy(cluster, role, site, "copy", "data")
    coordinator = cluster.create_coordinator_client()
    coordinator.start_round()
    wait_until(lambda: "diverged_log" in str(coordinator.get_status()))
    description = cluster.description.get_site("site_0")
    return Client(description.urls, description.expert_tokens[1], cluster.ca_file, retry_seconds=0)


def rebuild_alliance_store(cluster, directory):
    options = "--directory", cluster.directory
    files = [directory / f"{site.name}.checkpoint" for site in cluster.description.sites]
    for path in files:
        arguments = "alliance", "checkpoint", path, *options, "--site", path.stem
        assert "is running" in run_command(*arguments, expected_status=1).stderr
        cluster.stop(cluster.find_nodes(Role.SITE_SERVER, path.stem))
        run_command(*arguments)
    refusal = run_command("alliance", "rebuild", *files, *options, expected_status=1)
    assert "is running" in refusal.stderr
    cluster.stop(cluster.find_nodes(Role.COORDINATOR))
    result = run_json_command("alliance", "rebuild", *files, *options)
    cluster.start()
    return result["model_version"]


def test_a_rolled_back_site_refuses_rounds_and_claims(stopped_cluster):
    expert = roll_back_store(stopped_cluster, Role.SITE_STORE, "site_0")
    with pytest.raises(FedlabelError, match="restore"):
        expert.claim_assignment()


def test_sites_refuse_a_rolled_back_alliance_and_its_older_version(stopped_cluster, tmp_path):
    expert = roll_back_store(stopped_cluster, Role.ALLIANCE_STORE, None)
    with pytest.raises(UnavailableError):
        expert.get_model()
    assert expert.save_label(expert.claim_assignment()["assignment_id"], "normal")

    version = rebuild_alliance_store(stopped_cluster, tmp_path)
    operator = stopped_cluster.create_site_client("site_0")
    assert operator.get_model()["version"] == version
    assert {label["first_model_version"] for label in operator.list_labels()} == {version, None}
    OperatedSite(stopped_cluster, "site_0", tmp_path).label_queue()
    assert stopped_cluster.create_coordinator_client().run_round()["model_version"] == version + 1


def test_restored_site_calls_no_older_version_the_latest(stopped_cluster, tmp_path):
    cluster, backup = stopped_cluster, tmp_path / "backup"
    site, labeling_site = (OperatedSite(cluster, name, tmp_path) for name in ("site_0", "site_1"))
    description = cluster.description.get_site(site.name)
    client = Client(description.urls, description.operator_token, cluster.ca_file, retry_seconds=0)
    coordinators = cluster.find_nodes(Role.COORDINATOR)

    def publish_version(seed):
        labels = labeling_site.write_frames(seed, row_count=5, label="normal")
        labeling_site.client.import_labels(labels)
        labeling_site.label_queue()
        run_delivered_round(cluster)

    def copy_alliance_disks(source_name, target_name):
        cluster.kill(coordinators)
        copy_disks(cluster, cluster.find_nodes(Role.ALLIANCE_STORE), source_name, target_name)
        cluster.start()

    def restore_site():
        site.erase_nodes(Role.SITE_STORE)
        site.run_command("restore", backup, "--workers-intact")
        cluster.start()

    cluster.start()
    labeling_site.client.upload_frames(labeling_site.write_frames(0))
    publish_version(1)
    old_version = site.client.get_model()["version"]
    site.run_command("backup", backup)
    copy_alliance_disks("data", "copy")
    publish_version(2)
    publish_version(3)
    restore_site()
    assert site.client.get_model()["version"] == old_version + 2
    copy_alliance_disks("copy", "data")
    with pytest.raises(UnavailableError, match="regressed"):
        client.get_model()
    restore_site()  # Now only the other sites know of the later versions.
    cluster.create_coordinator_client().start_round()
    wait_until(lambda: "diverged_log" in str(cluster.create_coordinator_client().get_status()))
    with pytest.raises(UnavailableError, match="not rejoined"):
        client.get_model()


def test_lost_alliance_store_lets_no_leaving_site_shut_down(stopped_cluster):
    stopped_cluster.start(name for name, node in stopped_cluster.configs.items() if not node.site)
    assert stopped_cluster.create_coordinator_client().get_status()["is_federation_pending"]
