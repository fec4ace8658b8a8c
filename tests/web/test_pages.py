"""The labeling page and the dashboards in Chromium, against a real cluster."""

import base64
import signal

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from fedlabel.storage.node.config import Role
from tests.support.api import queue_frames, upload_sample_frames
from tests.support.browser import launch_browser, open_page, wait_for_frame
from tests.support.cluster import create_test_cluster

MARKUP = '<img src=x onerror="document.title=1"><b>&amp;'
CLASSES = ("normal", "hot_spot", MARKUP)
ONE_PIXEL_GIF = base64.b64decode("R0lGODlhAQABAIAAAAAAAP///yH5BAEAAAAALAAAAAABAAEAAAIBRAA7")

expect.set_options(timeout=60_000)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("pages")
    (directory / "images").mkdir()
    (directory / "images" / "frame.gif").write_bytes(ONE_PIXEL_GIF)
    cluster = create_test_cluster(directory, classes=CLASSES)
    for name in cluster.find_nodes(Role.SITE_SERVER):
        cluster.update_config(replace(cluster.configs[name], image_directory=directory / "images"))
    with cluster:
        yield cluster


@pytest.fixture(scope="module")
def browser(cluster):
    with launch_browser(cluster) as browser:
        yield browser


@pytest.fixture
def page(browser, cluster):
    """A page on which an uncaught exception or a policy violation fails the test."""
    errors, console_texts = [], []
    with browser.new_context() as context:
        page = context.new_page()
        page.on("pageerror", lambda error: errors.append(error))
        page.on("console", lambda message: console_texts.append(message.text))
        page.on("dialog", lambda dialog: dialog.accept())
        yield page
    cluster.start()
    assert errors + [text for text in console_texts if "Content Security Policy" in text] == []


def open_labeling_page(page, cluster, site_name="site_0"):
    site = cluster.description.get_site(site_name)
    open_page(page, site.urls[0], site.expert_tokens[0])


def read_labels(cluster, prefix):
    labels = cluster.create_site_client("site_0").list_assignments()
    return {
        item["frame_id"]: item["label"] for item in labels if item["frame_id"].startswith(prefix)
    }


def test_keyboard_labeling_survives_a_kill_of_the_server_that_sent_the_page(page, cluster):
    queue_frames(cluster, "site_0", [f"kill-{index}" for index in range(20)])
    open_labeling_page(page, cluster)
    page.evaluate("navigator.serviceWorker.ready.then(() => true)")
    server_name = cluster.find_nodes(Role.SITE_SERVER, "site_0")[0]
    expected_labels = {}
    for index in range(20):
        frame_id = wait_for_frame(page)
        assert frame_id not in expected_labels
        expected_labels[frame_id] = CLASSES[index % 3]
        if index == 8:
            # The pause makes sure that the kill happens while the save request is in flight.
            cluster.send_signal(server_name, signal.SIGSTOP)
        if index == 14:
            page.reload()
            assert wait_for_frame(page) == frame_id
        page.keyboard.press(str(index % 3 + 1))
        if index == 8:
            cluster.kill([server_name])
    expect(page.locator("#empty-reason")).to_contain_text("No frames have been uploaded")
    assert read_labels(cluster, "kill-") == expected_labels


def test_an_answer_shows_as_saved_only_after_its_acknowledgement(page, cluster):
    queue_frames(cluster, "site_0", ["outage"])
    open_labeling_page(page, cluster)
    wait_for_frame(page)
    page.evaluate("navigator.serviceWorker.ready.then(() => true)")
    cluster.kill(cluster.find_nodes(Role.SITE_SERVER, "site_0"))
    page.keyboard.press("2")
    expect(page.get_by_text("No connection")).to_be_visible()
    expect(page.locator("#save-state")).to_contain_text("Saving outage")
    page.keyboard.press("1")
    page.reload()
    cluster.start()
    expect(page.locator("#save-state")).to_have_text("Saved outage as “hot_spot”")
    assert read_labels(cluster, "outage") == {"outage": "hot_spot"}


def test_labeling_continues_without_coordinators(page, cluster):
    queue_frames(cluster, "site_0", ["partition"])
    cluster.kill(cluster.find_nodes(Role.COORDINATOR))
    open_labeling_page(page, cluster)
    wait_for_frame(page)
    page.keyboard.press("1")
    expect(page.locator("#empty-forecast")).to_contain_text("cut off from the alliance")
    assert read_labels(cluster, "partition") == {"partition": "normal"}


def test_cannot_label_and_correction_of_the_last_answer(page, cluster):
    queue_frames(cluster, "site_0", ["correct-0", "correct-1"])
    open_labeling_page(page, cluster)
    shown_ids = []
    for key in ("1", "Backspace", "Escape", "Backspace", "2", "0"):
        shown_ids.append(wait_for_frame(page))
        page.keyboard.press(key)
    first_id, second_id = shown_ids[:2]
    assert shown_ids == [first_id, second_id] * 3
    expect(page.locator("#save-state")).to_have_text(f"Saved {second_id} as “Cannot label”")
    assert read_labels(cluster, "correct-") == {first_id: "hot_spot", second_id: None}


def test_markup_stays_text_and_a_local_image_is_shown(page, cluster):
    queue_frames(cluster, "site_0", [MARKUP], image_uri="frame.gif")
    open_labeling_page(page, cluster)
    assert wait_for_frame(page) == MARKUP
    expect(page.locator("#picture img")).to_have_js_property("naturalWidth", 1)
    page.get_by_role("button", name=MARKUP).click()
    expect(page.locator("#save-state")).to_have_text(f"Saved {MARKUP} as “{MARKUP}”")
    assert page.locator("b, img[src=x]").count() == 0


def test_sign_in_errors_empty_queue_and_revocation(page, cluster):
    site, operator = cluster.description.get_site("site_1"), cluster.create_site_client("site_1")
    open_page(page, site.urls[0], "fedlabel_unknown")
    expect(page.get_by_role("alert")).to_contain_text("unknown here or has been revoked")
    open_page(page, site.urls[0], site.operator_token)
    expect(page.get_by_role("alert")).to_contain_text("for an expert, not an operator")
    open_page(page, site.urls[0], operator.add_account("temporary"))
    expect(page.locator("#empty-forecast")).to_contain_text("when an operator starts the next")
    operator.remove_account("temporary")
    expect(page.locator("#token")).to_be_visible()


def test_dashboards_show_counts_failed_nodes_and_the_awaited_site(page, cluster, tmp_path):
    upload_sample_frames(cluster, tmp_path, row_count=5000)
    coordinator = cluster.create_coordinator_client()
    coordinator.run_round()
    worker_name = cluster.find_nodes(Role.WORKER, "site_1")[0]
    cluster.kill([worker_name, *cluster.find_nodes(Role.SITE_SERVER, "site_2")])
    coordinator.start_round()

    site = cluster.description.get_site("site_1")
    open_page(page, f"{site.urls[0]}/dashboard", site.operator_token)
    expect(page.locator(".figure", has_text="Frames in the pool")).to_contain_text("5,000")
    expect(page.get_by_role("row", name=worker_name)).to_contain_text("down")

    alliance = cluster.description.coordinator
    open_page(page, alliance.urls[1], alliance.operator_token)
    expect(page.get_by_text("The round is waiting for site_2")).to_be_visible()
    expect(page.locator(".panel", has_text="Model lineage")).to_contain_text("site_0, site_1")
