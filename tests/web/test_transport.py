"""The client's failover, with a simulated connection pool."""

import contextlib
import threading
from types import SimpleNamespace

import pytest
import urllib3

from fedlabel.client import Client
from fedlabel.errors import InvalidInputError, UnavailableError
from fedlabel.services.web.transport import Body


def test_abandoned_upload_reads_and_sends_no_further_chunk(tmp_path, monkeypatch):
    path, content = tmp_path / "batch.csv", b"a" * (3 << 20)
    path.write_bytes(content)
    started, resumed, finished = (threading.Event() for _ in range(3))
    paused_chunks, healthy_chunks, progress = [], [], []

    def receive_request(_pool, _method, url, *, body, **_):
        if url == "https://paused.invalid/health":
            assert started.wait(60)
            raise urllib3.exceptions.TimeoutError
        if url.startswith("https://paused.invalid"):
            with contextlib.ExitStack() as stack:
                stack.callback(finished.set)
                for chunk in body:
                    paused_chunks.append(chunk)
                    started.set()
                    assert resumed.wait(60)
        elif body:
            healthy_chunks.extend(body)
        return SimpleNamespace(status=200, headers={}, data=b'{"accepted_count": 1}')

    monkeypatch.setattr(urllib3.PoolManager, "urlopen", receive_request)
    client = Client(["https://healthy.invalid", "https://paused.invalid"], "token")
    client.upload_frames(path, progress.append)
    path.write_bytes(b"b" * len(content))
    progress.clear()
    resumed.set()
    assert finished.wait(60)
    assert [set(chunk) for chunk in paused_chunks] == [set(b"a")]
    assert b"".join(healthy_chunks) == content
    assert progress == []


@pytest.mark.parametrize("is_replaced", [False, True])
@pytest.mark.parametrize("new_content", ["id,f0\nb,87.25\n", "id,f0\n"])
def test_retry_sends_no_part_of_a_changed_file(tmp_path, monkeypatch, is_replaced, new_content):
    path, bodies = tmp_path / "batch.csv", []
    path.write_text("id,f0\na,1\n")

    def receive_request(_pool, _method, _url, *, body, **_):
        bodies.append(b"".join(body))
        output_path = tmp_path / "next.csv" if is_replaced else path
        output_path.write_text(new_content)
        output_path.replace(path)
        raise urllib3.exceptions.TimeoutError

    monkeypatch.setattr(urllib3.PoolManager, "urlopen", receive_request)
    with pytest.raises(InvalidInputError, match="changed during its upload"):
        Client("https://site.invalid", "token", retry_seconds=1).upload_frames(path)
    assert bodies == [b"id,f0\na,1\n"]


@pytest.mark.parametrize(
    ("status", "content_type", "data"),
    [
        (200, "text/html; charset=utf-8", b"<p>Sign in</p>"),
        (200, "text/plain", b"Sign in"),
        (200, "application/json", b'{"error": "Sign in"}'),
        (204, "", b""),
        (302, "text/html", b""),
        (403, "text/html", b"<p>Blocked</p>"),
        (404, "text/html", b"<p>No route</p>"),
        (500, "text/html", b"<p>Error</p>"),
    ],
)
def test_reply_of_a_gateway_is_an_outage(monkeypatch, status, content_type, data):
    response = SimpleNamespace(status=status, headers={"Content-Type": content_type}, data=data)
    monkeypatch.setattr(urllib3.PoolManager, "urlopen", lambda *_, **__: response)
    with pytest.raises(UnavailableError):
        Client("https://site.invalid", "token", retry_seconds=0).upload_frames(b"id,f0\na,1\n")


def test_large_upload_does_not_wait_for_the_queue_of_a_silent_server(monkeypatch):
    finished = threading.Event()

    def receive_request(_pool, _method, url, **_):
        if not url.endswith("/health"):
            finished.wait(60)
        raise urllib3.exceptions.TimeoutError

    monkeypatch.setattr(urllib3.PoolManager, "urlopen", receive_request)
    monkeypatch.setattr(Body, "processing_seconds", 0.0)
    client = Client("https://site.invalid", "token", retry_seconds=0, request_timeout_seconds=0.1)
    with pytest.raises(UnavailableError, match="stopped answering health checks"):
        client.upload_frames(bytes(1 << 20))
    finished.set()
