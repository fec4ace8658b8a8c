"""The labeling page of a team on call, whose scheduled round has drawn picks and blanks."""

import re

import pytest
from playwright.sync_api import expect

from benchmarks.support.browser import open_page, wait_for_frame
from fedlabel.core.federation import Member, Shift, TimingSettings
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.cluster.spec import ClusterSpec, SiteSpec
from fedlabel.storage.node.clock import ClockSetting
from tests.support.api import upload_sample_frames
from tests.support.cluster import CLASSES, FEATURE_COUNT
from tests.support.pages import check_layout
from tests.web.test_scheduled_pages import FIRST_ROUND_TIME, MESSAGE_PARTS, run_scheduled_round

FRAME_SECONDS = 20


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("blanks")
    capacities = {"daily_label_capacity": 300, "hourly_label_capacity": 360}
    calendar = Member("", "", shifts=(Shift(7, 8, 2),), frame_seconds=FRAME_SECONDS, **capacities)
    sites = [SiteSpec(f"site_{index}", expert_count=2, calendar=calendar) for index in range(3)]
    timing = TimingSettings(pool_reply_seconds=0, step_reply_seconds=0)
    spec = ClusterSpec(CLASSES, FEATURE_COUNT, sites, {"timing": timing})
    cluster = LocalCluster.create(directory / "cluster", spec)
    cluster.set_clock(ClockSetting(FIRST_ROUND_TIME - 600))
    with cluster:
        upload_sample_frames(cluster, directory)
        yield cluster


def test_each_turn_needs_one_input_whether_it_has_a_frame_or_a_blank(page, cluster):
    assert run_scheduled_round(cluster, FIRST_ROUND_TIME)["has_blanks"]
    site, operator = cluster.description.get_site("site_0"), cluster.create_site_client("site_0")
    queue = operator.get_queue()
    page.clock.install(time=0)
    page.clock.pause_at(60)
    open_page(page, site.urls[0], site.expert_tokens[0])
    time, checked_kinds = FIRST_ROUND_TIME, set()
    for slot_count in range(queue["slot_count"] - 1, 0, -1):
        expect(page.locator("#remaining-slots")).to_have_text(re.compile(f"^{slot_count} turn"))
        is_blank = page.locator("#frame").is_hidden()
        if is_blank not in checked_kinds:
            checked_kinds.add(is_blank)
            if is_blank:
                expect(page.get_by_role("timer")).to_have_text(f"Next turn in {FRAME_SECONDS} s")
                check_layout(page, "blank", MESSAGE_PARTS)
            cluster.set_clock(ClockSetting(time := time + 11 * FRAME_SECONDS))
            page.clock.run_for(11_000 * FRAME_SECONDS)
            for _ in range(2):
                page.wait_for_event("response", lambda item: item.url.endswith("/v1/session"))
            assert operator.get_queue()["slot_count"] == slot_count
            page.keyboard.press("Enter" if is_blank else "1")
            continue
        page.clock.run_for(1000)
        page.keyboard.press("Enter" if is_blank else "1")
        expect(page.get_by_role("timer")).to_be_visible()
        expect(page.locator("#continue")).to_be_hidden()
        cluster.set_clock(ClockSetting(time := time + FRAME_SECONDS))
        page.clock.run_for(1000 * (FRAME_SECONDS - is_blank))
    expect(page.locator("#remaining-slots")).to_be_empty()
    page.clock.resume()
    if list(operator.iterate_items("/v1/claims")):
        wait_for_frame(page)
        page.keyboard.press("1")
    expect(page.locator("#empty-forecast")).to_contain_text("new frames at about 1 Mar 2027, 09:00")
    check_layout(page, "finished", MESSAGE_PARTS)
    assert checked_kinds == {False, True}
    assert len(operator.list_labels()) == queue["queued_count"] < queue["slot_count"]
