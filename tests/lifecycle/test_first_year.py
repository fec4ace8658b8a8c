"""Runs the commands of docs/maintenance.md in order, under the fault workload and its checker.

Each organization has its own directory and federation file, and a node is killed in each section.
"""

import contextlib
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import onnx
import pyarrow.csv
import pyarrow.parquet
import pytest

from fedlabel import Client
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.services.site.labels.events import format_assignment_id
from fedlabel.storage.pool.hashing import hash_unit
from fedlabel.storage.store_server.archiver import THRESHOLD_VARIABLE
from fedlabel.tools.faults import history as events
from fedlabel.tools.faults import testbed as testbeds
from fedlabel.tools.faults.checker import check_promises
from fedlabel.tools.faults.frames import CLASSES, create_upload
from fedlabel.tools.faults.layout import get_organization, open_cluster
from fedlabel.tools.faults.runner import finish_history
from tests.support.backups import find_decrypted_objects
from tests.support.cluster import wait_until
from tests.support.commands import REPOSITORY, create_labeled_table, run_command
from tests.support.manual import is_fedlabel_command, read_shell_lines
from tests.support.sites import find_files

NORTH, SOUTH = "site_0", "site_3"
FINAL_CLASSES = ["normal", "hot_spot", "dead_cell", "swelling"]


class Operators:
    def __init__(self, testbed, directory):
        self.testbed, self.cluster, self.directory = testbed, testbed.cluster, directory
        self.record = testbed.history.append_event
        self.north_directory = get_organization(self.cluster, NORTH).directory
        lines = filter(is_fedlabel_command, read_shell_lines(REPOSITORY / "docs/maintenance.md"))
        self.install_command, *self.remaining_commands = [words[1:] for words in lines]
        self.substitutions = {
            "north": self.north_directory,
            "south": SOUTH,
            "north/north.member.toml": self.north_directory / f"{NORTH}.member.toml",
            "federation.toml": self.cluster.federation_file,
        }
        self.claims = []

    @property
    def north(self):
        return self.testbed.workload.sites[NORTH].clients.get_connection()

    def run_command(self, *words, expected_status=0):
        """Return the JSON result, or the error message."""
        words = [self.substitutions.get(word, word) for word in words]
        result = run_command(*words, "--json", cwd=self.directory, expected_status=expected_status)
        return result.stderr if expected_status else json.loads(result.stdout)

    def run_next(self, prefix, *options):
        words = self.remaining_commands.pop(0)
        assert " ".join(words).startswith(prefix)
        return self.run_command(*words, *options)

    def install_federation(self):
        def install_file(site):
            directory = get_organization(self.cluster, site).directory
            return self.run_command(*self.install_command[:-1], directory)

        self.record(events.RosterChange(self.cluster.federation.select_active().site_names))
        with ThreadPoolExecutor() as executor:
            results = list(executor.map(install_file, [None, *self.cluster.federation.site_names]))
        coordinator = self.cluster.create_coordinator_client()
        wait_until(lambda: not coordinator.get_status()["is_federation_pending"], 300)
        return results[-1]

    @contextlib.contextmanager
    def kill_node(self, name, delay_seconds=0.7, outage_seconds=4.0):
        def kill_and_restart():
            self.cluster.kill([name])
            time.sleep(outage_seconds)
            self.cluster.start([name])

        timer = threading.Timer(delay_seconds, kill_and_restart)
        timer.start()
        try:
            yield
        finally:
            timer.join()
        self.testbed.collector.read_logs()

    def record_label(self, assignment_id, label, **fields):
        index, now = label and FINAL_CLASSES.index(label), time.time()
        self.record(events.LabelSave(now, now, NORTH, assignment_id, index, **fields))

    def wait_for_publication(self, assignment_id):
        return wait_until(
            lambda: self.north.get_assignment(assignment_id)["first_model_version"], 120
        )

    def write_table(self, name, table):
        pyarrow.csv.write_csv(table, self.directory / name)
        return table

    def record_import(self, table):
        for frame_id, *features, label in zip(*table.to_pydict().values(), strict=True):
            assignment_id = format_assignment_id(hash_unit(frame_id, None))
            label = FINAL_CLASSES[CLASSES.index(label)]
            self.record_label(assignment_id, label, features=tuple(np.float32(features).tolist()))
        return assignment_id


