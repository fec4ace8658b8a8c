"""The labeling page in Chromium, against a real cluster."""

import os
import shutil
import signal
import subprocess
from datetime import UTC, datetime, timedelta

import numpy as np
import pytest
from msgspec.structs import replace
from PIL import Image
from playwright.sync_api import Error, expect

from benchmarks.support.browser import launch_chromium, open_page, wait_for_frame
from benchmarks.support.queues import queue_frames
from benchmarks.support.thermal_images import HOT_SPOT_POSITION, render_pack
from fedlabel.storage.node.clock import ClockSetting
from fedlabel.storage.node.config import Role
from tests.support.api import finish_queue
from tests.support.cluster import create_test_cluster
from tests.support.commands import run_command
from tests.support.pages import check_layout, send_problem

MARKUP = '<img src=x onerror="document.title=1"><b>&amp;'
CLASSES = (
    *("normal", "hot_spot", MARKUP, "cell_imbalance", "loose_busbar", "coolant_leak"),
    *("swollen_cell", "insulation_fault", "internal_short", "cold_cell", "weld_defect"),
    *("corroded_terminal", "blocked_cooling_channel", "sensor_glitch"),
)
CONTROLS = "#frame-id, #picture > *, #answers button, #save-state"
READ_BRIGHTNESS = """(canvas, [x, y]) => {
  const { data } = canvas.getContext("2d").getImageData(x * canvas.width, y * canvas.height, 1, 1);
  return (data[0] + data[1] + data[2]) / 3;
}"""


def write_images(directory):
    directory.mkdir()
    samples = render_pack()
    samples[5, 5], samples[9, 9] = 0, 65535  # Dead pixels.
    Image.fromarray(samples).save(directory / "thermal.png")
    Image.fromarray(np.float32(samples / 100 - 273.15)).save(directory / "celsius.tiff")
    noise = np.random.default_rng(0).integers(0, 40, (1500, 2000, 3), np.uint8)
    Image.fromarray(noise + np.uint8([200, 90, 0])).save(directory / "large.bmp")
    (directory / "truncated.png").write_bytes((directory / "thermal.png").read_bytes()[:5000])


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("pages")
    write_images(directory / "images")
    cluster = create_test_cluster(directory, classes=CLASSES)
    for name in cluster.find_nodes(Role.SITE_SERVER):
        cluster.update_config(replace(cluster.configs[name], image_directory=directory / "images"))
    with cluster:
        yield cluster


@pytest.fixture(autouse=True)
def empty_queue(cluster):
    finish_queue(cluster, "site_0")


def open_labeling_page(page, cluster, site_name="site_0"):
    site = cluster.description.get_site(site_name)
    open_page(page, site.urls[0], site.expert_tokens[0])


def read_labels(cluster, prefix):
    labels = cluster.create_site_client("site_0").list_assignments()
    return {
        item["frame_id"]: item["label"] for item in labels if item["frame_id"].startswith(prefix)
    }


def label_last_frame(page, key="1"):
    wait_for_frame(page)
    page.keyboard.press(key)
    expect(page.get_by_text("No frames to label")).to_be_visible()


def pause_clock(page):
    """Run the page's timers on a fake clock, so that load on this machine cannot widen a gap."""
    page.clock.install(time=0)
    page.clock.pause_at(60)


def answer_first_frame(page, cluster, prefix, key="1", frame_count=2):
    """Return the ids of the answered and of the next frame. No time has passed since `key`."""
    queue_frames(cluster, "site_0", [f"{prefix}-{index}" for index in range(frame_count)])
    open_labeling_page(page, cluster)
    first_id = wait_for_frame(page)
    pause_clock(page)
    page.keyboard.press(key)
    expect(page.locator("#frame-id")).not_to_have_text(first_id)
    expect(page.locator("figcaption")).to_be_visible()
    return first_id, page.text_content("#frame-id")


def press_keys(page, keys, gap_ms):
    for key in keys:
        page.clock.run_for(gap_ms)
        page.keyboard.press(key)


def find_answer(cluster, frame_id):
    return cluster.create_site_client("site_0").find_label(frame_id=frame_id)


def read_brightness(page, position):
    return page.locator("canvas").evaluate(READ_BRIGHTNESS, list(position))


def test_keyboard_labeling_survives_a_kill_of_the_server_that_sent_the_page(page, cluster):
    queue_frames(cluster, "site_0", [f"kill-{index}" for index in range(6)])
    open_labeling_page(page, cluster)
    page.evaluate("navigator.serviceWorker.ready.then(() => true)")
    server_name = cluster.find_nodes(Role.SITE_SERVER, "site_0")[0]
    expected_labels = {}
    for index in range(6):
        frame_id = wait_for_frame(page)
        assert frame_id not in expected_labels
        expected_labels[frame_id] = CLASSES[index % 3]
        if index == 2:
            # The pause makes sure that the kill happens while the save request is in flight.
            cluster.send_signal(server_name, signal.SIGSTOP)
        if index == 4:
            page.reload()
            assert wait_for_frame(page) == frame_id
        page.keyboard.press(str(index % 3 + 1))
        if index == 2:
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
    check_layout(page, "saving", CONTROLS)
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
    expect(page.locator("#empty-forecast")).to_contain_text("a connection between this site")
    assert read_labels(cluster, "partition") == {"partition": "normal"}


