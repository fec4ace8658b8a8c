"""`cluster up` and `cluster down`, and the processes that they leave."""

import json
import os
import shutil
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import psutil
import pytest

from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.cluster.ports import allocate_ports
from fedlabel.storage.node.config import Role
from tests.support.cluster import wait_until
from tests.support.commands import run_command, run_json_command, start_command, write_frames

MARKER_VARIABLE = "FEDLABEL_TEST_MARKER"


@pytest.fixture
def find_processes(tmp_path, monkeypatch):
    """Return a function that lists the live processes that this test has started, at any depth."""
    monkeypatch.setenv(MARKER_VARIABLE, str(tmp_path))
    return lambda: [
        process
        for process in psutil.process_iter(["environ"])
        if (process.info["environ"] or {}).get(MARKER_VARIABLE) == str(tmp_path)
    ]


def test_up_restarts_only_dead_nodes_and_down_keeps_data(tmp_path, find_processes, request):
    directory = tmp_path / "my cluster"
    options = ["--classes", "normal,hot_spot", "--feature-count", 8, "--sites", 3]
    options += ["--image-directory", tmp_path]
    run_command("cluster", "up", "--directory", directory, "--manual-rounds", *options)
    cluster = LocalCluster(directory)
    request.addfinalizer(cluster.stop)
    assert cluster.configs["site_2-server-1"].image_directory.samefile(tmp_path)
    description = json.loads((directory / "cluster.json").read_text())
    assert sum(len(site["expert_tokens"]) for site in description["sites"]) == 120
    assert {node["role"] for node in description["nodes"]} == set(Role)
    connections = [entry for process in find_processes() for entry in process.net_connections()]
    assert {entry.laddr.ip for entry in connections if entry.status == "LISTEN"} == {"127.0.0.1"}
    frames = write_frames(tmp_path / "frames.csv", 500, seed=0)
    assert cluster.create_site_client("site_0").upload_frames(frames)["accepted_count"] == 500
    assert (
        cluster.create_coordinator_client().run_round(timeout_seconds=180)["state"] == "committed"
    )

    pids = {node["name"]: node["pid"] for node in description["nodes"]}
    killed_names = {"site_0-store-1", "site_1-worker-0", "alliance-server-0"}
    (etcd,) = psutil.Process(pids["site_0-store-1"]).children()
    for name in killed_names:
        os.kill(pids[name], signal.SIGKILL)
    wait_until(lambda: not any(psutil.pid_exists(pids[name]) for name in killed_names))
    wait_until(lambda: not etcd.is_running())
    result = run_json_command("cluster", "up", "--directory", directory)
    assert set(result["started_nodes"]) == killed_names
    nodes = LocalCluster(directory).description.nodes
    assert {node.name for node in nodes if node.pid != pids[node.name]} == killed_names
    assert all(psutil.pid_exists(node.pid) for node in nodes)

    run_command("cluster", "down", "--directory", directory)
    wait_until(lambda: not find_processes())
    run_command("cluster", "up", "--directory", directory)
    assert cluster.create_site_client("site_0").upload_frames(frames)["duplicate_count"] == 500
    assert cluster.create_coordinator_client().run_round(timeout_seconds=180)["round_index"] == 1

    directory.rename(tmp_path / "deleted")
    wait_until(lambda: not find_processes())
    shutil.rmtree(directory, ignore_errors=True)  # A background write may have recreated it.
    (tmp_path / "deleted").rename(directory)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_interrupted_start_leaves_no_process(stopped_cluster, find_processes, signal_number):
    # Without its store, site_2 never becomes ready, so the signal always precedes readiness.
    for name in stopped_cluster.find_nodes(Role.SITE_STORE, "site_2"):
        stopped_cluster.configs[name].config_file.unlink()
    directory = stopped_cluster.directory
    arguments = ["cluster", "up", "--directory", directory]
    with start_command(*arguments, log_file=directory / "up.log") as process:
        wait_until(lambda: stopped_cluster.get_pid("site_2-server-1"))
        process.send_signal(signal_number)
        assert process.wait() != 0
    wait_until(lambda: not find_processes())
    assert "Traceback" not in (directory / "up.log").read_text()


def test_failed_start_names_the_cause_and_leaves_no_process(stopped_cluster, find_processes):
    address = stopped_cluster.configs["site_1-server-0"].listen_address
    with socket.create_server((address.host, address.port)):
        arguments = ["cluster", "up", "--directory", stopped_cluster.directory]
        message = run_command(*arguments, expected_status=1).stderr
    assert "site_1-server-0" in message and "address already in use" in message.lower()
    assert find_processes() == []


def test_down_ignores_a_reused_pid(stopped_cluster):
    pid_file = stopped_cluster.configs["site_0-worker-0"].config_file.with_name("node.pid")
    with psutil.Popen(["sleep", "600"], start_new_session=True) as unrelated:
        try:
            pid_file.write_text(str(unrelated.pid))
            result = run_json_command("cluster", "down", "--directory", stopped_cluster.directory)
            assert (result["stopped_nodes"], unrelated.poll()) == ([], None)
        finally:
            unrelated.kill()


def test_up_refuses_other_settings_for_an_existing_cluster(stopped_cluster):
    arguments = ["cluster", "up", "--directory", stopped_cluster.directory, "--sites", 9]
    assert "sites = 3" in run_command(*arguments, expected_status=1).stderr


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        ([], "--classes and --feature-count"),
        (["--classes", "normal", "--feature-count", 8], "number of classes"),
        (["--classes", "a,a", "--feature-count", 8], "unique"),
        (["--classes", "a,b", "--feature-count", 4097], "feature_count"),
    ],
)
def test_invalid_options_create_nothing(tmp_path, options, expected_message):
    result = run_command("cluster", "up", "--directory", tmp_path, *options, expected_status=1)
    assert expected_message in result.stderr
    assert list(tmp_path.iterdir()) == []


def test_concurrent_clusters_get_distinct_ports_below_the_ephemeral_range():
    with ThreadPoolExecutor(4) as executor:
        groups = executor.map(lambda _: list(islice(allocate_ports(), 50)), range(4))
    ports = {port for group in groups for port in group}
    assert len(ports) == 200 and max(ports) < 32_768
