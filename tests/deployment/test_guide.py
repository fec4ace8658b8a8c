"""Follows docs/deployment.md with one directory and one network namespace for each host.

Without the privilege to create namespaces, all hosts share loopback and use different ports.
"""

import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import warnings
from pathlib import Path

import pyarrow.parquet
import pytest

from fedlabel.operations.cluster.ports import allocate_ports
from fedlabel.operations.deployment.organization import Organization
from fedlabel.storage.store_server.install import find_etcd
from tests.support.cluster import wait_until
from tests.support.commands import (
    FEDLABEL,
    REPOSITORY,
    create_labeled_table,
    run_command,
    start_command,
    write_frames,
)
from tests.support.manual import is_fedlabel_command, read_shell_lines
from tests.support.network import NamespaceNetwork

HOSTS = {
    "alliance": ["coordinator.example"],
    "north": ["north.example"],
    "south": ["10.213.0.2"],
    "west": ["west-1.example", "west-2.example", "fd00:213::3"],
    "east": ["10.213.0.4"],
}
IPV6_NAMES = ["coordinator.example", "west-1.example"]
FOUNDERS = ["north", "south", "west"]
FINAL_MEMBERS = ["north", "west", "east"]
ROUND_TIMEOUT_SECONDS = 240
FETCH_CERTIFICATE_SCRIPT = """
import socket, ssl, sys
host, port, ca_file, identity_file = sys.argv[1:]
context = ssl.create_default_context(cafile=ca_file)
context.load_cert_chain(identity_file)
with context.wrap_socket(socket.create_connection((host, port)), server_hostname=host) as peer:
    print(ssl.DER_cert_to_PEM_cert(peer.getpeercert(binary_form=True)), end="")
"""
EXPERT_SCRIPT = """
import contextlib, sys, time
from fedlabel import Client
from fedlabel.errors import FedlabelError
ca_file, token, *urls = sys.argv[1:]
while not time.sleep(0.5):
    with contextlib.suppress(FedlabelError), Client(urls, token, ca_file) as client:
        while claim := client.claim_assignment():
            client.save_label(claim["assignment_id"], "normal")
"""


