"""Abandoned and repeated requests, and those of revoked accounts, against a real cluster."""

import contextlib
import http.client
import json
import os
import signal
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

import onnx
import pytest
import urllib3

from fedlabel.storage.node.config import Role
from tests.support.api import finish_queue, queue_frames, send_request, upload_sample_frames
from tests.support.cluster import FEATURE_COUNT, create_test_cluster

SITE = "site_0"
CLIENT_TIMEOUT_SECONDS = 1.2


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("write_order")
    with create_test_cluster(directory) as cluster:
        upload_sample_frames(cluster, directory)
        assert cluster.create_coordinator_client().run_round()["model_version"] == 1
        yield cluster


def create_csv(frame_id, label):
    names = ",".join(f"f{index}" for index in range(FEATURE_COUNT))
    values = ",".join([str(sum(frame_id.encode()) / 1000)] * FEATURE_COUNT)
    return f"frame_id,label,{names}\n{frame_id},{label},{values}\n".encode()


def create_register(cluster, kind):
    """Return a function that writes through a new `Client`, one that reads, and two values."""
    operator = cluster.create_site_client(SITE)
    if kind == "schedule":
        return (
            lambda value: cluster.create_coordinator_client().set_rounds_paused(value),
            lambda: cluster.create_coordinator_client().get_status()["schedule"]["is_paused"],
            (True, False),
        )
    if kind == "approval":
        return (
            lambda value: cluster.create_site_client(SITE).approve_model(1, value),
            lambda: operator.get_approved_model()["threshold"],
            (0.9, 0.1),
        )
    if kind == "account":
        operator.add_account("register", replace=True)

        def write_role(role):
            client = cluster.create_site_client(SITE)
            if role is None:
                client.remove_account("register")
            else:
                client.add_account("register", role, replace=True)

        def read_role():
            return {item["name"]: item["role"] for item in operator.list_accounts()}.get("register")

        return write_role, read_role, (None, "observer")
    claim = save_first_label(cluster)
    assignment_id = claim["assignment_id"]

    def write_label(label):
        if kind == "answer":
            cluster.create_site_client(SITE, 0).save_label(assignment_id, label, replace=True)
        elif kind == "correction":
            cluster.create_site_client(SITE).correct_label(assignment_id, label)
        else:
            content = f"frame_id,label\n{claim['frame_id']},{label}\n".encode()
            cluster.create_site_client(SITE).import_labels(content, replace=True, confirm=True)

    return (
        write_label,
        lambda: operator.get_assignment(assignment_id)["label"],
        ("cold_cell", "hot_spot"),
    )


def save_first_label(cluster):
    queue_frames(cluster, SITE, [f"frame-{time.monotonic_ns()}"])
    expert = cluster.create_site_client(SITE, 0)
    claim = expert.claim_assignment()
    expert.save_label(claim["assignment_id"], "normal")
    return claim


def open_connection(cluster):
    address = cluster.description.get_site(SITE).urls[0].removeprefix("https://")
    context = ssl.create_default_context(cafile=cluster.ca_file)
    connection = http.client.HTTPSConnection(address, context=context, timeout=60)
    connection.request("GET", "/health")
    connection.getresponse().read()
    return connection


KINDS = ["answer", "correction", "import", "approval", "account", "schedule"]


@pytest.mark.parametrize("kind", KINDS)
def test_a_delayed_copy_of_a_request_does_not_undo_a_later_write(cluster, monkeypatch, kind):
    write_value, read_value, (earlier, later) = create_register(cluster, kind)
    urlopen, calls = urllib3.PoolManager.urlopen, []

    def record_request(*arguments, body, **options):
        options["body"] = body if isinstance(body, bytes | None) else b"".join(body)
        calls.append((arguments, options))
        return urlopen(*arguments, **options)

    with monkeypatch.context() as patch:
        patch.setattr(urllib3.PoolManager, "urlopen", record_request)
        write_value(earlier)
    write_value(later)
    assert calls
    for arguments, options in calls:
        urlopen(*arguments, **options)
    assert read_value() == later


