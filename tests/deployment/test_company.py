"""Follows docs/company.md: a site behind both proxies, with images in a bucket and no home.

Only the forward proxy knows the coordinator's name. Without root, the site runs as this account.
"""

import contextlib
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import sys
import sysconfig
import tempfile
from pathlib import Path
from urllib.parse import quote, urljoin

import psutil
import pyarrow as pa
import pyarrow.parquet
import pytest
import urllib3
from playwright.sync_api import expect, sync_playwright

from benchmarks.support.browser import launch_chromium, open_page, wait_for_frame
from fedlabel import Client
from fedlabel.errors import UnavailableError
from fedlabel.operations.cluster.ports import allocate_ports
from fedlabel.operations.deployment.organization import Organization
from fedlabel.storage.objects import open_object_store
from fedlabel.storage.store_server.install import find_etcd
from tests.support import company
from tests.support.cluster import wait_until
from tests.support.commands import (
    FEDLABEL,
    REPOSITORY,
    create_labeled_table,
    invoke_command,
    run_command,
    start_command,
    write_frames,
)
from tests.support.extractors import write_extractor
from tests.support.identity_provider import (
    CLIENT_SECRET,
    IdentityProvider,
    is_provider_installed,
    sign_in,
)
from tests.support.manual import read_shell_lines
from tests.support.thermal_files import encode_tiff

SERVICE_ID = 65534 if os.geteuid() == 0 else os.geteuid()
SITES = ("north", "south", "west")
START_TIMEOUT_SECONDS = 180
# While the file `gateway-STATUS` exists, the reverse proxy answers like a sign-in gateway.
GATEWAY_DIRECTIVES = """
    default_type text/html;
    if ($uri = /sign-in) { return 200 '<h1>Company sign-in</h1>'; }
    if (-f DIRECTORY/gateway-200) { return 200 '<h1>Maintenance</h1>'; }
    if (-f DIRECTORY/gateway-302) { return 302 /sign-in; }
    if (-f DIRECTORY/gateway-401) { return 401 '{"detail": "no session"}'; }
    if (-f DIRECTORY/gateway-404) { return 404; }
    if (-f DIRECTORY/gateway-502) { return 502; }
"""

expect.set_options(timeout=60_000)


def create_service_program(etcd):
    """Return `fedlabel` as the service account. This interpreter may be private to root."""
    words = ["env", "-u", "NUMBA_CACHE_DIR", "-u", "XDG_CACHE_HOME", "HOME=/nonexistent"]
    words += [f"FEDLABEL_ETCD={etcd}", f"TMPDIR={etcd.parent}"]
    if os.geteuid() != 0:
        return [*words, *FEDLABEL]
    words += [f"PYTHONPATH={REPOSITORY / 'src'}:{sysconfig.get_path('purelib')}"]
    words += [f"/usr/bin/python3.{sys.version_info.minor}", "-m", "fedlabel"]
    return ["setpriv", f"--reuid={SERVICE_ID}", f"--regid={SERVICE_ID}", "--clear-groups", *words]