class Trial:
    """The organizations. Only `send_file` moves anything between two of them."""

    def __init__(self, directory, network, cleanup):
        self._directory = directory
        self._network = network
        self._cleanup = cleanup
        self._hosts = HOSTS if network else {name: ["localhost"] for name in HOSTS}
        lines = read_shell_lines(REPOSITORY / "docs/deployment.md")
        self._commands = [" ".join(words[1:]) for words in filter(is_fedlabel_command, lines)]
        self.unused_commands = set(self._commands)
        self._servers = {}
        for name, hosts in self._hosts.items():
            for index in range(len(hosts)):
                self.get_home(name, index).mkdir()

    def get_home(self, name, host_index=0):
        return self._directory / f"{name}-host-{host_index}"

    def _get_options(self, name, host_index=0, program=FEDLABEL):
        host = self._hosts[name][host_index]
        prefix = self._network.get_command_prefix(host) if self._network else []
        return {"program": [*prefix, *program], "cwd": self.get_home(name, host_index)}

    def _find_command(self, name, prefix):
        """Return the guide's command for `prefix`, with its example site replaced by `name`."""
        (command,) = (command for command in self._commands if command.startswith(prefix))
        self.unused_commands.discard(command)
        for example_host in ("north.example", "coordinator.example"):
            command = command.replace(example_host, " --host ".join(self._hosts[name]))
        return [name if word == "north" else word for word in command.split()]

    def run_command(self, name, *arguments):
        return json.loads(run_command(*arguments, "--json", **self._get_options(name)).stdout)

    def run_guide_command(self, name, prefix, *extra_arguments):
        return self.run_command(name, *self._find_command(name, prefix), *extra_arguments)

    def send_file(self, path, recipient):
        assert "PRIVATE" not in path.read_text()
        shutil.copy(path, self.get_home(recipient))

    def copy_to_other_hosts(self, name):
        def replace_file(source, destination):
            shutil.move(shutil.copy2(source, f"{destination}.new"), destination)

        for index in range(1, len(self._hosts[name])):
            shutil.copytree(
                self.get_home(name) / name,
                self.get_home(name, index) / name,
                ignore=shutil.ignore_patterns("private", "client.json", "data", "node.pid"),
                copy_function=replace_file,
                dirs_exist_ok=True,
            )

    def initialize_organization(self, name):
        prefix = "coordinator init" if name == "alliance" else "site init"
        port_option = [] if self._network else ["--port", next(allocate_ports())]
        result = self.run_guide_command(name, prefix, *port_option)
        self.send_file(self._directory / result["public_file"], "alliance")

    def install_federation(self, names):
        fingerprints = set()
        for name in names:
            if name != "alliance":
                self.send_file(self.get_home("alliance") / "federation.toml", name)
            result = self.run_guide_command(name, "federation install")
            fingerprints.add(result["fingerprint"])
            self.copy_to_other_hosts(name)
        assert len(fingerprints) == 1
        return result["changes"]

    def start_servers(self, name):
        for index, host in enumerate(self._hosts[name]):
            command = start_command(
                *self._find_command(name, "serve"),
                *(["--host", host] if len(self._hosts[name]) > 1 else []),
                log_file=self.get_home(name, index) / "serve.log",
                **self._get_options(name, index),
            )
            self._servers[name, index] = self._cleanup.enter_context(command)

    def start_expert(self, name):
        token = self.run_guide_command(name, "expert add")["token"]
        urls = json.loads((self.get_home(name) / name / "client.json").read_text())["urls"]
        options = self._get_options(name, program=[sys.executable, "-c", EXPERT_SCRIPT])
        options["log_file"] = self.get_home(name) / "expert.log"
        self._cleanup.enter_context(start_command(f"{name}/ca.pem", token, *urls, **options))

    def stop_host(self, name, host_index):
        self._servers[name, host_index].terminate()
        assert self._servers[name, host_index].wait() == 0

    def fetch_certificate(self, name, config):
        """Return the certificate that a node of organization `name` presents now."""
        address = config.host, config.listen_address.port
        options = self._get_options(name, program=[sys.executable, "-c", FETCH_CERTIFICATE_SCRIPT])
        ca_file = config.tls.worker_ca_file if config.role == "worker" else config.tls.ca_file
        return run_command(*address, ca_file, config.tls.identity_file, **options).stdout

    def read_pids(self):
        return {path: path.read_text() for path in self._directory.glob("*/*/nodes/*/node.pid")}

    def wait_for_workers(self, site):
        def are_workers_reachable():
            workers = self.run_guide_command(site, "status")["pool"]["workers"]
            return all(worker["is_reachable"] for worker in workers)

        wait_until(are_workers_reachable, ROUND_TIMEOUT_SECONDS)

    def wait_for_coordinator(self):
        """On a loaded host, a node's start can outlast the 30 s for which a command retries."""
        options = self._get_options("alliance")
        command = [*options["program"], "rounds", "list", "--directory", "alliance"]

        def is_coordinator_serving():
            assert self._servers["alliance", 0].poll() is None, "the coordinator's `serve` exited"
            result = subprocess.run(command, cwd=options["cwd"], capture_output=True, text=True)
            assert result.returncode == 0 or "no replica completed" in result.stderr, result.stderr
            return result.returncode == 0

        wait_until(is_coordinator_serving, ROUND_TIMEOUT_SECONDS)

    def wait_for_scheduled_round(self):
        """Return once every member has stored the commit of a round on the empty pools."""

        def is_round_delivered():
            rounds = self.run_command("alliance", "rounds", "list", "--directory", "alliance")
            return any(
                item["is_scheduled"] and item["is_delivered"] and item["state"] == "committed"
                for item in rounds
            )

        wait_until(is_round_delivered, ROUND_TIMEOUT_SECONDS)

    def wait_for_model(self, site, members, after_version=0):
        """Return the lineage of a version after `after_version` whose roster is `members`."""

        def find_model():
            self.run_command("alliance", "rounds", "start", "--directory", "alliance")
            options = self._get_options(site)
            arguments = ["model", "export", "model.onnx", "--directory", site, "--json"]
            result = subprocess.run(
                [*options["program"], *arguments], cwd=options["cwd"], capture_output=True
            )
            if result.returncode:
                return None
            model = json.loads(result.stdout)
            return model["version"] > after_version and model["members"] == members and model

        return wait_until(find_model, ROUND_TIMEOUT_SECONDS)


@pytest.fixture
def trial(tmp_path):
    with contextlib.ExitStack() as cleanup:
        try:
            hosts = itertools.chain(*HOSTS.values())
            network = cleanup.enter_context(NamespaceNetwork(tmp_path, hosts, IPV6_NAMES))
        except (OSError, subprocess.CalledProcessError):
            warnings.warn("cannot create network namespaces; using loopback", stacklevel=1)
            network = None
        find_etcd()  # The hosts have no route to the package registry.
        yield Trial(tmp_path, network, cleanup)


