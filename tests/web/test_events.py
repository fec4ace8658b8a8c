"""The security log of a running cluster."""

import json
import os
import signal
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pyarrow.csv
import pytest
import urllib3

from fedlabel import Client
from fedlabel.errors import ForbiddenError, NotFoundError
from fedlabel.storage.node.config import Role
from fedlabel.storage.node.pid_file import find_pid
from tests.support.api import queue_frames, send_request, upload_sample_frames
from tests.support.cluster import wait_until
from tests.support.commands import (
    create_labeled_table,
    run_command,
    run_json_command,
    start_command,
    write_frames,
)
from tests.support.sites import OperatedSite

# Written independently of the declarations. Every other call of every role must be recorded.
UNRECORDED_CALLS = {
    "GET /v1/events": {"operator"},
    "POST /v1/frames": {"operator", "camera"},
    "POST /v1/predictions": {"operator", "camera"},
    "POST /v1/claims": {"expert"},
    "PUT /v1/labels/{assignment_id}": {"expert"},
    "GET /v1/assignments/{assignment_id}/image": {"expert"},
    "GET /v1/assignments/{assignment_id}/preview": {"expert"},
    "GET /v1/claims": {"operator"},
    "GET /v1/erasures/{erasure_id}": {"operator"},
    "GET /v1/models/latest": {"operator", "expert"},
    "GET /v1/models/approved": {"operator", "expert"},
    "GET /v1/models/{version}": {"operator", "expert"},
}


@pytest.fixture(scope="module")
def cluster(running_cluster, tmp_path_factory):
    path = tmp_path_factory.mktemp("labels") / "labels.csv"
    upload_sample_frames(running_cluster, path.parent)
    table = create_labeled_table(300, seed=10)
    group_ids = [f"confidential-pack-{index}" for index in range(len(table))]
    pyarrow.csv.write_csv(table.append_column("group_id", [group_ids]), path)
    running_cluster.create_site_client("site_0").import_labels(path)
    for _ in range(2):
        running_cluster.create_coordinator_client().run_round()
    return running_cluster


def find_events(client, **fields):
    return [event for event in client.iterate_events() if fields.items() <= event.items()]


def create_replica_clients(cluster, site_name, token=None):
    site = cluster.description.get_site(site_name)
    return [Client(url, token or site.operator_token, cluster.ca_file) for url in site.urls]


def test_only_routine_calls_are_unrecorded(cluster):
    for service in cluster.description.sites[0], cluster.description.coordinator:
        paths = send_request(cluster, "GET", f"{service.urls[0]}/openapi.json").json()["paths"]
        for path, operations in paths.items():
            for method, operation in operations.items():
                roles = {role for item in operation["security"] for role in item}
                if method != "get" or "observer" not in roles:
                    omitted = roles - set(operation["x-recorded-roles"])
                    assert omitted == UNRECORDED_CALLS.get(f"{method.upper()} {path}", set()), path


def test_changes_and_exports_are_stored_before_their_response(cluster):
    token = cluster.create_site_client("site_0").add_account("auditee", "operator")
    writer, reader = create_replica_clients(cluster, "site_0", token)
    start_time = datetime.now(UTC)
    label = writer.find_label(group_id="confidential-pack-0")
    writer.list_labels()
    new_token = writer.add_account("intruder", "operator")
    writer.approve_model(writer.get_model()["version"], 0.125)
    writer.download_production_model()
    writer.correct_label(label["assignment_id"], "cold_cell")
    erasure = writer.start_erasure(group_id="confidential-pack-1")
    server_name = cluster.find_nodes(Role.SITE_SERVER, "site_0")[0]
    cluster.kill([server_name])
    events = [item for item in find_events(reader, actor="auditee") if item["action"] != "sign_in"]
    cluster.start()
    expected_details = [
        ("list_labels", {"item_count": 1}),
        ("list_labels", {"item_count": 300, "request": "GET /v1/labels"}),
        ("add_account", {"name": "intruder", "role": "operator"}),
        ("approve_model", {"threshold": 0.125}),
        ("download_production_model", {}),
        ("correct_label", {"assignment_id": label["assignment_id"]}),
        ("start_erasure", {"erasure_id": erasure["erasure_id"]}),
    ]
    events = [event for event in events if event["outcome"] != "started"]
    for event, (action, details) in zip(events, expected_details, strict=True):
        assert (event["action"], event["outcome"]) == (action, "succeeded")
        assert (event["node"], event["address"]) == (server_name, "127.0.0.1")
        assert details.items() <= event["details"].items()
        assert start_time <= datetime.fromisoformat(event["time"]) <= datetime.now(UTC)
    text = json.dumps(find_events(reader))
    for content in "confidential", label["frame_id"], "cold_cell", token, new_token:
        assert content not in text
    assert "auditee" not in json.dumps(find_events(cluster.create_coordinator_client()))