def test_cannot_label_and_correction_of_the_last_answer(page, cluster):
    queue_frames(cluster, "site_0", ["correct-0", "correct-1"])
    open_labeling_page(page, cluster)
    shown_ids = []
    for key in ("1", "Backspace", "Escape", "Backspace", "2", "0"):
        shown_ids.append(wait_for_frame(page))
        if key == "Escape":
            check_layout(page, "correction", CONTROLS)
        page.keyboard.press(key)
    first_id, second_id = shown_ids[:2]
    assert shown_ids == [first_id, second_id] * 3
    expect(page.locator("#save-state")).to_have_text(f"Saved {second_id} as “Cannot label”")
    assert read_labels(cluster, "correct-") == {first_id: "hot_spot", second_id: None}


def test_markup_stays_text_and_the_feature_grid_has_a_caption(page, cluster):
    queue_frames(cluster, "site_0", [MARKUP])
    open_labeling_page(page, cluster)
    assert wait_for_frame(page) == MARKUP
    expect(page.locator("figcaption")).to_contain_text("Not an image: the frame's 8 feature values")
    page.get_by_role("button", name=MARKUP).click()
    expect(page.locator("#save-state")).to_have_text(f"Saved {MARKUP} as “{MARKUP}”")
    assert page.locator("b, img[src=x]").count() == 0


@pytest.mark.parametrize("device", ["mouse", "touchscreen", "keyboard"])
def test_a_double_press_saves_one_answer(page, cluster, device):
    gaps_ms = (80, 250)
    queue_frames(cluster, "site_0", [f"{device}-{index}" for index in range(len(gaps_ms) + 1)])
    open_labeling_page(page, cluster)
    wait_for_frame(page)
    box = page.get_by_role("button", name="hot_spot").bounding_box()
    press = {
        "mouse": lambda: page.mouse.click(box["x"] + 50, box["y"] + 20),
        "touchscreen": lambda: page.touchscreen.tap(box["x"] + 50, box["y"] + 20),
        "keyboard": lambda: page.keyboard.press("2"),
    }[device]
    pause_clock(page)
    for answer_count, gap_ms in enumerate(gaps_ms, start=1):
        frame_id = wait_for_frame(page)
        press()
        expect(page.locator("#frame-id")).not_to_have_text(frame_id)
        expect(page.locator("figcaption")).to_be_visible()
        page.clock.run_for(gap_ms)
        press()
        page.clock.run_for(500)
        assert page.text_content("#save-state") == f"Saved {frame_id} as “hot_spot”"
        assert list(read_labels(cluster, device).values()).count("hot_spot") == answer_count
    label_last_frame(page)


@pytest.mark.parametrize("gap_ms", [0, 150, 450, 700])
def test_backspace_and_the_right_key_correct_the_first_frame(page, cluster, gap_ms):
    prefix = f"typo-{gap_ms}-ms"
    first_id, second_id = answer_first_frame(page, cluster, prefix)
    press_keys(page, ["Backspace", "2"], gap_ms)
    expect(page.locator("#save-state")).to_have_text(f"Saved {first_id} as “hot_spot”")
    assert read_labels(cluster, prefix) == {first_id: "hot_spot", second_id: None}


def test_a_correction_of_an_unacknowledged_answer_survives_a_reload(page, cluster):
    queue_frames(cluster, "site_0", ["unsent-0", "unsent-1"])
    open_labeling_page(page, cluster)
    frame_id = wait_for_frame(page)
    page.context.route("**/v1/labels/*", lambda route: route.abort())
    for key in ("1", "Backspace", "2"):
        page.keyboard.press(key)
    page.reload()
    page.context.unroute_all()
    expect(page.locator("#save-state")).to_have_text(f"Saved {frame_id} as “hot_spot”")
    assert read_labels(cluster, "unsent") == {frame_id: "hot_spot", wait_for_frame(page): None}


@pytest.mark.parametrize("gap_ms", [0, 400])
def test_a_note_right_after_an_answer_goes_into_the_note_form(page, cluster, gap_ms):
    prefix, note = f"note-{gap_ms}-ms", "cracked bead at cable 2"
    _, second_id = answer_first_frame(page, cluster, prefix, frame_count=8)
    press_keys(page, "?", gap_ms)
    press_keys(page, [*note, "Enter"], 200)
    expect(page.locator("#save-state")).to_have_text(f"Saved {second_id} as “Other defect”")
    assert find_answer(cluster, second_id)["note"] == note
    assert list(filter(None, read_labels(cluster, prefix).values())) == ["normal"]