class Deployment:
    def __init__(self, directory, s3_server, cleanup):
        self.directory, self._cleanup, self._processes = directory, cleanup, []
        self.north = Organization(directory / "north")
        self.authority = company.CompanyAuthority(directory)
        self._ports = allocate_ports()
        self.forward_port, self._site_port, self._alliance_port = (
            next(self._ports) for _ in range(3)
        )
        self.url = f"https://localhost:{self._site_port}/north"
        (directory / "scratch").mkdir()
        os.chown(directory / "scratch", SERVICE_ID, -1)
        etcd = Path(shutil.copy(find_etcd(), directory / "scratch"))
        self._service_program = create_service_program(etcd)
        password = quote(company.PROXY_PASSWORD, safe="")
        proxy_url = f"http://site:{password}@127.0.0.1:{self.forward_port}"
        self.environment = os.environ | {"HTTPS_PROXY": proxy_url, "NO_PROXY": ""}
        self.bucket = open_object_store(s3_server.create_url(), s3_server.settings)
        self.environment |= s3_server.get_environment()
        self.environment["AWS_CA_BUNDLE"] = shutil.copy(s3_server.settings.ca_file, directory)

    def find_manual_command(self, prefix):
        """Return the arguments and the options that run the manual's `fedlabel PREFIX ...` here."""
        lines = [" ".join(words) for words in read_shell_lines(company.MANUAL_PAGE)]
        (line,) = (line for line in lines if f"fedlabel {prefix}" in line)
        program = self._service_program if line.startswith("sudo -u") else FEDLABEL
        line = line[line.index(prefix) :].replace("/srv/north", "north")
        line = line.replace("north.example", "::1").replace("s3://thermal/north", self.bucket.url)
        return line.split(), {"program": program, "cwd": self.directory, "env": self.environment}

    def run_manual_command(self, prefix, *extra_arguments):
        arguments, options = self.find_manual_command(prefix)
        run_command(*arguments, *extra_arguments, **options)

    def create_organizations(self):
        self.north.directory.mkdir()
        os.chown(self.north.directory, SERVICE_ID, -1)
        self.run_manual_command(
            "site init", "--port", next(allocate_ports()), "--image-bucket", self.bucket.url
        )
        write_extractor(self.directory / "model.onnx")
        with contextlib.chdir(self.directory):
            invoke_command(
                "coordinator init --directory alliance --host coordinator.example "
                f"--listen 127.0.0.1 --port {next(allocate_ports())}"
            )
            for name in SITES[1:]:
                invoke_command(
                    f"site init --directory {name} --name {name} --host localhost --experts 12 "
                    f"--workers 1 --port {next(allocate_ports())}"
                )
            members = " ".join(f"{name}/{name}.member.toml" for name in SITES)
            invoke_command(
                f"federation create federation.toml {members}"
                " --coordinator alliance/coordinator.toml --classes normal,hot_spot "
                "--extractor model.onnx --daily-label-budget 6000"
            )
            path = Path("federation.toml")
            text = re.sub(r"reply_seconds = .*", "reply_seconds = 0", path.read_text())
            path.write_text(text.replace("manual_rounds = false", "manual_rounds = true"))
            for name in ("alliance", *SITES[1:]):
                invoke_command(f"federation install federation.toml --directory {name}")
        self.run_manual_command("federation install")
        self.install_certificate()

    def install_certificate(self, days=90):
        chain_file, key_file = self.authority.write_identity("chain", ["::1", "localhost"], days)
        key_file.rename(self.directory / "key.pem")
        self.run_manual_command("certificates install")
        return chain_file

    def read_service(self, name):
        return json.loads((self.directory / name / "client.json").read_text())

    def start_nodes(self):
        identity = self.authority.write_identity("proxy", ["localhost"])
        alliance_urls = self.read_service("alliance")["urls"]
        servers = company.format_forward_proxy(self.directory, self.forward_port)
        servers += company.format_reverse_proxy(
            self._site_port,
            identity,
            self.read_service("north")["urls"],
            "localhost",
            self.authority.root_file,
            GATEWAY_DIRECTIVES.replace("DIRECTORY", str(self.directory)),
        )
        servers += company.format_reverse_proxy(
            self._alliance_port,
            identity,
            [url.replace("coordinator.example", "127.0.0.1") for url in alliance_urls],
            "coordinator.example",
            self.directory / "alliance/ca.pem",
        )
        self._cleanup.enter_context(company.run_nginx(self.directory, self._site_port, servers))
        for name in ("alliance", *SITES):
            command = start_command(
                *("serve", "--directory", name),
                program=self._service_program if name == "north" else FEDLABEL,
                log_file=self.directory / f"{name}.log",
                cwd=self.directory,
                env=self.environment,
            )
            self._processes.append(self._cleanup.enter_context(command))
        for name in SITES:
            wait_until(lambda name=name: self._is_ready(name), START_TIMEOUT_SECONDS)

    def _is_ready(self, name):
        assert all(process.poll() is None for process in self._processes), "`serve` has exited"
        with contextlib.suppress(UnavailableError):
            status = self.create_client(name, retry_seconds=0).get_status()
            return not status["warnings"]
        return False

    def create_client(self, name="north", **options):
        service = self.read_service(name)
        urls = {"north": self.url, "alliance": f"https://localhost:{self._alliance_port}/north/"}
        ca_file = self.authority.root_file if name in urls else self.directory / name / "ca.pem"
        token = service["operator_token"]
        return Client(urls.get(name, service["urls"]), token, ca_file, **options)

    def upload_frames(self):
        """All frames name one image in the bucket."""
        self.bucket.write_object("_sample/pack 1.tif", encode_tiff(0))
        uris = pa.array([f"{self.bucket.url}/_sample/pack 1.tif"] * 3000)
        for seed, name in enumerate(SITES):
            table = create_labeled_table(3000, seed).drop_columns("label")
            path, client = self.directory / "frames.parquet", self.create_client(name)
            pyarrow.parquet.write_table(table.append_column("image_uri", uris), path)
            client.upload_frames(path, extractor=client.get_session()["extractor"])

    def pick_frames(self):
        """Run a round, and return whether the site has enough frames for the tests."""
        assert self.create_client("alliance").run_round(timeout_seconds=90)["state"] == "committed"
        return len(self.create_client().list_assignments()) >= 16

    def read_pids(self):
        paths = self.north.directory.glob("nodes/*/node.pid")
        return {path.parent.name: int(path.read_text()) for path in paths}

    @contextlib.contextmanager
    def intercept_requests(self, status):
        (self.directory / f"gateway-{status}").touch()
        try:
            yield
        finally:
            (self.directory / f"gateway-{status}").unlink()

    def count_responses(self, text):
        return len(re.findall(text, (self.directory / "access.log").read_text()))


