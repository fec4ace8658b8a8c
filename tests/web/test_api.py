"""The documented behaviour of both APIs, through the client and the commands."""

import json
import signal
import time
from datetime import date

import pytest
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from fedlabel import Client
from fedlabel.errors import ConflictError, InvalidInputError, NotFoundError, UnavailableError
from fedlabel.services.site.rounds.outbound_log import OUTBOUND_LOG_NAME
from fedlabel.storage.node.clock import ClockSetting
from fedlabel.storage.node.config import Role
from fedlabel.storage.node.federation_file import write_federation
from tests.support.api import finish_queue, queue_frames, send_request, upload_sample_frames
from tests.support.cluster import CLASSES, FEATURE_COUNT, wait_until
from tests.support.commands import REPOSITORY, run_command, run_json_command, write_frames

FEATURE_HEADER = ",".join(f"f{index}" for index in range(FEATURE_COUNT))


@pytest.fixture(scope="module")
def trained_cluster(running_cluster, tmp_path_factory):
    with pytest.raises(NotFoundError, match="no round has published"):
        running_cluster.create_site_client("site_0").get_model()
    upload_sample_frames(running_cluster, tmp_path_factory.mktemp("frames"))
    running_cluster.create_coordinator_client().run_round()
    return running_cluster


@pytest.fixture
def cluster(trained_cluster):
    yield trained_cluster
    trained_cluster.start()


def discard_queues(cluster):
    for site_name in cluster.federation.site_names:
        finish_queue(cluster, site_name, label=None)


def test_label_lifecycle(cluster):
    queue_frames(cluster, "site_0", ["lifecycle"])
    expert = cluster.create_site_client("site_0", 0)
    claim = expert.claim_assignment()
    assert set(claim) == {
        "assignment_id",
        "frame_id",
        "features",
        "classes",
        "captured_at",
        "image_uri",
    }
    assert (len(claim["features"]), tuple(claim["classes"])) == (FEATURE_COUNT, CLASSES)
    assert expert.claim_assignment() == claim
    assignment_id = claim["assignment_id"]
    with pytest.raises(InvalidInputError, match="'warm' is not one of"):
        expert.save_label(assignment_id, "warm")
    assert expert.save_label(assignment_id, "normal") == expert.save_label(assignment_id, "normal")
    with pytest.raises(ConflictError):
        expert.save_label(assignment_id, "hot_spot")
    expert.save_label(assignment_id, "hot_spot", replace=True)
    discard_queues(cluster)
    version = cluster.create_coordinator_client().run_round()["model_version"]
    with pytest.raises(ConflictError):
        expert.save_label(assignment_id, "normal", replace=True)
    (label,) = cluster.create_site_client("site_0").list_labels()
    assert (label["frame_id"], label["label"]) == (claim["frame_id"], "hot_spot")
    assert label["first_model_version"] == version
    assert date.fromisoformat(label["budget_day"]).isoformat() == label["budget_day"]


def test_a_list_longer_than_one_page_has_each_item_once(cluster):
    frame_ids = [f"page-{index:04d}" for index in range(1100)]
    rows = [
        f"{frame_id},normal" + f",{index}" * FEATURE_COUNT
        for index, frame_id in enumerate(frame_ids)
    ]
    client = cluster.create_site_client("site_2")
    client.import_labels("\n".join([f"frame_id,label,{FEATURE_HEADER}", *rows]).encode())
    assert sorted(item["frame_id"] for item in client.list_labels()) == frame_ids