def drop_next_reply(monkeypatch, on_drop):
    urlopen = urllib3.PoolManager.urlopen

    def send_and_drop(pools, method, *arguments, **options):
        response = urlopen(pools, method, *arguments, **options)
        if method == "GET" or response.status >= 300:
            return response
        monkeypatch.setattr(urllib3.PoolManager, "urlopen", urlopen)
        on_drop()
        raise urllib3.exceptions.ProtocolError("the reply was dropped")

    monkeypatch.setattr(urllib3.PoolManager, "urlopen", send_and_drop)


@pytest.mark.parametrize("kind", KINDS)
def test_a_retry_after_a_lost_reply_does_not_undo_a_later_write(cluster, monkeypatch, kind):
    write_value, read_value, (earlier, later) = create_register(cluster, kind)
    drop_next_reply(monkeypatch, lambda: write_value(later))
    write_value(earlier)
    assert read_value() == later


def test_remove_account_succeeds_after_a_lost_reply(cluster, monkeypatch):
    operator = cluster.create_site_client(SITE)
    token = operator.add_account("night-shift")
    drop_next_reply(monkeypatch, lambda: None)
    operator.remove_account("night-shift")
    for url in cluster.description.get_site(SITE).urls:
        assert send_request(cluster, "GET", f"{url}/v1/session", token).status == 401


def test_a_resumed_server_drops_plain_requests_whose_connections_are_closed(cluster):
    assignment_id = save_first_label(cluster)["assignment_id"]
    queue_frames(cluster, SITE, ["unclaimed"])
    tokens = cluster.description.get_site(SITE).expert_tokens
    body = json.dumps({"label": "cold_cell", "replace": True})
    requests = [("PUT", f"/v1/labels/{assignment_id}", body), ("POST", "/v1/claims", None)]
    connections = [open_connection(cluster) for _ in requests]
    server_name = cluster.find_nodes(Role.SITE_SERVER, SITE)[0]
    store_names = cluster.find_nodes(Role.SITE_STORE, SITE)
    # The paused store keeps the handlers at their first read until the server is paused too.
    for name in store_names:
        cluster.send_signal(name, signal.SIGSTOP)
    for connection, request, token in zip(connections, requests, tokens, strict=False):
        connection.request(*request, {"Authorization": f"Bearer {token}"})
    time.sleep(0.2)
    cluster.send_signal(server_name, signal.SIGSTOP)
    for name in store_names:
        cluster.send_signal(name, signal.SIGCONT)
    for connection in connections:
        connection.close()
    try:
        cluster.create_site_client(SITE, 0).save_label(assignment_id, "hot_spot", replace=True)
    finally:
        cluster.send_signal(server_name, signal.SIGCONT)
    time.sleep(1)
    operator = cluster.create_site_client(SITE)
    assert operator.get_assignment(assignment_id)["label"] == "hot_spot"
    assert list(operator.iterate_items("/v1/claims")) == []


def create_plain_writes(cluster):
    """Return an answer, a correction and an import that set "cold_cell", by assignment id."""
    site = cluster.description.get_site(SITE)
    claims = [save_first_label(cluster) for _ in range(3)]
    answer_id, correction_id, import_id = (claim["assignment_id"] for claim in claims)
    expert, operator = (
        {"Authorization": f"Bearer {token}"}
        for token in (site.expert_tokens[0], site.operator_token)
    )
    answer = json.dumps({"label": "cold_cell", "replace": True})
    correction = json.dumps({"label": "cold_cell"})
    label_file = f"frame_id,label\n{claims[2]['frame_id']},cold_cell\n"
    return {
        answer_id: ("PUT", f"/v1/labels/{answer_id}", answer, expert),
        correction_id: ("POST", f"/v1/labels/{correction_id}/corrections", correction, operator),
        import_id: ("POST", "/v1/labels?replace=1&confirm=1", label_file, operator),
    }


