"""Imports, suspensions and manual rounds that overlap other work, on a running cluster."""

import pytest
from msgspec.structs import replace

from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.errors import ConflictError
from fedlabel.storage.node.clock import ClockSetting
from fedlabel.storage.node.config import Role
from tests.support.cluster import FAST_TIMING, create_test_cluster, wait_until
from tests.support.commands import run_command, start_command
from tests.support.sites import ROW_COUNT, OperatedSite, get_group_id

NOON = 1_900_065_600


@pytest.fixture(scope="module")
def sites(tmp_path_factory):
    directory = tmp_path_factory.mktemp("overlap")
    with create_test_cluster(directory, site_count=4) as cluster:
        sites = [OperatedSite(cluster, name, directory) for name in ("site_0", "site_3")]
        for seed, site in enumerate(sites):
            site.client.upload_frames(site.write_frames(seed))
        sites[0].client.upload_frames(sites[0].write_frames(2, group_seed=0))
        yield sites


def open_batch(sites, min_pick_count):
    """Run rounds until each site has `min_pick_count` queued frames."""
    coordinator = sites[0].cluster.create_coordinator_client()
    for _ in range(20):
        coordinator.run_round()
        if all(site.client.get_queue()["queued_count"] >= min_pick_count for site in sites):
            return coordinator
        for site in sites:
            site.label_queue()
    raise AssertionError(f"no round picked {min_pick_count} frames at each site")


def import_labels(site, frame_ids, label):
    rows = "".join(f"{frame_id},{label}\n" for frame_id in frame_ids)
    return site.client.import_labels(f"frame_id,label\n{rows}".encode(), confirm=True)


def list_frame_ids(site, state):
    return [item["frame_id"] for item in site.client.list_assignments() if item["state"] == state]


def test_import_stores_the_labels_of_queued_claimed_and_cancelled_picks(sites):
    site, coordinator = sites[0], open_batch(sites, 4)
    expert = site.cluster.create_site_client(site.name, 1)
    claim = expert.claim_assignment()
    queued_id, replaced_id, *_ = list_frame_ids(site, "queued")
    sibling_id = f"{get_group_id(replaced_id)}/{2 - int(replaced_id[-1])}"
    frame_ids = [claim["frame_id"], queued_id, sibling_id]
    assert import_labels(site, frame_ids, "hot_spot")["imported_count"] == 3
    with pytest.raises(ConflictError, match="import"):
        expert.save_label(claim["assignment_id"], "normal", replace=True)
    site.run_command("queue", "cancel", "--confirm")
    cancelled_ids = list_frame_ids(site, "cancelled")
    assert (
        import_labels(site, cancelled_ids, "hot_spot")["imported_count"] == len(cancelled_ids) > 0
    )
    assert expert.claim_assignment() is None

    sites[1].label_queue()
    version = coordinator.run_round()["model_version"]
    labels = {item["frame_id"]: item for item in site.client.list_labels()}
    stored = [labels[frame_id] for frame_id in frame_ids + cancelled_ids]
    assert {(item["label"], item["first_model_version"]) for item in stored} == {
        ("hot_spot", version)
    }
    assert version


def test_defect_in_another_frame_replaces_the_normal_frame_of_its_group(sites):
    site = sites[0]
    site.client.import_labels(site.write_frames(20, row_count=1, label="normal"))
    path = site.write_frames(21, group_seed=20, row_count=1, label="hot_spot")
    assert "group '20-0'" in site.run_failing_command("labels", "import", path)
    assert site.run_command("labels", "import", path, "--replace")["replaced_count"] == 1
    stored = site.client.find_label(group_id="20-0")
    assert (stored["frame_id"], stored["label"]) == ("20-0/21", "hot_spot")