@pytest.mark.parametrize(
    ("name", "keys"),
    [
        ("unshifted", "/cracked bead"),
        ("early", "2456"),
        ("repeated", "1124"),
        ("early-typo", ["2", "Backspace", "4"]),
        ("delete", ["Delete", "4"]),
        ("two-back", ["Backspace", "Backspace", "4"]),
    ],
)
def test_keys_after_a_refused_key_are_refused_until_a_pause(page, cluster, name, keys):
    prefix = f"refused-{name}:"
    first_id, second_id = answer_first_frame(page, cluster, prefix)
    press_keys(page, keys, 400)
    check_layout(page, "refused-key", f"{CONTROLS}, #refusal")
    page.clock.resume()
    shown_id = wait_for_frame(page)
    assert read_labels(cluster, prefix) == {first_id: "normal", second_id: None}
    page.keyboard.press("2")
    expect(page.locator("#save-state")).to_have_text(f"Saved {shown_id} as “hot_spot”")
    expect(page.locator("#refusal")).to_be_hidden()


@pytest.mark.parametrize("device", ["mouse", "touchscreen"])
def test_a_double_press_does_not_reach_the_button_that_appears_under_it(page, cluster, device):
    page.set_viewport_size({"width": 1024, "height": 768})  # It shows all 16 answers.
    first_id, second_id = answer_first_frame(page, cluster, f"under-{device}")
    press = page.mouse.click if device == "mouse" else page.touchscreen.tap
    for name in ("Other defect", "Back to the classes", "Correct the last", "Keep the saved"):
        page.clock.run_for(1000)
        box = page.get_by_role("button", name=name).bounding_box()
        for _ in range(2):
            press(box["x"] + 50, box["y"] + 8)
            page.clock.run_for(250)
    page.clock.resume()
    assert wait_for_frame(page) == second_id
    assert page.text_content("#save-state") == f"Saved {first_id} as “normal”"
    assert find_answer(cluster, second_id) is None


def test_an_answer_that_an_operator_has_corrected_cannot_be_chosen_again(page, cluster):
    frame_id, _ = answer_first_frame(page, cluster, "overruled")
    assignment_id = find_answer(cluster, frame_id)["assignment_id"]
    cluster.create_site_client("site_0").correct_label(assignment_id, "hot_spot")
    press_keys(page, ["Backspace", "1"], 1000)
    expect(page.locator("#save-state")).to_contain_text(f"Could not save {frame_id} as “normal”")
    assert find_answer(cluster, frame_id)["label"] == "hot_spot"


def test_a_reopened_other_defect_keeps_its_note(page, cluster):
    _, frame_id = answer_first_frame(page, cluster, "reopened")
    press_keys(page, [*"?ring", "Enter"], 1000)
    expect(page.get_by_text("No frames to label")).to_be_visible()
    with page.expect_response("**/v1/labels/*"):
        press_keys(page, ["Backspace", "?", "Enter"], 1000)
    assert find_answer(cluster, frame_id)["note"] == "ring"


@pytest.mark.parametrize(
    ("image_uri", "scale"), [("thermal.png", "≥ 31,"), ("celsius.tiff", "≤ 20.")]
)
def test_a_radiometric_image_shows_its_hot_spot(page, cluster, image_uri, scale):
    queue_frames(cluster, "site_0", [image_uri], image_uri=image_uri, captured_at=1_700_000_000)
    open_labeling_page(page, cluster)
    wait_for_frame(page)
    check_layout(page, image_uri, CONTROLS)
    expect(page.locator("#frame-time")).to_have_text("Captured 14 Nov 2023, 22:13")
    expect(page.locator(".scale")).to_contain_text(scale)
    assert "image_url" in cluster.create_site_client("site_0", 0).claim_assignment()
    cell_position = (0.25, 0.5)
    assert read_brightness(page, HOT_SPOT_POSITION) > read_brightness(page, cell_position) + 100

    page.get_by_label("Palette").select_option("grey")
    brightness = read_brightness(page, cell_position)
    page.get_by_label("High").fill("50")
    assert read_brightness(page, cell_position) == pytest.approx(2 * brightness, abs=4)
    width = page.locator("canvas").bounding_box()["width"]
    page.keyboard.press("+")
    assert page.locator("canvas").bounding_box()["width"] == pytest.approx(2 * width, rel=0.05)
    check_layout(page, "zoomed", CONTROLS)
    label_last_frame(page)


