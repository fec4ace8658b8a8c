"""Headless Chromium that trusts the certificates of one local cluster."""

import base64
import contextlib
import hashlib
import shutil

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from playwright.sync_api import Error, sync_playwright


def _hash_public_key(config):
    certificate = x509.load_pem_x509_certificate(config.tls.identity_file.read_bytes())
    key = certificate.public_key().public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)
    return base64.b64encode(hashlib.sha256(key).digest()).decode()


@contextlib.contextmanager
def launch_browser(cluster):
    key_hashes = ",".join(map(_hash_public_key, cluster.configs.values()))
    arguments = [f"--ignore-certificate-errors-spki-list={key_hashes}", "--no-proxy-server"]
    with sync_playwright() as playwright:
        path = shutil.which("chromium")
        try:
            browser = playwright.chromium.launch(executable_path=path, args=arguments)
        except Error:
            if path is None:
                pytest.skip("chromium is not on PATH, and Playwright has no browser of its own")
            raise
        with browser:
            yield browser


def open_page(page, url, token):
    page.goto(url)
    page.fill("#token", token)
    page.keyboard.press("Enter")


def wait_for_frame(page):
    """Return the id of the frame on the labeling page, once the page accepts an answer for it."""
    page.wait_for_selector("#answers button:enabled")
    return page.text_content("#frame-id")
