"""Time the labeling page in Chromium, from a key press until the next frame has been painted.

python -m benchmarks.latency.next_frame
"""

from msgspec.structs import replace
from PIL import Image
from playwright.sync_api import Page, sync_playwright

from benchmarks.latency.common import open_cluster, print_latency
from benchmarks.support.browser import launch_browser, open_page, wait_for_frame
from benchmarks.support.queues import queue_frames
from benchmarks.support.thermal_images import render_pack
from fedlabel.core.federation import TimingSettings
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.cluster.spec import create_site_specs
from fedlabel.storage.node.config import Role

IMAGE_NAMES = ("thermal.png", "thermal.tiff")
FRAME_COUNT = 200

# A timer that is set in an animation frame callback runs after that frame's paint.
START_TIMER = """() => {
  window.duration = new Promise((resolve) => {
    let startTime;
    addEventListener("keydown", (event) => (startTime = event.timeStamp), { once: true });
    new MutationObserver((_, observer) => {
      if (!document.querySelector("#picture :is(canvas, figure)")) return;
      observer.disconnect();
      requestAnimationFrame(() => setTimeout(() => resolve(performance.now() - startTime)));
    }).observe(document.getElementById("picture"), { childList: true });
  });
}"""


def measure_frames(cluster: LocalCluster, page: Page, image_name: str | None) -> None:
    site_name = cluster.description.sites[0].name
    frame_ids = [f"{image_name}-{index}" for index in range(FRAME_COUNT + 1)]
    queue_frames(cluster, site_name, frame_ids, image_uri=image_name)
    seconds_by_frame = {}
    for _ in range(FRAME_COUNT):
        frame_id = wait_for_frame(page)
        page.evaluate(START_TIMER)
        page.keyboard.press("1")
        seconds_by_frame[frame_id] = page.evaluate("window.duration") / 1000
    wait_for_frame(page)
    assert page.locator("canvas").count() == (image_name is not None)
    page.keyboard.press("0")
    labeled_ids = {item["frame_id"] for item in cluster.create_site_client(site_name).list_labels()}
    assert labeled_ids & set(frame_ids) == set(seconds_by_frame)
    print_latency("next_frame", list(seconds_by_frame.values()), image=image_name)


def main() -> None:
    with (
        open_cluster(create_site_specs(3), timing=TimingSettings(manual_rounds=True)) as cluster,
        sync_playwright() as playwright,
        launch_browser(playwright, cluster) as browser,
    ):
        site, page = cluster.description.sites[0], browser.new_page()
        for image_name in IMAGE_NAMES:
            Image.fromarray(render_pack()).save(cluster.directory / image_name)
        for name in cluster.find_nodes(Role.SITE_SERVER, site.name):
            cluster.update_config(replace(cluster.configs[name], image_directory=cluster.directory))
            cluster.stop([name])
        cluster.start()
        open_page(page, site.urls[0], site.expert_tokens[0])
        for image_name in (None, *IMAGE_NAMES):
            measure_frames(cluster, page, image_name)


if __name__ == "__main__":
    main()