@pytest.mark.parametrize(
    ("image_uri", "cause"),
    [("absent.png", "is not in the site's image directory"), ("truncated.png", "is corrupt")],
)
def test_an_unavailable_image_gets_a_notice(page, cluster, image_uri, cause):
    queue_frames(cluster, "site_0", [image_uri], image_uri=image_uri)
    open_labeling_page(page, cluster)
    expect(page.locator("#picture .notice")).to_contain_text(f"unavailable: {image_uri} {cause}")
    check_layout(page, "missing-image", CONTROLS)
    label_last_frame(page)


def test_a_9_megabyte_image_loads_at_5_megabits_per_second(page, cluster):
    queue_frames(cluster, "site_0", ["large"], image_uri="large.bmp")
    conditions = {"latency": 20, "downloadThroughput": 625_000, "uploadThroughput": 625_000}
    session = page.context.new_cdp_session(page)
    session.send("Network.enable")
    session.send("Network.emulateNetworkConditions", conditions | {"offline": False})
    open_labeling_page(page, cluster)
    wait_for_frame(page)
    expect(page.get_by_text("Reduced; zoom in for full resolution")).to_be_visible()
    check_layout(page, "color-image", CONTROLS)
    page.keyboard.press("+")
    assert page.get_by_role("button", name="hot_spot").is_enabled()
    page.keyboard.press("+")
    expect(page.locator("canvas")).to_have_js_property("width", 2000)
    label_last_frame(page)


def test_a_loading_image_blocks_only_the_classes(page, cluster):
    queue_frames(cluster, "site_0", ["loading"], image_uri="thermal.png")
    page.route("**/preview?*", lambda route: None)
    open_labeling_page(page, cluster)
    expect(page.get_by_role("button", name="Cannot label")).to_be_enabled()
    check_layout(page, "loading", CONTROLS)
    page.keyboard.press("1")
    expect(page.locator("#refusal")).to_contain_text("The key “1”")
    page.get_by_role("button", name="Cannot label").click()
    expect(page.locator("#save-state")).to_have_text("Saved loading as “Cannot label”")


def test_an_image_that_no_replica_delivers_shows_a_cause_and_is_retried(page, cluster):
    queue_frames(cluster, "site_0", ["hung-share"], image_uri="thermal.png")
    page.route("**/preview?*", lambda route: route.abort("timedout"))
    open_labeling_page(page, cluster)
    expect(page.locator("#picture")).to_contain_text("image directory")
    page.unroute_all()
    expect(page.locator("canvas")).to_be_visible()
    label_last_frame(page)


def test_a_claim_that_needs_longer_than_the_first_timeout_succeeds(page, cluster):
    queue_frames(cluster, "site_0", ["slow-claim"])
    page.add_init_script("""{
      const sendRequest = fetch;
      window.fetch = async (url, options) => {
        if (url.endsWith("/v1/claims")) await new Promise((resolve) => setTimeout(resolve, 1600));
        return sendRequest(url, options);
      };
    }""")
    open_labeling_page(page, cluster)
    assert wait_for_frame(page) == "slow-claim"


def test_an_other_defect_is_reviewed_and_corrected_with_its_history(page, cluster):
    queue_frames(cluster, "site_0", ["unlisted"], image_uri="thermal.png", group_id="pack 7")
    open_labeling_page(page, cluster)
    wait_for_frame(page)  # The note opens before the image has loaded, but cannot be saved yet.
    page.get_by_role("button", name="Other defect").dblclick()
    page.keyboard.type("1 <b>ring")
    check_layout(page, "note", "#picture > *, #note-form > *")
    page.keyboard.press("Enter")
    expect(page.locator("#save-state")).to_have_text("Saved unlisted as “Other defect”")

    site = cluster.description.get_site("site_0")
    open_page(page, f"{site.urls[0]}/review", site.operator_token)
    reviews = page.get_by_role("region", name="Other defects to review")
    reviews.get_by_role("row", name="pack 7 1 <b>ring expert_0").get_by_role("button").click()
    expect(page.locator("canvas")).to_be_visible()
    expect(page.locator("#frame-facts")).to_contain_text("Weight in training: 1")
    for label in ("weld_defect", "cold_cell"):
        page.get_by_label("Class", exact=True).select_option(label)
        page.get_by_role("button", name="Save the correction").click()
        expect(page.locator("#save-result")).to_contain_text(f"Saved unlisted as “{label}”")
    expect(reviews).not_to_contain_text("unlisted")
    page.fill("#search-text", "pack 7")
    page.keyboard.press("Enter")
    expect(page.locator("#search-result")).to_contain_text("cold_cell")
    history = page.locator("#history td:first-child")
    expect(history).to_have_text(["Other defect", "weld_defect", "cold_cell"])
    check_layout(page, "review")