def set_up_federation(trial):
    for name in ["alliance", *FOUNDERS]:
        trial.initialize_organization(name)
    trial.run_guide_command("alliance", "federation create", "--round-seconds", 2)
    path = trial.get_home("alliance") / "federation.toml"
    path.write_text(re.sub(r"reply_seconds = .*", "reply_seconds = 0", path.read_text()))
    trial.install_federation(["alliance", *FOUNDERS])
    timing = trial.run_guide_command("north", "federation show")["federation"]["timing"]
    assert (timing["round_seconds"], timing["manual_rounds"]) == (2, False)
    for name in ["alliance", *FOUNDERS]:
        trial.start_servers(name)
    trial.wait_for_coordinator()
    trial.wait_for_scheduled_round()
    # A scheduled round would publish the next version only after the experts' working day.
    path.write_text(path.read_text().replace("manual_rounds = false", "manual_rounds = true"))
    trial.install_federation(["alliance", *FOUNDERS])
    for seed, name in enumerate(FOUNDERS):
        trial.wait_for_workers(name)
        trial.start_expert(name)
        write_frames(trial.get_home(name) / "frames/first.parquet", 3000, seed)
        assert trial.run_guide_command(name, "ingest")["accepted_count"] == 3000
    trial.wait_for_model("north", FOUNDERS)


def change_members(trial):
    trial.initialize_organization("east")
    trial.run_guide_command("alliance", "federation add-site")
    assert trial.install_federation(["east", "alliance", *FOUNDERS]) == ["site east joins"]
    trial.start_servers("east")
    joined_model = trial.wait_for_model("east", [*FOUNDERS, "east"])

    trial.run_guide_command("alliance", "rounds pause")
    labels_file = trial.get_home("south") / "labels.parquet"
    pyarrow.parquet.write_table(create_labeled_table(20, seed=9), labels_file)
    # The simulated experts label every frame "normal", so the model can contradict true labels.
    trial.run_command("south", "labels", "import", labels_file, "--directory", "south", "--confirm")
    trial.run_guide_command("alliance", "federation remove-site")
    assert trial.install_federation(HOSTS) == ["site south leaves"]
    trial.run_guide_command("alliance", "rounds resume")
    model = trial.wait_for_model("north", FINAL_MEMBERS, joined_model["version"])
    assert model["sites"] == [*FOUNDERS, "east"]
    trial.run_command("south", "labels", "export", labels_file, "--directory", "south")
    versions = pyarrow.parquet.read_table(labels_file)["first_model_version"]
    assert len(versions) > 20 and versions.null_count == 0  # The import, and the expert.
    trial.stop_host("south", 0)


def wait_for_new_rounds(trial):
    version = trial.wait_for_model("north", FINAL_MEMBERS)["version"]
    trial.wait_for_model("west", FINAL_MEMBERS, version)


def renew_certificates(trial):
    pids = trial.read_pids()
    for name in ["alliance", *FINAL_MEMBERS]:
        trial.run_guide_command(name, "certificates renew")
        trial.copy_to_other_hosts(name)
    wait_for_new_rounds(trial)
    assert trial.read_pids() == pids
    for config in Organization(trial.get_home("west") / "west").read_configs():
        assert trial.fetch_certificate("west", config) in config.tls.identity_file.read_text()


def rotate_keys(trial):
    """All keys change in one file, also at a site with three hosts. The data and the log stay."""
    pids = trial.read_pids()
    for name in ["alliance", "north", "west"]:
        public_file = trial.run_guide_command(name, "keys rotate")["public_file"]
        trial.copy_to_other_hosts(name)
        trial.send_file(Path(public_file), "alliance")
    other_files = ["west.member.toml", "--coordinator", "coordinator.toml"]
    trial.run_guide_command("alliance", "federation update-keys", *other_files)
    changes = trial.install_federation(["alliance", *FINAL_MEMBERS])
    assert sum("ca_certificate" in text or "masking_key" in text for text in changes) == 5
    restarted = {item for item in pids.items() if not re.search("/(south|east)/", str(item[0]))}
    wait_until(lambda: restarted.isdisjoint(trial.read_pids().items()))
    for name in ["north", "west"]:
        trial.start_expert(name)
    wait_for_new_rounds(trial)
    trial.run_command("north", "audit", "--directory", "north")


def replace_worker(trial):
    name = trial.run_guide_command("north", "worker add")["name"]
    trial.run_guide_command("north", "worker remove")
    pool = trial.run_guide_command("north", "status")["pool"]
    assert [worker["name"] for worker in pool["workers"]] == ["north-worker-1", name]
    assert (pool["frame_count"], pool["under_replicated_shard_count"]) == (3000, 0)
    assert not (trial.get_home("north") / "north/nodes/north-worker-0").exists()


def kill_nodes(trial):
    """`serve` restarts the nodes, which then connect with their renewed certificates."""
    for path, pid in trial.read_pids().items():
        if path.is_relative_to(trial.get_home("west")):
            os.kill(int(pid), signal.SIGKILL)
    wait_for_new_rounds(trial)


@pytest.mark.exclusive
@pytest.mark.timeout(1200)
def test_deployment_guide(trial):
    set_up_federation(trial)
    change_members(trial)
    renew_certificates(trial)
    rotate_keys(trial)
    replace_worker(trial)
    kill_nodes(trial)
    trial.stop_host("west", 1)
    wait_for_new_rounds(trial)
    trial.run_guide_command("north", "expert remove")
    assert trial.unused_commands == set()