@pytest.fixture(scope="module")
def deployment(tmp_path_factory, s3_server):
    with contextlib.ExitStack() as cleanup:
        # The directories of `tmp_path_factory` are private to this account.
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        directory.chmod(0o755)
        logs = tmp_path_factory.mktemp("logs")
        cleanup.callback(lambda: [shutil.copy(path, logs) for path in directory.glob("*.log")])
        deployment = Deployment(directory, s3_server, cleanup)
        deployment.create_organizations()
        deployment.start_nodes()
        deployment.upload_frames()
        wait_until(deployment.pick_frames, START_TIMEOUT_SECONDS)
        yield deployment


@pytest.fixture
def page(deployment, tmp_path):
    """A browser that trusts the company's root, and not ca.pem."""
    database = tmp_path / ".pki/nssdb"
    database.mkdir(parents=True)
    options = ["-A", "-t", "C,,", "-n", "company", "-i", deployment.authority.root_file]
    subprocess.run(["certutil", "-d", f"sql:{database}", *options], check=True)
    environment = os.environ | {"HOME": str(tmp_path)}
    with sync_playwright() as playwright, launch_chromium(playwright, env=environment) as browser:
        yield browser.new_page()


def label_frame(page, deployment):
    """Answer the frame on the page, and return the site's label."""
    frame_id = wait_for_frame(page)
    expect(page.locator("#picture canvas").first).to_be_visible()
    expect(page.locator("#picture")).not_to_contain_text("unavailable")
    page.keyboard.press("1")
    label = wait_until(lambda: deployment.create_client().find_label(frame_id=frame_id))
    expect(page.locator("#frame-id")).not_to_have_text(frame_id)
    return label


def test_only_the_links_to_the_coordinator_use_the_forward_proxy(deployment):
    status = deployment.create_client().get_status()
    assert status["warnings"] == [] and all(status["coordinator_links"].values())
    server = psutil.Process(deployment.read_pids()["north-server-0"])
    ports = [item.raddr.port for item in server.net_connections() if item.raddr]
    assert ports.count(deployment.forward_port) == len(status["coordinator_links"])
    # Go never sends loopback traffic to a proxy, so only the environment shows the difference.
    (etcd,) = psutil.Process(deployment.read_pids()["north-store-0"]).children()
    assert "HTTPS_PROXY" in server.environ() and "HTTPS_PROXY" not in etcd.environ()
    secret = quote(company.PROXY_PASSWORD, safe="")
    files = [path for path in deployment.north.directory.iterdir() if path.is_file()]
    assert [
        (path.name, path.stat().st_mode & 0o777) for path in files if secret in path.read_text()
    ] == [("service.env", 0o600)]


def test_expert_labels_through_the_reverse_proxy_and_its_outages(deployment, page):
    requested_urls = []
    page.on("request", lambda request: requested_urls.append(request.url))
    open_page(page, deployment.url, deployment.create_client().add_account("alice"))
    label_frame(page, deployment)
    page.evaluate("navigator.serviceWorker.ready")
    for status in (200, 302, 401, 404, 502):
        frame_id = wait_for_frame(page)
        with deployment.intercept_requests(status):
            page.keyboard.press("1")
            wait_until(lambda status=status: deployment.count_responses(f"PUT .* {status}\n") > 2)
            expect(page.get_by_text("No connection, retrying")).to_be_visible()
        wait_until(
            lambda frame_id=frame_id: deployment.create_client().find_label(frame_id=frame_id)
        )
        expect(page.locator("#frame-id")).not_to_have_text(frame_id)
    assert all(url.startswith(deployment.url) for url in requested_urls)
    with deployment.intercept_requests(502):
        page.reload()
        expect(page.get_by_text("No connection, retrying")).to_be_visible()
    with deployment.intercept_requests(302):
        page.reload()
        expect(page.get_by_role("heading")).to_have_text("Company sign-in")
    page.goto(deployment.url)
    label_frame(page, deployment)


