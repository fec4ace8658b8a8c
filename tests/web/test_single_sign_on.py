"""Single sign-on in Chromium against a real provider, whose name only the outbound proxy knows."""

import contextlib
import json
from types import SimpleNamespace
from urllib.parse import parse_qsl, quote, urlsplit

import pytest
from playwright.sync_api import expect

from benchmarks.support.browser import launch_chromium, open_page, wait_for_frame
from fedlabel.operations.cluster.ports import allocate_ports
from fedlabel.storage.node.clock import ClockSetting
from fedlabel.storage.node.config import Role
from fedlabel.storage.store_server.install import find_etcd
from tests.support import company
from tests.support.api import finish_queue, queue_frames, send_request
from tests.support.cluster import create_test_cluster, wait_until
from tests.support.commands import REPOSITORY, run_command, run_json_command
from tests.support.identity_provider import (
    CLIENT_ID,
    CLIENT_SECRET,
    IdentityProvider,
    enter_password,
    is_provider_installed,
    sign_in,
)
from tests.support.manual import read_shell_lines
from tests.support.pages import check_layout

PROVIDER_HOST = "login.example"

pytestmark = pytest.mark.skipif(
    not is_provider_installed(), reason="the identity provider is missing; .ci/run has its packages"
)


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    directory, ports = tmp_path_factory.mktemp("sso"), allocate_ports()
    cluster, authority = create_test_cluster(directory), company.CompanyAuthority(directory)
    forward_port, reverse_port, provider_port = (next(ports) for _ in range(3))
    site_urls, public_url = (
        cluster.description.sites[0].urls,
        f"https://localhost:{reverse_port}/north",
    )
    provider = IdentityProvider(
        directory / "provider",
        PROVIDER_HOST,
        provider_port,
        authority.write_identity("provider", [PROVIDER_HOST]),
        [f"{url}/sso" for url in (*site_urls, public_url, *cluster.description.coordinator.urls)],
    )
    servers = company.format_forward_proxy(directory, forward_port)
    servers += company.format_reverse_proxy(
        reverse_port,
        authority.write_identity("proxy", ["localhost"]),
        site_urls,
        "localhost",
        cluster.directory / "site_0/ca.pem",
    )
    (directory / "secret.txt").write_text(f"{CLIENT_SECRET}\n")
    options = ["--issuer", provider.issuer, "--client-id", CLIENT_ID, "--scope", "profile groups"]
    options += ["--client-secret-file", directory / "secret.txt"]
    options += ["--provider-ca-file", authority.root_file, "--directory", cluster.directory]
    with contextlib.ExitStack() as cleanup:
        # These two calls can download etcd and nginx, so they precede the proxy variables.
        find_etcd()
        cleanup.enter_context(company.run_nginx(directory, forward_port, servers))
        password = quote(company.PROXY_PASSWORD, safe="")
        environment = cleanup.enter_context(pytest.MonkeyPatch.context())
        environment.setenv("https_proxy", f"http://site:{password}@127.0.0.1:{forward_port}")
        environment.setenv("no_proxy", "localhost,127.0.0.1")
        cleanup.callback(provider.stop)
        provider.start()
        cleanup.enter_context(cluster)
        yield SimpleNamespace(
            cluster=cluster, provider=provider, public_url=public_url, options=options
        )


def enable_site_sso(network):
    groups = ["--expert-group", "earthlings", "--operator-group", "timelords"]
    site_options = [*groups, "--public-url", network.public_url, "--site", "site_0"]
    return run_json_command("sso", "enable", *network.options, *site_options)


@pytest.fixture(scope="module")
def cluster(network):
    urls = [*network.cluster.description.sites[0].urls, network.public_url]
    assert enable_site_sso(network)["redirect_uris"] == [f"{url}/sso" for url in urls]
    return network.cluster


@pytest.fixture(scope="module")
def browser(playwright):
    rule = f"--host-resolver-rules=MAP {PROVIDER_HOST} 127.0.0.1"
    with launch_chromium(playwright, rule, "--ignore-certificate-errors") as browser:
        yield browser


@pytest.fixture
def operator(cluster, network):
    network.provider.start()
    finish_queue(cluster, "site_0")
    return cluster.create_site_client("site_0")


def read_token(page):
    values = page.evaluate("Object.entries(sessionStorage)")
    return next(json.loads(value) for key, value in values if key.endswith("token"))