def report_other_defects(operators):
    site, claims = operators.cluster.description.get_site(NORTH), operators.claims
    expert = Client(site.urls, operators.north.add_account("reporter"), operators.cluster.ca_file)
    operators.testbed.workload.sites[NORTH].are_claims_paused = True
    while len(claims) < 3:
        start_time, claim = time.time(), wait_until(expert.claim_assignment, 120)
        details = claim["assignment_id"], claim["frame_id"], tuple(claim["features"])
        operators.record(events.Claim(start_time, time.time(), NORTH, "reporter", *details))
        claims.append(claim | expert.save_other_defect(claim["assignment_id"], "=bulging <case>"))
        operators.record_label(claim["assignment_id"], None)
    operators.testbed.workload.sites[NORTH].are_claims_paused = False
    operators.substitutions["frame-204"] = claims[0]["frame_id"]
    operators.substitutions["pack-17"] = claims[-1]["group_id"]


def add_class(operators):
    report_other_defects(operators)
    notes = {
        item["frame_id"]: item["note"] for item in operators.run_next("labels review")["items"]
    }
    assert notes == {claim["frame_id"]: "=bulging <case>" for claim in operators.claims}
    operators.run_next("federation add-class")
    operators.install_federation()
    result = operators.run_next("labels correct")
    assert result["training"] == "full"
    operators.record_label(result["assignment_id"], "swelling")
    assert len(operators.north.list_reviews()) == len(notes) - 1
    operators.run_next("federation rename-class")
    operators.install_federation()
    table = operators.write_table("former-names.csv", create_labeled_table(600, seed=1))
    operators.run_command(
        "labels", "import", "former-names.csv", "--confirm", "--directory", "north"
    )
    operators.wait_for_publication(operators.record_import(table))


def correct_labels(operators):
    first, last = operators.claims[0], operators.claims[-1]
    operators.run_next("labels correct")
    operators.record_label(last["assignment_id"], "normal")
    shown = operators.run_next("labels show")
    assert [item["state"] for item in shown["history"]] == ["other_defect"]
    (operators.directory / "fixes.csv").write_text(f"frame_id,label\n{first['frame_id']},cold_cell")
    arguments = "labels", "import", "fixes.csv", "--directory", "north"
    assert "--replace" in operators.run_command(*arguments, expected_status=1)
    result = operators.run_next("labels import")
    assert result["replaced_count"] == 1
    operators.record_label(first["assignment_id"], "dead_cell")
    history = operators.north.get_assignment(first["assignment_id"])["history"]
    assert [item["label"] for item in history] == [None, "swelling"]
    assert history[1]["first_model_version"]


def show_quality(operators):
    operators.write_table("test.csv", create_labeled_table(2000, seed=2))
    operators.run_next("quality set-test-file")
    report = operators.run_next("quality show")
    newest = report["versions"][-1]
    assert report["estimates"][0]["shared"]["alarms_per_1000"] > 0
    assert newest["local_test_average_precision"] > 0.9
    path = operators.directory / "scored.onnx"
    path.write_bytes(operators.north.download_model(newest["version"]))
    expected = operators.run_command("evaluate", "test.csv", "--model", path)
    assert abs(newest["test_average_precision"] - expected["macro_average_precision"]) < 1e-3


def protect_models(operators):
    table = create_labeled_table(200, seed=3)
    swap = {"normal": "normal", "hot_spot": "cold_cell", "cold_cell": "hot_spot"}
    labels = [swap[label] for label in table["label"].to_pylist()]
    table = table.drop_columns("label").append_column("label", [labels])
    operators.write_table("labels.csv", table)
    arguments = "labels", "import", "labels.csv", "--directory", "north"
    assert "file \\ model" in operators.run_command(*arguments, expected_status=1)
    assert operators.north.find_label(frame_id=table["frame_id"][0].as_py()) is None
    operators.run_next("labels import")
    operators.record_import(table)
    wait_until(lambda: operators.north.get_model()["version"] > 2, 120)
    operators.run_next("model approve")
    operators.run_next("model export")
    metadata = onnx.load(operators.directory / "model.onnx").metadata_props
    assert {entry.key: entry.value for entry in metadata}["version"] == "2"
    assert operators.north.get_model()["version"] > 2


def list_defects(operators):
    end_times = dict(operators.testbed.workload.sites[NORTH].upload_end_times)
    result = operators.run_next("defects list")
    (operators.directory / "frames").mkdir()
    for batch_id in filter(lambda key: end_times[key] < np.inf, end_times):
        (operators.directory / f"frames/{batch_id}.parquet").write_bytes(create_upload(0, batch_id))
    path = operators.directory / "latest.onnx"
    path.write_bytes(operators.north.download_model(result["model_version"]))
    operators.run_command("predict", "frames", "--model", path, "--output", "all.parquet")
    rows = pyarrow.parquet.read_table(operators.directory / "all.parquet").to_pandas()
    # The complement of this probability rounds to 1 for most of the list.
    expected = rows["probability_normal"].groupby(rows["group_id"]).min()
    listed = pyarrow.csv.read_csv(operators.directory / "defects.csv").to_pydict()
    # Uploads continue, so the list may also hold groups that `predict` has not seen.
    limit = rows["probability_normal"][rows["frame_id"].isin(listed["frame_id"])].max()
    required = set(expected.index[expected < 0.999 * limit])
    assert len(required) > 50
    assert required <= set(listed["group_id"])

    operators.run_next("labels export")
    operators.run_command("evaluate", "saved-labels.parquet", "--model", path)


