"""One batch with fillers in Chromium, from scheduled rounds on a clock that the test sets."""

import re
from datetime import UTC, datetime

import pytest
from playwright.sync_api import expect

from benchmarks.support.browser import open_page, wait_for_frame
from fedlabel.core.federation import TimingSettings
from fedlabel.errors import ConflictError
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.cluster.spec import ClusterSpec, create_site_specs
from fedlabel.storage.node.clock import ClockSetting
from tests.support.api import send_request, take_slots, upload_sample_frames
from tests.support.cluster import CLASSES, FEATURE_COUNT, wait_until
from tests.support.commands import run_command, write_frames
from tests.support.pages import (
    check_layout,
    get_value,
    open_alliance_dashboard,
    open_site_dashboard,
    send_problem,
)

FIRST_ROUND_TIME = datetime(2027, 3, 1, 8, 30, tzinfo=UTC).timestamp()
PROTOCOL_TERMS = re.compile(r"batch|barrier|\btest\b(?! file)", re.IGNORECASE)
MESSAGE_PARTS = "#empty-queue > :not(:empty, [hidden])"
BLOCKING_WARNING = "The alliance is waiting for this site's queue"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("scheduled")
    timing = TimingSettings(pool_reply_seconds=0, step_reply_seconds=0)
    settings = {"timing": timing, "daily_label_budget": 150}
    spec = ClusterSpec(CLASSES, FEATURE_COUNT, create_site_specs(3), settings)
    cluster = LocalCluster.create(directory / "cluster", spec)
    cluster.set_clock(ClockSetting(FIRST_ROUND_TIME - 600))
    with cluster:
        upload_sample_frames(cluster, directory)
        yield cluster


def run_scheduled_round(cluster, time):
    """Return the batch after the scheduler has run the round at `time`."""
    coordinator = cluster.create_coordinator_client()
    round_index = len(coordinator.list_rounds())
    cluster.set_clock(ClockSetting(time))
    wait_until(lambda: len(coordinator.list_rounds()) > round_index)
    wait_until(lambda: coordinator.wait_for_round(round_index)["is_delivered"])
    return coordinator.get_status()["batch"]


def get_deadline(batch):
    return datetime.fromisoformat(batch["deadline"]).timestamp()


def get_outlook(page):
    return page.get_by_role("region", name="What happens next")


def format_time(time):
    return f"{datetime.fromtimestamp(time, UTC):%-d %b %Y, %H:%M}"


def label_with_a_pause(cluster, page):
    """The page must neither report the early claim as an outage nor send it to another server."""
    slot_count = cluster.create_site_client("site_0").get_queue()["today_slot_count"]
    page.keyboard.press("Enter")
    expect(page.locator("#remaining-slots")).to_contain_text(f"{slot_count - 1} frames left today")
    page.clock.run_for(500)
    first_id, claim_urls = wait_for_frame(page), []
    page.on("request", lambda item: "/v1/claims" in item.url and claim_urls.append(item.url))
    page.keyboard.press("1")
    expect(page.get_by_role("timer")).to_have_text("Next turn in 60 s")
    page.clock.run_for(45_000)
    expect(page.get_by_role("timer")).to_have_text("Next turn in 15 s")
    check_layout(page, "pause", MESSAGE_PARTS)
    assert len(set(claim_urls)) == 1
    assert page.get_by_text("No connection").is_hidden() and page.locator("#continue").is_hidden()
    cluster.set_clock(ClockSetting(FIRST_ROUND_TIME + 60))
    page.clock.run_for(15_000)
    page.clock.resume()
    assert wait_for_frame(page) != first_id


def spend_budget(cluster, page, alliance_page):
    take_slots(cluster, "site_0", FIRST_ROUND_TIME + 120, first_expert_index=1)
    page.keyboard.press("1")
    expect(page.locator("#empty-reason")).to_contain_text("budget for today is spent")
    assert cluster.create_site_client("site_0").get_queue()["empty_until"] == "2027-03-02T00:00:00Z"
    expect(page.locator("#empty-forecast")).to_contain_text("2 Mar 2027")
    check_layout(page, "budget-spent", MESSAGE_PARTS)

    batch = cluster.create_coordinator_client().get_status()["batch"]
    clients = map(cluster.create_site_client, cluster.federation.site_names)
    assert batch["assigned_estimate"] == sum(len(client.list_assignments()) for client in clients)
    expect(alliance_page.locator(".figure", has_text="Assigned")).to_contain_text(
        f"≈ {batch['assigned_estimate']}of a daily budget of 150"
    )


def sign_out_during_cancellation(cluster, page):
    """The request reaches no server. Its refusal must reach the operator who is signing out."""
    open_site_dashboard(page, cluster, "site_1")
    page.get_by_role("button", name="Cancel unanswered frames").click()
    page.get_by_label("I accept what this exposes").check()
    page.route("**/v1/queue/cancellation", lambda route: route.abort())
    page.locator("dialog form button").click()
    page.keyboard.press("Escape")
    assert not page.evaluate("dispatchEvent(new Event('beforeunload', { cancelable: true }))")
    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_text("Signing out as soon as")).to_be_visible()
    with page.expect_event("dialog") as event:
        page.route(
            "**/v1/queue/cancellation",
            lambda route: send_problem(route, 409, "the preview is stale"),
        )
    assert "the preview is stale" in event.value.message
    event.value.accept()
    expect(page.locator("#token")).to_be_visible()
    page.close()