def list_statuses(cluster, token):
    urls = cluster.description.sites[0].urls
    return [send_request(cluster, "GET", f"{url}/v1/session", token).status for url in urls]


def label_frame(page, operator):
    frame_id = wait_for_frame(page)
    page.keyboard.press("1")
    label = wait_until(lambda: operator.find_label(frame_id=frame_id))
    expect(page.locator("#frame-id:visible").filter(has_text=frame_id)).to_have_count(0)
    return label


def test_expert_labels_behind_both_proxies_and_while_the_provider_is_down(
    page, network, cluster, operator
):
    queue_frames(cluster, "site_0", ["proxied-0", "proxied-1", "proxied-2"])
    sign_in(page, f"{network.public_url}/", "rtyler")
    assert label_frame(page, operator)["expert"] == "sso:rtyler"
    assert page.url == f"{network.public_url}/"
    network.provider.stop()
    label_frame(page, operator)
    page.reload()
    label_frame(page, operator)

    sign_in(other_tab := page.context.new_page(), cluster.description.sites[0].urls[1])
    expect(other_tab.get_by_role("alert")).to_contain_text("identity provider is unreachable")
    check_layout(other_tab, "single-sign-on")
    open_page(other_tab, other_tab.url, cluster.description.sites[0].expert_tokens[0])
    expect(other_tab.get_by_role("button", name="Sign out")).to_be_visible()
    (event,) = (item for item in operator.iterate_events() if item["action"] == "create_session")
    assert (event["actor"], event["role"]) == ("sso:rtyler", "expert")
    assert (event["details"], event["forwarded_for"]) == ({"subject": "rtyler"}, "127.0.0.1")


def test_sign_in_that_one_replica_started_ends_at_the_other(page, cluster, operator):
    queue_frames(cluster, "site_0", ["failover"])
    page.goto(url := cluster.description.sites[0].urls[0])
    page.evaluate("navigator.serviceWorker.ready.then(() => true)")
    sign_in(page, url)
    page.wait_for_selector("input[name=user]")
    cluster.kill(cluster.find_nodes(Role.SITE_SERVER, "site_0")[:1])
    enter_password(page, "msmith")
    assert label_frame(page, operator)["expert"] == "sso:msmith"


def test_groups_decide_the_role(page, network, cluster, operator):
    url = cluster.description.sites[0].urls[1]
    sign_in(page, url, "dwho")
    expect(page.get_by_role("alert")).to_contain_text("in no group with the role expert")
    sign_in(page, f"{url}/dashboard")
    expect(page.get_by_text("sso:dwho · site_0")).to_be_visible()
    assert page.url == f"{url}/dashboard"
    assert send_request(cluster, "GET", f"{url}/v1/labels", read_token(page)).status == 200
    events = [item for item in operator.iterate_events() if item["actor"] == "sso:dwho"]
    assert ("sign_in", "denied") in [(item["action"], item["outcome"]) for item in events]

    run_command("sso", "enable", *network.options, "--observer-group", "timelords")
    sign_in(page, url := cluster.description.coordinator.urls[0])
    expect(page.get_by_text("sso:dwho · alliance")).to_be_visible()
    assert send_request(cluster, "POST", f"{url}/v1/rounds", read_token(page)).status == 403
    assert list_statuses(cluster, read_token(page)) == [401, 401]


def test_sign_out_revokes_one_session_and_the_next_person_can_sign_in(page, cluster, operator):
    url = cluster.description.sites[0].urls[0]
    sign_in(page, url, "rtyler")
    expect(page.get_by_text("sso:rtyler · site_0")).to_be_visible()
    sign_in(other_tab := page.context.new_page(), url)
    expect(other_tab.get_by_text("sso:rtyler · site_0")).to_be_visible()
    token = read_token(page)
    page.get_by_role("button", name="Sign out").click()
    expect(page.locator("#token")).to_be_visible()
    assert list_statuses(cluster, token) == [401, 401]
    assert list_statuses(cluster, read_token(other_tab)) == [200, 200]

    page.wait_for_timeout(6000)  # This provider lets a login of the last 5 s satisfy prompt=login.
    sign_in(page, url)  # The provider still knows rtyler, but must ask again.
    page.wait_for_selector("form[action*=renewsession], form[action*=upgradesession]")
    page.context.clear_cookies(name="lemonldappdata")  # It holds the abandoned request.
    page.goto(url)
    with page.expect_popup() as popup:
        page.get_by_role("link", name="Sign out at the identity provider").click()
    popup.value.locator("button[type=submit]").first.click()
    wait_until(lambda: "lemonldap" not in {item["name"] for item in page.context.cookies()})
    sign_in(page, url, "msmith")
    expect(page.get_by_text("sso:msmith · site_0")).to_be_visible()


