"""Headless Chromium that trusts the certificates of one local cluster."""

import base64
import hashlib
import shutil

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat


def _hash_public_key(config):
    certificate = x509.load_pem_x509_certificate(config.tls.identity_file.read_bytes())
    key = certificate.public_key().public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)
    return base64.b64encode(hashlib.sha256(key).digest()).decode()


def launch_chromium(playwright, *arguments, **options):
    return playwright.chromium.launch(
        executable_path=shutil.which("chromium"), args=["--no-proxy-server", *arguments], **options
    )


def launch_browser(playwright, cluster):
    key_hashes = ",".join(map(_hash_public_key, cluster.configs.values()))
    return launch_chromium(playwright, f"--ignore-certificate-errors-spki-list={key_hashes}")


def open_page(page, url, token):
    page.goto(url)
    page.fill("#token", token)
    page.keyboard.press("Enter")


def wait_for_frame(page):
    """Return the id of the frame on the labeling page, once the page accepts an answer for it."""
    page.wait_for_selector("#answers button:first-child:enabled")
    return page.text_content("#frame-id")