def test_a_resumed_server_refuses_overtaken_plain_requests_on_open_connections(cluster):
    """The server cannot distinguish these connections from ones whose closure a partition hides."""
    requests, site = create_plain_writes(cluster), cluster.description.get_site(SITE)
    connections = {assignment_id: open_connection(cluster) for assignment_id in requests}
    server_name = cluster.find_nodes(Role.SITE_SERVER, SITE)[0]
    later_body = json.dumps({"label": "hot_spot", "replace": True}).encode()
    cluster.send_signal(server_name, signal.SIGSTOP)
    try:
        for assignment_id, request in requests.items():
            connections[assignment_id].request(*request)
        time.sleep(CLIENT_TIMEOUT_SECONDS)
        for assignment_id in requests:
            url = f"{site.urls[1]}/v1/labels/{assignment_id}"
            response = send_request(cluster, "PUT", url, site.expert_tokens[0], later_body)
            assert response.status == 200
    finally:
        cluster.send_signal(server_name, signal.SIGCONT)
    operator = cluster.create_site_client(SITE)

    def read_result(assignment_id):
        response = connections[assignment_id].getresponse()
        response.read()
        return response.status, operator.get_assignment(assignment_id)["label"]

    assert list(map(read_result, requests)) == [(503, "hot_spot")] * len(requests)
    for assignment_id, request in requests.items():
        with contextlib.closing(connections[assignment_id]) as connection:
            connection.request(*request)
            assert read_result(assignment_id) == (200, "cold_cell")


@pytest.mark.parametrize("extra_headers", [{}, {"Expect": "100-continue"}])
def test_a_resumed_server_refuses_an_overtaken_import_whose_body_is_still_arriving(
    cluster, extra_headers
):
    """The late part stands for the end of a body that exceeds the receive buffer."""
    assignment_id, (method, path, body, headers) = create_plain_writes(cluster).popitem()
    site = cluster.description.get_site(SITE)
    server_name = cluster.find_nodes(Role.SITE_SERVER, SITE)[0]
    url = f"{site.urls[1]}/v1/labels/{assignment_id}"
    later_body = json.dumps({"label": "hot_spot", "replace": True}).encode()
    with contextlib.closing(open_connection(cluster)) as connection:
        cluster.send_signal(server_name, signal.SIGSTOP)
        try:
            connection.request(
                method, path, body[:-1], headers | extra_headers | {"Content-Length": len(body)}
            )
            time.sleep(CLIENT_TIMEOUT_SECONDS)
            response = send_request(cluster, "PUT", url, site.expert_tokens[0], later_body)
            assert response.status == 200
            connection.send(body[-1:].encode())
        finally:
            cluster.send_signal(server_name, signal.SIGCONT)
        assert connection.getresponse().status == 503
    assert cluster.create_site_client(SITE).get_assignment(assignment_id)["label"] == "hot_spot"


def test_a_resumed_server_applies_a_plain_request_that_none_has_overtaken(cluster):
    request = next(iter(create_plain_writes(cluster).values()))
    method, path, body, headers = request
    server_name = cluster.find_nodes(Role.SITE_SERVER, SITE)[0]
    with contextlib.closing(open_connection(cluster)) as connection:
        connection.request(method, path, body.replace("cold_cell", "hot_spot"), headers)
        connection.getresponse().read()
        cluster.send_signal(server_name, signal.SIGSTOP)
        try:
            connection.request(*request)
            time.sleep(CLIENT_TIMEOUT_SECONDS)
        finally:
            cluster.send_signal(server_name, signal.SIGCONT)
        assert json.load(connection.getresponse()).get("label") == "cold_cell"


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="LOSS-1: a delay in the network leaves no evidence"
)
def test_a_plain_request_that_the_network_delays_does_not_undo_a_later_write(cluster):
    assignment_id, request = next(iter(create_plain_writes(cluster).items()))
    proxy_input, proxy_output = socket.socketpair()
    with contextlib.closing(open_connection(cluster)) as connection, proxy_input, proxy_output:
        descriptor = connection.sock.fileno()
        with socket.socket(fileno=os.dup(descriptor)) as upstream:
            os.dup2(proxy_input.fileno(), descriptor)  # Diverts the request's TLS records.
            connection.request(*request)
            os.dup2(upstream.fileno(), descriptor)
            cluster.create_site_client(SITE, 0).save_label(assignment_id, "hot_spot", replace=True)
            upstream.sendall(proxy_output.recv(1 << 16))
        connection.getresponse().read()
    assert cluster.create_site_client(SITE).get_assignment(assignment_id)["label"] == "hot_spot"