def test_label_import_by_frame_id_is_all_or_nothing_and_idempotent(cluster):
    client = cluster.create_site_client("site_1")
    rows = [f"{name},pack" + f",{index}.5" * FEATURE_COUNT for index, name in enumerate("ab")]
    client.upload_frames("\n".join([f"frame_id,group_id,{FEATURE_HEADER}", *rows]).encode())
    with pytest.raises(InvalidInputError, match="'missing' is not in the pool"):
        client.import_labels(b"frame_id,label\na,normal\nmissing,normal\n")
    with pytest.raises(InvalidInputError, match="two different labels"):
        client.import_labels(b"frame_id,label\na,normal\na,hot_spot\n")
    content = b"frame_id,label\na,hot_spot\nb,normal\n"
    assert client.import_labels(content) == {"imported_count": 1, "duplicate_count": 1}
    assert client.import_labels(content) == {"imported_count": 0, "duplicate_count": 2}
    assert [(item["frame_id"], item["label"]) for item in client.list_labels()] == [
        ("a", "hot_spot")
    ]
    assert not list(cluster.directory.rglob("uploads/*"))


def test_a_round_and_a_client_fail_over_from_a_paused_site_server(cluster):
    name = cluster.find_nodes(Role.SITE_SERVER, "site_0")[0]
    site = cluster.description.get_site("site_0")
    client = Client(site.urls, site.operator_token, cluster.ca_file, request_timeout_seconds=1)
    expert = Client(site.urls, site.expert_tokens[0], cluster.ca_file)
    discard_queues(cluster)
    cluster.send_signal(name, signal.SIGSTOP)
    try:
        start_time = time.monotonic()
        with pytest.raises(NotFoundError):
            expert.save_label("0" * 16, "normal")
        assert time.monotonic() - start_time < 4  # The default request timeout is 5 s.
        summary = cluster.create_coordinator_client().run_round()
        assert client.get_model()["version"] == summary["model_version"]
    finally:
        cluster.send_signal(name, signal.SIGCONT)
    # The resumed server finds heartbeats from before the round in its socket buffers.
    resumed = Client(site.urls[0], site.operator_token, cluster.ca_file)
    assert resumed.get_model()["version"] == summary["model_version"]


@pytest.mark.parametrize("failed_role", [Role.COORDINATOR, Role.ALLIANCE_STORE])
def test_latest_version_is_refused_unless_the_alliance_store_confirms_it(cluster, failed_role):
    site = cluster.description.get_site("site_0")
    client = Client(site.urls[0], site.expert_tokens[0], cluster.ca_file, retry_seconds=0)
    latest = cluster.create_site_client("site_0").get_model()
    cluster.kill(cluster.find_nodes(failed_role))
    with pytest.raises(UnavailableError, match="coordinator"):
        client.get_model()
    assert client.get_model(latest["version"]) == latest


def test_commands_follow_and_abort_a_round_that_waits_for_a_site(cluster):
    options = ("--directory", cluster.directory)
    cluster.kill(cluster.find_nodes(Role.SITE_SERVER, "site_2"))
    summary = run_json_command("rounds", "start", "--no-wait", *options)
    assert (summary["state"], "site_2" in summary["waiting_for"]) == ("running", True)
    coordinator = cluster.create_coordinator_client()
    assert coordinator.start_round()["round_index"] == summary["round_index"]
    wait_until(lambda: "waiting for site_2" in run_command("status", *options).stdout)
    assert "5,000 frames" in run_command("status", "--site", "site_0", *options).stdout
    run_command("rounds", "abort", *options)
    assert coordinator.wait_for_round(summary["round_index"])["state"] == "aborted"
    assert (
        "no round is running" in run_command("rounds", "abort", *options, expected_status=1).stderr
    )


def test_queue_explains_why_it_is_empty(cluster):
    site, expert = cluster.description.get_site("site_2"), cluster.create_site_client("site_2", 0)
    url = f"{site.urls[0]}/v1/queue"
    queue_frames(cluster, site.name, ["last"])
    assert send_request(cluster, "GET", url, site.expert_tokens[0]).json()["empty_reason"] is None
    while claim := expert.claim_assignment():
        expert.save_label(claim["assignment_id"], None)
    queue = send_request(cluster, "GET", url, site.expert_tokens[0]).json()
    assert (queue["queued_count"], queue["empty_reason"]) == (0, "all_claimed")