def test_ended_session_loses_no_answer(page, cluster, operator):
    queue_frames(cluster, "site_0", ["expiring"])
    sign_in(page, cluster.description.sites[0].urls[0], "rtyler")
    wait_for_frame(page)
    page.route("**/v1/labels/*", lambda route: route.abort())
    page.keyboard.press("2")
    cluster.set_clock(ClockSetting(offset_seconds=12 * 3600))
    try:
        expect(page.get_by_role("alert")).to_contain_text("Your session has ended")
    finally:
        cluster.set_clock(ClockSetting())
    page.unroute("**/v1/labels/*")
    assert operator.find_label(frame_id="expiring") is None
    page.get_by_role("button", name="Use single sign-on").click()
    expect(page.locator("#save-state")).to_contain_text("Saved your earlier answer")
    assert operator.find_label(frame_id="expiring")["label"] == "hot_spot"


@pytest.mark.parametrize("command", ["expert remove sso:msmith", "sso disable"])
def test_operator_ends_sessions(page, network, cluster, operator, command):
    options = "--directory", cluster.directory, "--site", "site_0"
    sign_in(page, cluster.description.sites[0].urls[0], "msmith")
    expect(page.get_by_text("sso:msmith · site_0")).to_be_visible()
    token = read_token(page)
    assert run_json_command("expert", "list", *options).count("sso:msmith") == 1
    run_command(*command.split(), *options)
    assert list_statuses(cluster, token) == [401, 401]
    expect(page.get_by_role("alert")).to_contain_text("Your session has ended")
    assert "sso:msmith" not in run_json_command("expert", "list", *options)
    enable_site_sso(network)
    assert list_statuses(cluster, token) == [401, 401]


def test_code_works_only_once_and_only_in_the_tab_that_asked(page, cluster, operator):
    url, redirects = cluster.description.sites[0].urls[0], []
    sign_in(page, url, "rtyler")
    expect(page.get_by_text("sso:rtyler · site_0")).to_be_visible()

    def post(path, **body):
        body["redirect_uri"] = body.get("redirect_uri", f"{url}/sso")
        return send_request(cluster, "POST", f"{url}/v1/sso/{path}", body=body)

    def request_code():
        """Another tab, whose state does not match, gets the redirect and ignores it."""
        authorization, tab = post("authorizations").json(), page.context.new_page()
        tab.on("request", lambda request: "code=" in request.url and redirects.append(request.url))
        tab.goto(authorization["url"])
        expect(tab.get_by_role("alert")).to_contain_text("this tab did not start it")
        code = dict(parse_qsl(urlsplit(redirects[-1]).query))["code"]
        return {"code": code, "code_verifier": authorization["code_verifier"], "roles": ["expert"]}

    assert post("sessions", **request_code() | {"code_verifier": "a" * 43}).status == 403
    assert post("sessions", **request_code() | {"roles": ["operator"]}).status == 403
    body = request_code()
    assert [post("sessions", **body).status for _ in range(2)] == [200, 403]
    assert post("authorizations", redirect_uri="https://elsewhere.example/sso").status == 400


def test_manual_command_works_and_keeps_the_secret_private(network, cluster, operator):
    lines = read_shell_lines(REPOSITORY / "docs/company.md")
    (words,) = (line for line in lines if "sso" in line and "enable" in line)
    directory = cluster.directory / "site_1"
    # The later options replace the manual's addresses and paths.
    arguments = [*words[words.index("sso") :], *network.options, "--directory", directory]
    run_command(*arguments, cwd=cluster.directory.parent)
    files = [path for path in cluster.directory.rglob("*") if path.is_file()]
    copies = [path for path in files if CLIENT_SECRET.encode() in path.read_bytes()]
    assert {(path.name, path.stat().st_mode & 0o777) for path in copies} == {("sso.json", 0o600)}
    result = run_command(*arguments, "--issuer", f"{network.provider.issuer}/", expected_status=1)
    assert "the provider's issuer is" in result.stderr
