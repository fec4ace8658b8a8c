"""Administrative commands that are killed before each of their side effects, and then repeated."""

import contextlib
import itertools
import json
import os
import shutil
import signal
import ssl

import pytest
import urllib3
from cryptography import x509

from fedlabel.client import Client
from fedlabel.core.federation import Member
from fedlabel.core.ledger import Ledger
from fedlabel.errors import FedlabelError
from fedlabel.operations.cluster.ports import allocate_ports
from fedlabel.operations.deployment.organization import Organization, get_server_urls
from fedlabel.services.worker.ledger_replica import LedgerFiles, LedgerReplica
from fedlabel.storage.node.files import read_toml
from fedlabel.storage.node.pid_file import find_pid
from tests.support.cluster import wait_until
from tests.support.commands import (
    invoke_command,
    kill_command,
    start_command,
    write_frames,
)

FRAME_COUNT = 500


class Site:
    """A deployed site under `fedlabel serve`, whose coordinator is not running."""

    def __init__(self, directory):
        self.directory = directory
        self.option = f"--directory={directory}"
        self.urls = get_server_urls(Organization(directory).read_configs())

    def run_command(self, line):
        return invoke_command(f"{line} {self.option}").strip()

    def try_command(self, line):
        try:
            return self.run_command(line)
        except FedlabelError:
            return None

    def list_workers(self):
        """Return the workers according to each server."""
        clients = [Client(url, self.token, self.directory / "ca.pem") for url in self.urls]
        return [{item["name"] for item in c.get_status()["pool"]["workers"]} for c in clients]

    def list_worker_directories(self):
        return {path.name for path in self.directory.glob("nodes/*-worker-*")}

    def wait_until_replicated(self):
        expected_texts = [f"{FRAME_COUNT} frames", ", 0 under-replicated"]
        wait_until(lambda: all(map((self.try_command("status") or "").count, expected_texts)))


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    home = tmp_path_factory.mktemp("deployment")
    for name in ("alliance", "a", "b", "c"):
        command = (
            "coordinator init" if name == "alliance" else f"site init --name {name} --experts 3"
        )
        port = next(allocate_ports())
        invoke_command(f"{command} --directory {home / name} --host localhost --port {port}")
    invoke_command(
        f"federation create {home}/federation.toml --classes normal,defect --feature-count 8 "
        f"--coordinator {home}/alliance/coordinator.toml "
        + " ".join(map(str, home.glob("*/*.member.toml")))
    )
    site = Site(home / "a")
    site.run_command(f"federation install {home}/federation.toml")
    with start_command("serve", site.option, log_file=home / "serve.log"):
        site.token = wait_until(lambda: site.try_command("operator add second --replace"))
        frames = write_frames(home / "frames.parquet", FRAME_COUNT, seed=0)
        Client(site.urls, site.token, home / "a/ca.pem", retry_seconds=180).upload_frames(frames)
        yield site


def test_worker_add_leaves_both_servers_with_the_same_workers(site):
    for effect_index in itertools.count():
        was_killed = kill_command(effect_index, "worker", "add", site.option)
        first, second = site.list_workers()
        assert first == second
        if not was_killed:
            break
    assert first == site.list_worker_directories() and len(first) == 3


def test_worker_remove_can_be_repeated_and_leaves_no_file(site):
    site.run_command("worker add")
    for effect_index in itertools.count():
        if not kill_command(effect_index, "worker", "remove", "a-worker-0", site.option):
            break
        if effect_index:  # Polling would otherwise use up the indexes of the later side effects.
            wait_until(lambda: "a-worker-0" not in site.list_workers()[0])
            site.wait_until_replicated()
    assert "a-worker-0" not in site.list_worker_directories()
    assert site.list_workers() == [site.list_worker_directories()] * 2


@pytest.mark.parametrize("is_reachable", [True, False])
def test_worker_remove_keeps_the_only_ledger_replica(site, is_reachable):
    def open_ledger_files(name):
        return LedgerFiles(site.directory / "nodes" / name / "data")

    removed_name, position = min(site.list_worker_directories()), (7 if is_reachable else 8, 1)
    site.run_command("worker add")
    open_ledger_files(removed_name).write_replica(LedgerReplica(Ledger(), position, (0, 0)))
    if not is_reachable:  # Without its certificate, the worker cannot restart.
        (site.directory / "nodes" / removed_name / "identity.pem").unlink()
        os.kill(find_pid(site.directory / "nodes" / removed_name / "node.toml"), signal.SIGKILL)
    site.run_command(f"worker remove {removed_name}")
    for name in site.list_worker_directories():
        assert [item.position for item in open_ledger_files(name).read_replicas()] == [position]