def test_expert_commands(cluster):
    options = ("--directory", cluster.directory, "--site", "site_0")
    token = run_command("expert", "add", "night-shift", *options).stdout.strip()
    client = Client(cluster.description.get_site("site_0").urls, token, cluster.ca_file)
    assert client.get_session()["name"] == "night-shift"
    run_command("expert", "remove", "night-shift", *options)
    assert run_json_command("expert", "list", *options) == [f"expert_{index}" for index in range(4)]


def test_client_names_configuration_mistakes(cluster, tmp_path):
    site = cluster.description.get_site("site_0")
    with pytest.raises(UnavailableError, match="check ca_file"):
        Client(site.urls, site.operator_token, retry_seconds=3600).get_session()
    with pytest.raises(InvalidInputError, match="https://"):
        Client(site.urls[0].replace("https", "http"), site.operator_token)
    with pytest.raises(InvalidInputError, match="cannot read"):
        cluster.create_site_client("site_0").upload_frames(tmp_path / "absent.csv")


def read_samples(cluster, service):
    response = send_request(cluster, "GET", f"{service.urls[0]}/metrics", service.operator_token)
    families = text_string_to_metric_families(response.data.decode())
    return [sample for family in families for sample in family.samples]


def test_per_site_counts_are_in_site_metrics_only(cluster):
    site_samples = read_samples(cluster, cluster.description.get_site("site_0"))
    assert {sample.name: sample.value for sample in site_samples}["fedlabel_pool_frames"] == 5000
    samples = read_samples(cluster, cluster.description.coordinator)
    per_site_samples = [sample for sample in samples if "site_" in str(sample.labels.values())]
    assert {sample.name for sample in per_site_samples} == {
        "fedlabel_site_connected",
        "fedlabel_site_absent",
        "fedlabel_site_late",
        "fedlabel_round_waiting",
        "fedlabel_version_info",
    }
    assert {sample.value for sample in per_site_samples} <= {0, 1}


def test_outbound_logs_hold_equal_vector_sizes_at_every_site(cluster):
    def read_vector_sizes(site_name):
        paths = (cluster.directory / site_name).rglob(OUTBOUND_LOG_NAME)
        records = [json.loads(line) for path in paths for line in path.read_text().splitlines()]
        return {
            (item["next_index"], item["byte_count"]) for item in records if item["kind"] == "vector"
        }

    first, second, third = map(read_vector_sizes, cluster.federation.site_names)
    assert first and first == second == third


def test_python_example_of_the_manual(cluster, monkeypatch):
    example = (REPOSITORY / "docs" / "api.md").read_text().split("```")[1].removeprefix("python")
    directory = cluster.directory.parent
    write_frames(directory / "frames.parquet", row_count=100, seed=99)
    monkeypatch.chdir(directory)
    exec(example, {})
    assert (directory / "model.onnx").stat().st_size > 0


def test_both_schedulers_start_one_round_for_each_period_unless_paused(cluster):
    coordinator, federation = cluster.create_coordinator_client(), cluster.federation
    start_time, first_count = time.time(), len(coordinator.list_rounds())

    def advance_clock(period_count, expected_count):
        cluster.set_clock(ClockSetting(start_time + period_count * federation.timing.round_seconds))
        wait_until(lambda: len(coordinator.list_rounds()) >= first_count + expected_count)
        coordinator.wait_for_round(first_count + expected_count - 1)
        time.sleep(1.2)
        assert len(coordinator.list_rounds()) == first_count + expected_count

    cluster.set_clock(ClockSetting(start_time))
    timing = replace(federation.timing, manual_rounds=False)
    write_federation(cluster.federation_file, replace(federation, timing=timing))
    advance_clock(0, expected_count=1)
    coordinator.set_rounds_paused(True)
    advance_clock(1, expected_count=1)
    site = cluster.create_site_client("site_0")
    wait_until(lambda: site.get_status()["schedule"]["is_paused"])
    coordinator.set_rounds_paused(False)
    advance_clock(1, expected_count=2)
    write_federation(cluster.federation_file, federation)