def test_change_that_a_crash_interrupts_has_an_event(cluster):
    """The import waits for its body when the server is killed."""
    site, reader = cluster.description.get_site("site_2"), cluster.create_site_client("site_2")
    server = cluster.configs[cluster.find_nodes(Role.SITE_SERVER, "site_2")[1]]

    def send_body():
        yield b"frame_id,label\n"
        wait_until(lambda: find_events(reader, action="import_labels"))
        os.kill(find_pid(server.config_file), signal.SIGKILL)

    with pytest.raises(urllib3.exceptions.HTTPError):
        send_request(cluster, "POST", f"{site.urls[1]}/v1/labels", site.operator_token, send_body())
    cluster.start()
    assert [item["outcome"] for item in find_events(reader, action="import_labels")] == ["started"]


def test_sign_ins_and_refusals_are_recorded_and_routine_work_is_not(cluster, tmp_path):
    operator = cluster.create_site_client("site_1")
    url = cluster.description.get_site("site_1").urls[0]
    expires_at = datetime.now(UTC) + timedelta(seconds=3)
    expiring_token = operator.add_account("expiring", "camera", expires_at=expires_at)
    camera = Client(url, operator.add_account("line", "camera"), cluster.ca_file)
    for seed in range(3):
        camera.upload_frames(write_frames(tmp_path / "frames.csv", 10, 20 + seed))
    with pytest.raises(ForbiddenError):
        camera.list_labels()
    with pytest.raises(NotFoundError):
        operator.remove_account("nobody")
    queue_frames(cluster, "site_1", ["routine"])
    expert = Client(url, operator.add_account("labeler"), cluster.ca_file)
    expert.save_label(expert.claim_assignment()["assignment_id"], "normal")
    request = cluster, "GET", f"{url}/v1/session", expiring_token
    wait_until(lambda: send_request(*request).status == 401)

    def summarize_events(**fields):
        events = find_events(create_replica_clients(cluster, "site_1")[0], **fields)
        return [(item["action"], item["outcome"], item["status"]) for item in events]

    sign_in = "sign_in", "succeeded", None
    assert summarize_events(actor="line") == [sign_in, ("list_labels", "denied", 403)]
    assert summarize_events(actor="labeler") == [sign_in]
    assert summarize_events(actor="expiring")[-1] == ("sign_in", "denied", 401)
    assert summarize_events(action="remove_account")[-1] == ("remove_account", "failed", 404)


def test_flood_of_unknown_tokens_and_of_exports_adds_few_events(cluster):
    operator = create_replica_clients(cluster, "site_2")[0]
    url, token = cluster.description.get_site("site_2").urls[0], operator.add_account("looper")
    version = operator.get_model()["version"]
    headers = {"X-Forwarded-For": "192.0.2.1, \xff"}
    for index in range(150):
        send_request(cluster, "GET", f"{url}/v1/labels", f"guess-{index}", headers=headers)
    for _ in range(40):
        assert send_request(cluster, "GET", f"{url}/v1/models/{version}/onnx", token).status == 200
    assert len(find_events(operator, actor="looper", action="download_model")) <= 21
    cluster.stop(cluster.find_nodes(Role.SITE_SERVER, "site_2")[:1])  # It writes its counters.
    cluster.start()
    failures = find_events(operator, actor=None, action="sign_in")
    assert len(failures) <= 4 and sum(item["count"] for item in failures) == 150
    assert failures[0]["forwarded_for"].startswith("192.0.2.1")
    assert "guess" not in json.dumps(failures)
    downloads = find_events(operator, actor="looper", action="download_model")
    assert sum(item["count"] for item in downloads) == 40