@pytest.mark.skipif(not is_provider_installed(), reason=".ci/run has the provider's packages")
def test_expert_signs_in_at_the_provider_and_labels_an_image_of_the_bucket(
    deployment, page, tmp_path
):
    identity = deployment.authority.write_identity("provider", ["localhost"])
    provider = IdentityProvider(
        tmp_path / "provider",
        "localhost",
        next(allocate_ports()),
        identity,
        [f"{deployment.url}/sso"],
    )
    (deployment.directory / "secret.txt").touch(0o600)
    (deployment.directory / "secret.txt").write_text(CLIENT_SECRET)
    options = ["--issuer", provider.issuer, "--provider-ca-file", deployment.authority.root_file]
    options += ["--public-url", deployment.url, "--expert-group", "earthlings"]
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(provider.stop)
        provider.start()
        deployment.run_manual_command("sso enable", *options, "--scope", "profile groups")
        sign_in(page, f"{deployment.url}/", "rtyler")
        assert label_frame(page, deployment)["expert"] == "sso:rtyler"


def test_operator_pages_and_openapi_keep_the_prefix(deployment, page):
    open_page(
        page, f"{deployment.url}/dashboard", deployment.read_service("north")["operator_token"]
    )
    page.get_by_role("link", name="Review", exact=True).click()
    expect(page.get_by_role("heading", name="All labels")).to_be_visible()
    assert page.url == f"{deployment.url}/review"
    url = f"{deployment.url}/openapi.json"
    document = urllib3.PoolManager(ca_certs=str(deployment.authority.root_file)).request("GET", url)
    assert urljoin(url, document.json()["servers"][0]["url"]) == f"{deployment.url}/"


def test_watcher_of_the_bucket_outlasts_the_pages_of_a_gateway(deployment, tmp_path):
    arguments, options = deployment.find_manual_command("ingest")
    arguments += ["--url", deployment.url, "--interval-seconds", 0.1]
    arguments += ["--token", deployment.create_client().add_account("camera", "camera")]
    log_file, upload_pattern = tmp_path / "watch.log", "POST /north/v1/frames.* {}\n"
    with start_command(*arguments, log_file=log_file, **options) as process:
        wait_until(lambda: "Watching" in log_file.read_text())
        for count, status in enumerate((200, 302, 401, 404, 502), 1):
            pattern = upload_pattern.format(status)
            earlier_count = deployment.count_responses(pattern)
            with deployment.intercept_requests(status):
                deployment.bucket.write_object(f"pack-{count}/1.tif", encode_tiff(count))
                wait_until(lambda p=pattern, n=earlier_count: deployment.count_responses(p) > n)
            wait_until(lambda count=count: log_file.read_text().count(": 1 accepted") == count)
    assert process.returncode == 0 and "Warning" not in log_file.read_text()


def test_quoted_csv_file_is_read_by_the_interpreter_of_the_service(deployment, tmp_path):
    """As root on Debian 12, that is Python 3.11.2, whose `re` has a bug in possessive groups."""
    client, path = deployment.create_client(), write_frames(tmp_path / "a.csv", 10, seed=9)
    assert '"frame-9-9"' in path.read_text()
    reply = client.upload_frames(path, extractor=client.get_session()["extractor"])
    assert reply["accepted_count"] == 10


def test_renewals_as_root_restart_no_node_and_leave_files_of_the_account(deployment):
    pids, options = deployment.read_pids(), ["--directory", deployment.north.directory]
    chain_file = deployment.install_certificate(days=3)
    for arguments in ("certificates renew", "operator add operator --replace", "worker add"):
        run_command(*arguments.split(), *options, umask=0o077)
    for server in deployment.north.read_configs()[0].servers:
        certificate = ssl.get_server_certificate(("::1", server.address.port))
        assert chain_file.read_text().startswith(certificate)
    headers = {"Authorization": f"Bearer {deployment.read_service('north')['operator_token']}"}
    pools = urllib3.PoolManager(ca_certs=str(deployment.authority.root_file), headers=headers)
    metrics = pools.request("GET", f"{deployment.url}/metrics").data.decode()
    assert "\nfedlabel_company_certificate_expiry_timestamp_seconds " in metrics
    assert "company's certificate expires" in run_command("status", *options).stdout
    assert deployment.create_client("alliance").run_round()["state"] == "committed"
    assert pids.items() <= deployment.read_pids().items()
    assert {path.lstat().st_uid for path in deployment.north.directory.rglob("*")} == {SERVICE_ID}


def test_page_fails_over_between_ipv6_addresses_and_through_the_proxy(deployment, page):
    token = deployment.create_client().add_account("bob")
    open_page(page, deployment.read_service("north")["urls"][0], token)
    wait_for_frame(page)
    pid = deployment.read_pids()["north-server-0"]
    os.kill(pid, signal.SIGSTOP)
    try:
        deployment.create_client(request_timeout_seconds=1).get_session()
        label_frame(page, deployment)
    finally:
        os.kill(pid, signal.SIGCONT)