@pytest.mark.parametrize("resource", ["accounts", "labels?confirm=true", "frames"])
def test_an_open_request_fails_once_its_account_is_revoked(cluster, resource):
    operator, site = cluster.create_site_client(SITE), cluster.description.get_site(SITE)
    body = create_csv(f"revoked-{resource[:6]}", "normal")
    if resource == "accounts":
        body = json.dumps({"name": "successor", "role": "operator"}).encode()
    token = operator.add_account("former", "operator")

    def iterate_body():
        yield body[:1]
        time.sleep(0.3)
        operator.remove_account("former")
        yield body[1:]

    connection = open_connection(cluster)
    headers = {"Authorization": f"Bearer {token}", "Content-Length": str(len(body))}
    connection.request("POST", f"/v1/{resource}", iterate_body(), headers)
    status = connection.getresponse().status
    connection.close()
    assert status == 401
    url = f"{site.urls[0]}/v1/{resource}"
    repeat = send_request(cluster, "POST", url, site.operator_token, body)
    assert (repeat.status, repeat.json().get("duplicate_count", 0)) == (200, 0)


@pytest.mark.parametrize("kind", ["answer", "correction"])
@pytest.mark.parametrize("label", ["normal", "hot_spot"])
@pytest.mark.parametrize("is_in_file", [False, True])
def test_an_open_import_is_refused_only_after_a_write_to_its_own_frames(
    cluster, kind, label, is_in_file
):
    """The stored label is "normal", so that write changes nothing, but must count."""
    operator, site = cluster.create_site_client(SITE), cluster.description.get_site(SITE)
    imported = save_first_label(cluster)
    assignment_id = (imported if is_in_file else save_first_label(cluster))["assignment_id"]
    body = f"frame_id,label\n{imported['frame_id']},cold_cell\n".encode()

    def iterate_body():
        yield body[:1]
        time.sleep(0.3)
        if kind == "answer":
            cluster.create_site_client(SITE, 0).save_label(assignment_id, label, replace=True)
        else:
            operator.correct_label(assignment_id, label)
        yield body[1:]

    def send_import(content, byte_count, revision):
        headers = {
            "Authorization": f"Bearer {site.operator_token}",
            "Content-Length": str(byte_count),
            "Fedlabel-Revision": revision,
        }
        with contextlib.closing(open_connection(cluster)) as connection:
            connection.request("POST", "/v1/labels?replace=1&confirm=1", content, headers)
            response = connection.getresponse()
            return response.status, response.headers["Fedlabel-Revision"]

    _, revision = send_import(None, 0, "-1")
    status, _ = send_import(iterate_body(), len(body), revision)
    actual = status, operator.get_assignment(imported["assignment_id"])["label"]
    assert actual == ((412, label) if is_in_file else (200, "cold_cell"))


def test_a_version_keeps_its_threshold_after_another_is_approved(cluster):
    for site in cluster.description.sites:
        finish_queue(cluster, site.name)
    assert cluster.create_coordinator_client().run_round()["model_version"] == 2
    operator = cluster.create_site_client(SITE)
    operator.approve_model(1, 0.00129)
    operator.approve_model(2, 0.5)
    model = onnx.load_from_string(operator.download_model(1, with_threshold=True))
    assert {item.key: item.value for item in model.metadata_props}["threshold"] == "0.00129"


def test_threads_of_one_client_do_not_make_each_other_retry(cluster, monkeypatch):
    operator, statuses = cluster.create_site_client("site_2"), []
    open_url = urllib3.PoolManager.urlopen

    def record_status(*arguments, **options):
        response = open_url(*arguments, **options)
        statuses.append(response.status)
        return response

    monkeypatch.setattr(urllib3.PoolManager, "urlopen", record_status)
    names = [f"concurrent-{index}" for index in range(32)]
    with ThreadPoolExecutor(len(names)) as executor:
        list(executor.map(operator.add_account, names))
    assert set(names) <= {item["name"] for item in operator.list_accounts()}
    assert statuses.count(412) < len(names) / 2