def test_double_click_is_detected_while_the_main_thread_is_blocked(page, cluster):
    queue_frames(cluster, "site_0", ["blocked-thread"])
    open_labeling_page(page, cluster)
    wait_for_frame(page)
    page.evaluate("""() => addEventListener("click", () => {
      for (const endTime = performance.now() + 600; performance.now() < endTime; );
    }, { once: true })""")
    page.evaluate("clickCount = 0; addEventListener('click', () => clickCount++)")
    button = page.get_by_role("button", name="Other defect")
    button.hover()
    box = button.bounding_box()
    center = {"x": box["x"] + box["width"] / 2, "y": box["y"] + box["height"] / 2}
    session, start_time = page.context.new_cdp_session(page), page.evaluate("Date.now() / 1000")
    for index, event_type in enumerate(["mousePressed", "mouseReleased"] * 2):
        event = {"type": event_type, "button": "left", **center}
        event |= {"clickCount": 1 + index // 2, "timestamp": start_time + 0.05 * index}
        session.send("Input.dispatchMouseEvent", event)
    assert page.evaluate("clickCount") == 1
    expect(page.locator("#note")).to_be_focused()


def test_review_page_removes_an_erased_frame(page, cluster):
    """The erasure goes on to defragment its store, so it avoids the site of the next tests."""
    site, operator = cluster.description.get_site("site_1"), cluster.create_site_client("site_1")
    queue_frames(cluster, "site_1", ["erased-frame"], image_uri="thermal.png", group_id="pack 8")
    finish_queue(cluster, "site_1")
    open_page(page, f"{site.urls[0]}/review", site.operator_token)
    page.fill("#search-text", "pack 8")
    page.keyboard.press("Enter")
    page.locator("#search-result").get_by_role("button", name="Open").click()
    expect(page.locator("canvas")).to_be_visible()
    operator.start_erasure(group_id="pack 8")
    expect(page.locator("main")).not_to_contain_text("erased-frame")
    expect(page.locator("main")).not_to_contain_text("pack 8")
    expect(page.locator("canvas")).to_have_count(0)
    expect(page.locator("#search-result")).to_have_text("None.")


def test_refusal_of_a_class_shows_its_cause(page, cluster):
    detail = "this site is leaving, and its current round lacks class 'hot_spot'"
    queue_frames(cluster, "site_0", ["refused-class"])
    page.context.route("**/v1/labels/*", lambda route: send_problem(route, 409, detail))
    open_labeling_page(page, cluster)
    wait_for_frame(page)
    page.keyboard.press("2")
    expect(page.locator("#save-state")).to_contain_text("Could not save refused-class")
    assert detail in page.text_content("#save-state")


def test_the_review_page_follows_new_answers_corrections_and_classes(page, cluster):
    site, expert = cluster.description.get_site("site_2"), cluster.create_site_client("site_2", 0)
    open_page(page, f"{site.urls[0]}/review", site.operator_token)
    reviews = page.get_by_role("region", name="Other defects to review")
    expect(reviews).to_contain_text("None.")
    queue_frames(cluster, "site_2", ["bulged"], group_id="pack 9")
    expert.save_other_defect(expert.claim_assignment()["assignment_id"], "a bulge")
    expect(reviews).to_contain_text("a bulge")
    page.get_by_role("link", name="Dashboard").click()
    page.locator(".notice", has_text="other defect").get_by_role("link").click()

    result = page.locator("#search-result")
    for text in ("bulged ", " pack 9"):
        for query, expected in (("absent", "No frame or pack “absent”"), (text, "a bulge")):
            page.fill("#search-text", query)
            page.keyboard.press("Enter")
            expect(result).to_contain_text(expected)
    result.get_by_role("button", name="Open").click()
    run_command("federation", "add-class", cluster.directory / "federation.toml", "swelling")
    page.get_by_label("Class", exact=True).select_option("swelling")
    page.get_by_role("button", name="Save the correction").click()
    expect(result).to_contain_text("swelling")
    expect(reviews).to_contain_text("None.")


def test_a_page_on_an_empty_queue_claims_only_after_a_key_press(page, cluster):
    open_labeling_page(page, cluster)
    expect(page.locator("#empty-reason")).to_contain_text("You can close this page")
    urls = []
    page.on("request", lambda request: urls.append(request.url))
    queue_frames(cluster, "site_0", ["waiting-0", "waiting-1", "waiting-2"])
    expect(page).to_have_title("● Frames are waiting · fedlabel")
    expect(page.locator("#remaining-slots")).to_have_text("3 frames left today")
    check_layout(page, "waiting", "#empty-queue > :not(:empty, [hidden]), #save-state")
    page.wait_for_event("response", lambda response: response.url.endswith("/v1/queue"))
    assert not any("/v1/claims" in url for url in urls)
    page.keyboard.press("Enter")
    wait_for_frame(page)
    expect(page.locator("#remaining-slots")).to_have_text("2 frames left today")


@pytest.mark.parametrize("delay", ["01:00", "10:00"])
def test_a_background_page_takes_no_turn_and_its_last_answer_expires(page, cluster, delay):
    set_hidden = "(value) => Object.defineProperty(document, 'hidden', { value, writable: true })"
    queue_frames(cluster, "site_0", [f"hidden-{delay}-{index}" for index in range(2)])
    page.clock.install()
    open_labeling_page(page, cluster)
    wait_for_frame(page)
    page.evaluate(set_hidden, True)
    page.keyboard.press("1")
    expect(page.get_by_text("Frames are waiting")).to_be_visible()
    page.clock.fast_forward(delay)
    for _ in range(2):
        page.wait_for_event("response", lambda response: response.url.endswith("/v1/queue"))
    assert list_open_claims(cluster) == []
    page.evaluate(set_hidden, False)
    if delay == "10:00":
        for _ in range(2):
            page.wait_for_event("response", lambda response: response.url.endswith("/v1/queue"))
        assert list_open_claims(cluster) == []
        page.get_by_role("button", name="Continue").click()
    wait_for_frame(page)


def list_open_claims(cluster):
    return list(cluster.create_site_client("site_0").iterate_items("/v1/claims"))


@pytest.mark.parametrize("key", ["2", "Escape"])
def test_stopping_during_a_correction_returns_to_the_open_frame(page, cluster, key):
    _, open_id = answer_first_frame(page, cluster, f"stop-{key}", frame_count=3)
    page.get_by_label("Stop after this frame").check()
    press_keys(page, ["Backspace", key], 600)
    page.clock.resume()
    expect(page.locator("#frame-id")).to_have_text(open_id, timeout=15_000)
    wait_for_frame(page)
    page.keyboard.press("1")
    expect(page.get_by_text("You have stopped")).to_be_visible()
    assert list_open_claims(cluster) == []


def test_a_stopped_page_stays_stopped_after_a_reload_and_shows_a_foreign_claim(page, cluster):
    open_labeling_page(page, cluster)
    page.get_by_label("Stop after this frame").check()
    expect(page.get_by_text("You have stopped")).to_be_visible()
    queue_frames(cluster, "site_0", ["foreign-claim"])
    page.reload()
    expect(page.get_by_text("You have stopped")).to_be_visible(timeout=15_000)
    assert list_open_claims(cluster) == []
    cluster.create_site_client("site_0", 0).claim_assignment()
    assert wait_for_frame(page) == "foreign-claim"


def test_signing_out_with_an_open_frame_needs_a_confirmation(page, cluster):
    queue_frames(cluster, "site_0", ["confirm-0", "confirm-1"])
    page, messages = page.context.new_page(), []
    page.on("dialog", lambda dialog: (messages.append(dialog.message), dialog.dismiss()))
    open_labeling_page(page, cluster)
    frame_id = wait_for_frame(page)
    with page.expect_event("load"):
        page.get_by_role("button", name="Sign out").click()
    assert len(messages) == 1
    assert "open frame" in messages[0]
    assert wait_for_frame(page) == frame_id
    page.keyboard.press("1")
    expect(page.get_by_text("You have stopped")).to_be_visible()
    assert list_open_claims(cluster) == []


def test_a_claim_is_not_repeated_for_an_expert_who_stopped_during_an_outage(page, cluster):
    queue_frames(cluster, "site_0", ["after-outage"])
    page.route("**/v1/claims*", lambda route: route.abort())
    with page.expect_request("**/v1/claims"):
        open_labeling_page(page, cluster)
    page.get_by_label("Stop after this frame").check()
    page.unroute("**/v1/claims*")
    expect(page.get_by_text("You have stopped")).to_be_visible(timeout=15_000)
    assert list_open_claims(cluster) == []


def test_corrections_during_an_outage_are_saved_in_order(page, cluster):
    open_new_answer_for_review(page, cluster, "corrected-twice")

    def delay_first_correction(route):
        route.abort() if "weld_defect" in route.request.post_data else route.continue_()

    page.route("**/corrections", delay_first_correction)
    for label in ("weld_defect", "cold_cell"):
        page.get_by_label("Class", exact=True).select_option(label)
        page.get_by_role("button", name="Save the correction").click()
    page.wait_for_timeout(1000)
    page.unroute("**/corrections")
    history = page.locator("#history td:first-child")
    expect(history).to_have_count(3)
    assert history.all_text_contents()[1:] == ["weld_defect", "cold_cell"]


def open_new_answer_for_review(page, cluster, frame_id):
    queue_frames(cluster, "site_0", [frame_id])
    finish_queue(cluster, "site_0")
    site = cluster.description.get_site("site_0")
    open_page(page, f"{site.urls[0]}/review", site.operator_token)
    page.fill("#search-text", frame_id)
    page.keyboard.press("Enter")
    page.locator("#search-result").get_by_role("button", name="Open").click()
    expect(page.locator("#frame-id")).to_have_text(frame_id)


def test_leaving_the_review_page_waits_for_a_pending_correction(page, cluster):
    is_unload_allowed = "dispatchEvent(new Event('beforeunload', { cancelable: true }))"
    open_new_answer_for_review(page, cluster, "pending-correction")
    page.route("**/corrections", lambda route: route.abort())
    page.get_by_label("Class", exact=True).select_option("cold_cell")
    assert page.evaluate(is_unload_allowed)
    page.get_by_role("button", name="Save the correction").click()
    assert not page.evaluate(is_unload_allowed)
    page.get_by_role("button", name="Sign out").click()
    for _ in range(4):
        page.wait_for_event("requestfailed", lambda request: request.url.endswith("/corrections"))
    page.route("**/corrections", lambda route: route.continue_())
    expect(page.locator("#token")).to_be_visible()
    assert read_labels(cluster, "pending-correction") == {"pending-correction": "cold_cell"}


@pytest.mark.parametrize("status", [404, 409])
def test_review_page_keeps_refreshing_after_a_refused_read(page, cluster, status):
    """An answer that a restore has lost gets 404."""
    open_new_answer_for_review(page, cluster, f"refused-read-{status}")
    page.route(
        "**/v1/assignments/*", lambda route: send_problem(route, status, "simulated refusal")
    )
    if status == 404:
        expect(page.locator("#frame-id")).to_be_hidden()
        expect(page.locator("#search-result")).to_have_text("None.")
    else:
        expect(page.locator("main")).to_contain_text("Cannot refresh the page: simulated refusal")
    with page.expect_response("**/v1/reviews?*"):
        page.route("**/v1/assignments/*", lambda route: route.continue_())
    expect(page.locator("main")).not_to_contain_text("Cannot refresh")


def test_a_second_press_does_not_discard_a_frame_whose_image_is_loading(page, cluster):
    queue_frames(cluster, "site_0", ["unseen-0", "unseen-1"], image_uri="thermal.png")
    open_labeling_page(page, cluster)
    first_id = wait_for_frame(page)
    page.route("**/preview?*", lambda route: None)
    pause_clock(page)
    page.keyboard.press("0")
    expect(page.locator("#frame-id")).not_to_have_text(first_id)
    press_keys(page, ["0"], 600)
    expect(page.locator("#refusal")).to_contain_text("The key “0”", timeout=5000)
    assert len(list_open_claims(cluster)) == 1


def test_the_next_expert_in_a_tab_gets_no_data_of_the_previous_one(page, cluster):
    site = cluster.description.get_site("site_0")
    queue_frames(cluster, "site_0", ["previous-expert"])
    open_labeling_page(page, cluster)
    label_last_frame(page)
    page.goto(f"{site.urls[0]}/review")
    expect(page.get_by_text("for an operator, not an expert")).to_be_visible()
    open_page(page, site.urls[0], site.expert_tokens[1])
    expect(page.get_by_text("No frames to label")).to_be_visible()
    assert page.locator("#correct").is_disabled()
    assert "previous-expert" not in page.evaluate("JSON.stringify(sessionStorage)")


def test_caps_lock_does_not_change_a_key(page, cluster):
    queue_frames(cluster, "site_0", ["caps-lock"])
    open_labeling_page(page, cluster)
    label_last_frame(page, key="A")
    assert read_labels(cluster, "caps-lock") == {"caps-lock": CLASSES[9]}


def test_a_refused_answer_is_explained_without_api_terms(page, cluster):
    queue_frames(cluster, "site_0", ["conflict"])
    open_labeling_page(page, cluster)
    wait_for_frame(page)
    client = cluster.create_site_client("site_0", 0)
    client.save_label(client.claim_assignment()["assignment_id"], "hot_spot")
    label_last_frame(page)
    expect(page.locator("#save-state")).to_have_text(
        "Could not save conflict as “normal”: "
        "the frame was already answered in another tab, or was withdrawn."
    )
    check_layout(page, "empty-queue", "#empty-queue > :not([hidden]), #save-state")


def test_signing_out_saves_the_pending_answer_and_claims_no_frame(page, cluster):
    queue_frames(cluster, "site_0", ["sign-out-0", "sign-out-1"])
    open_labeling_page(page, cluster)
    frame_id = wait_for_frame(page)
    page.route("**/v1/labels/*", lambda route: route.abort())
    page.keyboard.press("2")
    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_text("as soon as your last answer is saved")).to_be_visible()
    check_layout(page, "signing-out")
    page.unroute_all()
    expect(page.locator("#token")).to_be_visible()
    assert read_labels(cluster, frame_id) == {frame_id: "hot_spot"}
    assert list(cluster.create_site_client("site_0").iterate_items("/v1/claims")) == []
    open_labeling_page(page, cluster)
    label_last_frame(page)


