"""Time the labeling page in Chromium, from a key press until the next frame has been painted.

python -m benchmarks.latency.next_frame
"""

from benchmarks.latency.common import open_cluster, print_latency
from fedlabel.core.federation import TimingSettings
from fedlabel.operations.cluster.spec import create_site_specs
from tests.support.api import queue_frames
from tests.support.browser import launch_browser, open_page, wait_for_frame

FRAME_COUNT = 300

# A timer that is set in an animation frame callback runs after that frame's paint.
START_TIMER = """() => {
  window.duration = new Promise((resolve) => {
    let startTime;
    addEventListener("keydown", (event) => (startTime = event.timeStamp), { once: true });
    new MutationObserver((_, observer) => {
      observer.disconnect();
      requestAnimationFrame(() => setTimeout(() => resolve(performance.now() - startTime)));
    }).observe(document.getElementById("frame-id"), { childList: true });
  });
}"""


def main() -> None:
    with (
        open_cluster(create_site_specs(3), timing=TimingSettings(manual_rounds=True)) as cluster,
        launch_browser(cluster) as browser,
    ):
        site, page = cluster.description.sites[0], browser.new_page()
        queue_frames(cluster, site.name, [f"queued-{index}" for index in range(FRAME_COUNT + 1)])
        open_page(page, site.urls[0], site.expert_tokens[0])
        seconds_by_frame = {}
        for _ in range(FRAME_COUNT):
            frame_id = wait_for_frame(page)
            page.evaluate(START_TIMER)
            page.keyboard.press("1")
            seconds_by_frame[frame_id] = page.evaluate("window.duration") / 1000
        labels = cluster.create_site_client(site.name).list_labels()
        assert {item["frame_id"] for item in labels} == set(seconds_by_frame)
        print_latency("next_frame", list(seconds_by_frame.values()))


if __name__ == "__main__":
    main()
