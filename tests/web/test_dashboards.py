"""The dashboards in Chromium, against a real cluster."""

import pytest
from playwright.sync_api import expect

from benchmarks.support.browser import open_page
from benchmarks.support.queues import queue_frames
from fedlabel.storage.node.config import Role
from tests.support.api import upload_sample_frames
from tests.support.cluster import FEATURE_COUNT
from tests.support.layout import check_layout

VERSION_COUNT = 9


@pytest.fixture(scope="module")
def cluster(running_cluster, tmp_path_factory):
    upload_sample_frames(running_cluster, tmp_path_factory.mktemp("frames"), row_count=5000)
    for _ in range(VERSION_COUNT):
        running_cluster.create_coordinator_client().run_round()
    return running_cluster


def open_site_dashboard(page, cluster, site_name):
    site = cluster.description.get_site(site_name)
    open_page(page, f"{site.urls[0]}/dashboard", site.operator_token)


def open_alliance_dashboard(page, cluster):
    alliance = cluster.description.coordinator
    open_page(page, alliance.urls[1], alliance.operator_token)


def get_value(page, row_name):
    return page.get_by_role("row", name=row_name).get_by_role("cell").last


def test_site_dashboard_shows_uploads_open_frames_and_a_failed_worker(page, cluster):
    header = ",".join(["frame_id", *(f"f{index}" for index in range(FEATURE_COUNT))])
    rows = [header, "valid" + ",1" * FEATURE_COUNT, "invalid" + ",nan" * FEATURE_COUNT]
    cluster.create_site_client("site_1").upload_frames("\n".join(rows).encode())
    queue_frames(cluster, "site_1", ["open"])
    expert = cluster.create_site_client("site_1", 2)
    claim = expert.claim_assignment()
    worker_name = cluster.find_nodes(Role.WORKER, "site_1")[0]
    cluster.kill([worker_name])

    open_site_dashboard(page, cluster, "site_1")
    expect(page.locator(".figure", has_text="Frames in the pool")).to_contain_text("5,001")
    expect(get_value(page, "Uploaded files")).to_have_text("2")
    expect(get_value(page, "Rejected rows")).to_have_text("1")
    expect(get_value(page, "Last upload")).to_contain_text(":")
    expect(get_value(page, f"expert_2 {claim['frame_id']}")).to_contain_text(":")
    expect(get_value(page, worker_name)).to_have_text("down")
    expect(page.locator(".notice", has_text=worker_name)).to_contain_text("Labeling continues")
    check_layout(page, "site-dashboard")
    expert.save_label(claim["assignment_id"], "normal")


def test_an_observer_pages_through_all_versions(page, cluster):
    token = cluster.create_site_client("site_0").add_account("viewer", "observer")
    open_page(page, f"{cluster.description.get_site('site_0').urls[0]}/dashboard", token)
    panel = page.get_by_role("region", name="Model versions")
    versions = [str(version) for version in range(VERSION_COUNT, 0, -1)]
    expect(panel.locator("td:first-child")).to_have_text(versions[:8])
    panel.get_by_role("button", name="Next").click()
    expect(panel.locator("td:first-child")).to_have_text(versions[8:])
    expect(panel.get_by_role("button", name="Next")).to_be_disabled()
    panel.get_by_role("button", name="Previous").click()
    expect(panel.locator("td:first-child")).to_have_text(versions[:8])
    assert page.locator(".notice.bad").all_text_contents() == []


def test_a_store_without_quorum_is_named_at_its_site_and_stalls_the_round_visibly(page, cluster):
    open_site_dashboard(page, cluster, "site_2")
    expect(page.locator(".figure").first).to_be_visible()
    *killed_names, surviving_name = cluster.find_nodes(Role.SITE_STORE, "site_2")
    cluster.kill(killed_names)
    cluster.create_coordinator_client().start_round()
    alliance_page, site_page, expert_page, sign_in_page = (
        page.context.new_page() for _ in range(4)
    )
    open_alliance_dashboard(alliance_page, cluster)
    open_site_dashboard(site_page, cluster, "site_0")
    open_site_dashboard(sign_in_page, cluster, "site_2")
    expert = cluster.create_site_client("site_0", 0)
    while claim := expert.claim_assignment():
        expert.save_label(claim["assignment_id"], "normal")
    site = cluster.description.get_site("site_0")
    open_page(expert_page, site.urls[0], site.expert_tokens[0])

    cause = f"The store has no quorum ({', '.join(killed_names)} down)"
    expect(page.get_by_text(cause)).to_contain_text("Start all store members")
    expect(page.get_by_text("Out of date")).to_be_visible()
    expect(get_value(page, surviving_name)).to_have_text("unhealthy")
    expect(page.get_by_role("region", name="Nodes").locator(".good")).to_have_count(0)
    expect(sign_in_page.get_by_role("alert")).to_contain_text(cause)
    for dashboard in (alliance_page, site_page):
        warning = dashboard.get_by_text("The round is waiting for site_2")
        expect(warning).to_contain_text("its store or disks are failing")
    expect(expert_page.locator("#empty-forecast")).to_contain_text("waiting for site_2")
    check_layout(page, "no-quorum")
    check_layout(alliance_page, "alliance-stalled")
    cluster.start()
    for dashboard in (page, alliance_page, site_page):
        expect(dashboard.locator(".notice.bad")).to_have_count(0)


def test_a_reload_without_any_server_shows_the_last_status_as_stale(page, cluster):
    open_alliance_dashboard(page, cluster)
    expect(page.get_by_text("3 of 3 sites connected")).to_be_visible()
    page.evaluate("navigator.serviceWorker.ready.then(() => true)")
    cluster.kill(cluster.find_nodes(Role.COORDINATOR))
    page.reload()
    expect(page.get_by_text("No server answers")).to_be_visible()
    expect(page.get_by_text("Out of date")).to_be_visible()
    expect(page.locator(".stale .figure")).to_have_count(4)
    badges = page.get_by_role("region", name="Nodes").locator(".badge")
    expect(badges).to_have_text(["unknown"] * 5)
    check_layout(page, "servers-stopped")
