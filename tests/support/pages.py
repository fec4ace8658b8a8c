"""Opens pages and checks their layout. FEDLABEL_SCREENSHOT_DIRECTORY saves screenshots."""

import os
from pathlib import Path

from playwright.sync_api import expect

from benchmarks.support.browser import open_page
from fedlabel.services.web.problems import PROBLEM_TYPE

VIEWPORTS = ((768, 1024), (1024, 768), (1440, 900))


def open_site_dashboard(page, cluster, site_name):
    site = cluster.description.get_site(site_name)
    open_page(page, f"{site.urls[0]}/dashboard", site.operator_token)


def open_alliance_dashboard(page, cluster):
    alliance = cluster.description.coordinator
    open_page(page, alliance.urls[1], alliance.operator_token)


def send_problem(route, status, detail):
    """Answer an intercepted request with an error as a server sends it."""
    route.fulfill(status=status, content_type=PROBLEM_TYPE, json={"detail": detail})


def get_value(page, row_name):
    return page.get_by_role("row", name=row_name).get_by_role("cell").last


def check_layout(page, state_name, visible_selector=None):
    """Assert no horizontal overflow, and that all matches of `visible_selector` are on screen."""
    for width, height in VIEWPORTS:
        page.set_viewport_size({"width": width, "height": height})
        if directory := os.environ.get("FEDLABEL_SCREENSHOT_DIRECTORY"):
            page.screenshot(path=Path(directory, f"{state_name}-{width}.png"), full_page=True)
        assert page.evaluate("document.documentElement.scrollWidth") <= width
        if visible_selector:
            expect(page.locator(visible_selector).first).to_be_visible()
            assert page.eval_on_selector_all(visible_selector, _LIST_CLIPPED_TEXTS) == []


_LIST_CLIPPED_TEXTS = """(elements) => new Promise((resolve) => {
  const observer = new IntersectionObserver((entries) => resolve(
    entries.filter((entry) => entry.intersectionRatio < 0.99).map((entry) => entry.target.outerHTML)
  ));
  elements.forEach((element) => observer.observe(element));
})"""