def test_replacing_the_stored_operator_token_never_locks_out_the_directory(site):
    for effect_index in itertools.count():
        previous_settings = (site.directory / "client.json").read_text()
        arguments = ["operator", "add", "operator", "--replace", site.option]
        was_killed = kill_command(effect_index, *arguments)
        assert set(site.run_command("operator list").split()) == {"operator", "second"}
        if not was_killed:
            break
    previous_token = json.loads(previous_settings)["operator_token"]
    with pytest.raises(FedlabelError, match="revoked"):
        site.run_command(f"operator list --token {previous_token}")


@pytest.mark.parametrize("line", ["operator remove operator", "expert add operator --replace"])
def test_the_stored_operator_cannot_revoke_itself(site, line):
    with pytest.raises(FedlabelError, match="would lock out --directory"):
        site.run_command(line)


def test_key_rotation_revokes_certificates_and_open_connections_and_keeps_the_data(site, tmp_path):
    configs = {config.role: config for config in Organization(site.directory).read_configs()}
    client_settings = json.loads((site.directory / "client.json").read_text())
    old_tokens = [site.token, client_settings["operator_token"]]
    old_identity = shutil.copy(configs["site-server"].tls.identity_file, tmp_path)
    urls = [f"{configs[role].listen_address.url}/health" for role in ("worker", "site-store")]

    def create_connections(identity_file):
        context = ssl.create_default_context(cafile=site.directory / "ca.pem")
        context.load_verify_locations(site.directory / "worker-ca.pem")
        context.load_cert_chain(identity_file)
        return urllib3.PoolManager(ssl_context=context, retries=False)

    def count_answers(connections):
        answer_count = 0
        for url in urls:
            with contextlib.suppress(urllib3.exceptions.HTTPError):
                answer_count += connections.request("GET", url).status == 200
        return answer_count

    open_connections = create_connections(old_identity)
    wait_until(lambda: count_answers(open_connections) == len(urls))
    key_file = Organization(site.directory).ca_key_file
    old_key, effect_indexes = key_file.read_bytes(), itertools.count(1, 5)
    while key_file.read_bytes() == old_key:
        assert kill_command(next(effect_indexes), "keys", "rotate", site.option)
    with pytest.raises(FedlabelError, match="was interrupted, run it again"):
        site.run_command("certificates renew")
    site.run_command("keys rotate")
    new_connections = create_connections(configs["site-server"].tls.identity_file)
    wait_until(lambda: count_answers(open_connections) == 0)
    wait_until(lambda: count_answers(new_connections) == len(urls))
    assert count_answers(create_connections(old_identity)) == 0
    site.wait_until_replicated()
    for url, token in itertools.product(site.urls, old_tokens):
        with pytest.raises(FedlabelError, match="revoked"):
            Client(url, token, site.directory / "ca.pem").get_status()
    assert site.run_command("operator add second")
    with pytest.raises(FedlabelError, match="pins other keys"):
        site.run_command(f"federation install {site.directory}/federation.toml")


@pytest.mark.parametrize("effect_index", [3, 12, 20])
def test_init_can_be_repeated(tmp_path, effect_index):
    line = f"site init --directory {tmp_path} --name a --host localhost --experts 3"
    assert kill_command(effect_index, *line.split())
    invoke_command(line)
    pin = read_toml(tmp_path / "a.member.toml", Member).ca_certificate
    # The pin omits the name constraints of ca.pem, and must have its subject and its key.
    root = x509.load_pem_x509_certificate((tmp_path / "ca.pem").read_bytes())
    root.verify_directly_issued_by(x509.load_pem_x509_certificate(pin.encode()))


def test_repeated_worker_add_puts_no_second_worker_on_its_port(tmp_path):
    invoke_command(f"site init --directory {tmp_path} --name a --host localhost --experts 3")
    worker_count = len(list(tmp_path.glob("nodes/*worker*")))
    for _ in range(2):
        invoke_command(f"worker add --directory {tmp_path} --port 12345")
    assert len(list(tmp_path.glob("nodes/*worker*"))) == worker_count + 1