def test_collector_follows_json_lines_at_the_coordinator(cluster, tmp_path):
    coordinator, path = cluster.create_coordinator_client(), tmp_path / "events.jsonl"
    options = "--directory", cluster.directory
    earlier = run_json_command("events", *options)
    assert [item["action"] for item in earlier].count("start_round") == 2
    with start_command(
        "events", "--follow", "--after", earlier[-1]["sequence"], *options, log_file=path
    ) as process:
        coordinator.set_rounds_paused(True)
        run_command("federation", "install", cluster.directory / "federation.toml", *options)
        wait_until(lambda: path.read_text().count('"fingerprint"') >= 3)  # With both servers'.
    assert process.returncode == 0
    lines = list(map(json.loads, path.read_text().splitlines()))
    assert lines == list(coordinator.iterate_events(earlier[-1]["sequence"]))
    events = {event["action"]: event for event in lines}
    assert events["update_schedule"]["details"]["is_paused"] is True
    assert events["federation install"]["actor"].startswith("unix:")
    assert "update_schedule" in run_command("events", *options).stdout
    log_lines = [
        json.loads(line)
        for node in cluster.description.nodes
        if node.role == "coordinator"
        for line in Path(node.log_file).read_text().splitlines()
    ]
    assert events["update_schedule"] in [line.get("event") for line in log_lines]
    page = send_request(
        cluster,
        "GET",
        f"{cluster.description.coordinator.urls[0]}/v1/events?limit=1",
        cluster.description.coordinator.operator_token,
    ).json()
    assert page == {"items": earlier[:1], "next_cursor": str(earlier[0]["sequence"])}


def test_edit_of_the_installed_federation_file_is_recorded_by_each_server(cluster):
    path, operator = cluster.directory / "federation.toml", cluster.create_site_client("site_0")
    result = run_json_command("federation", "rename-class", path, "cold_cell", "dead_cell")
    fields = {"action": "load_federation", "details": {"fingerprint": result["fingerprint"]}}
    wait_until(lambda: len(find_events(operator, **fields)) == 2)


@pytest.mark.parametrize("is_store_lost", [False, True])
def test_restore_keeps_the_events_of_the_backup_and_of_the_store(cluster, tmp_path, is_store_lost):
    site = OperatedSite(cluster, "site_1", tmp_path)
    site.client.add_account(f"before-{is_store_lost}")
    backed_up = find_events(site.client)
    site.run_command("backup", tmp_path / "backup")
    site.client.add_account(f"after-{is_store_lost}")
    stored = find_events(site.client)
    cluster.stop(site.servers)
    if is_store_lost:
        site.erase_nodes(Role.SITE_STORE)
    run_json_command("restore", tmp_path / "backup", "--workers-intact", *site.options)
    cluster.start()
    events = find_events(site.client)
    assert all(event in events for event in (backed_up if is_store_lost else stored))
    later = [item for item in events if item["sequence"] > stored[-1]["sequence"]]
    assert ("restore", "succeeded") in [(item["action"], item["outcome"]) for item in later]
    backups = [item for item in events if item["action"] == "backup"]
    assert sum(item["outcome"] == "succeeded" for item in backups) == 1 + is_store_lost


def test_key_rotation_is_recorded(cluster):
    directory = cluster.directory / "site_2"
    result = run_json_command("keys", "rotate", "--directory", directory)
    names = cluster.find_nodes(site="site_2")
    cluster.stop(names)
    cluster.start(names)
    events = run_json_command("events", "--directory", directory)
    (event,) = (
        item for item in events if item["action"] == "keys rotate" and item["outcome"] != "started"
    )
    assert (event["action"], event["details"]) == (
        "keys rotate",
        {"fingerprint": result["fingerprint"]},
    )