def test_suspended_site_may_stop_once_no_federation_is_pending(sites):
    site, leaving = sites
    cluster, coordinator = site.cluster, open_batch(sites, 1)
    run_command("federation", "suspend-site", cluster.federation_file, leaving.name)
    assert coordinator.run_round()["model_version"] is None
    status = coordinator.get_status()
    assert status["is_federation_pending"]
    assert f"Leaving: {leaving.name}" in str(status["warnings"])

    run_command("federation", "add-class", cluster.federation_file, "swelling")
    site.client.import_labels(site.write_frames(9, row_count=1, label="swelling"))
    assert site.label_queue() and leaving.label_queue()
    for _ in range(2):
        assert coordinator.get_status()["is_federation_pending"]
        coordinator.run_round()
    assert not coordinator.get_status()["is_federation_pending"]
    assert all(
        label["first_model_version"] for item in sites for label in item.client.list_labels()
    )
    cluster.kill(cluster.find_nodes(site=leaving.name))
    assert coordinator.run_round()["state"] == "committed"
    assert leaving.name not in str(coordinator.get_status()["warnings"])


@pytest.mark.parametrize("option", ["--wait", "--no-wait"])
def test_round_requested_during_a_scheduled_one_admits_the_uploads(tmp_path, option):
    timing, log_file = replace(FAST_TIMING, manual_rounds=False), tmp_path / "command.log"
    cluster = create_test_cluster(tmp_path, timing=timing)
    cluster.set_clock(ClockSetting(fixed_time=NOON))
    with cluster:
        coordinator = cluster.create_coordinator_client()
        coordinator.run_round(scheduled=True)
        site = OperatedSite(cluster, "site_0", tmp_path)
        site.client.upload_frames(site.write_frames(0))
        cluster.kill(servers := cluster.find_nodes(Role.SITE_SERVER, "site_1"))
        cluster.set_clock(ClockSetting(fixed_time=NOON + timing.round_seconds))
        assert coordinator.start_round(scheduled=True)["state"] == "running"
        arguments = "rounds", "start", option, "--directory", cluster.directory
        with start_command(*arguments, log_file=log_file) as process:
            wait_until(log_file.read_text)
            cluster.start(servers, wait=False)
            assert process.wait() == 0
        wait_until(lambda: site.client.get_queue()["queued_count"], 30 * (option == "--no-wait"))


def test_import_reports_the_drawn_groups_that_it_skips(tmp_path):
    cluster = create_test_cluster(tmp_path, timing=replace(FAST_TIMING, manual_rounds=False))
    cluster.set_clock(ClockSetting(fixed_time=NOON))
    with cluster:
        coordinator = cluster.create_coordinator_client()
        coordinator.run_round(scheduled=True)
        site = OperatedSite(cluster, "site_0", tmp_path)
        site.client.upload_frames(site.write_frames(0))
        cluster.set_clock(ClockSetting(fixed_time=NOON + SECONDS_PER_DAY // 2))
        coordinator.run_round(scheduled=True)
        claim = cluster.create_site_client(site.name, 0).claim_assignment()
        queued_ids = list_frame_ids(site, "queued")
        result = import_labels(site, [claim["frame_id"], queued_ids[0]], "normal")
        assert (result["imported_count"], result["duplicate_count"]) == (1, 0)
        assert (result["skipped_count"], result["skipped_frame_ids"]) == (1, queued_ids[:1])

        result = import_labels(site, [f"0-{index}/0" for index in range(ROW_COUNT)], "normal")
        assert result["skipped_count"] > len(queued_ids)  # The others were discarded.
        assert result["duplicate_count"] == 1
        label_count = len(site.client.list_labels())
        assert label_count == 1 + result["imported_count"] == ROW_COUNT - result["skipped_count"]
        assert list_frame_ids(site, "queued") == queued_ids

        label_file = tmp_path / "labels.csv"
        label_file.write_text(f"frame_id,label\n{queued_ids[0]},normal\n")
        output = run_command("labels", "import", label_file, "--confirm", *site.options).stdout
        assert "that a round has drawn" in output and queued_ids[0] in output