def cancel_on_dashboard(cluster, page):
    queued_count = cluster.create_site_client("site_1").get_queue()["queued_count"]
    cluster.create_site_client("site_1", 0).claim_assignment()
    cluster.create_site_client("site_1").remove_account("expert_0")
    expect(page.get_by_text(BLOCKING_WARNING)).to_contain_text(f"({queued_count - 1} slots left)")
    expect(page.locator(".figure", has_text="Slots left")).to_contain_text(f"{queued_count - 1}")
    expect(page.get_by_role("region", name="Open frames")).to_contain_text("expert_0")
    check_layout(page, "site-blocking")
    sign_out_during_cancellation(cluster, page.context.new_page())
    page.get_by_role("button", name="Cancel unanswered frames").click()
    expect(page.get_by_role("dialog")).to_contain_text("which defects this site holds")
    page.get_by_role("button", name=f"Cancel {queued_count} frames").click()
    check_layout(page, "cancellation", "dialog button")
    assert cluster.create_site_client("site_1").get_queue()["queued_count"] == queued_count - 1
    page.get_by_label("I accept what this exposes").check()

    def drop_response(route):
        cluster.create_site_client("site_1").cancel_picks(**route.request.post_data_json)
        route.abort()

    page.route("**/v1/queue/cancellation", drop_response, times=1)
    page.get_by_role("button", name=f"Cancel {queued_count} frames").click()
    expect(page.get_by_role("dialog")).to_contain_text("All unanswered frames are cancelled")
    assert cluster.create_site_client("site_1").get_queue()["queued_count"] == 0
    # The cancelled slots are blanks, which the experts must still take.
    expect(page.get_by_text(BLOCKING_WARNING)).to_be_visible()


def cancel_by_command(cluster):
    options = ("--directory", cluster.directory, "--site", "site_2")
    assert "add --confirm" in run_command("queue", "cancel", *options, expected_status=1).stderr
    status = run_command("status", *options).stdout
    assert BLOCKING_WARNING in status and "The next model" in status
    slot_count = cluster.create_site_client("site_2").get_queue()["slot_count"]
    assert re.search(rf"Slots left +{slot_count},", status)
    assert not PROTOCOL_TERMS.search(status)
    site = cluster.description.get_site("site_2")
    metrics = send_request(cluster, "GET", f"{site.urls[0]}/metrics", site.operator_token).data
    assert b"fedlabel_blocking_batch 1.0" in metrics
    run_command("queue", "cancel", "--confirm", *options)
    path = write_frames(cluster.directory / "late.parquet", row_count=10, seed=9)
    assert "enter the pool together, at 2027-03-0" in run_command("ingest", path, *options).stderr


def test_pages_follow_a_batch_that_spends_the_budget_and_is_late(page, cluster):
    site, coordinator = cluster.description.get_site("site_0"), cluster.create_coordinator_client()
    alliance_page, site_page = page.context.new_page(), page.context.new_page()
    # Polling must not depend on the page's own timers, which a background tab throttles.
    page.clock.install(time=0)
    open_page(page, site.urls[0], site.expert_tokens[0])
    page.clock.pause_at(3600)
    expect(page.locator("#empty-forecast")).to_contain_text("new frames at about 1 Mar 2027, 08:30")
    open_alliance_dashboard(alliance_page, cluster)
    open_site_dashboard(site_page, cluster, "site_1")
    expect(get_value(site_page, "New uploads enter")).to_have_text("1 Mar 2027, 08:30")
    forecasts = [get_outlook(item).text_content() for item in (alliance_page, site_page)]
    batch = run_scheduled_round(cluster, FIRST_ROUND_TIME)
    expect(page).to_have_title("● Frames are waiting · fedlabel")
    label_with_a_pause(cluster, page)
    for dashboard, forecast in zip((alliance_page, site_page), forecasts, strict=True):
        assert "Experts get new frames at about 1 Mar 2027, 08:30" in forecast
        assert f"labels comes at about {format_time(get_deadline(batch))}" in forecast
        expect(dashboard.get_by_role("region", name="Model versions")).to_contain_text("untrained")
        expect(dashboard.locator("main")).not_to_contain_text(PROTOCOL_TERMS)
    spend_budget(cluster, page, alliance_page)

    late_time = get_deadline(batch) + 86_400
    run_scheduled_round(cluster, late_time)
    expect(page.locator("#empty-reason")).to_contain_text("another site has not yet")
    expect(get_outlook(alliance_page)).to_contain_text("The model is late")
    check_layout(alliance_page, "alliance-late")
    assert coordinator.get_status()["warnings"] == []
    assert cluster.create_site_client("site_0").get_status()["warnings"] == []

    cancel_on_dashboard(cluster, site_page)
    cancel_by_command(cluster)
    take_slots(cluster, "site_2", late_time)
    take_slots(cluster, "site_1", late_time + 300, first_expert_index=1)
    expect(site_page.get_by_text(BLOCKING_WARNING)).to_be_hidden()
    run_scheduled_round(cluster, late_time + 72 * 3600)
    expect(
        alliance_page.locator(".figure", has_text="Model version").locator("strong")
    ).to_have_text("2")
    for dashboard in (alliance_page, site_page):
        expect(dashboard.get_by_text("time moved forward by 72.0 hours")).to_be_visible()
    with pytest.raises(ConflictError, match="is not open"):
        cluster.create_site_client("site_1").cancel_picks(batch["first_round_index"])
