"""Browser fixtures. A module that uses them defines `cluster`."""

import shutil

import pytest
from playwright.sync_api import Error, expect, sync_playwright

from benchmarks.support.browser import launch_browser

expect.set_options(timeout=60_000)


@pytest.fixture(scope="module")
def playwright():
    with sync_playwright() as playwright:
        yield playwright


@pytest.fixture(scope="module")
def browser(playwright, cluster):
    try:
        browser = launch_browser(playwright, cluster)
    except Error:
        if shutil.which("chromium") is None:
            pytest.skip("chromium is not on PATH, and Playwright has no browser of its own")
        raise
    with browser:
        yield browser


@pytest.fixture
def page(browser, cluster):
    """A page on which an uncaught exception or a policy violation fails the test."""
    errors, console_texts = [], []
    with browser.new_context(has_touch=True, timezone_id="UTC") as context:
        page = context.new_page()
        page.on("pageerror", lambda error: errors.append(error))
        page.on("console", lambda message: console_texts.append(message.text))
        page.on("dialog", lambda dialog: dialog.accept())
        yield page
    cluster.start()
    assert errors + [text for text in console_texts if "Content Security Policy" in text] == []
