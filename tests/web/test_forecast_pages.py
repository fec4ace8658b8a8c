"""The dashboards in Chromium, from an empty pool to a used-up one."""

from datetime import UTC, datetime

import pytest
from playwright.sync_api import expect

from fedlabel.core.federation import SECONDS_PER_DAY, TimingSettings
from fedlabel.storage.node.clock import ClockSetting
from tests.support.api import take_slots, upload_sample_frames
from tests.support.cluster import FEATURE_COUNT, create_test_cluster
from tests.support.commands import run_command
from tests.support.pages import open_alliance_dashboard, open_site_dashboard
from tests.web.test_scheduled_pages import get_outlook, run_scheduled_round

MIDNIGHT = datetime(2027, 3, 2, tzinfo=UTC).timestamp()
FIRST_ROUND_TIME = MIDNIGHT - 14 * 3600


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    timing = TimingSettings(pool_reply_seconds=0, step_reply_seconds=0)
    cluster = create_test_cluster(tmp_path_factory.mktemp("forecast"), timing=timing)
    cluster.set_clock(ClockSetting(FIRST_ROUND_TIME - 600))
    with cluster:
        yield cluster


def test_site_dashboard_claims_no_scan_and_no_stored_rows_without_any(page, cluster):
    header = ",".join(["frame_id", *(f"f{index}" for index in range(FEATURE_COUNT))])
    content = f"{header}\ninvalid{',nan' * FEATURE_COUNT}".encode()
    assert cluster.create_site_client("site_0").upload_frames(content)["accepted_count"] == 0
    open_site_dashboard(page, cluster, "site_0")
    warning = page.locator(".notice", has_text="Rows rejected in the last upload")
    assert "valid rows" not in warning.text_content()
    assert "%" not in page.locator(".figure", has_text="Frames in the pool").text_content()
    status = run_command("status", "--directory", cluster.directory, "--site", "site_0").stdout
    assert "100%" not in status


def test_dashboards_follow_an_empty_pool_that_is_filled_and_used_up(page, cluster, tmp_path):
    run_scheduled_round(cluster, FIRST_ROUND_TIME)
    site_page = page.context.new_page()
    open_site_dashboard(site_page, cluster, "site_0")
    open_alliance_dashboard(page, cluster)
    expect(get_outlook(page)).to_contain_text("experts get frames at 2 Mar 2027, 00:00")
    upload_sample_frames(cluster, tmp_path, row_count=400)
    run_scheduled_round(cluster, MIDNIGHT)
    expect(site_page.get_by_text("100% of shards in the last scan")).to_be_visible()
    frames = page.get_by_role("region", name="Recent rounds").locator("td:nth-child(4)").first
    expect(frames).to_have_text("handed out")
    coordinator, day = cluster.create_coordinator_client(), 0
    # The pool's size is known only with noise, so an empty round can look like a small one.
    while "few or no" not in coordinator.get_status()["outlook"]["frames"]:
        for site in cluster.description.sites:
            take_slots(cluster, site.name, MIDNIGHT + day * SECONDS_PER_DAY)
        day += 1
        assert day < 10
        run_scheduled_round(cluster, MIDNIGHT + day * SECONDS_PER_DAY)
    for dashboard in page, site_page:
        expect(get_outlook(dashboard)).to_contain_text("few or no frames left")
