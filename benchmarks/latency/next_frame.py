"""Time the labeling page in Chromium, from a key press until the next frame has been painted.

    python -m benchmarks.latency.next_frame [--frames N] [IMAGE_FILE ...]

The default images are rendered, with 640x512 radiometric samples. Each frame gets its own copy of
the file, so that it is decoded anew.
"""

import argparse
import shutil
from pathlib import Path

import numpy as np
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

# A timer that is set in an animation frame callback runs after that frame's paint.
START_TIMER = """() => {
  performance.clearResourceTimings();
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
GET_REQUEST_DURATIONS = """(names) => names.map((name) =>
  performance.getEntriesByType("resource").find((entry) => entry.name.includes(name))?.duration ?? 0
)"""
REQUEST_NAMES = ["labels", "claims", "preview"]


def measure_frames(cluster: LocalCluster, page: Page, image: Path | None, frame_count: int) -> None:
    site_name, image_name = cluster.description.sites[0].name, image and image.name
    frame_ids = [f"{index}-{image_name}" for index in range(frame_count + 1)]
    for frame_id in frame_ids:
        if image:
            shutil.copy(image, cluster.directory / frame_id)
        queue_frames(cluster, site_name, [frame_id], image_uri=image and frame_id)
    page.reload()  # A page on an empty queue would wait for a key press.
    seconds_by_frame, request_durations = {}, []
    for _ in range(frame_count):
        frame_id = wait_for_frame(page)
        page.evaluate(START_TIMER)
        page.keyboard.press("1")
        seconds_by_frame[frame_id] = page.evaluate("window.duration") / 1000
        request_durations.append(page.evaluate(GET_REQUEST_DURATIONS, REQUEST_NAMES))
    wait_for_frame(page)
    assert page.locator("canvas").count() == (image_name is not None)
    page.keyboard.press("0")
    labeled_ids = {item["frame_id"] for item in cluster.create_site_client(site_name).list_labels()}
    assert labeled_ids & set(frame_ids) == set(seconds_by_frame)
    medians = dict(zip(REQUEST_NAMES, np.median(request_durations, axis=0).round(1), strict=True))
    seconds = list(seconds_by_frame.values())
    print_latency("next_frame", seconds, image=image_name, request_p50_ms=medians)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("images", type=Path, nargs="*")
    parser.add_argument("--frames", type=int, default=200)
    options = parser.parse_args()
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
        for image in options.images or (None, *map(cluster.directory.joinpath, IMAGE_NAMES)):
            measure_frames(cluster, page, image, options.frames)


if __name__ == "__main__":
    main()