def test_signing_out_reports_a_pending_correction_that_the_site_refuses(page, cluster):
    queue_frames(cluster, "site_0", ["refused-at-sign-out"])
    open_labeling_page(page, cluster)
    label_last_frame(page)
    assignment_id = find_answer(cluster, "refused-at-sign-out")["assignment_id"]
    cluster.create_site_client("site_0").correct_label(assignment_id, "cold_cell")
    page.route("**/v1/labels/*", lambda route: route.abort())
    page.keyboard.press("Backspace")
    page.keyboard.press("2")
    page.get_by_role("button", name="Sign out").click()
    with page.expect_event("dialog") as event:
        page.route("**/v1/labels/*", lambda route: route.continue_())
    assert "Could not save refused-at-sign-out as “hot_spot”" in event.value.message
    expect(page.locator("#token")).to_be_visible()


def test_sign_in_errors_and_revocation_with_a_frame_on_screen(page, cluster):
    site, operator = cluster.description.get_site("site_1"), cluster.create_site_client("site_1")
    open_page(page, site.urls[0], "fedlabel_unknown")
    expect(page.get_by_role("alert")).to_contain_text("unknown here or has been revoked")
    open_page(page, site.urls[0], site.operator_token)
    expect(page.get_by_role("alert")).to_contain_text("for an expert, not an operator")
    queue_frames(cluster, "site_1", ["confidential-0", "confidential-1"])
    open_page(page, site.urls[0], operator.add_account("temporary"))
    wait_for_frame(page)
    page.keyboard.press("1")
    wait_for_frame(page)
    operator.remove_account("temporary")
    expect(page.get_by_role("alert")).to_contain_text("Your token was revoked")
    assert "confidential" not in page.content() + page.evaluate("JSON.stringify(sessionStorage)")
    check_layout(page, "revoked")