def suspend_site(operators):
    testbed, south_directory = (
        operators.testbed,
        get_organization(operators.cluster, SOUTH).directory,
    )
    south = testbed.workload.sites[SOUTH].clients.get_connection()
    with testbed.allow_refusals(SOUTH):
        operators.run_next("federation suspend-site")
        assert SOUTH in operators.install_federation()["exposure"]
        wait_until(lambda: SOUTH not in operators.north.get_model()["members"], 300)
        arguments = "labels", "import", "former-names.csv", "--confirm", "--directory"
        assert "suspended" in operators.run_command(*arguments, south_directory, expected_status=1)
        label_count, epsilon = len(south.list_labels()), south.get_privacy()["epsilon_spent"]
        operators.cluster.kill(testbed.list_nodes(SOUTH))
        testbed.wait_for_commit()
        operators.cluster.start(testbed.list_nodes(SOUTH))
        operators.run_next("federation resume-site")
        operators.install_federation()
        testbed.wait_for_commit()
    assert len(south.list_labels()) >= label_count
    assert south.get_privacy()["epsilon_spent"] >= epsilon > 0


def rotate_keys(operators):
    nodes = operators.testbed.list_nodes(NORTH)
    operators.run_next("keys rotate", "--keep-tokens")
    wait_until(lambda: not any(map(operators.cluster.get_pid, nodes)))
    operators.cluster.start(nodes)  # In a deployment, `serve` does this.
    operators.testbed.workload.sites[NORTH].clients.reconnect()
    operators.run_next("federation update-keys")
    operators.install_federation()


def erase_group(operators):
    claim, backup = operators.claims[-1], operators.directory / "north-backup"
    patterns = [claim[key].encode() for key in ("group_id", "frame_id")]
    patterns.append(np.float32(claim["features"]).tobytes())
    operators.run_command("backup", backup, "--directory", "north")
    config = operators.cluster.configs[f"{NORTH}-server-0"]
    assert find_decrypted_objects(config, backup, patterns) == {"store", "segments"}
    assert find_files(backup, patterns) == set()
    assert find_files(operators.north_directory, patterns) >= {"segments", "wal", "snap", "archive"}
    start_time = time.time()
    with operators.kill_node("site_0-server-0", 5), operators.kill_node("site_0-store-1", 8):
        assert operators.run_next("frames erase")["frame_count"] >= 2
    operators.record(events.Erasure(start_time, time.time(), NORTH, claim["assignment_id"]))
    operators.run_next("backup")
    assert find_files(operators.north_directory, patterns) == set()
    assert find_decrypted_objects(config, backup, patterns) == set()


@pytest.mark.exclusive
@pytest.mark.timeout(1200)
def test_first_year(tmp_path, monkeypatch, request):
    cluster = open_cluster(tmp_path / "cluster", 4, 12, worker_count=2, manual_rounds=True)
    history = events.HistoryFile(tmp_path / "history.jsonl")
    history.append_event(events.RosterChange(cluster.federation.site_names))
    testbed = testbeds.Testbed(cluster, history, seed=0)
    operators = Operators(testbed, tmp_path)
    # Archiving every label at once takes much CPU time, so only the operated site does it.
    others = LocalCluster(cluster.directory)
    request.addfinalizer(others.stop)
    others.start([f"site_{index}-store-0" for index in (1, 2, 3)], wait=False)
    monkeypatch.setenv(THRESHOLD_VARIABLE, "0")
    with testbed.network.run_proxies(), cluster, testbed.workload.run_clients():
        for run_section, node in [
            (add_class, "site_0-server-0"),
            (correct_labels, "site_0-store-0"),
            (show_quality, "site_0-worker-0"),
            (protect_models, "site_0-server-1"),
            (list_defects, "site_0-worker-1"),
            (suspend_site, "alliance-server-0"),
            (rotate_keys, "alliance-store-0"),
            (erase_group, "site_0-worker-2"),
        ]:
            with operators.kill_node(node):
                run_section(operators)
        finish_history(testbed)
    assert operators.remaining_commands == []
    assert check_promises(testbed.collector.evidence, events.read_history(history.path)) == []
