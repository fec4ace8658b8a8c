"""The dashboards in Chromium, against a real cluster."""

import re

import pyarrow.parquet
import pytest
from playwright.sync_api import expect

from benchmarks.support.browser import open_page
from benchmarks.support.queues import queue_frames
from fedlabel.storage.node.config import Role
from tests.support.api import finish_queue, send_request, upload_sample_frames
from tests.support.cluster import FEATURE_COUNT, wait_until
from tests.support.commands import create_labeled_table, run_command
from tests.support.pages import (
    check_layout,
    get_value,
    open_alliance_dashboard,
    open_site_dashboard,
)

VERSION_COUNT = 9


@pytest.fixture(scope="module")
def cluster(running_cluster, tmp_path_factory):
    coordinator = running_cluster.create_coordinator_client()
    upload_sample_frames(running_cluster, tmp_path_factory.mktemp("frames"), row_count=5000)
    coordinator.run_round()
    for _ in range(VERSION_COUNT - 1):
        for site in running_cluster.description.sites:
            finish_queue(running_cluster, site.name)
        coordinator.run_round()
    return running_cluster


def test_site_dashboard_shows_uploads_open_frames_and_a_failed_worker(page, cluster):
    header = ",".join(["frame_id", *(f"f{index}" for index in range(FEATURE_COUNT))])
    rows = [header, "valid" + ",1" * FEATURE_COUNT, "invalid" + ",nan" * FEATURE_COUNT]
    cluster.create_site_client("site_1").upload_frames("\n".join(rows).encode())
    queue_frames(cluster, "site_1", ["open"])
    expert = cluster.create_site_client("site_1", 2)
    claim = expert.claim_assignment()
    worker_name = cluster.find_nodes(Role.WORKER, "site_1")[0]
    run_command(
        "backup", cluster.directory / "backup", "--directory", cluster.directory, "--site", "site_1"
    )
    cluster.kill([worker_name])

    open_site_dashboard(page, cluster, "site_1")
    expect(page.locator(".figure", has_text="Frames in the pool")).to_contain_text("5,001")
    expect(get_value(page, "Uploaded files")).to_have_text("2")
    expect(get_value(page, "Age of the backup")).to_have_text(re.compile(r"^\d+ s$"))
    expect(get_value(page, "Rejected rows")).to_have_text("1")
    expect(get_value(page, "Last upload")).to_contain_text(":")
    expect(get_value(page, f"expert_2 {claim['frame_id']}")).to_contain_text(":")
    expect(get_value(page, worker_name)).to_have_text("down")
    expect(page.locator(".notice", has_text=worker_name)).to_contain_text("Labeling continues")
    check_layout(page, "site-dashboard")
    options = ("--directory", cluster.directory, "--site", "site_1")
    _, row = run_command("queue", "claims", *options).stdout.splitlines()
    assert re.fullmatch(rf"expert_2  +{claim['frame_id']}  +20\S+", row)
    expert.save_label(claim["assignment_id"], "normal")


def test_an_observer_pages_through_all_versions(page, cluster):
    token = cluster.create_site_client("site_0").add_account("viewer", "observer")
    open_page(page, f"{cluster.description.get_site('site_0').urls[0]}/dashboard", token)
    panel = page.get_by_role("region", name="Model versions")
    versions = [str(version) for version in range(VERSION_COUNT, 1, -1)]
    versions.append("1 (untrained, unless labels were imported first)")
    expect(panel.locator("td:first-child")).to_have_text(versions[:8])
    panel.get_by_role("button", name="Next").click()
    expect(panel.locator("td:first-child")).to_have_text(versions[8:])
    expect(panel.get_by_role("button", name="Next")).to_be_disabled()
    panel.get_by_role("button", name="Previous").click()
    expect(panel.locator("td:first-child")).to_have_text(versions[:8])
    assert page.locator(".notice.bad").all_text_contents() == []


def test_quality_and_approval_reach_the_dashboard_the_status_and_the_metrics(
    page, cluster, tmp_path
):
    site, options = (
        cluster.description.get_site("site_0"),
        ("--directory", cluster.directory, "--site", "site_0"),
    )
    pyarrow.parquet.write_table(create_labeled_table(500, seed=99), tmp_path / "test.parquet")
    client = cluster.create_site_client("site_0")
    precision = client.set_test_file(tmp_path / "test.parquet")["versions"][-1][
        "test_average_precision"
    ]
    client.approve_model(3)
    open_site_dashboard(page, cluster, "site_0")
    expect(get_value(page, "Shared model, on the test file")).to_contain_text(
        f"{precision:.2f} at v"
    )
    expect(page.get_by_role("img", name="Quality by version")).to_be_visible()
    expect(get_value(page, "Approved for production")).to_have_text("3")
    page.get_by_role("button", name="Scan the pool").click()
    frame_ids = [item["frame_id"] for item in client.list_defects(100)["items"]]
    cells = page.get_by_role("region", name="Suspected packs").locator("td:nth-child(2)")
    expect(cells).to_have_text(frame_ids)
    assert len(frame_ids) == 100
    check_layout(page, "quality")
    assert f"AP {precision:.2f} for version" in run_command("status", *options).stdout
    metrics = send_request(cluster, "GET", f"{site.urls[0]}/metrics", site.operator_token).data
    assert f'average_precision{{series="shared_on_test_file"}} {precision}'.encode() in metrics
    assert b"fedlabel_approved_version 3.0" in metrics
    client.remove_test_file()
    assert client.get_quality()["warnings"] == []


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
    finish_queue(cluster, "site_0")
    site = cluster.description.get_site("site_0")
    open_page(expert_page, site.urls[0], site.expert_tokens[0])

    cause = f"The store has no quorum ({', '.join(killed_names)} down)"
    expect(page.get_by_text(cause)).to_contain_text("Start all store members")
    expect(page.get_by_text("Out of date")).to_be_visible()
    expect(get_value(page, surviving_name)).to_have_text("unhealthy")
    expect(page.get_by_role("region", name="Nodes").locator(".good")).to_have_count(0)
    open_site_dashboard(sign_in_page, cluster, "site_2")  # The cache of accounts has expired.
    expect(sign_in_page.get_by_role("alert")).to_contain_text(cause)
    for dashboard in (alliance_page, site_page):
        warning = dashboard.get_by_text("The round is waiting for site_2")
        expect(warning).to_contain_text("its store or disks are failing")
    expect(expert_page.locator("#empty-forecast")).to_contain_text("waiting for site_2")
    check_layout(page, "no-quorum")
    check_layout(alliance_page, "alliance-stalled")
    cluster.start()
    # The resumed round finds the queue of site_2 unfinished, and adds picks at every site.
    expect(alliance_page.locator(".notice.bad")).to_have_text([])
    for dashboard in (page, site_page):
        expect(dashboard.locator(".notice.bad")).to_have_text([re.compile("this site's queue")])


def test_an_empty_queue_under_manual_rounds_names_an_unfinished_site_as_the_cause(page, cluster):
    queue_frames(cluster, "site_1", ["unfinished"])
    cluster.create_coordinator_client().run_round()
    wait_until(lambda: cluster.create_coordinator_client().list_rounds()[0]["is_delivered"])
    finish_queue(cluster, "site_0")
    site = cluster.description.get_site("site_0")
    open_page(page, site.urls[0], site.expert_tokens[0])
    expect(page.locator("#empty-reason")).to_contain_text("another site has not yet")
    expect(page.locator("#empty-forecast")).to_contain_text("each may add frames")
    check_layout(page, "manual-late", "#empty-queue > :not([hidden])")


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