def test_an_answer_survives_the_expiry_of_the_token(page, cluster):
    site, operator = cluster.description.get_site("site_1"), cluster.create_site_client("site_1")
    queue_frames(cluster, "site_1", ["confidential-2"])
    expires_at = datetime.now(UTC) + timedelta(days=1)
    open_page(page, site.urls[0], operator.add_account("expiring", expires_at=expires_at))
    frame_id = wait_for_frame(page)
    page.route("**/v1/labels/*", lambda route: route.abort())
    page.keyboard.press("2")
    expect(page.locator("#save-state")).to_contain_text("Saving")
    cluster.set_clock(ClockSetting(offset_seconds=2 * 86_400))
    try:
        expect(page.get_by_role("alert")).to_contain_text("Your token has expired")
    finally:
        cluster.set_clock(ClockSetting())
    expect(page.get_by_role("alert")).to_contain_text("Sign in as expiring")
    assert frame_id not in page.content() + page.evaluate("JSON.stringify(sessionStorage)")
    assert operator.find_label(frame_id=frame_id) is None
    page.unroute("**/v1/labels/*")
    page.fill("#token", operator.add_account("expiring", replace=True))
    page.keyboard.press("Enter")
    expect(page.locator("#save-state")).to_contain_text("Saved your earlier answer")
    assert operator.find_label(frame_id=frame_id)["label"] == "hot_spot"


@pytest.mark.skipif(not shutil.which("certutil"), reason="certutil (libnss3-tools) is not on PATH")
@pytest.mark.usefixtures("page")
def test_an_imported_ca_file_allows_a_reload_and_failover_without_the_first_server(
    playwright, cluster, tmp_path
):
    site, environment = cluster.description.get_site("site_0"), os.environ | {"HOME": str(tmp_path)}
    database = tmp_path / ".pki" / "nssdb"
    database.mkdir(parents=True)
    with (
        launch_chromium(playwright, env=environment) as browser,
        pytest.raises(Error, match="ERR_CERT_AUTHORITY_INVALID"),
    ):
        browser.new_page().goto(site.urls[0])
    ca_file = cluster.configs[cluster.find_nodes(Role.SITE_SERVER, "site_0")[0]].tls.ca_file
    options = ["-d", f"sql:{database}", "-A", "-t", "C,,", "-n", "fedlabel", "-i", ca_file]
    subprocess.run(["certutil", *options], check=True)
    queue_frames(cluster, "site_0", ["trusted"])
    with launch_chromium(playwright, env=environment) as browser:
        page = browser.new_page()
        open_labeling_page(page, cluster)
        wait_for_frame(page)
        page.evaluate("navigator.serviceWorker.ready.then(() => true)")
        cluster.kill(cluster.find_nodes(Role.SITE_SERVER, "site_0")[:1])
        page.reload()
        label_last_frame(page)
    assert read_labels(cluster, "trusted") == {"trusted": "normal"}
